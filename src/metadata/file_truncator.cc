#include "metadata/file_truncator.h"

#include <algorithm>

#include "common/concurrent_loop.h"
#include "metadata/bases.h"
#include "metadata/data_end_query.h"

namespace fairfs {
namespace {

constexpr size_t kSegmentsPerStep = 32;
// No step starts while this many objects are in progress. It keeps every disk of a large cluster busy.
constexpr size_t kMaxBacklog = 16384;
// The same for a job without a step in progress, which thus never waits for another job's slow group.
constexpr size_t kMaxBacklogForFirstStep = 4 * kMaxBacklog;
// The event loop serves heartbeats and requests between slices.
constexpr size_t kStepsPerSlice = 16;
constexpr size_t kQueryConcurrency = 32;
constexpr Duration kQueryRetryDelay = 200ms;

// True if the truncation only removes the data that an accepted loss may have left past the file's size.
bool KeepsSize(const TruncationRecord& record) { return record.old_size == record.size; }

// Returns the groups whose objects of the segment must be trimmed and fenced.
std::vector<GroupId> ListAffectedGroups(const SegmentLayout& layout, SegmentSize segment_size,
                                        const TruncationRecord& record) {
  if (!record.old_size || KeepsSize(record) || layout.generation != 0) return ListLayoutGroups(layout);
  // No unit past `old_size` has data or a write in flight, and a client that reads a hole there asks the
  // leader for the size. One unit is always included, whose generation shows the truncation to an audit.
  const ByteRange segment = GetSegmentRange(layout.index, segment_size);
  const uint64_t begin = AlignDown(std::max(segment.begin, record.size), layout.stripe_unit);
  return ListRangeGroups(layout, {begin, std::clamp(*record.old_size, begin + 1, segment.end)});
}

}  // namespace

FileTruncator::FileTruncator(SpeculativeState& state, Transport& transport, const ClusterMap& map,
                             std::vector<Address> follower_addresses, TruncationObserver on_truncated)
    : state_(state),
      executor_(state.executor()),
      transport_(transport),
      map_(map),
      on_truncated_(std::move(on_truncated)),
      sender_(executor_, transport, map, std::move(follower_addresses), [this] { ScheduleSteps(); }) {
  for (const auto& [key, record] :
       Transaction(state_).Scan<TruncationRecord>(MakePrefixRange(MakeKey(Table::kTruncation)))) {
    StartTruncation(FileId{GetKeyInteger(key, 0)}, record.job);
  }
}

void FileTruncator::HandleCommit(const WriteSet& writes) {
  ForEachWrite<TruncationRecord>(writes, Table::kTruncation, [&](std::string_view key, const auto& record) {
    if (record) StartTruncation(FileId{GetKeyInteger(key, 0)}, record->job);
  });
}

void FileTruncator::StartTruncation(FileId file, JobId job) {
  if (truncating_files_.insert(file).second) QueueStep(file, job);
}

void FileTruncator::QueueStep(FileId file, JobId job) {
  std::deque<FileId>& files = jobs_[job].waiting_files;
  if (files.empty()) waiting_jobs_.push_back(job);
  files.push_back(file);
  ScheduleSteps();
}

void FileTruncator::ScheduleSteps() {
  if (waiting_jobs_.empty() || std::exchange(is_start_scheduled_, true)) return;
  executor_.ScheduleAfter(0s, lifetime_.Guard([this] { StartSteps(); }));
}

void FileTruncator::StartSteps() {
  is_start_scheduled_ = false;
  for (size_t count = 0; count < kStepsPerSlice; ++count) {
    const size_t backlog = sender_.GetBacklog() + unconfirmed_object_count_;
    const auto next = std::ranges::find_if(waiting_jobs_, [&](JobId job) {
      return backlog < (jobs_.at(job).step_count == 0 ? kMaxBacklogForFirstStep : kMaxBacklog);
    });
    if (next == waiting_jobs_.end()) return;
    const JobId job = *next;
    waiting_jobs_.erase(next);
    JobQueue& queue = jobs_.at(job);
    const FileId file = queue.waiting_files.front();
    queue.waiting_files.pop_front();
    if (!queue.waiting_files.empty()) waiting_jobs_.push_back(job);
    ++queue.step_count;
    StartStep(file, job);
  }
  ScheduleSteps();
}

// Each step fences and trims the objects of the last few remaining segments.
void FileTruncator::StartStep(FileId file, JobId job) {
  Transaction transaction(state_);
  const std::optional<TruncationRecord> record =
      transaction.Get<TruncationRecord>(MakeKey(Table::kTruncation, file));
  if (!record) {
    truncating_files_.erase(file);
    return EndStep(job);
  }
  const uint64_t record_batch = transaction.required_batch();
  std::vector<ObjectId> objects;
  std::vector<uint32_t> indexes;
  const Result<Inode> inode = LoadInode(transaction, file);
  if (inode) {
    for (const SegmentLayout& layout :
         LoadSegments(transaction, *inode, GetSegmentIndex(record->size, inode->segment_size),
                      record->end_index, kSegmentsPerStep, ScanOrder::kDescending)) {
      indexes.push_back(layout.index);
      for (const GroupId group : ListAffectedGroups(layout, inode->segment_size, *record))
        objects.push_back({group, file, layout.index});
    }
  }
  Task finish = [this, file, job, indexes = std::move(indexes)] {
    if (RecordTruncatedSegments(file, indexes)) {
      truncating_files_.erase(file);
      on_truncated_(file);
    } else {
      QueueStep(file, job);
    }
    EndStep(job);
  };
  auto truncate = [this, file, job, record_batch, record = *record,
                   finish = std::move(finish)](Result<std::vector<ObjectId>> selected) mutable {
    if (!selected) {
      executor_.ScheduleAfter(kQueryRetryDelay, lifetime_.Guard([this, file, job] { QueueStep(file, job); }));
      return EndStep(job);
    }
    unconfirmed_object_count_ += selected->size();
    // Data must not be destroyed for a truncation that a change of leader could still undo, or that a later
    // leader had completed before the objects were selected.
    state_.WaitUntilConfirmed(
        record_batch, lifetime_.Guard([this, objects = std::move(*selected), record,
                                       finish = std::move(finish)](const Result<void>& confirmed) mutable {
          unconfirmed_object_count_ -= objects.size();
          if (confirmed)
            sender_.TruncateObjects(record.job, objects, record.generation, record.size, std::move(finish));
        }));
  };
  if (!inode || !KeepsSize(*record)) return truncate(std::move(objects));
  SelectObjectsWithOldData(std::move(objects), *record, inode->segment_size, inode->NeedsAudit(),
                           std::move(truncate));
}

void FileTruncator::SelectObjectsWithOldData(std::vector<ObjectId> objects, const TruncationRecord& record,
                                             SegmentSize segment_size, bool is_restored,
                                             Callback<std::vector<ObjectId>> done) {
  const size_t count = objects.size();
  const auto selected = std::make_shared<std::vector<ObjectId>>();
  auto query = [=, this, objects = std::move(objects)](size_t index, Callback<void> next) {
    const ObjectId object = objects[index];
    // The segment leaves the layout, so its objects must refuse the clients that have cached it.
    if (object.segment != 0 && GetSegmentRange(object.segment, segment_size).begin >= record.size) {
      selected->push_back(object);
      return next({});
    }
    if (is_restored) return next({});  // Data past the size may have been written after the backup.
    if (map_.FindGroup(object.group) == nullptr)
      return next(MakeError(ErrorCode::kUnavailable, "group {} is not committed", object.group));
    QueryDataEnd(transport_, lifetime_, map_, object, record.generation,
                 [=, next = std::move(next)](const Result<DataEndReply>& reply) mutable {
                   if (!reply && reply.error().code != ErrorCode::kCorrupt &&
                       reply.error().code != ErrorCode::kStaleHandle)
                     return next(ForwardError(reply));
                   // An earlier attempt, which has raised the generation, may have reached only one member.
                   if (!reply || reply->data_end > record.size || reply->generation == record.generation)
                     selected->push_back(object);
                   next({});
                 });
  };
  RunConcurrentLoop(count, kQueryConcurrency, std::move(query),
                    [selected, done = std::move(done)](const Result<void>& result) mutable {
                      result ? done(std::move(*selected)) : done(ForwardError(result));
                    });
}

void FileTruncator::EndStep(JobId job) {
  JobQueue& queue = jobs_.at(job);
  if (--queue.step_count == 0 && queue.waiting_files.empty()) jobs_.erase(job);
  ScheduleSteps();
}

bool FileTruncator::RecordTruncatedSegments(FileId file, const std::vector<uint32_t>& indexes) {
  Transaction transaction(state_);
  std::string key = MakeKey(Table::kTruncation, file);
  TruncationRecord record = transaction.Get<TruncationRecord>(key).value_or(TruncationRecord());
  Result<Inode> inode = LoadInode(transaction, file);
  for (const uint32_t index : indexes) {
    if (!inode) break;
    TruncateSegmentBases(transaction, *inode, index, record.size);
    if (index != 0 && GetSegmentRange(index, inode->segment_size).begin >= record.size)
      transaction.Erase(MakeKey(Table::kSegment, file, index));
  }
  const bool is_complete = indexes.size() < kSegmentsPerStep;
  if (is_complete) {
    transaction.Erase(std::move(key));
  } else {
    record.end_index = indexes.back();
    transaction.Put(std::move(key), record);
  }
  if (inode) {
    inode->is_truncating = !is_complete;
    StoreInode(transaction, *inode);
  }
  transaction.Submit();
  return is_complete;
}

void FileTruncator::TruncateIfUnused(const ObjectId& object) {
  const GroupInfo* group = map_.FindGroup(object.group);
  if (group == nullptr || !group->is_sealed) return;  // No layout gains a sealed group.
  Transaction transaction(state_);
  const Result<Inode> inode = LoadInode(transaction, object.file);
  if (!inode || !inode->segment_size.IsValid()) return;
  for (const SegmentLayout& layout : LoadSegments(transaction, *inode, object.segment,
                                                  uint64_t{object.segment} + 1, 1, ScanOrder::kAscending)) {
    // Its data tells the audit that a base of the segment may be out of date.
    if (inode->NeedsAudit() || std::ranges::count(ListLayoutGroups(layout), object.group) != 0) return;
  }
  if (transaction.IsAborted()) return;
  // The restore of a later backup, which has the segment, takes this generation for a lost one.
  state_.WaitUntilConfirmed(
      transaction.required_batch(),
      lifetime_.Guard([this, object, generation = inode->generation](const Result<void>& confirmed) {
        if (confirmed && !sender_.IsFailing(object.group))
          sender_.TruncateObjects(JobId{}, {object}, generation, /*size=*/0, [] {});
      }));
}

}  // namespace fairfs
