// What the mount remembers between the kernel's requests for one system call.
//
// The kernel splits a call into one lookup for each path component and a request for the final inode. Another
// client can rename or delete the file between any two of them; journal/fuse.md describes the effects.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/stat.h>

#include "fuse/open_file_table.h"

namespace fairfs {

inline bool HasSeveralLinks(const FileAttributes& attributes) {
  return attributes.type != FileType::kDirectory && attributes.link_count > 1;
}

inline bool IsExecutable(const FileAttributes& attributes) {
  return (attributes.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
}

// One thread's consecutive lookups, and the requests that follow them.
class PathWalk {
 public:
  void RecordRequest() {
    ++request_count_;
    follows_capability_check_ = std::exchange(is_capability_check_, false);
  }
  // Each of these follows the RecordRequest of its request.
  void BeginLookup();
  void BeginReadLink() { --request_count_; }
  // For a request that may be a permission check within a walk.
  void RecordPermissionCheck();

  // The kernel reads security.capability before each truncation that a program asks for.
  void RecordCapabilityCheck() { is_capability_check_ = true; }
  bool FollowsCapabilityCheck() const { return follows_capability_check_; }

  // The kernel's next request after a create is a permission check, which needs no newer attributes.
  void FinishCreate(const FileAttributes& attributes);
  std::optional<FileAttributes> TakeCreatedAttributes(NodeId node);

  // A directory that the last lookup has detached, or whose entry it may have failed to move. The kernel then
  // repeats that lookup or the whole walk.
  void RecordMovedDirectory(FileId directory, bool is_detached) {
    moved_directory_ = directory;
    is_moved_directory_detached_ = is_detached;
  }
  FileId TakeMovedDirectory();
  bool is_moved_directory_detached() const { return is_moved_directory_detached_; }
  // Whether the lookup of `name` or the preceding one has again found a directory whose entry the kernel had
  // failed to move, and `name` is not in it. The kernel will not repeat such a rename again.
  bool MayBeRepeatedRename(const PathReference& name) const;
  bool FollowsRelocatedDirectory() const { return preceding_directory_ == relocated_directory_; }
  // `directory` is zero if the lookup of `name` has found no directory.
  void RecordFoundDirectory(const PathReference& name, FileId directory);
  // Returns that `directory` if the last lookup was of `name`.
  std::optional<FileId> FindDirectory(const PathReference& name) const;

  // Returns the node id for the reply: `node`, or an alias if the preceding name had the same node id. The
  // kernel reports success for a rename between two names of one node, and sends no request.
  // The kernel may have taken that name, `cached_name`, from its cache. It may be null.
  NodeId FinishLookup(uint32_t thread_id, const PathReference& name, NodeId node,
                      const FileAttributes& attributes, const PathReference* cached_name);
  // Whether the last lookup that has found an inode was of `name`, and has returned an alias.
  bool HasAlias(const PathReference& name) const;
  // Returns the attributes of `node` if the current request directly follows its lookup.
  std::optional<FileAttributes> FindLookupAttributes(NodeId node) const;

  // Whether the current request directly follows the lookups of `node` and of a missing name, as in a link.
  bool FollowsLinkLookups(NodeId node) const;

  // Returns false if the last lookup has found `node` without an execute permission.
  bool MayBeExecutable(NodeId node) const { return node != last_node_ || IsExecutable(last_attributes_); }
  // Returns the name of the last lookup if that found `node`, and otherwise null.
  const PathReference* FindLookupName(NodeId node) const {
    return node == last_node_ ? &last_name_ : nullptr;
  }

  // Returns the node of the last lookup that has found an inode if that was of `name`, and otherwise zero.
  NodeId FindLookupNode(const PathReference& name) const;
  // Whether that inode had more than one name.
  bool HasFoundSeveralLinks() const { return HasSeveralLinks(last_attributes_); }

  // Returns the errno for a request whose inode has been deleted. ESTALE makes the kernel repeat the walk
  // once. `file` is the request's node if that is a regular file or a symlink, and otherwise zero.
  int HandleStaleInode(NodeId file);
  bool is_retry() const { return is_retry_; }
  // For a create that has found a symlink or special file, or has an invalid argument. Returns whether to
  // reply ESTALE, which is false if the kernel has repeated the walk and again found no entry `name`.
  bool BeginCreateRetry(const PathReference& name);

  // A retry pins each file that it looks up, so that the final request cannot fail again. Closes the handle
  // of the preceding call. `file` may be null.
  void PinFile(std::shared_ptr<FileHandle> file);
  void PinSymlink(FileId symlink, std::string target) { symlink_ = {symlink, std::move(target)}; }
  const std::string* FindSymlinkTarget(FileId symlink) const {
    return symlink_.first == symlink ? &symlink_.second : nullptr;
  }

  // `name` is that of the last alias if the caller creates an entry of that name, and otherwise empty.
  void RecordCreatedName(std::string name) { created_name_ = std::move(name); }
  const std::string& created_name() const { return created_name_; }
  // An alias of `directory` was not a last component. The repeated walk gets none.
  void RecordRefusedAlias(FileId directory);
  bool HasRefusedAlias() const { return refused_directory_ != FileId{}; }

 private:
  void Reset();

  uint64_t request_count_ = 0;  // Since the last lookup.
  uint64_t lookup_count_ = 0;
  bool is_retry_ = false;
  bool is_capability_check_ = false;
  bool follows_capability_check_ = false;
  FileId moved_directory_;
  bool is_moved_directory_detached_ = false;
  FileId relocated_directory_;
  FileId refused_directory_;
  std::string created_name_;
  std::pair<PathReference, FileId> found_directory_;
  FileId preceding_directory_;         // Under the name that was looked up before that of `found_directory_`.
  bool has_permission_check_ = false;  // Since the last FinishLookup.
  std::optional<std::pair<uint64_t, FileAttributes>> created_;  // With `request_count_` at the create.
  std::optional<PathReference> retried_create_name_;            // Until a lookup finds it.
  PathReference last_name_;
  NodeId last_node_ = 0;
  NodeId last_file_node_ = 0;  // The last that was no directory.
  NodeId preceding_node_ = 0;
  FileAttributes last_attributes_;
  std::shared_ptr<FileHandle> pinned_file_;
  std::pair<FileId, std::string> symlink_;
};

class PathWalkTable {
 public:
  explicit PathWalkTable(Executor& executor);

  // Returns the thread's walk, which does not expire while the caller holds it.
  std::shared_ptr<PathWalk> RecordRequest(uint32_t thread_id);
  void UnpinFiles();

 private:
  struct Entry {
    std::shared_ptr<PathWalk> walk = std::make_shared<PathWalk>();
    bool is_idle = false;  // Since the last call of ExpireIdleWalks.
  };

  void ExpireIdleWalks();

  absl::flat_hash_map<uint32_t, Entry> entries_;
};

}  // namespace fairfs
