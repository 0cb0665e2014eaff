#include "simulation/random_run.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/ids.h"
#include "fakes/link_queue.h"
#include "protocol/chunk_messages.h"
#include "protocol/remote_link.h"
#include "replication/peer_messages.h"
#include "simulation/migration_load.h"
#include "simulation/move_pressure.h"

namespace fairfs {
namespace {

constexpr Duration kProgressTimeout = 60s;
constexpr Duration kMaxHealthyLatency = 4s;

ClusterOptions DrawClusterOptions(Random& random) {
  ClusterOptions options{.accepts_loss_of_destroyed_disks = true};
  options.storage_host_count = random.DrawChance(0.1) ? 2 : random.DrawBetween(3, 5);
  options.disks_per_host = options.storage_host_count <= 3 && random.DrawChance(0.3) ? 2 : 1;
  options.metadata_host_count = random.DrawChance(0.2) ? 1 : 3;
  options.client_host_count = random.DrawBetween(2, 4);
  options.max_network_delay = random.DrawDuration(100us, 20ms);
  // Leases tolerate clock rates that are 10% apart.
  options.max_clock_drift = random.DrawChance(0.5) ? 0.045 : 0;
  options.disk.max_latency = random.DrawDuration(100us, 50ms);
  options.disk.is_modelled = random.DrawChance(0.3);
  // Small values make short runs reach checkpoints and index eviction.
  if (random.DrawChance(0.5))
    options.store.checkpoint_interval_bytes = random.DrawLogarithmic(32 * kKiB, kMiB);
  if (random.DrawChance(0.3)) options.store.index_cache_bytes = random.DrawLogarithmic(1, 16 * kKiB);
  spdlog::info("{} storage hosts with {} disks each, {} metadata hosts, {} clients",
               options.storage_host_count, options.disks_per_host, options.metadata_host_count,
               options.client_host_count);
  return options;
}

Result<void> WaitForClients(SimulatedCluster& cluster) {
  for (const ClientHost& client : cluster.client_hosts()) {
    if (cluster.scheduler().RunUntil([&] { return client.pending_operations().empty(); }, kProgressTimeout))
      continue;
    return MakeError(ErrorCode::kDeadlineExceeded, "an operation makes no progress without faults\n  {}",
                     DescribeOperation(cluster.history().GetOperation(*client.pending_operations().begin())));
  }
  return {};
}

// A dead writer cannot be told from a paused one that will fill a hole, until its session has expired.
bool MayAwaitDeadWriter(SimulatedCluster& cluster, const Operation& operation) {
  return std::ranges::count(operation.runs, kNoWrite, &DataRun::source) != 0 &&
         std::ranges::any_of(cluster.client_hosts(),
                             [&](const ClientHost& client) { return client.HasLostHandle(operation.file); });
}

// A lost message has its last effect when its call times out, which can be long after the fault has ended.
Result<void> CheckLatencies(SimulatedCluster& cluster, TimePoint settle_time, Duration& max_latency) {
  const TimePoint healthy_time = cluster.network().GetLastTimeoutOfCallsBefore(settle_time);
  for (const Operation& operation : cluster.history().operations()) {
    const TimePoint earliest_time =
        std::max(healthy_time, settle_time + (MayAwaitDeadWriter(cluster, operation) ? kSessionTimeout : 0s));
    const Duration latency = operation.end_time - std::max(operation.start_time, earliest_time);
    if (operation.start_time < settle_time) continue;
    max_latency = std::max(max_latency, latency);
    if (latency <= kMaxHealthyLatency) continue;
    return MakeError(ErrorCode::kDeadlineExceeded, "an operation stalled in a healthy cluster\n  {}",
                     DescribeOperation(operation));
  }
  return {};
}

// Writes, truncations and deletions that clients have abandoned may still be in progress at first.
Result<void> WaitForEqualReplicas(SimulatedCluster& cluster) {
  const TimePoint deadline = cluster.scheduler().GetTime() + kProgressTimeout;
  while (true) {
    const Result<ClusterStatus> status = cluster.WaitUntilSettled();
    FAIRFS_RETURN_IF_ERROR(status);
    Result<void> checked = cluster.CheckReplicasAreEqual(status->map);
    if (checked) checked = cluster.ScrubObjects(status->map);
    if (checked && status->pending_truncation_count + status->pending_deletion_count != 0) {
      checked = MakeError(ErrorCode::kDeadlineExceeded, "{} truncations and {} deletions make no progress",
                          status->pending_truncation_count, status->pending_deletion_count);
    }
    if (checked || cluster.scheduler().GetTime() > deadline) return checked;
  }
}

// The outcome of a write is unknown if a merge, a move and a truncation all happen during its retries
// (OTHER480).
class UnknownOutcomeChecker {
 public:
  explicit UnknownOutcomeChecker(SimulatedCluster& cluster) : cluster_(cluster) {
    cluster.network().InterceptIncoming([this](const InterceptedCall& call) {
      if (call.request.type == MergeRequest::kType || call.request.type == SealObjectRequest::kType)
        arrival_times_[call.request.type].push_back(cluster_.scheduler().GetTime());
    });
  }

  static bool IsRetryAcrossTruncation(const Error& error) {
    return error.code == ErrorCode::kOutcomeUnknown &&
           error.message.ends_with("truncated while a write was being retried");
  }

  Result<void> CheckWrites() {
    for (const Operation& write : cluster_.history().operations()) {
      if (!write.is_timeout_long || !write.error || !IsRetryAcrossTruncation(*write.error)) continue;
      const bool has_truncation = OverlapsTruncation(write);
      const bool has_merge = OverlapsRequest(write, MergeRequest::kType);
      const bool has_move = OverlapsRequest(write, SealObjectRequest::kType);
      if (has_truncation && has_merge && has_move) continue;
      return MakeError(ErrorCode::kOutcomeUnknown,
                       "write {} has an unknown outcome with has_truncation={}, has_merge={}, has_move={}",
                       write.id, has_truncation, has_merge, has_move);
    }
    return {};
  }

 private:
  bool OverlapsTruncation(const Operation& write) const {
    return std::ranges::any_of(cluster_.history().operations(), [&](const Operation& other) {
      return other.kind == OperationKind::kTruncate && other.file == write.file && other.MayHaveEffect() &&
             other.start_time < write.end_time && other.GetEffectDeadline() > write.start_time;
    });
  }

  bool OverlapsRequest(const Operation& write, MessageType type) {
    return std::ranges::any_of(arrival_times_[type], [&](TimePoint time) {
      return write.start_time <= time && time <= write.end_time;
    });
  }

  SimulatedCluster& cluster_;
  std::map<MessageType, std::vector<TimePoint>> arrival_times_;
};

void LimitLinks(SimulatedCluster& cluster) {
  cluster.network().AddDeliveryFilter([&cluster, links = std::map<std::pair<std::string, bool>, LinkQueue>()](
                                          const Envelope& envelope, Delivery& delivery) mutable {
    const bool is_limited = envelope.type == WriteRequest::kType ||
                            envelope.type == ReplicateRequest::kType || envelope.type == ReadRequest::kType ||
                            envelope.type == ReadChunkRequest::kType;
    if (!is_limited || envelope.size < kMinCreditSize) return;
    const std::pair key(std::string(envelope.is_reply ? envelope.source : envelope.destination),
                        envelope.is_reply);
    if (!links.contains(key)) links.emplace(key, LinkQueue(cluster.random().DrawBetween(3, 12) * kMiB));
    delivery.delay += 15ms + links.at(key).Enqueue(envelope.size, cluster.scheduler().GetTime());
  });
}

Result<void> RunPhases(SimulatedCluster& cluster, const OperationMix& mix, OperationGenerator& generator,
                       FaultSchedule& faults, MigrationLoad* migration, Duration& max_healthy_latency) {
  Random& random = cluster.random();
  FAIRFS_RETURN_IF_ERROR(cluster.WaitUntilSettled());
  for (uint32_t file = 0; file < mix.file_count; ++file) FAIRFS_RETURN_IF_ERROR(cluster.CreateFile(file));
  if (migration != nullptr) FAIRFS_RETURN_IF_ERROR(migration->Start());
  const double short_timeout_probability = random.DrawChance(0.5) ? 0.5 * random.DrawFraction() : 0;
  // Large writes with little think time fill the logs, so that faults interrupt the cleaner.
  const bool is_heavy = mix.max_length > kMinStripeUnit && random.DrawChance(0.5);
  for (ClientHost& client : cluster.client_hosts()) {
    ClientLoad load{static_cast<uint32_t>(random.DrawBetween(1, 3)),
                    is_heavy ? 100ms : random.DrawDuration(200ms, 2s), short_timeout_probability};
    // A client that never waits for long keeps reading during a fault, and so sees any stale replica.
    if (random.DrawChance(0.25)) {
      load.short_timeout_probability = 1;
      load.max_short_timeout = 300ms;
    }
    client.StartLoad(generator, load);
  }
  for (uint64_t remaining = random.DrawBetween(1, 4); remaining != 0; --remaining) {
    FAIRFS_RETURN_IF_ERROR(faults.RunRound());
  }
  FAIRFS_RETURN_IF_ERROR(cluster.WaitUntilSettled());
  const TimePoint settle_time = cluster.scheduler().GetTime();
  cluster.scheduler().RunFor(500ms);
  spdlog::info("stopping the load");
  for (ClientHost& client : cluster.client_hosts()) client.StopLoad();
  FAIRFS_RETURN_IF_ERROR(WaitForClients(cluster));
  if (migration != nullptr) FAIRFS_RETURN_IF_ERROR(migration->Finish());
  for (const Operation& read : generator.ListFinalReads()) cluster.client_hosts().back().Submit(read);
  FAIRFS_RETURN_IF_ERROR(WaitForClients(cluster));
  FAIRFS_RETURN_IF_ERROR(CheckLatencies(cluster, settle_time, max_healthy_latency));
  FAIRFS_RETURN_IF_ERROR(WaitForEqualReplicas(cluster));
  return migration != nullptr ? migration->CheckNothingRemains() : Result<void>();
}

}  // namespace

RunReport RunSimulation(uint64_t seed, const RunOptions& run) {
  const auto [bug, has_move_pressure, only_fault, has_flash, has_migration, restarts_after_disk_failure,
              has_slow_links] = run;
  Random random(MixBits(seed));
  OperationMix mix = DrawOperationMix(random);
  if (has_move_pressure) SpreadOperations(random, mix);
  OperationGenerator generator(mix, random.DrawBits());
  ClusterOptions options = DrawClusterOptions(random);
  if (has_move_pressure) options.disk.size *= 4;  // Its files have more distinct bytes.
  if (has_flash) {
    options.flash_per_host = 1;
    options.flash_host_count = random.DrawBetween(2, options.storage_host_count);
    options.flash.size = options.disk.size;
  }
  if (has_migration) MigrationLoad::DrawOptions(random, options);
  const std::unique_ptr<SimulatedCluster> cluster = CreateCluster(seed, options, bug);
  if (has_move_pressure) ApplyMovePressure(*cluster);
  if (has_flash) ApplyFlashPressure(*cluster);
  if (has_slow_links) LimitLinks(*cluster);
  const auto migration = has_migration ? std::make_unique<MigrationLoad>(*cluster, mix.file_count) : nullptr;
  FaultSchedule faults(*cluster);
  if (only_fault) faults.RestrictTo(*only_fault);
  if (has_migration) faults.TargetMigration();
  if (restarts_after_disk_failure) faults.RestartAfterEachDiskFailure();
  UnknownOutcomeChecker unknown_outcomes(*cluster);
  Duration max_healthy_latency{};
  const Result<void> result =
      RunPhases(*cluster, mix, generator, faults, migration.get(), max_healthy_latency);
  const auto is_expected = [&](const Error& error) {
    return UnknownOutcomeChecker::IsRetryAcrossTruncation(error) ||
           (migration && migration->IsAcceptedLoss(error));
  };
  RunReport report{.violations = cluster->ListViolations(is_expected),
                   .digest = cluster->scheduler().digest(),
                   .operation_count = cluster->history().operations().size(),
                   .event_count = cluster->scheduler().event_count(),
                   .base_count = migration ? migration->commit_count() : 0,
                   .virtual_time = cluster->scheduler().GetTime().time_since_epoch(),
                   .max_healthy_latency = max_healthy_latency,
                   .fault_counts = faults.counts()};
  if (!result) report.violations.push_back(result.error().message);
  if (const Result<void> checked = unknown_outcomes.CheckWrites(); !checked)
    report.violations.push_back(checked.error().message);
  return report;
}

}  // namespace fairfs
