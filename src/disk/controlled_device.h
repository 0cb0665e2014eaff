// A modelled disk on a real file, with faults that another process injects.
//
// The device shares a small mapped file, the disk's path plus kControlFileSuffix, with the controlling
// process. It holds the slow factor, the model's counters and the ranges of unflushed writes.
#pragma once

#include "disk/modelled_device.h"
#include "disk/uring_device.h"

namespace fairfs {

inline constexpr std::string_view kControlFileSuffix = ".control";

// The state that the partitions of one disk share. Thread-safe.
class ControlledDisk;

Result<std::shared_ptr<ControlledDisk>> OpenControlledDisk(const DiskFile& file, const DiskModel& model);
// The device runs on `loop`, and must be destroyed before it.
std::unique_ptr<BlockDevice> CreateControlledDevice(EventLoop& loop, std::shared_ptr<ControlledDisk> disk,
                                                    const DiskPartition& partition);

// The functions below return kNotFound if the disk has never been opened with OpenControlledDisk.

// Multiplies the time of the disk's later operations by `factor`, also across restarts of its server.
Result<void> SetDiskSlowFactor(const std::string& disk_path, double factor);

// Completes a simulated power loss after the server has exited: zeroes every write that no completed flush
// covers, and returns their count. The earlier contents of those ranges are lost too, as in a torn write.
Result<uint64_t> DropUnflushedWrites(const std::string& disk_path);
// As above, for the disk of a process that has just been killed. Waits until the kernel has ended that
// process's io_uring requests, which keep the disk open and locked after its exit.
Result<uint64_t> DropWritesOfKilledProcess(const std::string& disk_path);

// Totals since the disk was last opened.
struct ModelCounters {
  Duration busy_time{};
  uint64_t seek_count = 0;
  uint64_t flush_count = 0;
  uint64_t read_bytes = 0;
  uint64_t write_bytes = 0;
};

Result<ModelCounters> ReadModelCounters(const std::string& disk_path);

}  // namespace fairfs
