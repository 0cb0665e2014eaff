// Knows which replies the kernel may not have applied yet, among those that it applies under an inode's lock.
//
// The kernel applies a reply in the thread that waited for it, whenever that thread next runs. The replies to
// setattr, link, create and mknod then set the file's size, whatever has happened since. Each of these proves
// that such a reply has been applied: another request of its thread, a request whose sender holds the same
// lock, and the return of a notification that takes the lock.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "common/executor.h"

namespace fairfs {

inline constexpr std::string_view kCapabilityAttribute = "security.capability";

// It sees the bytes of the FUSE protocol, and performs no I/O. All ids of files are node ids.
class InodeLockTracker {
 public:
  // `wait_for_lock` must run WaitForInodeLock for its node, and then its task.
  explicit InodeLockTracker(std::function<void(uint64_t, Task)> wait_for_lock)
      : wait_for_lock_(std::move(wait_for_lock)) {}

  // For each request, before its handler runs, and for each reply.
  void RecordRequest(std::string_view request);
  void RecordReply(uint64_t unique, int error, std::string_view body);
  // For any other reply that the thread applies under the exclusive lock of `file`. Zero is an unknown
  // thread.
  void RecordLockedReply(uint64_t file, uint32_t thread_id) { AddReply(file, {file, thread_id}); }

  bool HasUnappliedReply(uint64_t file) const { return locks_by_file_.contains(file); }
  // Runs `done` at a time when HasUnappliedReply is false, at once if it is now. This waits for no setattr,
  // write, fsync, allocation or copy of the file. It can wait for a lock's holder whose request is a getattr,
  // a lookup, an unlink or a rename, or who needs a page that is being read.
  void WaitUntilApplied(uint64_t file, Task done);

  // True from the request for a truncation, or for the removal of kCapabilityAttribute that precedes one,
  // until its reply is known to be applied.
  bool MayBeTruncating(uint64_t file) const;

  // The kernel decrements the link count of `file` after the removal of a name. Hold the result until the
  // reply, and call it directly before a successful one.
  std::function<void()> BeginLinkRemoval(uint64_t file, uint32_t thread_id);
  bool HasUnappliedLinkRemoval(uint64_t file) const;
  // Also true during the request.
  bool MayDecrementLinkCount(uint64_t file) const {
    return removal_counts_->contains(file) || HasUnappliedLinkRemoval(file);
  }

 private:
  struct Reply {
    uint64_t file = 0;
    uint32_t thread_id = 0;
    bool is_link_removal = false;
    bool is_truncation = false;
    uint64_t created_handle = 0;  // Of a create. Its flush shows that the call has returned.
    uint64_t number = 0;
    std::vector<Task> waiters;
  };

  struct Request {
    uint64_t lock = 0;
    uint32_t thread_id = 0;
    bool is_creation = false;  // `lock` is the directory, and the reply names the file.
    bool is_truncation = false;
  };

  void AddReply(uint64_t lock, Reply reply);
  void RemoveReply(uint64_t lock);
  void RecordFlush(uint64_t file, uint64_t handle);

  const std::function<void(uint64_t, Task)> wait_for_lock_;
  absl::flat_hash_map<uint64_t, Request> requests_;  // By unique id.
  absl::flat_hash_map<uint64_t, Reply> replies_;     // By the node whose lock their threads may hold.
  absl::flat_hash_map<uint64_t, absl::flat_hash_set<uint64_t>> locks_by_file_;
  absl::flat_hash_map<uint32_t, uint64_t> locks_by_thread_;
  absl::flat_hash_set<uint64_t> truncated_files_;  // Of the running requests.
  // Of the running requests, by file. Those may outlive this object.
  const std::shared_ptr<absl::flat_hash_map<uint64_t, size_t>> removal_counts_ =
      std::make_shared<absl::flat_hash_map<uint64_t, size_t>>();
  uint64_t reply_count_ = 0;
};

}  // namespace fairfs
