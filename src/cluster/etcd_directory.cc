#include "cluster/etcd_directory.h"

#include <sys/stat.h>

#include <filesystem>

#include "common/file_io.h"
#include "common/units.h"
#include "metadata/etcd_wal.h"

namespace fairfs {
namespace {

// A copy cannot preserve the inode number and the change time of the anchor file.
std::string DescribeAnchor(const std::string& directory) {
  struct stat status {};
  if (stat((directory + "/anchor").c_str(), &status) != 0) return {};
  return fmt::format("{} {}.{:09}\n", status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

// A restore that skips unchanged files, as rsync does, keeps the anchor. But it sets the modification time of
// the log, which leaves a later change time, whereas a write sets both.
bool IsLastChangeAWrite(const std::string& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 && status.st_ctim.tv_sec == status.st_mtim.tv_sec &&
         status.st_ctim.tv_nsec == status.st_mtim.tv_nsec;
}

}  // namespace

bool IsEtcdDirectoryOriginal(const std::string& directory) {
  const std::string identity = ReadSmallFile(directory + "/identity", kKiB).value_or("");
  const std::vector<std::string> wal_paths = ListEtcdWalFiles(directory);
  return !identity.empty() && identity == DescribeAnchor(directory) && !wal_paths.empty() &&
         IsLastChangeAWrite(wal_paths.back());
}

Result<void> MarkEtcdDirectoryOriginal(const std::string& directory) {
  FAIRFS_RETURN_IF_ERROR(ReplaceFile(directory + "/anchor", ""));
  return ReplaceFile(directory + "/identity", DescribeAnchor(directory));
}

Result<void> MarkEtcdDirectoryCopied(const std::string& directory) {
  return ReplaceFile(directory + "/identity", "");
}

Result<void> RetireEtcdLog(const std::string& directory) {
  std::error_code error;
  if (!std::filesystem::exists(directory + "/member", error)) return {};
  std::filesystem::remove_all(directory + "/member.replaced", error);
  if (!error) std::filesystem::rename(directory + "/member", directory + "/member.replaced", error);
  if (error) return MakeSystemError(error.value(), "cannot empty " + directory);
  return {};
}

}  // namespace fairfs
