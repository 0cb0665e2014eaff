#include "client/base_lease.h"

namespace fairfs {
namespace {

// The lease costs the leader about as much as this many requests cost the groups.
constexpr uint32_t kMinReadCount = 32;
constexpr Duration kRetryDelay = 5s;
constexpr Duration kMaxIdleTime = 10s;

}  // namespace

bool BaseLease::Covers(ByteRange range) {
  if (!lease_ || !lease_->IsValid() || !layouts_->IsRangeRetired(range, layout_request_count_)) return false;
  read_time_ = context_.executor.GetTime();
  return true;
}

void BaseLease::RecordMiss(const std::shared_ptr<HandleState>& handle, ByteRange range) {
  if (!layouts_->IsRangeRetired(range, std::nullopt)) return;
  read_time_ = context_.executor.GetTime();
  if (lease_ && !lease_->IsValid()) Release();
  if (is_waiting_ || read_time_ < retry_time_) return;
  if (lease_) {
    is_waiting_ = true;
    const auto segment = static_cast<uint32_t>(GetSegmentIndex(range.begin, layouts_->segment_size()));
    layouts_->Resolve({.handle = handle, .index = segment, .must_be_fresh = true},
                      context_.MakeSharedDeadline(), lifetime_.Guard([this](const Result<bool>& resolved) {
                        is_waiting_ = false;
                        if (!resolved) Release();
                      }));
  } else if (!handle->is_writable() && ++unleased_read_count_ >= kMinReadCount) {
    Acquire(*handle);
  }
}

void BaseLease::Acquire(const HandleState& handle) {
  is_waiting_ = true;
  context_.contents_leases.Acquire(
      handle.caller(), file_, lifetime_.Guard([this] { Release(); }),
      lifetime_.Guard([this](Result<std::unique_ptr<ContentsLeases::Lease>> lease) {
        if (!lease) return Release();
        is_waiting_ = false;
        lease_ = std::move(*lease);
        layout_request_count_ = layouts_->request_count();
        ReleaseWhenIdle();
      }));
}

void BaseLease::ReleaseWhenIdle() {
  if (context_.executor.GetTime() >= read_time_ + kMaxIdleTime) return Release();
  context_.executor.ScheduleAt(read_time_ + kMaxIdleTime, lifetime_.Guard([this] { ReleaseWhenIdle(); }));
}

void BaseLease::Release() {
  lifetime_ = {};
  lease_.reset();
  is_waiting_ = false;
  unleased_read_count_ = 0;
  retry_time_ = read_time_ + kRetryDelay;
}

}  // namespace fairfs
