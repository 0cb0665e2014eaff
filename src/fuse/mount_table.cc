#include "fuse/mount_table.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fuse.h>
#include <linux/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <vector>

namespace fairfs {
namespace {

// The table has a backslash and three octal digits for each whitespace character and backslash.
std::string UnescapePath(const std::string& text) {
  std::string path;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '\\' || index + 3 >= text.size()) {
      path += text[index];
    } else {
      path += static_cast<char>(std::strtol(text.substr(index + 1, 3).c_str(), nullptr, 8));
      index += 3;
    }
  }
  return path;
}

std::vector<MountEntry> ListMounts() {
  std::vector<MountEntry> entries;
  std::ifstream table(kMountTablePath);
  for (std::string line; std::getline(table, line);) {
    MountEntry& entry = entries.emplace_back();
    std::istringstream fields(line);
    std::string skipped;
    fields >> entry.id >> skipped >> entry.device >> entry.root >> entry.mount_point;
    while (fields >> skipped && skipped != "-") {
    }
    fields >> entry.type >> entry.source;
    entry.root = UnescapePath(entry.root);
    entry.mount_point = UnescapePath(entry.mount_point);
  }
  return entries;
}

std::vector<MountEntry> ListFairfsMounts(dev_t device_number) {
  const std::string expected_device = fmt::format("{}:{}", major(device_number), minor(device_number));
  std::vector<MountEntry> entries = ListMounts();
  std::erase_if(entries, [&](const MountEntry& entry) {
    return entry.type != "fuse.fairfs" || entry.device != expected_device;
  });
  return entries;
}

std::optional<dev_t> ReadDeviceNumber(int directory, const char* path) {
  struct statx result {};
  if (statx(directory, path, AT_STATX_DONT_SYNC | AT_EMPTY_PATH, 0, &result) != 0) return std::nullopt;
  return makedev(result.stx_dev_major, result.stx_dev_minor);
}

// Returns the inode number of `directory` if it is on the file system `device_number`.
std::optional<uint64_t> FindInodeOnDevice(const FileDescriptor& directory, dev_t device_number) {
  struct statx status {};
  if (!directory || statx(directory.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) != 0 ||
      makedev(status.stx_dev_major, status.stx_dev_minor) != device_number) {
    return std::nullopt;
  }
  return status.stx_ino;
}

// Another user controls the target of `path`, so each step checks the device of an open descriptor.
FileDescriptor OpenTopmostAncestor(const std::filesystem::path& path, dev_t device_number) {
  constexpr int kFlags = O_PATH | O_DIRECTORY | O_CLOEXEC;
  FileDescriptor directory(open(path.c_str(), kFlags));
  std::optional<uint64_t> child_inode;
  while (const std::optional<uint64_t> inode = FindInodeOnDevice(directory, device_number)) {
    if (*inode == FUSE_ROOT_ID) return directory;
    if (std::exchange(child_inode, inode) == inode) break;  // The root of a bind mount of a subdirectory.
    directory = FileDescriptor(openat(directory.get(), "..", kFlags));
  }
  return {};
}

}  // namespace

std::optional<MountEntry> FindMountEntry(int descriptor) {
  std::ifstream fields(fmt::format("/proc/self/fdinfo/{}", descriptor));
  for (std::string label; fields >> label && label != "mnt_id:";) {
  }
  uint64_t id = 0;
  if (!(fields >> id)) return std::nullopt;
  const std::vector<MountEntry> entries = ListMounts();
  const auto entry = std::ranges::find(entries, id, &MountEntry::id);
  return entry == entries.end() ? std::nullopt : std::optional(*entry);
}

std::optional<dev_t> FindFairfsMount(const std::string& directory) {
  const std::optional<dev_t> device_number = ReadDeviceNumber(AT_FDCWD, directory.c_str());
  if (!device_number) return std::nullopt;
  for (const MountEntry& entry : ListFairfsMounts(*device_number)) {
    if (entry.mount_point == directory) return device_number;
  }
  return std::nullopt;
}

std::optional<std::string> FindMountPoint(dev_t device_number) {
  for (const MountEntry& entry : ListFairfsMounts(device_number)) {
    if (entry.root == "/") return entry.mount_point;
  }
  return std::nullopt;
}

bool HasMountEntry(dev_t device_number) { return !ListFairfsMounts(device_number).empty(); }

FileDescriptor CloneMount(const std::string& directory, dev_t device_number) {
  FileDescriptor root(static_cast<int>(
      syscall(__NR_open_tree, AT_FDCWD, directory.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC)));
  if (!root || ReadDeviceNumber(root.get(), "") != device_number) return {};
  return root;
}

FileDescriptor OpenRootOfConnection(int device) {
  const FileDescriptor context(static_cast<int>(syscall(__NR_fsopen, "fuse", FSOPEN_CLOEXEC)));
  if (!context ||
      syscall(__NR_fsconfig, context.get(), FSCONFIG_SET_STRING, "fd", std::to_string(device).c_str(), 0) !=
          0 ||
      syscall(__NR_fsconfig, context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0)
    return {};
  return FileDescriptor(static_cast<int>(syscall(__NR_fsmount, context.get(), FSMOUNT_CLOEXEC, 0)));
}

FileDescriptor OpenDetachedRoot(uint32_t process_id, dev_t device_number) {
  const std::filesystem::path process_directory = "/proc/" + std::to_string(process_id);
  FileDescriptor root = OpenTopmostAncestor(process_directory / "cwd", device_number);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(process_directory / "fd", error), end;
       !root && !error && entry != end; entry.increment(error)) {
    root = OpenTopmostAncestor(entry->path(), device_number);
  }
  return root;
}

FileDescriptor FindOpenFile(uint32_t thread_id, dev_t device_number, uint64_t inode) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", thread_id), error), end;
       !error && entry != end; entry.increment(error)) {
    FileDescriptor file(open(entry->path().c_str(), O_PATH | O_CLOEXEC));
    if (FindInodeOnDevice(file, device_number) == inode) return file;
  }
  return {};
}

}  // namespace fairfs
