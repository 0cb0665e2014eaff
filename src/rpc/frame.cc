#include "rpc/frame.h"

#include <algorithm>
#include <bit>

#include "common/checksum.h"

namespace fairfs {
namespace {

constexpr std::array<char, 4> kFrameMagic = {'f', 'a', 'i', 'r'};

constexpr size_t kMaxErrorSize = 16 * kKiB;

struct FrameHeader {
  std::array<char, 4> magic;
  uint8_t version;
  FrameKind kind;
  uint16_t type;
  uint64_t call_id;
  uint32_t body_size;
  uint32_t payload_size;
  uint32_t body_checksum;
  uint32_t header_checksum;
};
static_assert(sizeof(FrameHeader) == kFrameHeaderSize && std::endian::native == std::endian::little);

uint32_t ComputeHeaderChecksum(const FrameHeader& header) {
  return ComputeChecksum({reinterpret_cast<const char*>(&header), offsetof(FrameHeader, header_checksum)});
}

// Removes up to `size` bytes from the front of `input` and returns them.
std::string_view TakePrefix(std::string_view& input, size_t size) {
  const std::string_view prefix = input.substr(0, size);
  input.remove_prefix(prefix.size());
  return prefix;
}

}  // namespace

EncodedFrameHeader EncodeFrameHeader(const Frame& frame) {
  FrameHeader header{.magic = kFrameMagic,
                     .version = kWireVersion,
                     .kind = frame.kind,
                     .type = frame.message.type,
                     .call_id = frame.call_id,
                     .body_size = static_cast<uint32_t>(frame.message.body.size()),
                     .payload_size = static_cast<uint32_t>(frame.message.payload.size()),
                     .body_checksum = ComputeChecksum(frame.message.body)};
  header.header_checksum = ComputeHeaderChecksum(header);
  return std::bit_cast<EncodedFrameHeader>(header);
}

Frame EncodeErrorFrame(uint64_t call_id, const Error& error) {
  return {FrameKind::kError,
          call_id,
          {static_cast<uint16_t>(error.code), error.message.substr(0, kMaxErrorSize)}};
}

Error DecodeErrorFrame(Frame frame) { return {ErrorCode{frame.message.type}, std::move(frame.message.body)}; }

void FrameDecoder::SetSizeLimits(size_t max_body_size, size_t max_payload_size) {
  max_body_size_ = max_body_size;
  max_payload_size_ = max_payload_size;
}

Result<void> FrameDecoder::ParseHeader() {
  const auto header = std::bit_cast<FrameHeader>(header_);
  if (header.magic != kFrameMagic) {
    return MakeError(ErrorCode::kProtocolError, "frame magic {:#010x} is not that of fairfs",
                     std::bit_cast<uint32_t>(header.magic));
  }
  if (header.version != kWireVersion) {
    return MakeError(ErrorCode::kProtocolError, "wire version {} is not the supported version {}",
                     header.version, kWireVersion);
  }
  if (header.header_checksum != ComputeHeaderChecksum(header)) {
    return MakeError(ErrorCode::kProtocolError, "frame header checksum {:#010x} is wrong",
                     header.header_checksum);
  }
  if (header.kind < FrameKind::kRequest || header.kind > FrameKind::kHandshake) {
    return MakeError(ErrorCode::kProtocolError, "unknown frame kind {}", static_cast<int>(header.kind));
  }
  if (header.body_size > max_body_size_ || header.payload_size > max_payload_size_) {
    return MakeError(ErrorCode::kProtocolError,
                     "frame has body size {} (limit {}) and payload size {} (limit {})", header.body_size,
                     max_body_size_, header.payload_size, max_payload_size_);
  }
  const FrameSizes sizes{header.body_size, header.payload_size};
  are_sizes_repeated_ = std::exchange(last_sizes_, sizes) == sizes;
  Buffer payload = std::exchange(offered_payload_, {});
  if (!are_sizes_repeated_ || payload.size() != sizes.payload_size)
    payload = Buffer::Allocate(sizes.payload_size);
  frame_ = {header.kind, header.call_id, {header.type, {}, std::move(payload)}};
  body_size_ = header.body_size;
  body_checksum_ = header.body_checksum;
  return {};
}

Result<std::optional<Frame>> FrameDecoder::ConsumeBytes(std::string_view& input) {
  if (header_position_ < kFrameHeaderSize) {
    const std::string_view bytes = TakePrefix(input, kFrameHeaderSize - header_position_);
    std::ranges::copy(bytes, header_.begin() + header_position_);
    header_position_ += bytes.size();
    if (header_position_ < kFrameHeaderSize) return std::nullopt;
    FAIRFS_RETURN_IF_ERROR(ParseHeader());
  }
  Message& message = frame_.message;
  message.body.append(TakePrefix(input, body_size_ - message.body.size()));
  const std::span<char> missing = GetMissingPayload();
  const std::string_view bytes = TakePrefix(input, missing.size());
  // Unlike ranges::copy in GCC 12, std::copy is a memmove.
  if (bytes.data() != missing.data()) std::copy(bytes.begin(), bytes.end(), missing.begin());
  payload_position_ += bytes.size();
  if (message.body.size() < body_size_ || payload_position_ < message.payload.size()) return std::nullopt;

  if (ComputeChecksum(message.body) != body_checksum_) {
    return MakeError(ErrorCode::kProtocolError, "body checksum {:#010x} of message type {} is wrong",
                     body_checksum_, message.type);
  }
  header_position_ = payload_position_ = body_size_ = 0;
  return std::exchange(frame_, {});
}

std::span<char> FrameDecoder::GetMissingPayload() const {
  const Message& message = frame_.message;
  if (message.body.size() < body_size_) return {};
  return std::span(message.payload.data(), message.payload.size()).subspan(payload_position_);
}

std::optional<FrameSizes> FrameDecoder::PredictSizes() const {
  return header_position_ == 0 && are_sizes_repeated_ ? std::optional(last_sizes_) : std::nullopt;
}

size_t FrameDecoder::GetBufferedBytes() const {
  return header_position_ + frame_.message.body.size() + frame_.message.payload.size();
}

}  // namespace fairfs
