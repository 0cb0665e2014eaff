// Opens one configured disk, however late it appears.
#pragma once

#include <functional>
#include <thread>

#include "common/cluster_config.h"
#include "disk/uring_device.h"

namespace fairfs {

// Retries on a thread of its own while the disk is missing, locked (as by udev) or failing, so that a disk
// that blocks delays no other. Any other error ends the attempts, except for a disk that has been open.
class DiskOpener {
 public:
  // Creates the device of one partition. Must run on the thread of its argument.
  using DeviceFactory = std::function<std::unique_ptr<BlockDevice>(EventLoop&)>;

  struct Callbacks {
    std::function<void(std::vector<DeviceFactory>)> on_opened;
    // Runs for each error that differs from the previous one.
    std::function<void(const Error&, bool is_final)> on_failure;
  };

  // `callbacks` run on `loop`, which must not run after this object is destroyed. `known_partition_count` is
  // zero unless the disk has been open. It is then neither created nor labelled.
  DiskOpener(EventLoop& loop, DiskConfig disk, uint32_t known_partition_count, Callbacks callbacks);

 private:
  void RetryUntilOpen(const std::stop_token& stop);
  Result<std::vector<DeviceFactory>> OpenDisk() const;

  EventLoop& loop_;
  const DiskConfig disk_;
  const uint32_t known_partition_count_;
  const Callbacks callbacks_;
  std::jthread thread_;
};

}  // namespace fairfs
