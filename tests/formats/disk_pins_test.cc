#include <gtest/gtest.h>

#include "formats/format_pins.h"
#include "store/format.h"
#include "store/index.h"
#include "store/page_format.h"

namespace fairfs::store {
namespace {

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
  pins.ExpectFileMatches("disk", kFormatVersion);
}

}  // namespace
}  // namespace fairfs::store
