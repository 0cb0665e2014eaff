#include "simulation/simulated_host.h"

#include <spdlog/spdlog.h>

#include "metadata/metadata_service.h"
#include "migration/migration_worker.h"
#include "storage_server/disk_supervisor.h"
#include "storage_server/storage_shard.h"

namespace fairfs {

void SimulatedHost::Start() {
  if (IsRunning()) return;
  spdlog::info("starting {}", name_);
  const double drift = context_.max_clock_drift * (2 * context_.scheduler.random().DrawFraction() - 1);
  executor_ = std::make_unique<ProcessExecutor>(context_.scheduler, name_, 1 + drift);
  transport_ = context_.network.CreateTransport(*executor_, name_, {.is_server = true});
  context_.network.SetPowered(name_, true);
  StartComponents();
}

void SimulatedHost::Kill() {
  if (!IsRunning()) return;
  spdlog::info("killing {}", name_);
  DestroyComponents();
  transport_.reset();
  executor_.reset();
}

void SimulatedHost::CutPower(PowerLossMode mode) {
  spdlog::info("cutting the power of {}", name_);
  context_.network.SetPowered(name_, false);
  Kill();
  DropVolatileData(mode);
}

void SimulatedHost::SetPaused(bool is_paused) {
  if (!IsRunning() || executor_->IsPaused() == is_paused) return;
  spdlog::info("{} {}", is_paused ? "pausing" : "resuming", name_);
  executor_->SetPaused(is_paused);
}

struct StorageHost::Components {
  std::vector<std::shared_ptr<BlockDevice>> devices;
  std::vector<uint32_t> open_counts;
  std::deque<DiskSupervisor> supervisors;
  std::unique_ptr<MigrationWorker> worker;
  std::optional<StorageShard> shard;
};

StorageHost::StorageHost(SimulationContext& context, ServerId id,
                         const std::vector<SimulatedDiskOptions>& disks, const StoreOptions& store_options)
    : SimulatedHost(context, fmt::format("storage{}", id)), id_(id), store_options_(store_options) {
  for (const SimulatedDiskOptions& disk : disks) disks_.emplace_back(disk);
}

StorageHost::~StorageHost() { Kill(); }

void StorageHost::StartComponents() {
  components_ = std::make_unique<Components>();
  for (SimulatedDisk& disk : disks_) {
    components_->devices.push_back(
        disk.OpenDevice(executor(), [this] { return context().scheduler.GetTime(); }));
  }
  components_->open_counts.resize(disks_.size());
  ShardOptions options;
  options.server = id_;
  options.failure_domain = failure_domain_;
  options.address = GetAddress();
  options.metadata_addresses = context().metadata_addresses;
  options.capability_key = context().capability_key;
  options.disk.store = store_options_;
  options.disk.min_cell_size = kCellAlignment;
  if (std::optional<MigrationOptions> migration = context().migration) {
    options.paces_writes = migration->config.is_automatic;
    migration->server = id_;
    migration->shard_address = GetAddress();
    migration->metadata_addresses = context().metadata_addresses;
    components_->worker = MigrationWorker::Create(executor(), transport(), std::move(*migration));
    options.migrate_segment = std::bind_front(&MigrationWorker::MigrateSegment, components_->worker.get());
    options.read_live_bytes = std::bind_front(&MigrationWorker::ReadLiveBytes, components_->worker.get());
  }
  options.disk.scrub_period = context().scrub_period.value_or(options.disk.scrub_period);
  components_->shard.emplace(executor(), transport(), std::move(options), std::vector<ShardDisk>());
  for (uint32_t slot = 0; slot < disks_.size(); ++slot) {
    const auto close_disk = [this, slot](uint32_t, Task done) {
      components_->shard->CloseDisk(slot, [this, slot, done = std::move(done)]() mutable {
        components_->devices[slot].reset();
        done();
      });
    };
    components_->supervisors
        .emplace_back(executor(),
                      DiskSupervisor::Actions{
                          fmt::format("slot {}", slot), [this, slot] { ReopenDisk(slot); },
                          [this, slot](uint32_t, uint64_t uuid) { StartDisk(slot, uuid); }, close_disk})
        .HandleOpenedDisk(/*partition_count=*/1);
  }
  FAIRFS_CHECK(components_->shard->Start());
}

void StorageHost::ReopenDisk(uint32_t slot) {
  if (!disks_[slot].IsConnected()) {
    executor().ScheduleAfter(1s, [this, slot] { ReopenDisk(slot); });
    return;
  }
  components_->devices[slot] =
      disks_[slot].OpenDevice(executor(), [this] { return context().scheduler.GetTime(); });
  components_->supervisors[slot].HandleOpenedDisk(/*partition_count=*/1);
}

void StorageHost::StartDisk(uint32_t slot, uint64_t expected_uuid) {
  ++components_->open_counts[slot];
  components_->shard->AddDisk({.slot = slot,
                               .device = components_->devices[slot].get(),
                               .pool = pool_,
                               .is_flash = disks_[slot].is_flash(),
                               .expected_uuid = expected_uuid,
                               .on_state_change = [this, slot](const Result<uint64_t>& uuid) {
                                 components_->supervisors[slot].HandleState(/*index=*/0, uuid);
                               }});
}

uint32_t StorageHost::GetOpenCount(uint32_t slot) const {
  return components_ ? components_->open_counts.at(slot) : 0;
}

void StorageHost::DestroyComponents() {
  components_.reset();
  reports_.clear();
}

void StorageHost::DropVolatileData(PowerLossMode mode) {
  for (SimulatedDisk& disk : disks_) disk.LosePower(context().scheduler.random().DrawBits(), mode);
}

struct MetadataHost::Components {
  MemoryLog log;
  MemoryStore store;
  std::optional<MetadataService> service;
};

MetadataHost::MetadataHost(SimulationContext& context, size_t index, MemoryLogState& log_state)
    : SimulatedHost(context, fmt::format("metadata{}", index)), index_(index), log_state_(log_state) {}

MetadataHost::~MetadataHost() { Kill(); }

bool MetadataHost::IsLeader() const { return components_ && components_->service->IsLeader(); }

uint64_t MetadataHost::GetDurableIndex() const {
  return components_ ? components_->service->GetStatus().durable_index : 0;
}

void MetadataHost::SetLogLossProbability(double probability) {
  log_loss_probability_ = probability;
  if (components_) components_->log.options().loss_probability = probability;
}

void MetadataHost::StartComponents() {
  components_.reset(new Components{{executor(), log_state_}, {executor(), image_}});
  components_->log.options().delay = context().scheduler.random().DrawDuration(100us, 10ms);
  components_->log.options().loss_probability = log_loss_probability_;
  MetadataOptions options{.addresses = context().metadata_addresses, .index = index_};
  options.sign_capability = std::bind_front(&CapabilityKey::Sign, context().capability_key);
  options.sign_grant = std::bind_front(&CapabilityKey::SignGrant, context().capability_key);
  options.expiry_interval = context().expiry_interval.value_or(options.expiry_interval);
  components_->service.emplace(executor(), transport(), components_->log, components_->store, options);
  FAIRFS_CHECK(components_->service->Start());
}

void MetadataHost::DestroyComponents() { components_.reset(); }

}  // namespace fairfs
