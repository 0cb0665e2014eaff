// The page lease of a KernelFile, and the pages that it covers.
#include "fuse/kernel_file.h"

namespace fairfs {
namespace {

// A recall waits this long after the reads have been answered, so that their threads can use the pages.
constexpr Duration kMinPageUseTime = 2ms;
// It also waits for further reads that arrive meanwhile, up to this long after the grant.
constexpr Duration kMaxTurnTime = 50ms;
// It waits at most this long for those reads, because the leader ends all leases after kFileLeaseDuration.
constexpr Duration kMaxPageReadTime = 1s;
// How long a page is kept that was read without a lease, while no metadata server answered.
constexpr Duration kUnleasedPageLifetime = 1s;
constexpr Duration kVersionQueryTimeout = kFileLeaseDuration;  // A close waits for the query.
// A Defragmenter examines the kMinStripeUnit around a write only if that has at most this many bytes.
constexpr uint64_t kMaxTinyWriteSize = 256;
constexpr size_t kMaxFragmentedRangeCount = 16384;

}  // namespace

void KernelFile::ReadPages(MountHandle& handle, uint32_t thread_id, uint64_t offset, size_t length,
                           const CallOptions& options, Callback<Buffer> done) {
  size_.RecordRequest(thread_id);
  policy_.RecordUse(GetTime());
  handle.has_read_pages = true;
  if (offset + length > page_end_) {
    page_end_ = offset + length;
    UpdateWatch();
  }
  reader_.AddRead(handle, thread_id, {offset, offset + length}, options, std::move(done));
  ScheduleProgress();
}

// Another client's open for writing waits for a notice, so clean pages need no lease while it has none.
bool KernelFile::HasPageLease() const {
  const bool is_mappable = FindMappableHandle() != nullptr;
  return page_lease_.IsHeld(/*is_exclusive=*/is_mappable) || (!is_mappable && !is_shared_);
}

bool KernelFile::NeedsPageLeaseToLower() const {
  return IsExact() && size_.MayBeTooLarge() && is_shared_ && !IsTruncating() &&
         HasHandle([](const MountHandle& handle) { return handle.has_read_pages; }) && !HasPageLease();
}

PageReader::Access KernelFile::GetPageAccess() const {
  if (is_copying_) return PageReader::Access::kNone;
  if (is_handle_lost_) return PageReader::Access::kLost;
  if (!HasLease()) return IsFrozenByOutage() ? PageReader::Access::kUnleased : PageReader::Access::kNone;
  return IsExact() && (!IsRefreshing() || is_growth_delayed_) && HasPageLease() ? PageReader::Access::kLeased
                                                                                : PageReader::Access::kNone;
}

bool KernelFile::IsChanging(ByteRange range) const {
  return IsTruncating() ||
         std::ranges::any_of(changed_pages_, [&](ByteRange changed) { return DoOverlap(changed, range); });
}

void KernelFile::RequestPageLease() {
  if (page_lease_.IsUnused() && !reader_.HasReadsUpTo(granted_read_count_) &&
      !std::exchange(is_use_scheduled_, true)) {
    ScheduleLeaseUse(kMinPageUseTime);
  }
  if ((reader_.IsIdle() && !NeedsPageLeaseToLower()) || !IsExact() || IsTruncating() || HasPageLease() ||
      !page_lease_.MayRequest())
    return;
  const std::shared_ptr<MountHandle> mappable = FindMappableHandle();
  const std::shared_ptr<FileHandle> file = (mappable ? mappable : handles_.back())->file;
  file->AcquirePageLease(mappable != nullptr, [this, self = shared_from_this(), file,
                                               number = page_lease_.BeginRequest(mappable != nullptr)](
                                                  const Result<void>& granted) {
    const bool is_current = number == page_lease_.request_number();
    if (!page_lease_.HandleGrant(number, granted.has_value())) {
      // The next step finds out whether the leader refuses all handles.
      if (!granted && is_current && HasLease()) RecordFailedChange();
      return ScheduleProgress();
    }
    granted_read_count_ = reader_.read_count();
    grant_time_ = GetTime();
    is_use_scheduled_ = false;
    ScheduleLeaseUse(kMaxPageReadTime);
    ScheduleProgress();
    // The recalled writes may not have been announced yet.
    if (is_shared_) RefreshAndThen([] {});
  });
}

void KernelFile::ScheduleLeaseUse(Duration delay) {
  context_.executor.ScheduleAfter(delay, [weak = weak_from_this(), number = page_lease_.request_number()] {
    const std::shared_ptr<KernelFile> self = weak.lock();
    if (!self || number != self->page_lease_.request_number()) return;
    if (self->reader_.read_count() != self->granted_read_count_ &&
        self->GetTime() - self->grant_time_ < kMaxTurnTime) {
      self->granted_read_count_ = self->reader_.read_count();
      self->is_use_scheduled_ = false;
      return self->ScheduleProgress();
    }
    self->WaitForRunningProbes([self, number] {
      if (number == self->page_lease_.request_number()) self->page_lease_.RecordUse();
      self->ScheduleProgress();
    });
  });
}

void KernelFile::HandleRecall(NoticeCallback done) {
  Task drop_pages = [this, self = shared_from_this(), done = std::move(done)]() mutable {
    reader_.DiscardData(kWholeFile);
    DropPages(kWholeFile, [this, done = std::move(done)]() mutable {
      exclusive_generation_ = 0;
      done(/*is_retained=*/false);
    });
  };
  if (!HasPageLease()) return page_lease_.HandleRecall(std::move(drop_pages));
  WaitForRunningProbes([this, drop_pages = std::move(drop_pages)]() mutable {
    page_lease_.HandleRecall(std::move(drop_pages));
  });
}

void KernelFile::OutdatePages() {
  needs_refresh_ = has_outdated_pages_ = true;
  exclusive_generation_ = 0;
  reader_.DiscardData(kWholeFile);
}

void KernelFile::DropPages(ByteRange range, Task done) {
  pages_.Drop(range, [self = shared_from_this(), done = std::move(done)]() mutable {
    if (!self->reader_.IsIdle()) self->ScheduleProgress();
    done();
  });
}

// The write-back of the last page ends at the kernel's size.
void KernelFile::DiscardStoresPastEnd(Task done) {
  FindMappableHandle() ? DropPages({size(), size()}, std::move(done)) : done();
}

void KernelFile::RejectStores(Task done) {
  ++started_rejection_count_;
  DropPages(kWholeFile, [this, done = std::move(done)]() mutable {
    ++ended_rejection_count_;
    done();
  });
}

std::function<bool()> KernelFile::WatchRejections() {
  return [self = shared_from_this(), ended_count = ended_rejection_count_] {
    return self->started_rejection_count_ != ended_count;
  };
}

void KernelFile::HandleNewPages(PageReader::Access access) {
  has_watched_pages_ = watched_page_end_.has_value();
  if (access == PageReader::Access::kLeased) {
    page_generation_ = lease_generation_;
    if (pages_.IsEmpty() && page_lease_.IsHeld(/*is_exclusive=*/true))
      exclusive_generation_ = page_lease_.request_number();
    return ScheduleVersionQuery();
  }
  has_outdated_pages_ = true;
  if (std::exchange(is_drop_scheduled_, true)) return;
  context_.executor.ScheduleAfter(kUnleasedPageLifetime, [self = shared_from_this()] {
    self->is_drop_scheduled_ = false;
    if (!self->handles_.empty()) self->DropPages(kWholeFile, [] {});
  });
}

std::vector<WriteExtent> KernelFile::BeginWriteBack(uint64_t offset, std::string_view data) {
  const uint64_t end = offset + data.size();
  const bool is_page_cleared = pages_.originals().RecordKernelEnd(end);
  std::vector<WriteExtent> changes = pages_.BeginWriteBack(offset, data);
  if (is_page_cleared) DropPages({end, end + 1}, [] {});
  return changes;
}

void KernelFile::EndWriteBack(uint64_t offset, std::string_view data, bool is_stored) {
  if (!pages_.IsDropping({offset, offset + data.size()})) ScheduleVersionQuery();
  pages_.EndWriteBack(offset, data, is_stored);
}

// A write is split at the boundaries of stripe units, so its first or last part can be tiny too.
void KernelFile::RecordFragments(ByteRange range) {
  if (range.begin >= range.end) return;
  for (const uint64_t offset : {range.begin, range.end - 1}) {
    const ByteRange block{AlignDown(offset, kMinStripeUnit),
                          AlignDown(offset, kMinStripeUnit) + kMinStripeUnit};
    const ByteRange part = Intersect(range, block);
    if (part.end - part.begin <= kMaxTinyWriteSize) fragmented_ranges_.Insert(block);
  }
  if (fragmented_ranges_.ranges().size() > kMaxFragmentedRangeCount) fragmented_ranges_.Insert(kWholeFile);
}

void KernelFile::ScheduleVersionQuery() {
  if (exclusive_generation_ == 0 || std::exchange(is_querying_versions_, true)) return;
  context_.executor.Post([self = shared_from_this()] { self->QueryVersionLimits(); });
}

void KernelFile::QueryVersionLimits() {
  const std::shared_ptr<MountHandle> handle = FindMappableHandle();
  const std::vector<ByteRange> ranges = pages_.originals().TakeUnversionedRanges();
  is_querying_versions_ = handle && exclusive_generation_ != 0 && !ranges.empty();
  if (!is_querying_versions_) return;
  handle->file->QueryVersionLimits(
      ranges, {kVersionQueryTimeout},
      [weak = weak_from_this(),
       generation = exclusive_generation_](Result<std::vector<VersionLimit>> limits) {
        const std::shared_ptr<KernelFile> self = weak.lock();
        if (!self) return;
        if (limits && self->HasLease() && self->exclusive_generation_ == generation) {
          for (const VersionLimit& limit : *limits) self->pages_.originals().RecordVersionLimit(limit);
        }
        self->QueryVersionLimits();
      });
}

// The pages of an ended lease are dropped before the next lease reads any.
std::function<bool()> KernelFile::WatchPageLease() {
  return [self = shared_from_this(), generation = page_generation_] {
    return self->HasLease() && self->lease_generation_ == generation;
  };
}

std::function<bool()> KernelFile::WatchPages() {
  if (exclusive_generation_ == 0) return nullptr;
  return [self = shared_from_this(), generation = exclusive_generation_] {
    return self->HasLease() && self->exclusive_generation_ == generation;
  };
}

std::shared_ptr<void> KernelFile::TrackFilledPages(uint64_t offset, std::string_view data) {
  const ByteRange last_page{RoundDownToPage(offset + data.size()), offset + data.size()};
  pages_.originals().RecordWriteBack(offset, data);
  pages_.RecordPages({offset, last_page.end});
  if (last_page.begin == last_page.end) return nullptr;
  pages_.BeginRead(last_page);
  return {nullptr, [weak = weak_from_this(), last_page](void*) {
            const std::shared_ptr<KernelFile> self = weak.lock();
            if (!self) return;
            self->context_.executor.Post([self, last_page] {
              self->pages_.EndRead(last_page, /*data=*/nullptr);
              self->pages_.RecordPages(last_page);
              self->DropPages(last_page, [] {});
            });
          }};
}

void KernelFile::BypassPages(ByteRange range, absl::AnyInvocable<void(Callback<void>)> write,
                             Callback<void> done) {
  const auto changed = changed_pages_.insert(changed_pages_.end(), AlignToPages(range));
  RecordFragments(range);
  reader_.DiscardData(*changed);
  Callback<void> finish = [self = shared_from_this(), changed,
                           done = std::move(done)](const Result<void>& written) mutable {
    self->changed_pages_.erase(changed);
    self->ScheduleProgress();
    done(written);
  };
  DropPages(range,
            [write = std::move(write), finish = std::move(finish)]() mutable { write(std::move(finish)); });
}

}  // namespace fairfs
