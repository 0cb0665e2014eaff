#include "fuse/caller_credentials.h"

#include <sys/stat.h>

#include <sstream>

#include "client/job_identity.h"
#include "fuse/process_inspector.h"

namespace fairfs {
namespace {

// `file_name` is "uid_map" or "gid_map". Returns the ranges as ids of the mount's user namespace.
std::vector<IdRange> ReadMappedIds(uint32_t thread_id, const std::string& file_name) {
  const std::string text = ReadProcessFile(std::to_string(thread_id), file_name);
  // Within one namespace, the second column refers to the parent namespace instead of the reader's.
  const bool is_same_namespace = text == ReadProcessFile("self", file_name);
  std::vector<IdRange> ranges;
  std::istringstream columns(text);
  uint32_t inner_id = 0;
  for (IdRange range; columns >> inner_id >> range.first >> range.count;)
    ranges.push_back({is_same_namespace ? inner_id : range.first, range.count});
  return ranges;
}

uint32_t GetGid(const PermissionValues& values) { return values.back(); }

void AddOnlyGid(Credentials& credentials, std::span<const PermissionValues> permissions) {
  const uint32_t gid = GetGid(permissions.front());
  if (std::ranges::count(permissions, gid, GetGid) == std::ssize(permissions))
    credentials.groups.push_back(gid);
}

}  // namespace

// The kernel accepts the inode's own gid from a non-member, and removes the set-gid bit for one.
void AddGroupProvedByChange(Credentials& credentials, std::span<const PermissionValues> permissions,
                            std::optional<uint32_t> gid, std::optional<uint32_t> mode) {
  if (!credentials.has_unknown_groups || permissions.empty()) return;
  if (gid) {
    if (std::ranges::count(permissions, *gid, GetGid) == 0) credentials.groups.push_back(*gid);
  } else if ((mode.value_or(0) & S_ISGID) != 0) {
    AddOnlyGid(credentials, permissions);
  }
}

// With fs.protected_hardlinks, anyone but the owner needs permission to read and write.
void AddGroupProvedByLink(Credentials& credentials, std::span<const PermissionValues> permissions) {
  const auto needs_group = [&](const PermissionValues& values) {
    const auto [mode, uid, gid] = values;
    return uid != credentials.uid && (~mode & (S_IROTH | S_IWOTH)) != 0;
  };
  if (credentials.has_unknown_groups && !permissions.empty() &&
      std::ranges::all_of(permissions, needs_group) &&
      ReadProcessFile("sys/fs", "protected_hardlinks").starts_with('1'))
    AddOnlyGid(credentials, permissions);
}

Credentials ReadCallerCredentials(uint32_t thread_id, uint32_t uid, uint32_t gid) {
  if (uid == 0 || thread_id == 0) return {.uid = uid, .gid = gid, .has_unknown_groups = uid != 0};
  ProcessStatus status = ReadProcessStatus(thread_id);
  Credentials credentials{uid, gid, std::move(status.groups)};
  credentials.groups.resize(std::min(credentials.groups.size(), kMaxSupplementaryGroupCount));
  // With another uid, the kernel has overridden the thread's credentials, as for access(2).
  if (status.effective_capabilities != 0 && status.file_system_uid == uid) {
    credentials.capabilities = {status.effective_capabilities, ReadMappedIds(thread_id, "uid_map"),
                                ReadMappedIds(thread_id, "gid_map")};
  }
  return credentials;
}

}  // namespace fairfs
