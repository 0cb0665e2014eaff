#include "fuse/inherited_locks.h"

#include <fcntl.h>
#include <linux/fuse.h>

#include "fuse/process_inspector.h"
#include "fuse/request_gate.h"

namespace fairfs {
namespace {

// A change through a descriptor counts for its opener, so only the open matters.
bool IsChangeByCaller(std::string_view request) {
  const std::string_view argument = request.substr(sizeof(fuse_in_header));
  switch (ReadFuseStruct<fuse_in_header>(request).opcode) {
    case FUSE_OPEN:
      return (ReadFuseStruct<fuse_open_in>(argument).flags & O_ACCMODE) != O_RDONLY;
    case FUSE_SETATTR: {
      const uint32_t fields = ReadFuseStruct<fuse_setattr_in>(argument).valid;
      return fields != 0 && (fields & FATTR_FH) == 0;
    }
    case FUSE_CREATE:
    case FUSE_MKNOD:
    case FUSE_MKDIR:
    case FUSE_SYMLINK:
    case FUSE_LINK:
    case FUSE_UNLINK:
    case FUSE_RMDIR:
    case FUSE_RENAME:
    case FUSE_RENAME2:
    case FUSE_SETXATTR:
      return true;
    case FUSE_REMOVEXATTR:
      return !argument.starts_with("security.");  // The kernel sends that before a write.
    default:
      return false;
  }
}

// Omits the thread's own process, which may act for several users, as a file server does.
std::set<uint32_t> ListAncestors(uint32_t thread_id) {
  std::set<uint32_t> process_ids;
  for (uint32_t id = ReadProcessStatus(thread_id).parent_id; id != 0 && process_ids.insert(id).second;)
    id = ReadProcessStatus(id).parent_id;
  return process_ids;
}

}  // namespace

void InheritedLocks::RecordHolder(const MountHandle& handle) {
  holders_.try_emplace(handle.number, handle.weak_from_this());
  if (holders_.size() > erasure_threshold_) ErasePastHolders();
}

void InheritedLocks::ErasePastHolders() {
  std::erase_if(holders_, [](const auto& entry) {
    const std::shared_ptr<const MountHandle> handle = entry.second.lock();
    return !handle || !handle->file->HasLock([](const FileLock&) { return true; });
  });
  erasure_threshold_ = 2 * holders_.size();
}

void InheritedLocks::RecordRequest(std::string_view request) {
  if (holders_.empty() || !IsChangeByCaller(request)) return;
  ErasePastHolders();
  const auto header = ReadFuseStruct<fuse_in_header>(request);
  std::optional<std::set<uint32_t>> ancestor_ids;
  for (const auto& [number, weak_handle] : holders_) {
    const std::shared_ptr<const MountHandle> handle = weak_handle.lock();
    if (handle->opener.second == header.uid || handle->file->GetDependentUids().contains(header.uid))
      continue;
    if (!ancestor_ids) ancestor_ids = ListAncestors(header.pid);
    // For a shell's `flock 9`, the shell opens the file, and a child sets the lock and exits.
    if (ancestor_ids->contains(handle->opener.first) ||
        handle->file->HasLock([&](const FileLock& lock) { return ancestor_ids->contains(lock.pid); }))
      handle->file->AddDependentUid(header.uid);
  }
}

}  // namespace fairfs
