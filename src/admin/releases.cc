#include "admin/releases.h"

#include <fmt/ranges.h>

#include <map>
#include <set>

namespace fairfs {

Json DescribeReleases(const std::vector<std::string>& metadata_releases,
                      const std::vector<ShardObservation>& shards) {
  using ServersByRole = std::map<std::string, std::set<size_t>>;
  std::map<std::string, ServersByRole> releases;
  for (size_t index = 0; index < metadata_releases.size(); ++index) {
    if (!metadata_releases[index].empty()) releases[metadata_releases[index]]["metadata"].insert(index);
  }
  for (const ShardObservation& shard : shards) {
    if (shard.statistics) releases[shard.statistics->release]["storage"].insert(shard.server.value);
  }
  return releases;
}

std::string FormatReleases(const Json& releases) {
  if (releases.size() == 1) return releases.begin().key();
  std::vector<std::string> descriptions;
  for (const auto& [release, servers_by_role] : releases.items()) {
    std::vector<std::string> roles;
    for (const auto& [role, servers] : servers_by_role.items())
      roles.push_back(fmt::format("{} {}", role, fmt::join(servers.get<std::vector<size_t>>(), " ")));
    descriptions.push_back(fmt::format("{} ({})", release, fmt::join(roles, ", ")));
  }
  return fmt::format("{}", fmt::join(descriptions, ", "));
}

}  // namespace fairfs
