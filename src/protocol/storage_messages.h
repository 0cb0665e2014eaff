// Messages that clients and metadata servers send to storage servers. Types 100 to 199.
#pragma once

#include <optional>
#include <vector>

#include "protocol/capability.h"
#include "protocol/clock_reading.h"
#include "protocol/cluster_map.h"
#include "protocol/layout.h"
#include "protocol/scheduling_messages.h"
#include "protocol/timings.h"
#include "protocol/writer_stamp.h"
#include "rpc/typed_rpc.h"

namespace fairfs {

// The part that is common to all requests for an object.
struct ObjectTarget {
  ObjectId object;
  DiskId disk;
  Epoch epoch;
  // Of the last completed truncation of the file, or move of the segment, that the sender knows of. An object
  // with a higher generation refuses the request with kStaleGeneration, except a read of stored data.
  uint64_t generation = 0;
  Capability capability;
  uint32_t stripe_unit = kMinStripeUnit;  // Of the segment. Only writes and seals need it.
  // The client cannot reach `disk`, and sends the request to another member's shard, which forwards it.
  bool is_relayed = false;
  // GetKnownBase at the request's offset. An object that has evicted that range to a higher base refuses a
  // write, or a read of bytes that it does not store, with kStaleGeneration.
  BaseId known_base;
  // SegmentLayout::map_version, unless the request does not depend on the bases. See GroupInfo::lost_version.
  uint64_t layout_version = UINT64_MAX;
  bool has_base_data = false;  // Of a write's stripe unit, which therefore cannot move.
  bool is_in_base = false;     // `known_base` is no floor, but the base that contains the request's offset.
};

// A writer's statement that it has no write in flight below `size`. If it writes sequentially, it will not
// fill the holes there, so a reader need not wait for it.
struct SettledPrefix {
  uint64_t generation = 0;  // Of the file.
  uint64_t size = 0;

  friend auto operator<=>(const SettledPrefix&, const SettledPrefix&) = default;
};

struct WriteReply {
  static constexpr size_t kRequiredFieldCount = 3;

  ServiceReceipt receipt;
  uint64_t data_end = 0;  // The end of the object's committed data, which bounds the file size from below.
  WriterStamp stamp;
  ClockReading server_time;  // For the `send_time` of later attempts.
  // The write is stored, but its unit may have moved without it; see GroupInfo::uncertain_epoch. The client
  // must repeat it with the current layout.
  bool may_have_moved = false;
};

// Writes the payload, which lies inside one stripe unit, at `offset`. Sent to the primary.
// A retryable error means that this attempt was not started. kOutcomeUnknown means that it was. After
// either, the client may send the same `id` again and the write takes effect at most once.
struct WriteRequest {
  static constexpr size_t kRequiredFieldCount = 7;
  static constexpr MessageType kType = 100;
  static constexpr Access kAccess = Access::kAnyPeer;
  using Reply = WriteReply;

  ObjectTarget target;
  RequestTag tag;
  RequestId id;
  uint64_t offset = 0;
  std::vector<uint32_t> checksums;  // ComputeBlockChecksums of the payload.
  // If the range holds data of this version or a later one, or is being written, the write and all its
  // attempts fail with kAlreadyExists. So a client that has lost its lock or lease cannot overwrite later
  // data.
  std::optional<Version> version_limit;
  SettledPrefix settled_prefix;
  // Lower bounds for this attempt, on the clocks of the shard of `target.disk` and of the metadata leader.
  // The shard admits it only if it knows one of them to be recent.
  ClockReading send_time;
  ClockReading leader_send_time;
  std::optional<Duration> max_age;  // Only for an append. Lowers kMaxWriteAge for this attempt.
  // Unless an earlier attempt has taken effect, this one and all others fail with kAlreadyExists.
  bool is_withdrawn = false;
  // The bytes of its operation that precede it and may be unwritten. A member that has little more free space
  // refuses the attempt with kLimitExceeded, because a lack of space for those would leave a hole.
  uint64_t preceding_bytes = 0;
};

struct ReadReply {
  static constexpr size_t kRequiredFieldCount = 5;

  ServiceReceipt receipt;
  // The payload has the requested length, with zeros where nothing is stored. The file is known to extend
  // over its first `valid_length` bytes. The rest is a hole or lies past the end of the file.
  uint32_t valid_length = 0;
  uint32_t checksum = 0;  // ComputeChecksum of the payload.
  // The other synced member streams this stripe unit, or this disk is slow or the job's bottleneck. The reply
  // has no data.
  bool is_redirected = false;
  uint32_t hole_end = 0;  // In the payload: the end of the last hole within `valid_length`, or 0.
  // Sorted file ranges with neither data nor a truncation's hole, which the base supplies. `hole_end` ignores
  // them if `is_in_base`. Empty if `known_base` is 0. If they cover the request, there is no payload.
  std::vector<ByteRange> unwritten_ranges;
  bool has_ignored_data = false;  // They include stored data for which MayPrecedeBase holds.
};

// Reads a range inside one stripe unit. Sent to any synced member; a secondary may return kUsePrimary.
struct ReadRequest {
  static constexpr MessageType kType = 101;
  static constexpr Access kAccess = Access::kAnyPeer;
  using Reply = ReadReply;

  ObjectTarget target;
  RequestTag tag;
  uint64_t offset = 0;
  uint32_t length = 0;
  // The segment's stripe unit for a streaming read, and otherwise 0. Each synced member then reads ahead only
  // the units that it streams.
  uint32_t streaming_unit = 0;
  bool may_redirect = false;               // Allows ReadReply::is_redirected.
  bool may_divert = false;                 // Allows it together with ServiceReceipt::is_bottleneck.
  std::optional<Duration> max_reply_wait;  // Allows it if LinkNotice::reply_wait is longer.
};

struct DataEndReply {
  static constexpr size_t kRequiredFieldCount = 3;

  uint64_t data_end = 0;         // The file offset after the object's last committed byte; 0 if it has none.
  Version next_version;          // No write that the group starts later has a lower one.
  SettledPrefix settled_prefix;  // The highest that this disk remembers for the file.
  // These are for RestoreAuditor.
  bool is_absent = false;
  uint64_t generation = 0;  // Of the object.
  // Unless zero, the stamp of the restore that has undone a deletion of the file, but not of its data.
  uint64_t undeletion_stamp = 0;
  uint64_t digest = 0;  // See ObjectSummary.
  uint64_t data_bytes = 0;
  bool has_evictions = false;
  // The highest end of the appends to the file that the shard has not answered.
  uint64_t pending_append_end = 0;
  uint64_t extent_digest = 0;  // See ObjectSummary.
};

// Sent to the primary.
struct DataEndRequest {
  static constexpr MessageType kType = 102;
  static constexpr Access kAccess = Access::kAnyPeer;
  using Reply = DataEndReply;

  ObjectTarget target;
};

// Removes the object's bytes from `size` on and raises its generation. Creates the object if necessary.
struct ObjectTruncation {
  FileId file;
  uint32_t segment = 0;
  uint64_t generation = 0;
  uint64_t size = 0;
};

// Each object may need a seek for its index page.
inline constexpr size_t kMaxTruncationsPerRequest = 32;

struct TruncateObjectsReply {
  static constexpr size_t kRequiredFieldCount = 1;

  std::vector<uint32_t> failed_indexes;  // Into the request's `objects`.
  // No write that precedes the truncations has a higher version, and every later write has.
  Version version;
};

// Truncates objects of one group, each independently of the others. Idempotent. `disk` is the primary.
struct TruncateObjectsRequest {
  static constexpr MessageType kType = 103;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = TruncateObjectsReply;

  GroupId group;
  DiskId disk;
  Epoch epoch;
  std::vector<ObjectTruncation> objects;
  FileSystemIdentity file_system;  // See DeleteFilesRequest.
  bool is_relayed = false;         // As in ObjectTarget. A metadata server relays it too.
};

// Removes the object's bytes from `size` on that have a version below `version`.
struct ReplayedTruncation {
  FileId file;
  uint32_t segment = 0;
  uint64_t size = 0;
  Version version;
};

// Repeats truncations that the copy of a group with an accepted loss may have missed. It changes no
// generation, and no object without such bytes. Idempotent. `disk` is the primary.
struct ReplayTruncationsRequest {
  static constexpr MessageType kType = 1300;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = EmptyReply;

  GroupId group;
  DiskId disk;
  Epoch epoch;
  std::vector<ReplayedTruncation> truncations;  // At most kMaxTruncationsPerRequest.
  FileSystemIdentity file_system;               // See DeleteFilesRequest.
};

inline constexpr size_t kMaxHeldRangeCount = 4096;

struct SealObjectReply {
  // Cover each stripe unit that holds data or has a write that may still commit. See MergeRanges.
  std::vector<ByteRange> held_ranges;
};

// Raises the object's generation to `target.generation`, so that writers with an older layout can add no
// stripe unit. Creates the object if necessary. Idempotent. Sent to the primary.
struct SealObjectRequest {
  static constexpr size_t kRequiredFieldCount = 2;
  static constexpr MessageType kType = 107;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = SealObjectReply;

  ObjectTarget target;
  uint64_t max_gap = 0;            // Shorter gaps between held units are reported as held.
  FileSystemIdentity file_system;  // See DeleteFilesRequest.
};

struct GrowingObject {
  static constexpr size_t kRequiredFieldCount = 3;

  ObjectId object;
  JobId job;
  uint64_t data_bytes = 0;
  uint64_t write_end = 0;  // The highest file offset that a sampled write has reached.
};

struct ListGrowingObjectsReply {
  std::vector<GrowingObject> objects;
};

// Lists the objects whose primary is `disk` and in which clients keep writing ranges that hold no data.
struct ListGrowingObjectsRequest {
  static constexpr MessageType kType = 108;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = ListGrowingObjectsReply;

  DiskId disk;
};

// Durably deletes every object of `files` on one disk. Idempotent. Sent to each member of their groups.
struct DeleteFilesRequest {
  static constexpr size_t kRequiredFieldCount = 2;
  static constexpr MessageType kType = 104;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = EmptyReply;

  DiskId disk;
  std::vector<FileId> files;
  // Of the sender's map. A shard with another refuses the request.
  FileSystemIdentity file_system;
};

// Damage that a store knows of without reading the object's data. Stored on disk.
enum class ObjectDamage : uint8_t {
  kNone,
  kLostPage,    // The index page is unreadable. The summary describes the object as it was before.
  kLostPieces,  // Some ranges were copied from damaged blocks, and have not been restored or overwritten.
};

struct ObjectSummary {
  static constexpr size_t kRequiredFieldCount = 6;

  ObjectId object;
  uint64_t generation = 0;
  uint64_t data_end = 0;
  uint64_t data_bytes = 0;
  uint64_t digest = 0;  // Equal for two copies if each byte has the same version in both.
  ObjectDamage damage = ObjectDamage::kNone;
  uint64_t extent_digest = 0;  // `digest` without the eviction records, which expire.
};

struct ListObjectsReply {
  std::vector<ObjectSummary> objects;  // In order of id; empty at the end of the group.
};

// Lists one page of the objects of `first.group` on `disk`, starting at `first`.
struct ListObjectsRequest {
  static constexpr MessageType kType = 105;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = ListObjectsReply;

  DiskId disk;
  Epoch epoch;
  ObjectId first;
};

struct ScrubReply {
  uint64_t verified_bytes = 0;
  uint32_t repaired_count = 0;    // Damaged ranges that were restored from another member.
  uint32_t unrepaired_count = 0;  // Damaged ranges with no reachable good copy.
  uint64_t end = kMaxFileSize;    // Where the next request continues; kMaxFileSize at the end of the object.
};

// Verifies a bounded part of one copy of an object, from `offset` on, and repairs it from another member.
struct ScrubRequest {
  static constexpr MessageType kType = 106;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = ScrubReply;

  DiskId disk;
  Epoch epoch;
  ObjectId object;
  uint64_t offset = 0;
};

}  // namespace fairfs
