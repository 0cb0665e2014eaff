#include "simulation/simulated_cluster.h"

#include <algorithm>

#include "erasure/set_health.h"
#include "history/checker.h"
#include "metadata/issued_numbers.h"
#include "metadata/peer_messages.h"
#include "migration/file_migrator.h"
#include "protocol/chunk_messages.h"
#include "protocol/maintenance_messages.h"
#include "protocol/pools.h"
#include "protocol/storage_messages.h"
#include "replication/group_recovery.h"
#include "simulation/group_checks.h"

namespace fairfs {
namespace {

constexpr Duration kSettleTimeout = 60s;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kStableTime = 2 * kHeartbeatInterval;
constexpr ClientId kAdminClient{1};

std::vector<Address> ListMetadataAddresses(uint32_t host_count) {
  std::vector<Address> addresses;
  addresses.reserve(host_count);
  for (uint32_t index = 0; index < host_count; ++index)
    addresses.push_back(fmt::format("metadata{}:1", index));
  return addresses;
}

std::string DescribeObjects(const std::vector<ObjectSummary>& objects) {
  std::string text;
  for (const ObjectSummary& summary : objects) {
    text += fmt::format(" (file {}, segment {}, generation {}, end {}, {} bytes, digest {:x})",
                        summary.object.file, summary.object.segment, summary.generation, summary.data_end,
                        summary.data_bytes, summary.digest);
  }
  return text;
}

// A disk repairs a damaged chunk after it has reported the damage.
Result<void> ScrubChunks(SimulatedCluster& cluster, const ClusterMap& map) {
  Result<void> result;
  for (const DiskInfo& disk : map.disks) {
    if (!disk.IsPlaceable()) continue;
    const Result<ListChunksReply> page = cluster.CallServer(disk.address, ListChunksRequest{disk.id});
    FAIRFS_RETURN_IF_ERROR(page);
    for (const ChunkSummary& chunk : page->chunks) {
      const auto reply =
          cluster.CallServer(disk.address, InspectChunkRequest{disk.id, chunk.id, /*is_scrub=*/true});
      if (!reply && reply.error().code != ErrorCode::kNotFound) result = ForwardError(reply);
    }
  }
  return result;
}

}  // namespace

SimulatedCluster::SimulatedCluster(uint64_t seed, const ClusterOptions& options)
    : accepts_loss_of_destroyed_disks_(options.accepts_loss_of_destroyed_disks),
      pending_code_(options.erasure_code),
      scheduler_(seed),
      network_(scheduler_, options.max_network_delay),
      context_{scheduler_,
               network_,
               ListMetadataAddresses(options.metadata_host_count),
               options.max_clock_drift,
               options.migration,
               options.scrub_period,
               options.expiry_interval,
               options.capability_key},
      admin_executor_(scheduler_, "admin"),
      admin_transport_(network_.CreateTransport(admin_executor_, "admin", {.is_server = true})),
      leader_client_(*admin_transport_, context_.metadata_addresses) {
  for (uint32_t index = 0; index < options.storage_host_count; ++index) {
    std::vector<SimulatedDiskOptions> disks(options.disks_per_host, options.disk);
    for (uint32_t drive = 0; drive < options.flash_per_host && index < options.flash_host_count; ++drive)
      disks.emplace_back(options.flash).is_flash = true;
    hosts_.push_back(&storage_hosts_.emplace_back(context_, ServerId{index}, disks, options.store));
  }
  for (uint32_t index = 0; index < options.metadata_host_count; ++index) {
    hosts_.push_back(&metadata_hosts_.emplace_back(context_, index, log_state_));
  }
  for (uint32_t index = 0; index < options.client_host_count; ++index) {
    hosts_.push_back(&client_hosts_.emplace_back(context_, index, history_));
  }
  network_.InterceptOutgoing([this](const InterceptedCall& call) { ObserveHeartbeat(call); });
  if (options.checks_durability)
    network_.InterceptIncoming([this](const InterceptedCall& call) { ObserveWrite(call); });
  network_.AddDeliveryFilter([](const Envelope& envelope, Delivery& delivery) {
    if (envelope.source == "admin" || envelope.destination == "admin") delivery = {};
  });
  for (SimulatedHost* host : hosts_) host->Start();
}

SimulatedCluster::~SimulatedCluster() = default;

MetadataHost* SimulatedCluster::FindLeader() {
  const auto leader = std::ranges::find_if(metadata_hosts_, &MetadataHost::IsLeader);
  return leader == metadata_hosts_.end() ? nullptr : &*leader;
}

template <typename Request>
Result<typename Request::Reply> SimulatedCluster::CallLeader(const Request& request) {
  const TimePoint deadline = scheduler_.GetTime() + kSettleTimeout;
  while (true) {
    auto reply = WaitForCallback<typename Request::Reply>(
        [&](auto done) { leader_client_.Send(request, 1s, std::move(done)); });
    if (reply || ClassifyError(reply.error().code) == ErrorClass::kPermanent ||
        scheduler_.GetTime() > deadline) {
      return reply;
    }
    scheduler_.RunFor(20ms);
  }
}

Result<ClusterStatus> SimulatedCluster::GetStatus() {
  return CallLeader(GetClusterStatusRequest{{.id = {kAdminClient}}});
}

RequestContext SimulatedCluster::MakeMutationContext() {
  ++admin_sequence_;
  return {.id = {kAdminClient, admin_sequence_, admin_sequence_}};
}

Result<void> SimulatedCluster::SetDiskMode(DiskId disk, DiskMode mode) {
  FAIRFS_RETURN_IF_ERROR(CallLeader(SetDiskModeRequest{MakeMutationContext(), disk, mode}));
  return {};
}

Result<void> SimulatedCluster::SetMaintenance(DiskId disk, Duration duration) {
  FAIRFS_RETURN_IF_ERROR(CallLeader(SetMaintenanceRequest{MakeMutationContext(), {disk}, duration}));
  return {};
}

Result<void> SimulatedCluster::SetPoolCode(const std::string& pool, ErasureCode code) {
  FAIRFS_RETURN_IF_ERROR(CallLeader(SetPoolCodeRequest{MakeMutationContext(), pool, code}));
  return {};
}

Result<void> SimulatedCluster::AcceptChunkLoss(std::vector<DiskId> lost_disks) {
  FAIRFS_RETURN_IF_ERROR(CallLeader(AcceptChunkLossRequest{MakeMutationContext(), std::move(lost_disks)}));
  return {};
}

Result<void> SimulatedCluster::MoveMember(const GroupInfo& group, DiskId member, DiskId replacement) {
  FAIRFS_RETURN_IF_ERROR(
      CallLeader(ChangeGroupRequest{MakeMutationContext(), group.id, group.epoch, member, replacement}));
  return {};
}

Result<void> SimulatedCluster::AcceptLoss(const ClusterMap& map, GroupId id) {
  const GroupInfo& group = *map.FindGroup(id);
  FAIRFS_RETURN_IF_ERROR(CallLeader(ChangeGroupRequest{.context = MakeMutationContext(),
                                                       .group = id,
                                                       .epoch = group.epoch,
                                                       .lost_disks = ListOfflineHolders(map.disks, group)}));
  return {};
}

Result<void> SimulatedCluster::RestoreMetadata(MemoryStoreImage backup) {
  for (StorageHost& host : storage_hosts_) host.Kill();
  for (MetadataHost& host : metadata_hosts_) {
    host.Kill();
    host.image().clear();
  }
  for (auto& [key, value] : backup) {
    Result<std::string> raised = SkipIssuedNumbers(key, value, admin_executor_.GetWallTime());
    FAIRFS_RETURN_IF_ERROR(raised);
    value = std::move(*raised);
  }
  log_state_ = {.head = {.log_id = random().DrawBits() | 1, .index = 1, .term = random().DrawBits()},
                .trimmed_index = 1};
  backup[std::string(kAppliedPositionKey)] =
      Encode(AppliedPosition{.log_id = log_state_.head.log_id, .index = 1});
  metadata_hosts_.front().image() = std::move(backup);
  for (SimulatedHost* host : hosts_) host->Start();
  scheduler_.RunFor(10s);
  FAIRFS_RETURN_IF_ERROR(CallLeader(AttachGroupsRequest{MakeMutationContext()}));
  return {};
}

void SimulatedCluster::AcceptLossOfDestroyedDisks(const ClusterStatus& status) {
  const ClusterMap& map = status.map;
  std::set<DiskId> existing_disks;
  for (StorageHost& host : storage_hosts_) {
    if (host.reports().size() != host.disks().size()) return;
    for (const DiskReport& report : host.reports()) {
      const auto disk = std::ranges::find(map.disks, report.uuid, &DiskInfo::uuid);
      if (disk == map.disks.end() || disk->incarnation != report.incarnation || !disk->is_up ||
          status.disks[disk->id.value].heartbeat_age.value_or(1h) > kStableTime) {
        return;
      }
      existing_disks.insert(disk->id);
    }
  }
  for (const GroupInfo& group : map.groups) {
    const auto is_destroyed = [&](DiskId disk) {
      return !existing_disks.contains(disk) && !map.FindDisk(disk)->is_up;
    };
    // This fails if the group has continued meanwhile.
    if (IsWaiting(map.disks, group) && std::ranges::any_of(ListHolders(group), is_destroyed))
      std::ignore = AcceptLoss(map, group.id);
  }
  // As an administrator does: only for the disks that the status names. Their data must stay readable.
  if (!context_.migration || !std::ranges::any_of(map.disks, &DiskInfo::has_lost_records)) return;
  std::vector<DiskId> destroyed_disks;
  for (const DiskId disk : ListAwaitedDisks(map)) {
    if (!existing_disks.contains(disk)) destroyed_disks.push_back(disk);
  }
  if (!destroyed_disks.empty()) std::ignore = AcceptChunkLoss(destroyed_disks);
}

Result<void> SimulatedCluster::CreateFile(uint32_t file, const std::optional<LayoutPolicy>& policy) {
  return WaitForCallback<void>(
      [&](auto done) { client_hosts_.front().CreateFile(file, policy, std::move(done)); });
}

void SimulatedCluster::StartMigration(uint32_t file, Callback<void> done) {
  if (!migrator_) {
    admin_client_.emplace(admin_executor_, *admin_transport_, ClientCoreOptions{context_.metadata_addresses});
    migrator_ = std::make_unique<FileMigrator>(admin_executor_, *admin_transport_, *admin_client_,
                                               RequestContext(), /*timeout=*/30s);
  }
  admin_client_->CallMetadata(
      StatRequest{.path = MakeFilePath(file)}, {},
      [this, done = std::move(done)](const Result<FileAttributes>& attributes) mutable {
        if (!attributes) return done(ForwardError(attributes));
        migrator_->MigrateFile(FileId{attributes->inode}, std::move(done));
      });
}

Result<void> SimulatedCluster::MigrateFile(uint32_t file) {
  return WaitForCallback<void>([&](auto done) { StartMigration(file, std::move(done)); });
}

Operation SimulatedCluster::WaitForOperation(OperationId id, Duration timeout) {
  scheduler_.RunUntil([&] { return history_.GetOperation(id).end_time != TimePoint::max(); }, timeout);
  return history_.GetOperation(id);
}

Result<ClusterStatus> SimulatedCluster::WaitUntilSettled() {
  const TimePoint deadline = scheduler_.GetTime() + kSettleTimeout;
  uint64_t stable_version = 0;
  TimePoint stable_since;
  while (true) {
    Result<ClusterStatus> status = GetStatus();
    FAIRFS_RETURN_IF_ERROR(status);
    if (accepts_loss_of_destroyed_disks_ && status->map.version == stable_version)
      AcceptLossOfDestroyedDisks(*status);
    Result<void> settled = CheckSettled(*status);
    if (settled && pending_code_) {
      FAIRFS_RETURN_IF_ERROR(SetPoolCode(status->map.FindPool(GetCapacityPool(status->map))->name,
                                         *std::exchange(pending_code_, {})));
      continue;
    }
    const bool is_due =
        status->map.version == stable_version && scheduler_.GetTime() - stable_since >= kStableTime;
    if (settled && is_due) settled = CheckGroupsAreActive(status->map);
    if (settled && is_due) return status;
    if (!settled || status->map.version != stable_version) stable_since = scheduler_.GetTime();
    stable_version = status->map.version;
    if (scheduler_.GetTime() > deadline) {
      return MakeError(ErrorCode::kDeadlineExceeded, "the cluster has not settled: {}",
                       settled ? "the map keeps changing" : settled.error().message);
    }
    scheduler_.RunFor(kPollInterval);
  }
}

Result<void> SimulatedCluster::CheckSettled(const ClusterStatus& status) {
  const ClusterMap& map = status.map;
  std::set<DiskId> working_disks;
  for (StorageHost& host : storage_hosts_) {
    if (host.reports().size() != host.disks().size()) {
      return MakeError(ErrorCode::kUnavailable, "{} reports {} disks", host.name(), host.reports().size());
    }
    for (const DiskReport& report : host.reports()) {
      const auto disk = std::ranges::find(map.disks, report.uuid, &DiskInfo::uuid);
      if (disk == map.disks.end() || disk->incarnation != report.incarnation || !disk->is_up ||
          status.disks[disk->id.value].heartbeat_age.value_or(1h) > kStableTime || !report.failure.empty() ||
          report.has_lost_records || !report.damaged_groups.empty() || !report.silent_peers.empty()) {
        return MakeError(ErrorCode::kUnavailable, "slot {} of {} is not healthy: {}", report.slot,
                         host.name(), report.failure);
      }
      if (disk->mode == DiskMode::kActive) working_disks.insert(disk->id);
    }
  }
  if (const uint64_t count = status.stripes.incomplete_member_count; count != 0)
    return MakeError(ErrorCode::kUnavailable, "{} members of code sets are incomplete", count);
  for (const PoolInfo& pool : map.pools) {
    if (pool.code_table && map.FindCodeTable(*pool.code_table)->sets.empty())
      return MakeError(ErrorCode::kUnavailable, "pool {} has no code sets", pool.id);
  }
  return CheckGroupsAreSettled(map, working_disks);
}

// Members that are marked as synced may still differ until their primary has activated the epoch.
Result<void> SimulatedCluster::CheckGroupsAreActive(const ClusterMap& map) {
  for (const GroupInfo& group : map.groups) {
    const DiskId primary = group.members.front().disk;
    FAIRFS_RETURN_IF_ERROR(
        CallServer(map.FindDisk(primary)->address,
                   DataEndRequest{{{group.id}, primary, group.epoch, map.GetIdentity().restore_stamp}}));
  }
  return {};
}

Result<std::vector<ObjectSummary>> SimulatedCluster::ListObjects(const ClusterMap& map,
                                                                 const GroupInfo& group, DiskId disk) {
  // One page holds more objects than any simulation creates.
  Result<ListObjectsReply> reply =
      CallServer(map.FindDisk(disk)->address, ListObjectsRequest{disk, group.epoch, {group.id}});
  FAIRFS_RETURN_IF_ERROR(reply);
  return std::move(reply->objects);
}

Result<void> SimulatedCluster::ScrubGroup(const ClusterMap& map, const GroupInfo& group) {
  Result<void> result;
  for (const GroupMember& member : group.members) {
    const auto objects = ListObjects(map, group, member.disk);
    FAIRFS_RETURN_IF_ERROR(objects);
    for (const ObjectSummary& summary : *objects) {
      const auto reply = CallServer(map.FindDisk(member.disk)->address,
                                    ScrubRequest{member.disk, group.epoch, summary.object});
      FAIRFS_RETURN_IF_ERROR(reply);
      if (reply->unrepaired_count == 0) continue;
      result = MakeError(ErrorCode::kCorrupt, "file {} is damaged on disk {} of {}", summary.object.file,
                         member.disk, DescribeGroup(group));
    }
  }
  return result;
}

Result<void> SimulatedCluster::ScrubObjects(const ClusterMap& first_map) {
  ClusterMap map = first_map;
  Result<void> result;
  for (size_t index = 0; index < first_map.groups.size();) {
    Result<void> scrubbed = ScrubGroup(map, map.groups[index]);
    if (!scrubbed && scrubbed.error().code != ErrorCode::kCorrupt) {
      // A healthy group starts an epoch too, when the leader raises its floor.
      Result<ClusterStatus> status = context_.expiry_interval ? WaitUntilSettled() : ForwardError(scrubbed);
      FAIRFS_RETURN_IF_ERROR(status);
      if (status->map.groups[index].expiry_version == map.groups[index].expiry_version) return scrubbed;
      map = std::move(status->map);
      continue;
    }
    if (!scrubbed) result = scrubbed;
    ++index;
  }
  return result && context_.migration ? ScrubChunks(*this, map) : result;
}

Result<void> SimulatedCluster::CheckReplicasAreEqual(const ClusterMap& map) {
  for (const GroupInfo& group : map.groups) {
    const auto primary = ListObjects(map, group, group.members[0].disk);
    const auto secondary = ListObjects(map, group, group.members[1].disk);
    FAIRFS_RETURN_IF_ERROR(primary);
    FAIRFS_RETURN_IF_ERROR(secondary);
    if (Encode(*primary) == Encode(*secondary)) continue;
    return MakeError(ErrorCode::kCorrupt, "the members of {} differ:\n {}\n {}", DescribeGroup(group),
                     DescribeObjects(*primary), DescribeObjects(*secondary));
  }
  return {};
}

std::vector<std::string> SimulatedCluster::ListViolations(const ErrorFilter& is_expected) const {
  std::vector<std::string> descriptions;
  if (durability_violation_) descriptions.push_back(*durability_violation_);
  for (Violation& violation : CheckHistory(history_, is_expected))
    descriptions.push_back(std::move(violation.description));
  return descriptions;
}

void SimulatedCluster::ObserveHeartbeat(const InterceptedCall& call) {
  if (call.request.type != HeartbeatRequest::kType) return;
  HeartbeatRequest heartbeat = DecodeMessage<HeartbeatRequest>(call.request.body).value();
  storage_hosts_.at(heartbeat.server.value).reports() = std::move(heartbeat.disks);
}

void SimulatedCluster::ObserveWrite(const InterceptedCall& call) {
  if (call.request.type != WriteRequest::kType) return;
  call.done = [this, offset = DecodeMessage<WriteRequest>(call.request.body).value().offset,
               payload = call.request.payload, done = std::move(call.done)](Result<Message> reply) mutable {
    if (reply && DecodeMessage<WriteReply>(reply->body).value().receipt.is_admitted)
      CheckDurability(offset, payload.view());
    done(std::move(reply));
  };
}

// Looks for the data itself on the disks, so it relies on nothing that the servers say.
void SimulatedCluster::CheckDurability(uint64_t offset, std::string_view data) {
  const std::string_view first_word = data.substr(0, kWordSize);
  const std::string_view last_word = data.substr(data.size() - kWordSize);
  const Operation& write = history_.GetOperation(DecodeData(offset, first_word).front().source);
  size_t host_count = 0;
  for (StorageHost& host : storage_hosts_) {
    host_count += std::ranges::any_of(host.disks(), [&](const SimulatedDisk& disk) {
      return disk.HasPersisted(last_word, write.start_time) &&
             disk.HasPersisted(first_word, write.start_time);
    });
    if (host_count == 2) return;
  }
  if (durability_violation_) return;
  durability_violation_ = fmt::format(
      "a write at offset {} was acknowledged at time {:.6f} while durable on {} servers\n  {}", offset,
      ConvertToSeconds(scheduler_.GetTime().time_since_epoch()), host_count, DescribeOperation(write));
}

}  // namespace fairfs
