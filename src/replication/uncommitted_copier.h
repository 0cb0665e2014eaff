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

  // For the retry of a write at `offset` that a later write of an earlier epoch has overwritten. Returns
  // kUnavailable, and starts the copy, until the other members have the window's extents of earlier epochs.
  // Returns false if they cannot get all of them.
  Result<bool> CheckWholeWindow(const ObjectId& object, uint64_t offset);

 private:
  enum class CopyState : uint8_t { kInProgress, kPartial, kComplete };

  struct Window {
    ObjectId object;
    uint64_t offset = 0;
    bool is_whole = false;  // Includes the holes and the committed writes of earlier epochs.

    friend auto operator<=>(const Window&, const Window&) = default;
  };

  bool HasOneFullCopy() const;
  bool MayLackCopy(const PlannedExtent& planned) const;
  Result<void> CheckWindow(const ObjectId& object, uint64_t offset);
  // Returns true if no extent was damaged or refused.
  Result<bool> CheckCopy(const Window& window);
  Coroutine CopyWindow(Window window, Callback<CopyState> done);
  Coroutine CopyRanges(FetchRequest request, bool includes_holes, CopyState& state, Callback<uint64_t> done);

  const std::shared_ptr<GroupContext> group_;
  const std::map<Epoch, uint64_t> first_sequences_;
  std::map<Window, CopyState> copy_states_;
};

}  // namespace fairfs
