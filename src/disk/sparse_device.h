// An in-memory disk for performance models. It has no write cache and no faults.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstring>

#include "common/executor.h"
#include "disk/block_device.h"

namespace fairfs {

// Keeps only blocks that are not all zero, so a model whose clients write zeros needs little memory.
class SparseDevice final : public BlockDevice {
 public:
  SparseDevice(Executor& executor, uint64_t size) : executor_(executor), size_(size) {}

  uint64_t GetSize() const override { return size_; }
  void Read(uint64_t offset, uint64_t length, Callback<Buffer> done) override {
    Buffer data = Buffer::Allocate(length);
    std::memset(data.data(), 0, length);
    for (uint64_t position = 0; position < length; position += kBlockSize) {
      const auto block = blocks_.find(offset + position);
      if (block != blocks_.end()) block->second.copy(data.data() + position, kBlockSize);
    }
    executor_.Post([data, done = std::move(done)]() mutable { done(data); });
  }
  void Write(uint64_t offset, Buffer data, Callback<void> done) override {
    for (uint64_t position = 0; position < data.size(); position += kBlockSize) {
      const std::string_view block = data.view().substr(position, kBlockSize);
      if (block == zeros_) {
        blocks_.erase(offset + position);
      } else {
        blocks_[offset + position] = block.substr(
            0, block.ends_with(std::string_view(zeros_).substr(kPrefixSize)) ? kPrefixSize : kBlockSize);
      }
    }
    Flush(std::move(done));
  }
  void Flush(Callback<void> done) override {
    executor_.Post([done = std::move(done)]() mutable { done({}); });
  }

 private:
  // A block that holds only a short record is stored without its trailing zeros.
  static constexpr uint64_t kPrefixSize = 255;

  Executor& executor_;
  const uint64_t size_;
  const std::string zeros_ = std::string(kBlockSize, '\0');
  absl::flat_hash_map<uint64_t, std::string> blocks_;
};

}  // namespace fairfs
