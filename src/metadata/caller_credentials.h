// The credentials of a request after the leader has restricted them.
#pragma once

#include "protocol/metadata_context.h"

namespace fairfs {

struct CallerCredentials : Credentials {
  // The request's groups that the leader must still look up. They grant nothing yet.
  std::vector<uint32_t> unverified_groups;
};

}  // namespace fairfs
