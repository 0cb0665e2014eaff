// Divides the members of code sets among the disks of a pool.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/ids.h"
#include "protocol/erasure_code.h"

namespace fairfs {

inline constexpr uint32_t kMinSetsPerDisk = 32;
// A disk with less than the mean share divided by this is in fewer sets, or the table would be huge.
inline constexpr uint32_t kMaxShareRatio = 8;

// A disk that should hold chunks, whether or not it is up.
struct PoolDisk {
  DiskId id;
  std::string failure_domain;
  uint64_t capacity_bytes = 0;
};

// Returns 8+2 from 11 failure domains, 4+2 from 7, three copies from 4, and otherwise two. The spare domain
// allows a repair or a drain.
ErasureCode ChooseDefaultCode(std::span<const PoolDisk> disks);

// A disk's share follows its capacity, except that a failure domain can have only one member of each set.
class PoolShares {
 public:
  // Fails if the disks have too few failure domains for `code`, an id twice or a capacity of 0.
  static Result<PoolShares> Compute(ErasureCode code, std::span<const PoolDisk> disks);

  // Disks are indexes into the argument of Compute.
  uint32_t GetDomain(size_t disk) const { return domains_[disk]; }
  double GetShare(size_t disk) const { return shares_[disk]; }
  size_t disk_count() const { return shares_.size(); }
  uint32_t domain_count() const { return domain_count_; }

  // Returns the number of sets that puts each disk in kMinSetsPerDisk.
  uint64_t GetRequiredSetCount() const;
  // Returns each disk's members in `set_count` more sets, so that the sums with `existing_counts` follow the
  // shares. Ties go to the disk with the higher element in `priorities`.
  std::vector<uint32_t> ApportionMembers(uint32_t set_count, std::span<const uint32_t> existing_counts,
                                         std::span<const uint32_t> priorities) const;

 private:
  uint32_t width_ = 0;
  uint32_t domain_count_ = 0;
  std::vector<uint32_t> domains_;
  std::vector<double> shares_;  // The fraction of all sets that should contain each disk.
};

}  // namespace fairfs
