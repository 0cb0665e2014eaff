// Executes the requests of one disk in the order that its fair queue chooses.
#pragma once

#include <absl/container/btree_map.h>

#include "replication/replica_storage.h"
#include "storage_server/engine_options.h"

namespace fairfs {

class FairQueue;

class DiskEngine final : public ReplicaStorage, public StoreScheduler {
 public:
  // Calls `store.Start`. The arguments must outlive the engine.
  DiskEngine(Executor& executor, BlockDevice& device, Store& store, FairQueue& fair_queue,
             const DiskEngineOptions& options = {});
  ~DiskEngine() override;

  // Jobs that have been idle for ten minutes are removed.
  absl::btree_map<JobId, JobCounters> GetJobCounters() const;
  DiskCounters GetDiskCounters() const;
  // Returns the age of the oldest device operation in flight, or zero.
  Duration GetStallTime() const;

  Store& GetStore() override;
  void SubmitWrite(const RequestTag& tag, bool is_replica, Record record, Buffer payload,
                   Callback<ServiceReceipt> done) override;
  void SubmitRead(const RequestTag& tag, ReadPlan plan, uint64_t replica_run_size,
                  Callback<ServedRead> done) override;
  void FenceGroup(GroupId group, Task done) override;
  void SetReplicaIndex(GroupId group, std::optional<uint32_t> index) override;

  void ScheduleRead(JobId job, DiskRange range, Callback<Buffer> done) override;
  void ScheduleAppend(JobId job, uint64_t size, Task append) override;
  void InvalidateRange(DiskRange range) override;
  void NotifyLogChanged() override;
};

}  // namespace fairfs
