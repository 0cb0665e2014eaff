// One disk of a storage shard, from its device up to its replicas.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "common/cluster_config.h"
#include "erasure/base_planner.h"
#include "protocol/leader_client.h"
#include "replication/group_inventory.h"
#include "replication/replica_set.h"
#include "scheduler/admission_controller.h"
#include "storage_server/callback_scope.h"
#include "storage_server/chunk_maintenance.h"
#include "storage_server/disk_engine.h"
#include "storage_server/disk_maintenance.h"
#include "storage_server/monitored_device.h"

namespace fairfs {

struct ShardDisk {
  uint32_t slot = 0;  // See MakeSlot.
  BlockDevice* device = nullptr;
  std::string pool;  // See DiskReport.
  bool is_flash = false;
  uint32_t partition_count = 1;
  // Unless it is zero, a disk with another uuid or without one is neither formatted nor changed.
  uint64_t expected_uuid = 0;
  // Receives the uuid once the store is open, and the error once the disk is offline. May be null.
  std::function<void(const Result<uint64_t>&)> on_state_change;
  // Random for each opening of the drive. Its partitions share it, which shows that they belong together.
  std::optional<uint64_t> incarnation;
};

struct DiskOptions {
  StoreOptions store;
  SchedulerOptions scheduler;
  DiskEngineOptions engine;
  Duration scrub_period = kDefaultScrubPeriodDays * 24h;
  uint32_t min_cell_size = BaseGeometry().min_cell_size;  // No base of the file system has smaller cells.
  BackgroundRunner run_in_background = [](Task work, Task done) {
    work();
    done();
  };
};

// Opens its store, waits until the cluster map has its incarnation, and then serves until it fails. It may
// be destroyed while the executor runs, unless HasBackgroundWork. Its requests then stay unanswered.
class ServedDisk {
 public:
  // The references must outlive this object. `map` may change; HandleMapChange reports that.
  // `on_slowdown` runs in a task of its own when the disk has become much slower, or a job begins to spill.
  // See DiskContext for `on_repair_payload`.
  ServedDisk(Executor& executor, Transport& transport, LeaderClient& leader, const ClusterMap& map,
             ShardDisk disk, const DiskOptions& options, Task on_slowdown,
             std::function<void(uint64_t)> on_repair_payload);

  void HandleMapChange();
  // Writes a WitnessLogRecord, unless the last one is recent.
  void StoreLogMark(LogMark mark);
  // Writes one in any case.
  void FlushLogMark(LogMark mark, Callback<EmptyReply> done);
  // Calls Store::RetainTombstones unless a leader can renew those of unfinished deletions.
  void RetainTombstonesIfIsolated(Duration leader_silence);
  // Returns std::nullopt until the store is open. Takes the disk offline if it has failed.
  std::optional<DiskReport> BuildReport();
  // Fails if the store is open and does not belong to the map's file system. It is then neither served nor
  // changed.
  Result<void> CheckIdentity() const;
  // Has no effect on a disk that is offline.
  void GoOffline(Error error);
  // Starts the repair of a chunk whose read has failed with `error`, if that means damage.
  void HandleChunkError(const ChunkId& chunk, const Error& error);
  // See SlotStatistics::damaged_object_count.
  uint64_t CountDamagedObjects() const;

  bool HasBackgroundWork() const { return background_task_count_ != 0; }
  // See MonitoredDevice.
  std::weak_ptr<void> GetOperationToken() const { return device_.GetOperationToken(); }

  uint32_t slot() const { return disk_.slot; }
  bool is_flash() const { return disk_.is_flash; }
  uint64_t incarnation() const { return incarnation_; }
  // Present if the disk could not be opened or has gone offline.
  const std::optional<Error>& failure() const { return failure_; }
  FairQueue& queue() { return queue_; }
  AdmissionController& admission() { return admission_; }
  // Null until the store is open.
  DiskEngine* engine() { return engine_.get(); }
  // Null unless the disk is registered and online.
  ReplicaSet* replicas() { return failure_ ? nullptr : replicas_.get(); }
  // Requires that `replicas` is not null.
  MemberRepairer& chunk_repairer() { return chunk_maintenance_->repairer(); }

 private:
  Coroutine OpenStore(StoreOptions store_options, DiskEngineOptions engine_options);
  Result<void> CheckUuid(uint64_t uuid) const;
  void RunInBackground(Task work, Task done);
  const DiskInfo* FindInMap() const;
  FileSystemIdentity GetFileSystem() const;
  void JoinFileSystem();
  void CheckHealth();

  CallbackScope scope_;
  Executor& executor_ = scope_;
  Transport& transport_ = scope_;
  LeaderClient& leader_;
  const ClusterMap& map_;
  const ShardDisk disk_;
  const Duration scrub_period_;
  const uint32_t min_cell_size_;
  const BackgroundRunner run_in_background_;
  Task on_slowdown_;
  const std::function<void(uint64_t)> on_repair_payload_;
  const TimePoint start_time_;
  const uint64_t incarnation_;
  uint64_t opened_sequence_ = 0;
  GroupInventory inventory_;
  uint64_t report_count_ = 0;
  uint32_t background_task_count_ = 0;
  bool is_joining_ = false;
  TimePoint next_mark_time_;
  std::optional<Error> failure_;
  MonitoredDevice device_;
  FairQueue queue_;
  AdmissionController admission_;
  std::unique_ptr<Store> store_;
  std::unique_ptr<DiskEngine> engine_;
  std::unique_ptr<ReplicaSet> replicas_;
  std::unique_ptr<ChunkMaintenance> chunk_maintenance_;
  std::unique_ptr<DiskMaintenance> maintenance_;
};

}  // namespace fairfs
