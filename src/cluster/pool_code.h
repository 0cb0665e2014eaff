// Sets the erasure code of a pool.
#pragma once

#include "cluster/admin_client.h"

namespace fairfs {

// Returns the pool's table once it has its code sets.
Result<CodeSetTable> SetPoolCode(AdminClient& client, const std::string& pool_name, ErasureCode code);

}  // namespace fairfs
