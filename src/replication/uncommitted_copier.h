// Gives the writes that were in progress at a failover a second copy before a client sees them.
#pragma once

#include <map>
#include <memory>

#include "common/coroutine.h"
#include "replication/group_context.h"

namespace fairfs {

// A new epoch commits whatever its primary has. If that is the only synced member, such a write may be on no
// other disk until the backfill reaches it. A window is an aligned range of kMaxStripeUnit bytes, so it
// contains each of its writes whole.
class UncommittedCopier : public std::enable_shared_from_this<UncommittedCopier> {
 public:
  // Every write of an epoch in `first_sequences` with a lower sequence was committed in that epoch, and so
  // was every write before the first of these epochs. `first_sequences` must not be empty.
  UncommittedCopier(std::shared_ptr<GroupContext> group, std::map<Epoch, uint64_t> first_sequences)
      : group_(std::move(group)), first_sequences_(std::move(first_sequences)) {}

  // These return kUnavailable, and start the copy, if the answer depends on a write that needs one.
  Result<void> CheckPlan(const ReadPlan& plan);
  Result<void> CheckDataEnd(const ObjectId& object, uint64_t data_end);

 private:
  using Window = std::pair<ObjectId, uint64_t>;  // With its offset.

  bool HasOneFullCopy() const;
  bool MayLackCopy(const PlannedExtent& planned) const;
  Result<void> CheckWindow(const ObjectId& object, uint64_t offset);
  Coroutine CopyWindow(Window window, Callback<void> done);
  Coroutine CopyRanges(FetchRequest request, Callback<uint64_t> done);

  const std::shared_ptr<GroupContext> group_;
  const std::map<Epoch, uint64_t> first_sequences_;
  std::map<Window, bool> is_window_copied_;  // False while the copy is in progress.
};

}  // namespace fairfs
