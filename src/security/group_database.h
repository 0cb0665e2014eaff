// Distinguishes a user who is not in a group from an outage of the group database.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "security/munge.h"

namespace fairfs {

// Returns the services of the databases `group` and `initgroups` in the text of an nsswitch.conf.
std::vector<std::string> ParseGroupServices(std::string_view configuration);

// As LookUpGroups, but fails with kUnavailable if one of `claimed_groups` is missing from the result while
// the lookup of one of them fails, or finds nothing and a service of the group database is unavailable.
Result<std::vector<uint32_t>> VerifyGroups(uint32_t uid, const std::vector<uint32_t>& claimed_groups);

}  // namespace fairfs
