// A file or block device, accessed with io_uring and O_DIRECT.
#pragma once

#include <memory>

#include "disk/block_device.h"
#include "disk/disk_partitions.h"
#include "rpc/event_loop.h"

namespace fairfs {

// The device runs on `loop`, and must be destroyed before it. After a failed flush every later flush fails,
// because the kernel reports lost writes only once.
std::unique_ptr<BlockDevice> CreateUringDevice(EventLoop& loop, DiskPartition partition);
// PrepareDiskFile, and CreateUringDevice for the whole file.
Result<std::unique_ptr<BlockDevice>> OpenUringDevice(EventLoop& loop, const DiskFileOptions& options);

}  // namespace fairfs
