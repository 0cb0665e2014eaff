#include "replication/space_budget.h"

#include <algorithm>

namespace fairfs {
namespace {

constexpr Duration kReserveTimeout = 500ms;
constexpr uint64_t kUnknownSize = UINT64_MAX;
// The time in which the leader starts to move a group off a full disk, if another has the space.
constexpr Duration kMoveStartTimeout = 2s;
// Hard disks can normally take a flash group, so its writes also wait for an election or a repair.
constexpr Duration kDemotionStartTimeout = 30s;
constexpr Duration kMaxRefusalInterval = 1min;

bool HasLeavingGroup(const ClusterMap& map, DiskId disk) {
  return std::ranges::any_of(map.groups, [&](const GroupInfo& group) {
    const GroupMember* member = group.members.size() > 2 ? group.FindMember(disk) : nullptr;
    return member != nullptr && member->is_leaving && !group.is_merging;
  });
}

// An overwrite cannot move to another group, so a group must leave the disk. Reports `member` as full, and
// returns true if the write should wait for that.
bool RequestGroupMove(GroupContext& group, DiskId member) {
  if (std::ranges::any_of(group.info.members, &GroupMember::is_leaving)) return true;
  const TimePoint now = group.disk.executor.GetTime();
  std::vector<GroupId> groups;
  for (const GroupInfo& info : group.disk.map.groups) {
    if (info.FindMember(member) != nullptr) groups.push_back(info.id);
  }
  const auto [entry, is_first] = group.overwrite_refusals.try_emplace(member);
  OverwriteRefusals& refusals = entry->second;
  // If a group has left since the last refusal, the leader needs time to start the next move.
  if (is_first || now - refusals.last_time >= kMaxRefusalInterval ||
      !std::ranges::includes(groups, refusals.groups) || HasLeavingGroup(group.disk.map, member)) {
    refusals.first_time = now;
  }
  refusals.last_time = now;
  refusals.groups = std::move(groups);
  return now - refusals.first_time <
         (CanSpill(group.disk.map, group.info.pool) ? kDemotionStartTimeout : kMoveStartTimeout);
}

}  // namespace

SpaceBudget::SpaceBudget(std::shared_ptr<GroupContext> group) : group_(std::move(group)) {
  for (const GroupMember& member : group_->info.members) members_.push_back({member.disk});
}

bool SpaceBudget::HasBudget(uint64_t size) const {
  return std::ranges::all_of(members_, [&](const Member& member) { return member.budget_bytes >= size; });
}

bool SpaceBudget::HasSpareSpace(uint64_t size) const {
  return std::ranges::all_of(members_, [&](const Member& member) { return member.spare_bytes >= size; });
}

void SpaceBudget::WaitForBudget(uint64_t size, bool is_immovable, Callback<void> done) {
  waiters_.push_back({size, is_immovable, std::move(done)});
  immovable_bytes_ += is_immovable ? size : 0;
  waiting_bytes_ += size;
  UpdateReservations();
}

void SpaceBudget::TakeBudget(uint64_t size) {
  started_bytes_ += size;
  for (Member& member : members_) {
    member.budget_bytes -= std::min(member.budget_bytes, size);
    member.spare_bytes -= std::min(member.spare_bytes, size);
  }
}

void SpaceBudget::RecordUnitWrite(const PartialUnits::Key& unit, uint64_t size,
                                  uint64_t new_remainder_bytes) {
  partial_units_.RecordWrite(unit, size, new_remainder_bytes, group_->disk.executor.GetTime());
  TakeBudget(new_remainder_bytes);
}

void SpaceBudget::RecordWriteStart(uint64_t size) {
  pending_bytes_ += size;
  TakeBudget(size);
  UpdateReservations();
}

void SpaceBudget::RecordWriteCommit(uint64_t size) {
  pending_bytes_ -= size;
  UpdateReservations();
}

void SpaceBudget::SetStandingBudget(DiskId peer, uint64_t standing_budget) {
  members_.front().standing_budget = group_->disk.space.GetStandingBudget(group_->disk.GetFreeBytes());
  for (Member& member : members_) {
    if (member.disk == peer) member.standing_budget = standing_budget;
  }
  partial_units_.RemoveExpiredUnits(group_->disk.executor.GetTime());
  UpdateReservations();
}

void SpaceBudget::AbandonWaiters() {
  waiting_bytes_ = immovable_bytes_ = 0;
  for (Waiter& waiter : std::exchange(waiters_, {})) waiter.done(group_->MakeRetiredError());
}

void SpaceBudget::UpdateReservations() {
  for (Member& member : members_) {
    if (member.is_request_pending) continue;
    const uint64_t useful_budget = std::max(member.standing_budget, waiting_bytes_);
    const bool has_excess = member.reserved_bytes > pending_bytes_ + 2 * useful_budget;
    if (has_excess) member.budget_bytes = std::min(member.budget_bytes, useful_budget);
    const auto [low_bytes, high_bytes] =
        std::minmax({member.remainder_bytes, partial_units_.remainder_bytes()});
    const bool has_old_remainder = high_bytes - low_bytes > member.standing_budget / 2;
    if (has_excess || has_old_remainder ||
        member.budget_bytes < std::max(member.standing_budget / 2, waiting_bytes_))
      SendReservation(member);
  }
}

void SpaceBudget::SendReservation(Member& member) {
  member.is_request_pending = true;
  member.remainder_bytes = partial_units_.remainder_bytes();
  const ReserveSpaceRequest request{group_->MakeTarget(member.disk),
                                    ++request_count_,
                                    pending_bytes_,
                                    member.budget_bytes,
                                    waiting_bytes_,
                                    immovable_bytes_,
                                    member.remainder_bytes};
  auto handle_reply = [this, self = shared_from_this(), &member, request,
                       started_bytes = started_bytes_](const Result<ReserveSpaceReply>& reply) {
    if (group_->is_retired) return;
    member.is_request_pending = false;
    if (reply) return HandleGrant(member, request, *reply, started_bytes_ - started_bytes);
    member.reserved_bytes = kUnknownSize;  // The next update repeats the request.
    FailUncoveredWaiters(member, {.free_bytes = kUnknownSize});
  };
  if (member.disk != group_->disk.disk) {
    return SendRequest(group_->disk.transport, group_->GetAddress(member.disk), request,
                       group_->disk.ExtendTimeout(member.disk, kReserveTimeout), std::move(handle_reply));
  }
  group_->disk.executor.Post([group = group_, request, handle_reply = std::move(handle_reply)] {
    if (!group->is_retired) handle_reply(group->disk.ReserveSpace(request));
  });
}

void SpaceBudget::HandleGrant(Member& member, const ReserveSpaceRequest& request,
                              const ReserveSpaceReply& reply, uint64_t used_bytes) {
  member.budget_bytes = reply.budget_bytes - std::min(reply.budget_bytes, used_bytes);
  member.standing_budget = reply.standing_budget;
  member.spare_bytes = reply.free_bytes -
                       std::min(reply.free_bytes, reply.overwrite_bytes + request.pending_bytes + used_bytes);
  member.reserved_bytes = request.pending_bytes + reply.budget_bytes;
  if (reply.budget_bytes < request.waiting_bytes) FailUncoveredWaiters(member, reply);
  while (!waiters_.empty() && HasBudget(waiters_.front().size)) TakeWaiter(waiters_.begin()).done({});
  UpdateReservations();
}

SpaceBudget::Waiter SpaceBudget::TakeWaiter(const std::deque<Waiter>::iterator& position) {
  Waiter waiter = std::move(*position);
  waiters_.erase(position);
  waiting_bytes_ -= waiter.size;
  immovable_bytes_ -= waiter.is_immovable ? waiter.size : 0;
  return waiter;
}

void SpaceBudget::FailUncoveredWaiters(const Member& member, const ReserveSpaceReply& reply) {
  while (waiting_bytes_ > member.budget_bytes) {
    const auto movable = std::ranges::find(waiters_.rbegin(), waiters_.rend(), false, &Waiter::is_immovable);
    Waiter waiter = TakeWaiter(std::prev(movable == waiters_.rend() ? waiters_.end() : movable.base()));
    const uint64_t free_bytes = reply.free_bytes + (waiter.is_immovable ? reply.overwrite_bytes : 0);
    // A full replacement does not mean that the file's disks are full: the controller chooses another, or the
    // failed member returns.
    const bool is_final = free_bytes < waiter.size &&
                          (!waiter.is_immovable || (group_->info.FindMember(member.disk)->is_synced &&
                                                    !RequestGroupMove(*group_, member.disk)));
    waiter.done(is_final
                    ? MakeError(ErrorCode::kNoSpace, "disk {} has {} bytes free, and the write needs {}",
                                member.disk, free_bytes, waiter.size)
                    : MakeError(ErrorCode::kUnavailable, "disk {} has not reserved {} bytes for the write",
                                member.disk, waiter.size));
  }
}

}  // namespace fairfs
