// Feeds the frame decoder the raw input, and also valid and damaged streams that the input describes,
// because random bytes rarely pass the checksums.
#include <algorithm>
#include <vector>

#include "common/checksum.h"
#include "rpc/frame.h"

namespace fairfs {
namespace {

uint8_t TakeByte(std::string_view& input) {
  if (input.empty()) return 0;
  const char byte = input.front();
  input.remove_prefix(1);
  return byte;
}

std::string_view TakeString(std::string_view& input) {
  const size_t size = TakeByte(input);
  const std::string_view text = input.substr(0, size);
  input.remove_prefix(text.size());
  return text;
}

std::string EncodeFrame(const Frame& frame) {
  const EncodedFrameHeader header = EncodeFrameHeader(frame);
  return std::string(header.data(), header.size())
      .append(frame.message.body)
      .append(frame.message.payload.view());
}

// Decodes `stream` in chunks until it ends or is rejected, and returns the encoding of the decoded frames.
std::string ReencodeStream(std::string_view stream, size_t chunk_size) {
  FrameDecoder decoder;
  std::string output;
  while (!stream.empty()) {
    const std::span<char> payload = decoder.GetMissingPayload();
    const size_t direct_size = stream.copy(payload.data(), std::min(payload.size(), chunk_size));
    decoder.CommitPayloadBytes(direct_size);
    std::string_view chunk = stream.substr(direct_size, chunk_size - direct_size);
    stream.remove_prefix(direct_size + chunk.size());
    do {
      const Result<std::optional<Frame>> decoded = decoder.ConsumeBytes(chunk);
      if (!decoded) return output;
      if (const std::optional<Frame>& frame = *decoded; frame.has_value()) output += EncodeFrame(*frame);
    } while (!chunk.empty());
  }
  return output;
}

void CheckInput(std::string_view input) {
  FAIRFS_CHECK(input.starts_with(ReencodeStream(input, 7)));

  const size_t chunk_size = 1 + TakeByte(input);
  const size_t damage_index = TakeByte(input) % kFrameHeaderSize;
  const auto damage_mask = static_cast<char>(TakeByte(input) | 1);
  std::string stream;
  do {
    stream +=
        EncodeFrame({static_cast<FrameKind>(1 + TakeByte(input) % 4),
                     TakeByte(input),
                     {TakeByte(input), std::string(TakeString(input)), Buffer::CopyFrom(TakeString(input))}});
  } while (!input.empty());
  FAIRFS_CHECK(ReencodeStream(stream, chunk_size) == stream);

  stream[damage_index] ^= damage_mask;
  FAIRFS_CHECK(ReencodeStream(stream, chunk_size).empty());

  // With its checksum repaired, the header reaches the checks of its fields.
  constexpr size_t kChecksumOffset = kFrameHeaderSize - sizeof(uint32_t);
  const uint32_t checksum = ComputeChecksum(std::string_view(stream).substr(0, kChecksumOffset));
  stream.replace(kChecksumOffset, sizeof(checksum), reinterpret_cast<const char*>(&checksum),
                 sizeof(checksum));
  FAIRFS_CHECK(stream.starts_with(ReencodeStream(stream, chunk_size)));
}

}  // namespace
}  // namespace fairfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fairfs::CheckInput({reinterpret_cast<const char*>(data), size});
  return 0;
}
