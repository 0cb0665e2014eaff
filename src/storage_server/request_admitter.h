// Admits a shard's client requests. A write needs the agreement of both of its disks.
#pragma once

#include <absl/container/node_hash_map.h>

#include "rpc/typed_rpc.h"
#include "storage_server/link_scheduler.h"
#include "storage_server/load_meter.h"
#include "storage_server/request_recorder.h"
#include "storage_server/served_disk.h"
#include "storage_server/write_pacer.h"

namespace fairfs {

// Asks `disk` whether it can take its copy of a write in time. The reply is as for the client.
struct AdmitCopyRequest {
  static constexpr MessageType kType = 301;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = ServiceReceipt;

  DiskId disk;
  RequestTag tag;
  uint32_t size = 0;
};

// The primary asks the secondary before it starts a write, unless the job's recent writes through that
// secondary show that this one will be quick. So only writes that queue for long anyway pay for the round
// trip.
class RequestAdmitter {
 public:
  // The arguments must outlive this object.
  RequestAdmitter(Executor& executor, RequestRecorder& recorder, LinkScheduler& link, bool paces_writes);

  // These pass the request to `replica`, or reply that it is deferred.
  void AdmitRead(ServedDisk& disk, GroupReplica& replica, const ReadRequest& request,
                 ReplyCallback<ReadRequest> done);
  void AdmitRead(ServedDisk& disk, GroupReplica& replica, const ReadExtentsRequest& request,
                 ReplyCallback<ReadExtentsRequest> done);
  void AdmitWrite(ServedDisk& disk, GroupReplica& replica, WriteRequest request, Buffer payload,
                  ReplyCallback<WriteRequest> done);
  // Releases an admitted request. Unless `receipt` is null, as after a failure, completes and records it.
  void FinishRequest(ServedDisk& disk, const RequestTag& tag, FileId file, bool is_write, uint64_t size,
                     TimePoint admission_time, ServiceReceipt* receipt);
  // Must precede the destruction of `disk`.
  void ForgetDisk(const ServedDisk& disk);

  LinkScheduler& link() { return link_; }
  LoadMeter& load_meter() { return load_meter_; }

 private:
  // The writes of one job that have one disk as their secondary.
  struct CopyWindow {
    uint64_t pending_bytes = 0;
    double quick_bytes = 0;  // A decaying sum of the writes that completed quickly.
    TimePoint update_time;

    void Decay(TimePoint now);
  };

  // Returns the callback for the replica's reply, or null if it has replied that the read is deferred.
  ReplyCallback<ReadRequest> BeginRead(ServedDisk& disk, const RequestTag& tag, FileId file, uint64_t size,
                                       ReplyCallback<ReadRequest> done);
  void StartWrite(ServedDisk& disk, GroupReplica& replica, DiskId secondary, WriteRequest request,
                  Buffer payload, ReplyCallback<WriteRequest> done);

  Executor& executor_;
  RequestRecorder& recorder_;
  LinkScheduler& link_;
  LoadMeter load_meter_{executor_};
  std::optional<WritePacer> pacer_;
  absl::node_hash_map<std::pair<JobId, DiskId>, CopyWindow> windows_;
};

}  // namespace fairfs
