// The release that each daemon runs.
#pragma once

#include "admin/health.h"

namespace fairfs {

// Returns the field `releases` of `fairfs status --json`, which omits the daemons that do not answer.
// `metadata_releases` is ConsensusState::releases.
Json DescribeReleases(const std::vector<std::string>& metadata_releases,
                      const std::vector<ShardObservation>& shards);

// Formats the result of DescribeReleases as one line, which names the servers only if their releases differ.
std::string FormatReleases(const Json& releases);

}  // namespace fairfs
