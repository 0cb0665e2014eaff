// Applies a deadline to a wait for work that is shared or that must run to completion.
#pragma once

#include <list>
#include <memory>

#include "client/deadline.h"

namespace fairfs {

class DeadlineMonitor {
 public:
  explicit DeadlineMonitor(Executor& executor) : executor_(executor) {}

  // Returns a callback that forwards to `done`. If `deadline` passes first, `done` gets an expiry error
  // with the static string `cause`, and the returned callback has no effect.
  template <typename T>
  Callback<T> Guard(Deadline deadline, bool may_have_taken_effect, const char* cause, Callback<T> done) {
    if (deadline.time == TimePoint::max() && !deadline.cancellation) return done;
    auto shared_done = std::make_shared<Callback<T>>(std::move(done));
    const auto entry =
        entries_.insert(entries_.end(), {std::move(deadline), [=](const Deadline& passed) {
                                           std::exchange(*shared_done, nullptr)(
                                               passed.MakeExpiryError(may_have_taken_effect, cause));
                                         }});
    ScheduleCheck();
    return [this, shared_done, entry](Result<T> result) {
      if (!*shared_done) return;
      entries_.erase(entry);
      std::exchange(*shared_done, nullptr)(std::move(result));
    };
  }

 private:
  struct Entry {
    Deadline deadline;
    absl::AnyInvocable<void(const Deadline&)> expire;
  };

  void ScheduleCheck();
  void CheckDeadlines();

  Executor& executor_;
  std::list<Entry> entries_;
  bool is_check_scheduled_ = false;
};

}  // namespace fairfs
