// What the parts of a store share.
#pragma once

#include <memory>

#include "store/format.h"

namespace fairfs::store {

// Cancels callbacks when their owner is destroyed, which a failed Open does while the executor runs.
class CallbackGuard {
 public:
  template <typename Function>
  auto Wrap(Function function) const {
    return [token = std::weak_ptr(token_), function = std::move(function)](auto&&... arguments) mutable {
      if (!token.expired()) function(std::forward<decltype(arguments)>(arguments)...);
    };
  }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

struct Context {
  Executor& executor;
  BlockDevice& device;
  Geometry geometry;
  StoreScheduler* scheduler = nullptr;
  CallbackGuard guard;
};

}  // namespace fairfs::store
