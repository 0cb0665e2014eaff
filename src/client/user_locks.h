// Makes each change by a user depend on all locks that the user holds through this client.
//
// Locks are advisory, and no request says which lock it relies on: a lock file can guard other files, and a
// child can rely on its parent's lock. So while one is lost, every change of its user fails with kIoError.
#pragma once

#include <memory>
#include <vector>

#include "client/deadline.h"
#include "common/executor.h"
#include "protocol/metadata_context.h"

namespace fairfs {

class HandleState;

// The locks of one user.
class UserLocks {
 public:
  // Call after each change of the locks of `handle`, and when it is closed.
  void UpdateHolder(HandleState& handle);
  void RecordLoss() { ++loss_count_; }

  bool IsEmpty() const { return holders_.empty(); }
  // A change saves this when it starts, so that it also fails if a lost lock has been unlocked since.
  uint64_t loss_count() const { return loss_count_; }
  // Whether the leader certainly has all of them now.
  bool AreCurrent() const;
  // Returns kIoError if one is lost, or has been since loss_count() was `loss_count`.
  Result<void> Check(uint64_t loss_count) const;
  // As Check, once each lock is known to be held or lost. May run `done` at once.
  void Verify(uint64_t loss_count, const Deadline& deadline, Callback<void> done);
  // Returns RequestContext::lock_handle for an attempt that is sent now. Fails as Check does, or with
  // kUnavailable while it asks the leader about a lock.
  Result<HandleId> PrepareAttempt(uint64_t loss_count);

 private:
  std::shared_ptr<HandleState> FindUnconfirmedHolder() const;

  std::vector<std::shared_ptr<HandleState>> holders_;
  uint64_t loss_count_ = 0;
};

}  // namespace fairfs
