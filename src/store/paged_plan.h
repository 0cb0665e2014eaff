// Plans a read of very many extents without holding the thread.
#pragma once

#include "common/coroutine.h"
#include "store/store.h"

namespace fairfs {

// Like Store::PlanRead, but visits at most `page_extent_count` extents in each task. The plan is a snapshot
// of the time when `done` runs. Fails with kUnavailable if the object changes or leaves the cache meanwhile.
Coroutine PlanReadInPages(Executor& executor, Store& store, ObjectId object, uint64_t offset, uint64_t length,
                          size_t page_extent_count, Callback<ReadPlan> done);

}  // namespace fairfs
