#include "storage_server/disk_supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace fairfs {
namespace {

constexpr Duration kMinDelay = 1s;
// An attempt that opens no store is invisible to the cluster, so it may be frequent.
constexpr Duration kMaxAttemptDelay = 8s;

}  // namespace

void DiskSupervisor::HandleOpenedDisk(uint32_t partition_count) {
  FAIRFS_CHECK(partitions_.empty() || partitions_.size() == partition_count);
  partitions_.resize(partition_count);
  service_time_.reset();
  for (Partition& partition : partitions_) partition = {State::kOpening, partition.uuid};
  for (uint32_t index = 0; index < partition_count; ++index)
    actions_.start_partition(index, partitions_[index].uuid);
}

void DiskSupervisor::HandleState(uint32_t index, const Result<uint64_t>& uuid) {
  Partition& partition = partitions_.at(index);
  if (partition.state != State::kOpening && partition.state != State::kServing) return;
  if (uuid) {
    partition = {State::kServing, *uuid};
    if (!service_time_) service_time_ = executor_.GetTime();
  } else {
    partition = {State::kFailed, partition.uuid, uuid.error().code};
  }
  if (!is_waiting_) {
    if (HasPartition(State::kOpening) || !IsWorthReopening()) return;
    const Duration delay = ComputeDelay();
    spdlog::warn("{} will be opened again in {} s", actions_.disk_name, ConvertToSeconds(delay));
    is_waiting_ = true;
    executor_.ScheduleAfter(delay, [this] {
      is_waiting_ = false;
      ClosePartitions(State::kServing);
      ReopenIfClosed();
    });
  }
  // The kernel gives a returning device its old name only if that is no longer open.
  ClosePartitions(State::kFailed);
}

bool DiskSupervisor::HasPartition(State state) const {
  return std::ranges::count(partitions_, state, &Partition::state) != 0;
}

bool DiskSupervisor::IsWorthReopening() const {
  bool is_worthwhile = false;
  for (const Partition& partition : partitions_) {
    if (!partition.failure) continue;
    const ErrorCode code = *partition.failure;
    // Another process serves a copy of the disk, or the whole server is starting again.
    if (code == ErrorCode::kAlreadyExists || code == ErrorCode::kEpochMismatch) return false;
    // Other errors come from the contents, so only the return of a known disk to this path can end them.
    is_worthwhile |= code == ErrorCode::kIoError || code == ErrorCode::kNoSpace ||
                     (partition.uuid != 0 && !HasPartition(State::kServing));
  }
  return is_worthwhile;
}

Duration DiskSupervisor::ComputeDelay() {
  if (!service_time_) return attempt_delay_ = std::clamp(2 * attempt_delay_, kMinDelay, kMaxAttemptDelay);
  attempt_delay_ = {};
  if (executor_.GetTime() - *service_time_ >= kMaxOutageDelay) outage_delay_ = {};
  return outage_delay_ = std::clamp(4 * outage_delay_, kMinDelay, kMaxOutageDelay);
}

void DiskSupervisor::ClosePartitions(State state) {
  for (uint32_t index = 0; index < partitions_.size(); ++index) {
    if (partitions_[index].state != state) continue;
    partitions_[index].state = State::kClosing;
    actions_.close_partition(index, [this, index] {
      partitions_[index].state = State::kClosed;
      ReopenIfClosed();
    });
  }
}

void DiskSupervisor::ReopenIfClosed() {
  if (!is_waiting_ && !HasPartition(State::kClosing)) actions_.reopen_disk();
}

}  // namespace fairfs
