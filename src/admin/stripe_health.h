// The part of the cluster's health that concerns erasure-coded data.
#pragma once

#include "admin/health.h"

namespace fairfs {

// Returns a problem for each used table whose members cannot be, or are not, in different failure domains.
std::vector<std::string> ListPlacementProblems(const ClusterMap& map);

// Returns the field "stripes" of `fairfs status --json`, and appends to `problems`.
Json DescribeStripes(const ClusterStatus& status, std::vector<std::string>& problems);

// Returns the problem of a cluster with ClusterStatus::are_code_tables_detached.
std::string DescribeChunkListing(const ClusterMap& map);

// Returns a line for `fairfs status`, from that field.
std::string FormatStripes(const Json& stripes);

}  // namespace fairfs
