#include "disk/controlled_device.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>

namespace fairfs {
namespace {

constexpr double kMaxSlowFactor = 1e6;

// The contents of the control file. All zeros is a valid initial state.
struct ControlBlock {
  // Older unflushed writes count as evicted from the disk's cache, and so as durable.
  static constexpr uint64_t kMaxUnflushedCount = 4096;

  struct Range {
    uint64_t offset;
    uint64_t length;
  };

  std::atomic<double> slow_factor;  // 0 means 1.
  std::atomic<int64_t> busy_ns;
  std::atomic<uint64_t> seek_count;
  std::atomic<uint64_t> flush_count;
  std::atomic<uint64_t> read_bytes;
  std::atomic<uint64_t> write_bytes;
  // Writes are numbered from 0. Those in [first_unflushed, write_count) are unflushed.
  std::atomic<uint64_t> first_unflushed;
  std::atomic<uint64_t> write_count;
  std::array<Range, kMaxUnflushedCount> ranges;  // Indexed by the write's number modulo the size.
};

Result<std::shared_ptr<ControlBlock>> MapControlBlock(const std::string& disk_path, int open_flags = 0) {
  const std::string path = disk_path + std::string(kControlFileSuffix);
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW | open_flags, 0600));
  if (!file) return MakeSystemError(errno, "cannot open the disk model's control file " + path);
  if (const int error = posix_fallocate(file.get(), 0, sizeof(ControlBlock)); error != 0) {
    return MakeSystemError(error, "cannot allocate " + path);
  }
  void* memory = mmap(nullptr, sizeof(ControlBlock), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) return MakeSystemError(errno, "cannot map " + path);
  return std::shared_ptr<ControlBlock>(static_cast<ControlBlock*>(memory),
                                       [](ControlBlock* block) { munmap(block, sizeof(ControlBlock)); });
}

}  // namespace

class ControlledDisk {
 public:
  ControlledDisk(std::shared_ptr<ControlBlock> control, const DiskModel& model, uint64_t size)
      : control_(std::move(control)), timeline_(std::make_shared<DiskTimeline>(model, size)) {
    control_->flush_count = control_->read_bytes = control_->write_bytes = 0;
    SynchronizeModel();
  }

  void RecordRead(uint64_t length) {
    SynchronizeModel();
    control_->read_bytes += length;
  }

  void RecordWrite(uint64_t offset, uint64_t length) {
    SynchronizeModel();
    const std::lock_guard lock(mutex_);
    control_->write_bytes += length;
    // The order of these stores keeps the list valid if the process is killed between any two.
    const uint64_t number = control_->write_count;
    if (number - control_->first_unflushed >= ControlBlock::kMaxUnflushedCount) ++control_->first_unflushed;
    control_->ranges[number % ControlBlock::kMaxUnflushedCount] = {offset, length};
    control_->write_count = number + 1;
  }

  // Returns the argument for RecordFlushEnd. As on a drive, a flush covers the writes of all partitions.
  uint64_t RecordFlushStart() {
    SynchronizeModel();
    ++control_->flush_count;
    return control_->write_count;
  }

  void RecordFlushEnd(uint64_t write_count) {
    const std::lock_guard lock(mutex_);
    control_->first_unflushed = std::max(control_->first_unflushed.load(), write_count);
  }

  const std::shared_ptr<DiskTimeline>& timeline() const { return timeline_; }

 private:
  void SynchronizeModel() {
    const double factor = control_->slow_factor;
    timeline_->SetSlowFactor(factor > 0 && factor <= kMaxSlowFactor ? factor : 1);
    control_->busy_ns.store(timeline_->busy_time().count(), std::memory_order_relaxed);
    control_->seek_count.store(timeline_->seek_count(), std::memory_order_relaxed);
  }

  const std::shared_ptr<ControlBlock> control_;
  const std::shared_ptr<DiskTimeline> timeline_;
  std::mutex mutex_;  // Guards the changes of the list of unflushed writes.
};

namespace {

class ControlledDevice final : public BlockDevice {
 public:
  ControlledDevice(EventLoop& loop, std::shared_ptr<ControlledDisk> disk, const DiskPartition& partition)
      : disk_(std::move(disk)),
        partition_offset_(partition.offset),
        device_(loop, CreateUringDevice(loop, partition), disk_->timeline(), partition.offset) {}

  uint64_t GetSize() const override { return device_.GetSize(); }
  bool IsTailBlank() const override { return device_.IsTailBlank(); }

  void Read(uint64_t offset, uint64_t length, Callback<Buffer> done) override {
    disk_->RecordRead(length);
    device_.Read(offset, length, std::move(done));
  }

  void Write(uint64_t offset, Buffer data, Callback<void> done) override {
    RecordWrite(offset, data.size());
    device_.Write(offset, std::move(data), std::move(done));
  }

  void WriteGathered(uint64_t offset, std::vector<Buffer> parts, Callback<void> done) override {
    RecordWrite(offset, GetTotalSize(parts));
    device_.WriteGathered(offset, std::move(parts), std::move(done));
  }

  void Flush(Callback<void> done) override {
    device_.Flush(
        [this, count = disk_->RecordFlushStart(), done = std::move(done)](Result<void> result) mutable {
          if (result) disk_->RecordFlushEnd(count);
          done(std::move(result));
        });
  }

 private:
  void RecordWrite(uint64_t offset, uint64_t length) {
    if (IsValidBlockRange(offset, length, GetSize())) disk_->RecordWrite(partition_offset_ + offset, length);
  }

  const std::shared_ptr<ControlledDisk> disk_;
  const uint64_t partition_offset_;
  ModelledDevice device_;
};

}  // namespace

Result<std::shared_ptr<ControlledDisk>> OpenControlledDisk(const DiskFile& file, const DiskModel& model) {
  Result<std::shared_ptr<ControlBlock>> control = MapControlBlock(file.path, O_CREAT);
  if (!control) return ForwardError(control);
  return std::make_shared<ControlledDisk>(std::move(*control), model, file.size);
}

std::unique_ptr<BlockDevice> CreateControlledDevice(EventLoop& loop, std::shared_ptr<ControlledDisk> disk,
                                                    const DiskPartition& partition) {
  return std::make_unique<ControlledDevice>(loop, std::move(disk), partition);
}

Result<void> SetDiskSlowFactor(const std::string& disk_path, double factor) {
  if (!(factor > 0 && factor <= kMaxSlowFactor)) {
    return MakeError(ErrorCode::kInvalidArgument, "slow factor {} is outside (0, {}]", factor,
                     kMaxSlowFactor);
  }
  const Result<std::shared_ptr<ControlBlock>> control = MapControlBlock(disk_path);
  if (!control) return ForwardError(control);
  (*control)->slow_factor = factor;
  return {};
}

Result<uint64_t> DropUnflushedWrites(const std::string& disk_path) {
  const Result<FileDescriptor> file = OpenDiskFile({.path = disk_path});
  if (!file) return ForwardError(file);
  const Result<std::shared_ptr<ControlBlock>> mapped = MapControlBlock(disk_path);
  if (!mapped) return ForwardError(mapped);
  ControlBlock& control = **mapped;
  const uint64_t count =
      std::min(control.write_count - control.first_unflushed, ControlBlock::kMaxUnflushedCount);
  const uint64_t size = lseek(file->get(), 0, SEEK_END);
  const Buffer zeros = Buffer::Allocate(kMiB);
  std::fill_n(zeros.data(), zeros.size(), 0);
  for (uint64_t number = control.write_count - count; number < control.write_count; ++number) {
    const auto [offset, length] = control.ranges[number % ControlBlock::kMaxUnflushedCount];
    FAIRFS_RETURN_IF_ERROR(CheckBlockRange(offset, length, size));
    for (uint64_t position = 0; position < length;) {
      const ssize_t written = pwrite(file->get(), zeros.data(), std::min(length - position, zeros.size()),
                                     static_cast<off_t>(offset + position));
      if (written <= 0) return MakeSystemError(errno, "cannot write disk " + disk_path);
      position += written;
    }
  }
  control.first_unflushed = control.write_count.load();
  return count;
}

Result<uint64_t> DropWritesOfKilledProcess(const std::string& disk_path) {
  if (const FileDescriptor file(open(disk_path.c_str(), O_RDONLY | O_CLOEXEC));
      !file || TEMP_FAILURE_RETRY(flock(file.get(), LOCK_EX)) != 0 || flock(file.get(), LOCK_UN) != 0)
    return MakeSystemError(errno, "cannot lock disk " + disk_path);
  return DropUnflushedWrites(disk_path);
}

Result<ModelCounters> ReadModelCounters(const std::string& disk_path) {
  const Result<std::shared_ptr<ControlBlock>> mapped = MapControlBlock(disk_path);
  if (!mapped) return ForwardError(mapped);
  const ControlBlock& control = **mapped;
  return ModelCounters{Duration(control.busy_ns), control.seek_count, control.flush_count, control.read_bytes,
                       control.write_bytes};
}

}  // namespace fairfs
