#include "simulation/simulated_disk.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstring>

#include "store/format.h"

namespace fairfs {

class SimulatedDisk::ObservedDevice final : public BlockDevice {
 public:
  ObservedDevice(SimulatedDisk& disk, Executor& executor, std::function<TimePoint()> get_true_time)
      : disk_(disk),
        executor_(executor),
        get_true_time_(std::move(get_true_time)),
        device_(executor, disk.image_) {
    device_.SetMaxLatency(disk.options_.max_latency);
    device_.SetFaultInjector([&disk](DiskOperation operation, uint64_t offset, uint64_t length) {
      if (operation == DiskOperation::kRead && disk.fails_read_ && disk.fails_read_(offset, length))
        return true;
      if (disk.failing_operation_ != operation && !disk.is_disconnected_) return false;
      disk.failing_operation_.reset();
      disk.has_failed_ |= operation != DiskOperation::kRead;
      return true;
    });
  }

  uint64_t GetSize() const override { return device_.GetSize(); }
  void Read(uint64_t offset, uint64_t length, Callback<Buffer> done) override {
    device_.Read(offset, length, std::move(done));
  }

  void Write(uint64_t offset, Buffer data, Callback<void> done) override {
    if (offset < store::kFirstZoneAddress && disk_.is_superblock_hanging_)
      return hung_writes_.push_back(std::move(done));
    if (disk_.options_.remembers_writes && offset >= store::kFirstZoneAddress && !disk_.is_disconnected_ &&
        disk_.failing_operation_ != DiskOperation::kWrite) {
      disk_.writes_.push_back({get_true_time_(), offset, data.size(), disk_.written_bytes_.size()});
      disk_.written_bytes_.append(data.view());
    }
    device_.Write(offset, std::move(data), std::move(done));
  }

  void Flush(Callback<void> done) override {
    if (disk_.options_.ignores_flushes)
      return executor_.Post([done = std::move(done)]() mutable { done({}); });
    device_.Flush(
        [this, length = disk_.written_bytes_.size(), done = std::move(done)](Result<void> result) mutable {
          if (result) disk_.durable_length_ = std::max(disk_.durable_length_, length);
          done(std::move(result));
        });
  }

 private:
  SimulatedDisk& disk_;
  Executor& executor_;
  const std::function<TimePoint()> get_true_time_;
  MemoryDevice device_;
  std::vector<Callback<void>> hung_writes_;
};

std::shared_ptr<BlockDevice> SimulatedDisk::OpenDevice(Executor& executor,
                                                       std::function<TimePoint()> get_true_time) {
  failing_operation_.reset();
  is_awaiting_reconnection_ = false;
  // After a failed flush, nothing is known about the writes before it.
  if (std::exchange(has_failed_, false)) LosePower(executor.GenerateRandom(), PowerLossMode::kRandom);
  auto device = std::make_shared<ObservedDevice>(*this, executor, std::move(get_true_time));
  if (!options_.is_modelled) return device;
  const auto model = std::make_shared<ModelledDevice>(
      executor, std::move(device),
      options_.model.value_or(options_.is_flash ? BuildDiskModel(kReferenceFlashModel) : DiskModel()));
  model_ = model;
  return model;
}

void SimulatedDisk::Reconnect() {
  failing_operation_.reset();
  is_disconnected_ = is_awaiting_reconnection_ = false;
}

void SimulatedDisk::LosePower(uint64_t seed, PowerLossMode mode) {
  image_->SimulatePowerLoss(seed, mode);
  for (auto write = writes_.rbegin(); write != writes_.rend() && write->position >= durable_length_;
       ++write) {
    written_bytes_.replace(write->position, write->length, image_->Read(write->offset, write->length).view());
  }
  durable_length_ = written_bytes_.size();
}

void SimulatedDisk::ReplaceImage(const MemoryImage& image) {
  LosePower(/*seed=*/0, PowerLossMode::kDropAll);
  *image_ = image;
}

bool SimulatedDisk::HasPersisted(std::string_view bytes, TimePoint since) const {
  // `bytes` can span two writes to adjacent addresses, with writes to other zones between them in time.
  const size_t overlap_length = bytes.size() - 1;
  absl::flat_hash_map<uint64_t, std::string_view> suffix_by_end_offset;
  for (auto write = std::ranges::lower_bound(writes_, since, {}, &LoggedWrite::time);
       write != writes_.end() && write->position < durable_length_; ++write) {
    const std::string_view data = std::string_view(written_bytes_).substr(write->position, write->length);
    if (memmem(data.data(), data.size(), bytes.data(), bytes.size()) != nullptr) return true;
    std::string boundary(suffix_by_end_offset[write->offset]);
    boundary.append(data.substr(0, overlap_length));
    if (boundary.find(bytes) != std::string::npos) return true;
    suffix_by_end_offset[write->offset + write->length] = data.substr(data.size() - overlap_length);
  }
  return false;
}

std::vector<uint64_t> SimulatedDisk::ListWrittenBlocks() const {
  std::vector<uint64_t> blocks;
  for (const LoggedWrite& write : writes_) {
    for (uint64_t offset = 0; offset < write.length; offset += BlockDevice::kBlockSize) {
      blocks.push_back(write.offset + offset);
    }
  }
  return blocks;
}

}  // namespace fairfs
