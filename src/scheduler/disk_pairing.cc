#include "scheduler/disk_pairing.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>

namespace fairfs {
namespace {

constexpr size_t kBlockSize = 8;
// Two disks whose weights differ by at most this fraction become each other's only partner.
constexpr double kMatchingTolerance = 0.05;

using Block = std::vector<PairingDisk>;

// Gives each disk of a block about as many primaries as secondaries.
WeightedPair BuildPair(DiskId left, DiskId right, uint32_t weight) {
  const bool is_left_primary = (left < right) == ((left.value + right.value) % 2 == 1);
  return {.primary = is_left_primary ? left : right,
          .secondary = is_left_primary ? right : left,
          .weight = static_cast<uint16_t>(weight)};
}

uint32_t SumWeights(const Block& block, std::optional<uint32_t> domain_index = std::nullopt) {
  uint32_t sum = 0;
  for (const PairingDisk& disk : block) {
    if (!domain_index || disk.domain_index == *domain_index) sum += disk.weight;
  }
  return sum;
}

// Returns the weight that cannot be paired, because its domain outweighs all others.
uint32_t ComputeUnpairedWeight(const Block& block) {
  uint32_t heaviest = 0;
  for (const PairingDisk& disk : block) heaviest = std::max(heaviest, SumWeights(block, disk.domain_index));
  return 2 * heaviest - std::min(2 * heaviest, SumWeights(block));
}

// Moves pairs of nearly equal disks from `block` to `pairs`, unless that makes the rest harder to pair.
void MatchEqualDisks(Block& block, std::vector<WeightedPair>& pairs) {
  for (size_t left = 0; left < block.size();) {
    bool is_matched = false;
    for (size_t right = left + 1; right < block.size() && !is_matched; ++right) {
      const PairingDisk first = block[left];
      const PairingDisk second = block[right];
      if (second.weight < first.weight * (1 - kMatchingTolerance)) break;
      if (first.domain_index == second.domain_index) continue;
      Block rest = block;
      std::erase_if(rest,
                    [&](const PairingDisk& disk) { return disk.id == first.id || disk.id == second.id; });
      const double tolerance = rest.size() < 2 ? 0 : kMatchingTolerance * rest.front().weight;
      if (ComputeUnpairedWeight(rest) > ComputeUnpairedWeight(block) + tolerance) continue;
      pairs.push_back(BuildPair(first.id, second.id, first.weight + second.weight));
      block = std::move(rest);
      is_matched = true;
    }
    if (!is_matched) ++left;
  }
}

// Lays the disks along a line, domain by domain, and pairs each point of its first half with the point half
// the line further on (McNaughton's wrap-around rule). Three equal disks give a cycle.
void WrapDisks(Block block, std::vector<WeightedPair>& pairs) {
  std::ranges::stable_sort(block, {}, &PairingDisk::domain_index);
  const uint32_t unpaired_weight = ComputeUnpairedWeight(block);
  const uint32_t total_weight = SumWeights(block);
  std::vector<uint32_t> ends;  // Lengths are doubled, so that the middle is an integer.
  for (const PairingDisk& disk : block) {
    const uint64_t domain_weight = SumWeights(block, disk.domain_index);
    const uint64_t paired_weight = domain_weight - (2 * domain_weight > total_weight ? unpaired_weight : 0);
    ends.push_back((ends.empty() ? 0 : ends.back()) + 2 * (disk.weight * paired_weight / domain_weight));
  }
  const uint32_t half = ends.empty() ? 0 : ends.back() / 2;
  for (uint32_t position = 0; position < half;) {
    const size_t left = std::ranges::upper_bound(ends, position) - ends.begin();
    const size_t right = std::ranges::upper_bound(ends, position + half) - ends.begin();
    const uint32_t end = std::min({ends[left], ends[right] - half, half});
    if (block[left].domain_index != block[right].domain_index) {
      const WeightedPair pair = BuildPair(block[left].id, block[right].id, end - position);
      const auto existing = std::ranges::find_if(pairs, [&](const WeightedPair& other) {
        return other.primary == pair.primary && other.secondary == pair.secondary;
      });
      if (existing == pairs.end()) {
        pairs.push_back(pair);
      } else {
        existing->weight += pair.weight;
      }
    }
    position = end;
  }
}

bool CanPairInternally(const Block& block) {
  return ComputeUnpairedWeight(block) <= kMatchingTolerance * SumWeights(block);
}

}  // namespace

std::vector<PairingDisk> ListDisksByBlock(const ClusterMap& map) {
  struct Domain {
    uint32_t index = 0;
    std::vector<ServerId> servers;  // Sorted.
  };
  absl::flat_hash_map<std::string_view, Domain> domains;
  for (const DiskInfo& disk : map.disks) {
    if (disk.mode == DiskMode::kRemoved) continue;
    const Domain new_domain{.index = static_cast<uint32_t>(domains.size())};
    std::vector<ServerId>& servers =
        domains.try_emplace(disk.failure_domain, new_domain).first->second.servers;
    const auto position = std::ranges::lower_bound(servers, disk.server);
    if (position == servers.end() || *position != disk.server) servers.insert(position, disk.server);
  }
  // Sorting by the server's relative position in its domain interleaves the domains evenly.
  using Key = std::tuple<uint32_t, double, ServerId, DiskId>;
  std::vector<std::pair<Key, uint32_t>> entries;
  for (const DiskInfo& disk : map.disks) {
    if (disk.mode == DiskMode::kRemoved) continue;
    const auto& [index, servers] = domains[disk.failure_domain];
    const double position =
        (std::ranges::lower_bound(servers, disk.server) - servers.begin() + 0.5) / servers.size();
    entries.emplace_back(Key{disk.slot, position, disk.server, disk.id}, index);
  }
  std::ranges::sort(entries);
  std::vector<PairingDisk> disks;
  for (const auto& [key, domain_index] : entries) {
    // A remainder of less than half a block joins the last one.
    const size_t index = std::min(disks.size(), entries.size() - std::min(entries.size(), kBlockSize / 2));
    disks.push_back({.id = std::get<DiskId>(key),
                     .domain_index = domain_index,
                     .block_index = static_cast<uint32_t>(index / kBlockSize)});
  }
  return disks;
}

std::vector<WeightedPair> PairDisks(std::vector<PairingDisk> disks, uint64_t seed) {
  std::erase_if(disks, [](const PairingDisk& disk) { return disk.weight == 0; });
  // A block in which one domain outweighs the others joins the next one, or the previous one at the end.
  std::vector<Block> blocks;
  for (const PairingDisk& disk : disks) {
    if (blocks.empty() ||
        (blocks.back().back().block_index != disk.block_index && CanPairInternally(blocks.back()))) {
      blocks.emplace_back();
    }
    blocks.back().push_back(disk);
  }
  while (blocks.size() > 1 && !CanPairInternally(blocks.back())) {
    std::ranges::copy(blocks.back(), std::back_inserter(blocks[blocks.size() - 2]));
    blocks.pop_back();
  }
  std::vector<WeightedPair> pairs;
  for (Block& block : blocks) {
    std::ranges::sort(block, std::greater<>(), [seed](const PairingDisk& disk) {
      return std::pair(disk.weight, MixBits(MixBits(seed) + disk.id.value));
    });
    std::vector<WeightedPair> block_pairs;
    MatchEqualDisks(block, block_pairs);
    WrapDisks(std::move(block), block_pairs);
    std::ranges::copy(block_pairs, std::back_inserter(pairs));
  }
  return pairs;
}

}  // namespace fairfs
