// The files that are open on one mount, and the distribution of lease notices to the mount's caches.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <deque>
#include <map>
#include <memory>

#include "fuse/agent_kernel_control.h"
#include "fuse/kernel_file.h"
#include "fuse/mapper_registry.h"
#include "fuse/metadata_cache.h"

namespace fairfs {

// A node id is a file id. This bit marks the second name of a rename; see PathWalk::FinishLookup.
inline constexpr NodeId kRenameAliasBit = NodeId{1} << 63;

// A file id has 48 bits. The bits above them distinguish the aliases of one directory.
inline constexpr int kAliasNumberShift = 48;

constexpr FileId GetFileId(NodeId node) {
  return FileId{(node & kRenameAliasBit) != 0 ? node % (NodeId{1} << kAliasNumberShift) : node};
}

// The unlocks of one flush or release, which may outlast the caller's close.
struct LockRelease {
  bool is_complete = false;
  std::vector<Task> waiters;  // These also wait for the file's earlier releases.
  std::vector<FileLock> unlocks;
  std::vector<Task> owner_waiters;  // These wait for no other release.
};

// The mode, uid and gid of a file in the last reply to the kernel.
struct KernelPermissions {
  PermissionValues values{};
  bool is_applied = false;
  bool is_applying = false;
  std::vector<std::function<void()>> waiters;
};

struct MountFile {
  std::shared_ptr<KernelFile> kernel;
  // The owners that may hold locks, and the handle through which each last set one.
  std::map<std::pair<LockKind, uint64_t>, const MountHandle*> lock_owners;
  std::deque<std::shared_ptr<LockRelease>> lock_releases;  // In progress, in the order of their starts.
  std::weak_ptr<MountHandle> last_writer;
  std::weak_ptr<MountHandle> last_write_back_handle;
  // No write or setattr has followed the last removal of security.capability. See ReplyCapabilityCheck.
  bool follows_capability_removal = false;
  std::shared_ptr<KernelPermissions> permissions;  // Null after a restart, until the first reply.
  // The kernel has decremented its link count, which may have been out of date.
  bool may_have_zero_link_count = false;
};

// Returns the failure of a buffered write of `handle`, unless an fsync has reported it.
std::optional<Error> GetUnreportedError(const MountHandle& handle);

class OpenFileTable final : public LeaseCache {
 public:
  OpenFileTable(Executor& executor, ClientCore& client, KernelAgent& agent, KernelChannel& channel,
                MetadataCache& metadata, MountReadCache& read_cache);

  // These return null if the file is not open.
  MountFile* Find(FileId file);
  std::shared_ptr<KernelFile> FindKernelFile(FileId file);
  // Call directly before a reply whose size the kernel applies whenever the thread next runs.
  void RecordSizeReply(FileId file, uint32_t thread_id);
  const std::string& probe_directory() const { return control_.probe_directory(); }

  // For each reply to a direct read. The thread can have pinned its buffer at any time after its previous
  // read. Returns that time if pages of a writable mapping may have been dropped since.
  std::optional<TimePoint> CheckForDroppedBuffer(uint32_t thread_id);
  // For each page read of the open `file`. See MapperRegistry. `thread_id` may be zero.
  void RegisterMappers(FileId file, uint32_t thread_id);
  // Whether the kernel may have a page of a writable mapping.
  bool HasMappedPages() const;

  ReportedSizeTable& sizes() { return sizes_; }
  // `reported_size` matters only for the first handle. The open may be answered once `done` has run.
  void AddHandle(std::shared_ptr<MountHandle> handle, const FileAttributes& attributes, uint64_t grant_number,
                 ReportedSize reported_size, Task done);
  void RemoveHandle(const MountHandle& handle);
  MountHandle& GetHandle(uint64_t number) const { return *handles_.at(number); }
  std::vector<std::shared_ptr<MountHandle>> ListHandles() const;
  bool HasKnownSetIdBits(const MountHandle& handle);
  // Whether the file of the writable `handle` may have had a set-id bit while the mount's leases last held.
  bool MayHaveSetIdBits(const MountHandle& handle);

  // Returns a failure of buffered writes that no fsync has reported, also of closed handles. An exit and a
  // shell ignore the error of a close.
  std::optional<Error> TakeUnreportedError(FileId file);
  bool HasUnreportedError(FileId file);
  // Discards the errors of closed handles that were known before the file had `zero_truncation_count`.
  void DiscardTruncatedErrors(FileId file, uint64_t zero_truncation_count);

  // These are in saved_files.cc. The client must be idle.
  void Save(SavedMount& saved) const;
  void Restore(const SavedMount& saved);

  KernelTimeouts& timeouts() { return timeouts_; }
  // Returns how long the kernel may keep `attributes`. A notice for one of `ancestors` also ends that.
  Duration GrantAttributeTimeout(const FileAttributes& attributes, std::span<const FileId> ancestors);
  // The same for the entry `name` of `directory`, in a reply to the thread that must be sent
  // in this task.
  Duration GrantEntryTimeout(uint32_t thread_id, const PathReference& name, const FileAttributes& attributes);

  // For each reply with the attributes of a file that may be open.
  void RecordPermissions(const FileAttributes& attributes);
  // For a getattr that has overlapped a truncation, whose reply the kernel may discard. For a short time, the
  // three functions around this one then also cover a closed file.
  void TrackPermissions(const FileAttributes& attributes);
  // Returns the last attributes of an open file, with the recorded permissions.
  std::optional<FileAttributes> FindKernelAttributes(FileId file);
  // Runs `done` once the kernel has the recorded permissions, or after a timeout. It discards the reply to a
  // lookup or a getattr that overlaps a write, so the agent asks for a setattr, whose reply it always
  // applies.
  void ApplyPermissions(FileId file, Task done);
  // Has the agent look `file` up if a write may have made the kernel discard its link count. Runs `done`
  // after that or a timeout.
  void RefreshLinkCount(FileId file, Task done);
  bool IsApplyingPermissions() const { return permission_refresh_count_ != 0; }

  // As MetadataCache::BeginChange, for the kernel's caches too.
  DirectoryChange BeginDirectoryChange(FileId directory);

  // Whether this mount has all of the file's writable handles, as far as the cache knows.
  bool IsOnlyWriter(FileId file);
  // Keeps the kernel's pages, and the memory of all original pages, bounded.
  void RecordPageRead(size_t byte_count);

  // `handler` runs for each notice that ends the lease of an inode.
  void SetRevocationHandler(std::function<void(FileId)> handler) { revocation_handler_ = std::move(handler); }
  void HandleNotice(const LeaseNotice& notice, NoticeCallback done) override;
  void HandleRenewal(TimePoint expiry_time) override;
  void HandleExpiry(Task done) override;

 private:
  struct ClosedFile {
    FileAttributes attributes;
    std::shared_ptr<KernelPermissions> permissions;
    TimePoint use_time;
  };

  // Returns null unless the file is open or tracked.
  std::shared_ptr<KernelPermissions>* FindPermissions(FileId file);
  // Runs `step` for each open file, and `done` once all have ended.
  void RunForEachFile(void (KernelFile::*step)(Task), Task done);
  void LimitPages();
  void LimitOriginalPages();
  // A kept handle must not keep a removed file alive.
  void EvictUnlessLinked(FileId file);

  KernelAgent& agent_;
  InodeLockTracker& inode_locks_;
  AgentKernelControl control_;
  KernelFileContext context_;
  MetadataCache& metadata_;
  KernelTimeouts timeouts_{context_.executor, control_};
  ReportedSizeTable sizes_;
  MapperRegistry mappers_;
  std::function<void(FileId)> revocation_handler_;
  std::map<FileId, MountFile> files_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<MountHandle>> handles_;  // By number.
  uint64_t last_handle_number_ = 0;
  LeaseEpoch renewed_epoch_ = 0;
  // Since then the mount has missed no notice, and none has had a set-id bit. One can overtake an OpenReply.
  TimePoint set_id_notice_time_;
  absl::flat_hash_map<FileId, ClosedFile> closed_files_;            // See TrackPermissions.
  absl::flat_hash_map<FileId, UnreportedError> unreported_errors_;  // Of closed handles.
  // Closed in this period or the previous one with an unbounded size, which the kernel may still have.
  std::array<absl::flat_hash_set<FileId>, 2> unbounded_files_;
  absl::flat_hash_map<uint32_t, TimePoint> buffer_check_times_;  // By thread.
  uint64_t unchecked_page_bytes_ = 0;
  uint64_t evicted_cost_ = 0;            // Of the running drops of LimitPages.
  size_t permission_refresh_count_ = 0;  // Of the agent's running commands.
};

}  // namespace fairfs
