// The space and the load of each pool.
#pragma once

#include "admin/health.h"

namespace fairfs {

// Returns the document of `fairfs pool list --json`; docs/pools.md lists its fields.
Json DescribePools(const ClusterStatus& status);
// Returns one line about an element of that document.
std::string FormatPoolSummary(const Json& pool);
std::vector<std::string> ListPoolWarnings(const ClusterMap& map);

}  // namespace fairfs
