#include "erasure/pool_shares.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <queue>
#include <set>

namespace fairfs {
namespace {

// Numbers the failure domains from 0.
std::map<std::string_view, uint32_t> IndexDomains(std::span<const PoolDisk> disks) {
  std::map<std::string_view, uint32_t> indexes;
  for (const PoolDisk& disk : disks) indexes.try_emplace(disk.failure_domain, indexes.size());
  return indexes;
}

// Returns the capacity at which a domain is in every set. Larger domains cannot use the excess.
double ComputeSaturatingCapacity(std::vector<double> domain_capacities, uint32_t width) {
  std::ranges::sort(domain_capacities);
  double total = std::accumulate(domain_capacities.begin(), domain_capacities.end(), 0.0);
  for (; width > 1 && domain_capacities.back() > total / width; --width) {
    total -= domain_capacities.back();
    domain_capacities.pop_back();
  }
  return total / width;
}

}  // namespace

ErasureCode ChooseDefaultCode(std::span<const PoolDisk> disks) {
  const size_t domain_count = IndexDomains(disks).size();
  for (const ErasureCode code : {ErasureCode{8, 2}, ErasureCode{4, 2}, ErasureCode{1, 2}}) {
    if (domain_count > code.GetWidth()) return code;
  }
  return {1, 1};
}

Result<PoolShares> PoolShares::Compute(ErasureCode code, std::span<const PoolDisk> disks) {
  FAIRFS_RETURN_IF_ERROR(ValidateErasureCode(code));
  const std::map<std::string_view, uint32_t> domain_indexes = IndexDomains(disks);
  if (domain_indexes.size() < code.GetWidth()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "erasure code {} needs {} failure domains, but the pool's {} disks are in {}",
                     FormatErasureCode(code), code.GetWidth(), disks.size(), domain_indexes.size());
  }
  PoolShares shares;
  shares.width_ = code.GetWidth();
  shares.domain_count_ = domain_indexes.size();
  std::vector<double> domain_capacities(domain_indexes.size());
  std::set<DiskId> ids;
  for (const PoolDisk& disk : disks) {
    if (disk.capacity_bytes == 0 || !ids.insert(disk.id).second)
      return MakeError(ErrorCode::kInvalidArgument, "disk {} is listed twice or has capacity_bytes 0",
                       disk.id);
    shares.domains_.push_back(domain_indexes.at(disk.failure_domain));
    domain_capacities[shares.domains_.back()] += static_cast<double>(disk.capacity_bytes);
  }
  const double saturating_capacity = ComputeSaturatingCapacity(domain_capacities, shares.width_);
  for (size_t index = 0; index < disks.size(); ++index) {
    shares.shares_.push_back(static_cast<double>(disks[index].capacity_bytes) /
                             std::max(saturating_capacity, domain_capacities[shares.domains_[index]]));
  }
  return shares;
}

uint64_t PoolShares::GetRequiredSetCount() const {
  constexpr double kRoundingTolerance = 1e-6;
  const double mean_share = static_cast<double>(width_) / static_cast<double>(shares_.size());
  const double min_share = std::max(std::ranges::min(shares_), mean_share / kMaxShareRatio);
  return static_cast<uint64_t>(std::ceil(kMinSetsPerDisk / min_share - kRoundingTolerance));
}

std::vector<uint32_t> PoolShares::ApportionMembers(uint32_t set_count,
                                                   std::span<const uint32_t> existing_counts,
                                                   std::span<const uint32_t> priorities) const {
  std::vector<uint32_t> counts(shares_.size());
  std::vector<uint32_t> domain_counts(domain_count_);
  using Entry = std::tuple<double, uint32_t, size_t>;  // The greatest gets the next member.
  const auto make_entry = [&](size_t disk) {
    // Counts are rounded up, so that no disk misses its minimum, except that a tiny disk may get no member.
    const double count = std::max<double>(existing_counts[disk] + counts[disk], 0.5);
    return Entry{-count / shares_[disk], priorities[disk], disk};
  };
  std::priority_queue<Entry> queue;
  for (size_t disk = 0; disk < shares_.size(); ++disk) queue.push(make_entry(disk));
  for (uint64_t remaining = uint64_t{set_count} * width_; remaining != 0;) {
    const size_t disk = std::get<size_t>(queue.top());
    queue.pop();
    if (domain_counts[domains_[disk]] == set_count) continue;
    ++domain_counts[domains_[disk]];
    ++counts[disk];
    --remaining;
    queue.push(make_entry(disk));
  }
  return counts;
}

}  // namespace fairfs
