#include "scheduler/max_min_allocation.h"

#include <algorithm>

namespace fairfs {

MaxMinAllocation::MaxMinAllocation(std::vector<TimeClaim> claims) : intervals_(claims.size()) {
  std::ranges::stable_sort(claims, {}, [](const TimeClaim& claim) { return claim.demand / claim.weight; });
  for (size_t index = 0; index < claims.size(); ++index) {
    intervals_[index] = {.level = claims[index].demand / claims[index].weight,
                         .satisfied_demand = total_demand_};
    total_demand_ += claims[index].demand;
  }
  double open_weight = 0;
  for (size_t index = claims.size(); index-- > 0;) {
    open_weight += claims[index].weight;
    intervals_[index].open_weight = open_weight;
  }
}

double MaxMinAllocation::ComputeEntitlement(const TimeClaim& claim, double weight) const {
  const auto end = std::ranges::partition_point(intervals_, [&](const Interval& interval) {
    const double extra = weight * interval.level - std::min(claim.demand, claim.weight * interval.level);
    return interval.satisfied_demand + interval.level * interval.open_weight + extra < 1;
  });
  const bool is_last = end == intervals_.end();
  double satisfied_demand = is_last ? total_demand_ : end->satisfied_demand;
  double other_weight = is_last ? 0 : end->open_weight;
  if (is_last || claim.demand / claim.weight < end->level) {
    satisfied_demand -= claim.demand;
  } else {
    other_weight = std::max(0.0, other_weight - claim.weight);
  }
  return std::clamp((1 - satisfied_demand) * weight / (other_weight + weight), 1e-9, 1.0);
}

}  // namespace fairfs
