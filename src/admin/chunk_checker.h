// The part of fairfs fsck that covers erasure-coded data.
#pragma once

#include "admin/checker.h"

namespace fairfs {

// Makes each member of each code set fetch the committed chunks that it lacks. With `verifies_data`, first
// reads every chunk, so that damaged ones are rebuilt too.
void CheckChunks(AdminClient& client, bool verifies_data, CheckReport& report);

}  // namespace fairfs
