#include "common/buffer.h"

#include <algorithm>
#include <cstdlib>

#include "common/units.h"

namespace fairfs {

Buffer Buffer::Allocate(size_t size) {
  if (size == 0) return {};
  void* memory =
      size < kAlignment ? std::malloc(size) : std::aligned_alloc(kAlignment, AlignUp(size, kAlignment));
  FAIRFS_CHECK(memory != nullptr);
  return {std::shared_ptr<char>(static_cast<char*>(memory), std::free), size};
}

Buffer Buffer::CopyFrom(std::string_view bytes) {
  Buffer buffer = Allocate(bytes.size());
  std::ranges::copy(bytes, buffer.data());
  return buffer;
}

}  // namespace fairfs
