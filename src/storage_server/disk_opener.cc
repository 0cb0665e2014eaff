#include "storage_server/disk_opener.h"

#include <condition_variable>

#include "common/shard_assignment.h"
#include "disk/controlled_device.h"
#include "store/format.h"

namespace fairfs {
namespace {

constexpr Duration kRetryInterval = 100ms;
constexpr Duration kReopenInterval = 1s;  // A dead disk may stay in its bay for weeks.

// udev creates a device node, locks it, and only then gives it its owner.
bool IsTransient(ErrorCode code) {
  return code == ErrorCode::kNotFound || code == ErrorCode::kUnavailable ||
         code == ErrorCode::kPermissionDenied || code == ErrorCode::kIoError;
}

bool IsStoreInUse(std::string_view block, uint64_t partition_size) {
  const Result<store::Superblock> superblock = store::DecodeSuperblock(block, partition_size);
  return superblock && !superblock->is_retired;
}

}  // namespace

DiskOpener::DiskOpener(EventLoop& loop, DiskConfig disk, uint32_t known_partition_count, Callbacks callbacks)
    : loop_(loop),
      disk_(std::move(disk)),
      known_partition_count_(known_partition_count),
      callbacks_(std::move(callbacks)),
      thread_([this](const std::stop_token& stop) { RetryUntilOpen(stop); }) {}

void DiskOpener::RetryUntilOpen(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  const Duration interval = known_partition_count_ == 0 ? kRetryInterval : kReopenInterval;
  for (std::string last_message; !stop.stop_requested();
       stopped.wait_for(lock, stop, interval, [] { return false; })) {
    Result<std::vector<DeviceFactory>> opened = OpenDisk();
    if (opened) {
      return loop_.PostFromAnyThread(
          [this, factories = std::move(*opened)]() mutable { callbacks_.on_opened(std::move(factories)); });
    }
    const bool is_final = known_partition_count_ == 0 && !IsTransient(opened.error().code);
    if (std::exchange(last_message, opened.error().message) != opened.error().message)
      loop_.PostFromAnyThread(
          [this, error = opened.error(), is_final] { callbacks_.on_failure(error, is_final); });
    if (is_final) return;
  }
}

Result<std::vector<DiskOpener::DeviceFactory>> DiskOpener::OpenDisk() const {
  const bool is_known = known_partition_count_ != 0;
  Result<DiskFile> file = PrepareDiskFile({disk_.path, is_known ? 0 : disk_.size, disk_.is_sparse});
  FAIRFS_RETURN_IF_ERROR(file);
  Result<std::shared_ptr<ControlledDisk>> controlled;
  if (disk_.model) controlled = OpenControlledDisk(*file, BuildDiskModel(*disk_.model));
  FAIRFS_RETURN_IF_ERROR(controlled);
  const Result<std::vector<DiskPartition>> partitions =
      OpenPartitions(std::move(*file), is_known ? 1 : GetPartitionCount(disk_), IsStoreInUse);
  FAIRFS_RETURN_IF_ERROR(partitions);
  if (is_known && partitions->size() != known_partition_count_) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "disk {} is unreadable or has {} partitions, and the disk that failed has {}; restart the "
        "server to replace it",
        disk_.path, partitions->size(), known_partition_count_);
  }
  std::vector<DeviceFactory> factories;
  for (const DiskPartition& partition : *partitions) {
    factories.emplace_back([partition, disk = *controlled](EventLoop& loop) {
      return disk ? CreateControlledDevice(loop, disk, partition) : CreateUringDevice(loop, partition);
    });
  }
  return factories;
}

}  // namespace fairfs
