#include "storage_server/disk_opener.h"

#include "disk/controlled_device.h"

namespace fairfs {
namespace {

constexpr Duration kRetryInterval = 100ms;

// udev creates a device node, locks it, and only then gives it its owner.
bool IsTransient(ErrorCode code) {
  return code == ErrorCode::kNotFound || code == ErrorCode::kUnavailable ||
         code == ErrorCode::kPermissionDenied || code == ErrorCode::kIoError;
}

}  // namespace

DiskOpener::DiskOpener(EventLoop& loop, DiskConfig disk, Callbacks callbacks)
    : loop_(loop),
      disk_(std::move(disk)),
      callbacks_(std::move(callbacks)),
      thread_([this](const std::stop_token& stop) { RetryUntilOpen(stop); }) {}

void DiskOpener::RetryUntilOpen(const std::stop_token& stop) {
  for (std::string last_message; !stop.stop_requested(); std::this_thread::sleep_for(kRetryInterval)) {
    Result<DiskFile> file = PrepareDiskFile({disk_.path, disk_.size, disk_.is_sparse});
    if (file) {
      return loop_.PostFromAnyThread(
          [this, opened = std::move(*file)]() mutable { CreateDevice(std::move(opened)); });
    }
    const bool is_final = !IsTransient(file.error().code);
    if (std::exchange(last_message, file.error().message) != file.error().message)
      loop_.PostFromAnyThread(
          [this, error = file.error(), is_final] { callbacks_.on_failure(error, is_final); });
    if (is_final) return;
  }
}

void DiskOpener::CreateDevice(DiskFile file) {
  if (!disk_.model) return callbacks_.on_opened(CreateUringDevice(loop_, std::move(file)));
  Result<std::unique_ptr<BlockDevice>> device =
      OpenControlledDevice(loop_, std::move(file), BuildDiskModel(*disk_.model));
  if (!device) return callbacks_.on_failure(device.error(), /*is_final=*/true);
  callbacks_.on_opened(std::move(*device));
}

}  // namespace fairfs
