// The requests with which a client reads ahead in order of disk address. Types 170 to 179.
#pragma once

#include "protocol/storage_messages.h"

namespace fairfs {

inline constexpr size_t kMaxLocatedExtentCount = 8192;
inline constexpr size_t kMaxReadExtentCount = 256;

// In place of a `streaming_unit`: the server neither reads ahead nor learns a pattern from the read.
inline constexpr uint32_t kNoReadAhead = UINT32_MAX;

struct ExtentLocation {
  static constexpr size_t kRequiredFieldCount = 3;

  uint64_t offset = 0;
  uint32_t length = 0;  // At most kMaxStripeUnit.
  uint64_t address = 0;
};

struct LocateExtentsReply {
  std::vector<ExtentLocation> extents;  // In order of offset.
};

// Lists the first kMaxLocatedExtentCount extents of `range`, or none if the other member is faster. The reply
// is a hint: it may be out of date on arrival. Sent to each synced member.
struct LocateExtentsRequest {
  static constexpr MessageType kType = 170;
  static constexpr Access kAccess = Access::kAnyPeer;
  using Reply = LocateExtentsReply;

  ObjectTarget target;
  ByteRange range;
};

// Reads at most kMaxReadExtentCount `ranges` of one object, and kMaxStripeUnit bytes in all. The payload of
// the reply is their concatenation. Fails with kUnavailable unless every byte is stored and committed, and
// repairs no damage; a ReadRequest handles those cases. Sent to any synced member.
struct ReadExtentsRequest {
  static constexpr MessageType kType = 171;
  static constexpr Access kAccess = Access::kAnyPeer;
  using Reply = ReadReply;

  ObjectTarget target;
  RequestTag tag;
  std::vector<ByteRange> ranges;
};

// Returns the length of the reply's payload, or kInvalidArgument if `request` exceeds its limits.
Result<uint32_t> ComputePayloadLength(const ReadExtentsRequest& request);

}  // namespace fairfs
