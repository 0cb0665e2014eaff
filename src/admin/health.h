// What is wrong with a cluster, and why.
#pragma once

#include <nlohmann/json.hpp>

#include "common/cluster_config.h"
#include "protocol/admin_messages.h"
#include "protocol/statistics_messages.h"

namespace fairfs {

using Json = nlohmann::ordered_json;

// Returns `value` as text. Bytes of names that are not UTF-8 become replacement characters.
std::string FormatJson(const Json& value, int indent = -1);

struct ShardObservation {
  ServerId server;
  Address address;
  Result<ShardStatistics> statistics;
};

enum class GroupState : uint8_t {
  kHealthy,
  kMoving,       // Two full copies, and a third is being made.
  kDegraded,     // One full copy is online.
  kUnavailable,  // No full copy is online.
};

GroupState GetGroupState(const ClusterMap& map, const GroupInfo& group);

// Returns the document of `fairfs status --json`; docs/monitoring.md lists its fields.
Json DescribeHealth(const ClusterConfig& config, const Result<ClusterStatus>& status,
                    const std::vector<ShardObservation>& shards);

}  // namespace fairfs
