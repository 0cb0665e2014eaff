#include "storage_server/monitored_device.h"

#include <fmt/format.h>

#include <array>

namespace fairfs {
namespace {

constexpr Duration kTickInterval = 500ms;
constexpr uint64_t kTimeoutTickCount = MonitoredDevice::kOperationTimeout / kTickInterval;
constexpr Duration kProbeInterval = 100ms;

}  // namespace

MonitoredDevice::MonitoredDevice(Executor& executor, BlockDevice& device)
    : executor_(executor), device_(device) {
  lifetime_.SchedulePeriodically(executor, kTickInterval, [this] { AdvanceTick(); });
}

template <typename T>
Callback<T> MonitoredDevice::TrackOperation(Callback<T> done) {
  ++operation_counts_[tick_];
  return lifetime_.Guard(
      [this, start_tick = tick_, token = operation_token_, done = std::move(done)](Result<T> result) mutable {
        --operation_counts_.at(start_tick);
        done(std::move(result));
      });
}

template <typename T>
void MonitoredDevice::FailOperation(Callback<T> done) {
  executor_.Post(lifetime_.Guard([error = failure_.value_or(Error{}), done = std::move(done)]() mutable {
    done(tl::unexpected(std::move(error)));
  }));
}

void MonitoredDevice::Read(uint64_t offset, uint64_t length, Callback<Buffer> done) {
  if (failure_) return FailOperation(std::move(done));
  device_.Read(offset, length,
               lifetime_.Guard([this, offset, length,
                                done = TrackOperation(std::move(done))](Result<Buffer> data) mutable {
                 if (data) return done(std::move(data));
                 RecoverRead(offset, length, std::move(data.error()), std::move(done));
               }));
}

void MonitoredDevice::Write(uint64_t offset, Buffer data, Callback<void> done) {
  if (failure_) return FailOperation(std::move(done));
  device_.Write(offset, std::move(data), TrackOperation(std::move(done)));
}

void MonitoredDevice::WriteGathered(uint64_t offset, std::vector<Buffer> parts, Callback<void> done) {
  if (failure_) return FailOperation(std::move(done));
  device_.WriteGathered(offset, std::move(parts), TrackOperation(std::move(done)));
}

void MonitoredDevice::Flush(Callback<void> done) {
  if (failure_) return FailOperation(std::move(done));
  device_.Flush(TrackOperation(std::move(done)));
}

Coroutine MonitoredDevice::RecoverRead(uint64_t offset, uint64_t length, Error error, Callback<Buffer> done) {
  for (bool has_waited = false; !failure_;) {
    const Result<bool> is_readable =
        co_await AwaitCallback<bool>([&](auto resume) { ProbeDevice(std::move(resume)); });
    if (!*is_readable) {
      has_waited = true;
      ++waiting_read_count_;
      co_await AwaitTask(
          [&](Task resume) { executor_.ScheduleAfter(kProbeInterval, lifetime_.Guard(std::move(resume))); });
      --waiting_read_count_;
      continue;
    }
    if (!std::exchange(has_waited, false)) break;
    Result<Buffer> data = co_await AwaitCallback<Buffer>(
        [&](Callback<Buffer> resume) { device_.Read(offset, length, lifetime_.Guard(std::move(resume))); });
    if (data) co_return done(std::move(data));
    error = std::move(data.error());
  }
  done(tl::unexpected(std::move(error)));
}

Coroutine MonitoredDevice::ProbeDevice(Callback<bool> done) {
  // The superblock's copies are rewritten often, which remaps bad sectors.
  const std::array<uint64_t, 3> addresses = {0, kBlockSize, AlignDown(GetSize() / 2, kBlockSize)};
  for (const uint64_t address : addresses) {
    const Result<Buffer> data = co_await AwaitCallback<Buffer>([&](Callback<Buffer> resume) {
      device_.Read(address, kBlockSize, lifetime_.Guard(std::move(resume)));
    });
    // A file or a thin volume returns zeros for a block that was never written, without reading its device.
    if (data && (address <= kBlockSize || data->view().find_first_not_of('\0') != std::string_view::npos))
      co_return done(true);
  }
  done(false);
}

void MonitoredDevice::AdvanceTick() {
  ++tick_;
  erase_if(operation_counts_, [](const auto& entry) { return entry.second == 0; });
  if (failure_ || operation_counts_.empty() ||
      tick_ - operation_counts_.begin()->first <= kTimeoutTickCount) {
    return;
  }
  failure_ = {ErrorCode::kIoError,
              fmt::format("{} over {} s",
                          waiting_read_count_ != 0 ? "all reads have failed for" : "an operation has taken",
                          ConvertToSeconds(kOperationTimeout))};
}

}  // namespace fairfs
