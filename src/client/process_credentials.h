// The identity under which this process makes metadata requests.
#pragma once

#include "protocol/metadata_context.h"

namespace fairfs {

// The effective user and group, and as many supplementary groups as a request can carry.
Credentials GetProcessCredentials();

}  // namespace fairfs
