// Reads of a base by a user who has no BaseGrant for it.
#pragma once

#include "protocol/migration_messages.h"

namespace fairfs {

struct ReadLiveBytesReply {
  bool is_complete = false;  // Otherwise the other fields are empty, and the client repeats the request.
  // Sorted file ranges: the base's data in the requested range, less what has been truncated or overwritten.
  // The payload has their bytes, back to back.
  std::vector<ByteRange> ranges;
  uint32_t checksum = 0;  // ComputeChecksum of the payload.
};

// Makes a storage server read and decode a range of a base for the capability's job. It answers within about
// a second. It may include bytes that have been replaced since the uid's first such request, so the client
// must still ask the group. Sent to any shard. Fails with kCorrupt or kUnavailable as ChunkReader::Read does.
struct ReadLiveBytesRequest {
  static constexpr MessageType kType = 1321;
  static constexpr Access kAccess = Access::kAnyPeer;
  using Reply = ReadLiveBytesReply;

  Capability capability;
  uint64_t read_id = 0;  // Random, and the same in each repetition.
  uint32_t segment = 0;
  BaseId base;
  ByteRange range;  // Inside one stripe unit.
};

// Returns the layout and the generation, without a claim. Needs the cluster key.
struct DescribeSegmentRequest {
  FAIRFS_METADATA_REQUEST(1322, ClaimedSegment, false, kOther);

  RequestContext context;
  SegmentId segment;
};

}  // namespace fairfs
