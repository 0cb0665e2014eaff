// A cluster of the production servers on modelled disks, in virtual time.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "client/client_core.h"
#include "disk/modelled_device.h"
#include "disk/sparse_device.h"
#include "metadata/memory_log.h"
#include "metadata/memory_store.h"
#include "metadata/metadata_service.h"
#include "rpc/memory_transport.h"
#include "storage_server/storage_shard.h"

namespace fairfs {

inline constexpr Duration kModelHopTime = 150us;

// The hosts are named "metadata", "storage<N>" and "client<N>".
class ModelCluster {
 public:
  // `metadata_executor` must share the time of `executor`.
  ModelCluster(Executor& executor, Executor& metadata_executor, Duration hop_time = kModelHopTime)
      : executor_(executor), log_(metadata_executor, log_state_), store_(metadata_executor, image_) {
    network_.SetDeliveryPolicy([this, hop_time](const Envelope& envelope) {
      return Delivery{.delay = hop_time,
                      .is_dropped = disconnected_hosts_.contains(envelope.source) ||
                                    disconnected_hosts_.contains(envelope.destination)};
    });
    metadata_.emplace(metadata_executor, AddTransport(metadata_executor, "metadata"), log_, store_,
                      MetadataOptions{.addresses = {kMetadataAddress}});
    FAIRFS_CHECK(metadata_->Start());
  }

  MemoryNetwork& network() { return network_; }
  const std::deque<StorageShard>& shards() const { return shards_; }
  ClientCore& GetLastClient() { return clients_.back(); }

  void AddServer(uint32_t shard_count, uint32_t disks_per_shard, uint64_t disk_size, const DiskModel& model) {
    const ServerId server{server_count_++};
    const std::string host = GetHostName(server);
    for (uint32_t shard = 0; shard < shard_count; ++shard) {
      std::vector<ShardDisk> disks;
      for (uint32_t slot = shard * disks_per_shard; disks.size() < disks_per_shard; ++slot) {
        disks.push_back({slot, &devices_.emplace_back(
                                   executor_, std::make_shared<SparseDevice>(executor_, disk_size), model)});
        devices_by_server_[server].push_back(&devices_.back());
      }
      const ShardOptions options{.server = server,
                                 .failure_domain = host,
                                 .address = fmt::format("{}:{}", host, shard + 1),
                                 .metadata_addresses = {kMetadataAddress}};
      FAIRFS_CHECK(shards_.emplace_back(executor_, AddTransport(executor_, host), options, disks).Start());
    }
  }

  // Drops every message from and to `server`, until ReconnectServer.
  void DisconnectServer(ServerId server) { disconnected_hosts_.insert(GetHostName(server)); }
  void ReconnectServer(ServerId server) { disconnected_hosts_.erase(GetHostName(server)); }
  void SetSlowFactor(ServerId server, double factor) {
    for (ModelledDevice* device : devices_by_server_.at(server)) device->SetSlowFactor(factor);
  }

  ClientCore& AddClient() {
    return clients_.emplace_back(executor_, AddTransport(executor_, fmt::format("client{}", clients_.size())),
                                 ClientCoreOptions{{kMetadataAddress}});
  }

 private:
  static constexpr const char* kMetadataAddress = "metadata:1";

  static std::string GetHostName(ServerId server) { return fmt::format("storage{}", server); }

  Transport& AddTransport(Executor& executor, const std::string& host) {
    return *transports_.emplace_back(network_.CreateTransport(executor, host));
  }

  Executor& executor_;
  std::set<std::string, std::less<>> disconnected_hosts_;
  MemoryNetwork network_;
  std::vector<std::unique_ptr<Transport>> transports_;
  MemoryLogState log_state_;
  MemoryLog log_;
  MemoryStoreImage image_;
  MemoryStore store_;
  std::optional<MetadataService> metadata_;
  uint32_t server_count_ = 0;
  std::deque<ModelledDevice> devices_;
  std::map<ServerId, std::vector<ModelledDevice*>> devices_by_server_;
  std::deque<StorageShard> shards_;
  std::deque<ClientCore> clients_;
};

}  // namespace fairfs
