// A disk that outlives its server's processes and remembers what has been made durable on it.
#pragma once

#include <functional>
#include <optional>

#include "disk/modelled_device.h"
#include "fakes/memory_device.h"

namespace fairfs {

struct SimulatedDiskOptions {
  uint64_t size = 8 * kMiB;
  Duration max_latency = 2ms;    // Operations complete out of order within this time.
  bool is_modelled = false;      // Adds the service times of the reference disk.
  bool ignores_flushes = false;  // A planted bug: its server acknowledges writes that are not durable.
  bool is_flash = false;         // As its server reports. If it is modelled, it is the reference flash drive.
  std::optional<DiskModel> model;  // With `is_modelled`, instead of the reference disk.
  bool remembers_writes = true;    // For HasPersisted, which costs a copy of each write.
};

class SimulatedDisk {
 public:
  explicit SimulatedDisk(const SimulatedDiskOptions& options)
      : options_(options), image_(std::make_shared<MemoryImage>(options.size)) {}

  // At most one device may be open at a time.
  std::shared_ptr<BlockDevice> OpenDevice(Executor& executor, std::function<TimePoint()> get_true_time);

  bool is_flash() const { return options_.is_flash; }
  MemoryImage& image() { return *image_; }

  // Fails the next operation of this kind. Opening a device cancels a failure that has not happened.
  void FailNext(DiskOperation operation) {
    failing_operation_ = operation;
    is_awaiting_reconnection_ = operation != DiskOperation::kRead;
  }
  // Until Reconnect, every operation fails and the disk cannot be opened.
  void Disconnect() { is_disconnected_ = true; }
  // Lets a running server open the disk again after FailNext or Disconnect.
  void Reconnect();
  bool IsConnected() const { return !is_disconnected_ && !is_awaiting_reconnection_; }
  // While set, each read fails whose range `fails` returns true for.
  void SetFailingReads(std::function<bool(uint64_t offset, uint64_t length)> fails) {
    fails_read_ = std::move(fails);
  }
  // While true, writes to the superblock never complete.
  void SetHangingSuperblock(bool is_hanging) { is_superblock_hanging_ = is_hanging; }
  // Multiplies the service times of the open device, which must be modelled.
  void SetSlowFactor(double factor) { model_.lock()->SetSlowFactor(factor); }
  // Loses, keeps or tears each unflushed write. No device may be open.
  void LosePower(uint64_t seed, PowerLossMode mode);
  // No device may be open.
  void ReplaceImage(const MemoryImage& image);
  void Wipe() { ReplaceImage(MemoryImage(options_.size)); }

  // True if `bytes` (at most one block) were written to consecutive addresses at or after `since` and have
  // been durable, even if destroyed later.
  bool HasPersisted(std::string_view bytes, TimePoint since) const;
  // Returns the addresses of the blocks that have been written, in order of writing.
  std::vector<uint64_t> ListWrittenBlocks() const;

 private:
  class ObservedDevice;

  struct LoggedWrite {
    TimePoint time;
    uint64_t offset = 0;
    uint64_t length = 0;
    size_t position = 0;  // In `written_bytes_`.
  };

  const SimulatedDiskOptions options_;
  const std::shared_ptr<MemoryImage> image_;
  std::weak_ptr<ModelledDevice> model_;
  std::optional<DiskOperation> failing_operation_;
  std::function<bool(uint64_t, uint64_t)> fails_read_;
  bool is_superblock_hanging_ = false;
  bool has_failed_ = false;
  bool is_disconnected_ = false;
  bool is_awaiting_reconnection_ = false;
  std::vector<LoggedWrite> writes_;
  std::string written_bytes_;  // The data of `writes_`, concatenated.
  size_t durable_length_ = 0;  // Of `written_bytes_`.
};

}  // namespace fairfs
