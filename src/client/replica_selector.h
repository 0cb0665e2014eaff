// Chooses the member of a group that serves a read.
#pragma once

#include <optional>
#include <vector>

#include "protocol/cluster_map.h"
#include "protocol/storage_messages.h"

namespace fairfs {

struct ReadLocation {
  ObjectId object;
  uint64_t offset = 0;
  bool is_streaming = false;
};

// Estimates each disk's load from this client's own requests.
class ReplicaSelector {
 public:
  // A streaming read goes to the replica that the object's last one was redirected to. Any other read goes to
  // the replica that its offset hashes to, so that one server caches it, unless the other is clearly less
  // loaded. Both avoid a disk that has just failed, and `avoided_disk`.
  DiskId SelectReplica(const GroupInfo& group, const ReadLocation& location,
                       std::optional<DiskId> avoided_disk, TimePoint now);

  // Returns true if a streaming read may be redirected to either replica.
  bool CanRedirect(const GroupInfo& group, TimePoint now);
  void RecordRedirect(const ObjectId& object, DiskId disk) { GetRedirectingDisk(object) = disk; }

  void RecordReadStart(DiskId disk) { ++GetState(disk).read_count; }
  void RecordReadEnd(DiskId disk) { --GetState(disk).read_count; }
  void RecordReadReceipt(DiskId disk, const ServiceReceipt& receipt, TimePoint now);
  void RecordReply(DiskId disk, TimePoint now) { GetState(disk).reply_time = now; }
  void RecordFailure(DiskId disk, TimePoint now) { GetState(disk).failure_time = now; }
  TimePoint GetReplyTime(DiskId disk) { return GetState(disk).reply_time; }
  bool IsSuspect(DiskId disk, TimePoint now);

 private:
  struct DiskState {
    uint32_t read_count = 0;  // In flight.
    Duration queue_time{};    // Moving averages over reads.
    Duration disk_time{};
    TimePoint receipt_time;
    TimePoint reply_time;
    TimePoint failure_time;
  };

  DiskId& GetRedirectingDisk(const ObjectId& object);
  DiskState& GetState(DiskId disk);
  Duration EstimateWait(DiskId disk, TimePoint now);

  std::vector<DiskState> disks_;
  // By a hash of the object. A collision costs a redirection.
  std::vector<DiskId> redirecting_disks_;
};

}  // namespace fairfs
