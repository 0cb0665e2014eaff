// The keys and records of the metadata store. docs/metadata.md has an overview.
#pragma once

#include "metadata/key_value_store.h"
#include "protocol/metadata_messages.h"
#include "protocol/pools.h"

namespace fairfs {

// The first byte of a key. The comments give the rest of the key and the record.
enum class Table : char {
  kAccount = 'A',            // name: AccountSettings
  kCodeTable = 'C',          // table: CodeSetTable, without its sets
  kDisk = 'D',               // disk: DiskInfo
  kGroup = 'G',              // group: GroupInfo
  kSharedHandle = 'H',       // file: SharedHandleRecord, if Inode::has_shared_handle
  kJob = 'J',                // name: JobRecord
  kLeaseHolder = 'L',        // client: LeaseHolderRecord
  kPastMembership = 'M',     // the map version that replaced it: MembershipRecord
  kPool = 'O',               // pool: PoolInfo
  kCodeSet = 'S',            // table, index: CodeSet
  kJobTableHeader = 'V',     // JobTableHeader
  kDeletionWitnesses = 'W',  // group: vector<DiskId>; see deletion_witnesses.h
  kExpiredLocks = 'X',       // file: vector<ExpiredLocksRecord>, the earliest first
  kAppend = 'a',             // file: AppendRecord
  kBase = 'b',               // base: BaseLocation, from its attempt until its chunks are deleted
  kCounters = 'c',           // Counters
  kDeletion = 'd',           // file: DeletionRecord
  kEntry = 'e',              // directory, cookie, name: FileId
  kFileHandle = 'f',         // client, file, handle: HandleId, if HandleRecord::is_indexed
  kFileGroups = 'g',         // file: sorted vector<GroupId> of all segments after 0 that were ever allocated
  kHandle = 'h',             // client, handle: HandleRecord
  kInode = 'i',              // file: Inode
  kLockHolder = 'k',         // client, file: FileId
  kLocks = 'l',              // file: vector<HeldLock>
  kAttempt = 'm',            // file, segment, base: AttemptRecord
  kTrash = 'T',              // directory, name and a null byte, sequence: TrashRecord
  kTrashExpiry = 'E',        // expiry time, sequence: TrashKey
  kSession = 'n',            // client: SessionRecord
  kOtherLinks = 'o',    // file, directory: uint32_t, the file's names there besides that of Inode::parent
  kQuota = 'q',         // uid: QuotaRecord
  kGroupQuota = 'Q',    // gid: QuotaRecord
  kProjectQuota = 'P',  // directory: QuotaRecord
  kReply = 'r',         // client, sequence: ReplyRecord
  kSegment = 's',       // file, index: SegmentLayout; for segment 0 only after a move or with bases
  kTruncation = 't',    // file: TruncationRecord
  kTruncationHistory = 'z',  // file: vector<PastTruncation>, if Inode::has_truncation_history
  kBackupObject = 'u',       // file, backup id, segment, group: BackupObjectRecord
  kLostWriter = 'v',         // file: FileTime, for each inode with has_lost_writer; see lost_writers.h
  kExtendedAttribute = 'x',  // file, name: string
  kRewrite = 'w',            // file: RewriteRecord
  kExpiry = 'y',             // base: ExpiryRecord
};

inline Table GetTable(std::string_view key) { return static_cast<Table>(key[0]); }

// Whether a scan sees the table's writes that have not reached the store. The other tables are scanned only
// before the leader has written to the range.
constexpr bool IsScanned(Table table) {
  return table == Table::kEntry || table == Table::kHandle || table == Table::kLockHolder ||
         table == Table::kQuota || table == Table::kGroupQuota || table == Table::kProjectQuota ||
         table == Table::kSegment || table == Table::kExtendedAttribute || table == Table::kOtherLinks ||
         table == Table::kRewrite || table == Table::kTrash || table == Table::kTrashExpiry ||
         table == Table::kFileHandle || table == Table::kAttempt || table == Table::kSharedHandle ||
         table == Table::kExpiry || table == Table::kBackupObject;
}

// Whether the leader acts on the table's writes when they commit.
constexpr bool IsObserved(Table table) {
  return table == Table::kRewrite || table == Table::kCodeTable || table == Table::kCodeSet ||
         table == Table::kAccount || table == Table::kDisk || table == Table::kGroup ||
         table == Table::kJob || table == Table::kJobTableHeader || table == Table::kDeletion ||
         table == Table::kTruncation || table == Table::kPastMembership || table == Table::kPool ||
         table == Table::kAttempt || table == Table::kSharedHandle || table == Table::kLostWriter;
}

// The first fields of SegmentLayout.
struct FirstSegmentLayout {
  uint32_t index = 0;
  uint32_t stripe_unit = 0;
  uint64_t seed = 0;
  std::vector<StripeTarget> targets;
};

// The values of `tag` are Linux's.
struct AclEntry {
  uint16_t tag = 0;
  uint16_t permissions = 0;
  uint32_t id = 0;
};
using Acl = std::vector<AclEntry>;

// See metadata/buffer_grants.h.
struct BufferGrantRecord {
  static constexpr size_t kRequiredFieldCount = 3;

  ClientId client;
  uint64_t number = 0;        // Unique for the client.
  uint32_t handle_count = 0;  // With HandleRecord::is_buffering. Zero once the client's session has expired.
};

// The reservation of an append that has lost its lock.
struct DetachedAppend {
  static constexpr size_t kRequiredFieldCount = 4;

  ClientId client;
  uint64_t end = 0;
  bool is_expired = false;       // Its session has ended. See SettleAppendsRequest.
  uint64_t resuming_handle = 0;  // Through which it was last resumed after that, or zero.
  // Present while it is tentative (see LocateAppendRequest). Otherwise the file's size covers `end`.
  std::optional<uint64_t> begin;
};

// See metadata/trash.h.
struct TrashState {
  static constexpr size_t kRequiredFieldCount = 5;

  uint32_t name_count = 0;  // Of its TrashRecords.
  bool is_dormant = false;
  // The rest is for directories. See TrashPolicy.
  std::optional<Duration> retention;
  std::optional<Duration> min_age;
  FileTime last_expiry_time;  // Of the entries that have been removed from it.
  FileId restored_copy;       // The latest, or zero.
};

// The file may have bases that must be encoded again. See BaseRewriter.
struct RewriteRecord {
  static constexpr size_t kRequiredFieldCount = 1;

  uint32_t first_index = 0;  // The segments below it have none.
  uint64_t revision = 0;     // Rises with each truncation or reopening that logs it.
  // Unless it is zero, segment 0 may have data that no scan reports. Each close that finds this raises it.
  uint64_t header_close_count = 0;
};

struct Inode {
  static constexpr size_t kRequiredFieldCount = 14;

  // `is_size_exact` is not maintained here; see GetAttributes. A directory's size is its entry count.
  FileAttributes attributes;
  FileId parent;  // The directory of one of its names.
  LayoutPolicy policy;
  std::string symlink_target;
  uint32_t extended_attribute_count = 0;

  uint64_t generation = 0;
  SegmentSize segment_size;
  std::optional<FirstSegmentLayout> first_segment;
  bool has_later_segments = false;  // The file has had a record in Table::kSegment at some time.
  uint32_t handle_count = 0;
  uint32_t writer_count = 0;
  bool has_lost_writer = false;  // Data may extend past the size although no writable handle exists.
  bool is_truncating = false;
  uint64_t charged_bytes = 0;             // The data that its quotas count.
  FileTime report_floor;                  // On the ReportClock. An earlier WriteReport is out of date.
  uint64_t move_generation = 0;           // The highest SegmentLayout::generation that the file has had.
  uint64_t extended_attribute_bytes = 0;  // Of the names and values.
  FileId project;                         // The top directory of its project, or zero.
  Acl access_acl;                         // Empty if the mode says everything.
  Acl default_acl;
  FileTime writer_loss_time;  // When a write was last abandoned, or a writer's session ended. Zero if never.
  std::optional<BufferGrantRecord> buffer_grant;
  std::vector<GenerationRange> lost_generations;  // See FileView.
  // The user other than root who has opened it for writing since it last had no writer. kAnyUid for several.
  std::optional<uint32_t> writer_uid;
  // The names in Table::kOtherLinks. Those that were created before format 4 are missing there.
  uint32_t other_link_count = 0;
  uint64_t zero_truncation_count = 0;  // Of the truncations to size 0.
  // See RestoreAuditor. Absent if no restore has reached it, or only one by a build without audits.
  std::optional<bool> needs_audit;
  std::vector<ByteRange> lost_ranges;  // See FileView.
  // No write has been reported or abandoned since its creation or its last truncation to zero.
  bool is_unwritten = false;
  // Until the audit: the backup had an unfinished truncation, which has created any objects that it missed.
  bool has_restored_truncation = false;
  std::optional<uint64_t> backup_digest;  // In a backup and until the audit; see DataDigests.
  bool has_no_data_in_backup = false;     // Only in a backup: the disks held no data of the file.
  std::optional<uint64_t> backup_id;      // In a backup and until the audit; selects its BackupObjectRecords.
  // See FileView. Set by an append lock, until no append can land any more.
  std::optional<uint64_t> append_floor;
  // Only in records of format 4, where `is_unwritten` is stale unless this matches.
  std::optional<uint32_t> unwritten_checksum;
  // An append outside `appending_clients` may still land, so no later append clears `append_floor`.
  bool has_unlocked_append = false;
  // Those that have had the append lock and have not reported the end of that append.
  std::vector<ClientId> appending_clients;
  bool may_have_expired_locks = false;  // In Table::kExpiredLocks.
  std::vector<DetachedAppend> detached_appends;
  PoolPolicy pools;
  JobId writer_job;        // That last opened it for writing, and is charged for its migration. May be zero.
  bool has_bases = false;  // A segment has had a base or a floor at some time.
  FileTime creation_time;  // Zero before format 5.
  std::optional<TrashState> trash;
  bool has_shared_handle = false;     // It counts in `handle_count`. See SharedHandleTable.
  uint64_t truncated_base_bytes = 0;  // Its bases store them past their ends, so its quotas count them too.
  bool has_truncation_history = false;
  JobId successor_job;  // Replaces `writer_job` once that is removed. Zero if it was not registered.
  BaseId
      last_base_of_former_owner;  // The highest id that had been issued when `attributes.uid` last changed.

  // A restore may have lost its bases.
  bool MayHaveEvictions() const { return has_bases || !lost_generations.empty(); }

  bool HasTentativeAppend() const {
    return std::ranges::any_of(detached_appends,
                               [](const DetachedAppend& append) { return append.begin.has_value(); });
  }

  void ClearAppendFloor() {
    appending_clients.clear();
    detached_appends.clear();
    append_floor.reset();
    has_unlocked_append = false;
  }

  uint32_t ComputeUnwrittenChecksum() const {
    const uint64_t time_hash = MixBits(attributes.change_time.time_since_epoch().count());
    return MixBits(MixBits(time_hash + attributes.size) + uint64_t{2} * writer_count + has_lost_writer);
  }
  // Call this after decoding an inode that will be stored again.
  void VerifyUnwrittenChecksum() {
    if (unwritten_checksum && *unwritten_checksum != ComputeUnwrittenChecksum()) is_unwritten = false;
    unwritten_checksum.reset();
  }
  bool NeedsAudit() const { return needs_audit.value_or(!lost_generations.empty()); }
  void ClearBackupFields() {
    backup_digest.reset();
    backup_id.reset();
  }
  void ClipLostRanges(uint64_t size) {
    std::erase_if(lost_ranges, [size](const ByteRange& range) { return range.begin >= size; });
    if (!lost_ranges.empty()) lost_ranges.back().end = std::min(lost_ranges.back().end, size);
  }
  // Keeps an unused grant if its client may return from a session expiry with buffered writes.
  void RemoveBufferingHandle() {
    if (!buffer_grant || buffer_grant->handle_count == 0) return;
    if (--buffer_grant->handle_count == 0 && !has_lost_writer) buffer_grant.reset();
  }
  // Truncations and moves draw from one sequence, because both are fenced by an object's generation.
  uint64_t GetNextGeneration() const { return std::max(generation, move_generation) + 1; }
  FileId GetId() const { return FileId{attributes.inode}; }
  bool IsDormant() const { return trash && trash->is_dormant; }
  bool IsDirectory() const { return attributes.type == FileType::kDirectory; }
  bool IsSizeExact() const { return writer_count == 0 && !has_lost_writer && !is_truncating; }
  FileAttributes GetAttributes() const {
    FileAttributes result = attributes;
    result.is_size_exact = IsSizeExact();
    return result;
  }
};

// An object that had data just after a backup's snapshot. Exists only in a backup, and after a restore until
// every file has been audited.
struct BackupObjectRecord {
  static constexpr size_t kRequiredFieldCount = 2;

  uint64_t data_end = 0;  // Zero if the object was damaged.
  uint64_t digest = 0;
  std::optional<uint64_t> extent_digest;  // See ObjectSummary. Absent before format 6.
  uint64_t data_bytes = 0;                // Zero once the audit has accounted for those that are missing.
  uint64_t evictable_bytes = 0;           // Of `data_bytes`, those that the snapshot's attempts can evict.
  Epoch epoch;                            // Of its group, before the snapshot.
};

struct Counters {
  static constexpr size_t kRequiredFieldCount = 3;

  uint64_t next_file_id = kRootInode;
  uint64_t file_count = 0;
  // Of new groups. After a restore, disks may hold newer versions under the same group ids.
  Epoch first_epoch{1};
  uint64_t first_file_id =
      0;  // Objects with lower ids belong to an earlier file system, which may be restored.
  // Format 2 charged only an inode and its data, and only to its owner. That still holds for the file ids in
  // this range, which QuotaRecounter empties.
  uint64_t recount_begin = 0;
  uint64_t recount_end = UINT64_MAX;
  uint64_t unassigned_move_count = 0;   // See ScanReply.
  bool needs_audit = false;             // An inode may have Inode::needs_audit.
  Duration report_clock_offset{};       // See ReportClock.
  uint64_t attached_restore_stamp = 0;  // Of the last restore that was attached.
  BaseId last_base_id;
  bool uses_default_codes = false;  // False if a release without erasure codes created the file system.
  uint64_t loss_map_version = 0;    // See RequestContext.
  uint64_t trash_count = 0;         // Of TrashRecords.
  uint64_t last_trash_sequence = 0;
  std::optional<Duration> lowest_trash_min_age;  // That any directory has had.
  // From a restore until the disks' chunks are listed: the code tables do not say where chunks are.
  bool are_code_tables_detached = false;
  uint64_t lost_writer_cursor = 0;  // Files from this id on may be missing in Table::kLostWriter.
  // `last_base_id` of the backup that was restored last. A higher base has every write of that backup.
  std::optional<BaseId> last_backup_base_id;
};

struct BaseLocation {
  static constexpr size_t kRequiredFieldCount = 2;

  FileId file;
  uint32_t segment = 0;
};

// The objects whose eviction records of one base are yet to expire.
struct ExpiryRecord {
  static constexpr size_t kRequiredFieldCount = 4;

  FileId file;
  uint32_t segment = 0;
  uint64_t map_version = 0;  // When the evictions ended.
  std::vector<GroupId> groups;
  bool is_from_format_5 = true;  // See ExpireEvictionsRequest::objects_if_empty.
};

struct QuotaRecord {
  static constexpr size_t kRequiredFieldCount = 5;

  uint32_t unused_id = 0;
  uint64_t byte_limit = 0;  // 0 is unlimited.
  uint64_t file_limit = 0;  // 0 is unlimited.
  uint64_t used_bytes = 0;
  uint64_t file_count = 0;
  int64_t used_bytes_carry = 0;  // In units of 2^64 bytes, which sparse files can reach.

  uint64_t GetUsedBytes() const { return used_bytes_carry > 0 ? UINT64_MAX : used_bytes; }
};

struct HandleRecord {
  static constexpr size_t kRequiredFieldCount = 3;

  FileId file;
  bool is_readable = false;
  bool is_writable = false;
  bool is_buffering = false;  // It counts in Inode::buffer_grant.
  bool is_indexed = false;    // In Table::kFileHandle. Only a client without the cluster key needs that.
  uint64_t clock_epoch = 0;   // Not used since format 5.
  Duration clock_offset{};    // ReportClock::GetOffset at the open.
};

struct SharedHandleRecord {
  static constexpr size_t kRequiredFieldCount = 1;

  bool is_file_removed = false;
};

// The handles up to this id are found by one scan, so they are not indexed.
inline constexpr uint64_t kMaxUnindexedHandle = 4096;

// See ReserveAppendRequest. Exists only while `client` has the file's kAppend lock.
struct AppendRecord {
  static constexpr size_t kRequiredFieldCount = 2;

  ClientId client;
  uint64_t end = 0;
  // Another append may take its head. If a later append had followed `end` by then, the range would remain as
  // a gap.
  bool is_contested = false;
  std::optional<uint64_t> begin;  // See DetachedAppend.
};

struct HeldLock {
  ClientId client;
  FileLock lock;
};

// See expired_locks.h.
struct ExpiredLocksRecord {
  static constexpr size_t kRequiredFieldCount = 3;

  ClientId client;
  std::vector<HeldLock> locks;    // Empty once the client has taken them back.
  std::vector<HandleId> handles;  // That expired with them, and have not been reopened.
};

enum class SessionState : uint8_t {
  kActive,
  kExpiring,  // Its handles and locks are being released.
  kExpired,   // Becomes active again with the next mutation.
  kClosing,
  kClosed,
};

struct SessionRecord {
  static constexpr size_t kRequiredFieldCount = 4;

  SessionState state = SessionState::kActive;
  uint32_t peer_uid = 0;
  uint32_t expiry_count = 0;
  uint64_t completed_below = 0;
  uint64_t loss_map_version = 0;  // The highest RequestContext::loss_map_version of the client.
  std::string description;        // See KeepAliveRequest.
  // Until the session has expired, the client's requests are refused. See EvictClientRequest.
  bool is_evicted = false;
  bool is_powered_off = false;
  bool has_unlogged_handles = false;  // Possibly, until the session ends. See SharedHandleTable.
};

// A client that may serve from its caches. A new leader waits for it.
struct LeaseHolderRecord {
  static constexpr size_t kRequiredFieldCount = 2;

  uint32_t peer_uid = 0;
  uint64_t incarnation = 0;
};

struct MemberServer {
  ServerId server;
  std::string failure_domain;

  bool operator==(const MemberServer&) const = default;
};

// The storage servers of a cluster map. See StorageContact.
struct MembershipRecord {
  static constexpr size_t kRequiredFieldCount = 1;

  std::vector<MemberServer> servers;  // Sorted by id.
};

struct Truncation {
  FileId file;
  uint64_t generation = 0;
};

// The outcome of a mutation, kept to answer its retries.
struct ReplyRecord {
  static constexpr size_t kRequiredFieldCount = 4;

  MessageType type = 0;
  std::optional<Error> error;
  std::string body;
  std::optional<Truncation> awaited_truncation;  // The reply is withheld until this is complete.
};

struct TruncationRecord {
  static constexpr size_t kRequiredFieldCount = 3;

  uint64_t size = 0;
  uint64_t generation = 0;
  uint32_t end_index = UINT32_MAX;  // The segments from this index on are done.
  JobId job;
  // The file's exact size before the truncation, if it had no handle.
  std::optional<uint64_t> old_size;
};

// The file's data in `group` from `size` on is truncated, unless its version is above `version`. See
// truncation_history.h.
struct PastTruncation {
  GroupId group;
  uint64_t size = 0;
  Version version;
};

struct DeletionRecord {
  static constexpr size_t kRequiredFieldCount = 2;

  std::vector<GroupId> groups;  // These may hold objects of the deleted file.
  bool has_segment_records = false;
};

struct JobTableHeader {
  static constexpr size_t kRequiredFieldCount = 2;

  uint64_t version = 0;
  int64_t entry_count = 0;  // Jobs and accounts.
};

struct JobRecord {
  static constexpr size_t kRequiredFieldCount = 3;

  JobSettings settings;
  std::optional<uint32_t> owner_uid;
  WallTime active_time;  // Updated at most hourly.
};

// Integers are big-endian in keys, so that keys sort numerically.
inline void AppendKeyPart(uint64_t value, std::string& key) {
  const uint64_t big_endian = __builtin_bswap64(value);
  key.append(reinterpret_cast<const char*>(&big_endian), sizeof(big_endian));
}
inline void AppendKeyPart(std::string_view text, std::string& key) { key.append(text); }
template <typename Tag, typename Integer>
void AppendKeyPart(StrongId<Tag, Integer> id, std::string& key) {
  AppendKeyPart(uint64_t{id.value}, key);
}

template <typename... Parts>
std::string MakeKey(Table table, const Parts&... parts) {
  std::string key(1, static_cast<char>(table));
  (AppendKeyPart(parts, key), ...);
  return key;
}

// Returns the range of the keys that begin with `prefix`, which begins with a Table.
inline KeyRange MakePrefixRange(std::string prefix) {
  std::string end = prefix;
  while (end.back() == '\xff') end.pop_back();
  end.back() = static_cast<char>(static_cast<unsigned char>(end.back()) + 1);
  return {std::move(prefix), std::move(end)};
}

// Returns the integer part number `index` of `key`.
inline uint64_t GetKeyInteger(std::string_view key, size_t index) {
  uint64_t big_endian = 0;
  key.copy(reinterpret_cast<char*>(&big_endian), sizeof(big_endian), 1 + index * sizeof(big_endian));
  return __builtin_bswap64(big_endian);
}

// Returns the text that follows the `integer_count` integer parts of `key`.
inline std::string GetKeyText(std::string_view key, size_t integer_count) {
  return std::string(key.substr(1 + integer_count * sizeof(uint64_t)));
}

// The cookie is a hash of the name, so one key serves both lookups and listings that resume.
inline std::string MakeEntryKey(FileId directory, std::string_view name) {
  return MakeKey(Table::kEntry, directory, std::max<uint64_t>(MakeJobId(name).value >> 1, 3), name);
}

}  // namespace fairfs
