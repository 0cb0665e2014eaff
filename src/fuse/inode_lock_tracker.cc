#include "fuse/inode_lock_tracker.h"

#include <linux/fuse.h>

#include <algorithm>

#include "fuse/request_gate.h"

namespace fairfs {
namespace {

// A thread may exit after its reply. Above this count, each new reply makes the tracker check another.
constexpr size_t kMaxUncheckedReplyCount = 4096;

// Returns the nodes whose locks the sender of `request` is known to hold.
std::vector<uint64_t> ListHeldLocks(std::string_view request) {
  const auto header = ReadFuseStruct<fuse_in_header>(request);
  const std::string_view argument = request.substr(sizeof(header));
  switch (header.opcode) {
    case FUSE_WRITE:
      if ((ReadFuseStruct<fuse_write_in>(argument).write_flags & FUSE_WRITE_CACHE) != 0) return {};
      return {header.nodeid};
    case FUSE_FALLOCATE:
      if (ReadFuseStruct<fuse_fallocate_in>(argument).mode != 0) return {};
      return {header.nodeid};
    case FUSE_SETATTR:
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
    case FUSE_FSYNC:
    case FUSE_CREATE:
    case FUSE_MKNOD:
    case FUSE_MKDIR:
    case FUSE_SYMLINK:
    case FUSE_UNLINK:
    case FUSE_RMDIR:
      return {header.nodeid};
    case FUSE_LINK:
      return {header.nodeid, ReadFuseStruct<fuse_link_in>(argument).oldnodeid};
    case FUSE_RENAME:
    case FUSE_RENAME2:
      return {header.nodeid, ReadFuseStruct<fuse_rename_in>(argument).newdir};
    case FUSE_COPY_FILE_RANGE:
      return {ReadFuseStruct<fuse_copy_file_range_in>(argument).nodeid_out};
    default:
      return {};
  }
}

bool IsPartOfTruncation(std::string_view request) {
  const auto header = ReadFuseStruct<fuse_in_header>(request);
  const std::string_view argument = request.substr(sizeof(header));
  if (header.opcode == FUSE_REMOVEXATTR)
    return argument.substr(0, argument.find('\0')) == kCapabilityAttribute;
  return header.opcode == FUSE_SETATTR && (ReadFuseStruct<fuse_setattr_in>(argument).valid & FATTR_SIZE) != 0;
}

}  // namespace

void InodeLockTracker::RecordRequest(std::string_view request) {
  const auto header = ReadFuseStruct<fuse_in_header>(request);
  // The kernel sends these in the background, so a later call of their thread may have overtaken them.
  const bool may_be_delayed = header.opcode == FUSE_READ || header.opcode == FUSE_WRITE ||
                              header.opcode == FUSE_RELEASE || header.opcode == FUSE_RELEASEDIR;
  if (const auto own = locks_by_thread_.find(header.pid); own != locks_by_thread_.end() && !may_be_delayed)
    RemoveReply(own->second);
  const std::vector<uint64_t> locks = ListHeldLocks(request);
  for (const uint64_t lock : locks) RemoveReply(lock);
  if (header.opcode == FUSE_FLUSH)
    RecordFlush(header.nodeid, ReadFuseStruct<fuse_flush_in>(request, sizeof(header)).fh);
  const bool is_creation = header.opcode == FUSE_CREATE || header.opcode == FUSE_MKNOD;
  const bool is_truncation = IsPartOfTruncation(request);
  if (is_truncation) truncated_files_.insert(header.nodeid);
  if (is_creation || is_truncation || header.opcode == FUSE_SETATTR || header.opcode == FUSE_LINK)
    requests_[header.unique] = {locks.back(), header.pid, is_creation, is_truncation};
}

void InodeLockTracker::RecordReply(uint64_t unique, int error, std::string_view body) {
  const auto entry = requests_.extract(unique);
  if (!entry) return;
  const Request& request = entry.mapped();
  if (request.is_truncation) {
    truncated_files_.erase(request.lock);
    return AddReply(request.lock,
                    {.file = request.lock, .thread_id = request.thread_id, .is_truncation = true});
  }
  if (error != 0) return;
  Reply reply{request.is_creation ? ReadFuseStruct<fuse_entry_out>(body).nodeid : request.lock,
              request.thread_id};
  if (request.is_creation && body.size() >= sizeof(fuse_entry_out) + sizeof(fuse_open_out))
    reply.created_handle = ReadFuseStruct<fuse_open_out>(body, sizeof(fuse_entry_out)).fh;
  AddReply(request.lock, std::move(reply));
}

void InodeLockTracker::RecordFlush(uint64_t file, uint64_t handle) {
  const auto locks = locks_by_file_.find(file);
  if (locks == locks_by_file_.end() || handle == 0) return;
  const auto lock = std::ranges::find(locks->second, handle,
                                      [this](uint64_t node) { return replies_.at(node).created_handle; });
  if (lock != locks->second.end()) RemoveReply(*lock);
}

void InodeLockTracker::AddReply(uint64_t lock, Reply reply) {
  // The thread of an earlier reply has released the lock, but its waiters must not run before this reply.
  if (const auto earlier = replies_.find(lock); earlier != replies_.end()) {
    std::vector<Task> waiters = std::exchange(earlier->second.waiters, {});
    const uint64_t file = earlier->second.file;
    RemoveReply(lock);
    AddReply(lock, std::move(reply));
    for (Task& waiter : waiters) WaitUntilApplied(file, std::move(waiter));
    return;
  }
  if (replies_.size() >= kMaxUncheckedReplyCount) WaitUntilApplied(replies_.begin()->second.file, [] {});
  reply.number = ++reply_count_;
  locks_by_file_[reply.file].insert(lock);
  if (reply.thread_id != 0) locks_by_thread_[reply.thread_id] = lock;
  replies_.emplace(lock, std::move(reply));
}

void InodeLockTracker::RemoveReply(uint64_t lock) {
  auto entry = replies_.extract(lock);
  if (!entry) return;
  Reply& reply = entry.mapped();
  if (const auto own = locks_by_thread_.find(reply.thread_id);
      own != locks_by_thread_.end() && own->second == lock)
    locks_by_thread_.erase(own);
  const auto locks = locks_by_file_.find(reply.file);
  locks->second.erase(lock);
  if (locks->second.empty()) locks_by_file_.erase(locks);
  for (Task& waiter : reply.waiters) WaitUntilApplied(reply.file, std::move(waiter));
}

void InodeLockTracker::WaitUntilApplied(uint64_t file, Task done) {
  const auto locks = locks_by_file_.find(file);
  if (locks == locks_by_file_.end()) return done();
  const uint64_t lock = *locks->second.begin();
  Reply& reply = replies_.at(lock);
  reply.waiters.push_back(std::move(done));
  if (reply.waiters.size() > 1) return;
  wait_for_lock_(lock, [this, lock, number = reply.number] {
    if (const auto entry = replies_.find(lock); entry != replies_.end() && entry->second.number == number)
      RemoveReply(lock);
  });
}

std::function<void()> InodeLockTracker::BeginLinkRemoval(uint64_t file, uint32_t thread_id) {
  ++(*removal_counts_)[file];
  const std::shared_ptr<void> request(nullptr, [counts = removal_counts_, file](void*) {
    if (--counts->at(file) == 0) counts->erase(file);
  });
  return [this, file, thread_id, request] { AddReply(file, {file, thread_id, /*is_link_removal=*/true}); };
}

bool InodeLockTracker::MayBeTruncating(uint64_t file) const {
  const auto entry = replies_.find(file);
  return truncated_files_.contains(file) || (entry != replies_.end() && entry->second.is_truncation);
}

bool InodeLockTracker::HasUnappliedLinkRemoval(uint64_t file) const {
  const auto entry = replies_.find(file);
  return entry != replies_.end() && entry->second.is_link_removal;
}

}  // namespace fairfs
