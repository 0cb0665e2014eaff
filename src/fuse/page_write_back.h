// Stores the changed bytes of written-back pages, but never over a later write. See docs/caching.md.
//
// While the lease of the pages lasts, no other client writes. After that, each run of changed bytes is stored
// only if the file has had no write there since the page's VersionLimit, and still has the original bytes.
// A page that has no usable limit gets only the second check. So does one in which no byte has changed, if
// this mount's own writes may have caused a defragmentation, which also raises the version.
#pragma once

#include "fuse/kernel_file.h"

namespace fairfs {

class PageWriteBack final : public std::enable_shared_from_this<PageWriteBack> {
 public:
  // Create it when the kernel's request arrives. End must follow.
  PageWriteBack(std::shared_ptr<KernelFile> file, uint64_t offset, Buffer data);

  bool HasChanges() const { return !changes_.empty(); }
  // Never extends the file. Gives kIoError, having stored the other runs, if a later write has changed one.
  // It may be repeated with another `handle` after a failure. See WriteCondition for `is_fencing_lock`.
  void Send(std::shared_ptr<FileHandle> handle, LockFilter is_fencing_lock, CallOptions options,
            Callback<void> done);
  // Call after the reply to the kernel.
  void End(bool is_stored) { file_->EndWriteBack(offset_, data_.view(), is_stored); }

 private:
  struct LatePage {
    ByteRange range;                    // The page's part of `data_`.
    std::vector<WriteExtent> changes;   // Those that have been neither stored nor refused.
    std::optional<VersionLimit> limit;  // From the time of the lease.
    bool may_join = true;               // With `limit`.
    uint32_t attempt_count = 0;
  };

  WriteCondition MakeCondition() const;
  // Returns extents that cover `changes_`, and can include unchanged bytes.
  std::vector<WriteExtent> JoinChanges() const;
  void SendUnderLease(uint32_t attempt_number, size_t first_index = 0);
  void SendWithoutLease();
  // Sends `bytes`, which are the file's data in the range of `page`, with its changes as one write.
  void SendWholePage(const std::shared_ptr<LatePage>& page, std::string bytes, const VersionLimit& limit,
                     Callback<void> done);
  void ReadStoredBytes(const std::shared_ptr<LatePage>& page, Callback<void> done);
  // `stored` is the file's data in the range of `page`, and was read after the query of `limit`.
  void SendUnchangedRuns(const std::shared_ptr<LatePage>& page, VersionLimit limit, std::string_view stored,
                         Callback<void> done);
  // Whether each byte of `stored` is the original one, or one that an earlier attempt has written.
  bool IsPageUnchanged(const LatePage& page, std::string_view original, std::string_view stored) const;
  void SendExtent(const WriteExtent& extent, const VersionLimit& limit, Callback<void> done);

  const std::shared_ptr<KernelFile> file_;
  const uint64_t offset_;
  const Buffer data_;
  const std::vector<WriteExtent> changes_;         // Parts of `data_`.
  const std::function<bool()> are_pages_current_;  // May be null.
  const std::function<bool()> is_lease_held_;

  // Of the running Send.
  std::shared_ptr<FileHandle> handle_;
  LockFilter is_fencing_lock_;
  CallOptions options_;
  Callback<void> done_;
  bool has_conflict_ = false;
};

}  // namespace fairfs
