#include "client/write_behind.h"

#include "client/transfer.h"

namespace fairfs {
namespace {

constexpr uint64_t kEntryOverheadBytes = 512;
// While other writes are in flight, the last entry waits until it has grown to this size.
constexpr uint64_t kMergedWriteSize = 256 * kKiB;
// A longer write is divided, because only the end of an entry shows progress.
constexpr uint64_t kDividedWriteSize = 16 * kMiB;
// Each entry is a transfer of its own, and a connection has a limited number of pending calls.
constexpr size_t kMaxInFlightEntryCount = 4096;
// A storage server also refuses a conditional write if it has just defragmented the range.
constexpr uint32_t kMaxAttemptCount = 100;

void ScheduleStallCheck(ClientContext& context) {
  if (context.buffered_transfers.IsEmpty() || std::exchange(context.is_stall_check_scheduled, true)) return;
  context.executor.ScheduleAfter(kDeadlineCheckInterval, [&context] {
    context.is_stall_check_scheduled = false;
    context.buffered_transfers.CancelStalledTransfers(context.executor.GetTime());
    ScheduleStallCheck(context);
  });
}

}  // namespace

void WriteBehindBuffer::Write(const std::shared_ptr<SharedFile>& file, std::shared_ptr<HandleState> handle,
                              std::shared_ptr<BufferGrant> grant, std::span<const WriteExtent> extents,
                              uint64_t limit_bytes, const Deadline& deadline, Callback<void> done) {
  uint64_t byte_count = 0;
  for (const WriteExtent& extent : extents) byte_count += extent.data.size();
  Callback<void> copy = [this, file, handle = std::move(handle), grant = std::move(grant),
                         extents = std::vector(extents.begin(), extents.end()),
                         done = std::move(done)](Result<void> admitted) mutable {
    if (admitted) {
      for (WriteExtent extent : extents) {
        while (extent.data.size() > 2 * kDividedWriteSize) {
          const uint64_t length = kDividedWriteSize - extent.offset % kMaxStripeUnit;
          AddExtent(handle, grant, {extent.offset, extent.data.first(length)});
          extent = {extent.offset + length, extent.data.subspan(length)};
        }
        AddExtent(handle, grant, extent);
      }
      SendEntries(file);
    }
    file->context.PostResult(std::move(done), std::move(admitted));
  };
  if (blocked_writers_.empty() && buffered_bytes_ + byte_count <= limit_bytes) return copy({});
  blocked_writers_.push_back(
      {byte_count, limit_bytes,
       file->context.deadlines.Guard(deadline, false, "the write-behind buffer is full", std::move(copy))});
}

void WriteBehindBuffer::Flush(const std::shared_ptr<SharedFile>& file, Task task) {
  if (IsEmpty()) return task();
  flushes_.emplace_back(sequences_.next_sequence(), std::move(task));
  SendEntries(file);
}

void WriteBehindBuffer::FlushBlockedWriters(const std::shared_ptr<SharedFile>& file, Task task) {
  if (blocked_writers_.empty()) return Flush(file, std::move(task));
  blocked_writers_.push_back(
      {0, UINT64_MAX,
       [this, file, task = std::move(task)](const Result<void>&) mutable { Flush(file, std::move(task)); }});
}

void WriteBehindBuffer::RevokeGrants(const std::shared_ptr<SharedFile>& file) {
  std::vector<std::shared_ptr<BufferGrant>> revoked;
  for (const std::shared_ptr<BufferGrant>& grant : grants_) {
    if (grant->Revoke()) revoked.push_back(grant);
  }
  if (revoked.empty()) return;
  FlushBlockedWriters(file, [revoked = std::move(revoked)] {
    for (const std::shared_ptr<BufferGrant>& grant : revoked) grant->Release();
  });
}

void WriteBehindBuffer::DiscardWaiters() {
  for (const std::shared_ptr<BufferGrant>& grant : grants_) grant->DiscardWaiters();
  *this = {};
}

void WriteBehindBuffer::AddExtent(const std::shared_ptr<HandleState>& handle,
                                  const std::shared_ptr<BufferGrant>& grant, const WriteExtent& extent) {
  if (extent.data.empty()) return;
  const Entry* last = queue_.empty() ? nullptr : &queue_.back();
  if (last == nullptr || last->handle != handle || last->offset + last->data.size() != extent.offset ||
      last->data.size() >= kMergedWriteSize) {
    queue_.push_back({sequences_.Allocate(), handle, grant, extent.offset});
    buffered_bytes_ += kEntryOverheadBytes;
  }
  std::vector<char>& data = queue_.back().data;
  data.insert(data.end(), extent.data.begin(), extent.data.end());
  buffered_bytes_ += extent.data.size();
}

bool WriteBehindBuffer::OverlapsInFlight(ByteRange range) const {
  const auto next = in_flight_.lower_bound(range.end);
  return next != in_flight_.begin() && std::prev(next)->second > range.begin;
}

bool WriteBehindBuffer::Overlaps(ByteRange range) const {
  return OverlapsInFlight(range) || std::ranges::any_of(queue_, [&](const Entry& entry) {
           return entry.offset < range.end && range.begin < entry.GetRange().end;
         });
}

void WriteBehindBuffer::SendEntries(const std::shared_ptr<SharedFile>& file) {
  while (!queue_.empty() && in_flight_.size() < kMaxInFlightEntryCount &&
         !OverlapsInFlight(queue_.front().GetRange())) {
    const bool may_grow = queue_.size() == 1 && queue_.front().data.size() < kMergedWriteSize;
    if (may_grow && !in_flight_.empty() && flushes_.empty()) return;
    const auto entry = std::make_shared<Entry>(std::move(queue_.front()));
    queue_.pop_front();
    in_flight_.emplace(entry->offset, entry->offset + entry->data.size());
    // Between two attempts too, a reader must not take the range for a hole.
    entry->lease_sequence = file->write_lease->BeginWrite();
    file->settled_size->BeginWrite(entry->offset);
    SendEntry(file, entry);
  }
}

// The condition makes the storage server refuse a write that arrives after the grant has been lost and
// another client has written the range, however long this client was paused or cut off.
void WriteBehindBuffer::SendEntry(const std::shared_ptr<SharedFile>& file,
                                  const std::shared_ptr<Entry>& entry) {
  Callback<void> send = [this, file, entry](Result<void> confirmed) {
    if (!confirmed) return HandleResult(file, *entry, std::move(confirmed));
    std::optional<WriteCondition> condition;
    if (entry->grant) condition = WriteCondition{[grant = entry->grant] { return grant->IsConfirmed(); }};
    const WriteExtent extent{entry->offset, entry->data};
    // Overlapping entries are sent in turn, and another client's open waits for all of a revoked grant.
    const bool may_be_paced = !entry->grant || !entry->grant->is_revoked();
    const StallMonitor::Transfer transfer =
        file->context.buffered_transfers.StartTransfer(file->context.executor.GetTime());
    ScheduleStallCheck(file->context);
    StartWrite(
        {file, entry->handle}, {&extent, 1}, {.cancellation = transfer.cancellation},
        [this, file, entry, id = transfer.id](Result<void> result) {
          file->context.buffered_transfers.EndTransfer(id, result ? nullptr : &result.error(),
                                                       file->context.executor.GetTime());
          if (!result && result.error().code == ErrorCode::kAlreadyExists) {
            if (++entry->attempt_count < kMaxAttemptCount) return SendEntry(file, entry);
            result.error().code = ErrorCode::kIoError;
          }
          HandleResult(file, *entry, std::move(result));
        },
        std::move(condition), may_be_paced);
  };
  entry->grant ? entry->grant->WaitUntilConfirmed(std::move(send)) : send({});
}

void WriteBehindBuffer::HandleResult(const std::shared_ptr<SharedFile>& file, const Entry& entry,
                                     Result<void> result) {
  file->settled_size->EndWrite(entry.offset);
  file->write_lease->EndWrite(entry.lease_sequence);
  if (!result) {
    ++failure_count_;
    last_error_ = result.error();
    if (ClassifyError(last_error_->code) == ErrorClass::kRetryable) last_error_->code = ErrorCode::kIoError;
    entry.handle->RecordDeferredError(std::move(result.error()));
  }
  in_flight_.erase(entry.offset);
  sequences_.Complete(entry.sequence);
  buffered_bytes_ -= entry.data.size() + kEntryOverheadBytes;
  SendEntries(file);
  while (!flushes_.empty() && flushes_.front().first <= sequences_.completed_below()) {
    Task task = std::move(flushes_.front().second);
    flushes_.pop_front();
    task();
  }
  while (!blocked_writers_.empty() &&
         buffered_bytes_ + blocked_writers_.front().byte_count <= blocked_writers_.front().limit_bytes) {
    Callback<void> resume = std::move(blocked_writers_.front().resume);
    blocked_writers_.pop_front();
    resume({});
  }
}

}  // namespace fairfs
