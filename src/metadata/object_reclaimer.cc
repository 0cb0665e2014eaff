#include "metadata/object_reclaimer.h"

#include <algorithm>

#include "common/concurrent_loop.h"
#include "metadata/inodes.h"
#include "protocol/storage_messages.h"

namespace fairfs {
namespace {

constexpr size_t kSegmentsPerTruncationStep = 32;
constexpr size_t kTruncationConcurrency = 256;
constexpr Duration kTruncationTimeout = 2s;
constexpr Duration kTruncationRetryDelay = 50ms;

constexpr Duration kDeletionInterval = 10ms;
constexpr size_t kDeletionsPerScanStep = 4096;
constexpr size_t kFilesPerDeletionRound = 512;
constexpr size_t kMaxDeletionRoundCount = 16;
constexpr Duration kDeletionTimeout = 10s;
constexpr Duration kDeletionRetryDelay = 2s;
constexpr size_t kSegmentsPerPurgeStep = 512;

}  // namespace

struct ObjectReclaimer::DeletionRound {
  std::map<FileId, bool> files;  // The value is DeletionRecord::has_segment_records.
  std::set<FileId> failed_files;
  size_t request_count = 0;
};

ObjectReclaimer::ObjectReclaimer(SpeculativeState& state, Transport& transport, const ClusterMap& map,
                                 std::vector<Address> follower_addresses, TruncationObserver on_truncated)
    : state_(state),
      executor_(state.executor()),
      transport_(transport),
      map_(map),
      follower_addresses_(std::move(follower_addresses)),
      on_truncated_(std::move(on_truncated)) {
  Transaction transaction(state_);
  for (const KeyValue& entry : transaction.ScanValues(MakePrefixRange(MakeKey(Table::kTruncation)))) {
    StartTruncation(FileId{GetKeyInteger(entry.key, 0)});
  }
  ScanEarlierDeletions();
  lifetime_.SchedulePeriodically(executor_, kDeletionInterval, [this] {
    ScanEarlierDeletions();
    StartDeletionRounds();
    PurgeSegmentRecords();
  });
}

void ObjectReclaimer::HandleCommit(const WriteSet& writes) {
  ForEachWrite<TruncationRecord>(writes, Table::kTruncation, [&](std::string_view key, const auto& record) {
    if (record) StartTruncation(FileId{GetKeyInteger(key, 0)});
  });
  ForEachWrite<DeletionRecord>(writes, Table::kDeletion, [&](std::string_view key, const auto& record) {
    if (!record) return;
    const FileId file{GetKeyInteger(key, 0)};
    if (unscanned_deletions_) deletions_during_scan_.insert(file);
    QueueDeletion(file);
  });
}

void ObjectReclaimer::StartTruncation(FileId file) {
  if (!truncating_files_.try_emplace(file, executor_.GetTime()).second) return;
  executor_.Post(lifetime_.Guard([this, file] { ContinueTruncation(file); }));
}

// Each step fences and trims the objects of the last few remaining segments.
void ObjectReclaimer::ContinueTruncation(FileId file) {
  Transaction transaction(state_);
  const std::optional<TruncationRecord> record =
      transaction.Get<TruncationRecord>(MakeKey(Table::kTruncation, file));
  if (!record) {
    truncating_files_.erase(file);
    return;
  }
  const uint64_t record_batch = transaction.required_batch();
  std::vector<ObjectId> objects;
  std::vector<uint32_t> indexes;
  if (const Result<Inode> inode = LoadInode(transaction, file)) {
    for (const SegmentLayout& layout :
         LoadSegments(transaction, *inode, GetSegmentIndex(record->size, inode->segment_size),
                      record->end_index, kSegmentsPerTruncationStep, ScanOrder::kDescending)) {
      indexes.push_back(layout.index);
      for (const GroupId group : ListLayoutGroups(layout)) objects.push_back({group, file, layout.index});
    }
  }
  auto finish = lifetime_.Guard([this, file, indexes = std::move(indexes)](Result<void> result) {
    if (result) return RecordTruncatedSegments(file, indexes);
    executor_.ScheduleAfter(kTruncationRetryDelay,
                            lifetime_.Guard([this, file] { ContinueTruncation(file); }));
  });
  const size_t object_count = objects.size();
  auto step = lifetime_.Guard(
      [this, objects = std::move(objects), record = *record](size_t index, Callback<void> done) {
        TruncateObject(objects[index], record, std::move(done));
      });
  // Data must not be destroyed for a truncation that a change of leader could still undo.
  state_.WaitUntilConfirmed(record_batch, [object_count, step = std::move(step),
                                           finish = std::move(finish)](Result<void> confirmed) mutable {
    if (confirmed)
      RunConcurrentLoop(object_count, kTruncationConcurrency, std::move(step), std::move(finish));
  });
}

void ObjectReclaimer::TruncateObject(const ObjectId& object, const TruncationRecord& record,
                                     Callback<void> done) {
  const GroupInfo* group = map_.FindGroup(object.group);
  if (group == nullptr)
    return done(MakeError(ErrorCode::kUnavailable, "group {} is not committed", object.group));
  const DiskInfo& primary = map_.disks[group->members.front().disk.value];
  TruncateObjectRequest request{
      .target = {.object = object,
                 .disk = primary.id,
                 .epoch = group->epoch,
                 .generation = record.generation,
                 .capability = {.file = object.file, .job = kUrgentJob, .is_writable = true}},
      .size = record.size,
      .file_system = map_.GetIdentity()};
  const Address& relay_address = map_.disks[group->members.back().disk.value].address;
  // The primary's heartbeats do not prove that it accepts connections from this host.
  auto relay = [this, request, relay_address,
                done = std::move(done)](const Result<EmptyReply>& direct) mutable {
    if (direct) return done({});
    if (direct.error().code != ErrorCode::kUnavailable && direct.error().code != ErrorCode::kOutcomeUnknown)
      return done(ForwardError(direct));
    request.target.is_relayed = true;
    SendRequest(
        transport_, relay_address, request, kTruncationTimeout,
        lifetime_.Guard([this, request, done = std::move(done)](Result<EmptyReply> reply) mutable {
          if (reply) return done({});
          // A failover ends sooner, and needs no further relays.
          const auto start = truncating_files_.find(request.target.object.file);
          if (start == truncating_files_.end() || executor_.GetTime() - start->second < kTruncationTimeout)
            return done(ForwardError(reply));
          RelayOutsideGroup(request, std::move(done));
        }));
  };
  SendRequest(transport_, primary.address, request, kTruncationTimeout, lifetime_.Guard(std::move(relay)));
}

void ObjectReclaimer::RelayOutsideGroup(const TruncateObjectRequest& request, Callback<void> done) {
  const GroupInfo& group = map_.groups.at(request.target.object.group.value);
  std::vector<const DiskInfo*> disks;
  for (const DiskInfo& disk : map_.disks) {
    const auto is_on_same_server = [&](const GroupMember& member) {
      return map_.disks[member.disk.value].server == disk.server;
    };
    if (disk.is_up && std::ranges::none_of(group.members, is_on_same_server)) disks.push_back(&disk);
  }
  std::vector<Address> addresses = follower_addresses_;
  if (!disks.empty()) addresses.push_back(disks[executor_.GenerateRandom() % disks.size()]->address);
  if (addresses.empty())
    return done(MakeError(ErrorCode::kUnavailable, "no member of group {} answers", group.id));
  struct Attempts {
    size_t unanswered_count = 0;
    Callback<void> done;
  };
  const auto attempts = std::make_shared<Attempts>(Attempts{addresses.size(), std::move(done)});
  for (const Address& address : addresses) {
    SendRequest(transport_, address, request, kTruncationTimeout,
                [attempts](const Result<EmptyReply>& reply) {
                  if (attempts->unanswered_count == 0) return;
                  attempts->unanswered_count = reply ? 0 : attempts->unanswered_count - 1;
                  if (attempts->unanswered_count == 0)
                    attempts->done(reply ? Result<void>() : ForwardError(reply));
                });
  }
}

void ObjectReclaimer::TruncateIfUnused(const ObjectId& object) {
  const GroupInfo* group = map_.FindGroup(object.group);
  if (group == nullptr || !group->is_sealed) return;  // No layout gains a sealed group.
  Transaction transaction(state_);
  const Result<Inode> inode = LoadInode(transaction, object.file);
  if (!inode || inode->segment_size == 0) return;
  for (const SegmentLayout& layout : LoadSegments(transaction, *inode, object.segment,
                                                  uint64_t{object.segment} + 1, 1, ScanOrder::kAscending)) {
    if (std::ranges::count(ListLayoutGroups(layout), object.group) != 0) return;
  }
  if (transaction.IsAborted()) return;
  // The restore of a later backup, which has the segment, takes this generation for a lost one.
  const TruncationRecord record{.generation = inode->generation};
  state_.WaitUntilConfirmed(transaction.required_batch(),
                            lifetime_.Guard([this, object, record](const Result<void>& confirmed) {
                              if (confirmed) TruncateObject(object, record, [](const Result<void>&) {});
                            }));
}

void ObjectReclaimer::RecordTruncatedSegments(FileId file, const std::vector<uint32_t>& indexes) {
  Transaction transaction(state_);
  std::string key = MakeKey(Table::kTruncation, file);
  TruncationRecord record = transaction.Get<TruncationRecord>(key).value_or(TruncationRecord());
  Result<Inode> inode = LoadInode(transaction, file);
  for (const uint32_t index : indexes) {
    if (inode && index != 0 && GetSegmentRange(index, inode->segment_size).begin >= record.size) {
      transaction.Erase(MakeKey(Table::kSegment, file, index));
    }
  }
  if (indexes.size() == kSegmentsPerTruncationStep) {
    record.end_index = indexes.back();
    transaction.Put(std::move(key), record);
    transaction.Submit();
    return ContinueTruncation(file);
  }
  transaction.Erase(std::move(key));
  if (inode) {
    inode->is_truncating = false;
    StoreInode(transaction, *inode);
  }
  transaction.Submit();
  truncating_files_.erase(file);
  on_truncated_(file);
}

void ObjectReclaimer::ScanEarlierDeletions() {
  if (!unscanned_deletions_) return;
  const std::vector<KeyValue> page =
      Transaction(state_).ScanValues(*unscanned_deletions_, kDeletionsPerScanStep);
  for (const KeyValue& entry : page) {
    const FileId file{GetKeyInteger(entry.key, 0)};
    if (!deletions_during_scan_.contains(file)) QueueDeletion(file);
  }
  if (page.size() == kDeletionsPerScanStep) {
    unscanned_deletions_->begin = page.back().key + '\0';
  } else {
    unscanned_deletions_.reset();
    deletions_during_scan_.clear();
  }
}

void ObjectReclaimer::QueueDeletion(FileId file) {
  deleted_files_.push_back(file);
  ++deletion_count_;
}

void ObjectReclaimer::StartDeletionRounds() {
  for (int count = 0; count < 2 && !deleted_files_.empty() && round_count_ < kMaxDeletionRoundCount;
       ++count) {
    StartDeletionRound();
  }
}

void ObjectReclaimer::StartDeletionRound() {
  const auto round = std::make_shared<DeletionRound>();
  std::map<DiskId, std::vector<FileId>> files_by_disk;
  Transaction transaction(state_);
  while (!deleted_files_.empty() && round->files.size() < kFilesPerDeletionRound) {
    const FileId file = deleted_files_.front();
    deleted_files_.pop_front();
    const DeletionRecord record =
        transaction.Get<DeletionRecord>(MakeKey(Table::kDeletion, file)).value_or(DeletionRecord());
    round->files[file] = record.has_segment_records;
    for (const GroupId group : record.groups) {
      for (const GroupMember& member : map_.groups.at(group.value).members) {
        std::vector<FileId>& files = files_by_disk[member.disk];
        if (files.empty() || files.back() != file) files.push_back(file);
      }
    }
  }
  ++round_count_;
  for (auto& [disk_id, files] : files_by_disk) {
    const DiskInfo& disk = map_.disks[disk_id.value];
    if (!disk.is_up) {
      if (disk.mode != DiskMode::kRemoved) round->failed_files.insert(files.begin(), files.end());
      continue;
    }
    ++round->request_count;
    SendRequest(transport_, disk.address, DeleteFilesRequest{disk_id, files, map_.GetIdentity()},
                kDeletionTimeout, lifetime_.Guard([this, round, files = files](Result<EmptyReply> reply) {
                  if (!reply) round->failed_files.insert(files.begin(), files.end());
                  if (--round->request_count == 0) FinishDeletionRound(*round);
                }));
  }
  if (round->request_count == 0) FinishDeletionRound(*round);
}

void ObjectReclaimer::FinishDeletionRound(const DeletionRound& round) {
  --round_count_;
  Transaction transaction(state_);
  for (const auto& [file, has_segment_records] : round.files) {
    if (round.failed_files.contains(file)) continue;
    if (has_segment_records) {
      purge_ranges_.push_back(MakePrefixRange(MakeKey(Table::kSegment, file)));
    } else {
      transaction.Erase(MakeKey(Table::kDeletion, file));
      --deletion_count_;
    }
  }
  transaction.Submit();
  if (round.failed_files.empty()) return;
  executor_.ScheduleAfter(kDeletionRetryDelay, lifetime_.Guard([this, files = round.failed_files] {
    deleted_files_.insert(deleted_files_.end(), files.begin(), files.end());
  }));
}

void ObjectReclaimer::PurgeSegmentRecords() {
  Transaction transaction(state_);
  size_t budget = kSegmentsPerPurgeStep;
  while (budget != 0 && !purge_ranges_.empty()) {
    KeyRange& range = purge_ranges_.front();
    const std::vector<KeyValue> entries = transaction.ScanValues(range, budget);
    for (const KeyValue& entry : entries) transaction.Erase(entry.key);
    budget -= entries.size();
    if (budget == 0) {
      range.begin = entries.back().key;
    } else {
      transaction.Erase(MakeKey(Table::kDeletion, GetKeyInteger(range.begin, 0)));
      purge_ranges_.pop_front();
      --deletion_count_;
      --budget;
    }
  }
  transaction.Submit();
}

}  // namespace fairfs
