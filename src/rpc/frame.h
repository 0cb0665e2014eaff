// The framing of messages on a byte stream. See docs/wire-format.md.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "rpc/transport.h"

namespace fairfs {

inline constexpr size_t kFrameHeaderSize = 32;
inline constexpr uint8_t kWireVersion = 5;

enum class FrameKind : uint8_t {
  kRequest = 1,
  kReply = 2,
  kError = 3,  // The message's type is an ErrorCode, and its body is the error's text.
  kHandshake = 4,
};

struct Frame {
  FrameKind kind = FrameKind::kRequest;
  uint64_t call_id = 0;  // 0 for the frames of the handshake, including its error.
  Message message;
};

using EncodedFrameHeader = std::array<char, kFrameHeaderSize>;

// On the wire, the header is followed by the body and the payload of the frame's message.
EncodedFrameHeader EncodeFrameHeader(const Frame& frame);

// Long messages are truncated.
Frame EncodeErrorFrame(uint64_t call_id, const Error& error);
Error DecodeErrorFrame(Frame frame);

struct FrameSizes {
  uint32_t body_size = 0;
  uint32_t payload_size = 0;

  bool operator==(const FrameSizes&) const = default;
};

// Reassembles frames from a byte stream. Performs no I/O. Must not be used after an error.
class FrameDecoder {
 public:
  // Frames whose body or payload exceeds these sizes are errors.
  void SetSizeLimits(size_t max_body_size, size_t max_payload_size);

  // Removes bytes from the front of `input` until a frame is complete, and returns it. Returns nullopt if
  // `input` runs out first.
  Result<std::optional<Frame>> ConsumeBytes(std::string_view& input);

  // Returns the missing part of the payload if the stream is inside one. The caller may receive into it
  // directly, and then calls CommitPayloadBytes and ConsumeBytes.
  std::span<char> GetMissingPayload() const;
  void CommitPayloadBytes(size_t size) { payload_position_ += size; }

  // Between frames, after two of equal sizes: returns those sizes.
  std::optional<FrameSizes> PredictSizes() const;
  // If the next frame has the predicted sizes, it takes `payload`, and bytes of `input` that are already in
  // their position are not copied. An empty `payload` withdraws the offer.
  void OfferPayload(Buffer payload) { offered_payload_ = std::move(payload); }

  // Whether the stream is inside a frame that has no payload.
  bool IsInsideBody() const { return header_position_ == kFrameHeaderSize && frame_.message.payload.empty(); }

  // Returns the memory that the incomplete frame holds.
  size_t GetBufferedBytes() const;

 private:
  Result<void> ParseHeader();

  size_t max_body_size_ = kMaxMessageBodySize;
  size_t max_payload_size_ = kMaxMessagePayloadSize;
  EncodedFrameHeader header_{};
  size_t header_position_ = 0;
  size_t payload_position_ = 0;
  uint32_t body_size_ = 0;
  uint32_t body_checksum_ = 0;
  Frame frame_;
  FrameSizes last_sizes_;
  bool are_sizes_repeated_ = false;
  Buffer offered_payload_;
};

}  // namespace fairfs
