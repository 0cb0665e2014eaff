#include "simulation/fault_schedule.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/eviction_messages.h"
#include "protocol/extent_messages.h"
#include "protocol/migration_messages.h"
#include "protocol/upload_messages.h"
#include "replication/peer_messages.h"

namespace fairfs {
namespace {

using enum FaultKind;

constexpr size_t kOverlappingKindCount = static_cast<size_t>(kEmptyDisk);

constexpr std::array kSimultaneousStopProbabilities = {0.0, 0.5, 1.0};
constexpr uint64_t kTailBlockCount = 8;

// The steps of the protocols, at which a fault is most likely to find a bug.
constexpr std::array kCriticalTypes = {WriteRequest::kType,         ReadRequest::kType,
                                       DataEndRequest::kType,       TruncateObjectsRequest::kType,
                                       DeleteFilesRequest::kType,   ListObjectsRequest::kType,
                                       ReplicateRequest::kType,     FenceRequest::kType,
                                       MergeRequest::kType,         LeaseRequest::kType,
                                       ListExtentsRequest::kType,   FetchRequest::kType,
                                       ListRequestsRequest::kType,  HeartbeatRequest::kType,
                                       GetClusterMapRequest::kType, FetchMapRequest::kType,
                                       TruncateRequest::kType,      GetSegmentsRequest::kType,
                                       CloseRequest::kType};
constexpr std::array kMigrationTypes = {
    ClaimSegmentRequest::kType,      SnapshotObjectRequest::kType, BeginAttemptRequest::kType,
    CreateChunkRequest::kType,       UploadGrantRequest::kType,    WriteChunkRequest::kType,
    SealChunkRequest::kType,         CommitAttemptRequest::kType,  EvictExtentsRequest::kType,
    ReplicateEvictionRequest::kType, RenewClaimRequest::kType,     ReleaseClaimRequest::kType,
    ReadChunkRequest::kType,         DeleteChunksRequest::kType,   ExpireEvictionsRequest::kType,
    ReplicateExpiryRequest::kType};

template <typename Host>
Host* FindHost(std::deque<Host>& hosts, const SimulatedHost& target) {
  const auto host = std::ranges::find(hosts, target.name(), &Host::name);
  return host == hosts.end() ? nullptr : &*host;
}

std::vector<MemoryImage> CopyImages(StorageHost& host) {
  std::vector<MemoryImage> images;
  for (SimulatedDisk& disk : host.disks()) images.push_back(disk.image());
  return images;
}

// True if `host` has activated a later epoch than `map` has, for each group that it shares with
// `failed_host`.
bool HasCompletedFailover(const ClusterMap& map, StorageHost& host, const StorageHost& failed_host) {
  return std::ranges::all_of(map.groups, [&](const GroupInfo& group) {
    const auto has_member_on = [&](const StorageHost& other) {
      return std::ranges::any_of(group.members, [&](const GroupMember& member) {
        return map.FindDisk(member.disk)->address == other.GetAddress();
      });
    };
    const auto is_later = [&](const StoredGroup& stored) {
      return stored.group == group.id && stored.complete_epoch > group.epoch;
    };
    return !has_member_on(host) || !has_member_on(failed_host) ||
           std::ranges::any_of(host.reports(), [&](const DiskReport& report) {
             return std::ranges::any_of(report.stored_groups, is_later);
           });
  });
}

std::vector<MemoryImage> MakeBlankImages(StorageHost& host) {
  return {host.disks().size(), MemoryImage(host.disks().front().image().GetSize())};
}

bool HasChunks(const ClusterMap& map) { return std::ranges::any_of(map.code_tables, &CodeSetTable::is_used); }

bool HasSingleParity(const ClusterMap& map) {
  return std::ranges::any_of(map.code_tables, [](const CodeSetTable& table) {
    return table.is_used && table.code.parity_count == 1;
  });
}

}  // namespace

FaultSchedule::FaultSchedule(SimulatedCluster& cluster) : cluster_(cluster), random_(cluster.random()) {
  for (uint32_t& weight : weights_) weight = random_.DrawChance(0.5) ? random_.DrawBetween(1, 10) : 0;
  ++weights_[random_.DrawBelow(kOverlappingKindCount)];
  cluster.network().AddDeliveryFilter([this](const Envelope& envelope, Delivery& delivery) {
    if (envelope.source == "admin" || envelope.destination == "admin") return;
    delivery.is_dropped |= lost_types_.contains({envelope.type, envelope.is_reply});
    if (envelope.type != awaited_type_ || envelope.is_reply != is_reply_awaited_) return;
    observed_message_ = {std::string(envelope.source), std::string(envelope.destination)};
  });
  SaveImages();
}

void FaultSchedule::RestrictTo(FaultKind kind) {
  FAIRFS_CHECK(static_cast<size_t>(kind) < kOverlappingKindCount);
  weights_ = {};
  weights_[static_cast<size_t>(kind)] = 1;
}

Result<void> FaultSchedule::RunRound() {
  RunUntil([] { return false; }, random_.DrawDuration(10ms, 1s));
  if (random_.DrawChance(0.3)) SaveImages();
  const auto kind = static_cast<FaultKind>(random_.DrawIndex(weights_));
  if (kind >= kEmptyDisk) return DestroyCopy(kind);
  RunOverlappingFaults();
  return {};
}

void FaultSchedule::RunOverlappingFaults() {
  for (uint64_t remaining = random_.DrawLogarithmic(1, 6); remaining != 0; --remaining) {
    SimulatedHost& target = WaitForTarget();
    BeginFault(static_cast<FaultKind>(random_.DrawIndex(std::span(weights_).first(kOverlappingKindCount))),
               target);
    // Half of the gaps are near the failure timeout, so that the next fault hits the failover.
    RunUntil([] { return false; },
             random_.DrawChance(0.5) ? random_.DrawDuration(100us, 1s) : random_.DrawDuration(1s, 2s));
  }
  WaitForFaultEnds();
}

void FaultSchedule::WaitForFaultEnds() {
  RunUntil([&] { return ends_.empty(); }, 1h);
}

void FaultSchedule::RunUntil(const std::function<bool()>& condition, Duration timeout) {
  EventScheduler& scheduler = cluster_.scheduler();
  const TimePoint deadline = scheduler.GetTime() + timeout;
  while (!ends_.empty() && ends_.begin()->first <= deadline) {
    if (scheduler.RunUntil(condition, std::max(0ns, ends_.begin()->first - scheduler.GetTime()))) return;
    ends_.extract(ends_.begin()).mapped()();
  }
  scheduler.RunUntil(condition, deadline - scheduler.GetTime());
}

MessageType FaultSchedule::DrawCriticalType() {
  return targets_migration_ && random_.DrawChance(0.6) ? DrawElement(kMigrationTypes)
                                                       : DrawElement(kCriticalTypes);
}

SimulatedHost& FaultSchedule::WaitForTarget() {
  observed_message_.reset();
  if (random_.DrawChance(0.7)) {
    awaited_type_ = DrawCriticalType();
    is_reply_awaited_ = random_.DrawChance(0.5);
    RunUntil([&] { return observed_message_.has_value(); }, 600ms);
    awaited_type_.reset();
  }
  if (observed_message_) {
    const std::string name =
        random_.DrawChance(0.5) ? observed_message_->source : observed_message_->destination;
    RunUntil([] { return false; }, random_.DrawDuration(1us, 10ms));
    const auto host = std::ranges::find(cluster_.hosts(), name, &SimulatedHost::name);
    if (host != cluster_.hosts().end()) return **host;  // Otherwise it is a test's own process.
  }
  if (MetadataHost* leader = cluster_.FindLeader(); leader != nullptr && random_.DrawChance(0.2))
    return *leader;
  return random_.DrawChance(0.7) ? DrawElement(cluster_.storage_hosts()) : *DrawElement(cluster_.hosts());
}

void FaultSchedule::BeginFault(FaultKind kind, SimulatedHost& target) {
  Duration duration = random_.DrawChance(0.4) ? random_.DrawDuration(1ms, 1s) : random_.DrawDuration(1s, 5s);
  if (random_.DrawChance(0.005)) duration += kSessionTimeout;
  ++counts_[static_cast<size_t>(kind)];
  spdlog::info("fault {} at {} for {:.3f} s", kFaultNames[static_cast<size_t>(kind)], target.name(),
               ConvertToSeconds(duration));
  switch (kind) {
    case kKill:
      target.Kill();
      return ScheduleEnd(duration, [&target] { target.Start(); });
    case kPowerLoss:
      target.CutPower();
      return ScheduleEnd(duration, [&target] { target.Start(); });
    case kPause:
      target.SetPaused(true);
      return ScheduleEnd(duration, [&target] { target.SetPaused(false); });
    case kIsolation:
      return IsolateHost(target, duration);
    case kBrokenLink: {
      std::vector<SimulatedHost*> peers = cluster_.hosts();
      std::erase_if(peers, [&](const SimulatedHost*) { return random_.DrawChance(0.6); });
      return BlockLinks(target, peers, duration);
    }
    case kNetworkNoise:
      cluster_.network().SetNoise({0.3 * std::pow(random_.DrawFraction(), 2), 0.3 * random_.DrawFraction(),
                                   0.3 * random_.DrawFraction()});
      return ScheduleEnd(duration, [this] { cluster_.network().SetNoise({}); });
    case kLostMessageType: {
      const auto entry = lost_types_.emplace(DrawCriticalType(), random_.DrawChance(0.5));
      spdlog::info("dropping {} of type {}", entry->second ? "replies" : "requests", entry->first);
      return ScheduleEnd(duration, [this, entry] { lost_types_.erase(entry); });
    }
    case kDiskFailure: {
      StorageHost* host = FindHost(cluster_.storage_hosts(), target);
      if (host == nullptr) host = &DrawElement(cluster_.storage_hosts());
      spdlog::info("failing a disk of {}", host->name());
      const auto slot = static_cast<uint32_t>(random_.DrawBelow(host->disks().size()));
      host->disks()[slot].FailNext(random_.DrawChance(0.5) ? DiskOperation::kWrite : DiskOperation::kFlush);
      const bool needs_restart = restarts_after_disk_failure_ || duration.count() % 4 == 0;
      return ScheduleEnd(duration, [host, slot, needs_restart] {
        // After more failures, the server's delay would exceed the time in which the cluster must settle.
        if (!needs_restart && host->GetOpenCount(slot) <= 2) return host->disks()[slot].Reconnect();
        host->Kill();
        host->Start();
      });
    }
    case kLogOutage: {
      const bool is_total = random_.DrawChance(0.4);
      const double loss_probability = random_.DrawChance(0.5) ? 1 : 0.3;
      for (MetadataHost& host : cluster_.metadata_hosts()) {
        if (!is_total && !host.IsLeader()) continue;
        host.SetLogLossProbability(loss_probability);
        ScheduleEnd(duration, [&host] { host.SetLogLossProbability(0); });
      }
      return;
    }
    default:
      return CutAllPower(random_.DrawChance(0.3) ? duration + 6s : duration);
  }
}

// Clients often keep their links, so that they can still reach a server that has been replaced. One of them
// may be on the same side of the partition, where it cannot learn of the replacement.
void FaultSchedule::IsolateHost(SimulatedHost& target, Duration duration) {
  std::vector<SimulatedHost*> peers = cluster_.hosts();
  if (random_.DrawChance(0.8)) peers.resize(peers.size() - cluster_.client_hosts().size());
  BlockLinks(target, peers, duration);
  if (random_.DrawChance(0.5)) return;
  peers.assign(cluster_.hosts().begin(), cluster_.hosts().end());
  std::erase_if(peers, [&](const SimulatedHost* peer) {
    return peer == &target || FindHost(cluster_.storage_hosts(), *peer) != nullptr;
  });
  BlockLinks(DrawElement(cluster_.client_hosts()), peers, duration);
}

void FaultSchedule::BlockLinks(SimulatedHost& target, const std::vector<SimulatedHost*>& peers,
                               Duration duration) {
  const uint64_t directions = random_.DrawBetween(1, 4);  // Outgoing, incoming, or (3 and 4) both.
  const auto block = [&](const SimulatedHost& source, const SimulatedHost& destination) {
    spdlog::info("blocking {} -> {}", source.name(), destination.name());
    cluster_.network().BlockLink(source.name(), destination.name());
    ScheduleEnd(duration, [this, &source, &destination] {
      cluster_.network().UnblockLink(source.name(), destination.name());
    });
  };
  for (const SimulatedHost* peer : peers) {
    if (peer == &target) continue;
    if (directions != 2) block(target, *peer);
    if (directions != 1) block(*peer, target);
  }
}

void FaultSchedule::ScheduleEnd(Duration duration, Task end) {
  ends_.emplace(cluster_.scheduler().GetTime() + duration, std::move(end));
}

void FaultSchedule::CutAllPower(Duration duration) {
  const bool includes_clients = random_.DrawChance(0.3);
  for (SimulatedHost* host : cluster_.hosts()) {
    if (!includes_clients && FindHost(cluster_.client_hosts(), *host) != nullptr) continue;
    host->CutPower();
    ScheduleEnd(Duration(random_.DrawBelow(duration.count())), [host] { host->Start(); });
  }
}

void FaultSchedule::BeginStaggeredRestart(StorageHost& host) {
  const double stop_probability = DrawElement(kSimultaneousStopProbabilities);
  const bool is_power_loss = random_.DrawChance(0.5);
  for (SimulatedHost* other : cluster_.hosts()) {
    const bool is_stopped = other == &host || (FindHost(cluster_.client_hosts(), *other) == nullptr &&
                                               random_.DrawChance(stop_probability));
    if (!is_stopped || !other->IsRunning()) continue;
    is_power_loss ? other->CutPower() : other->Kill();
    const Duration delay =
        random_.DrawChance(0.5) ? random_.DrawDuration(1ms, 3s) : random_.DrawDuration(3s, 10s);
    spdlog::info("stopping {} for {:.3f} s", other->name(), ConvertToSeconds(delay));
    ScheduleEnd(delay, [other] { other->Start(); });
  }
}

Result<void> FaultSchedule::DestroyCopy(FaultKind kind) {
  Result<ClusterStatus> status = cluster_.WaitUntilSettled();
  FAIRFS_RETURN_IF_ERROR(status);
  // A disk that has returned with an old image is one loss, and the status must show it until it is repaired.
  const TimePoint deadline = cluster_.scheduler().GetTime() + 1min;
  while (HasSingleParity(status->map) &&
         status->stripes.unaudited_disk_count + status->stripes.degraded_count != 0) {
    if (cluster_.scheduler().GetTime() > deadline)
      return MakeError(ErrorCode::kDeadlineExceeded, "{} disks stay unaudited and {} stripes degraded",
                       status->stripes.unaudited_disk_count, status->stripes.degraded_count);
    status = cluster_.WaitUntilSettled();
    FAIRFS_RETURN_IF_ERROR(status);
  }
  ++counts_[static_cast<size_t>(kind)];
  spdlog::info("fault {}", kFaultNames[static_cast<size_t>(kind)]);
  if (kind == kCorruption) return CorruptDisk();
  if (kind == kGroupMove) return MoveGroup(status->map);
  if (kind == kMetadataRollback) return RollBackMetadata();
  if (kind == kDrain) return DrainDisk(status->map);
  if (kind == kForkedDisk) return ForkDisks();
  if (kind == kDamagedTail) return DamageTail();
  if (kind == kLossDuringRepair) return LoseCopyDuringRepair(status->map);
  // A recent image is newer than any log sequence that the leader has seen.
  if (random_.DrawChance(0.5)) {
    SaveImages();
    RunUntil([] { return false; }, random_.DrawDuration(1ms, 1s));
  }
  StorageHost& host = DrawElement(cluster_.storage_hosts());
  FAIRFS_RETURN_IF_ERROR(
      ReplaceDisks(host, kind == kOldDisk ? old_disks_.at(host.name()) : MakeBlankImages(host)));
  return {};
}

Result<std::vector<MemoryImage>> FaultSchedule::ReplaceDisks(StorageHost& host,
                                                             const std::vector<MemoryImage>& images) {
  spdlog::info("replacing the disks of {}", host.name());
  BeginStaggeredRestart(host);
  std::vector<MemoryImage> replaced_images = CopyImages(host);
  for (size_t slot = 0; slot < images.size(); ++slot) host.disks()[slot].ReplaceImage(images[slot]);
  if (random_.DrawChance(0.5)) WaitForFaultEnds();
  if (random_.DrawChance(0.7)) RunOverlappingFaults();
  WaitForFaultEnds();
  FAIRFS_RETURN_IF_ERROR(FormatRemovedDisks(host));
  return replaced_images;
}

// The first branch may have a higher log sequence than the second, whose writes it lacks.
Result<void> FaultSchedule::ForkDisks() {
  StorageHost& host = DrawElement(cluster_.storage_hosts());
  const Result<std::vector<MemoryImage>> first_branch = ReplaceDisks(host, old_disks_.at(host.name()));
  FAIRFS_RETURN_IF_ERROR(first_branch);
  FAIRFS_RETURN_IF_ERROR(cluster_.WaitUntilSettled());
  FAIRFS_RETURN_IF_ERROR(ReplaceDisks(host, *first_branch));
  return {};
}

Result<void> FaultSchedule::DamageTail() {
  StorageHost& host = DrawElement(cluster_.storage_hosts());
  SimulatedDisk& disk = DrawElement(host.disks());
  const size_t block_count = disk.ListWrittenBlocks().size();
  RunUntil([&] { return disk.ListWrittenBlocks().size() > block_count; }, 1s);
  RunUntil([] { return false; }, random_.DrawDuration(1ms, 200ms));
  BeginStaggeredRestart(host);
  disk.LosePower(random_.DrawBits(), PowerLossMode::kRandom);
  const std::vector<uint64_t> blocks = disk.ListWrittenBlocks();
  CorruptBlock(host, disk,
               blocks[blocks.size() - random_.DrawLogarithmic(1, std::min(blocks.size(), kTailBlockCount))]);
  WaitForFaultEnds();
  return ScrubUntilRepaired();
}

// One member stops, and the other loses its disks or their latest writes while the replacement is incomplete.
Result<void> FaultSchedule::LoseCopyDuringRepair(const ClusterMap& map) {
  if (map.groups.empty()) return {};
  const GroupInfo& group = DrawElement(map.groups);
  const size_t stopped_index = random_.DrawBelow(2);
  const auto get_host = [&](size_t index) -> StorageHost& {
    return cluster_.storage_hosts().at(map.FindDisk(group.members[index].disk)->server.value);
  };
  StorageHost& stopped_host = get_host(stopped_index);
  StorageHost& host = get_host(1 - stopped_index);
  // Without a third host, a write in progress at the failover can be read while only `host` has it. So the
  // loss of everything since the failover then has either no such write or no read before the loss.
  bool loses_failover = random_.DrawChance(0.5);
  std::vector<decltype(lost_types_)::iterator> lost_mutations;
  std::vector<decltype(lost_types_)::iterator> lost_queries;
  if (loses_failover && cluster_.storage_hosts().size() == 2) {
    bool has_no_write = random_.DrawChance(0.5);
    if (has_no_write) {
      for (const MessageType type : {WriteRequest::kType, TruncateObjectsRequest::kType})
        lost_mutations.push_back(lost_types_.emplace(type, false));
      RunUntil([] { return false; }, 1s);
      has_no_write = cluster_.CheckReplicasAreEqual(map).has_value();
    }
    if (!has_no_write) {
      for (const MessageType type : {ReadRequest::kType, ReadExtentsRequest::kType, DataEndRequest::kType})
        lost_queries.push_back(lost_types_.emplace(type, false));
    }
  }
  const auto lost_fetches = lost_types_.emplace(FetchRequest::kType, false);
  stopped_host.CutPower();
  RunUntil([&] { return HasCompletedFailover(map, host, stopped_host); }, 10s);
  for (const auto entry : lost_mutations) lost_types_.erase(entry);
  RunUntil([] { return false; }, random_.DrawDuration(1ms, 2s));
  const std::vector<MemoryImage> images = !loses_failover           ? CopyImages(host)
                                          : random_.DrawChance(0.5) ? MakeBlankImages(host)
                                                                    : old_disks_.at(host.name());
  RunUntil([] { return false; }, random_.DrawDuration(10ms, 2s));
  lost_types_.erase(lost_fetches);
  ScheduleEnd(random_.DrawDuration(1s, 10s), [&stopped_host] { stopped_host.Start(); });
  for (const auto entry : lost_queries) lost_types_.erase(entry);
  FAIRFS_RETURN_IF_ERROR(ReplaceDisks(host, images));
  return {};
}

void FaultSchedule::CorruptBlock(StorageHost& host, SimulatedDisk& disk, uint64_t address) {
  const uint64_t offset = random_.DrawLogarithmic(1, BlockDevice::kBlockSize) - 1;
  const uint64_t length = random_.DrawLogarithmic(1, BlockDevice::kBlockSize - offset);
  spdlog::info("corrupting {} bytes at address {} of {}", length, address + offset, host.name());
  disk.image().Corrupt(address + offset, length);
}

Result<void> FaultSchedule::CorruptDisk() {
  StorageHost& host = DrawElement(cluster_.storage_hosts());
  SimulatedDisk& disk = DrawElement(host.disks());
  const std::vector<uint64_t> blocks = disk.ListWrittenBlocks();
  const uint64_t block_count = random_.DrawLogarithmic(1, 4);
  for (uint64_t remaining = block_count; remaining != 0; --remaining) {
    // Recent blocks are the most likely to be live.
    CorruptBlock(host, disk, blocks[blocks.size() - random_.DrawLogarithmic(1, blocks.size())]);
  }
  if (random_.DrawChance(0.3)) disk.FailNext(DiskOperation::kRead);
  RunUntil([] { return false; }, random_.DrawDuration(1ms, 1s));
  // Only a restart reads frame headers and index pages, and only a scrub reads all data. After both, the
  // disk is a good copy again.
  host.Kill();
  host.Start();
  // Damage to both copies of the checkpoint makes the server refuse the disk. An administrator replaces it.
  RunUntil([&] { return host.reports().size() == host.disks().size(); }, 10s);
  if (block_count > 1 && host.reports().size() != host.disks().size()) {
    host.Kill();
    disk.Wipe();
    host.Start();
  }
  return ScrubUntilRepaired();
}

Result<void> FaultSchedule::ScrubUntilRepaired() {
  Result<void> scrubbed;
  for (const TimePoint deadline = cluster_.scheduler().GetTime() + 60s;
       cluster_.scheduler().GetTime() < deadline;) {
    const Result<ClusterStatus> status = cluster_.WaitUntilSettled();
    FAIRFS_RETURN_IF_ERROR(status);
    // A damaged index page is replaced by a backfill, which this scrub only starts.
    scrubbed = cluster_.ScrubObjects(status->map);
    if (scrubbed) break;
  }
  return scrubbed;
}

Result<void> FaultSchedule::RollBackMetadata() {
  MetadataHost* leader = cluster_.FindLeader();
  MetadataHost& host =
      leader != nullptr && random_.DrawChance(0.5) ? *leader : DrawElement(cluster_.metadata_hosts());
  // The log is trimmed behind a majority of copies, so a single server holds the only one.
  if (cluster_.metadata_hosts().size() == 1) return {};
  host.CutPower();
  host.image() = random_.DrawChance(0.5) ? old_metadata_.at(host.name()) : MemoryStoreImage();
  ScheduleEnd(random_.DrawDuration(1ms, 3s), [&host] { host.Start(); });
  RunOverlappingFaults();
  // The next loss of a copy must wait until this server's image is durable again.
  const uint64_t trimmed_index = cluster_.GetTrimmedLogIndex();
  if (cluster_.scheduler().RunUntil([&] { return host.GetDurableIndex() >= trimmed_index; }, 60s)) return {};
  return MakeError(ErrorCode::kDeadlineExceeded, "{} has not reached log index {}", host.name(),
                   trimmed_index);
}

Result<void> FaultSchedule::DrainDisk(const ClusterMap& map) {
  // Two other servers must remain.
  if (cluster_.storage_hosts().size() < 3) return {};
  StorageHost& host = DrawElement(cluster_.storage_hosts());
  const size_t slot = random_.DrawBelow(host.disks().size());
  const auto report = std::ranges::find(host.reports(), slot, &DiskReport::slot);
  const DiskInfo& disk = *std::ranges::find(map.disks, report->uuid, &DiskInfo::uuid);
  FAIRFS_RETURN_IF_ERROR(cluster_.SetDiskMode(disk.id, DiskMode::kDraining));
  if (random_.DrawChance(0.7)) RunOverlappingFaults();
  // Chunks leave the disk later than groups do.
  for (const TimePoint deadline = cluster_.scheduler().GetTime() + 60s;;) {
    const Result<ClusterStatus> status = cluster_.WaitUntilSettled();
    FAIRFS_RETURN_IF_ERROR(status);
    if (!HasChunks(status->map) || status->map.FindDisk(disk.id)->mode == DiskMode::kRemoved) break;
    if (cluster_.scheduler().GetTime() > deadline)
      return MakeError(ErrorCode::kDeadlineExceeded, "disk {} has not been drained", disk.id);
  }
  return FormatRemovedDisks(host);
}

// A disk that has been drained or replaced is never used again, until an administrator formats it.
Result<void> FaultSchedule::FormatRemovedDisks(StorageHost& host) {
  RunUntil([&] { return host.reports().size() == host.disks().size(); }, 10s);
  const Result<ClusterStatus> status = cluster_.GetStatus();
  FAIRFS_RETURN_IF_ERROR(status);
  for (const DiskReport& report : std::vector(host.reports())) {
    const auto disk = std::ranges::find(status->map.disks, report.uuid, &DiskInfo::uuid);
    if (disk == status->map.disks.end() || disk->mode != DiskMode::kRemoved) continue;
    host.Kill();
    host.disks()[report.slot].Wipe();
  }
  host.Start();
  return {};
}

Result<void> FaultSchedule::MoveGroup(const ClusterMap& map) {
  if (map.groups.empty()) return {};
  const GroupInfo& group = DrawElement(map.groups);
  const DiskInfo& replacement = DrawElement(map.disks);
  const auto is_on_same_server = [&](const GroupMember& member) {
    return map.FindDisk(member.disk)->server == replacement.server;
  };
  if (!replacement.IsPlaceable() || std::ranges::any_of(group.members, is_on_same_server)) return {};
  const Result<void> moved = cluster_.MoveMember(group, DrawElement(group.members).disk, replacement.id);
  if (!moved) {
    // The leader may have raised the group's floor since `map`, which starts an epoch.
    const Result<ClusterStatus> status = cluster_.GetStatus();
    return status && status->map.groups[group.id.value].expiry_version > map.version ? Result<void>() : moved;
  }
  RunOverlappingFaults();
  return {};
}

void FaultSchedule::SaveImages() {
  for (StorageHost& host : cluster_.storage_hosts()) old_disks_[host.name()] = CopyImages(host);
  for (MetadataHost& host : cluster_.metadata_hosts()) old_metadata_[host.name()] = host.image();
}

}  // namespace fairfs
