// Asynchronous access to one disk.
#pragma once

#include <span>
#include <vector>

#include "common/buffer.h"
#include "common/result.h"

namespace fairfs {

// Offsets, lengths and buffer addresses are multiples of kBlockSize. Callbacks run on the device's
// executor, never before the call returns. Reads and writes may complete in any order.
class BlockDevice {
 public:
  static constexpr uint64_t kBlockSize = 4096;

  virtual ~BlockDevice() = default;

  virtual uint64_t GetSize() const = 0;
  // False if the disk ends with a partial block, beyond GetSize, that was not all zeros when it was opened.
  virtual bool IsTailBlank() const { return true; }
  virtual void Read(uint64_t offset, uint64_t length, Callback<Buffer> done) = 0;
  virtual void Write(uint64_t offset, Buffer data, Callback<void> done) = 0;
  // Writes the concatenation of `parts`, which may have any addresses and sizes. Only their total size is a
  // multiple of kBlockSize. A device overrides this to avoid the copy, or to make it on another thread.
  virtual void WriteGathered(uint64_t offset, std::vector<Buffer> parts, Callback<void> done);
  // Makes every write that was submitted before this call durable, including those still in progress.
  virtual void Flush(Callback<void> done) = 0;
};

constexpr bool IsValidBlockRange(uint64_t offset, uint64_t length, uint64_t device_size) {
  return (offset | length) % BlockDevice::kBlockSize == 0 && offset <= device_size &&
         length <= device_size - offset;
}

uint64_t GetTotalSize(std::span<const Buffer> parts);
// Returns an aligned copy of `parts`.
Buffer ConcatenateBuffers(std::span<const Buffer> parts);

// Every device applies these two checks, because tmpfs accepts misaligned requests that disks reject.
Result<void> CheckBlockRange(uint64_t offset, uint64_t length, uint64_t device_size);
Result<void> CheckBufferAlignment(const Buffer& data);

}  // namespace fairfs
