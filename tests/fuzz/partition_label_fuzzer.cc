// Decodes the input as a partition label. The partitions of one that is accepted must lie inside the disk.
#include "common/codec.h"
#include "disk/disk_partitions.h"

namespace fairfs {
namespace {

void CheckLabel(const std::string& block, uint64_t disk_size) {
  const Result<PartitionLabel> label = DecodePartitionLabel(block, disk_size);
  if (!label) return;
  FAIRFS_CHECK(label->partition_size <= disk_size / label->partition_count);
  FAIRFS_CHECK(block.starts_with(EncodePartitionLabel(*label)));
}

}  // namespace
}  // namespace fairfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::string_view input(reinterpret_cast<const char*>(data), size);
  fairfs::CheckLabel("fairpart" + std::string(input), fairfs::kTiB);
  // Random bytes seldom have a valid checksum, so the input also gives the fields.
  fairfs::PartitionLabel label;
  uint64_t disk_size = 0;
  if (fairfs::ConsumeEncoded(input, label) && fairfs::ConsumeEncoded(input, disk_size))
    fairfs::CheckLabel(fairfs::EncodePartitionLabel(label), disk_size);
  return 0;
}
