#include "fuse/page_write_back.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "common/backoff.h"
#include "common/concurrent_loop.h"

namespace fairfs {
namespace {

// A write-back with more changed runs than this for each page sends whole pages if that is safe.
constexpr size_t kMaxRunsPerPage = 4;
// Beside another writer, so many runs are sent separately whatever the size of the write-back.
constexpr size_t kMaxSharedRunCount = 32;
constexpr uint64_t kMaxAtomicStoreSize = 16;
// A storage server also refuses a write-back if it has just defragmented the range.
constexpr uint32_t kMaxJoinedAttemptCount = 3;
// One request can have more changed runs than a FileHandle accepts in one call.
constexpr size_t kMaxBatchExtentCount = 1 << 16;
// Each attempt of a late page follows a truncation, a move or a migration of its stripe unit.
constexpr uint32_t kMaxOldLimitAttemptCount = 2;
constexpr uint32_t kMaxLateAttemptCount = 32;
constexpr uint32_t kMaxWholePageAttemptCount = 16;
constexpr size_t kLateConcurrency = 32;  // Of the pages, and of the runs of each.

// Joins those of the sorted `changes` that one store to a mapping may have made.
std::vector<WriteExtent> JoinWords(std::span<const WriteExtent> changes) {
  std::vector<WriteExtent> joined;
  for (const WriteExtent& change : changes) {
    if (joined.empty() || (joined.back().offset + joined.back().data.size() - 1) / kMaxAtomicStoreSize !=
                              change.offset / kMaxAtomicStoreSize) {
      joined.push_back(change);
      continue;
    }
    WriteExtent& last = joined.back();
    last.data = {last.data.data(), change.offset + change.data.size() - last.offset};
  }
  return joined;
}

// Whether a truncation between the two queries has removed all of their range.
bool IsRemovedByTruncation(const VersionLimit& earlier, const VersionLimit& later) {
  if (earlier.generation == later.generation) return false;
  if (earlier.version != Version() && later.version == Version()) return true;  // Its segment is gone.
  return earlier.zero_truncation_count && later.zero_truncation_count > earlier.zero_truncation_count;
}

bool HasError(const Result<void>& result, ErrorCode code) { return !result && result.error().code == code; }

}  // namespace

PageWriteBack::PageWriteBack(std::shared_ptr<KernelFile> file, uint64_t offset, Buffer data)
    : file_(std::move(file)),
      offset_(offset),
      data_(std::move(data)),
      changes_(file_->BeginWriteBack(offset_, data_.view())),
      are_pages_current_(file_->WatchPages()),
      is_lease_held_(file_->WatchPageLease()) {}

void PageWriteBack::Send(std::shared_ptr<FileHandle> handle, LockFilter is_fencing_lock, CallOptions options,
                         Callback<void> done) {
  handle_ = std::move(handle);
  is_fencing_lock_ = std::move(is_fencing_lock);
  options_ = std::move(options);
  done_ = std::move(done);
  SendUnderLease(/*attempt_number=*/1);
}

WriteCondition PageWriteBack::MakeCondition() const {
  return {.keeps_size = true, .is_fencing_lock = is_fencing_lock_, .is_dirty_page = true};
}

// The unchanged bytes of a joined write get a new version, which would refuse the late write-back of another
// mount. So beside another writer, only the runs within a word are joined unless there are many.
std::vector<WriteExtent> PageWriteBack::JoinChanges() const {
  const size_t page_size = getpagesize();
  const size_t max_run_count = kMaxRunsPerPage * DivideRoundingUp(data_.size(), page_size);
  std::vector<WriteExtent> words = JoinWords(changes_);
  if (file_->IsShared() ? words.size() <= std::max(max_run_count, kMaxSharedRunCount)
                        : words.size() == changes_.size() && words.size() <= max_run_count) {
    return words;
  }
  return JoinExtents(changes_, page_size);
}

// The storage servers refuse a write that arrives after the lease has ended and another client has written.
void PageWriteBack::SendUnderLease(uint32_t attempt_number, size_t first_index) {
  if (HasChanges() && !is_lease_held_()) return SendWithoutLease();
  const bool may_join = first_index == 0 && attempt_number <= kMaxJoinedAttemptCount && are_pages_current_ &&
                        are_pages_current_();
  const size_t count = std::min(changes_.size() - first_index, may_join ? SIZE_MAX : kMaxBatchExtentCount);
  const std::vector<WriteExtent> extents =
      may_join ? JoinChanges() : JoinExtents(std::span(changes_).subspan(first_index, count), 0);
  WriteCondition condition = MakeCondition();
  condition.is_cache_current = extents.size() < count ? are_pages_current_ : is_lease_held_;
  handle_->WriteBack(
      extents, std::move(condition), options_, [=, self = shared_from_this()](const Result<void>& written) {
        // The range may only be busy, as with the retry of an earlier write.
        if (HasError(written, ErrorCode::kAlreadyExists)) {
          Executor& executor = self->file_->executor();
          executor.ScheduleAfter(ComputeBackoff(executor, attempt_number - 1, 250us),
                                 [=] { self->SendUnderLease(attempt_number + 1, first_index); });
          return;
        }
        for (const WriteExtent& extent : extents)
          self->file_->RecordFragments({extent.offset, extent.offset + extent.data.size()});
        if (written && first_index + count < self->changes_.size())
          return self->SendUnderLease(attempt_number, first_index + count);
        std::exchange(self->done_, nullptr)(written);
      });
}

void PageWriteBack::SendWithoutLease() {
  std::vector<std::shared_ptr<LatePage>> pages;
  for (WriteExtent change : changes_) {
    while (!change.data.empty()) {
      const uint64_t page_offset = RoundDownToPage(change.offset);
      const size_t length = std::min(change.data.size(), page_offset + getpagesize() - change.offset);
      if (pages.empty() || pages.back()->range.begin < page_offset) {
        pages.push_back(std::make_shared<LatePage>(LatePage{
            .range = Intersect({page_offset, page_offset + getpagesize()}, {offset_, offset_ + data_.size()}),
            .limit = file_->pages().originals().FindVersionLimit(page_offset)}));
      }
      pages.back()->changes.push_back({change.offset, change.data.first(length)});
      change = {change.offset + length, change.data.subspan(length)};
    }
  }
  const auto self = shared_from_this();
  RunConcurrentLoop(
      pages.size(), kLateConcurrency,
      [self, pages](size_t index, Callback<void> done) {
        const std::shared_ptr<LatePage>& page = pages[index];
        std::optional<std::string> original = self->file_->pages().originals().FindBytes(page->range);
        if (!page->limit || !original) return self->ReadStoredBytes(page, std::move(done));
        self->SendWholePage(page, std::move(*original), *page->limit, std::move(done));
      },
      [this, self](Result<void> written) {
        if (written && has_conflict_) {
          written = MakeError(ErrorCode::kIoError,
                              "stores at offset {} of inode {} are discarded, because the file has been "
                              "written there since their lease ended",
                              offset_, file_->attributes().inode);
          spdlog::warn("{}", written.error().message);
        }
        std::exchange(done_, nullptr)(std::move(written));
      });
}

// A tiny write could start a defragmentation, which would refuse the other late pages.
void PageWriteBack::SendWholePage(const std::shared_ptr<LatePage>& page, std::string bytes,
                                  const VersionLimit& limit, Callback<void> done) {
  const auto data = std::make_shared<std::string>(std::move(bytes));
  for (const WriteExtent& change : page->changes)
    std::ranges::copy(change.data, data->data() + (change.offset - page->range.begin));
  SendExtent(
      {page->range.begin, *data}, limit,
      [self = shared_from_this(), page, data, done = std::move(done)](const Result<void>& written) mutable {
        if (HasError(written, ErrorCode::kAlreadyExists)) page->may_join = false;
        if (HasError(written, ErrorCode::kAlreadyExists) || HasError(written, ErrorCode::kStaleGeneration))
          return self->ReadStoredBytes(page, std::move(done));
        done(written);
      });
}

void PageWriteBack::ReadStoredBytes(const std::shared_ptr<LatePage>& page, Callback<void> done) {
  const std::shared_ptr<MountHandle> reader = file_->FindMappableHandle();
  if (!reader || ++page->attempt_count > kMaxLateAttemptCount) {
    return done(MakeError(ErrorCode::kIoError, "cannot compare the stores at offset {} with the file",
                          page->range.begin));
  }
  reader->file->QueryVersionLimits(
      {&page->range, 1}, options_,
      [self = shared_from_this(), page, reader,
       done = std::move(done)](Result<std::vector<VersionLimit>> limits) mutable {
        if (!limits) return done(ForwardError(limits));
        const auto stored = std::make_shared<std::string>(page->range.end - page->range.begin, '\0');
        reader->file->Prefetch(page->range.begin, *stored, self->options_,
                               [self, page, stored, limit = limits->front(),
                                done = std::move(done)](Result<size_t> size) mutable {
                                 if (!size) return done(ForwardError(size));
                                 stored->resize(*size);
                                 self->SendUnchangedRuns(page, limit, *stored, std::move(done));
                               });
      });
}

bool PageWriteBack::IsPageUnchanged(const LatePage& page, std::string_view original,
                                    std::string_view stored) const {
  if (stored.size() != original.size()) return false;
  const std::string_view written = data_.view().substr(page.range.begin - offset_);
  for (size_t index = 0; index < stored.size(); ++index) {
    if (stored[index] != original[index] && stored[index] != written[index]) return false;
  }
  return true;
}

void PageWriteBack::SendUnchangedRuns(const std::shared_ptr<LatePage>& page, VersionLimit limit,
                                      std::string_view stored, Callback<void> done) {
  if (page->limit && IsRemovedByTruncation(*page->limit, limit)) {
    has_conflict_ |= !stored.empty();
    return done({});
  }
  const std::optional<std::string> original = file_->pages().originals().FindBytes(page->range);
  const bool is_unchanged = original && IsPageUnchanged(*page, *original, stored);
  // Versions are comparable across a truncation, whose holes `stored` shows.
  const bool uses_old_limit = page->limit && page->attempt_count <= kMaxOldLimitAttemptCount &&
                              (page->limit->group == limit.group || page->limit->version == Version()) &&
                              !(is_unchanged && file_->MayBeDefragmented(page->range));
  if (uses_old_limit) limit.version = std::min(limit.version, page->limit->version);
  if (is_unchanged && (uses_old_limit ? page->may_join : page->attempt_count <= kMaxWholePageAttemptCount))
    return SendWholePage(page, std::string(stored), limit, std::move(done));
  std::vector<WriteExtent> runs;
  for (const WriteExtent& change : std::exchange(page->changes, {})) {
    const size_t position = change.offset - page->range.begin;
    const std::string_view present = stored.substr(std::min(position, stored.size()), change.data.size());
    // An earlier attempt has stored it, or it lies past the end of the file.
    if (std::ranges::equal(present, change.data.first(present.size()))) continue;
    if (original && original->compare(position, present.size(), present) == 0) {
      runs.push_back({change.offset, change.data.first(present.size())});
    } else {
      has_conflict_ = true;
    }
  }
  const auto self = shared_from_this();
  RunConcurrentLoop(
      runs.size(), kLateConcurrency,
      [self, page, runs, limit](size_t index, Callback<void> sent) {
        self->SendExtent(
            runs[index], limit,
            [self, page, run = runs[index], sent = std::move(sent)](Result<void> written) mutable {
              if (HasError(written, ErrorCode::kStaleGeneration)) {
                page->changes.push_back(run);
              } else if (HasError(written, ErrorCode::kAlreadyExists)) {
                self->has_conflict_ = true;
              } else {
                return sent(std::move(written));
              }
              sent({});
            });
      },
      [self, page, done = std::move(done)](const Result<void>& written) mutable {
        page->may_join = false;
        written && !page->changes.empty() ? self->ReadStoredBytes(page, std::move(done)) : done(written);
      });
}

void PageWriteBack::SendExtent(const WriteExtent& extent, const VersionLimit& limit, Callback<void> done) {
  WriteCondition condition = MakeCondition();
  condition.version_limit = limit;
  handle_->WriteBack({&extent, 1}, std::move(condition), options_, std::move(done));
}

}  // namespace fairfs
