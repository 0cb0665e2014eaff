#include "metadata/trash_reclaimer.h"

#include <ranges>

#include "metadata/trash.h"

namespace fairfs {
namespace {

constexpr Duration kPollInterval = 100ms;
// Passes for which no request waits take about a tenth of the time, because each may read all of the trash.
constexpr int kPauseFactor = 9;
constexpr Duration kMinPause = 1s;
constexpr Duration kMaxPause = 1min;
constexpr Duration kPageInterval = 1ms;
constexpr size_t kKeysPerPage = 512;
constexpr size_t kInodesPerPage = 128;
constexpr size_t kMinCandidatesPerRound = 384;
constexpr size_t kMaxDeletedFileCount = kMaxMeasuredFileCount - kMinCandidatesPerRound - kInodesPerPage;
constexpr Duration kMeasurementTimeout = 10s;
// A refusal frees this fraction of a disk beyond its demand, so that writers do not wait for each MiB.
constexpr uint64_t kCapacityPerExtraByte = 100;
// Bytes that remain for longer are in a stale copy, which only a later scan of the disk collects.
constexpr Duration kMaxDeletionTime = 1min;
// Deletions outside the trash are tracked only on disks with less than this fraction free.
constexpr uint64_t kCapacityPerScarceByte = 4;
// Clients repeat a request more often.
constexpr Duration kRequestLifetime = 5s;
constexpr size_t kMaxWaitingRequestCount = 65536;

bool ContainsFile(const MeasureFilesReply& reply, FileId file) {
  return std::ranges::binary_search(reply.files, file, {}, &StoredFile::file);
}

}  // namespace

TrashReclaimer::TrashReclaimer(SpeculativeState& state, Transport& transport, const ClusterState& cluster)
    : state_(state), executor_(state.executor()), transport_(transport), cluster_(cluster) {
  lifetime_.SchedulePeriodically(executor_, kPollInterval, [this] {
    const TimePoint now = executor_.GetTime();
    std::erase_if(waiting_requests_,
                  [&](const auto& entry) { return now - entry.second.refusal_time > kRequestLifetime; });
    RecordReports();
    // Until the attachment, the administrator may still restore a later backup.
    if (!pass_ && !cluster_.is_awaiting_attachment() && (has_demand_ || now >= next_pass_time_)) StartPass();
  });
}

void TrashReclaimer::HandleCommit(const WriteSet& writes) {
  const ClusterMap& map = cluster_.committed_map();
  // The disks that RecordReports has not seen have refused nothing.
  const auto is_scarce = [&](DiskId id) {
    return id.value < disks_.size() &&
           disks_[id.value].reported_free_bytes < map.disks[id.value].capacity_bytes / kCapacityPerScarceByte;
  };
  ForEachWrite<DeletionRecord>(writes, Table::kDeletion, [&](std::string_view key, const auto& record) {
    if (!record) return;
    const FileId file{GetKeyInteger(key, 0)};
    for (const GroupId group : record->groups) {
      for (const GroupMember& member : map.groups.at(group.value).members) {
        if (!is_scarce(member.disk)) continue;
        DiskState& disk = disks_[member.disk.value];
        disk.has_gained_space = true;
        std::deque<FileId>& files = disk.new_deleted_files;
        if (files.empty() || files.back() != file) files.push_back(file);
        if (files.size() > kMaxDeletedFileCount) files.pop_front();
      }
    }
  });
  bool has_truncation = false;
  ForEachWrite<TruncationRecord>(writes, Table::kTruncation,
                                 [&](std::string_view, const auto&) { has_truncation = true; });
  if (!has_truncation) return;
  for (const DiskInfo& disk : map.disks) {
    if (is_scarce(disk.id)) disks_[disk.id.value].has_gained_space = true;
  }
}

bool TrashReclaimer::ReclaimForRequest(Transaction& transaction, ClientId client, const SpaceDemand& demand) {
  disks_.resize(cluster_.map().disks.size());
  const bool has_trash = LoadCounters(transaction).trash_count != 0;
  const std::tuple key(client, demand.file, demand.position);
  const auto waiting = waiting_requests_.find(key);
  const uint64_t first_pass =
      waiting == waiting_requests_.end() ? pass_count_ + 1 : waiting->second.first_pass;
  bool should_repeat = false;
  for (const DiskId id : demand.disks) {
    DiskState& disk = disks_[id.value];
    const bool is_exhausted =
        disk.exhausted_pass >= first_pass && disk.exhausted_free_bytes < demand.byte_count;
    if (is_exhausted || (!has_trash && !disk.has_gained_space)) continue;
    disk.demanded_bytes = std::max(disk.demanded_bytes, demand.byte_count);
    should_repeat = has_demand_ = true;
  }
  if (!should_repeat) {
    waiting_requests_.erase(key);
  } else if (waiting != waiting_requests_.end() || waiting_requests_.size() < kMaxWaitingRequestCount) {
    waiting_requests_[key] = {first_pass, executor_.GetTime()};
  }
  return should_repeat;
}

void TrashReclaimer::RecordReports() {
  disks_.resize(cluster_.map().disks.size());
  for (const DiskInfo& info : cluster_.map().disks) {
    DiskState& disk = disks_[info.id.value];
    const DiskReport* report = cluster_.monitor().FindReport(info);
    // The report of a failed disk shows no free space.
    if (report == nullptr || !report->failure.empty()) continue;
    if (report->free_bytes >= kFirstSegmentSize || report->free_bytes != disk.reported_free_bytes)
      disk.scanned_sequence = 0;
    disk.reported_free_bytes = report->free_bytes;
  }
}

std::vector<DiskSpace> TrashReclaimer::ListDiskSpaces() const {
  std::vector<DiskSpace> spaces;
  spaces.reserve(disks_.size());
  for (size_t index = 0; index < disks_.size(); ++index) {
    const std::optional<uint64_t>& free_bytes = disks_[index].reported_free_bytes;
    spaces.push_back({free_bytes, !pass_ && free_bytes && cluster_.map().disks[index].is_up});
  }
  if (!pass_) return spaces;
  for (const auto& [disk, target] : pass_->targets) {
    if (target.free_bytes) spaces[disk.value] = {target.free_bytes, /*is_online=*/true};
  }
  return spaces;
}

void TrashReclaimer::StartPass() {
  next_pass_time_ = executor_.GetTime() + kMinPause;
  Transaction transaction(state_);
  const Counters counters = LoadCounters(transaction);
  if (counters.trash_count == 0 && !has_demand_) return;
  Pass pass{.start_time = executor_.GetTime(),
            .has_demand = std::exchange(has_demand_, false),
            .skipped_sequence = counters.last_trash_sequence,
            .scanned_sequence = counters.last_trash_sequence};
  for (const auto& [pool, byte_count] : ComputePoolDeficits(cluster_.map(), ListDiskSpaces()))
    pass.pools.insert(pool);
  const std::vector<uint64_t> repair_bytes = ComputeRepairBytes(cluster_.map(), cluster_.monitor());
  for (const DiskInfo& info : cluster_.map().disks) {
    DiskState& disk = disks_[info.id.value];
    uint64_t needed_bytes = std::exchange(disk.demanded_bytes, 0);
    if (needed_bytes != 0) needed_bytes += info.capacity_bytes / kCapacityPerExtraByte;
    if (!info.is_up) continue;
    needed_bytes = std::max(needed_bytes, repair_bytes[info.id.value]);
    if (needed_bytes == 0 && (!info.IsPlaceable() || !pass.pools.contains(info.pool))) continue;
    pass.targets[info.id] = {needed_bytes};
    const std::deque<FileId> new_files = std::exchange(disk.new_deleted_files, {});
    for (const FileId file : std::views::reverse(new_files)) {
      if (disk.deleted_files.size() >= kMaxDeletedFileCount) break;
      if (std::ranges::count(disk.deleted_files, file) != 0) continue;
      disk.deleted_files.push_back(file);
      disk.deletion_time = executor_.GetTime();
    }
    if (repair_bytes[info.id.value] != 0) disk.scanned_sequence = 0;  // Repairs add bytes to a full disk.
    pass.skipped_sequence = std::min(pass.skipped_sequence, disk.scanned_sequence);
  }
  if (pass.targets.empty()) return;
  if (pass.skipped_sequence != counters.last_trash_sequence) pass.next_key = MakeKey(Table::kTrashExpiry);
  ++pass_count_;
  pass_ = std::move(pass);
  CollectCandidates();
}

void TrashReclaimer::CollectCandidates() {
  Pass& pass = *pass_;
  if (has_demand_ && !pass.has_demand) return FinishPass(/*has_scanned_all=*/false);
  if (!pass.next_key || pass.candidates.size() >= kMinCandidatesPerRound) return MeasureTargets();
  Transaction transaction(state_);
  const auto rows = ScanTrashByExpiry(transaction, *pass.next_key, kKeysPerPage);
  size_t count = 0;
  for (size_t inode_count = 0; count < rows.size() && inode_count < kInodesPerPage; ++count) {
    const TrashKey& key = rows[count].record;
    if (key.sequence <= pass.skipped_sequence) continue;
    ++inode_count;
    const std::optional<TrashRecord> record = transaction.Get<TrashRecord>(MakeTrashKey(key));
    if (!record) continue;
    const Result<Inode> inode = LoadInode(transaction, record->file);
    if (!inode || inode->attributes.type != FileType::kRegular) continue;
    if (inode->IsDormant()) {
      pass.candidates.push_back({key, record->file, inode->has_bases});
    } else {
      // It has a handle or another name, and may lose that without a new entry.
      pass.scanned_sequence = std::min(pass.scanned_sequence, key.sequence - 1);
    }
  }
  if (transaction.IsAborted()) return FinishPass(/*has_scanned_all=*/false);
  if (count == rows.size() && count < kKeysPerPage) {
    pass.next_key.reset();
  } else {
    pass.next_key = rows[count - 1].key + '\0';
  }
  executor_.ScheduleAfter(kPageInterval, lifetime_.Guard([this] { CollectCandidates(); }));
}

void TrashReclaimer::MeasureTargets() {
  Pass& pass = *pass_;
  const bool is_lagging = std::ranges::any_of(pass.targets, [&](const auto& entry) {
    return disks_[entry.first.value].deleted_files.size() > kMaxDeletedFileCount;
  });
  // The round then only finds out which deletions have ended, and the candidates wait for the next pass.
  const std::span<const Candidate> candidates(pass.candidates.data(),
                                              is_lagging ? 0 : pass.candidates.size());
  pass.request_count = pass.targets.size();
  for (auto& [id, target] : pass.targets) {
    target.free_bytes.reset();
    DiskState& disk = disks_[id.value];
    if (executor_.GetTime() - disk.deletion_time > kMaxDeletionTime) disk.deleted_files.clear();
    if (disk.deleted_files.empty()) disk.has_deleted_chunks = false;
    MeasureFilesRequest request{id, cluster_.map().GetIdentity(), disk.deleted_files,
                                disk.has_deleted_chunks};
    for (const Candidate& candidate : candidates) {
      request.files.push_back(candidate.file);
      request.may_have_chunks |= candidate.has_bases;
    }
    SendRequest(transport_, cluster_.map().disks[id.value].address, request, kMeasurementTimeout,
                lifetime_.Guard([this, id = id, is_lagging](const Result<MeasureFilesReply>& reply) {
                  if (reply) RecordMeasurement(id, *reply);
                  if (--pass_->request_count != 0) return;
                  executor_.Post(lifetime_.Guard([this, is_lagging] {
                    is_lagging ? FinishPass(/*has_scanned_all=*/false) : DiscardCandidates();
                  }));
                }));
  }
}

void TrashReclaimer::RecordMeasurement(DiskId disk, const MeasureFilesReply& reply) {
  std::vector<FileId>& deleted_files = disks_[disk.value].deleted_files;
  std::erase_if(deleted_files, [&](FileId file) { return !ContainsFile(reply, file); });
  std::ranges::sort(deleted_files);
  uint64_t free_bytes = reply.free_bytes;
  for (const auto& [file, byte_count] : reply.files) {
    if (std::ranges::binary_search(deleted_files, file)) {
      free_bytes += byte_count;
    } else {
      pass_->stored_bytes[file].emplace_back(disk, byte_count);
    }
  }
  pass_->targets.at(disk).free_bytes = free_bytes;
}

void TrashReclaimer::DiscardCandidates() {
  Pass& pass = *pass_;
  const ClusterMap& map = cluster_.map();
  std::map<PoolId, uint64_t> deficits = ComputePoolDeficits(map, ListDiskSpaces());
  std::erase_if(deficits, [&](const auto& entry) { return !pass.pools.contains(entry.first); });
  const auto lacks_space = [&](const std::pair<DiskId, uint64_t>& entry) {
    const DiskInfo& disk = map.disks[entry.first.value];
    const Target& target = pass.targets.at(disk.id);
    return target.free_bytes < target.needed_bytes ||
           (deficits.contains(disk.pool) && target.free_bytes < GetReserveBytes(disk));
  };
  Transaction transaction(state_);
  for (const Candidate& candidate : pass.candidates) {
    const auto stored = pass.stored_bytes.find(candidate.file);
    if (stored == pass.stored_bytes.end() || std::ranges::none_of(stored->second, lacks_space)) continue;
    // The entry may have expired, or the file may have been restored, during the measurement.
    const std::optional<TrashRecord> record = transaction.Get<TrashRecord>(MakeTrashKey(candidate.key));
    const Result<Inode> inode = LoadInode(transaction, candidate.file);
    if (inode && (!record || !inode->IsDormant() || !DiscardTrash(transaction, *record))) continue;
    for (const auto& [id, byte_count] : std::exchange(stored->second, {})) {
      std::optional<uint64_t>& free_bytes = pass.targets.at(id).free_bytes;
      free_bytes = free_bytes.value_or(0) + byte_count;
      DiskState& disk = disks_[id.value];
      disk.deleted_files.push_back(candidate.file);
      disk.has_deleted_chunks |= candidate.has_bases;
      disk.deletion_time = executor_.GetTime();
      disk.has_gained_space = true;
      const auto deficit = deficits.find(map.disks[id.value].pool);
      if (deficit == deficits.end()) continue;
      deficit->second -= std::min(deficit->second, byte_count);
      if (deficit->second == 0) deficits.erase(deficit);
    }
  }
  pass.candidates.clear();
  pass.stored_bytes.clear();
  if (transaction.IsAborted()) return FinishPass(/*has_scanned_all=*/false);
  transaction.Submit();
  if (!DropSatisfiedTargets(deficits) || !pass.next_key)
    return FinishPass(/*has_scanned_all=*/!pass.next_key);
  state_.WaitUntilConfirmed(
      transaction.required_batch(), lifetime_.Guard([this](const Result<void>& confirmed) {
        if (confirmed)
          executor_.ScheduleAfter(kPageInterval, lifetime_.Guard([this] { CollectCandidates(); }));
      }));
}

bool TrashReclaimer::DropSatisfiedTargets(const std::map<PoolId, uint64_t>& deficits) {
  Pass& pass = *pass_;
  std::erase_if(pass.pools, [&](PoolId pool) { return !deficits.contains(pool); });
  for (auto& [id, target] : pass.targets) {
    if (target.free_bytes >= target.needed_bytes) target.needed_bytes = 0;
  }
  std::erase_if(pass.targets, [&](const auto& entry) {
    const auto& [id, target] = entry;
    return !target.free_bytes ||
           (target.needed_bytes == 0 && !pass.pools.contains(cluster_.map().disks[id.value].pool));
  });
  return !pass.targets.empty();
}

void TrashReclaimer::FinishPass(bool has_scanned_all) {
  const Pass pass = *std::exchange(pass_, std::nullopt);
  const TimePoint now = executor_.GetTime();
  next_pass_time_ = now + std::clamp<Duration>(kPauseFactor * (now - pass.start_time), kMinPause, kMaxPause);
  if (!has_scanned_all) return;
  for (const auto& [id, target] : pass.targets) {
    DiskState& disk = disks_[id.value];
    if (target.needed_bytes == 0 || !disk.deleted_files.empty()) continue;
    disk.scanned_sequence = pass.scanned_sequence;
    disk.exhausted_pass = pass_count_;
    disk.exhausted_free_bytes = target.free_bytes.value_or(0);
    disk.has_gained_space = disk.exhausted_free_bytes > disk.reported_free_bytes;
  }
}

}  // namespace fairfs
