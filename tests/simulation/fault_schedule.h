// Draws and injects faults into a simulated cluster.
#pragma once

#include <array>
#include <map>

#include "simulation/simulated_cluster.h"

namespace fairfs {

enum class FaultKind : uint8_t {
  // These destroy no durable data, so any number of them may overlap.
  kKill,
  kPowerLoss,
  kPause,
  kIsolation,
  kBrokenLink,
  kNetworkNoise,
  kLostMessageType,
  kDiskFailure,
  kLogOutage,
  kClusterPowerLoss,
  // These begin only in a settled cluster, so that one good copy remains.
  kEmptyDisk,
  kOldDisk,
  kForkedDisk,
  kDamagedTail,
  kLossDuringRepair,
  kCorruption,
  kMetadataRollback,
  kDrain,
  kGroupMove,
};

inline constexpr std::array kFaultNames = {
    "kill",          "power_loss",        "pause",        "isolation",    "broken_link",
    "network_noise", "lost_message_type", "disk_failure", "log_outage",   "cluster_power_loss",
    "empty_disk",    "old_disk",          "forked_disk",  "damaged_tail", "loss_during_repair",
    "corruption",    "metadata_rollback", "drain",        "group_move"};

using FaultCounts = std::array<uint32_t, kFaultNames.size()>;  // By FaultKind.

// Must outlive every run of the cluster's scheduler.
class FaultSchedule {
 public:
  // Enables a random subset of the kinds: a few kinds combine more often than all of them would.
  explicit FaultSchedule(SimulatedCluster& cluster);

  // Disables all other kinds.
  void RestrictTo(FaultKind kind);
  // Aims most faults at the steps of a migration.
  void TargetMigration() { targets_migration_ = true; }
  // By default, most failed disks return to the running server.
  void RestartAfterEachDiskFailure() { restarts_after_disk_failure_ = true; }

  // Injects overlapping faults, possibly during the recovery from a lost copy, and ends them all.
  Result<void> RunRound();

  const FaultCounts& counts() const { return counts_; }

 private:
  struct ObservedMessage {
    std::string source;
    std::string destination;
  };

  void RunOverlappingFaults();
  // Advances time, and ends the faults that are due meanwhile.
  void RunUntil(const std::function<bool()>& condition, Duration timeout);
  // Waits for a message of a random type, and returns one of its ends, or else a random host.
  SimulatedHost& WaitForTarget();
  MessageType DrawCriticalType();
  void BeginFault(FaultKind kind, SimulatedHost& target);
  void IsolateHost(SimulatedHost& target, Duration duration);
  void BlockLinks(SimulatedHost& target, const std::vector<SimulatedHost*>& peers, Duration duration);
  void ScheduleEnd(Duration duration, Task end);
  void CutAllPower(Duration duration);
  // Stops `host`, and often other servers at the same moment. Each starts again after a delay of its own.
  void BeginStaggeredRestart(StorageHost& host);
  void WaitForFaultEnds();

  Result<void> DestroyCopy(FaultKind kind);
  // Restarts `host` with `images`, and returns the images that it had.
  Result<std::vector<MemoryImage>> ReplaceDisks(StorageHost& host, const std::vector<MemoryImage>& images);
  Result<void> ForkDisks();
  Result<void> DamageTail();
  Result<void> LoseCopyDuringRepair(const ClusterMap& map);
  Result<void> CorruptDisk();
  void CorruptBlock(StorageHost& host, SimulatedDisk& disk, uint64_t address);
  Result<void> ScrubUntilRepaired();
  Result<void> RollBackMetadata();
  Result<void> DrainDisk(const ClusterMap& map);
  Result<void> FormatRemovedDisks(StorageHost& host);
  Result<void> MoveGroup(const ClusterMap& map);
  void SaveImages();

  template <typename Hosts>
  auto& DrawElement(Hosts& hosts) {
    return hosts[random_.DrawBelow(hosts.size())];
  }

  SimulatedCluster& cluster_;
  Random& random_;
  FaultCounts weights_{};
  FaultCounts counts_{};
  std::multimap<TimePoint, Task> ends_;
  std::optional<MessageType> awaited_type_;
  bool is_reply_awaited_ = false;
  bool targets_migration_ = false;
  bool restarts_after_disk_failure_ = false;
  std::optional<ObservedMessage> observed_message_;
  std::multiset<std::pair<MessageType, bool>> lost_types_;     // With Envelope::is_reply.
  std::map<std::string, std::vector<MemoryImage>> old_disks_;  // By host name.
  std::map<std::string, MemoryStoreImage> old_metadata_;
};

}  // namespace fairfs
