#include "metadata/lost_writers.h"

#include "common/concurrent_loop.h"
#include "metadata/append_state.h"
#include "metadata/data_end_query.h"
#include "metadata/inodes.h"
#include "protocol/migration.h"

namespace fairfs {
namespace {

constexpr Duration kStepInterval = 50ms;
constexpr Duration kRetryDelay = 10s;
constexpr size_t kPageSize = 256;
constexpr size_t kMaxQueryCount = 128;
constexpr size_t kObjectConcurrency = 32;

void IndexLostWriter(Transaction& transaction, const Inode& inode) {
  transaction.Put(MakeKey(Table::kLostWriter, inode.GetId()), inode.writer_loss_time);
}

void SettleSize(Transaction& transaction, Inode& inode, uint64_t data_end) {
  FileAttributes& attributes = inode.attributes;
  attributes.size = std::max(attributes.size, data_end);
  SetChargedBytes(transaction, inode, attributes.size);
  // A copy from after the expiry has this time, and may lack a late write.
  if (attributes.modification_time == inode.writer_loss_time) {
    attributes.modification_time += 1ns;
    attributes.change_time = std::max(attributes.change_time, attributes.modification_time);
  }
  inode.is_unwritten &= attributes.size == 0;
  inode.has_lost_writer = false;
  CancelTentativeAppends(inode, attributes.size);  // Nothing of them is stored.
  StoreInode(transaction, inode);
}

}  // namespace

void RecordLostWriter(Transaction& transaction, Inode& inode) {
  inode.has_lost_writer = true;
  inode.writer_loss_time = transaction.time();
  IndexLostWriter(transaction, inode);
}

LostWriterSettler::LostWriterSettler(SpeculativeState& state, Transport& transport,
                                     const ClusterState& cluster, const LogTrimmer& trimmer,
                                     WriterFences& fences)
    : state_(state),
      executor_(state.executor()),
      transport_(transport),
      cluster_(cluster),
      trimmer_(trimmer),
      fences_(fences) {
  LoadEarlierLosses();
  Transaction transaction(state_);
  const std::optional<Counters> counters = transaction.Get<Counters>(MakeKey(Table::kCounters));
  has_unindexed_inodes_ = counters && counters->lost_writer_cursor != UINT64_MAX;
  ScheduleStep();
}

void LostWriterSettler::HandleCommit(const WriteSet& writes) {
  ForEachWrite<FileTime>(writes, Table::kLostWriter, [&](std::string_view key, const auto& loss_time) {
    if (loss_time) AddLoss(FileId{GetKeyInteger(key, 0)}, *loss_time);
  });
}

void LostWriterSettler::AddLoss(FileId file, FileTime loss_time) {
  const Loss loss{loss_time, executor_.GetTime() + kAbandonedWriteLifetime};
  if (losses_.insert_or_assign(file, loss).second) queue_.emplace(loss.refusal_time, file);
  ScheduleStep();
}

void LostWriterSettler::ScheduleStep() {
  if (queue_.empty() && !unloaded_losses_ && !has_unindexed_inodes_) return;
  if (std::exchange(is_step_scheduled_, true)) return;
  executor_.ScheduleAfter(kStepInterval, lifetime_.Guard([this] { RunStep(); }));
}

void LostWriterSettler::RunStep() {
  is_step_scheduled_ = false;
  LoadEarlierLosses();
  if (!cluster_.is_awaiting_attachment() && !trimmer_.IsLogFull()) {
    if (has_unindexed_inodes_) IndexOldInodes();
    StartQueries();
  }
  ScheduleStep();
}

void LostWriterSettler::LoadEarlierLosses() {
  if (!unloaded_losses_) return;
  const std::vector<Row<FileTime>> page = Transaction(state_).Scan<FileTime>(*unloaded_losses_, kPageSize);
  if (page.size() == kPageSize) {
    unloaded_losses_->begin = page.back().key + '\0';
  } else {
    unloaded_losses_.reset();
  }
  for (const auto& [key, loss_time] : page) {
    if (const FileId file{GetKeyInteger(key, 0)}; !losses_.contains(file)) AddLoss(file, loss_time);
  }
}

void LostWriterSettler::IndexOldInodes() {
  Transaction transaction(state_);
  Counters counters = LoadCounters(transaction);
  KeyRange range = MakePrefixRange(MakeKey(Table::kInode));
  range.begin = MakeKey(Table::kInode, counters.lost_writer_cursor);
  // The scan reads only the store, which has every inode that lacks its index entry.
  const std::vector<Row<Inode>> page = transaction.Scan<Inode>(std::move(range), kPageSize);
  for (const Row<Inode>& row : page) {
    if (row.record.has_lost_writer && !row.record.NeedsAudit()) IndexLostWriter(transaction, row.record);
  }
  has_unindexed_inodes_ = page.size() == kPageSize;
  counters.lost_writer_cursor = has_unindexed_inodes_ ? page.back().record.GetId().value + 1 : UINT64_MAX;
  transaction.Put(MakeKey(Table::kCounters), counters);
  transaction.Submit();
}

void LostWriterSettler::StartQueries() {
  const TimePoint now = executor_.GetTime();
  for (size_t count = query_count_; count < kMaxQueryCount && !queue_.empty(); ++count) {
    // The shards have answered the writes that they accepted before the applied time.
    const auto [attempt_time, file] = *queue_.begin();
    if (now < attempt_time || fences_.GetAppliedTime() <= attempt_time) return;
    queue_.erase(queue_.begin());
    const Loss& loss = losses_.at(file);
    if (attempt_time < loss.refusal_time) {
      queue_.emplace(loss.refusal_time, file);
      continue;
    }
    ++query_count_;
    ContinueQuery(std::make_shared<Query>(Query{file, loss}));
  }
}

void LostWriterSettler::ContinueQuery(const std::shared_ptr<Query>& query) {
  const FileId file = query->file;
  Transaction transaction(state_);
  Result<Inode> inode = LoadInode(transaction, file);
  if (inode && inode->has_lost_writer) {
    if (inode->writer_loss_time != query->loss.loss_time) {
      AddLoss(file, inode->writer_loss_time);
      return EndQuery(file, /*is_settled=*/false);
    }
    if (query->end_index > UINT32_MAX) query->generation = inode->generation;
    // A writer that has come and gone since the first query has reported its size.
    if (inode->writer_count != 0 || inode->is_truncating || inode->NeedsAudit() ||
        inode->generation != query->generation) {
      return EndQuery(file, /*is_settled=*/false);
    }
    if (query->data_end == 0 && inode->segment_size.IsValid()) {
      const std::vector<SegmentLayout> segments =
          LoadSegments(transaction, *inode, GetSegmentIndex(inode->attributes.size, inode->segment_size),
                       query->end_index, 1, ScanOrder::kDescending);
      if (!segments.empty()) return QuerySegment(query, segments.front());
    }
    SettleSize(transaction, *inode, std::min(query->data_end, GetMaxSize(*inode)));
  }
  transaction.Erase(MakeKey(Table::kLostWriter, file));
  transaction.Submit();
  EndQuery(file, /*is_settled=*/!transaction.IsAborted());
}

void LostWriterSettler::QuerySegment(const std::shared_ptr<Query>& query, const SegmentLayout& layout) {
  query->end_index = layout.index;
  // The objects keep this end too, unless their group has been lost.
  for (const BaseRecord& base : layout.bases.bases)
    query->data_end = std::max(query->data_end, GetBaseDataEnd(base));
  std::vector<GroupId> groups = ListLayoutGroups(layout);
  const size_t group_count = groups.size();
  auto query_object = [this, query, groups = std::move(groups), segment = layout.index,
                       generation = std::max(query->generation, layout.generation)](size_t index,
                                                                                    Callback<void> done) {
    const ClusterMap& map = cluster_.committed_map();
    const GroupInfo* group = map.FindGroup(groups[index]);
    // A merge could still add an unacknowledged write that only a past member has.
    if (group == nullptr || !group->past_memberships.empty())
      return done(MakeError(ErrorCode::kUnavailable, "group {} lacks two full copies", groups[index]));
    QueryDataEnd(transport_, lifetime_, map, {group->id, query->file, segment}, generation,
                 [query, done = std::move(done)](const Result<DataEndReply>& reply) mutable {
                   if (!reply) return done(ForwardError(reply));
                   query->data_end = std::max(query->data_end, reply->data_end);
                   done({});
                 });
  };
  RunConcurrentLoop(group_count, kObjectConcurrency, std::move(query_object),
                    [this, query](const Result<void>& result) {
                      result ? ContinueQuery(query) : EndQuery(query->file, /*is_settled=*/false);
                    });
}

void LostWriterSettler::EndQuery(FileId file, bool is_settled) {
  --query_count_;
  if (is_settled) return void(losses_.erase(file));
  queue_.emplace(executor_.GetTime() + kRetryDelay, file);
  ScheduleStep();
}

}  // namespace fairfs
