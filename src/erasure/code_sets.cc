#include "erasure/code_sets.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

namespace fairfs {
namespace {

// In the following, a disk is an index into the pool's disks.
constexpr uint32_t kAbsentDisk = UINT32_MAX;
using DiskSet = std::vector<uint32_t>;

// From one of a disk's sets to the next, its rank among the other disks shifts by at most this fraction of
// them. A larger step gives it more partners, and a smaller one keeps its sets further apart.
constexpr double kMaxPhaseStep = 0.25;

std::vector<DiskSet> IndexSets(const CodeSetTable& table, std::span<const PoolDisk> disks) {
  absl::flat_hash_map<DiskId, uint32_t> indexes;
  for (const PoolDisk& disk : disks) indexes.emplace(disk.id, indexes.size());
  std::vector<DiskSet> sets;
  for (const CodeSet& set : table.sets) {
    DiskSet& members = sets.emplace_back();
    for (const CodeSetMember& member : set.members) {
      const auto index = indexes.find(member.disk);
      members.push_back(index == indexes.end() ? kAbsentDisk : index->second);
    }
  }
  return sets;
}

// An administrator may have moved a disk into the failure domain of another member.
std::vector<DiskSet> RemoveRepeatedDomains(std::vector<DiskSet> sets, const PoolShares& shares) {
  for (DiskSet& set : sets) {
    for (auto member = set.begin(); member != set.end(); ++member) {
      const auto is_same_domain = [&](uint32_t disk) {
        return disk != kAbsentDisk && shares.GetDomain(disk) == shares.GetDomain(*member);
      };
      if (*member != kAbsentDisk && std::any_of(set.begin(), member, is_same_domain)) *member = kAbsentDisk;
    }
  }
  return sets;
}

std::vector<uint32_t> CountMembers(const std::vector<DiskSet>& sets, size_t disk_count) {
  std::vector<uint32_t> counts(disk_count);
  for (const DiskSet& set : sets) {
    for (const uint32_t disk : set) {
      if (disk != kAbsentDisk) ++counts[disk];
    }
  }
  return counts;
}

// Generates sets in which each disk appears `quotas[disk]` times, at nearly even intervals.
class SetGenerator {
 public:
  SetGenerator(ErasureCode code, const PoolShares& shares, std::vector<uint32_t> quotas, uint32_t set_count,
               uint64_t seed)
      : code_(code),
        shares_(shares),
        remaining_set_count_(set_count),
        seed_(seed),
        domain_quotas_(shares.domain_count()) {
    for (uint32_t disk = 0; disk < quotas.size(); ++disk) {
      disks_.push_back(
          {.quota = quotas[disk], .phase = GenerateFraction(), .parity_credit = GenerateFraction()});
      domain_quotas_[shares_.GetDomain(disk)] += quotas[disk];
      ScheduleDisk(disk);
    }
    max_domain_quota_ = std::ranges::max(domain_quotas_);
  }

  DiskSet GenerateSet() {
    DiskSet set = TakeDueDisks();
    --remaining_set_count_;
    for (const uint32_t disk : set) {
      DiskState& state = disks_[disk];
      --domain_quotas_[shares_.GetDomain(disk)];
      ++state.used_count;
      // Reflected at 0 and 1, so the phases stay uniform.
      state.phase = 1 - std::abs(1 - std::abs(state.phase + (2 * GenerateFraction() - 1) * kMaxPhaseStep));
      state.parity_credit += static_cast<double>(code_.parity_count) / code_.GetWidth();
      ScheduleDisk(disk);
    }
    // Reads use only the data members, so each disk takes its turn at parity.
    std::ranges::stable_sort(set, {}, [&](uint32_t disk) { return disks_[disk].parity_credit; });
    for (const uint32_t disk : std::span(set).subspan(code_.data_count)) disks_[disk].parity_credit -= 1;
    return set;
  }

 private:
  struct DiskState {
    uint32_t quota = 0;
    uint32_t used_count = 0;
    double phase = 0;
    double parity_credit = 0;
  };

  double GenerateFraction() { return std::ldexp(static_cast<double>(MixBits(++seed_) >> 11), -53); }

  void ScheduleDisk(uint32_t disk) {
    const DiskState& state = disks_[disk];
    if (state.used_count < state.quota)
      due_disks_.emplace((state.used_count + state.phase) / state.quota, disk);
  }

  DiskSet TakeDueDisks() {
    // A domain with a member left for each remaining set must be in this one. Then the last set is possible
    // too.
    size_t optional_count = code_.GetWidth();
    if (remaining_set_count_ <= max_domain_quota_)
      optional_count -= std::ranges::count(domain_quotas_, remaining_set_count_);
    DiskSet set;
    for (auto due = due_disks_.begin(); set.size() < code_.GetWidth();) {
      FAIRFS_CHECK(due != due_disks_.end());
      const uint32_t domain = shares_.GetDomain(due->second);
      const bool is_optional = domain_quotas_[domain] != remaining_set_count_;
      if ((is_optional && optional_count == 0) ||
          std::ranges::any_of(set, [&](uint32_t disk) { return shares_.GetDomain(disk) == domain; })) {
        ++due;
        continue;
      }
      optional_count -= is_optional;
      set.push_back(due->second);
      due = due_disks_.erase(due);
    }
    return set;
  }

  const ErasureCode code_;
  const PoolShares& shares_;
  uint32_t remaining_set_count_;
  uint64_t seed_;
  std::vector<uint32_t> domain_quotas_;  // The members that each has left.
  uint32_t max_domain_quota_ = 0;
  std::vector<DiskState> disks_;
  absl::btree_set<std::pair<double, uint32_t>>
      due_disks_;  // By the fraction of the sets at which each is due.
};

class ReplacementPlanner {
 public:
  ReplacementPlanner(const CodeSetTable& table, std::span<const PoolDisk> disks, const PoolShares& shares)
      : disks_(disks),
        shares_(shares),
        sets_(RemoveRepeatedDomains(IndexSets(table, disks), shares)),
        counts_(CountMembers(sets_, disks.size())),
        initial_counts_(counts_),
        targets_(shares.ApportionMembers(sets_.size(), std::vector<uint32_t>(disks.size()), counts_)) {
    for (uint32_t disk = 0; disk < disks.size(); ++disk) receivers_.insert(GetReceiverKey(disk));
  }

  std::vector<MemberReplacement> PlanReplacements() && {
    for (uint32_t set_index = 0; set_index < sets_.size(); ++set_index) {
      for (size_t member_index = 0; member_index < sets_[set_index].size(); ++member_index) {
        if (sets_[set_index][member_index] != kAbsentDisk) continue;
        FAIRFS_CHECK(ReplaceMember(set_index, member_index, /*is_required=*/true));
      }
    }
    while (BalanceSets()) {
    }
    return std::move(replacements_);
  }

 private:
  int64_t GetSurplus(uint32_t disk) const { return int64_t{counts_[disk]} - targets_[disk]; }

  // The disks below their target come first, and take turns in proportion to what they lack.
  std::pair<double, uint32_t> GetReceiverKey(uint32_t disk) const {
    if (GetSurplus(disk) >= 0) return {(counts_[disk] + 1) / shares_.GetShare(disk), disk};
    return {(static_cast<double>(GetSurplus(disk)) + 0.5) / (targets_[disk] - initial_counts_[disk]), disk};
  }

  // Spreads the replacements evenly over the ring. Returns false if it finds none.
  bool BalanceSets() {
    uint64_t total_surplus = 0;
    for (uint32_t disk = 0; disk < counts_.size(); ++disk)
      total_surplus += std::max<int64_t>(GetSurplus(disk), 0);
    uint64_t count = 0;
    // The last few donors may be only in sets that come before they are due.
    for (const bool is_paced : {true, false}) {
      for (uint32_t set_index = 0; set_index < sets_.size(); ++set_index) {
        const uint64_t due_count = DivideRoundingUp(total_surplus * (set_index + 1), sets_.size());
        while ((!is_paced || count < due_count) && ReplaceSurplusMember(set_index)) ++count;
      }
      if (count != 0) return true;
    }
    return false;
  }

  bool ReplaceSurplusMember(uint32_t set_index) {
    const DiskSet& set = sets_[set_index];
    std::vector<std::pair<int64_t, size_t>> donors;
    for (size_t index = 0; index < set.size(); ++index) {
      if (GetSurplus(set[index]) > 0) donors.emplace_back(-GetSurplus(set[index]), index);
    }
    // Ties rotate, so that a new disk gets data and parity members alike.
    std::ranges::sort(donors, {}, [&](const auto& donor) {
      return std::pair(donor.first, MixBits(set_index * set.size() + donor.second));
    });
    return std::ranges::any_of(donors, [&](const auto& donor) {
      return ReplaceMember(set_index, donor.second, /*is_required=*/false);
    });
  }

  // Unless `is_required`, only a disk below its target may become the member.
  bool ReplaceMember(uint32_t set_index, size_t member_index, bool is_required) {
    DiskSet& set = sets_[set_index];
    const uint32_t donor = set[member_index];
    for (const auto& entry : receivers_) {
      const uint32_t receiver = entry.second;
      if (!is_required && GetSurplus(receiver) >= 0) break;
      // The two would only exchange their loads.
      if (!is_required &&
          (counts_[donor] - 1) / shares_.GetShare(donor) <= counts_[receiver] / shares_.GetShare(receiver))
        continue;
      const uint32_t domain = shares_.GetDomain(receiver);
      if (std::ranges::any_of(set, [&](uint32_t disk) {
            return disk != kAbsentDisk && disk != donor && shares_.GetDomain(disk) == domain;
          })) {
        continue;
      }
      if (donor != kAbsentDisk) AddMembers(donor, -1);
      AddMembers(receiver, 1);
      set[member_index] = receiver;
      replacements_.push_back({set_index, static_cast<uint8_t>(member_index), disks_[receiver].id});
      return true;
    }
    return false;
  }

  void AddMembers(uint32_t disk, int32_t delta) {
    receivers_.erase(GetReceiverKey(disk));
    counts_[disk] += delta;
    receivers_.insert(GetReceiverKey(disk));
  }

  std::span<const PoolDisk> disks_;
  const PoolShares& shares_;
  std::vector<DiskSet> sets_;
  std::vector<uint32_t> counts_;
  const std::vector<uint32_t> initial_counts_;
  const std::vector<uint32_t> targets_;
  absl::btree_set<std::pair<double, uint32_t>> receivers_;
  std::vector<MemberReplacement> replacements_;
};

}  // namespace

Result<void> ExtendCodeSetTable(CodeSetTable& table, std::span<const PoolDisk> disks, size_t min_set_count) {
  const Result<PoolShares> shares = PoolShares::Compute(table.code, disks);
  FAIRFS_RETURN_IF_ERROR(shares);
  const uint64_t required_count = std::max<uint64_t>(shares->GetRequiredSetCount(), min_set_count);
  if (required_count <= table.sets.size()) return {};
  if (required_count > kMaxCodeSetCount) {
    return MakeError(ErrorCode::kLimitExceeded, "{} disks need {} code sets, above the maximum {}",
                     disks.size(), required_count, kMaxCodeSetCount);
  }
  const auto added_count = static_cast<uint32_t>(required_count - table.sets.size());
  const std::vector<uint32_t> counts = CountMembers(IndexSets(table, disks), disks.size());
  ++table.version;
  SetGenerator generator(table.code, *shares, shares->ApportionMembers(added_count, counts, counts),
                         added_count, MixBits(table.version) + table.id.value);
  while (table.sets.size() < required_count) {
    CodeSet& set = table.sets.emplace_back(CodeSet{.modified_version = table.version});
    for (const uint32_t disk : generator.GenerateSet()) set.members.push_back({disks[disk].id});
  }
  return {};
}

Result<std::vector<MemberReplacement>> PlanMemberReplacements(const CodeSetTable& table,
                                                              std::span<const PoolDisk> disks) {
  FAIRFS_RETURN_IF_ERROR(ValidateCodeSetTable(table));
  const Result<PoolShares> shares = PoolShares::Compute(table.code, disks);
  FAIRFS_RETURN_IF_ERROR(shares);
  return ReplacementPlanner(table, disks, *shares).PlanReplacements();
}

void BeginMemberReplacement(CodeSetMember& member, DiskId disk) {
  member.previous_disks.insert(member.previous_disks.begin(), member.disk);
  std::erase(member.previous_disks, disk);
  member.disk = disk;
  member.is_incomplete = true;
}

}  // namespace fairfs
