// Leases on files and directories. Types 570 to 579. docs/caching.md describes the protocol.
//
// A client registers as a holder and then keeps one PollLeasesRequest pending at the leader. The replies
// carry its notices and renew all of its leases at once.
#pragma once

#include "protocol/capability.h"
#include "protocol/namespace_messages.h"
#include "protocol/timings.h"

namespace fairfs {

inline constexpr Duration kPollReplyTimeout = 1500ms;  // In addition to `wait_time`.
inline constexpr size_t kMaxLeaseCountPerHolder = 1 << 18;
inline constexpr size_t kMaxPollItemCount = 2048;  // Of each list in a poll or its reply.
inline constexpr size_t kMaxAnnouncedHandleCount = 16384;
// A file is crowded if it has this many writable handles, or a writer and this many holders of kContents.
// Each write would cost a notice for each holder, so they keep the lease only while they need it.
inline constexpr size_t kMinCrowdSize = 8;

enum class LeaseKind : uint8_t {
  // The inode, its extended attributes and its directory entries do not change. If its size is exact, it
  // has no writer, so its data does not change either.
  kInode,
  // No other client acknowledges a write or a truncation before this holder has handled a notice.
  kContents,
  // No other client holds kContents, so a write is acknowledged without a notice.
  kWrite,
};
inline constexpr size_t kLeaseKindCount = 3;

// Identifies one registration of a holder with one leader. Zero is none.
using LeaseEpoch = uint64_t;

// A client's access lease on a file. No client may cache pages while another may write, so a page is dropped
// and written back before another client's data is sent. The rights end with its kContents and kWrite lease
// respectively.
struct AccessRights {
  bool may_cache_pages = false;
  bool may_write = false;

  bool operator==(const AccessRights&) const = default;
  AccessRights operator|(AccessRights other) const {
    return {may_cache_pages || other.may_cache_pages, may_write || other.may_write};
  }
};
// That of a mount whose pages can become dirty.
inline constexpr AccessRights kExclusiveAccess{.may_cache_pages = true, .may_write = true};

struct LeaseGrant {
  static constexpr size_t kRequiredFieldCount = 4;

  uint64_t number = 0;  // A release names it, so that a delayed release does not end a later lease.
  bool has_contents = false;
  bool has_write = false;
  bool has_other_writers = false;     // With kContents: their writes will bring notices.
  bool may_write = false;             // See AccessRights.
  bool is_refusal_transient = false;  // Without kContents: its cause normally ends within kLeaseExpiryTime.
};

enum class NoticeKind : uint8_t {
  kRevokeInode,
  kContentsChanged,  // The holder may bring its cache up to date and retain the lease.
  kRevokeWrite,
  // The holder acknowledges once the writes that it has in flight have ended. It ends no lease, so it may
  // stay unacknowledged for any time.
  kDrainWrites,
  // The holder acknowledges at once, flushes its buffer, and releases its OpenReply::buffer_grant_number.
  kRevokeBuffer,
  kGrantAccess,  // Answers an AcquireAccessRequest.
  // Ends the AccessRights. The holder starts no further write, and acknowledges once it has no pages.
  kRecallAccess,
  // Needs no lease. A mount that has the file open acknowledges once its kernel has the new owner.
  kOwnerChanged,
};

// What a kDrainWrites notice waits for.
enum class DrainPurpose : uint8_t {
  kWrites,
  kClosedLocks,  // The unlocks of the descriptors that have been closed.
  kExecution,    // The releases of such descriptors. `is_retained` says whether the file is being executed.
  kWritableHandles,  // The same. `is_retained` says whether the file is open for writing.
  kBufferedWrites,   // As kWrites, and also those in the write-behind buffer.
};

struct FilePermissions {
  static constexpr size_t kRequiredFieldCount = 3;

  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
};

struct LeaseNotice {
  static constexpr size_t kRequiredFieldCount = 3;

  uint64_t sequence = 0;  // From 1 in each epoch.
  FileId file;
  NoticeKind kind = NoticeKind::kRevokeInode;
  bool is_crowded = false;  // See kMinCrowdSize.
  DrainPurpose purpose = DrainPurpose::kWrites;
  std::optional<FileLock> lock;                // With kClosedLocks: only the unlocks of its owner count.
  uint64_t request_number = 0;                 // With kGrantAccess.
  std::optional<FilePermissions> permissions;  // With kOwnerChanged.
};

struct NoticeAcknowledgement {
  static constexpr size_t kRequiredFieldCount = 2;

  uint64_t sequence = 0;
  bool is_retained = false;
};

struct LeaseRelease {
  static constexpr size_t kRequiredFieldCount = 3;

  FileId file;
  LeaseKind kind = LeaseKind::kInode;
  uint64_t grant_number = 0;
};

struct PollLeasesReply {
  static constexpr size_t kRequiredFieldCount = 6;

  // Zero if the leader does not know the holder, which must empty its caches and register again.
  LeaseEpoch epoch = 0;
  Duration duration{};  // From the sending of the poll, on the holder's clock. Never renews past an
                        // unacknowledged notice.
  std::vector<LeaseNotice> notices;
  // For a holder without caches: until `stamp_duration` after the poll was sent, a current WriterStamp of
  // `term` confirms its leases.
  uint64_t term = 0;
  Duration stamp_duration{};
  Duration next_wait_time{};
  std::vector<Address> metadata_addresses;  // See LeaderClient.
};

// Idempotent. A poll makes the leader answer the holder's previous one.
struct PollLeasesRequest {
  FAIRFS_METADATA_REQUEST(570, PollLeasesReply, false, kOther);

  RequestContext context;
  LeaseEpoch epoch = 0;      // Zero registers the holder, and states that it caches nothing.
  uint64_t incarnation = 0;  // Increases with each registration.
  bool is_caching = false;   // False for a client that holds only kWrite leases.
  Duration wait_time{};      // The leader answers after this time if it has no notices.
  uint64_t received_sequence = 0;
  std::vector<NoticeAcknowledgement> acknowledgements;
  std::vector<LeaseRelease> releases;
  // Since its last poll, the holder has dropped or written back pages that a notice waits for. Its
  // unacknowledged notices then count as sent now.
  bool has_progress = false;
};

// kContents is granted once the other clients have given up kWrite. For kWrite, the reply is sent once the
// other holders of kContents have handled a notice, and it grants the lease only if there were none.
struct AcquireLeaseRequest {
  FAIRFS_METADATA_REQUEST(571, LeaseGrant, false, kOpenFile);

  RequestContext context;
  FileId file;
  HandleId handle = 0;
  LeaseEpoch epoch = 0;  // With an unknown epoch nothing is granted, but notices are still sent.
  LeaseKind kind = LeaseKind::kContents;
  // With kWrite: those that the client has of the file, up to kMaxAnnouncedHandleCount.
  std::vector<HandleId> writable_handles;
  bool is_optional = false;  // With kContents: not granted if that would leave the file crowded.
};

// The leader replies at once, and sends kGrantAccess when it has recalled the conflicting rights.
struct AcquireAccessRequest {
  FAIRFS_METADATA_REQUEST(579, EmptyReply, false, kOpenFile);

  RequestContext context;
  FileId file;
  HandleId handle = 0;
  LeaseEpoch epoch = 0;  // With an unknown epoch nothing is granted.
  AccessRights rights;
  uint64_t number = 0;  // Increases with each request of the client.
};

struct DrainWritesReply {
  uint64_t ticket = 0;  // Zero once the writes have ended. Otherwise the client repeats the request with it.
};

// Waits for the writes that any client has in flight, and returns kWouldBlock if they take long. The ticket
// makes each retry wait for the same writes, so that a writer that always has some in flight cannot starve
// the request.
struct DrainWritesRequest {
  static constexpr size_t kRequiredFieldCount = 3;
  FAIRFS_METADATA_REQUEST(572, DrainWritesReply, false, kOpenFile);

  RequestContext context;
  FileId file;
  uint64_t ticket = 0;
  std::optional<Capability> capability;  // Of an open handle. Replaces the search permission.
};

// Returns kWouldBlock if another mount that has a lease on the file is executing it.
struct CheckExecutionRequest {
  FAIRFS_METADATA_REQUEST(578, EmptyReply, false, kOther);
  static constexpr size_t kRequiredFieldCount = 2;

  RequestContext context;
  FileId file;
  bool is_for_execution = false;  // The conflict is instead with a client that has it open for writing.
};

struct InodeLease {
  static constexpr size_t kRequiredFieldCount = 3;

  FileId file;
  uint32_t writer_count = 0;             // Writable handles of all clients.
  bool has_extended_attributes = false;  // ACLs count.
};

// The kInode leases that come with a reply. An inode that other clients keep changing gets none.
struct InodeLeases {
  static constexpr size_t kRequiredFieldCount = 2;

  uint64_t grant_number = 0;
  std::vector<InodeLease> files;
};

struct LookUpReply {
  FileAttributes base;
  std::optional<FileAttributes> entry;  // Absent if the name does not exist or is empty.
  InodeLeases leases;
};

// Returns the inode `base` and its entry `name`, with leases on both.
struct LookUpRequest {
  FAIRFS_METADATA_REQUEST(573, LookUpReply, false, kNamespace);

  RequestContext context;
  LeaseEpoch epoch = 0;
  FileId base;
  std::string name;
};

struct LeasedListReply {
  ListReply page;
  InodeLeases leases;
};

// A ListRequest that also asks for leases on the entries.
struct LeasedListRequest {
  FAIRFS_METADATA_REQUEST(574, LeasedListReply, false, kNamespace);

  RequestContext context;
  LeaseEpoch epoch = 0;
  FileId directory;
  uint64_t cookie = 0;
  uint32_t max_entry_count = kMaxListPageSize;
};

}  // namespace fairfs
