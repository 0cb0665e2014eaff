#include "client/prefix_read.h"

#include <absl/container/inlined_vector.h>

#include "client/transfer.h"

namespace fairfs {
namespace {

bool HasZeroPast(uint64_t size, std::span<const ReadExtent> extents, std::span<const size_t> lengths) {
  for (size_t index = 0; index < extents.size(); ++index) {
    const ReadExtent& extent = extents[index];
    const std::string_view data(extent.data.data(), lengths[index]);
    if (data.find('\0', size - std::min(size, extent.offset)) != std::string_view::npos) return true;
  }
  return false;
}

}  // namespace

void SettledSize::Record(uint64_t generation, uint64_t size) {
  if (generation < generation_) return;
  size_ = std::max(Get(generation), size);
  generation_ = generation;
}

void SettledSize::Advance(const HandleAccess& access, Callback<void> done) {
  waiters_.push_back(std::move(done));
  if (!std::exchange(is_running_, true)) StartRound(access);
}

void SettledSize::StartRound(const HandleAccess& access) {
  context_.executor.CancelTimer(overdue_timer_);
  overdue_timer_ = context_.executor.ScheduleAfter(kLeaderUnreachableTime, [this, self = shared_from_this()] {
    is_overdue_ = true;
    for (Callback<void>& waiter : std::exchange(waiters_, {})) waiter({});
  });
  access.file->sizes->Query(access.handle->caller(), {}, [this, access](Result<SizeSnapshot> size) {
    if (!size) return FinishRound(ForwardError(size));
    access.file->layouts->ObserveGeneration(size->generation);
    auto record = [this, access, size = *size](Result<EmptyReply> drained) {
      if (!drained && drained.error().code == ErrorCode::kWouldBlock) return StartRound(access);
      // A handle that cannot be reopened keeps its capability to read.
      if (drained || !access.handle->is_closed()) Record(size.generation, size.attributes.size);
      FinishRound({});
    };
    access.handle->CallWithHandle(DrainWritesRequest{.file = access.handle->file()}, {}, std::move(record));
  });
}

void SettledSize::FinishRound(const Result<void>& result) {
  context_.executor.CancelTimer(overdue_timer_);
  is_running_ = is_overdue_ = false;
  for (Callback<void>& waiter : std::exchange(waiters_, {})) waiter(result);
}

void StartPrefixRead(HandleAccess access, std::span<const ReadExtent> extents, bool is_streaming,
                     Deadline deadline, Callback<std::vector<size_t>> done) {
  const uint64_t generation = access.file->layouts->generation();
  const uint64_t settled_size = access.file->settled_size->Get(generation);
  auto check = [access, extents = absl::InlinedVector<ReadExtent, 1>(extents.begin(), extents.end()),
                is_streaming, deadline, generation, settled_size,
                done = std::move(done)](Result<std::vector<size_t>> lengths) mutable {
    SharedFile& file = *access.file;
    if (!lengths || file.settled_size->IsOverdue() ||
        !HasZeroPast(file.layouts->generation() == generation ? settled_size : 0, extents, *lengths)) {
      return done(std::move(lengths));
    }
    Callback<void> read_again = [access, extents = std::move(extents), is_streaming, deadline,
                                 done = std::move(done)](Result<void> advanced) mutable {
      if (!advanced) return done(ForwardError(advanced));
      StartPrefixRead(std::move(access), extents, is_streaming, std::move(deadline), std::move(done));
    };
    file.settled_size->Advance(
        access, file.context.deadlines.Guard(deadline, false, "waiting for a writer", std::move(read_again)));
  };
  StartRead(std::move(access), extents, is_streaming, std::move(deadline), std::move(check));
}

}  // namespace fairfs
