// The metadata leader's view of which disks are working.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <map>
#include <set>

#include "protocol/cluster_messages.h"
#include "replication/group_recovery.h"

namespace fairfs {

// Times are on an observation clock that stands still while this process is paused, so a pause of the
// leader does not look like a failure of every disk. Performs no I/O.
class DiskMonitor {
 public:
  struct Registration {
    ServerId server;
    std::string failure_domain;
    Address address;
    DiskReport report;
  };

  explicit DiskMonitor(TimePoint start_time) : last_time_(start_time) {}

  void AdvanceClock(TimePoint now);
  void HandleHeartbeat(const ClusterMap& map, const HeartbeatRequest& heartbeat);
  // See AdoptDiskRequest.
  void AdoptDisk(uint64_t uuid) { adopted_uuids_.insert(uuid); }
  // Returns the incarnations that have asked to be registered since the last call.
  std::vector<Registration> TakeRegistrations();
  void RecordRegistration(const DiskReport& report);
  // Treats the disk as down until it reports again.
  void ExpireReport(const DiskInfo& disk);
  // Suspends one end of each link between disks that both reach the leader but not each other.
  void SuspendUnreachableDisks(const ClusterMap& map);

  const DiskReport* FindReport(const DiskInfo& disk) const;
  // Returns zeros if the disk has not reported the group.
  StoredGroup GetStoredGroup(const DiskInfo& disk, GroupId group) const;
  OnlineCopy GetOnlineCopy(const DiskInfo& disk, GroupId group) const {
    return {disk.id, disk.incarnation, GetStoredGroup(disk, group).complete_epoch, disk.server};
  }
  // Returns the highest log sequence that any incarnation of the disk has reported.
  uint64_t GetHighestSequence(const DiskInfo& disk) const;
  // Falls back to the value in the map if the disk has not reported to this leader.
  uint64_t GetFreeBytes(const DiskInfo& disk) const;
  bool IsUp(const DiskInfo& disk) const;
  // True if the disk is down only because it cannot reach a partner.
  bool IsSuspended(const DiskInfo& disk) const;
  // True if this incarnation has been unable to reach a partner in the last minutes.
  bool WasSuspended(const DiskInfo& disk) const;
  // True if the disk is up and has reported recently, and also after `time`.
  bool IsConfirmedAfter(const DiskInfo& disk, Duration time) const;
  // Returns when the disk's incarnation was registered, or zero if an earlier leader did that.
  Duration GetRegistrationTime(const DiskInfo& disk) const;
  // Returns when the disk last added a group to its damaged groups.
  Duration GetDamageTime(const DiskInfo& disk) const;
  Duration GetClock() const { return clock_; }

 private:
  struct Observation {
    DiskReport report;
    Duration report_time{};
    Duration latency_allowance{};  // Extends the timeouts while the disk's link has a long queue.
    Duration return_time{};        // When the reports began, or resumed after a failure.
    Duration registration_time{};
    Duration damage_time{};
    Duration suspension_end{};
    Duration refusal_time{};  // When a peer last reported that the disk refuses its requests.
  };

  void RecordRefusals(const ClusterMap& map, const DiskReport& report);
  const Observation* FindObservation(const DiskInfo& disk) const;

  TimePoint last_time_;
  Duration clock_{};
  absl::node_hash_map<uint64_t, Observation> observations_;  // By uuid.
  std::set<uint64_t> adopted_uuids_;
  std::map<uint64_t, Registration> registrations_;  // By uuid.
  absl::flat_hash_map<uint64_t, DiskId> disks_by_uuid_;
};

}  // namespace fairfs
