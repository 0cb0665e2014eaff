// A store on an in-memory disk in virtual time, with blocking calls. For tests, fuzzers and tools.
#pragma once

#include <cstring>
#include <map>

#include "common/checksum.h"
#include "common/test_support.h"
#include "disk/modelled_device.h"
#include "fakes/memory_device.h"
#include "store/direct_scheduler.h"

namespace fairfs {

struct TestWrite {
  WriteRecord record;
  Buffer payload;
};

// The test data depends only on the version and the file offset.
inline Buffer MakeTestData(const Extent& extent) {
  Buffer data = Buffer::Allocate(extent.length);
  const uint64_t seed = MixBits(extent.version.sequence) + extent.version.epoch.value;
  for (uint64_t offset = extent.offset; offset < extent.end();) {
    const uint64_t word = MixBits(seed + offset / sizeof(word));
    const uint64_t length = std::min(sizeof(word) - offset % sizeof(word), extent.end() - offset);
    std::memcpy(data.data() + (offset - extent.offset),
                reinterpret_cast<const char*>(&word) + offset % sizeof(word), length);
    offset += length;
  }
  return data;
}

inline TestWrite MakeTestWrite(const ObjectId& object, const std::vector<Extent>& extents) {
  WriteRecord record{object};
  std::string payload;
  for (const Extent& extent : extents) {
    const Buffer data = extent.is_hole ? Buffer() : MakeTestData(extent);
    record.pieces.push_back({extent, ComputeBlockChecksums(data.view())});
    payload += data.view();
  }
  return {std::move(record), Buffer::CopyFrom(payload)};
}

class StoreHarness {
 public:
  class CountingScheduler final : public DirectScheduler {
   public:
    using DirectScheduler::DirectScheduler;

    void ScheduleRead(JobId job, DiskRange range, Callback<Buffer> done) override {
      read_bytes[job] += range.length;
      DirectScheduler::ScheduleRead(job, range, std::move(done));
    }
    void ScheduleWrite(JobId job, uint64_t address, Buffer data, Durability durability,
                       Callback<void> done) override {
      direct_write_bytes += data.size();
      DirectScheduler::ScheduleWrite(job, address, std::move(data), durability, std::move(done));
    }
    void InvalidateRange(DiskRange range) override { on_invalidation(range); }

    std::map<JobId, uint64_t> read_bytes;
    uint64_t direct_write_bytes = 0;
    absl::AnyInvocable<void(DiskRange)> on_invalidation = [](DiskRange) {};
  };

  explicit StoreHarness(uint64_t disk_size, StoreOptions store_options = {}, uint64_t seed = 1)
      : executor(seed), image(std::make_shared<MemoryImage>(disk_size)), options(store_options) {}

  // Ends the process without losing power.
  void Close() {
    scheduler.reset();
    store.reset();
    modelled_device.reset();
    device.reset();
  }

  void StartOpen(Callback<void> done) {
    Close();
    device = std::make_shared<MemoryDevice>(executor, image);
    device->SetMaxLatency(max_latency);
    if (is_modelled) modelled_device = std::make_unique<ModelledDevice>(executor, device);
    Store::Open(executor, GetDevice(), options,
                [this, done = std::move(done)](Result<std::unique_ptr<Store>> opened) mutable {
                  if (!opened) return done(ForwardError(opened));
                  store = std::move(*opened);
                  scheduler = std::make_unique<CountingScheduler>(executor, GetDevice(), *store);
                  store->Start(*scheduler);
                  done({});
                });
  }

  Result<void> Open() {
    return WaitForResult<void>(
        executor, [this](Callback<void> done) { StartOpen(std::move(done)); }, 1h);
  }

  // Waits until the store accepts the record, but not until it is durable.
  Result<void> StartAppend(Record record, const Buffer& payload, Callback<void> done) {
    Result<bool> can_append = false;
    executor.RunUntil([&] { return !(can_append = store->CanAppend(payload.size())) || *can_append; });
    FAIRFS_RETURN_IF_ERROR(can_append);
    if (!*can_append) return MakeError(ErrorCode::kDeadlineExceeded, "CanAppend stayed false");
    store->Append(std::move(record), payload, std::move(done), job);
    scheduler->NotifyLogChanged();
    return {};
  }

  Result<void> Append(Record record, const Buffer& payload = {}) {
    auto result = std::make_shared<std::optional<Result<void>>>();
    FAIRFS_RETURN_IF_ERROR(StartAppend(std::move(record), payload,
                                       [result](Result<void> value) { result->emplace(std::move(value)); }));
    if (executor.RunUntil([&] { return result->has_value(); })) return **result;
    return MakeError(ErrorCode::kDeadlineExceeded, "the record did not become durable");
  }

  Result<void> Write(const ObjectId& object, const Extent& extent) {
    TestWrite write = MakeTestWrite(object, {extent});
    return Append(std::move(write.record), write.payload);
  }

  Result<ReadPlan> PlanRead(const ObjectId& object, uint64_t offset = 0, uint64_t length = kMaxFileSize) {
    if (std::optional<ReadPlan> plan = store->PlanRead(object, offset, length)) return std::move(*plan);
    return WaitForResult<ReadPlan>(executor, [&](Callback<ReadPlan> done) {
      store->LoadObject(object, [=, this, done = std::move(done)](Result<void> loaded) mutable {
        if (!loaded) return done(ForwardError(loaded));
        std::optional<ReadPlan> plan = store->PlanRead(object, offset, length);
        FAIRFS_CHECK(plan.has_value());
        done(std::move(*plan));
      });
    });
  }

  // Reads from the image, in no time.
  Result<Buffer> ReadExtent(const PlannedExtent& planned) const {
    const auto [address, length] = planned.blocks;
    const uint64_t begin = AlignDown(address, BlockDevice::kBlockSize);
    const Buffer blocks = image->Read(begin, AlignUp(address + length, BlockDevice::kBlockSize) - begin);
    return VerifyExtent(planned, blocks.Slice(address - begin, length));
  }

  // Returns the extents of `plan` after checking that each has the test data of its version.
  Result<std::vector<Extent>> VerifyPlan(const Result<ReadPlan>& plan) const {
    FAIRFS_RETURN_IF_ERROR(plan);
    std::vector<Extent> extents;
    for (const PlannedExtent& planned : plan->extents) {
      extents.push_back(planned.extent);
      if (planned.extent.is_hole) continue;
      const Result<Buffer> data = ReadExtent(planned);
      FAIRFS_RETURN_IF_ERROR(data);
      if (data->view() != MakeTestData(planned.extent).view()) {
        return MakeError(ErrorCode::kProtocolError, "wrong data at offset {}", planned.extent.offset);
      }
    }
    return extents;
  }

  BlockDevice& GetDevice() { return modelled_device ? static_cast<BlockDevice&>(*modelled_device) : *device; }

  ManualExecutor executor;
  std::shared_ptr<MemoryImage> image;
  StoreOptions options;
  Duration max_latency{};
  std::optional<JobId> job;  // Of the following appends.
  bool is_modelled = false;  // Adds the delays of the reference disk.
  std::shared_ptr<MemoryDevice> device;
  std::unique_ptr<ModelledDevice> modelled_device;
  std::unique_ptr<Store> store;
  std::unique_ptr<CountingScheduler> scheduler;
};

}  // namespace fairfs
