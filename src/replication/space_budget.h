// The primary's side of space reservation; see SpaceLedger for the members' side.
#pragma once

#include <deque>
#include <memory>

#include "replication/group_context.h"
#include "replication/partial_units.h"

namespace fairfs {

// Tracks the budget that each member has granted in one epoch: reserved bytes that no write uses yet. It
// renews the budget before it runs out, so writes wait for a round trip only on nearly full disks.
class SpaceBudget : public std::enable_shared_from_this<SpaceBudget> {
 public:
  explicit SpaceBudget(std::shared_ptr<GroupContext> group);

  bool HasBudget(uint64_t size) const;
  // Whether each member had `size` bytes free beyond its reserve at its last grant, or has made none yet.
  bool HasSpareSpace(uint64_t size) const;
  // Succeeds when HasBudget(size) holds. Fails with kNoSpace if a member has less free space than `size`, and
  // with a retryable error if other writes have reserved that space, a member does not answer or the epoch
  // ends. If `is_immovable`, StoreUsage::overwrite_bytes counts as free.
  void WaitForBudget(uint64_t size, bool is_immovable, Callback<void> done);
  bool IsPartial(const PartialUnits::Key& unit) const { return partial_units_.Contains(unit); }
  // As PartialUnits::RecordWrite. Must precede RecordWriteStart, and takes budget for `new_remainder_bytes`.
  void RecordUnitWrite(const PartialUnits::Key& unit, uint64_t size, uint64_t new_remainder_bytes);
  void RecordWriteStart(uint64_t size);
  void RecordWriteCommit(uint64_t size);

  // Must be called periodically for each peer, so that an idle group returns budget as the disks fill.
  void SetStandingBudget(DiskId peer, uint64_t standing_budget);
  // The epoch must have been retired.
  void AbandonWaiters();

 private:
  struct Member {
    DiskId disk;
    uint64_t budget_bytes = 0;
    uint64_t standing_budget = 0;
    uint64_t reserved_bytes = 0;        // An upper bound of the group's entry in the member's ledger.
    uint64_t remainder_bytes = 0;       // In the last request.
    uint64_t spare_bytes = UINT64_MAX;  // See HasSpareSpace. The group's later writes are subtracted.
    bool is_request_pending = false;
  };

  struct Waiter {
    uint64_t size = 0;
    bool is_immovable = false;
    Callback<void> done;
  };

  void TakeBudget(uint64_t size);
  void UpdateReservations();
  void SendReservation(Member& member);
  void HandleGrant(Member& member, const ReserveSpaceRequest& request, const ReserveSpaceReply& reply,
                   uint64_t used_bytes);
  // Fails the newest waiters, movable ones first, until the member's budget covers the rest.
  void FailUncoveredWaiters(const Member& member, const ReserveSpaceReply& reply);
  Waiter TakeWaiter(const std::deque<Waiter>::iterator& position);

  const std::shared_ptr<GroupContext> group_;
  std::vector<Member> members_;  // The primary is first.
  uint64_t request_count_ = 0;
  uint64_t started_bytes_ = 0;
  uint64_t pending_bytes_ = 0;  // Started and not committed.
  PartialUnits partial_units_;
  std::deque<Waiter> waiters_;
  uint64_t waiting_bytes_ = 0;
  uint64_t immovable_bytes_ = 0;  // A part of `waiting_bytes_`.
};

}  // namespace fairfs
