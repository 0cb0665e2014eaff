// Makes each change by a user depend on all locks that the user holds through this client.
//
// Locks are advisory, and no request says which lock it relies on: a lock file can guard other files, and a
// child can rely on its parent's lock. So while one is lost, every change of its user fails with kIoError.
#pragma once

#include <memory>
#include <vector>

#include "client/deadline.h"
#include "client/shared_lock_table.h"
#include "common/executor.h"
#include "protocol/metadata_context.h"

namespace fairfs {

class HandleState;

// The locks of one user.
class UserLocks {
 public:
  // `client` is this thread's session. `shared` is null unless the client has other threads.
  UserLocks(Executor& executor, ClientId client, std::shared_ptr<SharedLockTable> shared)
      : executor_(executor), client_(client), shared_(std::move(shared)) {}

  // Call after each change of the locks of `handle`, and when it is closed.
  void UpdateHolder(HandleState& handle);
  void RecordLoss();

  bool IsEmpty() const { return holders_.empty() && (!shared_ || shared_->IsEmpty()); }
  // A change saves this when it starts, so that it also fails if a lost lock has been unlocked since.
  uint64_t loss_count() const { return shared_ ? shared_->loss_count() : loss_count_; }
  // Whether the leader certainly has all of them now.
  bool AreCurrent() const;
  // Returns kIoError if one is lost, or has been since loss_count() was `loss_count`.
  Result<void> Check(uint64_t loss_count) const;
  // As Check, once each lock is known to be held or lost. May run `done` at once.
  void Verify(uint64_t loss_count, const Deadline& deadline, Callback<void> done);
  // Sets the lock handles of `context` for an attempt that is sent now. Fails as Check does, or with
  // kUnavailable while it asks the leader about a lock.
  Result<void> PrepareAttempt(uint64_t loss_count, RequestContext& context);

 private:
  std::shared_ptr<HandleState> FindUnconfirmedHolder() const;
  SharedLockTable::Summary SummarizeOtherThreads() const;
  void RequestConfirmations();
  // Updates this thread's entry of `shared_`, now and then periodically for as long as it has a lock.
  void PublishLocks();

  Executor& executor_;
  const ClientId client_;
  const std::shared_ptr<SharedLockTable> shared_;
  std::vector<std::shared_ptr<HandleState>> holders_;
  uint64_t loss_count_ = 0;
  bool is_publication_scheduled_ = false;
};

}  // namespace fairfs
