// Messages about the chunks on one disk of a storage server. Types 180 to 199.
#pragma once

#include "protocol/base_grant.h"
#include "protocol/capability.h"
#include "protocol/cluster_map.h"
#include "protocol/layout.h"
#include "protocol/remote_link.h"
#include "protocol/scheduling_messages.h"
#include "rpc/typed_rpc.h"

namespace fairfs {

// A piece is a range of a chunk that one request carries. It starts at a multiple of kChecksumBlockSize, and
// ends at one or at the end of the chunk.
inline constexpr uint64_t kMaxPieceLength = kMiB;

// One writer's transfer of one chunk. The server forgets it at a restart, and after kUploadTimeout without a
// request; its requests then fail with kNotFound, and the writer may begin another.
struct UploadTarget {
  DiskId disk;
  uint64_t upload_id = 0;  // Random.

  friend auto operator<=>(const UploadTarget&, const UploadTarget&) = default;
};

inline constexpr Duration kUploadTimeout = 60s;

// Reserves the chunk's space. Idempotent.
struct CreateChunkRequest {
  static constexpr MessageType kType = 180;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = EmptyReply;

  UploadTarget target;
  FileSystemIdentity file_system;  // Of the sender's map. A shard with another refuses the request.
  ChunkDescription description;
  JobId job;            // Is charged for the upload. kRepairJob may use the disk's reserve.
  uint64_t stream = 0;  // See ChunkStore::CreateChunk.
};

// Writes the piece in the payload. Idempotent. Nothing is durable before the seal.
struct WriteChunkRequest {
  static constexpr MessageType kType = 181;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = ServiceReceipt;

  UploadTarget target;
  RequestTag tag;
  uint64_t offset = 0;
  std::vector<uint32_t> checksums;  // ComputeBlockChecksums of the payload.
};

struct SealChunkReply {
  uint64_t incarnation = 0;  // Of the disk. The base may commit only while the cluster map has this one.
};

// Makes the chunk durable and readable, once all its pieces have been admitted. Idempotent.
struct SealChunkRequest {
  static constexpr MessageType kType = 182;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = SealChunkReply;

  UploadTarget target;
};

struct ReadChunkReply {
  ServiceReceipt receipt;
  std::vector<uint32_t> checksums;  // Of the payload, as the chunk's writer computed them.
  // Of the chunk; sorted, and whole blocks. Their bytes and checksums are arbitrary. If they cover the piece,
  // there is no payload.
  std::vector<ByteRange> damaged_ranges;
  RepairCredit repair_credit;
};

// Reads a piece. Fails with kNotFound if the disk has no such chunk of `file`, and with kCorrupt on damage.
struct ReadChunkRequest {
  static constexpr MessageType kType = 183;
  static constexpr Access kAccess = Access::kAnyPeer;
  using Reply = ReadChunkReply;

  DiskId disk;
  ChunkId chunk;
  FileId file;
  Capability capability;
  RequestTag tag;
  uint64_t offset = 0;
  uint32_t length = 0;
  bool is_relayed = false;              // As in ObjectTarget.
  bool accepts_damage = false;          // The reply lists damaged blocks instead of failing.
  BaseGrant grant;                      // An ordinary user needs one that covers the chunk's base.
  std::optional<DiskId> repaired_disk;  // The sender of a repair's read. It grants credit for the reply.
};

inline constexpr Duration kMaxHintLeadTime = 2s;

// Announces that the capability's job will read `range` of a chunk, so that the disk reads it in one run. The
// job is charged for that. Fails as ReadChunkRequest does.
struct PrefetchChunkRequest {
  static constexpr MessageType kType = 187;
  static constexpr Access kAccess = Access::kAnyPeer;
  using Reply = EmptyReply;

  DiskId disk;
  ChunkId chunk;
  Capability capability;
  ByteRange range;            // At most kMaxCellSize long.
  Duration lead_time{};       // Until the first read is expected.
  bool is_withdrawn = false;  // Takes an earlier announcement of `range` back.
};

struct ChunkSummary {
  ChunkId id;
  FileId file;
  uint64_t length = 0;
  uint64_t digest = 0;         // Of the data and the description.
  bool is_unreadable = false;  // Its index page is lost. Damage to its data shows only when that is read.
  // A repair could not decode some of its blocks. The digest is then not that of the whole chunk.
  bool has_lost_blocks = false;

  bool IsWhole() const { return !is_unreadable && !has_lost_blocks; }

  friend bool operator==(const ChunkSummary&, const ChunkSummary&) = default;
};

struct ListChunksReply {
  std::vector<ChunkSummary> chunks;  // In order of id, and so by code set; empty at the end.
};

// Lists one page of the disk's chunks from `first` on.
struct ListChunksRequest {
  static constexpr MessageType kType = 184;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = ListChunksReply;

  DiskId disk;
  ChunkId first;
  uint32_t max_count = UINT32_MAX;  // The server may lower it.
};

// Reads the chunk's description as kRepairJob, or verifies all of it as kScrubJob if `is_scrub`.
struct InspectChunkRequest {
  static constexpr MessageType kType = 185;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = ChunkDescription;

  DiskId disk;
  ChunkId chunk;
  bool is_scrub = false;
};

inline constexpr size_t kMaxChunkDeletionCount = 1024;  // Of both lists together.

// Durably deletes `chunks`, and every chunk of `bases`. Idempotent. An upload may still add such a chunk
// later.
struct DeleteChunksRequest {
  static constexpr MessageType kType = 186;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = EmptyReply;

  DiskId disk;
  FileSystemIdentity file_system;  // See CreateChunkRequest.
  std::vector<BaseId> bases;
  std::vector<ChunkId> chunks;
};

}  // namespace fairfs
