// The part of a storage server that runs on one executor and listens on one address.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "scheduler/counter_exchange.h"
#include "security/capability_key.h"
#include "storage_server/abandoned_replies.h"
#include "storage_server/chunk_read_service.h"
#include "storage_server/heartbeat_sender.h"
#include "storage_server/link_scheduler.h"
#include "storage_server/migration_service.h"
#include "storage_server/pending_appends.h"
#include "storage_server/request_admitter.h"
#include "storage_server/served_disk.h"

namespace fairfs {

struct ShardOptions {
  ServerId server;
  std::string failure_domain;
  Address address;  // Listened on, and published in the cluster map.
  std::vector<Address> metadata_addresses;
  DiskOptions disk;
  CapabilityKey capability_key;
  // Runs once the metadata has been restored or replaced. The disks stay offline until a new shard opens
  // them.
  std::function<void(const std::vector<Address>& metadata_addresses)> on_replaced_metadata;
  SegmentMigrator migrate_segment;    // May be null.
  LiveBytesReader read_live_bytes;    // May be null.
  bool paces_writes = false;          // See WritePacer. It needs automatic migration.
  std::optional<Address> map_source;  // See MapFetcher.
  // All shards of a server have the same. Those on different threads also need `post_from_any_thread`.
  std::shared_ptr<ServerLink> link = std::make_shared<ServerLink>();
  std::function<void(Task)> post_from_any_thread;
};

// Routes requests to the replicas on its disks. Performs I/O only through its arguments.
class StorageShard final : private HeartbeatSender::Listener {
 public:
  // `executor`, `transport` and the devices must outlive this object, unless CloseDisk releases a device.
  StorageShard(Executor& executor, Transport& transport, ShardOptions options,
               const std::vector<ShardDisk>& disks);

  Result<void> Start();
  ServedDisk& AddDisk(ShardDisk disk);
  // Takes the disk in `slot` offline and destroys it. Runs `done` in a later task, once its device has no
  // operation in progress. The shard reports the failure until AddDisk has opened a store in the slot.
  void CloseDisk(uint32_t slot, Task done);
  // Reports in the statistics why `slot` has no device, until AddDisk supplies one.
  void SetOpenFailure(uint32_t slot, std::string message);

  const ClusterMap& map() const { return heartbeats_.map(); }
  const std::vector<std::unique_ptr<ServedDisk>>& disks() const { return disks_; }

 private:
  std::vector<DiskReport> BuildDiskReports() override;
  void HandleMapChange() override;
  void HandleReplacedMetadata() override;
  void HandleLogMark(LogMark mark) override;
  void HandleJobTable(const JobTable& table) override { counters_.SetJobTable(table); }

  Result<ServedDisk*> FindDisk(DiskId id) const;
  std::optional<DiskReport> BuildDiskReport(ServedDisk& disk);
  Coroutine DestroyDisk(ServedDisk& disk, Task done);
  SlotStatistics BuildSlotStatistics(ServedDisk& disk) const;
  ShardStatistics BuildStatistics() const;
  ClockReading ReadClock() const { return {clock_id_, executor_.GetTime()}; }
  bool IsRecent(const WriteRequest& request) const;
  void ReceiveWrite(ServedDisk& disk, GroupReplica& replica, WriteRequest request, Buffer payload,
                    ReplyCallback<WriteRequest> done);
  void AdmitWrite(ServedDisk& disk, GroupReplica& replica, WriteRequest request, Buffer payload,
                  ReplyCallback<WriteRequest> done);
  void RegisterClientHandlers();
  void RegisterMemberHandlers();
  void RegisterDiskHandlers();

  // Registers `handler`, called as (ServedDisk&, GroupReplica&, Request, Buffer, ReplyCallback<Request>), for
  // requests that are addressed to one epoch of one group.
  template <typename Request, typename Handler>
  void RegisterGroupHandler(Handler handler);
  template <typename Request, typename Handler>
  void RouteToReplica(Handler handler, bool may_refresh, Request request, Buffer payload,
                      ReplyCallback<Request> done);

  Executor& executor_;
  Transport& transport_;
  const uint64_t clock_id_ = executor_.GenerateRandom() | 1;
  PendingAppends pending_appends_;
  const ShardOptions options_;
  Dispatcher dispatcher_;
  LeaderClient leader_;
  HeartbeatSender heartbeats_;
  CounterExchange counters_;
  LinkScheduler link_{executor_, transport_,     dispatcher_,
                      counters_, *options_.link, options_.post_from_any_thread};
  RequestRecorder recorder_{executor_};
  RequestAdmitter admitter_{executor_, recorder_, link_, options_.paces_writes};
  std::vector<std::unique_ptr<ServedDisk>> disks_;
  std::map<uint32_t, SlotStatistics> empty_slots_;
  std::map<uint32_t, DiskReport> failure_reports_;  // The last ones of closed disks, by slot.
  AbandonedReplies abandoned_replies_;
  ChunkService chunks_{executor_, dispatcher_, admitter_, [this](DiskId id) { return FindDisk(id); }};
  ChunkReadService chunk_reads_{
      executor_, transport_, dispatcher_, map(), options_.capability_key, admitter_, [this](DiskId id) {
        return FindDisk(id);
      }};
};

}  // namespace fairfs
