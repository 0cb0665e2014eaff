#include "disk/block_device.h"

namespace fairfs {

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
