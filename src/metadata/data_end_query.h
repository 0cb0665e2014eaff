// The leader's query for the end of an object's data.
#pragma once

#include "common/lifetime.h"
#include "protocol/storage_messages.h"

namespace fairfs {

// Asks the primary of the object's group, which must be in `map`: directly, and then through another member.
// `done` does not run once `lifetime` has ended.
void QueryDataEnd(Transport& transport, const Lifetime& lifetime, const ClusterMap& map,
                  const ObjectId& object, uint64_t generation, Callback<DataEndReply> done);

}  // namespace fairfs
