#include "cli/symlink_check.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <deque>

namespace fairfs {
namespace {

constexpr int kMaxSymlinkCount = 40;

bool IsPathError(const Error& error) { return ClassifyError(error.code) == ErrorClass::kPermanent; }

// Returns the rest of the path at which the kernel leaves a mount when it follows the symlink `path`. It is
// absolute, or begins with ".." and is relative to a mount point. It is empty if the kernel does not leave.
// A bind mount can begin at any directory, so each ".." may leave the mount unless the target exists.
Result<std::string> FindOutsidePath(Client& client, const std::string& path) {
  std::vector<std::string> parents;
  std::deque<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  bool is_in_target = false;  // The client resolves the symlink's directory inside the file system.
  std::string first_ascent;
  for (int symlink_count = 0; !names.empty() && symlink_count <= kMaxSymlinkCount;) {
    is_in_target |= names.size() == 1;
    if (names.front() == ".." && is_in_target) {
      if (first_ascent.empty()) first_ascent = absl::StrJoin(names, "/");
      if (parents.empty()) return first_ascent;
    }
    std::string name = std::move(names.front());
    names.pop_front();
    if (name == ".." && !parents.empty()) parents.pop_back();
    if (name == "." || name == "..") continue;
    parents.push_back(std::move(name));
    const Result<std::string> target = client.ReadLink("/" + absl::StrJoin(parents, "/"));
    if (!target) {
      if (target.error().code == ErrorCode::kInvalidArgument) continue;  // It is not a symlink.
      if (IsPathError(target.error())) return first_ascent;
      return ForwardError(target);
    }
    parents.pop_back();
    const std::vector<std::string> target_names = absl::StrSplit(*target, '/', absl::SkipEmpty());
    names.insert(names.begin(), target_names.begin(), target_names.end());
    if (target->starts_with('/')) {
      if (is_in_target) return "/" + absl::StrJoin(names, "/");
      parents.clear();
    }
    ++symlink_count;
  }
  return std::string();
}

Result<void> RefuseMatch(const Result<bool>& is_match) {
  if (!is_match) return ForwardError(is_match);
  if (*is_match) return tl::unexpected(MakeSymlinkToDestinationError());
  return {};
}

}  // namespace

Error MakeSymlinkToDestinationError() {
  return {ErrorCode::kInvalidArgument, "the source is a symlink to the destination"};
}

Error MakeUnknownSymlinkTargetError() {
  return {ErrorCode::kInvalidArgument,
          "the source may be a symlink to the destination, because its target depends on a mount point or "
          "is missing on this host; remove the destination first"};
}

Result<void> CheckSymlinkMayReplace(Client& client, const std::string& path, const ReplacedFile& replaced) {
  const Result<FileAttributes> target = client.Stat(path);
  if (!target && !IsPathError(target.error())) return ForwardError(target);
  if (target) FAIRFS_RETURN_IF_ERROR(RefuseMatch(replaced.matches_inode(FileId{target->inode})));
  const Result<std::string> outside_path = FindOutsidePath(client, path);
  if (!outside_path) return ForwardError(outside_path);
  if (outside_path->empty()) return {};
  if (outside_path->starts_with('/')) {
    if (access(outside_path->c_str(), F_OK) == 0)
      return RefuseMatch(replaced.matches_local_path(*outside_path));
    if (target) return {};  // The path is relative to the root of the file system.
  }
  return tl::unexpected(MakeUnknownSymlinkTargetError());
}

}  // namespace fairfs
