// The online consistency check of fairfs fsck.
#pragma once

#include "cluster/admin_client.h"

namespace fairfs {

struct CheckReport {
  uint64_t group_count = 0;
  uint64_t object_count = 0;
  uint64_t changing_object_count = 0;  // Being written, so their copies could not be compared.
  uint64_t chunk_count = 0;
  uint64_t verified_bytes = 0;
  uint64_t repaired_count = 0;
  std::vector<std::string> problems;
};

// Checks that every group has two full copies and that they hold the same versions of the same bytes. With
// `verifies_data`, also reads both copies, and repairs from the other what fails its checksum. Does the same
// for the chunks of encoded data.
Result<CheckReport> CheckCluster(AdminClient& client, bool verifies_data);

}  // namespace fairfs
