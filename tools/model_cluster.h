// A cluster of the production servers on modelled disks, in virtual time.
#pragma once

#include <deque>
#include <memory>
#include <set>
#include <vector>

#include "client/client_core.h"
#include "disk/modelled_device.h"
#include "disk/sparse_device.h"
#include "fakes/memory_log.h"
#include "fakes/memory_store.h"
#include "fakes/memory_transport.h"
#include "fakes/model_links.h"
#include "host_executor.h"
#include "metadata/metadata_service.h"
#include "migration/migration_worker.h"
#include "protocol/pools.h"
#include "storage_server/storage_shard.h"

namespace fairfs {

inline constexpr Duration kModelHopTime = 150us;

struct ModelOptions {
  Duration hop_time = kModelHopTime;
  Duration link_buffer_time = 20ms;  // See ModelLinks.
  bool has_late_timers = false;      // On the storage servers; see HostExecutor.
  DiskOptions disk;
  bool is_placement_load_aware = true;
  std::optional<MigrationConfig> migration;  // If absent, the servers have no workers.
  // Each server's first shard also has these drives, which form the pool "flash".
  uint32_t flash_per_server = 0;
  uint64_t flash_size = 0;
  DiskModel flash_model;
};

// The hosts are named "metadata", "storage<N>" and "client<N>".
class ModelCluster {
 public:
  // `metadata_executor` must share the time of `executor`.
  ModelCluster(Executor& executor, Executor& metadata_executor, const ModelOptions& options = {})
      : executor_(executor),
        options_(options),
        links_(executor, options.link_buffer_time),
        log_(metadata_executor, log_state_),
        store_(metadata_executor, image_) {
    network_.SetDeliveryPolicy([this](const Envelope& envelope) {
      if (disconnected_hosts_.contains(envelope.source) || disconnected_hosts_.contains(envelope.destination))
        return Delivery{.is_dropped = true};
      return links_.SendMessage(envelope, options_.hop_time);
    });
    metadata_.emplace(metadata_executor, AddTransport(metadata_executor, "metadata"), log_, store_,
                      MetadataOptions{.addresses = {kMetadataAddress},
                                      .is_placement_load_aware = options.is_placement_load_aware});
    FAIRFS_CHECK(metadata_->Start());
  }

  MemoryNetwork& network() { return network_; }
  const std::deque<StorageShard>& shards() const { return shards_; }
  ClientCore& GetLastClient() { return clients_.back(); }

  // Returns the first shard of the latest process of `server`.
  const StorageShard& GetShard(ServerId server) const { return *servers_[server.value].first_shard; }

  void AddServer(uint32_t shard_count, uint32_t disks_per_shard, uint64_t disk_size, const DiskModel& model) {
    Server& server = servers_.emplace_back(Server{.shard_count = shard_count, .model = model});
    while (server.media.size() < size_t{shard_count} * disks_per_shard)
      server.media.push_back(std::make_shared<SparseDevice>(executor_, disk_size));
    while (server.flash_media.size() < options_.flash_per_server)
      server.flash_media.push_back(std::make_shared<SparseDevice>(executor_, options_.flash_size));
    StartServer(ServerId{static_cast<uint32_t>(servers_.size() - 1)});
  }

  // Ends the process of `id`. Its objects stay in shards(), and its disks keep their contents.
  void StopServer(ServerId id) {
    Server& server = servers_[id.value];
    server.executor->Stop();
    server.transports.clear();
    server.devices.clear();
  }

  void StartServer(ServerId id) {
    Server& server = servers_[id.value];
    const std::string host = GetHostName(id);
    server.executor = &host_executors_.emplace_back(executor_, options_.has_late_timers);
    const auto credit_queues = std::make_shared<ServerLink>();
    const size_t disks_per_shard = server.media.size() / server.shard_count;
    for (uint32_t shard = 0; shard < server.shard_count; ++shard) {
      std::vector<ShardDisk> disks;
      for (uint32_t slot = shard * disks_per_shard; disks.size() < disks_per_shard; ++slot) {
        server.devices.push_back(&devices_.emplace_back(*server.executor, server.media[slot], server.model));
        disks.push_back(
            {.slot = slot, .device = server.devices.back(), .is_flash = server.model.read_concurrency > 1});
      }
      for (size_t index = 0; shard == 0 && index < server.flash_media.size(); ++index) {
        server.devices.push_back(
            &devices_.emplace_back(*server.executor, server.flash_media[index], options_.flash_model));
        disks.push_back({.slot = static_cast<uint32_t>(server.media.size() + index),
                         .device = server.devices.back(),
                         .pool = "flash",
                         .is_flash = true});
      }
      ShardOptions options{.server = id,
                           .failure_domain = host,
                           .address = fmt::format("{}:{}", host, shard + 1),
                           .metadata_addresses = {kMetadataAddress},
                           .disk = options_.disk};
      options.paces_writes = options_.migration && options_.migration->is_automatic;
      options.link = credit_queues;
      if (shard != 0) options.map_source = fmt::format("{}:1", host);
      Transport& transport = *server.transports.emplace_back(network_.CreateTransport(executor_, host));
      if (options_.migration && shard == 0) {
        workers_.push_back(MigrationWorker::Create(*server.executor, transport,
                                                   {.server = id,
                                                    .shard_address = options.address,
                                                    .metadata_addresses = {kMetadataAddress},
                                                    .config = *options_.migration}));
      }
      if (options_.migration)
        options.migrate_segment = std::bind_front(&MigrationWorker::MigrateSegment, workers_.back().get());
      FAIRFS_CHECK(shards_.emplace_back(*server.executor, transport, options, disks).Start());
      if (shard == 0) server.first_shard = &shards_.back();
    }
  }

  // Drops every message from and to `server`, until ReconnectServer.
  void DisconnectServer(ServerId server) { disconnected_hosts_.insert(GetHostName(server)); }
  void ReconnectServer(ServerId server) { disconnected_hosts_.erase(GetHostName(server)); }
  // Limits each direction of the link of `server`, which is unlimited until the first call.
  void SetLinkRate(ServerId server, double bytes_per_s) { links_.SetRate(GetHostName(server), bytes_per_s); }
  void SetHostLinkRate(const std::string& host, double bytes_per_s) { links_.SetRate(host, bytes_per_s); }
  // The bytes that have entered the limited link of `server` towards it.
  uint64_t GetReceivedBytes(ServerId server) const { return links_.GetReceivedBytes(GetHostName(server)); }
  void SetSlowFactor(ServerId server, double factor) {
    for (ModelledDevice* device : servers_.at(server.value).devices) device->SetSlowFactor(factor);
  }

  ClientCore& AddClient() {
    return AddClient(AddTransport(executor_, fmt::format("client{}", clients_.size())));
  }
  ClientCore& AddClient(const std::string& host) { return AddClient(AddTransport(executor_, host)); }
  ClientCore& AddClient(Transport& transport) {
    return clients_.emplace_back(executor_, transport, ClientCoreOptions{{kMetadataAddress}});
  }

 private:
  struct Server {
    uint32_t shard_count = 1;
    DiskModel model;
    std::vector<std::shared_ptr<SparseDevice>> media;
    std::vector<std::shared_ptr<SparseDevice>> flash_media;
    // Of the latest process.
    HostExecutor* executor = nullptr;
    std::vector<std::unique_ptr<Transport>> transports;
    std::vector<ModelledDevice*> devices;
    const StorageShard* first_shard = nullptr;
  };

  static constexpr const char* kMetadataAddress = "metadata:1";

  static std::string GetHostName(ServerId server) { return fmt::format("storage{}", server); }

  Transport& AddTransport(Executor& executor, const std::string& host) {
    return *transports_.emplace_back(network_.CreateTransport(executor, host));
  }

  Executor& executor_;
  const ModelOptions options_;
  std::set<std::string, std::less<>> disconnected_hosts_;
  ModelLinks links_;
  MemoryNetwork network_;
  std::vector<std::unique_ptr<Transport>> transports_;
  MemoryLogState log_state_;
  MemoryLog log_;
  MemoryStoreImage image_;
  MemoryStore store_;
  std::optional<MetadataService> metadata_;
  std::deque<HostExecutor> host_executors_;
  std::deque<Server> servers_;
  std::deque<ModelledDevice> devices_;
  std::vector<std::unique_ptr<MigrationWorker>> workers_;
  std::deque<StorageShard> shards_;
  std::deque<ClientCore> clients_;
};

}  // namespace fairfs
