// One inode of a local tree or of the file system, behind the same methods, so that an archive copy works in
// both directions.
//
// A node stays the same inode whatever happens to its names. Methods that take a `name` act on that entry of
// a directory, and follow no symlink. So a user who changes a tree during a copy cannot direct it elsewhere.
#pragma once

#include "cli/copy_session.h"
#include "common/file_descriptor.h"

namespace fairfs {

// Absent fields are left unchanged.
struct NodeChanges {
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<uint32_t> mode;
  std::optional<std::pair<FileTime, FileTime>> access_and_modification_time;
};

// What a new node other than a regular file is made from. Only its owner gets access.
struct NodeContents {
  FileType type = FileType::kDirectory;
  uint64_t device_number = 0;
  std::string symlink_target;
};

class LocalNode {
 public:
  // Remembers an inode for a later hard link, without a descriptor.
  struct LinkSource {
    std::string path;
    std::pair<uint64_t, uint64_t> identity;
  };

  // Follows symlinks.
  static Result<LocalNode> Open(CopySession& session, const std::string& path);
  // Returns the absolute path without symlinks, "." and "..".
  static Result<std::string> FindCanonicalPath(CopySession& session, const std::string& path);
  // Takes `descriptor`, which is negative if a system call has just failed.
  static Result<LocalNode> Adopt(int descriptor, const std::string& path);

  const std::string& path() const { return path_; }
  // As of the creation of this object.
  const FileAttributes& attributes() const { return attributes_; }
  int descriptor() const { return descriptor_->get(); }
  std::pair<uint64_t, uint64_t> GetIdentity() const { return {device_, attributes_.inode}; }
  LinkSource GetLinkSource(const std::string& present_path) const { return {present_path, GetIdentity()}; }
  // Distinguishes this inode from earlier ones with the same identity.
  Result<uint64_t> GetGeneration() const;
  // Distinguishes this node, whose path is `canonical_path`, from those with that path on other hosts or
  // clusters. The hosts that mount one network file system get the same result.
  Result<std::string> DescribeOrigin(const std::string& canonical_path) const;
  Result<LocalNode> Refresh() const;
  // Leaves the access time unchanged, if the caller may.
  Result<FileDescriptor> OpenForReading() const;

  // The attributes of the entries are unset.
  Result<std::vector<DirectoryEntry>> List() const;
  Result<LocalNode> OpenEntry(const DirectoryEntry& entry) const { return FindEntry(entry.name); }
  Result<LocalNode> FindEntry(const std::string& name) const;
  Result<LocalNode> CreateEntry(const std::string& name, const NodeContents& contents) const;
  Result<void> LinkEntry(const std::string& name, const LinkSource& source) const;
  Result<void> RenameEntry(const std::string& name, const std::string& new_name, RenameMode mode) const;
  // As CopySession::RemoveTemporary.
  Result<bool> RemoveTemporary(const std::string& name, bool is_directory, const std::string& new_name = {},
                               std::optional<FileId> renamed_id = {}) const;

  Result<std::string> ReadLink() const;
  Result<void> Change(const NodeChanges& changes) const;
  Result<std::vector<std::string>> ListExtendedAttributes() const;
  Result<std::string> GetExtendedAttribute(const std::string& name) const;
  // An absent `value` removes the attribute.
  Result<void> SetExtendedAttribute(const std::string& name, const std::optional<std::string>& value) const;

 private:
  // Most calls refuse an O_PATH descriptor, but accept this path to it.
  std::string GetDescriptorPath() const { return fmt::format("/proc/self/fd/{}", descriptor()); }

  std::shared_ptr<FileDescriptor> descriptor_;
  std::string path_;
  uint64_t device_ = 0;
  FileAttributes attributes_;
};

// See LocalNode for the methods.
class RemoteNode {
 public:
  using LinkSource = FileId;

  RemoteNode(CopySession& session, std::string path, const FileAttributes& attributes)
      : session_(&session), path_(std::move(path)), attributes_(attributes) {}

  static Result<RemoteNode> Open(CopySession& session, const std::string& path);
  static Result<std::string> FindCanonicalPath(CopySession& session, const std::string& path);

  const std::string& path() const { return path_; }
  const FileAttributes& attributes() const { return attributes_; }
  FileId GetId() const { return FileId{attributes_.inode}; }
  std::pair<uint64_t, uint64_t> GetIdentity() const { return {0, attributes_.inode}; }
  LinkSource GetLinkSource(const std::string&) const { return GetId(); }
  static Result<uint64_t> GetGeneration() { return 0; }  // File ids are never reused.
  Result<std::string> DescribeOrigin(const std::string& canonical_path) const;
  Result<RemoteNode> Refresh() const { return FindEntry(""); }

  Result<std::vector<DirectoryEntry>> List() const;
  Result<RemoteNode> OpenEntry(const DirectoryEntry& entry) const;
  Result<RemoteNode> FindEntry(const std::string& name) const;
  Result<RemoteNode> CreateEntry(const std::string& name, const NodeContents& contents) const;
  Result<void> LinkEntry(const std::string& name, LinkSource source) const;
  Result<void> RenameEntry(const std::string& name, const std::string& new_name, RenameMode mode) const;
  Result<bool> RemoveTemporary(const std::string& name, bool is_directory, const std::string& new_name = {},
                               std::optional<FileId> renamed_id = {}) const;

  Result<std::string> ReadLink() const;
  Result<void> Change(const NodeChanges& changes) const;
  Result<std::vector<std::string>> ListExtendedAttributes() const;
  Result<std::string> GetExtendedAttribute(const std::string& name) const;
  Result<void> SetExtendedAttribute(const std::string& name, const std::optional<std::string>& value) const;

 private:
  template <typename Request>
  Result<typename Request::Reply> Call(Request request) const;
  template <typename Request>
  Result<void> Send(Request request) const;
  Result<RemoteNode> MakeEntry(const std::string& name, const Result<FileAttributes>& attributes) const;

  CopySession* session_;
  std::string path_;
  FileAttributes attributes_;
};

// These create the regular file `name` in `directory` with the contents of `source`, for its owner alone.
Result<RemoteNode> CopyContents(CopySession& session, const LocalNode& source, const RemoteNode& directory,
                                const std::string& name);
Result<LocalNode> CopyContents(CopySession& session, const RemoteNode& source, const LocalNode& directory,
                               const std::string& name);

// Returns whether two regular files have the same size and bytes.
Result<bool> HaveEqualContents(CopySession& session, const LocalNode& local, const RemoteNode& remote);
inline Result<bool> HaveEqualContents(CopySession& session, const RemoteNode& remote,
                                      const LocalNode& local) {
  return HaveEqualContents(session, local, remote);
}

// Returns whether `local` is `remote`, through a mount.
Result<bool> IsSameNode(CopySession& session, const LocalNode& local, const RemoteNode& remote);
inline Result<bool> IsSameNode(CopySession& session, const RemoteNode& remote, const LocalNode& local) {
  return IsSameNode(session, local, remote);
}

}  // namespace fairfs
