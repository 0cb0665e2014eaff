#include "protocol/extent_messages.h"

namespace fairfs {

Result<uint32_t> ComputePayloadLength(const ReadExtentsRequest& request) {
  if (request.ranges.empty() || request.ranges.size() > kMaxReadExtentCount) {
    return MakeError(ErrorCode::kInvalidArgument, "range count {} is not in [1, {}]", request.ranges.size(),
                     kMaxReadExtentCount);
  }
  uint32_t length = 0;
  for (const auto& [begin, end] : request.ranges) {
    if (begin >= end || end > kMaxFileSize || end - begin > kMaxStripeUnit - length) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "range [{}, {}) is empty or raises the total above {} bytes", begin, end,
                       kMaxStripeUnit);
    }
    length += end - begin;
  }
  return length;
}

}  // namespace fairfs
