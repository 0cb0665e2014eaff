// Messages about the repair and the collection of chunks. See journal/chunk-repair.md.
#pragma once

#include "protocol/chunk_messages.h"
#include "protocol/chunk_report.h"
#include "protocol/metadata_context.h"

namespace fairfs {

enum class BaseLiveness : uint8_t {
  kWriting,
  kCommitted,
  kDeleted,    // The metadata log has its abort, replacement or deletion. Only this permits deleting chunks.
  kUnaudited,  // Not committed, but the audit of a restore may yet adopt it.
};

inline constexpr size_t kMaxBaseQueryCount = 256;

struct GetBaseLivenessReply {
  std::vector<BaseLiveness> states;  // Parallel to `bases`.
};

// Served by the metadata leader, from state that is current and durable.
struct GetBaseLivenessRequest {
  static constexpr MessageType kType = 742;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = GetBaseLivenessReply;

  FileSystemIdentity file_system;  // A leader with another one refuses the request.
  std::vector<BaseId> bases;
};

struct ListBasesReply {
  std::vector<ChunkDescription> bases;  // In order of id. Each describes the base's first chunk in the set.
  std::optional<BaseId> next_base;      // Absent after the last page.
};

// Returns a page of the committed bases, which may be empty. Served as GetBaseLivenessRequest is. The pages
// together read every base of the file system, whatever `set` is.
struct ListBasesRequest {
  static constexpr MessageType kType = 1000;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = ListBasesReply;

  FileSystemIdentity file_system;
  BaseId first_base;
  std::optional<CodeSetId> set;  // Selects the bases that use it.
};

struct InspectFileReply {
  SegmentSize segment_size;
  std::optional<uint64_t> exact_size;  // Absent if the file may have a writer.
  uint64_t min_size = 0;
  std::vector<ByteRange> lost_ranges;  // See FileView.
  std::vector<SegmentLayout> layouts;
  bool is_last_page = false;
};

// Returns the next layouts of a file without opening it. Needs the cluster key.
struct InspectFileRequest {
  FAIRFS_METADATA_REQUEST(743, InspectFileReply, false, kOther);

  RequestContext context;
  FileId file;
  uint64_t first_index = 0;
};

struct LostChunk {
  BaseId base;
  FileId file;
};

struct RepairMemberReply {
  uint64_t repaired_count = 0;
  std::vector<LostChunk> lost_chunks;  // They could not be decoded.
};

// Makes `disk` compare its chunks of `member` with the rest of the set, and rebuild those that are absent or
// that a read or a scrub has found damaged. Fails with kUnavailable if that cannot be finished now.
struct RepairMemberRequest {
  static constexpr MessageType kType = 193;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = RepairMemberReply;

  DiskId disk;
  MemberId member;
};

}  // namespace fairfs
