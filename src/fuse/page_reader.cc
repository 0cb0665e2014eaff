#include "fuse/page_reader.h"

#include <spdlog/spdlog.h>

#include "fuse/process_inspector.h"

namespace fairfs {
namespace {

constexpr Duration kDelayInterval = 1ms;
constexpr Duration kMaxDelay = 500ms;

}  // namespace

void PageReader::AddRead(MountHandle& handle, uint32_t thread_id, ByteRange range, const CallOptions& options,
                         Callback<Buffer> done) {
  reads_.push_back(
      std::make_shared<Read>(Read{handle, thread_id, range, options, std::move(done), ++read_count_}));
  pages_.BeginRead(range);
}

void PageReader::ContinueReads() {
  for (const std::shared_ptr<Read>& read : std::vector(reads_.begin(), reads_.end())) ContinueRead(read);
}

void PageReader::DiscardData(ByteRange range) {
  for (const std::shared_ptr<Read>& read : reads_) {
    if (DoOverlap(read->range, range)) read->access = Access::kNone;
  }
}

bool PageReader::HasReadsUpTo(uint64_t read_count) const {
  return std::ranges::any_of(reads_, [&](const auto& read) {
    return read->number <= read_count && !observer_.IsChanging(read->range);
  });
}

bool PageReader::AreLastReadsFetched() const {
  return std::ranges::all_of(reads_, [&](const auto& read) {
    return read->range.end <= size_.size() || (read->is_fetched && read->access == Access::kLeased &&
                                               read->end == GetFetchEnd(*read, Access::kLeased));
  });
}

// A page must not have bytes past the kernel's size, which a write-back would clear.
uint64_t PageReader::GetFetchEnd(const Read& read, Access access) const {
  return access == Access::kLeased ? std::clamp(size_.size(), read.range.begin, read.range.end)
                                   : read.range.end;
}

void PageReader::ContinueRead(const std::shared_ptr<Read>& read) {
  if (!read->done || read->is_busy) return;
  if (read->options.cancellation->IsCancelled())
    return Finish(read, MakeError(ErrorCode::kCancelled, "the page read was cancelled"));
  const Access access = observer_.GetPageAccess();
  if (access == Access::kNone || observer_.IsChanging(read->range) || pages_.IsDropping(read->range)) return;
  if (read->access != access || read->end != GetFetchEnd(*read, access)) return Fetch(read, access);
  const bool is_short = read->range.begin + read->data.size() < read->end;
  // Only an exact size ends a splice before the zeros that follow a short read.
  if (access == Access::kUnleased && is_short) return;
  if (access != Access::kLeased) return Finish(read, read->data);
  if (is_short) {
    read->access = Access::kNone;
    return observer_.HandleShortFile();
  }
  // If that probe waits for this read, only an error releases the page. The kernel repeats a failed
  // read-ahead.
  if (size_.MayClearBytes(read->range.end)) {
    if (TryDelay(read)) return;
    return Finish(
        read, MakeError(ErrorCode::kIoError, "a probe of file {} may apply an old size", read->handle.id));
  }
  if (read->range.end <= size_.size() && size_.Reaches(read->range.end)) return Finish(read, read->data);
  AnswerLastRead(read);
}

void PageReader::AnswerLastRead(const std::shared_ptr<Read>& read) {
  const bool has_failed = size_.HasFailed() && std::exchange(read->has_applied_size, false);
  if (!size_.IsApplied() && !has_failed) {
    if (!size_.CanApply()) return;
    read->is_busy = read->has_applied_size = true;
    return size_.Apply(lifetime_.Guard([this, read] {
      read->is_busy = false;
      observer_.HandleReadProgress();
    }));
  }
  if (read->end < read->range.end && (has_failed || size_.MayRaiseLater())) {
    // A splice would return the zeros past the end. A mapping shows those anyway, and an error is a SIGBUS.
    const Result<bool> call = has_failed ? IsInPageFault(read->thread_id) : IsInSpliceCall(read->thread_id);
    if (!call && TryDelay(read)) return;
    if (has_failed ? !call.value_or(false) : call.value_or(false)) {
      return Finish(read, MakeError(ErrorCode::kIoError, "the kernel may not keep size {} of file {}",
                                    size_.size(), read->handle.id));
    }
  }
  Finish(read, read->data);
}

void PageReader::Fetch(const std::shared_ptr<Read>& read, Access access) {
  read->access = access;
  read->end = GetFetchEnd(*read, access);
  read->is_busy = true;
  read->is_fetched = false;
  Callback<Buffer> finish = lifetime_.Guard([this, read](Result<Buffer> data) {
    read->is_busy = false;
    read->is_fetched = true;
    if (data) read->data = *data;
    data ? ContinueRead(read) : Finish(read, std::move(data));
    observer_.HandleReadProgress();
  });
  if (read->end == read->range.begin) return finish(Buffer());
  context_.read_cache.Read(*read->handle.file, read->range.begin, read->end - read->range.begin, nullptr,
                           read->options, PassConcatenated(std::move(finish)));
}

bool PageReader::TryDelay(const std::shared_ptr<Read>& read) {
  const TimePoint now = context_.executor.GetTime();
  if (!read->delay_start_time) read->delay_start_time = now;
  if (now - *read->delay_start_time >= kMaxDelay) return false;
  read->is_busy = true;
  context_.executor.ScheduleAfter(kDelayInterval, lifetime_.Guard([this, read] {
    read->is_busy = false;
    observer_.HandleReadProgress();
  }));
  return true;
}

void PageReader::Finish(const std::shared_ptr<Read>& read, Result<Buffer> data) {
  reads_.remove(read);
  if (!data) spdlog::debug("a page read at offset {} fails: {}", read->range.begin, data.error().message);
  if (data) observer_.HandleNewPages(read->access);
  // The caller reads the kernel's size next.
  if (data && read->range.begin + data->size() < read->range.end) size_.RecordAccess(read->thread_id);
  size_.RecordUnlockedPages();
  pages_.EndRead(read->range, data ? &*data : nullptr);
  std::exchange(read->done, nullptr)(std::move(data));
}

}  // namespace fairfs
