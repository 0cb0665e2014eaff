// Divides a fast drive into partitions, each with its own store and thread. See docs/disk-format.md.
#pragma once

#include <functional>
#include <vector>

#include "disk/disk_file.h"

namespace fairfs {

struct DiskPartition {
  std::shared_ptr<const DiskFile> file;
  uint64_t offset = 0;
  uint64_t size = 0;
};

DiskPartition MakeSinglePartition(DiskFile file);

// Returns whether `block` is the superblock of a store that has not been removed from its cluster.
using SuperblockPredicate = std::function<bool(std::string_view block, uint64_t partition_size)>;

// Returns the partitions that the disk's label lists. A blank disk first gets a label for
// `new_partition_count`, unless that is 1. Any other disk is one partition, and is not changed. Refuses a
// labelled disk that another program may have taken over. Blocks.
Result<std::vector<DiskPartition>> OpenPartitions(DiskFile file, uint32_t new_partition_count,
                                                  const SuperblockPredicate& is_store_in_use);

struct PartitionLabel {
  uint32_t partition_count = 0;
  uint64_t partition_size = 0;
};

std::string EncodePartitionLabel(const PartitionLabel& label);
// Returns kNotFound if `block` has no label's magic number.
Result<PartitionLabel> DecodePartitionLabel(std::string_view block, uint64_t disk_size);

}  // namespace fairfs
