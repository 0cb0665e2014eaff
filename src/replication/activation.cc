#include "replication/activation.h"

#include <algorithm>

#include "common/backoff.h"
#include "common/concurrent_loop.h"
#include "replication/catch_up.h"
#include "replication/group_recovery.h"

namespace fairfs {
namespace {

constexpr Duration kFenceTimeout = 500ms;
// A member continues its merge after a timeout, and a repeated request waits for the same merge.
constexpr Duration kMergeTimeout = 1s;
constexpr Duration kFirstRetryDelay = 2ms;
constexpr Duration kGrantPollInterval = 10ms;

class Activation : public std::enable_shared_from_this<Activation> {
 public:
  Activation(std::shared_ptr<GroupContext> group, LeaseTable& leases, Task on_active)
      : group_(std::move(group)), leases_(leases), on_active_(std::move(on_active)) {}

  void Start() {
    RevokeFormerLeases();
    RunStep(Step::kFence);
  }

 private:
  enum class Step : uint8_t { kFence, kMergeIntoPrimary, kMergeIntoMembers };

  Executor& GetExecutor() const { return group_->disk.executor; }

  // Only shortens the wait: the lease of a former member that does not answer expires instead.
  void RevokeFormerLeases() {
    for (const auto& grant : leases_.ListGrantsToFormerMembers(group_->info, GetExecutor().GetTime())) {
      SendRequest(group_->disk.transport, group_->GetAddress(grant.holder),
                  FenceRequest{group_->MakeTarget(grant.holder)}, kFenceTimeout,
                  [self = shared_from_this(), holder = grant.holder](Result<EmptyReply> reply) {
                    if (reply && !self->group_->is_retired)
                      self->leases_.RevokeGrant(self->group_->info.id, holder);
                  });
    }
  }

  void RunStep(Step step) {
    if (group_->is_retired) return;
    std::vector<GroupMember> peers = group_->ListPeers();
    // In a merging epoch, any member may have the only copy of a committed write.
    if (step == Step::kMergeIntoMembers || (step == Step::kMergeIntoPrimary && !group_->info.is_merging))
      std::erase_if(peers, [](const GroupMember& peer) { return !peer.is_synced; });
    RunConcurrentLoop(
        peers.size(), peers.size(),
        [this, step, peers](size_t index, Callback<void> done) {
          RunStepOnPeer(step, peers[index].disk, std::move(done));
        },
        [this, self = shared_from_this(), step](Result<void> result) {
          if (!result) {
            ScheduleRetry([self, step] { self->RunStep(step); });
          } else if (step == Step::kFence) {
            fence_time_ = GetExecutor().GetTime();
            RunStep(Step::kMergeIntoPrimary);
          } else if (step == Step::kMergeIntoPrimary) {
            RunStep(Step::kMergeIntoMembers);
          } else {
            RecordCompleteEpoch();
          }
        });
  }

  void ScheduleRetry(Task retry) {
    GetExecutor().ScheduleAfter(ComputeBackoff(GetExecutor(), retry_count_++, kFirstRetryDelay),
                                std::move(retry));
  }

  // Once a client has seen this epoch, no later merge may add an uncommitted write of an earlier one.
  void RecordCompleteEpoch() {
    if (group_->is_retired) return;
    if (group_->info.epoch == Epoch{1}) {
      // Only CopyHistory::CanRestore needs this record, so a new group does not wait for it.
      group_->AppendCompleteEpoch([](const Result<void>&) {});
      return WaitForFormerLeases();
    }
    group_->AppendCompleteEpoch([self = shared_from_this()](Result<void> appended) {
      if (appended) return self->WaitForFormerLeases();
      self->ScheduleRetry([self] { self->RecordCompleteEpoch(); });
    });
  }

  // The primary of a merge may never have been in an epoch with a past member, so it does not know its lease.
  bool MayHaveUnknownLeaseHolder() const {
    const GroupInfo& info = group_->info;
    return info.is_merging &&
           (info.past_memberships.empty() || ListHolders(info).size() > info.members.size());
  }

  void RunStepOnPeer(Step step, DiskId peer, Callback<void> done) {
    auto finish = [done = std::move(done)](const auto& result) mutable {
      if (!result) return done(ForwardError(result));
      done({});
    };
    Transport& transport = group_->disk.transport;
    switch (step) {
      case Step::kFence:
        return SendRequest(transport, group_->GetAddress(peer), FenceRequest{group_->MakeTarget(peer)},
                           group_->disk.ExtendTimeout(peer, kFenceTimeout), std::move(finish));
      case Step::kMergeIntoPrimary:
        return RunCatchUp(group_, peer, CatchUpMode::kMerge, std::move(finish));
      case Step::kMergeIntoMembers:
        return SendRequest(transport, group_->GetAddress(peer), MergeRequest{group_->MakeTarget(peer)},
                           group_->disk.ExtendTimeout(peer, kMergeTimeout), std::move(finish));
    }
  }

  void WaitForFormerLeases() {
    if (group_->is_retired) return;
    const TimePoint now = GetExecutor().GetTime();
    const bool may_have_inherited_grants =
        (group_->info.epoch != Epoch{1} && now < leases_.GetInheritedExpiryTime()) ||
        (MayHaveUnknownLeaseHolder() && now < fence_time_ + kReplicaGrantDuration);
    if (!may_have_inherited_grants && leases_.ListGrantsToFormerMembers(group_->info, now).empty())
      return on_active_();
    GetExecutor().ScheduleAfter(kGrantPollInterval,
                                [self = shared_from_this()] { self->WaitForFormerLeases(); });
  }

  const std::shared_ptr<GroupContext> group_;
  LeaseTable& leases_;
  Task on_active_;
  TimePoint fence_time_;
  uint32_t retry_count_ = 0;
};

}  // namespace

void ActivateEpoch(std::shared_ptr<GroupContext> group, LeaseTable& leases, Task on_active) {
  std::make_shared<Activation>(std::move(group), leases, std::move(on_active))->Start();
}

}  // namespace fairfs
