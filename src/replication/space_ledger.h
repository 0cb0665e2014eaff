// The space that one disk has promised to the primaries of its groups.
#pragma once

#include <map>

#include "replication/peer_messages.h"
#include "store/store.h"

namespace fairfs {

// A write cannot be withdrawn once any member has it, so it starts only if every member has reserved its
// space. Performs no I/O.
class SpaceLedger {
 public:
  // Called at the start and at the end of each epoch of a group on this disk.
  void AddGroup(GroupId group) { reservations_.try_emplace(group); }
  void RemoveGroup(GroupId group);

  // Replaces the reservation of a group that has been added. Refuses a reordered or duplicated request.
  Result<ReserveSpaceReply> ReserveSpace(const ReserveSpaceRequest& request, const StoreUsage& store_usage);
  // Moves the space for the groups' PartialUnits from `free_bytes` to `overwrite_bytes`.
  StoreUsage AdjustUsage(StoreUsage store_usage) const;
  // Returns the budget that each group may hold for future writes. It is zero on a nearly full disk.
  // `free_bytes` is from AdjustUsage.
  uint64_t GetStandingBudget(uint64_t free_bytes) const;

  // For backfills and repairs. They may exceed `free_bytes`, by the store's reserve, unless a group holds a
  // reservation.
  Result<void> AcquireRepairSpace(uint64_t size, uint64_t free_bytes);
  void ReleaseRepairSpace(uint64_t size) { repair_bytes_ -= size; }

 private:
  struct Reservation {
    uint64_t number = 0;
    uint64_t byte_count = 0;
    uint64_t remainder_bytes = 0;
  };

  std::map<GroupId, Reservation> reservations_;
  // The sums over `reservations_`.
  uint64_t reserved_bytes_ = 0;
  uint64_t remainder_bytes_ = 0;
  uint64_t repair_bytes_ = 0;
};

}  // namespace fairfs
