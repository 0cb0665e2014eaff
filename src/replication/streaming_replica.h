// Divides the streaming reads of a group between its two synced members.
#pragma once

#include "store/store.h"

namespace fairfs {

// Both members' logs are nearly in order of version, whatever the order of the file offsets. A write advances
// the sequence of versions by its size, so alternate ranges of sequences are long contiguous parts of both
// logs. Each member streams every other one. See journal/read-ahead.md.
constexpr uint64_t ComputeSequenceStep(uint64_t payload_size) { return 1 + payload_size / kKiB; }

// Returns the index (0 or 1) of the synced member that streams `extent`, which `object` has. All extents of
// one stripe unit have the same result, so that one member serves any request.
uint32_t FindStreamingReplica(Store& store, const ObjectId& object, const Extent& extent,
                              uint32_t stripe_unit);

}  // namespace fairfs
