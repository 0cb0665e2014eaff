// The client's protocol logic. It is single-threaded and performs no I/O of its own.
//
// Every operation retries until its timeout. It then fails with a retryable error only if no attempt can
// have taken effect, and otherwise with kOutcomeUnknown. A callback never runs before the call returns.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "client/lease_client.h"
#include "client/metadata_client.h"
#include "fairfs/client.h"
#include "protocol/metadata_messages.h"
#include "protocol/object.h"

namespace fairfs {

class ClusterMapCache;
class SharedLockTable;

struct ClientCoreOptions {
  std::vector<Address> metadata_addresses;
  Duration timeout = 5min;
  // Hands the caller's memory to the transport in place of a copy. Valid only for a transport that drops a
  // payload before the call completes and that implements Transport::DetachPayloads.
  bool is_zero_copy = false;
  uint64_t max_read_ahead_bytes = 8 * kGiB;   // For all files. Zero turns LogOrderReader off.
  bool closes_in_background = false;          // No caller waits for FileHandle::Close.
  std::optional<SavedSession> saved_session;  // Continues it in place of starting one.
  // Buffers writes only under a BufferGrant, so that other clients' writes are never reordered with them.
  bool needs_buffer_grants = false;
  std::string description;  // For `fairfs client list`.
  // If set, each change also depends on the locks of the other cores that have this table.
  std::shared_ptr<SharedLockTable> shared_locks;
  // If set, this core only holds leases for the core that has this cache, and fetches no layouts.
  ClusterMapCache* parent_map_cache = nullptr;
};

// Returns $FAIRFS_READ_AHEAD, or else a quarter of the available memory.
Result<uint64_t> ChooseReadAheadBytes();

using LockFilter = std::function<bool(const FileLock&)>;

// Separates the writes to a part of one stripe unit that preceded a query from all later ones.
struct VersionLimit {
  ByteRange range;
  uint64_t generation = 0;  // Of the file.
  GroupId group;
  Version version;  // The lowest one, with no `group`, if the range had no segment.
  std::optional<uint64_t> zero_truncation_count;  // See FileView. In `generation`, if it is known.
};

// Which data a write may replace. A write that would replace other data fails with kAlreadyExists.
struct WriteCondition {
  // Returns whether the caller knows every write to the range so far. Those may then be replaced, and no
  // later one, however long this write is delayed. If it is null, no data may be replaced.
  std::function<bool()> is_cache_current;
  bool may_replace_any_data = false;  // Overrides the above.
  bool keeps_size = false;            // The bytes past the end of the file are discarded.
  // Selects locks of the file's other handles that fence this write as its handle's own locks do. Their loss
  // gives kIoError. May be null.
  LockFilter is_fencing_lock;
  // It is the write-back of a dirty page. A recall of the AccessRights waits for it, so it needs none.
  bool is_dirty_page = false;
  // In place of `is_cache_current`, for one extent in its range: only earlier writes may be replaced. Gives
  // kStaleGeneration if a truncation, a move or a migration has made it unusable.
  std::optional<VersionLimit> version_limit;
};

// A write at what was just the end of the file, which may have been meant as an append.
struct PossibleAppend {
  WriteExtent extent;
  // It then fails unless the file still ends at its offset, and waits for a metadata leader.
  bool is_probable = false;
  bool is_file_shared = true;         // Another client may have the file open for writing.
  std::shared_ptr<ByteRange> prefix;  // See FileHandle::WriteWithPrefix.
};

// An open regular file. Buffers must stay valid until the callback runs, and are not touched afterwards.
// The owner must call Close; operations keep the handle alive.
class FileHandle {
 public:
  virtual ~FileHandle() = default;

  // As of the open.
  virtual const FileAttributes& GetAttributes() const = 0;
  virtual bool IsCreated() const = 0;
  // The job that its requests are charged to.
  virtual JobId GetJob() const = 0;
  // Takes effect once the leader has renewed the capability. Another user's job gives the caller's own.
  virtual void ChangeJob(std::string job) = 0;
  // See DirectoryGrant.
  virtual const std::optional<FileAttributes>& GetDirectoryAttributes() const = 0;
  // Returns the size in the file's kWriteBehindAttribute, which applies only if the caller then sets it.
  virtual std::optional<uint64_t> GetWriteBehindSetting() const = 0;
  // Replaces the `write_behind_bytes` of the open.
  virtual void SetWriteBehindBytes(uint64_t byte_count) = 0;
  // These two cover all of this client's handles of the file. The error is that of a buffered write which has
  // failed since this handle was opened, even if a Sync has reported it.
  virtual bool HasBufferedWrites() const = 0;
  virtual std::optional<Error> GetBufferedWriteError() const = 0;
  virtual FileStatistics GetStatistics() const = 0;

  // Updates a stale access time, as each read does. For a caller that serves reads from a cache.
  virtual void RecordRead() = 0;
  // For a caller that uses this handle for another open, at which the file has `attributes`.
  virtual void RecordReuse(const FileAttributes& attributes) = 0;
  // For a user other than the opener. After each reopen, no write is sent until the leader has cleared the
  // set-id bits for `writer`. Waits until the handle is confirmed, so that no earlier reopen is in flight.
  virtual void AddWriter(const RequestContext& writer, const CallOptions& options, Callback<void> done) = 0;
  // The caller is about to set the modification time, so that of the writes so far is never reported.
  virtual void DiscardModificationTime() = 0;
  // Returns the number of bytes read, which is less than `data.size()` only at the end of the file.
  virtual void Read(uint64_t offset, std::span<char> data, const CallOptions& options,
                    Callback<size_t> done) = 0;
  // As Read, but leaves the access time unchanged.
  virtual void Prefetch(uint64_t offset, std::span<char> data, const CallOptions& options,
                        Callback<size_t> done) = 0;
  virtual void ReadList(std::span<const ReadExtent> extents, const CallOptions& options,
                        Callback<std::vector<size_t>> done) = 0;
  virtual void Write(uint64_t offset, std::span<const char> data, const CallOptions& options,
                     Callback<void> done) = 0;
  // As Write, but on nearly full disks it extends the file in order. If it fails for lack of space or quota
  // and has stored exactly a prefix of `data`, then `prefix` receives that range.
  virtual void WriteWithPrefix(uint64_t offset, std::span<const char> data, const CallOptions& options,
                               std::shared_ptr<ByteRange> prefix, Callback<void> done) = 0;
  virtual void WriteList(std::span<const WriteExtent> extents, const CallOptions& options,
                         Callback<void> done) = 0;
  // Writes at the end of the file under a LockKind::kAppend lock, and returns the offset.
  void Append(std::span<const char> data, const CallOptions& options, Callback<uint64_t> done) {
    AppendWithPrefix(data, options, nullptr, std::move(done));
  }
  // If the append fails for lack of space or quota, a non-null `prefix` receives the range that it has
  // written.
  virtual void AppendWithPrefix(std::span<const char> data, const CallOptions& options,
                                std::shared_ptr<ByteRange> prefix, Callback<uint64_t> done) = 0;
  // Fails with kAlreadyExists, having written nothing, if the range has data. Otherwise acts as an unbuffered
  // Write, inside whose range no append starts.
  virtual void WritePossibleAppend(const PossibleAppend& write, const CallOptions& options,
                                   Callback<void> done) = 0;

  // For the write-back of a cache: completes once the data is durable, without waiting for the caches of
  // other clients, which may be waiting for this one. WaitForAnnouncement or Sync completes the write.
  virtual void WriteBack(std::span<const WriteExtent> extents, std::optional<WriteCondition> condition,
                         const CallOptions& options, Callback<void> done) = 0;
  virtual void WaitForAnnouncement(const CallOptions& options, Callback<void> done) = 0;
  // Returns limits that cover `ranges`, in any order.
  virtual void QueryVersionLimits(std::span<const ByteRange> ranges, const CallOptions& options,
                                  Callback<std::vector<VersionLimit>> done) = 0;
  // The grant number of the kContents lease that came with the open, or zero. Valid in the open's callback.
  virtual uint64_t GetContentsGrantNumber() const = 0;
  // See AcquireLeaseRequest for `is_optional`.
  virtual void AcquireContentsLease(LeaseEpoch epoch, bool is_optional, const CallOptions& options,
                                    Callback<LeaseGrant> done) = 0;
  // For a holder of kContents. The right to cache pages lasts from `done` until the LeaseCache acknowledges
  // kRecallAccess. `is_exclusive` needs a writable handle. Fails if the lease epoch ends first.
  virtual void AcquirePageLease(bool is_exclusive, Callback<void> done) = 0;

  // Returns the attributes with an exact size.
  virtual void Stat(const CallOptions& options, Callback<FileAttributes> done) = 0;
  // With `grow_only` the file never shrinks, as for fallocate.
  virtual void Truncate(uint64_t size, bool grow_only, const CallOptions& options,
                        Callback<FileAttributes> done) = 0;
  // Waits for earlier writes, returns any write-behind error, and records the size and modification time.
  virtual void Sync(const CallOptions& options, Callback<void> done) = 0;

  // A handle whose session has expired while it had a lock gives kIoError for reads, writes and truncations,
  // except Prefetch, until the lost ranges are unlocked. A caller that serves reads from a cache must use
  // Read while this returns false.
  virtual bool AreLocksCurrent() const = 0;
  // Waits for the leader's confirmation if that is needed, and returns kIoError as a write would.
  virtual void VerifyLocks(const CallOptions& options, Callback<void> done) = 0;
  // Whether `is_owned` selects one of this handle's locks, lost ones included.
  virtual bool HasLock(const LockFilter& is_owned) const = 0;
  // Makes the changes of the user `uid` depend on this handle's locks too, until it has none. See UserLocks.
  virtual void AddDependentUid(uint32_t uid) = 0;
  virtual const std::set<uint32_t>& GetDependentUids() const = 0;
  // For a caller whose locks apply to all of its handles. Returns kIoError if a lock that `is_owned` selects
  // among those of the file's other handles is lost. With `adopts_locks`, this handle then has those locks
  // too, so their loss fences its writes. `is_owned` and `done` may run before the call returns.
  virtual void VerifyOwnerLocks(LockFilter is_owned, bool adopts_locks, const CallOptions& options,
                                Callback<void> done) = 0;
  // For a restored handle whose saved state lacks the locks that `owner` may have set through it.
  virtual void RecoverLocks(LockKind kind, uint64_t owner) = 0;
  // A conflict gives kWouldBlock unless `wait` is set.
  virtual void SetLock(const FileLock& lock, bool wait, const CallOptions& options, Callback<void> done) = 0;
  virtual void TestLock(const FileLock& lock, const CallOptions& options,
                        Callback<std::optional<FileLock>> done) = 0;

  // For ClientCore::RestoreHandle. The client must be idle.
  virtual SavedHandle Save() const = 0;

  // Does what Sync does and releases the handle, but not the locks that were set through it.
  void Close(const CallOptions& options, Callback<void> done) {
    CloseAndUnlock({}, options, std::move(done));
  }
  // As Close, and then applies `unlocks`. Both go on after a timeout or a cancellation.
  virtual void CloseAndUnlock(std::vector<FileLock> unlocks, const CallOptions& options,
                              Callback<void> done) = 0;
};

struct ClientContext;

// In each request the caller sets `context.credentials` and `context.job`; the core sets `context.id`.
class ClientCore {
 public:
  ClientCore(Executor& executor, Transport& transport, ClientCoreOptions options);
  ~ClientCore();

  // Sends any request of protocol/metadata_messages.h other than those that have a method here or in
  // FileHandle. Sizes in the reply are lower bounds unless `is_size_exact` is set; see ResolveSize.
  template <typename Request>
  void CallMetadata(Request request, const CallOptions& options, Callback<typename Request::Reply> done) {
    MetadataClient& metadata = GetMetadataClient();
    metadata.Call(std::move(request), metadata.MakeDeadline(options), std::move(done));
  }

  // See OpenOptions for `write_behind_bytes`.
  void Open(OpenRequest request, uint64_t write_behind_bytes, const CallOptions& options,
            Callback<std::shared_ptr<FileHandle>> done);
  // Returns the attributes with a size that includes every acknowledged write.
  void Stat(StatRequest request, const CallOptions& options, Callback<FileAttributes> done);
  // Returns `attributes` with such a size, asking the storage servers if necessary.
  void ResolveSize(const RequestContext& caller, const FileAttributes& attributes, const CallOptions& options,
                   Callback<FileAttributes> done);
  void Truncate(TruncateRequest request, const CallOptions& options, Callback<FileAttributes> done);

  // Returns FileSystemIdentity::id, from the leader's map.
  void GetFileSystemId(const CallOptions& options, Callback<uint64_t> done);

  LeaseClient& GetLeaseClient();
  // Retries and lease polls do not count.
  uint64_t GetMetadataCallCount() const;

  // Waits until the buffered writes of all files have been acknowledged or have failed.
  void FlushBufferedWrites(const CallOptions& options, Callback<void> done);

  // Whether the client has `handle_count` handles, and no mutation, append or buffered write in progress.
  bool IsIdle(size_t handle_count) const;
  // For another process, which takes the place of this idle one.
  SavedSession SaveSession() const;
  std::shared_ptr<FileHandle> RestoreHandle(const SavedHandle& saved);

  // Ends the session, which releases all handles and locks. No operation may be started afterwards.
  void CloseSession(const CallOptions& options, Callback<void> done);

 private:
  MetadataClient& GetMetadataClient();

  std::unique_ptr<ClientContext> context_;
};

}  // namespace fairfs
