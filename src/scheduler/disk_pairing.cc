#include "scheduler/disk_pairing.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <numeric>
#include <set>

namespace fairfs {
namespace {

constexpr size_t kBlockSize = 64;
constexpr uint32_t kMaxScheduledPartnerCount = 31;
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
  absl::InlinedVector<std::pair<uint32_t, uint32_t>, 2 * kBlockSize> weights;
  for (const PairingDisk& disk : block) weights.emplace_back(disk.domain_index, disk.weight);
  std::ranges::sort(weights);
  uint32_t heaviest = 0;
  uint32_t domain_weight = 0;
  for (size_t index = 0; index < weights.size(); ++index) {
    if (index != 0 && weights[index].first != weights[index - 1].first) domain_weight = 0;
    heaviest = std::max(heaviest, domain_weight += weights[index].second);
  }
  return 2 * heaviest - std::min(2 * heaviest, SumWeights(block));
}

bool HasPartnersForSuspects(const Block& block) {
  uint32_t suspect_weight = 0;
  for (const PairingDisk& disk : block) suspect_weight += disk.is_suspect ? disk.weight : 0;
  return 2 * suspect_weight <= SumWeights(block);
}

// Returns the index of the disk's partner in round `seed`. Even indexes pair with odd ones, because only in a
// bipartite graph can each disk stream the same parts of its log for all of its groups. See ReplicaRunClock.
uint32_t GetScheduledPartner(const PairingDisk& disk, uint64_t seed) {
  const uint32_t index_count = (disk.block_size + 1) / 2 * 2;
  const auto distance =
      static_cast<uint32_t>(seed % std::min(index_count / 2, kMaxScheduledPartnerCount) * 2 + 1);
  return (disk.index_in_block + (disk.index_in_block % 2 == 0 ? distance : index_count - distance)) %
         index_count;
}

// Sorts by decreasing weight. Scheduled partners of equal weight become neighbours and precede the other
// disks, so one missing disk changes few pairs.
void SortForMatching(Block& block, uint64_t seed) {
  std::vector<std::pair<std::tuple<uint32_t, bool, uint64_t, DiskId>, PairingDisk>> entries;
  for (const PairingDisk& disk : block) {
    const uint32_t partner_index = GetScheduledPartner(disk, seed);
    const auto partner = std::ranges::find_if(block, [&](const PairingDisk& other) {
      return other.index_in_block == partner_index && other.block_index == disk.block_index &&
             other.weight == disk.weight && other.domain_index != disk.domain_index;
    });
    const bool has_partner = partner != block.end();
    const DiskId first_id = has_partner ? std::min(disk.id, partner->id) : disk.id;
    entries.push_back({{disk.weight, has_partner, MixBits(MixBits(seed) + first_id.value), disk.id}, disk});
  }
  std::ranges::sort(entries, std::greater<>(), [](const auto& entry) { return entry.first; });
  for (size_t index = 0; index < block.size(); ++index) block[index] = entries[index].second;
}

// Moves pairs of nearly equal disks from `block` to `pairs`, unless that makes the rest harder to pair.
void MatchEqualDisks(Block& block, std::vector<WeightedPair>& pairs) {
  uint32_t unpaired_weight = ComputeUnpairedWeight(block);
  for (size_t left = 0; left < block.size();) {
    bool is_matched = false;
    for (size_t right = left + 1; right < block.size() && !is_matched; ++right) {
      const PairingDisk first = block[left];
      const PairingDisk second = block[right];
      if (second.weight < first.weight * (1 - kMatchingTolerance)) break;
      if (first.domain_index == second.domain_index || (first.is_suspect && second.is_suspect)) continue;
      Block rest = block;
      std::erase_if(rest,
                    [&](const PairingDisk& disk) { return disk.id == first.id || disk.id == second.id; });
      const double tolerance = rest.size() < 2 ? 0 : kMatchingTolerance * rest.front().weight;
      const uint32_t rest_unpaired_weight = ComputeUnpairedWeight(rest);
      if (rest_unpaired_weight > unpaired_weight + tolerance || !HasPartnersForSuspects(rest)) continue;
      unpaired_weight = rest_unpaired_weight;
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
  // Disks that are less than half the line apart do not pair.
  std::set<uint32_t> suspect_domains;
  for (const PairingDisk& disk : block) {
    if (disk.is_suspect) suspect_domains.insert(disk.domain_index);
  }
  std::ranges::stable_sort(block, {}, [&](const PairingDisk& disk) {
    return std::pair(suspect_domains.contains(disk.domain_index), disk.domain_index);
  });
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

std::vector<PairingDisk> ListDisksByBlock(const ClusterMap& map, std::span<const PoolId> pools) {
  const auto is_listed = [&](const DiskInfo& disk) {
    return disk.mode != DiskMode::kRemoved && IsInPools(disk, pools);
  };
  struct Domain {
    uint32_t index = 0;
    std::vector<ServerId> servers;  // Sorted.
  };
  absl::flat_hash_map<std::string_view, Domain> domains;
  for (const DiskInfo& disk : map.disks) {
    if (!is_listed(disk)) continue;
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
    if (!is_listed(disk)) continue;
    const auto& [index, servers] = domains[disk.failure_domain];
    const double position =
        (std::ranges::lower_bound(servers, disk.server) - servers.begin() + 0.5) / servers.size();
    entries.emplace_back(Key{disk.slot, position, disk.server, disk.id}, index);
  }
  std::ranges::sort(entries);
  // A remainder of less than half a block joins the last one.
  const size_t block_count = std::max<size_t>((entries.size() + kBlockSize / 2) / kBlockSize, 1);
  std::vector<PairingDisk> disks;
  for (const auto& [key, domain_index] : entries) {
    const size_t block_index = std::min(disks.size() / kBlockSize, block_count - 1);
    const size_t first_index = block_index * kBlockSize;
    disks.push_back({.id = std::get<DiskId>(key),
                     .domain_index = domain_index,
                     .block_index = static_cast<uint32_t>(block_index),
                     .index_in_block = static_cast<uint32_t>(disks.size() - first_index),
                     .block_size = static_cast<uint32_t>(
                         block_index + 1 == block_count ? entries.size() - first_index : kBlockSize)});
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
    SortForMatching(block, seed);
    std::vector<WeightedPair> block_pairs;
    MatchEqualDisks(block, block_pairs);
    WrapDisks(std::move(block), block_pairs);
    std::ranges::copy(block_pairs, std::back_inserter(pairs));
  }
  return pairs;
}

}  // namespace fairfs
