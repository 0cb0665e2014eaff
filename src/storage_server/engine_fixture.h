// One disk with its store, fair queue and engine in virtual time, for tests.
#pragma once

#include "common/checksum.h"
#include "disk/modelled_device.h"
#include "fakes/manual_executor.h"
#include "scheduler/fair_queue.h"
#include "storage_server/disk_engine.h"

namespace fairfs {

class EngineFixture {
 public:
  EngineFixture(ManualExecutor& executor, const std::shared_ptr<BlockDevice>& backing_device,
                const DiskModel& model, const DiskEngineOptions& options)
      : device_(executor, backing_device, model),
        fair_queue_(executor, {.policy = options.is_in_place_baseline ? SchedulingPolicy::kArrivalOrder
                                                                      : SchedulingPolicy::kGlobal}) {
    Store::Open(executor, device_, {}, [this](Result<std::unique_ptr<Store>> store) {
      FAIRFS_CHECK(store.has_value());
      store_ = std::move(*store);
    });
    FAIRFS_CHECK(executor.RunUntil([this] { return store_ != nullptr; }));
    engine_ = std::make_unique<DiskEngine>(executor, device_, *store_, fair_queue_, options);
  }

  ModelledDevice& device() { return device_; }
  FairQueue& fair_queue() { return fair_queue_; }
  DiskEngine& engine() { return *engine_; }

  // Builds the record of a write of `payload` at `offset`.
  static WriteRecord BuildRecord(const ObjectId& object, uint64_t offset, const Buffer& payload,
                                 uint64_t sequence) {
    const Extent extent{.offset = offset, .length = payload.size(), .version = {Epoch{1}, sequence}};
    return {.object = object, .pieces = {{extent, ComputeBlockChecksums(payload.view())}}};
  }

  void Read(const RequestTag& tag, const ObjectId& object, uint64_t offset, uint64_t length,
            uint32_t streaming_unit, Callback<ServedRead> done) {
    if (std::optional<ReadPlan> plan = store_->PlanRead(object, offset, length)) {
      engine_->SubmitRead(tag, std::move(*plan), streaming_unit, std::move(done));
      return;
    }
    store_->LoadObject(object, [=, this, done = std::move(done)](Result<void> result) mutable {
      FAIRFS_CHECK(result.has_value());
      Read(tag, object, offset, length, streaming_unit, std::move(done));
    });
  }

 private:
  ModelledDevice device_;
  FairQueue fair_queue_;
  std::unique_ptr<Store> store_;
  std::unique_ptr<DiskEngine> engine_;
};

}  // namespace fairfs
