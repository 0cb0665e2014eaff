// Metadata requests about open files, sizes, segments, locks and sessions. Types 550 to 599.
//
// While a truncation of a file is in progress, the leader delays that file's requests for attributes and
// layouts. It answers kUnavailable if the delay is long.
#pragma once

#include <algorithm>
#include <optional>

#include "protocol/base_grant.h"
#include "protocol/capability.h"
#include "protocol/clock_reading.h"
#include "protocol/layout.h"
#include "protocol/lease_messages.h"
#include "protocol/metadata_context.h"
#include "protocol/timings.h"

namespace fairfs {

inline constexpr uint32_t kMaxSegmentsPerRequest = 64;
// Long, because open files stay usable while all metadata servers are down.
inline constexpr Duration kCapabilityLifetime = 24h;
inline constexpr Duration kMaxKeepAliveInterval = 55s;
inline constexpr size_t kMaxClientDescriptionLength = 256;

// Exceeds the lifetime of a lease holder that has been given the renewal `interval` twice.
constexpr Duration ComputeSessionTimeout(Duration interval) {
  return kSessionTimeout + (interval - kKeepAliveInterval) * 5 / 2;
}

// A consistent view of a regular file. A layout may name a group that is newer than the client's cluster
// map; the client then fetches the map.
struct FileView {
  static constexpr size_t kRequiredFieldCount = 5;

  FileAttributes attributes;
  uint64_t generation = 0;
  SegmentSize segment_size;
  std::vector<SegmentLayout> segments;
  Capability capability;
  std::vector<GenerationRange> lost_generations;  // Each ends at the stamp of a restore of the file.
  std::optional<uint64_t> zero_truncation_count;  // Of the truncations to size 0.
  // Sorted. A hole in these may stand for data that was moved, truncated or deleted after a restored backup.
  std::vector<ByteRange> lost_ranges;
  // An append in flight may have chosen any offset from this one on, whatever has extended the file since.
  std::optional<uint64_t> append_floor;
  bool has_tentative_append = false;                  // See LocateAppendRequest.
  std::optional<std::vector<BaseGrant>> base_grants;  // Absent if the peer needs none.
};

struct OpenReply {
  static constexpr size_t kRequiredFieldCount = 6;

  HandleId handle = 0;
  bool is_created = false;
  FileView file;  // With the first few allocated segments. Segment 0 is absent if no disk was available.
  LeaseGrant lease;
  std::optional<uint64_t> write_behind_bytes;  // From kWriteBehindAttribute, if the handle is writable.
  std::optional<FileAttributes> directory;     // See DirectoryGrant.
  // Not zero if the handle may buffer writes. Another client's writable open or truncation then waits until
  // the handle is closed, or has answered a kRevokeBuffer notice with a SetBufferingRequest.
  uint64_t buffer_grant_number = 0;
  // For the times of WriteReport. It is later than every explicit change of the modification time so far.
  std::optional<FileTime> leader_time;
  bool is_over_quota = false;       // A write that extends the file needs a RecordAccessRequest first.
  bool has_restored_locks = false;  // See OpenRequest::expired_lock_handle.
  ClockReading leader_clock;        // See WriteRequest::send_time.
  WallTime report_time;             // See KeepAliveReply.
  uint64_t loss_map_version = 0;    // See RequestContext.
  // Many clients read the file, so the client should set OpenRequest::accepts_unlogged_handle from now on.
  bool has_shared_handle = false;
  // The leader keeps the file but has no record of `handle`. That needs no CloseRequest, and must be replaced
  // by a reopen before any request names it. See metadata/shared_handle_table.h.
  bool is_unlogged = false;
};

// Opens a regular file (kIsDirectory for a directory). The handle keeps an unlinked file alive. While a
// writable handle exists, the file's size is inexact.
struct OpenRequest {
  static constexpr size_t kRequiredFieldCount = 15;
  FAIRFS_METADATA_REQUEST(550, OpenReply, true, kNamespace);

  RequestContext context;
  PathReference path;
  bool is_readable = true;
  bool is_writable = false;
  bool is_for_execution = false;  // Requires execute permission in place of read permission.
  bool create = false;
  bool exclusive = false;
  bool truncate = false;  // The reply is sent once the truncation is complete.
  bool follow_symlink = true;
  uint32_t mode = 0644;                // For a new file.
  std::optional<LayoutPolicy> policy;  // For a new file, in place of its directory's.
  uint32_t umask = 0;                  // Ignored in a directory with a default ACL.
  bool keeps_access_time = false;      // As O_NOATIME.
  LeaseEpoch lease_epoch = 0;          // Asks for the kContents and kWrite leases that conflict with none.
  DirectoryGrant directory_grant;
  // A mount asks for a buffer grant with these. The second lets kWriteBehindAttribute override the first.
  bool buffers_by_default = false;
  bool obeys_write_behind_attribute = false;
  // That of a handle of `path.base` that the session has lost. While valid, it replaces the permission check.
  std::optional<Capability> reopen_capability;
  // For a reopen: the handle writes nothing before a RecordAccessRequest that it has yet to send.
  bool will_prepare_write = false;
  // An executable file with a reader gives kWouldBlock, so that the client sends a CheckExecutionRequest.
  bool checks_execution = false;
  // For a reopen: the lost handle if it had locks, and the generation in which it was last confirmed. The
  // client gets its locks of the file back unless a conflicting one has been granted since.
  HandleId expired_lock_handle = 0;
  uint64_t expired_lock_generation = 0;
  // The client acknowledges each HandleRecall until its session ends, also while it has no handle. Must be
  // false once an earlier attempt may still be executed, which could leave a logged handle that nobody
  // closes.
  bool accepts_unlogged_handle = false;
  // If set, any other file at `path` gives kAlreadyExists. No file has the id 0.
  std::optional<FileId> expected_file;
};

struct SetBufferingReply {
  bool is_buffering = false;  // False after a release, or if the grant has ended.
};

// Releases or confirms a handle's part of a buffer grant. A confirmation also succeeds for a handle that was
// reopened after a session expiry, unless another client has opened the file for writing or truncated it.
struct SetBufferingRequest {
  FAIRFS_METADATA_REQUEST(597, SetBufferingReply, true, kOpenFile);

  RequestContext context;
  FileId file;
  HandleId handle = 0;
  uint64_t grant_number = 0;
  bool is_buffering = false;
};

inline constexpr Duration kAccessTimeResolution = 24h;

// Returns whether a read at `time` updates the access time, by the rule of Linux's `relatime`.
constexpr bool IsAccessTimeStale(const FileAttributes& attributes, FileTime time) {
  return attributes.access_time <= std::max(attributes.modification_time, attributes.change_time) ||
         attributes.access_time <= time - kAccessTimeResolution;
}

// Applies the side effect of a read, which updates a stale access time, or of a write, which clears the
// set-id bits. Needs the handle or the permission. Idempotent, so it needs no request sequence.
struct RecordAccessRequest {
  FAIRFS_METADATA_REQUEST(590, EmptyReply, false, kOpenFile);
  static constexpr size_t kRequiredFieldCount = 4;

  RequestContext context;
  FileId file;
  HandleId handle = 0;
  bool is_write = false;
  bool extends_file = false;  // Fails with kQuotaExceeded if a quota of the file has no room.
};

struct DataRangesReply {
  std::vector<ByteRange> ranges;  // In order. Fewer than kMaxSegmentsPerRequest: there are no more.
};

// Returns the first few allocated ranges that end after `offset`. The bytes between them are holes.
struct FindDataRangesRequest {
  FAIRFS_METADATA_REQUEST(591, DataRangesReply, false, kOther);

  RequestContext context;
  FileId file;
  uint64_t offset = 0;
};

// What a handle has written.
struct WriteReport {
  static constexpr size_t kRequiredFieldCount = 4;

  uint64_t generation = 0;  // `data_end` is ignored unless this is the file's generation.
  uint64_t data_end = 0;    // The highest WriteReply::data_end seen in `generation`.
  // The time of the last write. Ignored if the modification time was set explicitly after it.
  std::optional<FileTime> modification_time;
  bool has_unknown_outcome = false;  // A write may still take effect, so the size stays inexact.
};

// Returns kStaleHandle if the session has lost the handle, unless `report` is empty.
struct CloseRequest {
  static constexpr size_t kRequiredFieldCount = 5;
  FAIRFS_METADATA_REQUEST(551, EmptyReply, true, kOpenFile);

  RequestContext context;
  FileId file;  // Zero if the client has abandoned the open and so does not know the file.
  HandleId handle = 0;
  WriteReport report;
  bool keep_open = false;  // Only record `report`, as for fsync.
};

struct TruncateReply {
  FileAttributes attributes;
  uint64_t generation = 0;
};

// Sets the size. The reply is sent once the truncation is complete.
struct TruncateRequest {
  FAIRFS_METADATA_REQUEST(552, TruncateReply, true, kOther);
  static constexpr size_t kRequiredFieldCount = 5;

  RequestContext context;
  PathReference path;
  HandleId handle = 0;  // A writable handle replaces the permission check. A lost one gives kStaleHandle.
  uint64_t size = 0;
  // As for fallocate: never shrinks the file and keeps the generation. While an append is unfinished, it
  // fails with kWouldBlock unless the client has the kAppend lock.
  bool grow_only = false;
  // Includes the writes that the leader has no report of. Up to here no quota applies.
  std::optional<uint64_t> known_size;
  bool checks_execution = false;        // As in OpenRequest.
  std::optional<FileId> expected_file;  // As in OpenRequest.

  bool MayNeedKnownSize(const Error& error) const {
    return error.code == ErrorCode::kQuotaExceeded && !grow_only && !known_size;
  }
};

// Returns the allocated segments among `count` indexes from `first_index` on, in order, with a fresh
// capability. The others are holes at this moment. Idempotent, so it needs no request sequence.
// Returns kStaleHandle if the session has lost the handle; the client may then open the file again by id.
struct GetSegmentsRequest {
  FAIRFS_METADATA_REQUEST(553, FileView, false, kOpenFile);

  RequestContext context;
  FileId file;
  HandleId handle = 0;
  uint32_t first_index = 0;
  uint32_t count = 1;  // At most kMaxSegmentsPerRequest; 0 only renews the capability.
  // Allocates the missing ones first; only a failure of `first_index` is an error. Needs a writable handle.
  bool allocate = false;
  uint64_t write_size = 0;  // The size of the application's write, which selects the stripe unit.
  // With `allocate`: reopens the base at this offset of the first segment, unless its group is unavailable.
  std::optional<uint64_t> write_offset;
};

// Sent after a storage server has refused a write at `offset` with kNoSpace. Moves the segment's unwritten
// units off full disks, and returns its layout, with which the client tries again. Returns kNoSpace if the
// unit cannot move, and kWouldBlock while its whole group is expected to. Needs a writable handle.
struct MoveSegmentRequest {
  static constexpr size_t kRequiredFieldCount = 5;
  FAIRFS_METADATA_REQUEST(580, FileView, false, kOpenFile);

  RequestContext context;
  FileId file;
  HandleId handle = 0;
  uint64_t offset = 0;
  uint64_t generation = 0;     // Of the refused write.
  bool is_persistent = false;  // It has been refused for so long that the disks' reports must explain that.
};

// For size queries: returns up to `count` allocated segments with indexes below `end_index`, last first,
// without those that end at or below `attributes.size`. Fewer than `count` means that there are no more.
// Needs no handle; the capability is meant only for DataEndRequest.
struct GetLastSegmentsRequest {
  static constexpr size_t kRequiredFieldCount = 4;
  FAIRFS_METADATA_REQUEST(554, FileView, false, kOpenFile);

  RequestContext context;
  FileId file;
  uint32_t end_index = UINT32_MAX;
  uint32_t count = 4;                    // At most kMaxSegmentsPerRequest.
  std::optional<Capability> capability;  // Of an open handle. Replaces the search permission.
};

// Acquires, converts or releases a lock, as F_SETLK does. Returns kWouldBlock on a conflict; a client that
// wants to wait sends a new request later. CloseRequest releases no lock, but the end of the session does.
struct SetLockRequest {
  static constexpr size_t kRequiredFieldCount = 4;
  FAIRFS_METADATA_REQUEST(555, EmptyReply, true, kOpenFile);

  RequestContext context;
  FileId file;
  HandleId handle = 0;  // Not needed to unlock.
  FileLock lock;
  // With a kAppend lock for a write whose offset is given. Fails with kAlreadyExists if that precedes the end
  // of another client's unfinished append. The file grows to the ends of the tentative reservations.
  std::optional<uint64_t> write_offset;
};

struct AppendReservation {
  bool is_held = false;     // The client has had the file's kAppend lock since its grant.
  uint64_t generation = 0;  // Of the file.
  // As requested, or the lowest size of the truncations since then. Absent if the client has no reservation.
  std::optional<uint64_t> end;
};

// Renews the kAppend lock, and records the end of an append that takes several writes, until the unlock. If
// the client loses the lock first, no other append starts inside the range: without `begin`, the file grows
// to that end.
struct ReserveAppendRequest {
  FAIRFS_METADATA_REQUEST(559, AppendReservation, true, kOpenFile);

  RequestContext context;
  FileId file;
  HandleId handle = 0;
  uint64_t generation = 0;  // In which the append got its offset. Nothing is reserved in another one.
  uint64_t end = 0;         // Zero returns the present reservation, and resumes one of an expired session.
  // The offset of an append that writes one stripe unit after another. Makes the reservation tentative.
  std::optional<uint64_t> begin;
};

struct LocateAppendReply {
  std::optional<uint64_t> offset;  // Absent if the client has lost the lock, or the generation has changed.
  bool has_tentative_append = false;  // The new append must reserve its range, and report its head.
};

// Returns the offset of the next append, which requires the kAppend lock. A reservation that has lost the
// lock is tentative until the file's size covers it. The next append follows it if a part of it is stored.
// Otherwise both have the same offset, and the first head to arrive gets the range.
struct LocateAppendRequest {
  FAIRFS_METADATA_REQUEST(1340, LocateAppendReply, true, kOpenFile);

  RequestContext context;
  FileId file;
  HandleId handle = 0;
  uint64_t generation = 0;
  uint64_t size = 0;  // Of the file in `generation`, queried under the lock.
};

// Cancels the tentative reservations of other clients that begin at `offset`, where the head of this client's
// append is stored.
struct ReportAppendHeadRequest {
  FAIRFS_METADATA_REQUEST(1341, EmptyReply, true, kOpenFile);

  RequestContext context;
  FileId file;
  HandleId handle = 0;
  uint64_t generation = 0;
  uint64_t offset = 0;
};

struct SettleAppendsReply {
  // Identifies the unfinished appends that were resumed after an expiry, or is zero. A round has waited for
  // them only if the reply before that round had the same value.
  uint64_t resumption_digest = 0;
};

// Follows a reader's round (DrainWritesRequest). Cancels the reservations of expired sessions, so that their
// clients cannot fill the holes that the reader is about to return. Idempotent.
struct SettleAppendsRequest {
  FAIRFS_METADATA_REQUEST(560, SettleAppendsReply, false, kOpenFile);

  RequestContext context;
  FileId file;
  std::optional<Capability> capability;  // Of an open handle. Replaces the search permission.
};

struct TestLockReply {
  static constexpr size_t kRequiredFieldCount = 1;

  std::optional<FileLock> conflict;
  // If set, a close may have ended `conflict`. The client adds this to `drained_holders`, and asks again.
  std::optional<uint32_t> drained_holder;
};

struct TestLockRequest {
  static constexpr size_t kRequiredFieldCount = 3;
  FAIRFS_METADATA_REQUEST(556, TestLockReply, false, kOpenFile);

  RequestContext context;
  FileId file;
  FileLock lock;
  std::optional<Capability> capability;  // Of an open handle. Replaces the search permission.
  // A close on a mount does not wait for all its unlocks. If this is set, the reply waits for those of the
  // conflict's owner, unless that is listed.
  std::optional<std::vector<uint32_t>> drained_holders;
};

struct ListLocksReply {
  std::vector<FileLock> locks;
};

// Lists the locks that one owner in the sender's session has on `file`.
struct ListLocksRequest {
  FAIRFS_METADATA_REQUEST(598, ListLocksReply, false, kOpenFile);

  RequestContext context;
  FileId file;
  HandleId handle = 0;
  LockKind kind = LockKind::kRange;
  uint64_t owner = 0;
};

// Tells a client to replace its unlogged handles of `files`.
struct HandleRecall {
  static constexpr size_t kRequiredFieldCount = 2;

  uint64_t id = 0;
  std::vector<FileId> files;  // Sorted.
};

struct KeepAliveReply {
  static constexpr size_t kRequiredFieldCount = 2;

  // Increases whenever the session loses handles or locks by expiring.
  uint32_t expiry_count = 0;
  Duration interval{};  // Until the next request. Above kKeepAliveInterval if the leader has many sessions.
  std::vector<Address> metadata_addresses;  // See LeaderClient.
  // See FileSystemIdentity. A handle that was last confirmed in a lower generation is lost.
  uint64_t restore_stamp = 0;
  ClockReading leader_clock;      // See WriteRequest::send_time.
  WallTime report_time;           // On the clock that orders write reports and explicit modification times.
  uint64_t loss_map_version = 0;  // See RequestContext.
  std::optional<HandleRecall> recall;
};

// Sent periodically by a client that has handles or locks.
struct KeepAliveRequest {
  FAIRFS_METADATA_REQUEST(557, KeepAliveReply, false, kOther);

  RequestContext context;
  std::string description;           // For ListClientsRequest, unless it is empty.
  uint64_t acknowledged_recall = 0;  // See HandleRecall.
};

// Releases the session's handles and locks. The client id must not be used again. Idempotent.
struct CloseSessionRequest {
  FAIRFS_METADATA_REQUEST(558, EmptyReply, false, kOther);

  RequestContext context;
};

}  // namespace fairfs
