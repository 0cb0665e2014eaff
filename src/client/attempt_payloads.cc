#include "client/attempt_payloads.h"

#include "common/checksum.h"
#include "protocol/chunk_messages.h"

namespace fairfs {

const std::vector<uint32_t>& WriteChecksums::GetOrCompute(const Buffer& payload) {
  const std::lock_guard lock(mutex_);
  if (checksums_.empty()) checksums_ = ComputeBlockChecksums(payload.view());
  return checksums_;
}

bool ReadDestination::TryFill(const Buffer& payload) {
  const std::lock_guard lock(mutex_);
  if (data_ == nullptr) return false;
  payload.view().copy(std::exchange(data_, nullptr), payload.size());
  return true;
}

void ReadDestination::Revoke() {
  const std::lock_guard lock(mutex_);
  data_ = nullptr;
}

CallHooks CreateWriteHooks(WriteRequest request, std::shared_ptr<WriteChecksums> checksums) {
  return {.prepare_request = [request = std::move(request),
                              checksums = std::move(checksums)](Message& message) mutable {
    request.checksums = checksums->GetOrCompute(message.payload);
    message.body = Encode(request);
  }};
}

CallHooks CreateReadHooks(ByteRange range, std::shared_ptr<ReadDestination> destination,
                          std::shared_ptr<ReadInspection> inspection) {
  const size_t length = range.end - range.begin;
  auto inspect = [range, length, destination = std::move(destination),
                  inspection = std::move(inspection)](Message& message) {
    const Result<ReadReply> reply = DecodeMessage<ReadReply>(message.body);
    if (!reply) return;
    const bool is_omitted = message.payload.empty() && reply->unwritten_ranges == std::vector{range};
    inspection->is_intact = (message.payload.size() == length || is_omitted) &&
                            reply->valid_length <= length &&
                            ComputeChecksum(message.payload.view()) == reply->checksum;
    inspection->is_copied = inspection->is_intact && destination && reply->valid_length == length &&
                            reply->hole_end == 0 && reply->unwritten_ranges.empty() &&
                            destination->TryFill(message.payload);
    // This thread reuses the buffer while it is still in its cache.
    if (inspection->is_copied) message.payload = {};
  };
  return {.inspect_reply = std::move(inspect), .reply_payload_size = length};
}

CallHooks CreateChunkReadHooks(uint32_t length, std::shared_ptr<ReadInspection> inspection) {
  auto inspect = [length, inspection = std::move(inspection)](const Message& message) {
    const Result<ReadChunkReply> reply = DecodeMessage<ReadChunkReply>(message.body);
    inspection->is_intact = reply && message.payload.size() == length &&
                            ComputeBlockChecksums(message.payload.view()) == reply->checksums;
  };
  return {.inspect_reply = std::move(inspect), .reply_payload_size = length};
}

}  // namespace fairfs
