// The scheduled disk that replication runs on.
#pragma once

#include <optional>

#include "protocol/scheduling_messages.h"
#include "store/store.h"

namespace fairfs {

struct ServedRead {
  Buffer data;  // ReadPlan::length bytes, with zeros where the plan has no data.
  ServiceReceipt receipt;
};

// Callbacks are never invoked before the call returns.
class ReplicaStorage {
 public:
  virtual ~ReplicaStorage() = default;

  // For index queries. All appends go through SubmitWrite.
  virtual Store& GetStore() = 0;

  // Queues `record` for `tag.job`, and invokes `done` when it is durable and visible. Records may be
  // reordered. `is_replica` marks the copy that a primary forwarded.
  virtual void SubmitWrite(const RequestTag& tag, bool is_replica, Record record, Buffer payload,
                           Callback<ServiceReceipt> done) = 0;
  // Queues the read for `tag.job` and verifies its checksums; fails with kCorrupt on damage or a read
  // error. Reads of kScrubJob bypass the cache. `streaming_unit` is as in ReadRequest.
  virtual void SubmitRead(const RequestTag& tag, ReadPlan plan, uint32_t streaming_unit,
                          Callback<ServedRead> done) = 0;

  // Fails the queued records of `group` with kCancelled, and invokes `done` once every record of `group`
  // that was submitted before this call has completed.
  virtual void FenceGroup(GroupId group, Task done) = 0;
  // Sets this disk's index among the synced members of `group`, for FindStreamingReplica. std::nullopt
  // means that it serves all of the group's reads.
  virtual void SetReplicaIndex(GroupId group, std::optional<uint32_t> index) = 0;
};

}  // namespace fairfs
