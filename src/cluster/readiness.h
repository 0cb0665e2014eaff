// Decides from the leader's status whether daemons have finished starting.
#pragma once

#include <span>

#include "common/cluster_config.h"
#include "protocol/admin_messages.h"

namespace fairfs {

// Succeeds if every disk of `servers` has reported within `max_heartbeat_age`, and is up or has failed
// permanently.
Result<void> CheckDisksUp(const ClusterConfig& config, const ClusterStatus& status,
                          std::span<const ServerId> servers, Duration max_heartbeat_age);

}  // namespace fairfs
