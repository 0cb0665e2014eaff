// Deletes the trash that has expired.
#pragma once

#include "metadata/cluster_state.h"

namespace fairfs {

// Works in the background, in small transactions.
class TrashExpirer {
 public:
  TrashExpirer(SpeculativeState& state, const ClusterState& cluster);

 private:
  void DiscardPage(std::string first_key);

  SpeculativeState& state_;
  const ClusterState& cluster_;
  bool is_pass_running_ = false;
  Lifetime lifetime_;
};

}  // namespace fairfs
