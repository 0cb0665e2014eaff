// Copies from another member what this disk lacks.
#pragma once

#include <memory>

#include "replication/group_context.h"

namespace fairfs {

enum class CatchUpMode : uint8_t {
  // Before an epoch is active: adds the writes that only the source has, from this disk's complete epoch on.
  kMerge,
  // From an active primary: also removes what only this disk has, which was never committed.
  kBackfill,
};

struct CatchUpResult {
  // The copy is complete once the primary has committed every write with a lower sequence. Until then an
  // uncommitted write may have hidden, on the source, the bytes that it replaces.
  uint64_t commit_barrier = 0;
  // An object was dropped, possibly with a live write. Another pass is needed after the barrier.
  bool needs_another_pass = false;
};

// Makes one pass over the group. Only objects whose digests differ are compared, and only extents that
// differ are copied, so the cost follows the difference.
void RunCatchUp(std::shared_ptr<GroupContext> group, DiskId source, CatchUpMode mode,
                Callback<CatchUpResult> done);

}  // namespace fairfs
