#include "storage_server/payload_check.h"

#include "replication/group_context.h"

namespace fairfs {

Result<void> CheckWritePayload(const Message& request) {
  if (request.type == WriteRequest::kType) {
    Result<WriteRequest> write = DecodeMessage<WriteRequest>(request.body);
    if (!write) return ForwardError(write);
    std::vector<Piece> pieces;
    pieces.push_back({{write->offset, request.payload.size()}, std::move(write->checksums)});
    return VerifyPayload(pieces, request.payload);
  }
  if (request.type != ReplicateRequest::kType) return {};
  const Result<ReplicateRequest> copy = DecodeMessage<ReplicateRequest>(request.body);
  return copy ? VerifyPayload(copy->record.pieces, request.payload) : ForwardError(copy);
}

}  // namespace fairfs
