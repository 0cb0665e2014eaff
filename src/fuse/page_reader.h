// Serves the reads with which the kernel fills the page cache of one file.
#pragma once

#include <list>

#include "fuse/kernel_pages.h"
#include "fuse/kernel_size.h"
#include "fuse/mount_handle.h"

namespace fairfs {

class PageReader {
 public:
  enum class Access : uint8_t {
    kNone,
    kLeased,    // The size is known, and no other client writes.
    kUnleased,  // The cluster has no leader, so only whole pages may be read.
    kLost,      // The leader refuses the file's handles, so there will be no lease.
  };

  class Observer {
   public:
    virtual Access GetPageAccess() const = 0;
    // Whether this mount is changing bytes of `range`.
    virtual bool IsChanging(ByteRange range) const = 0;
    // A read has ended before the known size.
    virtual void HandleShortFile() = 0;
    // Precedes each successful reply.
    virtual void HandleNewPages(Access access) = 0;
    virtual void HandleReadProgress() = 0;

   protected:
    ~Observer() = default;
  };

  PageReader(KernelFileContext& context, Observer& observer, KernelPages& pages, KernelSize& size)
      : context_(context), observer_(observer), pages_(pages), size_(size) {}

  // `done` must send the reply. ContinueReads must follow.
  void AddRead(MountHandle& handle, uint32_t thread_id, ByteRange range, const CallOptions& options,
               Callback<Buffer> done);
  // Fetches and answers as far as the present state permits.
  void ContinueReads();
  // The data that has been fetched for `range` may be out of date.
  void DiscardData(ByteRange range);

  bool IsIdle() const { return reads_.empty(); }
  uint64_t read_count() const { return read_count_; }
  // Whether one of the first `read_count` reads is unanswered, and does not wait for a local change.
  bool HasReadsUpTo(uint64_t read_count) const;
  // Whether each read that reaches the last page has its data.
  bool AreLastReadsFetched() const;
  // Returns the thread of the last unanswered read, or zero.
  uint32_t GetLastThreadId() const { return reads_.empty() ? 0 : reads_.back()->thread_id; }

 private:
  struct Read {
    MountHandle& handle;
    uint32_t thread_id = 0;
    ByteRange range;
    CallOptions options;
    Callback<Buffer> done;  // Null once it has run.
    uint64_t number = 0;
    bool is_busy = false;  // A fetch or a change of the size is running.
    bool has_applied_size = false;
    std::optional<TimePoint> delay_start_time;
    // Of the last fetch.
    Access access = Access::kNone;  // kNone if its data may be out of date.
    uint64_t end = 0;
    Buffer data;
    bool is_fetched = false;
  };

  void ContinueRead(const std::shared_ptr<Read>& read);
  uint64_t GetFetchEnd(const Read& read, Access access) const;
  void Fetch(const std::shared_ptr<Read>& read, Access access);
  // For a read that reaches the last page, which is right only if the kernel has the exact size.
  void AnswerLastRead(const std::shared_ptr<Read>& read);
  // Continues `read` after a short delay. Returns false once it has been delayed for too long.
  bool TryDelay(const std::shared_ptr<Read>& read);
  void Finish(const std::shared_ptr<Read>& read, Result<Buffer> data);

  KernelFileContext& context_;
  Observer& observer_;
  KernelPages& pages_;
  KernelSize& size_;
  std::list<std::shared_ptr<Read>> reads_;
  uint64_t read_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace fairfs
