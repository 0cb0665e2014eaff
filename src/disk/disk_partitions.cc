#include "disk/disk_partitions.h"

#include <unistd.h>

#include <algorithm>
#include <array>

#include "common/checksum.h"
#include "common/cluster_config.h"
#include "common/codec.h"
#include "disk/block_device.h"
#include "disk/foreign_signature.h"

namespace fairfs {
namespace {

constexpr std::string_view kLabelMagic = "fairpart";
constexpr uint32_t kLabelVersion = 1;
constexpr uint64_t kLabelCopyCount = 2;
constexpr uint64_t kBlockSize = BlockDevice::kBlockSize;
// A store takes a disk for blank if this many bytes at each end are zeros.
constexpr uint64_t kBlankCheckLength = kMiB;
// The first store starts within kBlankCheckLength, so a disk that has lost its label is not blank.
constexpr uint64_t kFirstPartitionOffset = 512 * kKiB;

Result<Buffer> ReadRange(const DiskFile& file, uint64_t offset, uint64_t length) {
  Buffer data = Buffer::Allocate(length);
  const ssize_t result =
      TEMP_FAILURE_RETRY(pread(file.descriptor.get(), data.data(), length, static_cast<off_t>(offset)));
  if (result == static_cast<ssize_t>(length)) return data;
  return MakeSystemError(result < 0 ? errno : EIO,
                         fmt::format("cannot read disk {} at offset {}", file.path, offset));
}

// Pads `bytes` with zeros to `length`.
Result<void> WriteDurably(const DiskFile& file, uint64_t offset, uint64_t length, std::string bytes) {
  bytes.resize(length);
  const Buffer data = Buffer::CopyFrom(bytes);
  errno = EIO;  // For a short write.
  if (TEMP_FAILURE_RETRY(pwrite(file.descriptor.get(), data.data(), length, static_cast<off_t>(offset))) ==
          static_cast<ssize_t>(length) &&
      TEMP_FAILURE_RETRY(fdatasync(file.descriptor.get())) == 0)
    return {};
  return MakeSystemError(errno, fmt::format("cannot write disk {} at offset {}", file.path, offset));
}

Result<bool> IsBlank(const DiskFile& file) {
  for (const uint64_t offset : {uint64_t{0}, file.size - kBlankCheckLength}) {
    const Result<Buffer> data = ReadRange(file, offset, kBlankCheckLength);
    FAIRFS_RETURN_IF_ERROR(data);
    if (data->view().find_first_not_of('\0') != std::string_view::npos) return false;
  }
  return file.is_tail_blank;
}

struct ForeignBlock {
  uint64_t offset = 0;
  Buffer data;
};

// Returns the blocks before the partitions that hold anything but `label` and zeros. A bad sector is no sign
// of another program.
std::vector<ForeignBlock> ListForeignBlocks(const DiskFile& file, const PartitionLabel& label) {
  const std::string label_bytes = EncodePartitionLabel(label);
  const Result<Buffer> all_blocks = ReadRange(file, 0, kFirstPartitionOffset);
  std::vector<ForeignBlock> blocks;
  for (uint64_t offset = 0; offset < kFirstPartitionOffset; offset += kBlockSize) {
    const Result<Buffer> block =
        all_blocks ? all_blocks->Slice(offset, kBlockSize) : ReadRange(file, offset, kBlockSize);
    if (!block) continue;
    const bool has_label = offset < kLabelCopyCount * kBlockSize && block->view().starts_with(label_bytes);
    if (block->view().find_first_not_of('\0', has_label ? label_bytes.size() : 0) != std::string_view::npos)
      blocks.push_back({offset, *block});
  }
  return blocks;
}

// A label can survive a partition table or another program's header, and would let the stores format or
// overwrite that program's data. Only one block without a known signature counts as damage, and only beside
// stores that are all in use.
Result<void> CheckOwnership(const DiskFile& file, const PartitionLabel& label,
                            const SuperblockPredicate& is_store_in_use) {
  const std::vector<ForeignBlock> blocks = ListForeignBlocks(file, label);
  if (blocks.empty()) return {};
  for (const ForeignBlock& block : blocks) {
    if (const auto header = FindForeignSignature(block.data.view(), block.offset))
      return MakeError(ErrorCode::kInvalidArgument, "disk {} has {}", file.path, *header);
  }
  if (blocks.size() > 1) {
    return MakeError(ErrorCode::kInvalidArgument, "disk {} has foreign data in {} blocks from offset {} on",
                     file.path, blocks.size(), blocks.front().offset);
  }
  const auto has_store_in_use = [&](uint64_t offset) {
    const Result<Buffer> block = ReadRange(file, offset, kBlockSize);
    return block && is_store_in_use(block->view(), label.partition_size);
  };
  for (uint64_t index = 0; index < label.partition_count; ++index) {
    const uint64_t begin = kFirstPartitionOffset + index * label.partition_size;
    if (has_store_in_use(begin) || has_store_in_use(begin + kBlockSize)) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "disk {} has foreign data at offset {}, and partition {} has no store that is in use",
                     file.path, blocks.front().offset, index);
  }
  return {};
}

// Returns kNotFound if no copy is a label. Rewrites a bad copy beside a good one.
Result<PartitionLabel> ReadLabel(const DiskFile& file, const SuperblockPredicate& is_store_in_use) {
  std::array<Result<PartitionLabel>, kLabelCopyCount> copies;
  for (uint64_t index = 0; index < copies.size(); ++index) {
    const Result<Buffer> block = ReadRange(file, index * kBlockSize, kBlockSize);
    // The store of an undivided disk has its own handling of bad sectors.
    copies.at(index) = DecodePartitionLabel(block ? block->view() : "", file.size);
  }
  for (uint64_t index = 0; index < copies.size(); ++index) {
    if (!copies.at(index)) continue;
    FAIRFS_RETURN_IF_ERROR(CheckOwnership(file, *copies.at(index), is_store_in_use));
    if (const uint64_t other_index = 1 - index; !copies.at(other_index)) {
      FAIRFS_RETURN_IF_ERROR(
          WriteDurably(file, other_index * kBlockSize, kBlockSize, EncodePartitionLabel(*copies.at(index))));
    }
    return copies.at(index);
  }
  return copies[0].error().code == ErrorCode::kNotFound ? copies[1] : copies[0];
}

Result<void> WriteLabel(const DiskFile& file, const PartitionLabel& label) {
  // Erasing the two ends of a disk leaves its earlier partitions, or other data, in between.
  for (uint64_t index = 0; index < label.partition_count; ++index) {
    const uint64_t begin = kFirstPartitionOffset + index * label.partition_size;
    for (const uint64_t offset : {begin, begin + label.partition_size - kBlankCheckLength})
      FAIRFS_RETURN_IF_ERROR(WriteDurably(file, offset, kBlankCheckLength, ""));
  }
  // A label fits in one sector, so a crash leaves the disk either blank or labelled.
  for (uint64_t index = 0; index < kLabelCopyCount; ++index)
    FAIRFS_RETURN_IF_ERROR(WriteDurably(file, index * kBlockSize, kBlockSize, EncodePartitionLabel(label)));
  return {};
}

// Returns kNotFound if the disk stays undivided.
Result<PartitionLabel> ReadOrWriteLabel(const DiskFile& file, uint32_t new_partition_count,
                                        const SuperblockPredicate& is_store_in_use) {
  Result<PartitionLabel> label = ReadLabel(file, is_store_in_use);
  const uint64_t usable_size = file.size - std::min(file.size, kFirstPartitionOffset);
  const uint64_t count = std::min<uint64_t>(new_partition_count, usable_size / kMinDiskSize);
  if (label || label.error().code != ErrorCode::kNotFound || count < 2) return label;
  const Result<bool> is_blank = IsBlank(file);
  FAIRFS_RETURN_IF_ERROR(is_blank);
  if (!*is_blank) return label;
  label = PartitionLabel{static_cast<uint32_t>(count), AlignDown(usable_size / count, kFirstPartitionOffset)};
  FAIRFS_RETURN_IF_ERROR(WriteLabel(file, *label));
  return label;
}

}  // namespace

DiskPartition MakeSinglePartition(DiskFile file) {
  const uint64_t size = file.size;
  return {std::make_shared<const DiskFile>(std::move(file)), 0, size};
}

Result<std::vector<DiskPartition>> OpenPartitions(DiskFile file, uint32_t new_partition_count,
                                                  const SuperblockPredicate& is_store_in_use) {
  const Result<PartitionLabel> label = ReadOrWriteLabel(file, new_partition_count, is_store_in_use);
  if (!label && label.error().code != ErrorCode::kNotFound) return ForwardError(label);
  const DiskPartition whole = MakeSinglePartition(std::move(file));
  if (!label) return std::vector{whole};
  std::vector<DiskPartition> partitions;
  partitions.reserve(label->partition_count);
  for (uint64_t index = 0; index < label->partition_count; ++index) {
    partitions.push_back(
        {whole.file, kFirstPartitionOffset + index * label->partition_size, label->partition_size});
  }
  return partitions;
}

std::string EncodePartitionLabel(const PartitionLabel& label) {
  std::string bytes(kLabelMagic);
  AppendEncoded(kLabelVersion, bytes);
  AppendEncoded(label, bytes);
  AppendEncoded(ComputeChecksum(bytes), bytes);
  return bytes;
}

Result<PartitionLabel> DecodePartitionLabel(std::string_view block, uint64_t disk_size) {
  if (!block.starts_with(kLabelMagic)) return MakeError(ErrorCode::kNotFound, "no partition label");
  std::string_view input = block.substr(kLabelMagic.size());
  uint32_t version = 0;
  PartitionLabel label;
  const bool is_complete = ConsumeEncoded(input, version) && ConsumeEncoded(input, label);
  const uint32_t expected_checksum = ComputeChecksum(block.substr(0, block.size() - input.size()));
  if (uint32_t checksum = 0;
      !is_complete || !ConsumeEncoded(input, checksum) || checksum != expected_checksum)
    return MakeError(ErrorCode::kCorrupt, "the partition label has a wrong checksum");
  if (version != kLabelVersion) {
    return MakeError(ErrorCode::kUnsupported, "partition label version {} is not the supported version {}",
                     version, kLabelVersion);
  }
  const uint64_t usable_size = disk_size - std::min(disk_size, kFirstPartitionOffset);
  if (label.partition_count < 2 || label.partition_count > kMaxPartitionCount ||
      label.partition_size < kMinDiskSize || label.partition_size % kBlockSize != 0 ||
      label.partition_size > usable_size / label.partition_count) {
    return MakeError(ErrorCode::kCorrupt, "the label's {} partitions of {} bytes do not fit the disk size {}",
                     label.partition_count, label.partition_size, disk_size);
  }
  return label;
}

}  // namespace fairfs
