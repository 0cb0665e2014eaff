#include <absl/hash/hash.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <linux/limits.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <span>

#include "cli/local_io.h"
#include "cli/tree_node.h"
#include "client/file_mode.h"
#include "client/node_id.h"
#include "fuse/mount_table.h"

namespace fairfs {
namespace {

FileTime ConvertTime(const timespec& time) {
  return FileTime(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
}

timespec ConvertTime(FileTime time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {.tv_sec = seconds.time_since_epoch().count(), .tv_nsec = (time - seconds).count()};
}

// FileTime has 64 bits of nanoseconds.
bool IsRepresentable(const timespec& time) {
  return std::abs(time.tv_sec) <
         std::chrono::duration_cast<std::chrono::seconds>(FileTime::duration::max()).count();
}

FileType GetFileType(uint32_t mode) {
  for (const FileType type : {FileType::kDirectory, FileType::kSymlink, FileType::kFifo, FileType::kSocket,
                              FileType::kBlockDevice, FileType::kCharacterDevice}) {
    if (GetPosixMode({.type = type}) == (mode & S_IFMT)) return type;
  }
  return FileType::kRegular;
}

// Returns what `fill` writes into a buffer of `max_size` bytes.
template <typename Function>
Result<std::string> ReadText(size_t max_size, std::string_view action, const std::string& path,
                             Function fill) {
  const auto buffer = std::make_unique_for_overwrite<char[]>(max_size);
  const ssize_t length = fill(buffer.get(), max_size);
  FAIRFS_RETURN_IF_ERROR(CheckSystemCall(length < 0 ? -1 : 0, action, path));
  return std::string(buffer.get(), length);
}

// Uses FS_IOC_GETFSUUID of Linux 6.9, which older headers lack.
std::optional<std::string> QueryFileSystemUuid(int descriptor) {
  struct FileSystemUuid {
    uint8_t length = 0;
    std::array<uint8_t, 16> bytes{};
  } uuid;
  if (ioctl(descriptor, _IOR(0x15, 0, FileSystemUuid), &uuid) != 0 || uuid.bytes == FileSystemUuid().bytes)
    return std::nullopt;
  const auto join = [&](size_t offset, size_t length) {
    return fmt::format("{:02x}", fmt::join(std::span(uuid.bytes).subspan(offset, length), ""));
  };
  return fmt::format("{}-{}-{}-{}-{}", join(0, 4), join(4, 2), join(6, 2), join(8, 2), join(10, 6));
}

std::optional<std::string> FindUdevUuid(dev_t device_number) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/dev/disk/by-uuid", error), end; !error && entry != end;
       entry.increment(error)) {
    struct stat status {};
    if (stat(entry->path().c_str(), &status) == 0 && status.st_rdev == device_number)
      return entry->path().filename();
  }
  return std::nullopt;
}

// f_fsid is the last choice, because XFS and FAT derive it from the device number, which drives share in
// turn.
Result<std::string> FindFileSystemId(int descriptor, dev_t device_number, const std::string& path) {
  if (std::optional<std::string> uuid = QueryFileSystemUuid(descriptor)) return *uuid;
  if (std::optional<std::string> uuid = FindUdevUuid(device_number)) return *uuid;
  struct statvfs status {};
  FAIRFS_RETURN_IF_ERROR(CheckSystemCall(fstatvfs(descriptor, &status), "inspect", path));
  return fmt::format("{:x}", status.f_fsid);
}

}  // namespace

Result<LocalNode> LocalNode::Open(CopySession&, const std::string& path) {
  return Adopt(open(path.c_str(), O_PATH | O_CLOEXEC), path);
}

Result<std::string> LocalNode::FindCanonicalPath(CopySession&, const std::string& path) {
  // Unlike realpath, this needs no permission to search the ancestors of the working directory.
  const FileDescriptor descriptor(open(path.c_str(), O_PATH | O_CLOEXEC));
  FAIRFS_RETURN_IF_ERROR(CheckSystemCall(descriptor ? 0 : -1, "open", path));
  std::error_code error;
  std::string absolute_path =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor.get()), error);
  if (error) return MakeSystemError(error.value(), "cannot find the absolute path of " + path);
  return absolute_path;
}

Result<LocalNode> LocalNode::Adopt(int descriptor, const std::string& path) {
  FAIRFS_RETURN_IF_ERROR(CheckSystemCall(descriptor < 0 ? -1 : 0, "open", path));
  LocalNode node;
  node.descriptor_ = std::make_shared<FileDescriptor>(descriptor);
  node.path_ = path;
  return node.Refresh();
}

// A file handle would be exact, but NFS and FUSE may give one inode several. Times are as coarse as a clock
// tick, so other attributes count too.
Result<uint64_t> LocalNode::GetGeneration() const {
  struct statx status {};
  FAIRFS_RETURN_IF_ERROR(CheckSystemCall(
      statx(descriptor(), "", AT_EMPTY_PATH, STATX_BTIME | STATX_CTIME, &status), "inspect", path_));
  const statx_timestamp time = (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : status.stx_ctime;
  return absl::Hash<std::tuple<int64_t, uint32_t, FileType, uint32_t, uint64_t, int64_t>>()(
      {time.tv_sec, time.tv_nsec, attributes_.type, attributes_.uid, attributes_.size,
       attributes_.modification_time.time_since_epoch().count()});
}

Result<std::string> LocalNode::DescribeOrigin(const std::string& canonical_path) const {
  // Any other type counts as local, which at worst refuses a rerun from another host.
  constexpr auto kNetworkTypes = std::to_array<std::string_view>(
      {"beegfs", "ceph", "cifs", "fuse.ceph-fuse", "fuse.fairfs", "fuse.glusterfs", "gpfs", "lustre", "nfs",
       "nfs4", "panfs", "pvfs2", "smb3", "wekafs"});
  const std::optional<MountEntry> mount = FindMountEntry(descriptor());
  // In a chroot, the table may lack the mount.
  const bool has_mount = mount && canonical_path.starts_with(mount->mount_point);
  std::string origin;
  if (has_mount && std::ranges::count(kNetworkTypes, mount->type) != 0) {
    origin = mount->source;
  } else {
    // Removable drives take turns at one mount point. An O_PATH descriptor accepts no ioctl.
    const Result<FileDescriptor> input = OpenForReading();
    const Result<std::string> id = FindFileSystemId(input ? input->get() : descriptor(), device_, path_);
    if (!id) return ForwardError(id);
    origin = fmt::format("host {}, file system {}", GetHostName(), *id);
  }
  if (!has_mount) return origin;
  // Bind mounts can put different directories of one file system at the same path.
  const std::string inner_path =
      std::filesystem::path(
          fmt::format("{}/{}/", mount->root, canonical_path.substr(mount->mount_point.size())))
          .lexically_normal();
  return fmt::format("{}, directory {}", origin, inner_path);
}

Result<LocalNode> LocalNode::Refresh() const {
  struct stat status {};
  FAIRFS_RETURN_IF_ERROR(CheckSystemCall(fstat(descriptor(), &status), "inspect", path_));
  if (!IsRepresentable(status.st_atim) || !IsRepresentable(status.st_mtim))
    return MakeError(ErrorCode::kInvalidArgument, "{} has a time outside the years 1678 to 2262", path_);
  LocalNode node = *this;
  const FileType type = GetFileType(status.st_mode);
  node.device_ = status.st_dev;
  node.attributes_ = {.inode = status.st_ino,
                      .type = type,
                      .mode = status.st_mode & ALLPERMS,
                      .link_count = static_cast<uint32_t>(status.st_nlink),
                      .uid = status.st_uid,
                      .gid = status.st_gid,
                      .size = IsDevice(type) ? status.st_rdev : status.st_size,
                      .access_time = ConvertTime(status.st_atim),
                      .modification_time = ConvertTime(status.st_mtim)};
  return node;
}

Result<FileDescriptor> LocalNode::OpenForReading() const {
  int input = open(GetDescriptorPath().c_str(), O_RDONLY | O_NOATIME | O_CLOEXEC);
  if (input < 0 && errno == EPERM) input = open(GetDescriptorPath().c_str(), O_RDONLY | O_CLOEXEC);
  FAIRFS_RETURN_IF_ERROR(CheckSystemCall(input < 0 ? -1 : 0, "open", path_));
  return FileDescriptor(input);
}

Result<std::vector<DirectoryEntry>> LocalNode::List() const {
  Result<std::vector<std::string>> names = ListLocalNames(descriptor(), path_);
  if (!names) return ForwardError(names);
  std::vector<DirectoryEntry> entries;
  for (std::string& name : *names) entries.push_back({.name = std::move(name)});
  return entries;
}

Result<LocalNode> LocalNode::FindEntry(const std::string& name) const {
  const std::string path = JoinPath(path_, name);
  return Adopt(openat(descriptor(), name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC), path);
}

Result<LocalNode> LocalNode::CreateEntry(const std::string& name, const NodeContents& contents) const {
  const std::string path = JoinPath(path_, name);
  const auto create = [&] {
    if (contents.type == FileType::kDirectory) return mkdirat(descriptor(), name.c_str(), S_IRWXU);
    if (contents.type == FileType::kSymlink)
      return symlinkat(contents.symlink_target.c_str(), descriptor(), name.c_str());
    return mknodat(descriptor(), name.c_str(),
                   GetPosixMode({.type = contents.type, .mode = S_IRUSR | S_IWUSR}), contents.device_number);
  };
  FAIRFS_RETURN_IF_ERROR(CheckSystemCall(create(), "create", path));
  Result<LocalNode> node = FindEntry(name);
  // The caller gives the node away, so it must not be a link to another user's file.
  if (node && (node->attributes_.type != contents.type ||
               (contents.type != FileType::kDirectory && node->attributes_.link_count != 1)))
    return MakeError(ErrorCode::kIoError, "{} was replaced during the copy", path);
  return node;
}

Result<void> LocalNode::LinkEntry(const std::string& name, const LinkSource& source) const {
  const Result<LocalNode> node =
      Adopt(open(source.path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC), source.path);
  if (!node) return ForwardError(node);
  if (node->GetIdentity() != source.identity)
    return MakeError(ErrorCode::kIoError, "{} was replaced during the copy", source.path);
  return CheckSystemCall(
      linkat(AT_FDCWD, node->GetDescriptorPath().c_str(), descriptor(), name.c_str(), AT_SYMLINK_FOLLOW),
      "link to", source.path);
}

Result<void> LocalNode::RenameEntry(const std::string& name, const std::string& new_name,
                                    RenameMode mode) const {
  const std::string path = JoinPath(path_, new_name);
  const auto rename = [&](unsigned flags) {
    return renameat2(descriptor(), name.c_str(), descriptor(), new_name.c_str(), flags);
  };
  int status = rename(mode == RenameMode::kNoReplace ? RENAME_NOREPLACE : 0);
  // NFS and Lustre take no flags. A directory then still replaces only an empty one.
  if (status != 0 && errno == EINVAL && mode == RenameMode::kNoReplace) status = rename(0);
  return CheckSystemCall(status, "create", path);
}

// A local rename reports its outcome.
Result<bool> LocalNode::RemoveTemporary(const std::string& name, bool is_directory, const std::string&,
                                        std::optional<FileId>) const {
  const std::string path = JoinPath(path_, name);
  FAIRFS_RETURN_IF_ERROR(
      CheckSystemCall(unlinkat(descriptor(), name.c_str(), is_directory ? AT_REMOVEDIR : 0), "remove", path));
  return false;
}

Result<std::string> LocalNode::ReadLink() const {
  return ReadText(PATH_MAX, "read the symlink", path_,
                  [&](char* buffer, size_t size) { return readlinkat(descriptor(), "", buffer, size); });
}

Result<void> LocalNode::Change(const NodeChanges& changes) const {
  const std::string descriptor_path = GetDescriptorPath();
  if (changes.uid || changes.gid) {
    FAIRFS_RETURN_IF_ERROR(CheckSystemCall(fchownat(descriptor(), "", changes.uid.value_or(UINT32_MAX),
                                                    changes.gid.value_or(UINT32_MAX), AT_EMPTY_PATH),
                                           "set the owner of", path_));
  }
  if (changes.mode)
    FAIRFS_RETURN_IF_ERROR(
        CheckSystemCall(chmod(descriptor_path.c_str(), *changes.mode), "set the mode of", path_));
  if (!changes.access_and_modification_time) return {};
  const auto& [access_time, modification_time] = *changes.access_and_modification_time;
  const std::array times{ConvertTime(access_time), ConvertTime(modification_time)};
  return CheckSystemCall(utimensat(AT_FDCWD, descriptor_path.c_str(), times.data(), 0), "set the times of",
                         path_);
}

Result<std::vector<std::string>> LocalNode::ListExtendedAttributes() const {
  const std::string descriptor_path = GetDescriptorPath();
  const Result<std::string> names =
      ReadText(XATTR_LIST_MAX, "list the attributes of", path_, [&](char* buffer, size_t size) {
        const ssize_t length = listxattr(descriptor_path.c_str(), buffer, size);
        return length < 0 && errno == EOPNOTSUPP ? 0 : length;
      });
  if (!names) return ForwardError(names);
  return std::vector<std::string>(absl::StrSplit(*names, '\0', absl::SkipEmpty()));
}

Result<std::string> LocalNode::GetExtendedAttribute(const std::string& name) const {
  const std::string descriptor_path = GetDescriptorPath();
  return ReadText(XATTR_SIZE_MAX, fmt::format("read the attribute {} of", name), path_,
                  [&](char* buffer, size_t size) {
                    return getxattr(descriptor_path.c_str(), name.c_str(), buffer, size);
                  });
}

Result<void> LocalNode::SetExtendedAttribute(const std::string& name,
                                             const std::optional<std::string>& value) const {
  const std::string descriptor_path = GetDescriptorPath();
  const std::string action = fmt::format("set the attribute {} of", name);
  Result<void> result =
      CheckSystemCall(value ? setxattr(descriptor_path.c_str(), name.c_str(), value->data(), value->size(), 0)
                            : removexattr(descriptor_path.c_str(), name.c_str()),
                      action, path_);
  // ENOSPC is also the error for a value that is too large for the file system.
  if (!result && result.error().code == ErrorCode::kNoSpace) result.error().code = ErrorCode::kLimitExceeded;
  return result;
}

}  // namespace fairfs
