#include "scheduler/move_planner.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <cmath>

namespace fairfs {
namespace {

// A disk with this multiple of its desired share costs a striped writer a sixth of its bandwidth.
constexpr double kMaxShareRatio = 1.2;
constexpr double kSevereShareRatio = 3;
// A pair within this multiple of its desired share is not sealed.
constexpr double kMaxUnsealedRatio = 1.05;
constexpr double kNarrowToleranceFactor = 2;
constexpr double kMinRelativeShareToReceive = 0.75;
constexpr double kMinBacklogFraction = 0.8;
// A queue is long if the job needs this time to drain it at its present share of the disk, or if it is
// this multiple of the job's median queue.
constexpr double kMinDrainSeconds = 0.25;
constexpr double kMinBacklogRatio = 4;
constexpr Duration kMinAgeWithLongQueue = 600ms;
constexpr Duration kMinAgeWithShortQueue = 3s;
constexpr Duration kMinAgeInOtherPool = 100ms;
// The moved share is spread over this many distant pairs for each sealed group, which adds about 3% to each.
constexpr size_t kDistantPairsPerSealedGroup = 16;
// New partners for more disks than this are not worth their seals if the overloaded groups have a small
// share. The former partners of the overloaded disks then lose their part of the segment, at most half of
// that share.
constexpr size_t kMaxNearbyDiskCount = 64;
constexpr double kMaxSmallShare = 0.1;
constexpr double kMaxPairWeight = 1000;

using DiskPair = std::pair<DiskId, DiskId>;
using DiskSet = absl::flat_hash_set<DiskId>;

struct PairShare {
  WeightedPair pair;
  double share = 0;
};

const PlacementDisk& GetStatus(const MoveProblem& problem, DiskId disk) {
  static const PlacementDisk unreported_status;
  return disk.value < problem.statuses.size() ? problem.statuses[disk.value] : unreported_status;
}

const std::vector<GroupMember>& GetMembers(const MoveProblem& problem, GroupId group) {
  return problem.map.groups[group.value].members;
}

// A group with a failed member cannot commit a seal until it has a new epoch.
bool CanSeal(const MoveProblem& problem, GroupId group) {
  const std::vector<GroupMember>& members = GetMembers(problem, group);
  return members.size() >= 2 && std::ranges::all_of(members, [&](const GroupMember& member) {
           return problem.map.disks[member.disk.value].is_up &&
                  !GetStatus(problem, member.disk).is_report_overdue;
         });
}

bool HasMemberIn(const MoveProblem& problem, GroupId group, const DiskSet& disks) {
  return std::ranges::any_of(GetMembers(problem, group),
                             [&](const GroupMember& member) { return disks.contains(member.disk); });
}

JobLoad GetJobLoad(const MoveProblem& problem, DiskId disk) {
  const std::vector<JobLoad>& jobs = GetStatus(problem, disk).load.jobs;
  const auto load = std::ranges::find(jobs, problem.job, &JobLoad::job);
  return load == jobs.end() ? JobLoad{} : *load;
}

// The median over the disks with a positive entry in `shares`.
double ComputeMedianBacklog(const MoveProblem& problem, const std::vector<double>& shares) {
  std::vector<float> backlogs;
  for (const DiskInfo& disk : problem.map.disks) {
    if (shares[disk.id.value] > 0) backlogs.push_back(GetJobLoad(problem, disk.id).write_backlog_s);
  }
  std::erase_if(backlogs, [](float backlog_s) { return std::isnan(backlog_s); });
  std::ranges::sort(backlogs);
  return backlogs.empty() ? 0 : backlogs[(backlogs.size() - 1) / 2];
}

// Returns Overload::min_age for a disk that has `share_ratio` times its desired share, or std::nullopt if the
// job does not wait for that disk.
std::optional<Duration> ChooseMinAge(const JobLoad& load, double median_backlog_s, double share_ratio) {
  if (std::max(load.backlog_fraction, load.write_fraction) < kMinBacklogFraction) return std::nullopt;
  if (load.write_backlog_s <=
      std::min(kMinDrainSeconds * load.write_fraction, kMinBacklogRatio * median_backlog_s))
    return kMinAgeWithShortQueue;
  return share_ratio > kSevereShareRatio ? Duration{} : kMinAgeWithLongQueue;
}

// The same for a disk whose server's link or CPU is congested.
Duration ChooseMinAge(const LinkPlan& link, double share_ratio) {
  return link.congested_wait_s > kMinDrainSeconds || share_ratio > kSevereShareRatio ? Duration{}
                                                                                     : kMinAgeWithLongQueue;
}

// Replaces each group on `overloaded` disks by one pair, preferably on disks that the segment does not use.
MovePlan PlanNarrowMove(const MoveProblem& problem, const DiskSet& overloaded) {
  MovePlan plan;
  DiskSet used_disks;
  for (const auto& [group, share] : problem.group_shares) {
    if (CanSeal(problem, group) && HasMemberIn(problem, group, overloaded))
      plan.sealed_groups.push_back(group);
    for (const GroupMember& member : GetMembers(problem, group)) used_disks.insert(member.disk);
  }
  std::vector<WeightedPair> candidates = problem.desired.pairs();
  const auto prefer_disks = [&](auto is_preferred) {
    const auto is_rejected = [&](const WeightedPair& pair) {
      return !is_preferred(pair.primary) || !is_preferred(pair.secondary);
    };
    if (!std::ranges::all_of(candidates, is_rejected)) std::erase_if(candidates, is_rejected);
  };
  std::erase_if(candidates, [&](const WeightedPair& pair) {
    return overloaded.contains(pair.primary) || overloaded.contains(pair.secondary);
  });
  if (candidates.empty()) return {};
  prefer_disks(
      [&](DiskId disk) { return problem.desired.GetRelativeShare(disk) >= kMinRelativeShareToReceive; });
  prefer_disks([&](DiskId disk) { return !used_disks.contains(disk); });
  plan.pairs = SamplePairs(candidates, std::min(plan.sealed_groups.size(), candidates.size()), problem.seed);
  return plan;
}

// Returns the disks that present or desired pairs connect to `overloaded`. Only those need new partners.
DiskSet FindNearbyDisks(const MoveProblem& problem, const DiskSet& overloaded) {
  boost::disjoint_sets_with_storage<> components(problem.map.disks.size());
  for (const WeightedPair& pair : problem.desired.pairs())
    components.union_set(pair.primary.value, pair.secondary.value);
  for (const auto& [group, share] : problem.group_shares) {
    const std::vector<GroupMember>& members = GetMembers(problem, group);
    for (const GroupMember& member : members)
      components.union_set(members.front().disk.value, member.disk.value);
  }
  absl::flat_hash_set<size_t> roots;
  for (const DiskId disk : overloaded) roots.insert(components.find_set(disk.value));
  DiskSet disks;
  for (const DiskInfo& disk : problem.map.disks) {
    if (roots.contains(components.find_set(disk.id.value))) disks.insert(disk.id);
  }
  return disks;
}

// Omits shares that are too small for a weight.
std::vector<WeightedPair> ConvertToWeights(const std::vector<PairShare>& shares) {
  double max_share = 0;
  for (const PairShare& entry : shares) max_share = std::max(max_share, entry.share);
  std::vector<WeightedPair> pairs;
  for (const auto& [pair, share] : shares) {
    const auto weight =
        static_cast<uint16_t>(share > 0 ? std::lround(kMaxPairWeight * share / max_share) : 0);
    if (weight != 0) pairs.push_back({pair.primary, pair.secondary, weight});
  }
  return pairs;
}

// Returns, by disk id, the fraction of the segment's units of which the disk stores a copy in a sealable
// group.
std::vector<double> ComputeDiskShares(const MoveProblem& problem) {
  std::vector<double> shares(problem.map.disks.size());
  for (const auto& [group, share] : problem.group_shares) {
    if (!CanSeal(problem, group)) continue;
    for (const GroupMember& member : GetMembers(problem, group)) shares[member.disk.value] += share;
  }
  return shares;
}

// Returns the part of a sealed group's `share` that its pair can keep, so that each of its `overloaded` disks
// has its desired share.
double ComputeRetainedShare(const MoveProblem& problem, const DiskSet& overloaded,
                            const std::vector<double>& disk_shares, GroupId group, double share) {
  const std::vector<GroupMember>& members = GetMembers(problem, group);
  const auto is_overloaded = [&](const GroupMember& member) { return overloaded.contains(member.disk); };
  // Of two congested partners, one may only be waiting for the other.
  if (members.size() != 2 || std::ranges::count_if(members, is_overloaded) != 1) return 0;
  const DiskId disk = std::ranges::find_if(members, is_overloaded)->disk;
  return share * std::min(1.0, problem.desired.GetShare(disk) / disk_shares[disk.value]);
}

// Gives the nearby disks their desired pairs and shares. The rest of the moved share goes to distant pairs.
MovePlan PlanWideMove(const MoveProblem& problem, const DiskSet& overloaded, bool is_for_link) {
  // For a link, no other groups are sealed: the ranks have run far ahead there, and the ranges that those
  // groups keep would cover the waiting writes. The sealed pairs stay instead, with smaller shares.
  DiskSet nearby_disks = is_for_link ? DiskSet() : FindNearbyDisks(problem, overloaded);
  double overloaded_share = 0;
  for (const auto& [group, share] : problem.group_shares)
    overloaded_share += HasMemberIn(problem, group, overloaded) ? share : 0;
  if (nearby_disks.size() > kMaxNearbyDiskCount && overloaded_share <= kMaxSmallShare) nearby_disks.clear();
  absl::flat_hash_map<DiskPair, double> deficits;
  deficits.reserve(problem.desired.pairs().size());
  for (const WeightedPair& pair : problem.desired.pairs()) {
    deficits[std::minmax(pair.primary, pair.secondary)] += problem.desired.GetShare(pair);
  }
  MovePlan plan;
  double moved_share = 0;
  std::vector<PairShare> shares;
  const std::vector<double> disk_shares = is_for_link ? ComputeDiskShares(problem) : std::vector<double>();
  std::vector<double> kept_disk_shares(problem.map.disks.size());
  for (const auto& [group, share] : problem.group_shares) {
    const std::vector<GroupMember>& members = GetMembers(problem, group);
    const auto deficit =
        members.size() == 2 ? deficits.find(std::minmax(members[0].disk, members[1].disk)) : deficits.end();
    const bool is_desired = deficit != deficits.end() && share <= kMaxUnsealedRatio * deficit->second;
    const bool is_affected =
        nearby_disks.contains(members.front().disk) || HasMemberIn(problem, group, overloaded);
    if (!is_desired && is_affected && CanSeal(problem, group)) {
      plan.sealed_groups.push_back(group);
      const double retained_share =
          is_for_link ? ComputeRetainedShare(problem, overloaded, disk_shares, group, share) : 0;
      moved_share += share - retained_share;
      if (retained_share == 0) continue;
      shares.push_back({{members[0].disk, members[1].disk}, retained_share});
      for (const GroupMember& member : members) kept_disk_shares[member.disk.value] += retained_share;
      continue;
    }
    if (deficit != deficits.end()) deficit->second -= share;
    for (const GroupMember& member : members) kept_disk_shares[member.disk.value] += share;
  }

  std::vector<PairShare> distant_shares;
  double free_share = 0;
  for (const WeightedPair& pair : problem.desired.pairs()) {
    if (nearby_disks.contains(pair.primary)) {
      shares.push_back({pair, std::max(0.0, deficits[std::minmax(pair.primary, pair.secondary)])});
      moved_share -= shares.back().share;
    } else {
      const auto get_free_fraction = [&](DiskId disk) {
        return 1 - kept_disk_shares[disk.value] / problem.desired.GetShare(disk);
      };
      const double fraction = std::min(get_free_fraction(pair.primary), get_free_fraction(pair.secondary));
      distant_shares.push_back({pair, std::max(0.0, fraction) * problem.desired.GetShare(pair)});
      free_share += distant_shares.back().share;
    }
  }
  // A disk below its share can have a partner above it. All pairs then take part of the rest.
  for (auto& [pair, share] : distant_shares)
    share += std::max(0.0, moved_share - free_share) * problem.desired.GetShare(pair);
  std::vector<WeightedPair> distant_pairs = ConvertToWeights(distant_shares);
  const size_t max_count = kDistantPairsPerSealedGroup * plan.sealed_groups.size();
  if (distant_pairs.size() > max_count) distant_pairs = SamplePairs(distant_pairs, max_count, problem.seed);
  double total_weight = 0;
  for (const WeightedPair& pair : distant_pairs) total_weight += pair.weight;
  for (const WeightedPair& pair : distant_pairs)
    shares.push_back({pair, moved_share * pair.weight / total_weight});
  plan.pairs = ConvertToWeights(shares);
  return plan;
}

}  // namespace

DesiredPlacement::DesiredPlacement(std::vector<WeightedPair> pairs) : pairs_(std::move(pairs)) {
  for (const WeightedPair& pair : pairs_) total_weight_ += pair.weight;
  for (const WeightedPair& pair : pairs_) {
    for (const DiskId disk : {pair.primary, pair.secondary}) {
      disk_shares_.resize(std::max<size_t>(disk_shares_.size(), disk.value + 1));
      disk_count_ += disk_shares_[disk.value] == 0 ? 1 : 0;
      disk_shares_[disk.value] += GetShare(pair);
    }
  }
}

bool HasWrites(const PlacementDisk& status) {
  return std::ranges::any_of(status.load.jobs, [](const JobLoad& load) { return load.write_fraction > 0; });
}

bool HasLowShare(const DesiredPlacement& desired, DiskId disk) {
  return kMaxShareRatio * desired.GetRelativeShare(disk) < 1;
}

std::vector<Overload> FindOverloads(const MoveProblem& problem) {
  const std::vector<double> shares = ComputeDiskShares(problem);
  absl::flat_hash_set<PoolId> desired_pools;
  for (const DiskInfo& disk : problem.map.disks) {
    if (problem.desired.GetShare(disk.id) > 0) desired_pools.insert(disk.pool);
  }
  std::vector<Overload> overloads;
  std::optional<double> median_backlog_s;
  for (const DiskInfo& disk : problem.map.disks) {
    const double share = shares[disk.id.value];
    // A narrow segment has no desired share of any disk, so it leaves only the much weaker ones.
    const double desired_share =
        problem.is_narrow ? kNarrowToleranceFactor * share * problem.desired.GetRelativeShare(disk.id)
                          : problem.desired.GetShare(disk.id);
    if (share <= kMaxShareRatio * desired_share) continue;
    const PlacementDisk& status = GetStatus(problem, disk.id);
    if (!median_backlog_s) median_backlog_s = ComputeMedianBacklog(problem, shares);
    const bool is_in_other_pool = !desired_pools.contains(disk.pool);
    const bool is_unusable = status.IsFullFor(problem.job) || !disk.IsPlaceable() || disk.is_slow ||
                             (is_in_other_pool && disk.is_flash);
    const double share_ratio = share / std::max(desired_share, 1e-9);
    const bool is_link_congested = status.link.IsCongested();
    const std::optional<Duration> min_age =
        is_unusable         ? Duration{}
        : is_in_other_pool  ? kMinAgeInOtherPool
        : is_link_congested ? ChooseMinAge(status.link, share_ratio)
                            : ChooseMinAge(GetJobLoad(problem, disk.id), *median_backlog_s, share_ratio);
    if (min_age) overloads.push_back({disk.id, *min_age, is_unusable, is_link_congested, share_ratio});
  }
  return overloads;
}

std::optional<MovePlan> PlanMove(const MoveProblem& problem) {
  DiskSet overloaded;
  bool is_for_link = false;
  bool is_for_severe_link = false;
  for (const Overload& overload : FindOverloads(problem)) {
    overloaded.insert(overload.disk);
    is_for_link |= overload.is_link_congested;
    is_for_severe_link |= overload.is_link_congested && overload.share_ratio > kSevereShareRatio;
  }
  if (overloaded.empty()) return std::nullopt;
  MovePlan plan = problem.is_narrow ? PlanNarrowMove(problem, overloaded)
                                    : PlanWideMove(problem, overloaded, is_for_link);
  if (plan.sealed_groups.empty() || plan.pairs.empty()) return std::nullopt;
  plan.is_for_link = is_for_link;
  plan.is_for_severe_link = is_for_severe_link;
  plan.has_full_disk = std::ranges::any_of(
      overloaded, [&](DiskId disk) { return GetStatus(problem, disk).IsFullFor(problem.job); });
  return plan;
}

}  // namespace fairfs
