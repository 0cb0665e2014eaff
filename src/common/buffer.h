// A reference-counted view of bytes.
#pragma once

#include <cstddef>
#include <memory>
#include <string_view>

#include "common/result.h"

namespace fairfs {

// Copies and slices share the bytes. The bytes must not change once the buffer has been handed on.
class Buffer {
 public:
  static constexpr size_t kAlignment = 4096;

  Buffer() = default;
  // Views `size` bytes at `data`. The deleter of `data` runs when the last view is destroyed.
  Buffer(std::shared_ptr<char> data, size_t size) : data_(std::move(data)), size_(size) {}

  // Returns uninitialized memory, aligned to kAlignment if `size` is at least kAlignment.
  static Buffer Allocate(size_t size);
  static Buffer CopyFrom(std::string_view bytes);
  // Makes later buffers come from a MemoryReserve with these arguments while it lasts. Only the first call in
  // a process has an effect, and the process must not fork afterwards.
  static void ReserveMemory(size_t initial_bytes, size_t max_bytes);

  char* data() const { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::string_view view() const { return {data_.get(), size_}; }

  Buffer Slice(size_t offset, size_t length) const {
    FAIRFS_CHECK(offset <= size_ && length <= size_ - offset);
    return {std::shared_ptr<char>(data_, data_.get() + offset), length};
  }

 private:
  std::shared_ptr<char> data_;
  size_t size_ = 0;
};

}  // namespace fairfs
