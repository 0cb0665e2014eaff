// A sparse in-memory disk with fault injection, for tests and the simulator.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <memory>

#include "common/executor.h"
#include "common/lifetime.h"
#include "disk/block_device.h"

namespace fairfs {

enum class PowerLossMode : uint8_t {
  kDropAll,  // Every unflushed write is lost.
  kRandom,   // Each unflushed write is lost, kept, or torn at 512-byte sectors, independently.
};

// The contents of a disk, including its volatile write cache. It outlives the devices that open it, as a
// disk outlives a process. Copies are independent and cheap: they share immutable blocks.
class MemoryImage {
 public:
  explicit MemoryImage(uint64_t size) : size_(size) {}

  uint64_t GetSize() const { return size_; }
  size_t CountUnflushedWrites() const { return unflushed_writes_.size(); }

  // `offset` and the length are multiples of BlockDevice::kBlockSize. Unwritten blocks read as zeros.
  Buffer Read(uint64_t offset, uint64_t length) const;
  void Write(uint64_t offset, const Buffer& data);
  uint64_t GetLastWriteSequence() const { return last_write_sequence_; }
  // Makes the writes up to and including `write_sequence` durable.
  void FlushThrough(uint64_t write_sequence);

  // Empties the write cache. No device may be open on the image.
  void SimulatePowerLoss(uint64_t seed, PowerLossMode mode = PowerLossMode::kRandom);
  // Zeroes the whole image.
  void Wipe();
  // Inverts `length` bytes at `offset`, durably. No alignment is required.
  void Corrupt(uint64_t offset, uint64_t length = 1);

 private:
  using BlockMap = absl::btree_map<uint64_t, Buffer>;  // By byte offset.

  struct UnflushedWrite {
    uint64_t sequence = 0;
    uint64_t offset = 0;
    Buffer data;
  };

  static Buffer ReadBlocks(const BlockMap& blocks, uint64_t offset, uint64_t length);
  static void WriteBlocks(BlockMap& blocks, uint64_t offset, const Buffer& data);

  uint64_t size_;
  uint64_t last_write_sequence_ = 0;
  BlockMap visible_blocks_;
  BlockMap durable_blocks_;
  std::deque<UnflushedWrite> unflushed_writes_;
};

enum class DiskOperation : uint8_t { kRead, kWrite, kFlush };

// Returns true if the operation must fail with kIoError. `offset` and `length` are 0 for a flush.
using FaultInjector = absl::AnyInvocable<bool(DiskOperation, uint64_t offset, uint64_t length)>;

struct DeviceCounters {
  uint64_t read_count = 0;
  uint64_t read_bytes = 0;
  uint64_t write_count = 0;
  uint64_t write_bytes = 0;
  uint64_t flush_count = 0;
};

// A write enters the image's cache when it is submitted. A read and a flush take effect when they complete.
// The device may be destroyed at any time; its pending callbacks are then never invoked.
class MemoryDevice final : public BlockDevice {
 public:
  MemoryDevice(Executor& executor, std::shared_ptr<MemoryImage> image)
      : executor_(executor), image_(std::move(image)) {}
  MemoryDevice(Executor& executor, uint64_t size)
      : MemoryDevice(executor, std::make_shared<MemoryImage>(size)) {}

  const std::shared_ptr<MemoryImage>& image() const { return image_; }
  const DeviceCounters& counters() const { return counters_; }

  // A failed write or flush has no effect on the image. Pass nullptr to stop injecting faults.
  void SetFaultInjector(FaultInjector injector) { fault_injector_ = std::move(injector); }
  // Completes each operation after a random delay of up to `max_latency`, and so out of order.
  void SetMaxLatency(Duration max_latency) { max_latency_ = max_latency; }

  uint64_t GetSize() const override { return image_->GetSize(); }
  void Read(uint64_t offset, uint64_t length, Callback<Buffer> done) override;
  void Write(uint64_t offset, Buffer data, Callback<void> done) override;
  void Flush(Callback<void> done) override;

 private:
  Result<void> CheckOperation(DiskOperation operation, uint64_t offset, uint64_t length);
  void ScheduleCompletion(Task completion);

  Executor& executor_;
  std::shared_ptr<MemoryImage> image_;
  FaultInjector fault_injector_;
  Duration max_latency_{};
  DeviceCounters counters_;
  Lifetime lifetime_;
};

}  // namespace fairfs
