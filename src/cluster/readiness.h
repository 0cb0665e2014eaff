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

// Returns kUnavailable if a group with a member on `servers` is merging its copies, or is about to. Ignores
// groups that wait for an offline disk or for the administrator.
Result<void> CheckGroupsMerged(const ClusterMap& map, std::span<const ServerId> servers);

}  // namespace fairfs
