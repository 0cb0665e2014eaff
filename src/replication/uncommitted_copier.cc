#include "replication/uncommitted_copier.h"

#include <algorithm>
#include <functional>
#include <set>

#include "replication/copy_source.h"
#include "replication/plan_reader.h"

namespace fairfs {
namespace {

// A dead member ends the epoch before this expires.
constexpr Duration kCopyTimeout = 10s;

}  // namespace

bool UncommittedCopier::HasOneFullCopy() const {
  // Without another member no copy is possible, and reads of acknowledged data must continue.
  return group_->info.CountSyncedMembers() == 1 && group_->info.members.size() > 1;
}

bool UncommittedCopier::MayLackCopy(const PlannedExtent& planned) const {
  // A truncation is repeated on all members before any client has its generation.
  const Version version = planned.extent.version;
  if (planned.blocks.length == 0 || version.epoch < first_sequences_.begin()->first ||
      version.epoch >= group_->info.epoch)
    return false;
  const auto first = first_sequences_.find(version.epoch);
  return first == first_sequences_.end() || version.sequence >= first->second;
}

Result<void> UncommittedCopier::CheckPlan(const ReadPlan& plan) {
  if (!HasOneFullCopy()) return {};
  const auto planned = std::ranges::find_if(
      plan.extents, [this](const PlannedExtent& element) { return MayLackCopy(element); });
  return planned == plan.extents.end() ? Result<void>() : CheckWindow(plan.object, planned->extent.offset);
}

Result<void> UncommittedCopier::CheckDataEnd(const ObjectId& object, uint64_t data_end) {
  if (!HasOneFullCopy() || data_end == 0) return {};
  const std::optional<ReadPlan> plan = group_->disk.GetStore().PlanRead(object, data_end - 1, /*length=*/1);
  return plan ? CheckPlan(*plan) : CheckWindow(object, data_end - 1);
}

Result<void> UncommittedCopier::CheckWindow(const ObjectId& object, uint64_t offset) {
  FAIRFS_RETURN_IF_ERROR(CheckCopy({object, AlignDown(offset, kMaxStripeUnit)}));
  return {};
}

Result<bool> UncommittedCopier::CheckWholeWindow(const ObjectId& object, uint64_t offset) {
  if (!HasOneFullCopy()) return false;
  return CheckCopy({object, AlignDown(offset, kMaxStripeUnit), /*is_whole=*/true});
}

Result<bool> UncommittedCopier::CheckCopy(const Window& window) {
  const auto [entry, is_new] = copy_states_.try_emplace(window, CopyState::kInProgress);
  if (entry->second != CopyState::kInProgress) return entry->second == CopyState::kComplete;
  if (is_new) {
    CopyWindow(window, [self = shared_from_this(), window](const Result<CopyState>& state) {
      // A full or damaged member is like none.
      if (state || state.error().code == ErrorCode::kNoSpace || state.error().code == ErrorCode::kCorrupt) {
        self->copy_states_[window] = state.value_or(CopyState::kPartial);
      } else {
        self->copy_states_.erase(window);
      }
    });
  }
  return MakeError(ErrorCode::kUnavailable, "offset {} of file {} is being copied to a second disk",
                   window.offset, window.object.file);
}

Coroutine UncommittedCopier::CopyWindow(Window window, Callback<CopyState> done) {
  const uint64_t end = window.offset + kMaxStripeUnit;
  CopyState state = CopyState::kComplete;
  for (uint64_t offset = window.offset; offset < end;) {
    Result<ReadPlan> plan = co_await AwaitCallback<ReadPlan>([&](auto resume) {
      PlanRange(group_->disk, window.object, offset, end - offset, std::move(resume), kMaxBatchExtentCount);
    });
    if (!plan) co_return done(ForwardError(plan));
    plan->pin.reset();  // ReadPieces pins what it reads.
    FetchRequest request{group_->MakeTarget(group_->disk.disk), kUrgentJob, window.object};
    for (const PlannedExtent& planned : plan->extents) {
      if (window.is_whole ? planned.extent.version.epoch < group_->info.epoch : MayLackCopy(planned))
        request.ranges.push_back({planned.extent.offset, planned.extent.end()});
    }
    offset += plan->length;
    if (request.ranges.empty()) continue;
    const Result<uint64_t> copied_end = co_await AwaitCallback<uint64_t>(
        [&](auto resume) { CopyRanges(std::move(request), window.is_whole, state, std::move(resume)); });
    if (!copied_end) co_return done(ForwardError(copied_end));
    offset = std::min(offset, *copied_end);
  }
  done(state);
}

// Returns the offset from which the ranges did not fit in one record. Sets `state` if a piece is lost.
Coroutine UncommittedCopier::CopyRanges(FetchRequest request, bool includes_holes, CopyState& state,
                                        Callback<uint64_t> done) {
  Result<WithPayload<FetchReply>> stored = co_await AwaitCallback<WithPayload<FetchReply>>(
      [&](auto resume) { ReadPieces(group_->disk, request, std::move(resume)); });
  if (!stored) co_return done(ForwardError(stored));
  WriteRecord record{.object = request.object, .pieces = std::move(stored->body.pieces)};
  if (std::erase_if(record.pieces, std::mem_fn(&Piece::is_lost)) != 0) state = CopyState::kPartial;
  if (!includes_holes) std::erase_if(record.pieces, [](const Piece& piece) { return piece.extent.is_hole; });
  // With its request, a retry of the write takes effect only once on that member too.
  std::set<Version> versions;
  for (const Piece& piece : record.pieces) versions.insert(piece.extent.version);
  for (const RequestEntry& entry : group_->disk.GetStore().ListRequests(request.object.group)) {
    if (versions.contains(entry.version)) record.requests.push_back(entry);
  }
  const std::vector<GroupMember> peers = group_->ListPeers();
  for (const GroupMember& peer : peers) {
    if (group_->is_retired) co_return done(group_->MakeRetiredError());
    const Result<WithPayload<ReplicateReply>> reply =
        co_await AwaitCallback<WithPayload<ReplicateReply>>([&](auto resume) {
          SendRequest(group_->disk.transport, group_->GetAddress(peer.disk), Lane::kData,
                      ReplicateRequest{group_->MakeTarget(peer.disk), 0, group_->MakeTag(kUrgentJob), record,
                                       /*is_latest=*/true},
                      stored->payload, kCopyTimeout, std::move(resume));
        });
    if (!reply && reply.error().code == ErrorCode::kOutcomeUnknown && !group_->is_retired)
      group_->disk.RecordUnansweredRequest(peer.disk);
    if (!reply) co_return done(ForwardError(reply));
  }
  done(stored->body.end);
}

}  // namespace fairfs
