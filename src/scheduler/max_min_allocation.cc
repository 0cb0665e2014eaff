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

double MaxMinAllocation::ComputeEntitlement(const TimeClaim& claim) const {
  const auto end = std::ranges::partition_point(intervals_, [&](const Interval& interval) {
    const double extra = std::max(0.0, claim.weight * interval.level - claim.demand);
    return interval.satisfied_demand + interval.level * interval.open_weight + extra < 1;
  });
  const bool is_last = end == intervals_.end();
  double satisfied_demand = is_last ? total_demand_ : end->satisfied_demand;
  double open_weight = is_last ? 0 : end->open_weight;
  if (is_last || claim.demand / claim.weight < end->level) {
    satisfied_demand -= claim.demand;
    open_weight += claim.weight;
  }
  return std::clamp((1 - satisfied_demand) * claim.weight / open_weight, 1e-9, 1.0);
}

}  // namespace fairfs
