#include <gtest/gtest.h>

#include "erasure/reed_solomon.h"
#include "formats/format_pins.h"
#include "store/chunk_index.h"
#include "store/format.h"
#include "store/index.h"
#include "store/page_format.h"

namespace fairfs::store {
namespace {

// Stored chunks can be found and decoded only as long as these stay the same.
void AddChunkPins(FormatPins& pins) {
  pins.AddTypes<ChunkDescription>();
  pins.AddBytes("object of a chunk", Encode(GetChunkObject({{CodeTableId{1}, 2}, BaseId{3}, 4})));
  pins.AddText("offset of a chunk's data", std::to_string(kChunkDataOffset));
  std::string coefficients;
  for (uint32_t parity = 0; parity < kMaxParityCount; ++parity) {
    for (uint32_t data = 0; data < kMaxDataCount; ++data)
      coefficients += static_cast<char>(GetParityCoefficient(parity, data));
  }
  pins.AddBytes("parity coefficients", coefficients);
  const BaseMap map({.id = BaseId{1},
                     .range = {0, kMiB},
                     .end = kMiB,
                     .data_ranges = {{100, 10'000}, {50'000, 70'000}},
                     .code = {2, 1},
                     .cell_size = kCellAlignment,
                     .sets = {.ring_size = 5, .first_set = 4, .set_count = 2, .skipped_distances = {1}}});
  std::string extents;
  for (const ChunkExtent& extent : map.MapFileRange({0, kMiB})) {
    extents += fmt::format("{}:{}.{}+{};", extent.file_offset, extent.chunk.set.index,
                           extent.chunk.member_index, extent.chunk_offset);
  }
  pins.AddText("chunks of a base's offsets", extents);
}

TEST(FormatPinsTest, DiskFormatIsUnchanged) {
  FormatPins pins;
  pins.AddTypes<Superblock, FrameHeader, LogEntry, TableChunk, Manifest, RangeHeader, ExtentHeader>();

  Superblock superblock;
  FrameHeader header;
  uint32_t ordinal = 0;
  FillValue(superblock, ordinal);
  FillValue(header, ordinal);
  const Buffer block = EncodeSuperblock(superblock);
  const std::string_view bytes(block.data(), block.size());
  pins.AddBytes("superblock without padding", bytes.substr(0, bytes.find_last_not_of('\0') + 1));
  pins.AddBytes("frame checksum", Encode(ComputeFrameChecksum(/*position=*/12345, header, "entry")));
  pins.AddText("first zone address", std::to_string(kFirstZoneAddress));
  AddChunkPins(pins);
  pins.ExpectFileMatches("disk", kFormatVersion);
}

}  // namespace
}  // namespace fairfs::store
