#include "disk/block_device.h"

#include <utility>

namespace fairfs {

void BlockDevice::WriteGathered(uint64_t offset, std::vector<Buffer> parts, Callback<void> done) {
  Write(offset, ConcatenateBuffers(std::exchange(parts, {})), std::move(done));
}

uint64_t GetTotalSize(std::span<const Buffer> parts) {
  uint64_t size = 0;
  for (const Buffer& part : parts) size += part.size();
  return size;
}

Buffer ConcatenateBuffers(std::span<const Buffer> parts) {
  Buffer data = Buffer::Allocate(GetTotalSize(parts));
  char* position = data.data();
  for (const Buffer& part : parts) position += part.view().copy(position, part.size());
  return data;
}

Result<void> CheckBlockRange(uint64_t offset, uint64_t length, uint64_t device_size) {
  if (IsValidBlockRange(offset, length, device_size)) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "offset {} and length {} must be multiples of {} within the device size {}", offset,
                   length, BlockDevice::kBlockSize, device_size);
}

Result<void> CheckBufferAlignment(const Buffer& data) {
  if (reinterpret_cast<uintptr_t>(data.data()) % BlockDevice::kBlockSize == 0) return {};
  return MakeError(ErrorCode::kInvalidArgument, "buffer address {} is not a multiple of {}",
                   fmt::ptr(data.data()), BlockDevice::kBlockSize);
}

}  // namespace fairfs
