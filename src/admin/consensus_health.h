// The health of etcd and of the metadata servers.
#pragma once

#include "admin/health.h"
#include "cluster/consensus_state.h"

namespace fairfs {

// Adds the problems of `state` to `document`, a result of DescribeHealth, which is then no longer healthy.
void AddConsensusHealth(const ConsensusState& state, Json& document);

}  // namespace fairfs
