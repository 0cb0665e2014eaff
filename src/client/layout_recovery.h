// Brings the bases of a cached layout up to date from the storage servers, for reads while no metadata leader
// answers. See journal/bugs/hang614-read-after-migration-needs-leader.md.
#pragma once

#include "client/client_context.h"
#include "common/coroutine.h"

namespace fairfs {

// Returns `layout` with the later bases that its groups name. Like any copy, the result may be outdated, and
// a group then refuses it. `generation` is its ObjectTarget::generation. Fails with kStaleGeneration if the
// segment has been truncated or moved since.
Coroutine RecoverLayout(ClientContext& context, Capability capability, SegmentLayout layout,
                        uint64_t generation, Callback<SegmentLayout> done);

}  // namespace fairfs
