// The calls with which a mount changes the kernel's pages and size of an open file. The simulator has a model
// of them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "client/client_core.h"
#include "fuse/kernel_agent.h"
#include "fuse/read_cache.h"
#include "fuse/reply_tracker.h"

namespace fairfs {

class KernelControl {
 public:
  // These three can wait for a page that is locked until the mount answers its read or write-back.
  //
  // Drops the pages of `range` in ascending order, and first writes the dirty ones back.
  virtual void InvalidatePages(FileId file, ByteRange range, Task done) = 0;
  // Raises the size at once, and then waits for the last page.
  virtual void RaiseSize(FileId file, uint64_t size, Task done) = 0;
  // Looks the file up, and returns the kernel's size or a negative errno. If the reply lowers the size, the
  // kernel then waits for the pages past it and clears them. One of `thread_ids` may have a descriptor.
  virtual void ProbeSize(FileId file, std::vector<uint32_t> thread_ids,
                         absl::AnyInvocable<void(int64_t)> done) = 0;

  virtual void SetUnboundedSize(FileId file) = 0;
  // Makes the kernel discard the size in the replies to the lookups and getattrs that it has sent.
  virtual void DiscardAttributeReplies(FileId file) = 0;
  // While `page_end` is present, a lease expiry drops the pages below it and makes the size unbounded, even
  // if the mount is paused.
  virtual void WatchFile(FileId file, std::optional<uint64_t> page_end) = 0;
  // Runs `done` once the write-backs that the kernel has queued have been passed to their handlers.
  virtual void WaitForQueuedWriteBacks(Task done) = 0;

 protected:
  ~KernelControl() = default;
};

// What all files of one mount share.
struct KernelFileContext {
  Executor& executor;
  ClientCore& client;
  KernelControl& kernel;
  MountReadCache& read_cache;  // Shares the kContents leases.
  // Of the files that may have a writable mapping: the running invalidations, and the time of the last sign
  // of one.
  uint64_t mapped_invalidation_count = 0;
  TimePoint mapped_invalidation_time = TimePoint::min();
  uint32_t running_expiry_count = 0;  // The agent has yet to drop the pages and sizes of the ended leases.
  uint32_t background_attempt_count = 0;  // The running steps that take a lease for which nothing waits.
  bool has_mapped_pages = false;          // A page of such a file has been read since the last expiry.
  // The replies that set or read the kernel's size of each file. They can precede its first open.
  absl::flat_hash_map<FileId, std::shared_ptr<ReplyTracker>> size_accesses;

  std::shared_ptr<ReplyTracker> GetSizeAccesses(FileId file) {
    std::shared_ptr<ReplyTracker>& replies = size_accesses[file];
    if (!replies) replies = std::make_shared<ReplyTracker>(executor);
    return replies;
  }
};

}  // namespace fairfs
