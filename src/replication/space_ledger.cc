#include "replication/space_ledger.h"

#include <algorithm>

namespace fairfs {
namespace {

// A group holds at most twice its standing budget, so idle groups never hold all of the free space.
constexpr uint64_t kFreeBytesPerBudgetByte = 4;
// Writers may never complete their units, so those cannot make an emptier disk refuse writes.
constexpr uint64_t kCapacityPerRemainderByte = 4;

}  // namespace

void SpaceLedger::RemoveGroup(GroupId group) {
  reserved_bytes_ -= reservations_.at(group).byte_count;
  remainder_bytes_ -= reservations_.at(group).remainder_bytes;
  reservations_.erase(group);
}

Result<ReserveSpaceReply> SpaceLedger::ReserveSpace(const ReserveSpaceRequest& request,
                                                    const StoreUsage& store_usage) {
  Reservation& reservation = reservations_.at(request.target.group);
  if (request.number <= reservation.number) {
    return MakeError(ErrorCode::kUnavailable, "reservation number {} does not follow {}", request.number,
                     reservation.number);
  }
  reserved_bytes_ -= reservation.byte_count;
  remainder_bytes_ += request.remainder_bytes - reservation.remainder_bytes;
  const StoreUsage usage = AdjustUsage(store_usage);
  const auto subtract_promised = [&](uint64_t byte_count) {
    return byte_count - std::min(byte_count, reserved_bytes_ + repair_bytes_ + request.pending_bytes);
  };
  const uint64_t available_bytes = subtract_promised(usage.free_bytes);
  const uint64_t standing_budget = std::min(available_bytes, GetStandingBudget(usage.free_bytes));
  const uint64_t budget_bytes = std::max(
      {request.budget_bytes, standing_budget, std::min(available_bytes, request.waiting_bytes),
       std::min(subtract_promised(usage.free_bytes + usage.overwrite_bytes), request.immovable_bytes)});
  reservation = {request.number, request.pending_bytes + budget_bytes, request.remainder_bytes};
  reserved_bytes_ += reservation.byte_count;
  return ReserveSpaceReply{budget_bytes, standing_budget, usage.free_bytes, usage.overwrite_bytes};
}

StoreUsage SpaceLedger::AdjustUsage(StoreUsage store_usage) const {
  const uint64_t byte_count = std::min(
      {remainder_bytes_, store_usage.free_bytes, store_usage.capacity_bytes / kCapacityPerRemainderByte});
  store_usage.free_bytes -= byte_count;
  store_usage.overwrite_bytes += byte_count;
  return store_usage;
}

uint64_t SpaceLedger::GetStandingBudget(uint64_t free_bytes) const {
  const uint64_t budget = free_bytes / kFreeBytesPerBudgetByte / std::max<size_t>(reservations_.size(), 1);
  return budget < kMaxStripeUnit ? 0 : budget;
}

Result<void> SpaceLedger::AcquireRepairSpace(uint64_t size, uint64_t free_bytes) {
  if (size != 0 && reserved_bytes_ != 0 && reserved_bytes_ + repair_bytes_ + size > free_bytes) {
    return MakeError(ErrorCode::kUnavailable, "{} of {} free bytes are reserved, and a repair needs {}",
                     reserved_bytes_, free_bytes, size);
  }
  repair_bytes_ += size;
  return {};
}

}  // namespace fairfs
