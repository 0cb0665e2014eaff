// The bytes that the kernel got for the pages of one file, so that a write-back sends only the changes.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "client/client_core.h"
#include "fuse/range_set.h"

namespace fairfs {

class OriginalPages {
 public:
  explicit OriginalPages(size_t page_size) : page_size_(page_size) {}

  // Records that the kernel's pages from `offset` on hold `data`, and zeros up to `length` bytes.
  void RecordRead(uint64_t offset, std::string_view data, size_t length);
  // Returns the parts of the written-back `data` that differ. A page without a record differs as a whole.
  std::vector<WriteExtent> FindChanges(uint64_t offset, std::string_view data) const;
  // A write-back ends at the kernel's size, and may zero the rest of that page. Returns true if the page had
  // data past `end`. Zeros there are then no changes until the page is read again.
  bool RecordKernelEnd(uint64_t end);
  void RecordWriteBack(uint64_t offset, std::string_view data);

  // Returns the recorded bytes of `range`, which lies in one page.
  std::optional<std::string> FindBytes(ByteRange range) const;

  // Returns the pages that have been read or written back since the last call.
  std::vector<ByteRange> TakeUnversionedRanges();
  // For a query of those ranges, before whose end no other client can have written them.
  void RecordVersionLimit(const VersionLimit& limit);
  // Returns the limit between the recorded bytes of the page at `offset` and all later writes, if it is
  // known.
  std::optional<VersionLimit> FindVersionLimit(uint64_t offset) const;

  // The pages of `range` are clean from `time` on, even if a direct read has pinned them.
  void RecordWriteBackTime(ByteRange range, TimePoint time);
  // Returns the parts of `range` whose write-back has begun at `time` or later, and that are still recorded.
  std::vector<ByteRange> ListWriteBacksSince(TimePoint time, ByteRange range) const;
  // Returns whether a page of `range` may have had such a write-back, and was then read again or forgotten.
  bool MayHaveDroppedPages(TimePoint time, ByteRange range) const;

  // Forgets the pages of `range`, which the kernel has dropped.
  void Forget(ByteRange range);
  // Calls `visit` with the offset and the bytes of each page, for a later RecordRead.
  void VisitPages(absl::FunctionRef<void(uint64_t, const std::string&)> visit) const;
  uint64_t GetByteCount() const { return byte_count_; }

 private:
  struct Page {
    std::optional<TimePoint> write_back_time;  // Of the last one.
    size_t kernel_end = SIZE_MAX;
    std::shared_ptr<const VersionLimit> version_limit;  // May be null.
    std::string bytes;                                  // Without the trailing zeros.
  };

  struct DroppedRange {
    ByteRange range;
    TimePoint write_back_time;
  };

  void StoreBytes(uint64_t page_index, Page& page, std::string_view bytes);
  void RecordDrop(uint64_t page_index, std::optional<TimePoint> write_back_time);

  const size_t page_size_;
  std::map<uint64_t, Page> pages_;           // By index.
  std::deque<DroppedRange> dropped_ranges_;  // The first also covers the discarded ones.
  RangeSet unversioned_;
  uint64_t byte_count_ = 0;
};

// Joins the extents, which are sorted parts of one buffer, across gaps of less than `max_gap` bytes.
std::vector<WriteExtent> JoinExtents(std::span<const WriteExtent> extents, size_t max_gap);

}  // namespace fairfs
