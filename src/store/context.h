// What the parts of a store share.
#pragma once

#include "common/lifetime.h"
#include "store/format.h"

namespace fairfs::store {

struct Context {
  Executor& executor;
  BlockDevice& device;
  Geometry geometry;
  StoreScheduler* scheduler = nullptr;
  Lifetime lifetime;  // A failed Open destroys the store while the executor runs.
};

}  // namespace fairfs::store
