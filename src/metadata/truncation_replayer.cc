#include "metadata/truncation_replayer.h"

#include "metadata/truncation_history.h"
#include "replication/group_recovery.h"
#include "replication/peer_messages.h"

namespace fairfs {
namespace {

constexpr Duration kStepInterval = 50ms;
constexpr Duration kRequestTimeout = 4s;
constexpr size_t kMaxPassCount = 64;

}  // namespace

TruncationReplayer::TruncationReplayer(SpeculativeState& state, Transport& transport, ClusterState& cluster)
    : state_(state), transport_(transport), cluster_(cluster) {
  lifetime_.SchedulePeriodically(state_.executor(), kStepInterval, [this] { StartPasses(); });
}

void TruncationReplayer::StartPasses() {
  const ClusterMap& map = cluster_.committed_map();
  if (cluster_.is_awaiting_attachment() || std::exchange(checked_map_version_, map.version) == map.version)
    return;
  for (const GroupInfo& group : map.groups) {
    // A merge may still add old data.
    if (!group.NeedsTruncationReplay() || group.is_merging || IsWaiting(map.disks, group)) continue;
    if (running_groups_.size() >= kMaxPassCount) return;
    if (!running_groups_.insert(group.id).second) continue;
    RunPass(group, [this, id = group.id, lost_version = group.lost_version](const Result<void>& result) {
      if (result) cluster_.FinishTruncationReplay(id, lost_version);
      running_groups_.erase(id);
      checked_map_version_ = 0;
    });
  }
}

template <typename Request>
Coroutine TruncationReplayer::CallMember(GroupInfo group, Request request,
                                         Callback<typename Request::Reply> done) {
  using Reply = typename Request::Reply;
  const ClusterMap& map = cluster_.committed_map();
  while (true) {
    Result<Reply> reply = co_await AwaitCallback<Reply>([&](auto resume) {
      SendRequest(transport_, map.disks[request.disk.value].address, request, kRequestTimeout,
                  Callback<Reply>(lifetime_.Guard(std::move(resume))));
    });
    const GroupInfo& current = map.groups[group.id.value];
    if (reply || current.epoch != group.epoch || IsWaiting(map.disks, current))
      co_return done(std::move(reply));
    co_await AwaitTask([&](Task resume) {
      state_.executor().ScheduleAfter(kStepInterval, lifetime_.Guard(std::move(resume)));
    });
  }
}

Coroutine TruncationReplayer::RunPass(GroupInfo group, Callback<void> done) {
  // An interrupted pass may have changed only one member, so each is listed.
  for (const GroupMember& member : group.members) {
    if (!member.is_synced) continue;
    const Result<void> replayed = co_await AwaitCallback<void>(
        [&](auto resume) { ReplayObjects(group, member.disk, std::move(resume)); });
    if (!replayed) co_return done(replayed);
  }
  done({});
}

Coroutine TruncationReplayer::ReplayObjects(GroupInfo group, DiskId member, Callback<void> done) {
  ListObjectsRequest listing{member, group.epoch, {group.id}};
  ReplayTruncationsRequest replay{group.id, member, group.epoch, {}, cluster_.committed_map().GetIdentity()};
  while (true) {
    const Result<ListObjectsReply> page = co_await AwaitCallback<ListObjectsReply>(
        [&](auto resume) { CallMember(group, listing, std::move(resume)); });
    if (!page) co_return done(ForwardError(page));
    if (page->objects.empty()) co_return done({});
    listing.first = GetSuccessor(page->objects.back().object);
    std::vector<ReplayedTruncation> truncations;
    uint64_t required_batch = 0;
    {
      Transaction transaction(state_);
      for (const ObjectSummary& object : page->objects)
        std::ranges::copy(ListMissedTruncations(transaction, group, object), std::back_inserter(truncations));
      if (transaction.IsAborted())
        co_return done(MakeError(ErrorCode::kUnavailable, "the transaction was aborted"));
      required_batch = transaction.required_batch();
    }
    if (truncations.empty()) continue;
    // Data must not be destroyed for a size that a change of leader could still undo.
    const Result<void> confirmed = co_await AwaitCallback<void>(
        [&](auto resume) { state_.WaitUntilConfirmed(required_batch, lifetime_.Guard(std::move(resume))); });
    if (!confirmed) co_return done(confirmed);
    for (size_t index = 0; index < truncations.size(); ++index) {
      replay.truncations.push_back(truncations[index]);
      if (replay.truncations.size() < kMaxTruncationsPerRequest && index + 1 < truncations.size()) continue;
      for (const GroupMember& target : group.members) {
        if (!target.is_synced) continue;
        replay.disk = target.disk;
        const Result<EmptyReply> replayed = co_await AwaitCallback<EmptyReply>(
            [&](auto resume) { CallMember(group, replay, std::move(resume)); });
        if (!replayed) co_return done(ForwardError(replayed));
      }
      replay.truncations.clear();
    }
  }
}

}  // namespace fairfs
