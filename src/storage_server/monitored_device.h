// Tells a disk that has stopped working from a bad sector, and from a pause of this process.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "common/coroutine.h"
#include "common/lifetime.h"
#include "disk/block_device.h"

namespace fairfs {

// A read fails only if other blocks are readable just afterwards. While none is, as during a link reset, the
// read stays in progress, because its caller would conclude that the data is lost.
class MonitoredDevice final : public BlockDevice {
 public:
  static constexpr Duration kOperationTimeout = 30s;

  // The arguments must outlive this object.
  MonitoredDevice(Executor& executor, BlockDevice& device);

  // Present once an operation has been in progress for kOperationTimeout while this process was running. All
  // later operations fail.
  const std::optional<Error>& failure() const { return failure_; }

  // Expires once this object is destroyed and `device` has completed all of its operations.
  std::weak_ptr<void> GetOperationToken() const { return operation_token_; }

  uint64_t GetSize() const override { return device_.GetSize(); }
  bool IsTailBlank() const override { return device_.IsTailBlank(); }
  void Read(uint64_t offset, uint64_t length, Callback<Buffer> done) override;
  void Write(uint64_t offset, Buffer data, Callback<void> done) override;
  void WriteGathered(uint64_t offset, std::vector<Buffer> parts, Callback<void> done) override;
  void Flush(Callback<void> done) override;

 private:
  // Counts the operation as in progress until the returned callback runs.
  template <typename T>
  Callback<T> TrackOperation(Callback<T> done);
  template <typename T>
  void FailOperation(Callback<T> done);
  Coroutine RecoverRead(uint64_t offset, uint64_t length, Error error, Callback<Buffer> done);
  // Returns true if one of a few distant blocks is readable.
  Coroutine ProbeDevice(Callback<bool> done);
  void AdvanceTick();

  Executor& executor_;
  BlockDevice& device_;
  uint64_t tick_ = 0;  // Counts timer expirations, so a pause of any length is one tick.
  absl::btree_map<uint64_t, uint32_t> operation_counts_;  // In progress, by the tick of their start.
  uint32_t waiting_read_count_ = 0;                       // Reads that wait for a probe to succeed.
  std::optional<Error> failure_;
  const std::shared_ptr<void> operation_token_ = std::make_shared<char>();
  Lifetime lifetime_;
};

}  // namespace fairfs
