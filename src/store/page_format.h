// The structures of an index page. See docs/disk-format.md.
#pragma once

#include <cstdint>

namespace fairfs::store {

// Precedes the extents of one range in an index page.
struct RangeHeader {
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t extent_count = 0;
};

// An extent in an index page. Its checksums follow it.
struct ExtentHeader {
  uint64_t offset = 0;
  uint64_t length = 0;
  uint64_t address = 0;
  uint64_t sequence = 0;
  uint32_t epoch = 0;
  uint16_t head_length = 0;
  uint16_t tail_length = 0;
};
static_assert(sizeof(ExtentHeader) == 40);

}  // namespace fairfs::store
