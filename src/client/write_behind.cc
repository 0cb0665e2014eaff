#include "client/write_behind.h"

#include "client/transfer.h"

namespace fairfs {
namespace {

constexpr uint64_t kEntryOverheadBytes = 512;
// While other writes are in flight, the last entry waits until it has grown to this size.
constexpr uint64_t kMergedWriteSize = 256 * kKiB;

}  // namespace

void WriteBehindBuffer::Write(const std::shared_ptr<SharedFile>& file, std::shared_ptr<HandleState> handle,
                              std::span<const WriteExtent> extents, uint64_t limit_bytes,
                              const Deadline& deadline, Callback<void> done) {
  uint64_t byte_count = 0;
  for (const WriteExtent& extent : extents) byte_count += extent.data.size();
  Callback<void> copy = [this, file, handle = std::move(handle),
                         extents = std::vector(extents.begin(), extents.end()),
                         done = std::move(done)](Result<void> admitted) mutable {
    if (admitted) {
      for (const WriteExtent& extent : extents) AddExtent(handle, extent);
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

void WriteBehindBuffer::AddExtent(const std::shared_ptr<HandleState>& handle, const WriteExtent& extent) {
  if (extent.data.empty()) return;
  const Entry* last = queue_.empty() ? nullptr : &queue_.back();
  if (last == nullptr || last->handle != handle || last->offset + last->data.size() != extent.offset ||
      last->data.size() >= kMergedWriteSize) {
    queue_.push_back({sequences_.Allocate(), handle, extent.offset});
    buffered_bytes_ += kEntryOverheadBytes;
  }
  std::vector<char>& data = queue_.back().data;
  data.insert(data.end(), extent.data.begin(), extent.data.end());
  buffered_bytes_ += extent.data.size();
}

bool WriteBehindBuffer::OverlapsInFlight(const Entry& entry) const {
  const auto next = in_flight_.lower_bound(entry.offset + entry.data.size());
  return next != in_flight_.begin() && std::prev(next)->second > entry.offset;
}

void WriteBehindBuffer::SendEntries(const std::shared_ptr<SharedFile>& file) {
  while (!queue_.empty() && !OverlapsInFlight(queue_.front())) {
    const bool may_grow = queue_.size() == 1 && queue_.front().data.size() < kMergedWriteSize;
    if (may_grow && !in_flight_.empty() && flushes_.empty()) return;
    Entry entry = std::move(queue_.front());
    queue_.pop_front();
    in_flight_.emplace(entry.offset, entry.offset + entry.data.size());
    const WriteExtent extent{entry.offset, entry.data};
    HandleAccess access{file, entry.handle};
    StartWrite(std::move(access), {&extent, 1}, file->context.metadata.MakeDeadline({}),
               [this, file, entry = std::move(entry),
                sequence = file->write_lease->BeginWrite()](Result<void> result) {
                 file->write_lease->EndWrite(sequence);
                 HandleResult(file, entry, std::move(result));
               });
  }
}

void WriteBehindBuffer::HandleResult(const std::shared_ptr<SharedFile>& file, const Entry& entry,
                                     Result<void> result) {
  if (!result) entry.handle->RecordDeferredError(std::move(result.error()));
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
