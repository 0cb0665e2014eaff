// Completes the quota charges of the inodes that metadata format 2 created (see Counters::recount_begin).
#pragma once

#include "metadata/transaction.h"

namespace fairfs {

// Works in the background, in small transactions. A new leader continues where the last one stopped.
class QuotaRecounter {
 public:
  explicit QuotaRecounter(SpeculativeState& state);

 private:
  void RecountPage();

  SpeculativeState& state_;
  Lifetime lifetime_;
};

}  // namespace fairfs
