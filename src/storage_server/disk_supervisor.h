// Decides when a configured disk that has failed is closed and opened again. See journal/disk-return.md.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/executor.h"

namespace fairfs {

// The partitions of a drive share one descriptor, so they are opened together. Performs no I/O.
class DiskSupervisor {
 public:
  // The delay after a failure in service grows by a factor of 4 up to this. As long a time in service resets
  // it.
  static constexpr Duration kMaxOutageDelay = 1h;

  struct Actions {
    std::string disk_name;  // For the log.
    // Opens the disk again, however long it is missing, and then calls HandleOpenedDisk.
    std::function<void()> reopen_disk;
    // Serves a partition, which leads to HandleState. See ShardDisk::expected_uuid.
    std::function<void(uint32_t index, uint64_t expected_uuid)> start_partition;
    // Runs `done` in a later task, once the partition's device has no operation in progress and is closed.
    std::function<void(uint32_t index, Task done)> close_partition;
  };

  DiskSupervisor(Executor& executor, Actions actions) : executor_(executor), actions_(std::move(actions)) {}

  // `partition_count` must be the same in every call.
  void HandleOpenedDisk(uint32_t partition_count);
  // See ShardDisk::on_state_change.
  void HandleState(uint32_t index, const Result<uint64_t>& uuid);

  uint32_t partition_count() const { return static_cast<uint32_t>(partitions_.size()); }

 private:
  enum class State : uint8_t { kOpening, kServing, kFailed, kClosing, kClosed };

  struct Partition {
    State state = State::kClosed;
    uint64_t uuid = 0;  // Zero until its store has been open.
    std::optional<ErrorCode> failure;
  };

  bool HasPartition(State state) const;
  bool IsWorthReopening() const;
  Duration ComputeDelay();
  void ClosePartitions(State state);
  void ReopenIfClosed();

  Executor& executor_;
  const Actions actions_;
  std::vector<Partition> partitions_;
  std::optional<TimePoint> service_time_;  // When the first store of this attempt was opened.
  Duration outage_delay_{};
  Duration attempt_delay_{};
  bool is_waiting_ = false;  // For the delay before the next attempt.
};

}  // namespace fairfs
