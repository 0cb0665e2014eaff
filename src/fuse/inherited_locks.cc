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

std::set<uint32_t> ListAncestors(const ProcessStatus& status) {
  std::set<uint32_t> process_ids;
  for (uint32_t id = status.parent_id; id != 0 && process_ids.insert(id).second;)
    id = ReadProcessStatus(id).parent_id;
  return process_ids;
}

// A process that keeps root as its real uid may act for several users, as a file server does.
bool DependsOnOwnLocks(const ProcessStatus& status) { return status.real_uid != 0; }

// For a shell's `flock 9`, the shell opens the file, and a child sets the lock and exits.
bool IsHeldByAny(const MountHandle& holder, const std::set<uint32_t>& process_ids) {
  return process_ids.contains(holder.opener.first) ||
         holder.file->HasLock([&](const FileLock& lock) { return process_ids.contains(lock.pid); });
}

bool IsCovered(const MountHandle& holder, uint32_t uid) {
  return holder.opener.second == uid || holder.file->GetDependentUids().contains(uid);
}

}  // namespace

void InheritedLocks::AddEarlierOpeners(const MountHandle& holder,
                                       const std::vector<std::shared_ptr<MountHandle>>& open_handles) {
  for (const std::shared_ptr<MountHandle>& handle : open_handles) {
    const uint32_t process_id = handle->opener_process_id;
    if (process_id == 0 || handle->is_released || IsCovered(holder, handle->opener.second)) continue;
    if (!handle->opener_ancestor_ids)
      handle->opener_ancestor_ids = ListAncestors(ReadProcessStatus(process_id));
    if (IsHeldByAny(holder, *handle->opener_ancestor_ids) ||
        (IsHeldByAny(holder, {process_id}) && DependsOnOwnLocks(ReadProcessStatus(process_id))))
      holder.file->AddDependentUid(handle->opener.second);
  }
}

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
  std::optional<std::set<uint32_t>> process_ids;
  for (const auto& [number, weak_handle] : holders_) {
    const std::shared_ptr<const MountHandle> handle = weak_handle.lock();
    if (IsCovered(*handle, header.uid)) continue;
    if (!process_ids) {
      const ProcessStatus status = ReadProcessStatus(header.pid);
      process_ids = ListAncestors(status);
      if (DependsOnOwnLocks(status)) process_ids->insert(status.process_id);
    }
    if (IsHeldByAny(*handle, *process_ids)) handle->file->AddDependentUid(header.uid);
  }
}

}  // namespace fairfs
