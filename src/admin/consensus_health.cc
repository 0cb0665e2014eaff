#include "admin/consensus_health.h"

#include <algorithm>

namespace fairfs {

void AddConsensusHealth(const ConsensusState& state, Json& document) {
  if (std::min(state.metadata_failures.size(), state.etcd_failures.size()) < 3 &&
      !state.etcd_failures.empty())
    document["warnings"].push_back("surviving a failure needs three etcd members and three metadata servers");
  for (const std::string& problem : state.ListProblems()) {
    document["problems"].push_back(problem);
    if (document["health"] == "healthy") document["health"] = "degraded";
  }
}

}  // namespace fairfs
