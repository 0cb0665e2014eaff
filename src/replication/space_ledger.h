// The space that one disk has promised to the primaries of its groups.
#pragma once

#include <map>

#include "replication/peer_messages.h"

namespace fairfs {

// A write cannot be withdrawn once any member has it, so it starts only if every member has reserved its
// space. Each `free_bytes` parameter is the store's free space. Performs no I/O.
class SpaceLedger {
 public:
  // Called at the start and at the end of each epoch of a group on this disk.
  void AddGroup(GroupId group) { reservations_.try_emplace(group); }
  void RemoveGroup(GroupId group);

  // Replaces the reservation of a group that has been added. Refuses a reordered or duplicated request.
  Result<ReserveSpaceReply> ReserveSpace(const ReserveSpaceRequest& request, uint64_t free_bytes,
                                         uint64_t overwrite_bytes = 0);
  // Returns the credit that each group may hold for future writes. It is zero on a nearly full disk.
  uint64_t GetStandingCredit(uint64_t free_bytes) const;

  // For backfills and repairs. They may exceed `free_bytes`, by the store's reserve, unless a group holds a
  // reservation.
  Result<void> AcquireRepairSpace(uint64_t size, uint64_t free_bytes);
  void ReleaseRepairSpace(uint64_t size) { repair_bytes_ -= size; }

 private:
  struct Reservation {
    uint64_t number = 0;
    uint64_t byte_count = 0;
  };

  std::map<GroupId, Reservation> reservations_;
  uint64_t reserved_bytes_ = 0;  // The sum over `reservations_`.
  uint64_t repair_bytes_ = 0;
};

}  // namespace fairfs
