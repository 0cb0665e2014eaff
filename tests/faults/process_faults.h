// Faults of the processes, disks and directories of a local cluster.
#pragma once

#include "cluster/admin_client.h"
#include "cluster/local_cluster.h"
#include "history/random.h"

namespace fairfs {

enum class ProcessAction : uint8_t {
  kKill,
  kPause,
  kPowerLoss,  // Also drops the unflushed writes of storage servers.
  kWipe,       // The daemon returns with no data.
  kOldImage,   // The daemon returns with a copy of its earlier data.
};

struct ProcessFault {
  std::string_view name;
  ProcessAction action = ProcessAction::kKill;
  std::optional<DaemonKind> target;  // One daemon of this kind, for metadata the leader. Absent: all daemons.
};

inline constexpr std::array<ProcessFault, 15> kProcessFaults = {{
    {"storage_kill", ProcessAction::kKill, DaemonKind::kStorage},
    {"storage_pause", ProcessAction::kPause, DaemonKind::kStorage},
    {"storage_power_loss", ProcessAction::kPowerLoss, DaemonKind::kStorage},
    {"storage_wipe", ProcessAction::kWipe, DaemonKind::kStorage},
    {"storage_old_image", ProcessAction::kOldImage, DaemonKind::kStorage},
    {"leader_kill", ProcessAction::kKill, DaemonKind::kMetadata},
    {"leader_pause", ProcessAction::kPause, DaemonKind::kMetadata},
    {"leader_wipe", ProcessAction::kWipe, DaemonKind::kMetadata},
    {"leader_old_image", ProcessAction::kOldImage, DaemonKind::kMetadata},
    {"etcd_kill", ProcessAction::kKill, DaemonKind::kEtcd},
    {"etcd_pause", ProcessAction::kPause, DaemonKind::kEtcd},
    {"etcd_wipe", ProcessAction::kWipe, DaemonKind::kEtcd},
    {"etcd_old_image", ProcessAction::kOldImage, DaemonKind::kEtcd},
    {"cluster_kill", ProcessAction::kKill},
    {"cluster_power_loss", ProcessAction::kPowerLoss},
}};

class ProcessFaultInjector {
 public:
  // `cluster` must outlive this object, and its disks must have a model.
  ProcessFaultInjector(const LocalCluster& cluster, uint64_t seed)
      : cluster_(cluster), client_(AdminClient::Connect(cluster.GetConfigPath()).value()), random_(seed) {}

  // Injects `fault` into the settled cluster, ends it after up to four seconds (at once if it affects all
  // daemons), and waits until the cluster has settled again.
  Result<void> InjectFault(const ProcessFault& fault);
  // Waits until every daemon runs and every group has two synced members. Fails if a daemon has exited.
  Result<ClusterStatus> WaitUntilSettled();

 private:
  Result<void> CheckSettled(const ClusterStatus& status) const;
  std::vector<DaemonId> ChooseTargets(const ProcessFault& fault, const ClusterStatus& status);
  std::string GetDataDirectory(DaemonId daemon) const;
  Result<void> SaveImage(DaemonId daemon);
  Result<void> ChangeData(ProcessAction action, DaemonId daemon) const;

  const LocalCluster& cluster_;
  const std::unique_ptr<AdminClient> client_;
  Random random_;
};

}  // namespace fairfs
