#include "storage_server/storage_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <map>
#include <thread>

#include "common/shard_assignment.h"
#include "common/thread_pool.h"
#include "disk/disk_kind.h"
#include "migration/threaded_worker.h"
#include "rpc/stop_signals.h"
#include "security/process_identity.h"
#include "storage_server/disk_opener.h"
#include "storage_server/disk_options.h"
#include "storage_server/idle_policy.h"
#include "storage_server/storage_shard.h"

namespace fairfs {
namespace {

constexpr Duration kOpenCheckInterval = 100ms;
constexpr size_t kDecoderCountPerShard = 2;  // Each rebuilds about 300 MB/s of 8+2.
// Covers the payloads of a burst of writes.
constexpr size_t kInitialReservePerShard = 48 * kMiB;
constexpr size_t kMaxReservePerShard = 128 * kMiB;  // In addition to the read caches.

// Runs the shards on their threads, and migration and the signal and failure handling on the calling thread.
class StorageServer {
 public:
  StorageServer(const ClusterConfig& config, ServerId id, ServerIdentity identity,
                std::vector<Address> metadata_addresses)
      : config_(config),
        id_(id),
        identity_(std::move(identity)),
        metadata_addresses_(std::move(metadata_addresses)),
        server_(config.storage_servers[id.value]) {}

  Result<void> Run() {
    FAIRFS_RETURN_IF_ERROR(StopOnTerminationSignal(*main_loop_));
    for (uint32_t index = 0; index < server_.shard_count; ++index) shard_threads_.emplace_back();
    std::vector<std::jthread> threads;
    threads.reserve(server_.shard_count);
    for (uint32_t index = 0; index < server_.shard_count; ++index)
      threads.emplace_back([this, index] { RunShard(index); });
    main_loop_->Run();
    // A posted task also reaches a loop that has not started to run.
    for (const ShardThread& thread : shard_threads_)
      thread.loop->PostFromAnyThread([&loop = *thread.loop] { loop.Stop(); });
    threads.clear();
    if (failure_) return tl::unexpected(*failure_);
    return {};
  }

  // The metadata addresses for the next start. Empty unless the metadata has been replaced.
  const std::vector<Address>& restart_addresses() const { return restart_addresses_; }

 private:
  struct ShardThread {
    std::unique_ptr<EventLoop> loop = EventLoop::Create();
    std::function<void(ShardDisk, const DiskOpener::DeviceFactory&)> add_disk;  // Valid while `loop` runs.
  };

  void RunShard(uint32_t index) {
    pthread_setname_np(pthread_self(), fmt::format("shard-{}", index).c_str());
    EventLoop& loop = *shard_threads_[index].loop;
    std::vector<std::unique_ptr<BlockDevice>> devices;
    const std::unique_ptr<Transport> transport = loop.CreateTransport(identity_.transport_options);
    DiskOptions disk_options = BuildDiskOptions(config_.scheduler);
    disk_options.scrub_period = ConvertFromSeconds(config_.scrub_period_days * ConvertToSeconds(24h));
    ThreadPool decoders(kDecoderCountPerShard);
    disk_options.run_in_background = [&](Task work, Task done) {
      decoders.Post([&loop, work = std::move(work), done = std::move(done)]() mutable {
        work();
        loop.PostFromAnyThread(std::move(done));
      });
    };
    StorageShard shard(loop, *transport,
                       {.server = id_,
                        .failure_domain = server_.GetFailureDomain(),
                        .address = server_.GetShardAddress(index),
                        .metadata_addresses = metadata_addresses_,
                        .disk = disk_options,
                        .capability_key = identity_.capability_key,
                        .on_replaced_metadata = std::bind_front(&StorageServer::HandleReplacedMetadata, this),
                        .migrate_segment = std::bind_front(&ThreadedWorker::MigrateSegment,
                                                           &migration_worker_, std::ref(loop)),
                        .paces_writes = config_.migration.is_automatic},
                       {});
    if (const Result<void> started = shard.Start(); !started) {
      main_loop_->PostFromAnyThread([this, error = started.error()] { StopWithError(error); });
      return;
    }
    shard_threads_[index].add_disk = [&](ShardDisk disk, const DiskOpener::DeviceFactory& create_device) {
      disk.device = devices.emplace_back(create_device(loop)).get();
      const uint32_t partition_count = disk.partition_count;
      WatchOpening(loop, shard.AddDisk(std::move(disk)), partition_count);
    };
    std::deque<DiskOpener> openers;
    for (const uint32_t slot : shard_slots_[index]) {
      if (GetPartitionIndex(slot) != 0) continue;
      const auto on_opened = std::bind_front(&StorageServer::DistributePartitions, this, slot);
      const auto on_failure = [&, slot](const Error& error, bool is_final) {
        shard.SetOpenFailure(slot, error.message);
        if (is_final) return ReportOpenFailure(slot, /*partition_count=*/1, error);
        spdlog::warn("{}; retrying", error.message);
      };
      shard.SetOpenFailure(slot, "it is being opened");
      openers.emplace_back(loop, server_.disks[slot], DiskOpener::Callbacks{on_opened, on_failure});
    }
    loop.SetIdlePolicy([&] { return ChooseIdlePolicy(shard.disks(), loop.GetTime()); });
    loop.Run();
    decoders.Stop();
  }

  // The disk's label may list more or fewer partitions than the cluster file plans for. Thread-safe.
  void DistributePartitions(uint32_t disk_index, std::vector<DiskOpener::DeviceFactory> factories) {
    const DiskConfig& config = server_.disks[disk_index];
    const auto count = static_cast<uint32_t>(factories.size());
    for (uint32_t index = 0; index < count; ++index) {
      const uint32_t planned_slot = MakeSlot(disk_index, index % GetPartitionCount(config));
      const auto slots = std::ranges::find_if(shard_slots_, [&](const auto& candidate) {
        return std::ranges::count(candidate, planned_slot) != 0;
      });
      ShardThread& thread = shard_threads_[slots - shard_slots_.begin()];
      const ShardDisk disk{MakeSlot(disk_index, index), nullptr, config.pool, IsFlashDisk(config), count};
      thread.loop->PostFromAnyThread(
          [&thread, disk, factory = std::move(factories[index])] { thread.add_disk(disk, factory); });
    }
  }

  void WatchOpening(EventLoop& loop, ServedDisk& disk, uint32_t partition_count) {
    if (disk.engine() != nullptr) return;
    if (const std::optional<Error>& failure = disk.failure()) {
      ReportOpenFailure(disk.slot(), partition_count, *failure);
    } else {
      loop.ScheduleAfter(kOpenCheckInterval, [this, &loop, &disk, partition_count] {
        WatchOpening(loop, disk, partition_count);
      });
    }
  }

  // Thread-safe.
  void ReportOpenFailure(uint32_t slot, uint32_t partition_count, Error error) {
    const uint32_t disk_index = GetDiskIndex(slot);
    error.message = fmt::format("cannot open disk {} ({}): {}", disk_index, server_.disks[disk_index].path,
                                error.message);
    main_loop_->PostFromAnyThread([this, disk_index, partition_count, error = std::move(error)] {
      if (++failed_partition_counts_[disk_index] == partition_count &&
          ++failed_disk_count_ == server_.disks.size()) {
        StopWithError(error);
      } else {
        spdlog::error("{}", error.message);
      }
    });
  }

  // Thread-safe.
  void HandleReplacedMetadata(const std::vector<Address>& metadata_addresses) {
    main_loop_->PostFromAnyThread([this, metadata_addresses] {
      restart_addresses_ = metadata_addresses;
      main_loop_->Stop();
    });
  }

  void StopWithError(const Error& error) {
    if (!failure_) failure_ = error;
    main_loop_->Stop();
  }

  const ClusterConfig& config_;
  const ServerId id_;
  const ServerIdentity identity_;
  const std::vector<Address> metadata_addresses_;
  const StorageServerConfig& server_;
  const std::vector<std::vector<uint32_t>> shard_slots_ = AssignDisksToShards(server_);
  const std::unique_ptr<EventLoop> main_loop_ = EventLoop::Create();
  ThreadedWorker migration_worker_{*main_loop_,
                                   identity_.transport_options,
                                   {.server = id_,
                                    .shard_address = server_.GetShardAddress(0),
                                    .metadata_addresses = metadata_addresses_,
                                    .config = config_.migration}};
  std::deque<ShardThread> shard_threads_;
  std::map<uint32_t, uint32_t> failed_partition_counts_;  // By disk index.
  size_t failed_disk_count_ = 0;
  std::vector<Address> restart_addresses_;
  std::optional<Error> failure_;
};

}  // namespace

Result<void> RunStorageServer(const ClusterConfig& config, ServerId server) {
  if (server.value >= config.storage_servers.size()) {
    return MakeError(ErrorCode::kInvalidArgument, "storage server index {} is not below the server count {}",
                     server, config.storage_servers.size());
  }
  Result<ServerIdentity> identity = LoadServerIdentity(config.security, ServerKind::kStorage);
  if (!identity) return ForwardError(identity);
  const StorageServerConfig& entry = config.storage_servers[server.value];
  Buffer::ReserveMemory(entry.shard_count * kInitialReservePerShard,
                        entry.shard_count * kMaxReservePerShard +
                            ListSlots(entry.disks).size() * DiskEngineOptions().cache_bytes);
  std::vector<Address> metadata_addresses = config.ListMetadataAddresses();
  while (true) {
    StorageServer instance(config, server, *identity, metadata_addresses);
    FAIRFS_RETURN_IF_ERROR(instance.Run());
    metadata_addresses = instance.restart_addresses();
    if (metadata_addresses.empty()) return {};
    spdlog::warn("the metadata has been restored or replaced, so storage server {} starts again", server);
  }
}

}  // namespace fairfs
