// A half-open range of offsets.
#pragma once

#include <cstdint>

namespace fairfs {

struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  friend bool operator==(const ByteRange&, const ByteRange&) = default;
};

constexpr bool AreOverlapping(ByteRange first, ByteRange second) {
  return first.begin < second.end && second.begin < first.end;
}

}  // namespace fairfs
