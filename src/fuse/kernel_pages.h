// Which pages of one file the kernel may have, and how they are dropped.
#pragma once

#include <list>

#include "common/lifetime.h"
#include "fuse/kernel_control.h"
#include "fuse/original_pages.h"
#include "fuse/range_set.h"

namespace fairfs {

uint64_t RoundDownToPage(uint64_t offset);
// Returns the pages that contain a byte of `range`.
ByteRange AlignToPages(ByteRange range);

class KernelPages {
 public:
  KernelPages(KernelFileContext& context, FileId file);

  bool IsEmpty() const { return present_.IsEmpty(); }
  uint64_t GetByteCount() const { return present_.GetByteCount(); }
  // Returns a range with `byte_count` bytes of pages, or fewer at the end. Successive calls go round the
  // file.
  ByteRange SelectEvictedRange(uint64_t byte_count);
  bool MayHavePages(ByteRange range) const { return present_.Overlaps(range); }
  // Whether the pages can become dirty. That must start while there are none.
  void SetMappable(bool is_mappable) { is_mappable_ = is_mappable; }
  // For pages that no read of this process has filled.
  void RecordPages(ByteRange range) { present_.Insert(AlignToPages(range)); }

  // The pages of a read are empty, and locked until its reply. `data` is null after a failure.
  void BeginRead(ByteRange range);
  void EndRead(ByteRange range, const Buffer* data);

  // Runs `done` once the pages of `range` are gone and their stores are written back; at once if there are
  // none. It waits for no read, and the caller must answer none in `range` meanwhile.
  void Drop(ByteRange range, Task done);
  bool IsDropping(ByteRange range = kWholeFile) const;

  // Returns the parts of the written-back `data` that a program has changed.
  std::vector<WriteExtent> BeginWriteBack(uint64_t offset, std::string_view data);
  void EndWriteBack(uint64_t offset, std::string_view data, bool is_stored);

  OriginalPages& originals() { return originals_; }

 private:
  struct PendingDrop {
    ByteRange range;
    Task done;
    std::list<std::shared_ptr<ByteRange>> invalidations;  // The running ones that no read can block.
    bool has_queued_write_backs = true;
    bool is_parallel = false;
  };

  // Invalidates the pages of `range` that lie between the waiting reads.
  void Invalidate(const std::shared_ptr<PendingDrop>& drop, ByteRange range);
  std::vector<ByteRange> ListPresentRuns(ByteRange range) const;
  // Each part has `part_bytes` of present pages.
  void InvalidateInParts(const std::shared_ptr<PendingDrop>& drop, uint64_t part_bytes);
  // Adds invalidations for equal parts of the pages, because each writes one page back at a time.
  void Parallelize(const std::shared_ptr<PendingDrop>& drop);
  void HandleInvalidationEnd(const std::shared_ptr<PendingDrop>& drop);
  void FinishDrops();

  KernelFileContext& context_;
  const FileId file_;
  bool is_mappable_ = false;
  RangeSet present_;
  uint64_t eviction_offset_ = 0;
  std::list<ByteRange> reads_;
  std::list<ByteRange> write_backs_;
  std::list<std::shared_ptr<PendingDrop>> drops_;
  OriginalPages originals_;
  Lifetime lifetime_;
};

}  // namespace fairfs
