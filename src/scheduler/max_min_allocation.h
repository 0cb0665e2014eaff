// The weighted max-min division of one disk's time.
#pragma once

#include <vector>

namespace fairfs {

struct TimeClaim {
  double weight = 1;
  double demand = 0;  // A fraction of the disk's time; 1 for a backlogged job.
};

class MaxMinAllocation {
 public:
  explicit MaxMinAllocation(std::vector<TimeClaim> claims = {});

  // Returns the fraction that the owner of `claim` would get if it became backlogged with `weight`. `claim`
  // is one of the constructor's, or has no demand.
  double ComputeEntitlement(const TimeClaim& claim, double weight) const;

 private:
  // Up to `level` time per weight, the claims take `satisfied_demand + level * open_weight` in all.
  struct Interval {
    double level = 0;
    double satisfied_demand = 0;
    double open_weight = 0;
  };

  std::vector<Interval> intervals_;
  double total_demand_ = 0;
};

}  // namespace fairfs
