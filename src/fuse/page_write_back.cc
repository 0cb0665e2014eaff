#include "fuse/page_write_back.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "common/backoff.h"
#include "common/concurrent_loop.h"

namespace fairfs {
namespace {

// A write-back with more changed runs than this for each page sends whole pages if that is safe.
constexpr size_t kMaxRunsPerPage = 4;
constexpr uint64_t kMaxAtomicStoreSize = 16;
// A storage server also refuses a write-back if it has just defragmented the range.
constexpr uint32_t kMaxJoinedAttemptCount = 3;
// One request can have more changed runs than a FileHandle accepts in one call.
constexpr size_t kMaxBatchExtentCount = 1 << 16;
// Each attempt of a late page follows a truncation, a move or a migration of its stripe unit.
constexpr uint32_t kMaxOldLimitAttemptCount = 2;
constexpr uint32_t kMaxLateAttemptCount = 32;
constexpr size_t kLateConcurrency = 32;  // Of the pages, and of the runs of each.

// Whether one store to a mapping may have made two of the sorted `changes`.
bool SplitsWord(std::span<const WriteExtent> changes) {
  return std::ranges::adjacent_find(changes, [](const WriteExtent& first, const WriteExtent& second) {
           return (first.offset + first.data.size() - 1) / kMaxAtomicStoreSize ==
                  second.offset / kMaxAtomicStoreSize;
         }) != changes.end();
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

// The storage servers refuse a write that arrives after the lease has ended and another client has written.
void PageWriteBack::SendUnderLease(uint32_t attempt_number, size_t first_index) {
  if (HasChanges() && !is_lease_held_()) return SendWithoutLease();
  const size_t page_size = getpagesize();
  const bool is_joined =
      first_index == 0 && attempt_number <= kMaxJoinedAttemptCount && are_pages_current_ &&
      are_pages_current_() &&
      (changes_.size() > kMaxRunsPerPage * DivideRoundingUp(data_.size(), page_size) || SplitsWord(changes_));
  const size_t count = std::min(changes_.size() - first_index, is_joined ? SIZE_MAX : kMaxBatchExtentCount);
  WriteCondition condition = MakeCondition();
  condition.is_cache_current = is_joined ? are_pages_current_ : is_lease_held_;
  handle_->WriteBack(
      JoinExtents(std::span(changes_).subspan(first_index, count), is_joined ? page_size : 0),
      std::move(condition), options_, [=, self = shared_from_this()](const Result<void>& written) {
        // The range may only be busy, as with the retry of an earlier write.
        if (HasError(written, ErrorCode::kAlreadyExists)) {
          Executor& executor = self->file_->executor();
          executor.ScheduleAfter(ComputeBackoff(executor, attempt_number - 1, 250us),
                                 [=] { self->SendUnderLease(attempt_number + 1, first_index); });
          return;
        }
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
            .range = {change.offset}, .limit = file_->pages().originals().FindVersionLimit(page_offset)}));
      }
      pages.back()->changes.push_back({change.offset, change.data.first(length)});
      change = {change.offset + length, change.data.subspan(length)};
      pages.back()->range.end = change.offset;
    }
  }
  const auto self = shared_from_this();
  RunConcurrentLoop(
      pages.size(), kLateConcurrency,
      [self, pages](size_t index, Callback<void> done) {
        const std::shared_ptr<LatePage>& page = pages[index];
        page->limit ? self->SendJoinedPage(page, *page->limit, std::move(done))
                    : self->ReadStoredBytes(page, std::move(done));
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

void PageWriteBack::SendJoinedPage(const std::shared_ptr<LatePage>& page, const VersionLimit& limit,
                                   Callback<void> done) {
  page->may_join = false;
  SendExtent(
      JoinExtents(page->changes, getpagesize()).front(), limit,
      [self = shared_from_this(), page, done = std::move(done)](const Result<void>& written) mutable {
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
  if (page->attempt_count > kMaxOldLimitAttemptCount) page->limit.reset();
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

void PageWriteBack::SendUnchangedRuns(const std::shared_ptr<LatePage>& page, VersionLimit limit,
                                      std::string_view stored, Callback<void> done) {
  const std::optional<std::string> original = file_->pages().originals().FindBytes(page->range);
  if (page->may_join && original == stored) return SendJoinedPage(page, limit, std::move(done));
  // Versions are comparable across a truncation, whose holes `stored` shows.
  if (page->limit && (page->limit->group == limit.group || page->limit->version == Version()))
    limit.version = std::min(limit.version, page->limit->version);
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
