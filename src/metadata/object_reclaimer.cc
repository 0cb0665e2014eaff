#include "metadata/object_reclaimer.h"

#include <algorithm>

#include "metadata/bases.h"
#include "protocol/storage_messages.h"

namespace fairfs {
namespace {

constexpr Duration kDeletionInterval = 10ms;
constexpr size_t kDeletionsPerScanStep = 4096;
constexpr size_t kFilesPerDeletionRound = 512;
// No round starts while this many requests are in flight. A round has at most one for each disk.
constexpr size_t kMaxRequestCount = 2048;
constexpr size_t kMaxDeletionRoundCount = 16;
// A round ends after the file that brings it to this many pairs of a file and a group.
constexpr size_t kMaxPairsPerRound = 65536;
constexpr Duration kDeletionTimeout = 10s;
constexpr Duration kDeletionRetryDelay = 2s;
// A disk forgets a tombstone after an hour, and a restore needs it until the deletion is complete.
constexpr Duration kTombstoneRenewalInterval = 10min;
constexpr size_t kSegmentsPerPurgeStep = 512;

}  // namespace

struct ObjectReclaimer::DeletionRound {
  struct File {
    FileId id;
    bool has_segment_records = false;
    std::vector<GroupId> groups;
    TimePoint start_time;  // See DeletedFile.
  };

  std::vector<File> files;
  std::map<DiskId, std::vector<GroupId>> groups_by_disk;
  std::set<GroupId> failed_groups;
  size_t request_count = 0;

  void RecordFailure(DiskId disk) {
    const std::vector<GroupId>& groups = groups_by_disk.at(disk);
    failed_groups.insert(groups.begin(), groups.end());
  }
};

ObjectReclaimer::ObjectReclaimer(SpeculativeState& state, Transport& transport, const ClusterMap& map,
                                 std::vector<Address> follower_addresses,
                                 FileTruncator::TruncationObserver on_truncated)
    : state_(state),
      executor_(state.executor()),
      transport_(transport),
      map_(map),
      truncator_(state, transport, map, std::move(follower_addresses), std::move(on_truncated)) {
  ScanEarlierDeletions();
  lifetime_.SchedulePeriodically(executor_, kDeletionInterval, [this] {
    ScanEarlierDeletions();
    StartDeletionRounds();
    PurgeSegmentRecords();
  });
}

void ObjectReclaimer::HandleCommit(const WriteSet& writes) {
  truncator_.HandleCommit(writes);
  ForEachWrite<DeletionRecord>(writes, Table::kDeletion, [&](std::string_view key, const auto& record) {
    if (!record) return;
    const FileId file{GetKeyInteger(key, 0)};
    if (unscanned_deletions_) deletions_during_scan_.insert(file);
    QueueDeletion(file);
  });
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
  deleted_files_.push_back({file});
  ++deletion_count_;
}

void ObjectReclaimer::StartDeletionRounds() {
  for (int count = 0; count < 2 && !deleted_files_.empty() && round_count_ < kMaxDeletionRoundCount &&
                      request_count_ < kMaxRequestCount;
       ++count) {
    StartDeletionRound();
  }
}

void ObjectReclaimer::StartDeletionRound() {
  const auto round = std::make_shared<DeletionRound>();
  std::map<GroupId, std::vector<FileId>> files_by_group;
  Transaction transaction(state_);
  for (size_t pair_count = 0; !deleted_files_.empty() && round->files.size() < kFilesPerDeletionRound &&
                              pair_count < kMaxPairsPerRound;
       deleted_files_.pop_front()) {
    auto& [file, failed_groups, start_time, is_purged] = deleted_files_.front();
    DeletionRecord record =
        transaction.Get<DeletionRecord>(MakeKey(Table::kDeletion, file)).value_or(DeletionRecord());
    if (failed_groups.empty() || executor_.GetTime() - start_time >= kTombstoneRenewalInterval) {
      start_time = executor_.GetTime();
    } else {
      record.groups = std::move(failed_groups);
    }
    pair_count += record.groups.size();
    for (const GroupId group : record.groups) files_by_group[group].push_back(file);
    round->files.push_back(
        {file, record.has_segment_records && !is_purged, std::move(record.groups), start_time});
  }
  for (const auto& [group, files] : files_by_group) {
    for (const GroupMember& member : map_.groups.at(group.value).members)
      round->groups_by_disk[member.disk].push_back(group);
  }
  ++round_count_;
  for (const auto& [disk_id, groups] : round->groups_by_disk) {
    const DiskInfo& disk = map_.disks[disk_id.value];
    if (!disk.is_up) {
      if (disk.mode != DiskMode::kRemoved) round->RecordFailure(disk.id);
      continue;
    }
    std::vector<FileId> files;
    for (const GroupId group : groups) std::ranges::copy(files_by_group.at(group), std::back_inserter(files));
    std::ranges::sort(files);
    files.erase(std::unique(files.begin(), files.end()), files.end());
    ++round->request_count;
    ++request_count_;
    SendRequest(transport_, disk.address, DeleteFilesRequest{disk.id, std::move(files), map_.GetIdentity()},
                kDeletionTimeout,
                lifetime_.Guard([this, round, id = disk.id](const Result<EmptyReply>& reply) {
                  --request_count_;
                  if (!reply) round->RecordFailure(id);
                  if (--round->request_count == 0) FinishDeletionRound(*round);
                }));
  }
  if (round->request_count == 0) FinishDeletionRound(*round);
}

void ObjectReclaimer::FinishDeletionRound(DeletionRound& round) {
  --round_count_;
  Transaction transaction(state_);
  std::vector<DeletedFile> failed_files;
  for (DeletionRound::File& file : round.files) {
    std::erase_if(file.groups, [&](GroupId group) { return !round.failed_groups.contains(group); });
    DeletedFile deleted{
        file.id, {file.groups.begin(), file.groups.end()}, file.start_time, /*is_purged=*/true};
    if (file.has_segment_records) {
      purges_.push_back({MakePrefixRange(MakeKey(Table::kSegment, file.id)), std::move(deleted)});
    } else if (!file.groups.empty()) {
      failed_files.push_back(std::move(deleted));
    } else {
      transaction.Erase(MakeKey(Table::kDeletion, file.id));
      --deletion_count_;
    }
  }
  transaction.Submit();
  RepeatDeletions(std::move(failed_files));
}

void ObjectReclaimer::RepeatDeletions(std::vector<DeletedFile> files) {
  if (files.empty()) return;
  executor_.ScheduleAfter(kDeletionRetryDelay, lifetime_.Guard([this, files = std::move(files)] {
    deleted_files_.insert(deleted_files_.end(), files.begin(), files.end());
  }));
}

void ObjectReclaimer::PurgeSegmentRecords() {
  Transaction transaction(state_);
  size_t budget = kSegmentsPerPurgeStep;
  std::vector<DeletedFile> failed_files;
  while (budget != 0 && !purges_.empty()) {
    auto& [range, deleted] = purges_.front();
    const FileId file = deleted.id;
    std::vector<Row<SegmentLayout>> entries = transaction.Scan<SegmentLayout>(range, budget);
    for (auto& [key, layout] : entries) {
      transaction.Erase(key);
      for (BaseRecord& base : layout.bases.bases)
        RetireBase(transaction, file, layout.index, std::move(base));
    }
    budget -= entries.size();
    if (budget == 0) {
      range.begin = entries.back().key;
      break;
    }
    if (deleted.failed_groups.empty()) {
      transaction.Erase(MakeKey(Table::kDeletion, file));
      --deletion_count_;
    } else {
      failed_files.push_back(std::move(deleted));
    }
    purges_.pop_front();
    --budget;
  }
  transaction.Submit();
  RepeatDeletions(std::move(failed_files));
}

}  // namespace fairfs
