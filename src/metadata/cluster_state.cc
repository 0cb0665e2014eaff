#include "metadata/cluster_state.h"

#include <algorithm>
#include <bit>
#include <set>

#include "erasure/set_health.h"
#include "metadata/code_table_store.h"
#include "metadata/deletion_witnesses.h"
#include "metadata/inodes.h"
#include "metadata/storage_contact.h"
#include "replication/attachment.h"
#include "replication/rebalancer.h"
#include "replication/usable_space.h"

namespace fairfs {
namespace {

constexpr Duration kControllerInterval = 50ms;
constexpr size_t kMinBurstFileCount = 8;
constexpr size_t kMaxPolicyServerCount = 1024;

// The largest unit that the application's writes fill, so that each request carries a whole unit.
uint32_t ChooseStripeUnit(const LayoutPolicy& policy, uint32_t index, uint64_t write_size) {
  if (policy.stripe_unit != 0) return policy.stripe_unit;
  if (index == 0) return kMaxStripeUnit;
  return std::bit_floor(std::clamp<uint64_t>(write_size, kMinStripeUnit, kMaxStripeUnit));
}

tl::unexpected<Error> MakeAttachmentError() {
  return MakeError(ErrorCode::kUnavailable, "the restored cluster awaits `fairfs metadata attach`");
}

tl::unexpected<Error> MakeChunkListingError() {
  return MakeError(ErrorCode::kUnavailable, "the disks' chunks have not been listed since the restore");
}

// Returns whether shards and clients need to know that `previous` has become `current`.
bool IsChangeVisible(DiskInfo previous, const DiskInfo& current) {
  if (previous.HasRecordedSpace() != current.HasRecordedSpace()) return true;
  previous.modified_version = current.modified_version;
  previous.sequence_floor = current.sequence_floor;
  previous.recorded_free_bytes = current.recorded_free_bytes;
  return Encode(previous) != Encode(current);
}

template <typename Entry>
void CollectWrites(const WriteSet& writes, Table table, std::vector<Entry>& entries, uint64_t& version) {
  ForEachWrite<Entry>(writes, table, [&](std::string_view, std::optional<Entry> entry) {
    if (!entry) return;
    version = std::max(version, entry->modified_version);
    entries.push_back(std::move(*entry));
  });
}

template <typename Entry>
void LoadEntries(Transaction& transaction, Table table, std::vector<Entry>& entries, uint64_t& version) {
  for (Row<Entry>& row : transaction.Scan<Entry>(MakePrefixRange(MakeKey(table)))) {
    version = std::max(version, row.record.modified_version);
    entries.push_back(std::move(row.record));
  }
}

}  // namespace

ClusterState::ClusterState(SpeculativeState& state, bool is_placement_load_aware, bool has_planner_thread)
    : state_(state),
      controller_(state.executor().GetTime()),
      code_sets_(map_, controller_.monitor(), has_planner_thread),
      placer_(map_, disk_statuses_, is_placement_load_aware, has_planner_thread) {
  Transaction transaction(state_);
  LoadEntries(transaction, Table::kDisk, map_.disks, map_.version);
  LoadEntries(transaction, Table::kGroup, map_.groups, map_.version);
  LoadEntries(transaction, Table::kPool, map_.pools, map_.version);
  const std::optional<Counters> counters = transaction.Get<Counters>(MakeKey(Table::kCounters));
  first_epoch_ = counters.value_or(Counters()).first_epoch;
  loss_map_version_ = counters.value_or(Counters()).loss_map_version;
  uses_default_codes_ = !counters || counters->uses_default_codes;
  are_code_tables_detached_ = counters && counters->are_code_tables_detached;
  controller_.SetDiskRemovalAllowed(!are_code_tables_detached_);
  LoadCodeTables(transaction, map_);
  if (transaction.IsAborted()) map_ = {};
  committed_map_ = map_;
  placer_.HandleDiskChange();
  group_selector_.IndexGroups(map_);
  IndexMap();
  lifetime_.SchedulePeriodically(state_.executor(), kControllerInterval, [this] { RunController(); });
}

void ClusterState::HandleCommit(const WriteSet& writes) {
  ClusterMapUpdate update;
  CollectWrites(writes, Table::kDisk, update.disks, update.version);
  CollectWrites(writes, Table::kGroup, update.groups, update.version);
  CollectWrites(writes, Table::kPool, update.pools, update.version);
  CollectCodeTableWrites(writes, update);
  // The log sequences of all written disks are recorded at once, which nobody else should have to fetch.
  for (DiskInfo& disk : update.disks) {
    const DiskInfo* previous = committed_map_.FindDisk(disk.id);
    if (previous != nullptr && !IsChangeVisible(*previous, disk))
      disk.modified_version = previous->modified_version;
  }
  committed_map_.ApplyUpdate(update);
}

void ClusterState::HandleHeartbeat(const HeartbeatRequest& heartbeat) {
  const TimePoint now = state_.executor().GetTime();
  controller_.HandleHeartbeat(map_, heartbeat, now);
  for (const DiskReport& report : heartbeat.disks) {
    const auto [entry, is_new] = contacts_.try_emplace(report.uuid);
    // A server keeps reporting the failure of a disk that has since been moved to another.
    if (is_new || report.failure.empty() || report.incarnation == entry->second.incarnation)
      entry->second = {report.incarnation, now, heartbeat.job_table_version};
  }
}

void ClusterState::RunController() {
  // Without a lease the shards are sent elsewhere, so their silence means nothing.
  if (!state_.IsConfirmed(0)) return;
  SubmitChanges(PlanMaintenanceExpiry(map_, state_.executor().GetWallTime()));
  ClusterMapUpdate changes = controller_.PlanChanges(map_, state_.executor().GetTime());
  code_sets_.AddRegistrationChanges(changes);
  SubmitChanges(std::move(changes));
  if (!is_awaiting_attachment_ && !are_code_tables_detached_)
    SubmitChanges(code_sets_.PlanChanges(uses_default_codes_));
  recent_file_count_ = 0;
  burst_placements_.clear();
  disk_statuses_.resize(map_.disks.size());
  for (const DiskInfo& disk : map_.disks) {
    if (const DiskReport* report = controller_.FindReport(disk)) {
      disk_statuses_[disk.id.value] = {report->free_bytes, report->load, !controller_.HasRecentReport(disk),
                                       report->remainder_bytes, report->spilling_jobs};
    }
  }
  placer_.HandleStatusChange(state_.executor().GetTime());
}

void ClusterState::SubmitChanges(ClusterMapUpdate changes) {
  if (changes.empty()) return;
  const bool only_adds_groups =
      changes.disks.empty() &&
      (changes.groups.empty() || changes.groups.front().id.value == map_.groups.size());
  const MembershipRecord old_membership = changes.disks.empty() ? MembershipRecord() : BuildMembership(map_);
  group_selector_.IndexChanges(changes.groups);
  map_.CommitChanges(changes);
  if (!changes.disks.empty() || !changes.pools.empty()) placer_.HandleDiskChange();
  Transaction transaction(state_);
  StoreCodeTables(transaction, map_, changes);
  // No client gets a restored map before its attachment has committed, so none counts its servers.
  if (!old_membership.servers.empty() && old_membership.servers != BuildMembership(map_).servers &&
      std::ranges::none_of(committed_map_.groups, IsDetached)) {
    transaction.Put(MakeKey(Table::kPastMembership, map_.version), old_membership);
  }
  for (const DiskInfo& disk : changes.disks) {
    transaction.Put(MakeKey(Table::kDisk, disk.id), map_.disks[disk.id.value]);
  }
  for (const GroupInfo& group : changes.groups) {
    transaction.Put(MakeKey(Table::kGroup, group.id), map_.groups[group.id.value]);
  }
  for (const PoolInfo& pool : changes.pools) {
    transaction.Put(MakeKey(Table::kPool, pool.id), map_.pools[pool.id.value]);
  }
  transaction.Submit();
  // Allocations and moves add groups many times a second.
  if (!only_adds_groups) IndexMap();
}

void ClusterState::IndexMap() {
  burst_placements_.clear();
  // Only a restore detaches groups, and a leader begins after that.
  is_awaiting_attachment_ = is_awaiting_attachment_ && std::ranges::any_of(map_.groups, IsDetached);
  segment_sizes_.clear();
}

Result<void> ClusterState::SetDiskMode(DiskId id, DiskMode mode) {
  if (map_.FindDisk(id) == nullptr) return MakeError(ErrorCode::kNotFound, "disk {} does not exist", id);
  if (mode > DiskMode::kRemoved) {
    return MakeError(ErrorCode::kInvalidArgument, "disk mode {} is unknown", static_cast<int>(mode));
  }
  DiskInfo disk = map_.disks[id.value];
  if (disk.mode == mode) return {};
  if (disk.mode == DiskMode::kRemoved) {
    return MakeError(ErrorCode::kInvalidArgument, "disk {} has been removed; format it to add it again", id);
  }
  if (mode == DiskMode::kRemoved && are_code_tables_detached_) return MakeChunkListingError();
  const auto member_count = std::ranges::count_if(
      map_.groups, [&](const GroupInfo& group) { return group.FindMember(id) != nullptr; });
  if (mode == DiskMode::kRemoved && member_count != 0) {
    return MakeError(ErrorCode::kNotEmpty, "disk {} is a member of {} groups; drain it first", id,
                     member_count);
  }
  if (const uint32_t count = CountHeldMembers(map_)[id.value]; mode == DiskMode::kRemoved && count != 0) {
    return MakeError(ErrorCode::kNotEmpty, "disk {} holds chunks of {} code sets; drain it first", id, count);
  }
  disk.mode = mode;
  SubmitChanges({.disks = {disk}});
  return {};
}

Result<void> ClusterState::SetMaintenance(const SetMaintenanceRequest& request) {
  Result<ClusterMapUpdate> changes = PlanMaintenance(map_, request, state_.executor().GetWallTime());
  if (!changes) return ForwardError(changes);
  SubmitChanges(std::move(*changes));
  return {};
}

Result<void> ClusterState::SetPoolCode(const SetPoolCodeRequest& request) {
  if (is_awaiting_attachment_) return MakeAttachmentError();
  if (are_code_tables_detached_) return MakeChunkListingError();
  Result<ClusterMapUpdate> changes = code_sets_.SetPoolCode(request.pool, request.code);
  FAIRFS_RETURN_IF_ERROR(changes);
  SubmitChanges(std::move(*changes));
  return {};
}

Result<void> ClusterState::AcceptChunkLoss(const std::vector<DiskId>& lost_disks) {
  Result<ClusterMapUpdate> changes = code_sets_.AcceptLoss(lost_disks);
  FAIRFS_RETURN_IF_ERROR(changes);
  SubmitChanges(std::move(*changes));
  return {};
}

void ClusterState::MarkCodeTableUsed(CodeTableId id) { SubmitChanges(code_sets_.MarkTableUsed(id)); }

Result<void> ClusterState::ChangeGroup(const ChangeGroupRequest& request) {
  const GroupInfo* current = map_.FindGroup(request.group);
  if (current == nullptr || current->epoch != request.epoch ||
      (request.replacement && current->FindMember(request.member) == nullptr)) {
    return MakeError(ErrorCode::kAlreadyExists, "group {} is no longer in epoch {} with disk {}",
                     request.group, request.epoch, request.member);
  }
  if (!request.replacement) {
    Result<GroupInfo> merging = controller_.AcceptLoss(map_, *current, request.lost_disks);
    FAIRFS_RETURN_IF_ERROR(merging);
    SubmitChanges({.groups = {std::move(*merging)}});
    Transaction transaction(state_);
    Counters counters = LoadCounters(transaction);
    counters.loss_map_version = loss_map_version_ = map_.version;
    transaction.Put(MakeKey(Table::kCounters), counters);
    transaction.Submit();
    return {};
  }
  GroupInfo group = *current;
  const DiskInfo* disk = map_.FindDisk(*request.replacement);
  if (!IsMovable(map_, group) || disk == nullptr || !disk->IsPlaceable() ||
      group.FindMember(disk->id) != nullptr) {
    return MakeError(ErrorCode::kInvalidArgument, "disk {} cannot join group {} now", *request.replacement,
                     group.id);
  }
  StartMove(group, request.member, *disk);
  SubmitChanges({.groups = {group}});
  return {};
}

void ClusterState::RaiseExpiryFloors(const std::set<GroupId>& ids) {
  ClusterMapUpdate changes;
  for (const GroupId id : ids) {
    GroupInfo group = map_.groups.at(id.value);
    if (!IsMovable(map_, group) || !group.past_memberships.empty()) continue;
    ++group.epoch.value;
    group.expiry_epoch = group.epoch;
    group.expiry_version = map_.version + 1;
    changes.groups.push_back(std::move(group));
  }
  SubmitChanges(std::move(changes));
}

void ClusterState::FinishTruncationReplay(GroupId id, uint64_t lost_version) {
  GroupInfo group = map_.groups.at(id.value);
  if (group.lost_version != lost_version || !group.NeedsTruncationReplay()) return;
  group.replayed_lost_version = lost_version;
  SubmitChanges({.groups = {std::move(group)}});
}

Result<void> ClusterState::AttachGroups(const AttachGroupsRequest& request) {
  Result<std::vector<GroupInfo>> groups =
      PlanAttachment(map_, controller_, first_epoch_, request.required_disks);
  if (!groups) return ForwardError(groups);
  if (groups->empty() && !are_code_tables_detached_) return {};
  if (!groups->empty()) {
    Transaction witnesses(state_);
    StoreDeletionWitnesses(witnesses, map_, controller_, *groups);
    witnesses.Submit();
    SubmitChanges({.groups = std::move(*groups)});
    Transaction attachment(state_);
    RecordAttachment(attachment, map_);
    attachment.Submit();
  }
  if (!request.keeps_offline_disks) SubmitChanges({.disks = RemoveAbandonedDisks(map_)});
  // Only a removed disk tells that its server may be switched off.
  for (const ServerId server : request.drained_servers) {
    if (std::ranges::count(map_.disks, server, &DiskInfo::server) != 0) continue;
    const DiskInfo disk{.id = DiskId{static_cast<uint32_t>(map_.disks.size())},
                        .uuid = state_.executor().GenerateRandom(),
                        .server = server,
                        .mode = DiskMode::kRemoved};
    SubmitChanges({.disks = {disk}});
  }
  // No disk has ever had data, and none answers a listing before the map has a group.
  if (map_.groups.empty() && ListDisksHidingBases(map_).empty()) AttachCodeTables({});
  return {};
}

void ClusterState::AttachCodeTables(ClusterMapUpdate changes) {
  SubmitChanges(std::move(changes));
  if (!std::exchange(are_code_tables_detached_, false)) return;
  controller_.SetDiskRemovalAllowed(true);
  Transaction transaction(state_);
  Counters counters = LoadCounters(transaction);
  counters.are_code_tables_detached = false;
  transaction.Put(MakeKey(Table::kCounters), counters);
  transaction.Submit();
}

Result<void> ClusterState::ValidatePolicy(const LayoutPolicy& policy) const {
  if (policy.stripe_unit != 0) FAIRFS_RETURN_IF_ERROR(ValidateStripeUnit(policy.stripe_unit));
  if (policy.servers.size() > kMaxPolicyServerCount) {
    return MakeError(ErrorCode::kLimitExceeded, "the policy names {} servers; the limit is {}",
                     policy.servers.size(), kMaxPolicyServerCount);
  }
  if (policy.servers.empty()) return {};
  const auto pairs = PlaceSegment(map_, {}, {.policy = policy});
  if (!pairs && pairs.error().code == ErrorCode::kInvalidArgument) return ForwardError(pairs);
  return {};
}

SegmentSize ClusterState::GetSegmentSize(const LayoutPolicy& policy, const PoolPolicy& pools) {
  if (!policy.servers.empty() || policy.stripe_count != 0) return ChooseSegmentSize(map_, policy, pools);
  const auto [entry, is_new] = segment_sizes_.try_emplace(pools);
  if (is_new) entry->second = ChooseSegmentSize(map_, policy, pools);
  return entry->second;
}

Result<SegmentLayout> ClusterState::AllocateLayout(JobId job, const Inode& inode, uint32_t index,
                                                   uint64_t write_size) {
  if (is_awaiting_attachment_) return MakeAttachmentError();
  RecordWriter(job, inode.policy);
  const bool is_unconstrained =
      inode.policy.servers.empty() && (index == 0 || inode.policy.stripe_count == 0);
  const bool is_drawn = index == 0 ? GetSegmentSize({}, inode.pools).CountShortSegments() != 0
                                   : index <= inode.segment_size.CountShortSegments();
  Result<std::vector<StripeTarget>> targets =
      is_unconstrained && is_drawn ? DrawTargets(job, inode, index)
      : is_unconstrained && index == 0
          ? ChooseFirstTarget(job, inode)
          : ChooseTargets(job, inode.policy, inode.pools, index, inode.attributes.inode,
                          inode.segment_size.GetFullLength());
  if (!targets) return ForwardError(targets);
  return SegmentLayout{.index = index,
                       .stripe_unit = ChooseStripeUnit(inode.policy, index, write_size),
                       .seed = state_.executor().GenerateRandom(),
                       .targets = std::move(*targets)};
}

Result<std::vector<StripeTarget>> ClusterState::ChooseFirstTarget(JobId job, const Inode& inode) {
  const uint64_t seed = inode.attributes.inode;
  if (++recent_file_count_ <= kMinBurstFileCount)
    return ChooseTargets(job, LayoutPolicy(), inode.pools, 0, seed, kFirstSegmentSize);
  const std::pair key(inode.pools, GetPlacementJob(job));
  auto burst = burst_placements_.find(key);
  if (burst == burst_placements_.end()) {
    Result<std::vector<StripeTarget>> targets = ChooseTargets(
        job, LayoutPolicy(), inode.pools, 1, seed, GetSegmentSize({}, inode.pools).GetFullLength());
    if (!targets) return targets;
    burst = burst_placements_
                .emplace(key, SegmentLayout{.stripe_unit = kMinStripeUnit, .targets = std::move(*targets)})
                .first;
  }
  return std::vector<StripeTarget>{{burst->second.GetGroup(seed * kMinStripeUnit)}};
}

Result<std::vector<StripeTarget>> ClusterState::DrawTargets(JobId job, const Inode& inode, uint32_t index) {
  const ByteRange range = GetSegmentRange(index, inode.segment_size);
  const uint64_t length = range.end - range.begin;
  const Result<std::vector<WeightedPair>> pairs = placer_.DrawPairs(
      job, inode.pools, index == 0 ? 1 : ChooseShortSegmentWidth(length, inode.writer_count), length,
      inode.attributes.inode, state_.executor().GetTime());
  if (!pairs) return ForwardError(pairs);
  return SelectGroups(*pairs, LayoutPolicy(), length);
}

void ClusterState::RecordWriter(JobId job, const LayoutPolicy& policy) {
  placer_.RecordWriter(job, policy, state_.executor().GetTime());
}

Result<DesiredPlacement> ClusterState::ComputeDesiredPlacement(JobId job, const LayoutPolicy& policy,
                                                               const PoolPolicy& pools, FileId file) {
  if (is_awaiting_attachment_) return MakeAttachmentError();
  Result<std::vector<WeightedPair>> pairs = placer_.PlaceInPools(PairAllowedDisks,
                                                                 {.policy = {.servers = policy.servers},
                                                                  .segment_index = 1,
                                                                  .file_seed = file.value,
                                                                  .job = job,
                                                                  .is_for_move = true},
                                                                 pools, state_.executor().GetTime());
  if (!pairs) return ForwardError(pairs);
  return DesiredPlacement(std::move(*pairs));
}

Result<std::vector<StripeTarget>> ClusterState::ChooseTargets(JobId job, const LayoutPolicy& policy,
                                                              const PoolPolicy& pools, uint32_t index,
                                                              uint64_t seed, uint64_t byte_count) {
  const Result<std::vector<WeightedPair>> pairs = placer_.PlaceInPools(
      PlaceSegment, {.policy = policy, .segment_index = index, .file_seed = seed, .job = job}, pools,
      state_.executor().GetTime());
  if (!pairs) return ForwardError(pairs);
  return SelectGroups(*pairs, policy, byte_count);
}

Result<std::vector<StripeTarget>> ClusterState::SelectGroups(const std::vector<WeightedPair>& pairs,
                                                             const LayoutPolicy& policy,
                                                             uint64_t byte_count) {
  std::vector<StripeTarget> targets;
  ClusterMapUpdate changes;
  group_selector_.AgeAllocations(state_.executor().GetTime());
  const std::vector<ServerId> servers = group_selector_.ListStoredServers(map_, policy);
  const bool is_pinned = !servers.empty();
  for (const WeightedPair& pair : pairs) {
    const GroupId new_group{static_cast<uint32_t>(map_.groups.size() + changes.groups.size())};
    const DiskInfo& primary = map_.disks[pair.primary.value];
    const DiskInfo& secondary = map_.disks[pair.secondary.value];
    const std::vector<ServerId> allowed_servers =
        group_selector_.ChooseAllowedServers(servers, primary, secondary);
    const GroupId group = group_selector_.SelectGroup(
        {primary, secondary, is_pinned, byte_count / pairs.size(), new_group, allowed_servers},
        [&](GroupId id) { return controller_.monitor().GetStoredGroup(primary, id).byte_count; });
    if (group == new_group) {
      if (is_pinned && !group_selector_.MayCreatePinnedGroup()) {
        targets =
            group_selector_.SelectExistingGroups(map_, servers, pairs.size(), byte_count, [&](DiskId disk) {
              return disk.value < disk_statuses_.size() && disk_statuses_[disk.value].IsFull();
            });
        if (!targets.empty()) return targets;
        return MakeError(ErrorCode::kLimitExceeded,
                         "the cluster map is at its limit of groups for layouts that name servers, and disks "
                         "{} and {} need another",
                         primary.id, secondary.id);
      }
      changes.groups.push_back(map_.BuildGroup(group, pair.primary, pair.secondary));
      changes.groups.back().epoch = first_epoch_;
      changes.groups.back().is_pinned = is_pinned;
      changes.groups.back().allowed_servers = allowed_servers;
    }
    targets.push_back({group, pair.weight});
  }
  SubmitChanges(std::move(changes));
  return targets;
}

FileSystemUsage ClusterState::GetUsage() const {
  const UsableSpace space = ComputeUsableSpace(map_, controller_.monitor());
  return {.capacity_bytes = space.capacity_bytes, .free_bytes = space.free_bytes};
}

uint64_t ClusterState::CountReplicatedBytes() const {
  uint64_t byte_count = 0;
  for (const GroupInfo& group : map_.groups) {
    const DiskInfo& primary = map_.disks[group.members.front().disk.value];
    byte_count += controller_.monitor().GetStoredGroup(primary, group.id).byte_count;
  }
  return byte_count;
}

size_t ClusterState::CountStorageServers() const {
  std::set<ServerId> servers;
  for (const DiskInfo& disk : map_.disks) {
    if (disk.mode != DiskMode::kRemoved) servers.insert(disk.server);
  }
  return servers.size();
}

std::vector<DiskHealth> ClusterState::GetDiskHealth() const {
  std::vector<DiskHealth> result;
  for (const DiskInfo& disk : committed_map_.disks) {
    DiskHealth& health =
        result.emplace_back(DiskHealth{.disk = disk.id, .free_bytes = controller_.GetFreeBytes(disk)});
    const DiskReport* report = controller_.FindReport(disk);
    const auto contact = contacts_.find(disk.uuid);
    if (report == nullptr || contact == contacts_.end() || contact->second.incarnation != disk.incarnation)
      continue;
    health.load = report->load;
    health.failure = report->failure;
    health.spilling_jobs = report->spilling_jobs;
    health.partition_count = report->partition_count;
    health.is_retired = report->is_retired;
    health.heartbeat_age = state_.executor().GetTime() - contact->second.time;
    health.job_table_version = contact->second.job_table_version;
  }
  return result;
}

}  // namespace fairfs
