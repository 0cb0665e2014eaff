// The requests of migration workers to the metadata leader, and of `fairfs migrate` to both. Types 700 to
// 729. journal/migration-protocol.md has the rules, and journal/migration.md the design of the worker.
#pragma once

#include "protocol/capability.h"
#include "protocol/metadata_context.h"
#include "protocol/migration.h"

namespace fairfs {

struct SegmentId {
  FileId file;
  uint32_t index = 0;

  friend auto operator<=>(const SegmentId&, const SegmentId&) = default;
};

// The leader forgets a claim, and aborts an attempt, after this long without a renewal. Claims only keep
// workers from repeating each other's work, so no safety depends on them.
inline constexpr Duration kClaimTimeout = 10s;
// Of the encoded bases of one segment, so that kMaxSegmentsPerRequest layouts fit in a reply.
inline constexpr size_t kMaxSegmentBaseBytes = 96 * kKiB;

struct SegmentClaim {
  SegmentId segment;
  uint64_t id = 0;  // Random.
};

struct ClaimedSegment {
  SegmentLayout layout;
  uint64_t generation = 0;  // Of the file.
  SegmentSize segment_size;
  JobId job;                           // That last opened the file for writing.
  CodeTableId code_table;              // For new bases.
  std::optional<uint64_t> exact_size;  // Absent if the file may have a writer.
};

// Fails with kWouldBlock while another worker has the segment, with
// kNotFound if the file or the segment does not exist, and with kUnsupported if it must not migrate.
struct ClaimSegmentRequest {
  FAIRFS_METADATA_REQUEST(700, ClaimedSegment, false, kOther);

  RequestContext context;
  SegmentClaim claim;
};

struct RenewClaimReply {
  bool is_evicting = false;  // An object of the segment may still hold data of a committed base.
};

struct RenewClaimRequest {
  FAIRFS_METADATA_REQUEST(701, RenewClaimReply, false, kOther);

  RequestContext context;
  SegmentClaim claim;
  BaseId attempt;  // That the worker is writing, or zero.
};

// Logs `attempt` under a new id, returns its base as logged, and aborts those that overlap it. Fails with
// kWouldBlock if the file's generation, the layout or the overlapping bases have changed.
struct BeginAttemptRequest {
  FAIRFS_METADATA_REQUEST(702, BaseRecord, true, kOther);

  RequestContext context;
  AttemptRecord attempt;
  std::vector<BaseId> listed_bases;  // Those that overlapped its range when the worker listed the data.
  uint64_t layout_generation = 0;    // Of the layout that it listed with.
  // Of the replicas and chunks that it replaces. If present, the request fails with kNoSpace if the base
  // would add to the used space of a pool on disks that are 75% full.
  std::optional<uint64_t> freed_bytes;
};

// Fails with kWouldBlock if the attempt is aborted, or its file or its disks have changed.
struct CommitAttemptRequest {
  FAIRFS_METADATA_REQUEST(703, EmptyReply, true, kOther);

  RequestContext context;
  SegmentId segment;
  BaseId attempt;
  std::vector<uint64_t> incarnations;  // SealChunkReply::incarnation, in the order of BaseMap::ListChunks.
};

struct ReleaseClaimRequest {
  FAIRFS_METADATA_REQUEST(704, EmptyReply, true, kOther);

  RequestContext context;
  SegmentClaim claim;
  BaseId attempt;  // Is aborted unless it is zero or has committed.
};

struct MigratableSegments {
  std::vector<uint32_t> indexes;  // In order. Empty if there are no more.
  Capability capability;          // For MigrateSegmentRequest.
};

// Lists the next few allocated segments of a file. Needs the permission to read it. Fails with kUnsupported
// if it must not migrate.
struct ListMigratableSegmentsRequest {
  FAIRFS_METADATA_REQUEST(705, MigratableSegments, false, kOther);

  RequestContext context;
  FileId file;
  uint32_t first_index = 0;
};

struct MigrateSegmentReply {
  // The data that the segment had at the first request is in bases, and its groups have dropped it.
  bool is_complete = false;
  uint64_t encoded_bytes = 0;  // So far, without parity.
};

// Makes the storage server migrate a segment. It answers within about a second, and the client repeats the
// request until the reply is complete. Sent to any shard.
struct MigrateSegmentRequest {
  static constexpr size_t kRequiredFieldCount = 3;
  static constexpr MessageType kType = 720;
  static constexpr Access kAccess = Access::kAnyPeer;
  using Reply = MigrateSegmentReply;

  SegmentId segment;
  uint64_t command_id = 0;  // Random, and the same in each repetition.
  Capability capability;
  bool may_reclaim_trash = false;  // On a disk that refuses a chunk for lack of space.
  // Replaces only the bases that are truncated by a quarter, or reopened without a later write. Fails with
  // kUnsupported if migration is not automatic.
  bool is_for_truncation = false;
  bool includes_new_data = false;  // With `is_for_truncation`: also encodes the data outside bases.
};

}  // namespace fairfs
