// Tells the kernel the new path of a directory that another client has moved.
//
// A failed lookup of the old name detaches the kernel's entry, and getcwd below it then gives ENOENT. A
// lookup of the new path attaches it there.
//
// It also keeps the last attributes of the kernel's directories and special files. The kernel opens those
// without a request, so no handle keeps them on the servers after their removal.
#pragma once

#include <map>

#include "client/client_core.h"
#include "fuse/kernel_agent.h"
#include "fuse/metadata_cache.h"
#include "fuse/saved_mount.h"

namespace fairfs {

// The kernel's parent of a directory that has moved below one that the mount's user may not search. It exists
// only in the kernel, and refuses all callers but the agent.
inline constexpr FileId kUnreachableDirectory{kUnreachableDirectoryNode};

FileAttributes BuildUnreachableDirectoryAttributes();

class DirectoryTracker {
 public:
  static constexpr Duration kRenameTimeout = 20s;  // Of RelocateAfterRenames.

  DirectoryTracker(Executor& executor, ClientCore& client, KernelAgent& agent, MetadataCache& metadata)
      : executor_(executor), client_(client), agent_(agent), metadata_(metadata) {}

  // Records that the kernel now has `directory` under `name`, or no directory if it is zero. Returns the
  // other directory that it had there, or zero.
  FileId RecordName(const PathReference& name, FileId directory);
  std::vector<SavedDirectoryName> ListNames() const;
  // Returns the directory that the kernel has under `name`, or zero.
  FileId FindDirectory(const PathReference& name) const;

  // A user's own mount cannot list every directory that its user may search. The kernel then gets a
  // subdirectory under a placeholder name. Returns the directory of such a `name`, or zero.
  FileId ParsePlaceholderName(std::string_view name) const;
  // Returns the attributes of `directory`, or kNotFound unless it is in `parent`.
  void LookUpPlaceholder(FileId parent, FileId directory, const CallOptions& options,
                         Callback<FileAttributes> done);

  // For each reply that gives the kernel a reference to the inode.
  void RecordEntryReply(const FileAttributes& attributes);
  // For each other reply with attributes.
  void RecordAttributes(const FileAttributes& attributes);
  // Returns the last attributes of the kernel's directories and special files.
  std::vector<FileAttributes> ListAttributes() const;
  // The kernel has dropped `reference_count` references.
  void Forget(FileId file, uint64_t reference_count);
  // `file` has been deleted. Returns nothing for a regular file or a symlink.
  std::optional<FileAttributes> FindRemovedAttributes(FileId file) const;

  // Precedes RecordName for a lookup. Returns whether the kernel's entry of `directory` may be in another
  // parent than `name`. The kernel cannot move it while any rename between directories is running. It then
  // discards the reply without a message, and repeats the system call once.
  bool DetectPendingMove(const PathReference& name, FileId directory, bool is_agent_lookup);
  bool IsMovePending(FileId directory) const;
  // A lookup has given the kernel an alias node id for `directory`.
  void RecordAlias(FileId directory) { inodes_[directory].has_alias = true; }
  uint64_t AllocateAliasNumber() { return ++alias_count_; }
  // Follows this mount's rename of `directory`, in which the kernel may have moved only the alias.
  void RelocateIfAliased(FileId directory);
  // For each end of an inode's lease by a notice. A rename ends those of the directory and of its parent, and
  // getcwd sends no request, so the directory is then relocated in the background.
  void RecordNotice(FileId file);
  // Relocates the inode if it is a directory that has moved. `done` may run at once.
  void VerifyLocation(const FileAttributes& attributes, Task done);
  // The same for the kernel's ancestors of `directory`, which a rename checks for
  // a loop without a request. `depth` counts the ancestors that have been checked.
  void VerifyAncestors(FileId directory, Task done, size_t depth = 0);
  // Returns the kernel's ancestors of the directory, without the root, if it and they are known to be in
  // their present parents and a notice would tell of their next move.
  std::optional<std::vector<FileId>> ListVerifiedAncestors(const FileAttributes& attributes);
  // Looks up the present path of `directory` through the mount. Runs `done` then, or after a timeout.
  void Relocate(FileId directory, Task done);
  // The same for a caller that may hold a lock which the lookup needs, so the timeout is short.
  void RelocateUnderLock(FileId directory, Task done);
  // The same for a caller that holds no lock. It waits until no move is pending, unless it is cancelled.
  void RelocateAfterRenames(FileId directory, const CallOptions& options, Task done);

 private:
  using Name = std::pair<FileId, std::string>;

  struct KernelInode {
    uint64_t reference_count = 0;  // Omits those from before a restart of the mount.
    FileAttributes attributes;
    // The change time at which the kernel's entry was last correct. A rename updates that time.
    std::optional<FileTime> verified_change_time;
    FileId last_parent;  // Also after the name is erased: an entry that is in use stays in its parent.
    bool is_move_pending = false;  // From its detection until Relocate succeeds.
    bool has_alias = false;        // From RecordAlias until RelocateIfAliased.
    uint64_t move_count = 0;       // Of the moves that other callers than the agent have found.
  };

  enum class AttemptResult {
    kFinished,
    kPathOutdated,  // A name on the directory's path has disappeared during the attempt.
    kBlocked,       // By a rename, an unavailable leader or further moves. The move stays pending.
    kDenied,        // The mount's user may not search an ancestor.
  };
  using AttemptCallback = absl::AnyInvocable<void(AttemptResult)>;

  void EraseName(FileId directory);
  void CheckChangedDirectories();
  bool IsLocationVerified(FileId directory, FileTime change_time) const;
  // Returns a task that runs `done`, unless a timeout has done so.
  std::function<void()> AddTimeout(Duration timeout, Task done);
  void RelocateMoved(FileId directory, Task done);
  void RepeatRelocation(FileId directory, const CallOptions& options, TimePoint deadline, Task done);
  void AttemptRelocation(FileId directory, TimePoint deadline, int attempt_number, AttemptCallback done);
  // Moves the entry to kUnreachableDirectory, unless it is in the directory's present parent.
  void DetachFromFormerParent(FileId directory, TimePoint deadline, AttemptCallback done);
  void LookUpPath(const std::string& path, TimePoint deadline, AttemptCallback done);
  // `path` leads from `directory` to the one that has moved.
  void FindParent(FileId directory, std::string path, AttemptCallback done);
  static AttemptResult ConvertSearchError(const Error& error);
  void FindKnownName(FileId directory, FileId parent, std::string path, AttemptCallback done);
  void FindName(FileId directory, FileId parent, uint64_t cookie, std::string path, AttemptCallback done);

  Executor& executor_;
  ClientCore& client_;
  KernelAgent& agent_;
  MetadataCache& metadata_;
  const std::string placeholder_prefix_ = fmt::format(".fairfs-{:016x}-", executor_.GenerateRandom());
  absl::flat_hash_map<FileId, KernelInode> inodes_;
  std::map<Name, FileId> directories_;
  std::map<FileId, Name> names_;
  std::map<FileId, std::optional<Name>> changed_directories_;  // With their names at the notice.
  uint64_t alias_count_ = 0;
};

}  // namespace fairfs
