// Machines that each run one process, which can be paused, killed and restarted.
#pragma once

#include "fakes/memory_log.h"
#include "fakes/memory_store.h"
#include "migration/migration_options.h"
#include "protocol/cluster_messages.h"
#include "security/capability_key.h"
#include "simulation/simulated_disk.h"
#include "simulation/simulated_network.h"
#include "store/store.h"

namespace fairfs {

class MetadataService;

// What the hosts of one simulation share. It must outlive them.
struct SimulationContext {
  EventScheduler& scheduler;
  SimulatedNetwork& network;
  std::vector<Address> metadata_addresses;
  double max_clock_drift = 0;  // Each process's clock rate is within this fraction of true time.
  std::optional<MigrationOptions> migration;  // Without it, storage servers run no worker.
  std::optional<Duration> scrub_period;
  std::optional<Duration> expiry_interval;  // See MetadataOptions.
  CapabilityKey capability_key;
};

// The methods must not be called from a task of the host's own process. Each has no effect if the host is
// already in the requested state. A subclass calls Kill in its destructor.
class SimulatedHost {
 public:
  SimulatedHost(SimulationContext& context, std::string name) : context_(context), name_(std::move(name)) {}
  virtual ~SimulatedHost() = default;

  const std::string& name() const { return name_; }
  Address GetAddress() const { return name_ + ":1"; }
  bool IsRunning() const { return executor_ != nullptr; }

  void Start();
  // Peers see connections reset and refused. Unflushed writes stay in the disks' caches.
  void Kill();
  // Peers see only silence.
  void CutPower(PowerLossMode mode = PowerLossMode::kRandom);
  void SetPaused(bool is_paused);

 protected:
  virtual void StartComponents() = 0;
  virtual void DestroyComponents() = 0;
  virtual void DropVolatileData(PowerLossMode /*mode*/) {}

  SimulationContext& context() const { return context_; }
  Executor& executor() const { return *executor_; }
  Transport& transport() const { return *transport_; }

 private:
  SimulationContext& context_;
  const std::string name_;
  std::unique_ptr<ProcessExecutor> executor_;
  std::unique_ptr<Transport> transport_;
};

// Runs one storage shard with all of the host's disks.
class StorageHost final : public SimulatedHost {
 public:
  StorageHost(SimulationContext& context, ServerId id, const std::vector<SimulatedDiskOptions>& disks,
              const StoreOptions& store_options);
  ~StorageHost() override;

  std::deque<SimulatedDisk>& disks() { return disks_; }
  // These take effect at the next start. An empty `pool` leaves the choice to the leader.
  void SetFailureDomain(std::string domain) { failure_domain_ = std::move(domain); }
  void SetPool(std::string pool) { pool_ = std::move(pool); }
  const std::string& failure_domain() const { return failure_domain_; }
  // The disks in the running process's latest heartbeat.
  std::vector<DiskReport>& reports() { return reports_; }
  // Returns how often the running process has opened the disk in `slot`.
  uint32_t GetOpenCount(uint32_t slot) const;

 private:
  struct Components;

  void StartComponents() override;
  void DestroyComponents() override;
  void DropVolatileData(PowerLossMode mode) override;
  void ReopenDisk(uint32_t slot);
  void StartDisk(uint32_t slot, uint64_t expected_uuid);

  const ServerId id_;
  const StoreOptions store_options_;
  std::string failure_domain_ = name();
  std::string pool_;
  std::deque<SimulatedDisk> disks_;
  std::vector<DiskReport> reports_;
  std::unique_ptr<Components> components_;
};

class MetadataHost final : public SimulatedHost {
 public:
  MetadataHost(SimulationContext& context, size_t index, MemoryLogState& log_state);
  ~MetadataHost() override;

  bool IsLeader() const;
  // Returns the last log index in `image`, or 0 if the host is not running.
  uint64_t GetDurableIndex() const;
  MemoryStoreImage& image() { return image_; }
  // Applies to the host's connection to the consensus log, also across restarts.
  void SetLogLossProbability(double probability);

 private:
  struct Components;

  void StartComponents() override;
  void DestroyComponents() override;

  const size_t index_;
  MemoryLogState& log_state_;
  MemoryStoreImage image_;
  double log_loss_probability_ = 0;
  std::unique_ptr<Components> components_;
};

}  // namespace fairfs
