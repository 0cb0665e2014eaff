#include "storage_server/storage_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <map>
#include <set>
#include <thread>

#include "common/shard_assignment.h"
#include "common/thread_pool.h"
#include "disk/disk_kind.h"
#include "migration/threaded_worker.h"
#include "rpc/stop_signals.h"
#include "security/process_identity.h"
#include "storage_server/disk_opener.h"
#include "storage_server/disk_options.h"
#include "storage_server/disk_supervisor.h"
#include "storage_server/idle_policy.h"
#include "storage_server/storage_shard.h"

namespace fairfs {
namespace {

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
  struct OpenDevice {
    DiskOpener::DeviceFactory factory;  // Keeps the file open.
    std::unique_ptr<BlockDevice> device;
  };

  struct ShardThread {
    std::unique_ptr<EventLoop> loop = EventLoop::Create();
    // These are valid while `loop` runs.
    StorageShard* shard = nullptr;
    std::map<uint32_t, OpenDevice>* devices = nullptr;  // By slot.
  };

  // Belongs to the thread of the shard that has the disk's first partition.
  struct ConfiguredDisk {
    uint32_t index = 0;
    std::optional<DiskSupervisor> supervisor;
    std::optional<DiskOpener> opener;
    std::vector<DiskOpener::DeviceFactory> factories;  // Until their partitions start.
    uint64_t incarnation = 0;
  };

  void RunShard(uint32_t index) {
    pthread_setname_np(pthread_self(), fmt::format("shard-{}", index).c_str());
    EventLoop& loop = *shard_threads_[index].loop;
    std::map<uint32_t, OpenDevice> devices;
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
    StorageShard shard(
        loop, *transport,
        {.server = id_,
         .failure_domain = server_.GetFailureDomain(),
         .address = server_.GetShardAddress(index),
         .metadata_addresses = metadata_addresses_,
         .disk = disk_options,
         .capability_key = identity_.capability_key,
         .on_replaced_metadata = std::bind_front(&StorageServer::HandleReplacedMetadata, this),
         .migrate_segment =
             std::bind_front(&ThreadedWorker::MigrateSegment, &migration_worker_, std::ref(loop)),
         .read_live_bytes =
             std::bind_front(&ThreadedWorker::ReadLiveBytes, &migration_worker_, std::ref(loop)),
         .paces_writes = config_.migration.is_automatic,
         .map_source = index == 0 ? std::nullopt : std::optional(server_.GetShardAddress(0)),
         .link = link_,
         .post_from_any_thread = [&loop](Task task) { loop.PostFromAnyThread(std::move(task)); }},
        {});
    if (const Result<void> started = shard.Start(); !started) {
      main_loop_->PostFromAnyThread([this, error = started.error()] { StopWithError(error); });
      return;
    }
    shard_threads_[index].shard = &shard;
    shard_threads_[index].devices = &devices;
    std::deque<ConfiguredDisk> disks;
    for (const uint32_t slot : shard_slots_[index]) {
      if (GetPartitionIndex(slot) != 0) continue;
      ConfiguredDisk& disk = disks.emplace_back();
      disk.index = slot;
      disk.supervisor.emplace(
          loop, DiskSupervisor::Actions{fmt::format("disk {} ({})", slot, server_.disks[slot].path),
                                        [this, &disk] { OpenDisk(disk); },
                                        std::bind_front(&StorageServer::StartPartition, this, std::ref(disk)),
                                        std::bind_front(&StorageServer::ClosePartition, this, slot)});
      shard.SetOpenFailure(slot, "it is being opened");
      OpenDisk(disk);
    }
    loop.SetIdlePolicy([&] { return ChooseIdlePolicy(shard.disks(), loop.GetTime()); });
    loop.Run();
    decoders.Stop();
  }

  // The disk's label may list more or fewer partitions than the cluster file plans for.
  ShardThread& GetShardThread(uint32_t disk_index, uint32_t partition_index) {
    const uint32_t planned_slot =
        MakeSlot(disk_index, partition_index % GetPartitionCount(server_.disks[disk_index]));
    const auto slots = std::ranges::find_if(shard_slots_, [&](const auto& candidate) {
      return std::ranges::count(candidate, planned_slot) != 0;
    });
    return shard_threads_[slots - shard_slots_.begin()];
  }

  void OpenDisk(ConfiguredDisk& disk) {
    ShardThread& thread = GetShardThread(disk.index, 0);
    const auto on_opened = [&disk, &thread](std::vector<DiskOpener::DeviceFactory> factories) {
      disk.incarnation = thread.loop->GenerateRandom();
      disk.factories = std::move(factories);
      disk.supervisor->HandleOpenedDisk(static_cast<uint32_t>(disk.factories.size()));
    };
    const auto on_failure = [this, &thread, slot = disk.index](const Error& error, bool is_final) {
      thread.shard->SetOpenFailure(slot, error.message);
      if (is_final) return ReportFirstOpening(slot, /*partition_count=*/1, tl::unexpected(error));
      spdlog::warn("{}; retrying", error.message);
    };
    disk.opener.emplace(*thread.loop, server_.disks[disk.index], disk.supervisor->partition_count(),
                        DiskOpener::Callbacks{on_opened, on_failure});
  }

  void StartPartition(ConfiguredDisk& disk, uint32_t index, uint64_t expected_uuid) {
    const DiskConfig& config = server_.disks[disk.index];
    const uint32_t slot = MakeSlot(disk.index, index);
    const uint32_t count = disk.supervisor->partition_count();
    ShardDisk partition{slot, nullptr, config.pool, IsFlashDisk(config), count, expected_uuid};
    partition.incarnation = disk.incarnation;
    partition.on_state_change = [this, &disk, slot, count,
                                 is_first = expected_uuid == 0](const Result<uint64_t>& uuid) mutable {
      if (std::exchange(is_first, false)) ReportFirstOpening(slot, count, uuid);
      GetShardThread(GetDiskIndex(slot), 0).loop->PostFromAnyThread([&disk, slot, uuid] {
        disk.supervisor->HandleState(GetPartitionIndex(slot), uuid);
      });
    };
    ShardThread& thread = GetShardThread(disk.index, index);
    thread.loop->PostFromAnyThread([&thread, partition = std::move(partition),
                                    factory = std::exchange(disk.factories[index], nullptr)]() mutable {
      OpenDevice& opened = (*thread.devices)[partition.slot];
      opened.device = factory(*thread.loop);
      opened.factory = std::exchange(factory, nullptr);
      partition.device = opened.device.get();
      thread.shard->AddDisk(std::move(partition));
    });
  }

  void ClosePartition(uint32_t disk_index, uint32_t index, Task done) {
    const uint32_t slot = MakeSlot(disk_index, index);
    ShardThread& thread = GetShardThread(disk_index, index);
    auto close_device = [this, &thread, slot, done = std::move(done)]() mutable {
      OpenDevice closed = std::move(thread.devices->extract(slot).mapped());
      closed.device.reset();
      closers_.Post(
          [this, slot, factory = std::exchange(closed.factory, nullptr), done = std::move(done)]() mutable {
            factory = nullptr;
            GetShardThread(GetDiskIndex(slot), 0).loop->PostFromAnyThread(std::move(done));
          });
    };
    thread.loop->PostFromAnyThread([&thread, slot, close_device = std::move(close_device)]() mutable {
      thread.shard->CloseDisk(slot, std::move(close_device));
    });
  }

  // Stops the server if it has opened no store and every disk has failed. Thread-safe.
  void ReportFirstOpening(uint32_t slot, uint32_t partition_count, Result<uint64_t> uuid) {
    main_loop_->PostFromAnyThread([this, slot, partition_count, uuid = std::move(uuid)] {
      has_opened_store_ |= uuid.has_value();
      if (uuid) return;
      const uint32_t disk_index = GetDiskIndex(slot);
      const Error error{uuid.error().code, fmt::format("cannot open disk {} ({}): {}", disk_index,
                                                       server_.disks[disk_index].path, uuid.error().message)};
      std::set<uint32_t>& slots = failed_slots_[disk_index];
      if (slots.insert(slot).second && slots.size() == partition_count &&
          ++failed_disk_count_ == server_.disks.size() && !has_opened_store_) {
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
  const std::shared_ptr<ServerLink> link_ = std::make_shared<ServerLink>();
  std::deque<ShardThread> shard_threads_;
  ThreadPool closers_{server_.disks.size()};             // Closing a failed device may block.
  std::map<uint32_t, std::set<uint32_t>> failed_slots_;  // By disk index.
  bool has_opened_store_ = false;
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
