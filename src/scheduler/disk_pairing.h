// Forms replica pairs from weighted disks.
#pragma once

#include <vector>

#include "scheduler/placement.h"

namespace fairfs {

struct PairingDisk {
  DiskId id;
  uint32_t domain_index = 0;  // Equal for disks in the same failure domain.
  uint32_t block_index = 0;
  uint32_t weight = 0;
  uint32_t index_in_block = 0;
  uint32_t block_size = 0;
  // A slow server makes its only partner look slow too, so two that look slow must not stay together.
  bool is_suspect = false;
};

// Returns the disks of `pools` (all if empty) that are not removed, divided into blocks of about 64 that span
// as many failure domains as possible, in order of block. Disks pair inside their block, which bounds the
// number of groups, and lets half of them restore a disk in parallel. The result depends on server, slot and
// domain only, so it survives failures and disk replacements.
std::vector<PairingDisk> ListDisksByBlock(const ClusterMap& map, std::span<const PoolId> pools = {});

// Returns pairs in different failure domains that load each of `disks` in proportion to its weight, as far as
// the domains allow. A disk has one partner wherever weights are nearly equal and not both are suspect;
// `seed` chooses among those, and consecutive seeds give a disk each partner in turn. `disks` is in order of
// block. The result is empty if the positive weights lie in one domain.
std::vector<WeightedPair> PairDisks(std::vector<PairingDisk> disks, uint64_t seed);

}  // namespace fairfs
