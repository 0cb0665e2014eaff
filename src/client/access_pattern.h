// Recognizes sequential and strided access by one handle.
#pragma once

#include <cstdint>

namespace fairfs {

class AccessPattern {
 public:
  // Returns the expected distance from `offset` to the next access, or 0 if the pattern is irregular.
  uint64_t RecordAccess(uint64_t offset, uint64_t length) {
    const uint64_t stride = offset > last_offset_ ? offset - last_offset_ : 0;
    const bool is_sequential = offset == last_end_ && offset != 0;
    const uint64_t expected = is_sequential ? length : stride == last_stride_ ? stride : 0;
    last_offset_ = offset;
    last_end_ = offset + length;
    last_stride_ = stride;
    return expected;
  }

 private:
  uint64_t last_offset_ = 0;
  uint64_t last_end_ = 0;
  uint64_t last_stride_ = 0;
};

}  // namespace fairfs
