#include "fuse/kernel_pages.h"

#include <unistd.h>

namespace fairfs {
namespace {

// Half of the agent's usual threads, so that the drops of other files need not wait.
constexpr uint64_t kParallelInvalidationCount = 32;
constexpr uint64_t kMinParallelPageCount = 4;
// The end of each part shows the leader that the drop makes progress.
constexpr uint64_t kMaxPartBytes = 16 * kMiB;
// After a restart, all pages below the highest one count as present.
constexpr uint64_t kMaxPartCount = 1024;

}  // namespace

uint64_t RoundDownToPage(uint64_t offset) { return offset - offset % getpagesize(); }

ByteRange AlignToPages(ByteRange range) {
  return {RoundDownToPage(range.begin),
          range.end > INT64_MAX ? UINT64_MAX : RoundDownToPage(range.end + getpagesize() - 1)};
}

KernelPages::KernelPages(KernelFileContext& context, FileId file)
    : context_(context), file_(file), originals_(getpagesize()) {}

void KernelPages::BeginRead(ByteRange range) {
  present_.Erase(AlignToPages(range));
  reads_.push_back(range);
  // An invalidation would stop at these pages, so others take over the rest of its range.
  for (const std::shared_ptr<PendingDrop>& drop : std::vector(drops_.begin(), drops_.end())) {
    if (drop->invalidations.empty()) continue;
    for (const std::shared_ptr<ByteRange>& part : std::exchange(drop->invalidations, {}))
      DoOverlap(*part, range) ? Invalidate(drop, *part) : drop->invalidations.push_back(part);
    HandleInvalidationEnd(drop);
  }
}

void KernelPages::EndRead(ByteRange range, const Buffer* data) {
  reads_.erase(std::ranges::find(reads_, range));
  if (data == nullptr) return;
  RecordPages(range);
  if (!is_mappable_) return;
  originals_.RecordRead(range.begin, data->view(), range.end - range.begin);
  context_.has_mapped_pages = true;
}

void KernelPages::Drop(ByteRange range, Task done) {
  range = AlignToPages(range);
  if (!present_.Overlaps(range)) return done();
  const auto drop = drops_.emplace_back(std::make_shared<PendingDrop>(PendingDrop{range, std::move(done)}));
  InvalidateInParts(drop, std::max(kMaxPartBytes, RoundDownToPage(present_.GetByteCount() / kMaxPartCount)));
  HandleInvalidationEnd(drop);
}

bool KernelPages::IsDropping(ByteRange range) const {
  return std::ranges::any_of(drops_, [&](const auto& drop) { return DoOverlap(drop->range, range); });
}

void KernelPages::Invalidate(const std::shared_ptr<PendingDrop>& drop, ByteRange range) {
  RangeSet gaps;
  gaps.Insert(range);
  for (const ByteRange& read : reads_) gaps.Erase(AlignToPages(read));
  for (const auto& [begin, end] : gaps.ranges()) {
    if (!present_.Overlaps({begin, end})) continue;
    const auto part = drop->invalidations.emplace_back(std::make_shared<ByteRange>(ByteRange{begin, end}));
    if (is_mappable_) ++context_.mapped_invalidation_count;
    Task finish = lifetime_.Guard([this, weak_drop = std::weak_ptr(drop), part] {
      const std::shared_ptr<PendingDrop> pending = weak_drop.lock();
      if (!pending || pending->invalidations.remove(part) == 0) return;
      context_.client.GetLeaseClient().RecordProgress(file_);
      HandleInvalidationEnd(pending);
    });
    context_.kernel.InvalidatePages(
        file_, *part,
        [&context = context_, is_mappable = is_mappable_, finish = std::move(finish)]() mutable {
          if (is_mappable) {
            --context.mapped_invalidation_count;
            context.mapped_invalidation_time = context.executor.GetTime();
          }
          finish();
        });
  }
}

std::vector<ByteRange> KernelPages::ListPresentRuns(ByteRange range) const {
  std::vector<ByteRange> runs;
  auto run = present_.ranges().upper_bound(range.begin);
  if (run != present_.ranges().begin() && std::prev(run)->second > range.begin) --run;
  for (; run != present_.ranges().end() && run->first < range.end; ++run)
    runs.push_back(Intersect({run->first, run->second}, range));
  return runs;
}

void KernelPages::InvalidateInParts(const std::shared_ptr<PendingDrop>& drop, uint64_t part_bytes) {
  uint64_t part_begin = drop->range.begin;
  uint64_t missing_bytes = part_bytes;
  for (ByteRange run : ListPresentRuns(drop->range)) {
    while (run.end - run.begin > missing_bytes) {
      run.begin += std::exchange(missing_bytes, part_bytes);
      Invalidate(drop, {std::exchange(part_begin, run.begin), run.begin});
    }
    missing_bytes -= run.end - run.begin;
  }
  Invalidate(drop, {part_begin, drop->range.end});
}

ByteRange KernelPages::SelectEvictedRange(uint64_t byte_count) {
  if (!present_.Overlaps({eviction_offset_, UINT64_MAX})) eviction_offset_ = 0;
  const uint64_t begin = eviction_offset_;
  for (const ByteRange& run : ListPresentRuns({begin, UINT64_MAX})) {
    const uint64_t length = std::min(run.end - run.begin, byte_count);
    eviction_offset_ = run.begin + length;
    if ((byte_count -= length) == 0) break;
  }
  return {begin, eviction_offset_};
}

void KernelPages::Parallelize(const std::shared_ptr<PendingDrop>& drop) {
  uint64_t byte_count = 0;
  for (const ByteRange& run : ListPresentRuns(drop->range)) byte_count += run.end - run.begin;
  const uint64_t part_bytes = std::max(AlignToPages({0, byte_count / kParallelInvalidationCount}).end,
                                       kMinParallelPageCount * getpagesize());
  if (part_bytes < std::min(byte_count, kMaxPartBytes)) InvalidateInParts(drop, part_bytes);
}

// On Linux 6.1 and 6.12, an invalidation does not wait for a write-back that has already begun.
void KernelPages::HandleInvalidationEnd(const std::shared_ptr<PendingDrop>& drop) {
  if (!drop->invalidations.empty()) return;
  Task finish = lifetime_.Guard([this, weak_drop = std::weak_ptr(drop)] {
    if (const std::shared_ptr<PendingDrop> pending = weak_drop.lock())
      pending->has_queued_write_backs = false;
    FinishDrops();
  });
  is_mappable_ ? context_.kernel.WaitForQueuedWriteBacks(std::move(finish))
               : context_.executor.Post(std::move(finish));
}

// A `done` may own this object, so it runs last.
void KernelPages::FinishDrops() {
  std::vector<Task> callbacks;
  std::erase_if(drops_, [&](const std::shared_ptr<PendingDrop>& drop) {
    const auto is_dropped = [&](ByteRange range) { return DoOverlap(range, drop->range); };
    if (drop->has_queued_write_backs || std::ranges::any_of(write_backs_, is_dropped)) return false;
    present_.Erase(drop->range);
    originals_.Forget(drop->range);
    callbacks.push_back(std::move(drop->done));
    return true;
  });
  for (Task& done : callbacks) done();
}

std::vector<WriteExtent> KernelPages::BeginWriteBack(uint64_t offset, std::string_view data) {
  // Pinned pages are dirty, so a write-back also precedes the invalidation that an mmap makes by itself.
  context_.mapped_invalidation_time = context_.executor.GetTime();
  const ByteRange range{offset, offset + data.size()};
  write_backs_.push_back(range);
  for (const std::shared_ptr<PendingDrop>& drop : drops_) {
    if (!drop->invalidations.empty() && DoOverlap(drop->range, range) &&
        !std::exchange(drop->is_parallel, true))
      Parallelize(drop);
  }
  originals_.RecordWriteBackTime(range, context_.mapped_invalidation_time);
  return originals_.FindChanges(offset, data);
}

void KernelPages::EndWriteBack(uint64_t offset, std::string_view data, bool is_stored) {
  write_backs_.erase(std::ranges::find(write_backs_, ByteRange{offset, offset + data.size()}));
  if (is_stored) originals_.RecordWriteBack(offset, data);
  if (IsDropping({offset, offset + data.size()})) context_.client.GetLeaseClient().RecordProgress(file_);
  FinishDrops();
}

}  // namespace fairfs
