#include "metadata/lease_holders.h"

namespace fairfs {
namespace {

constexpr size_t kMaxHolderCount = 2'000'000;
// A holder without caches is suspended once a notice has been unacknowledged for this long.
constexpr Duration kSuspensionDelay = kLeaseExpiryTime - kWriterStampExpiryTime;
// Polls without notices are answered in batches, because waking two threads for each costs more than the
// poll.
constexpr Duration kAnswerInterval = 25ms;
// A user who delays a change for longer gets no kInode lease for kPenaltyFactor times that delay.
constexpr Duration kMaxUnpenalizedDelay = 250ms;
constexpr int kPenaltyFactor = 20;

bool MayActFor(const Peer& peer, const LeaseHolder& holder) {
  return peer.IsTrusted() || peer.uid == holder.record.peer_uid;
}

// Returns the oldest unacknowledged notice that affects a lease, or null.
const PendingNotice* FindOldestLeaseNotice(const LeaseHolder& holder) {
  for (const auto& [sequence, pending] : holder.notices) {
    if (pending.notice.kind != NoticeKind::kDrainWrites) return &pending;
  }
  return nullptr;
}

// A holder that polls but does not acknowledge a notice is not renewed past that notice, or its last
// progress.
TimePoint GetRenewalTime(const LeaseHolder& holder) {
  const PendingNotice* oldest = FindOldestLeaseNotice(holder);
  const TimePoint time = std::max(holder.poll_time, holder.answer_time);
  return oldest == nullptr ? time : std::min(time, std::max(oldest->creation_time, holder.progress_time));
}

// The time for which the leader has held the poll counts too, as it would pass on the slowest clock.
Duration GetLeaseDuration(const LeaseHolder& holder) {
  const Duration extension = GetRenewalTime(holder) - holder.poll_time;
  return kFileLeaseDuration + std::min(extension, SubtractClockDrift(extension));
}

// Covers this poll and the next one.
Duration GetStampDuration(const LeaseHolder& holder) {
  return holder.wait_time + holder.next_wait_time + kFileLeaseDuration;
}

void RecordPoll(LeaseHolder& holder, TimePoint time, Duration wait_time, Duration next_wait_time) {
  holder.poll_time = time;
  holder.wait_time =
      std::clamp<Duration>(wait_time, 0s, holder.is_caching ? kCachingPollTime : holder.next_wait_time);
  holder.next_wait_time = holder.is_caching ? kCachingPollTime : next_wait_time;
  holder.stamp_end_time = std::max(holder.stamp_end_time, time + AddClockDrift(GetStampDuration(holder)));
}

TimePoint GetAnswerTime(const LeaseHolder& holder) {
  const bool has_new_notice = holder.last_sequence > holder.received_sequence;
  if (has_new_notice) return holder.poll_time;
  const TimePoint time = holder.poll_time + holder.wait_time;
  return time + kAnswerInterval - time.time_since_epoch() % kAnswerInterval;
}

TimePoint GetSuspensionTime(const LeaseHolder& holder) {
  const PendingNotice* oldest = holder.is_caching ? nullptr : FindOldestLeaseNotice(holder);
  return oldest == nullptr ? TimePoint::max() : oldest->creation_time + kSuspensionDelay;
}

TimePoint GetExpiryTime(const LeaseHolder& holder) {
  if (holder.is_caching) return GetRenewalTime(holder) + kLeaseExpiryTime;
  if (!holder.suspension_time) return holder.stamp_end_time;
  return std::min(holder.stamp_end_time,
                  std::max(*holder.suspension_time, GetSuspensionTime(holder)) + kWriterStampExpiryTime);
}

}  // namespace

void NoticeBarrier::CompleteNotice() {
  if (--pending_count_ != 0) return;
  for (Callback<void>& waiter : std::exchange(waiters_, {})) waiter({});
}

void NoticeBarrier::Wait(Callback<void> done) {
  if (error_) return done(tl::unexpected(*error_));
  if (!IsPending()) return done({});
  waiters_.push_back(std::move(done));
}

void NoticeBarrier::Fail(const Error& error) {
  error_ = error;
  FailWaiters(error);
}

void NoticeBarrier::FailWaiters(const Error& error) {
  for (Callback<void>& waiter : std::exchange(waiters_, {})) waiter(tl::unexpected(error));
}

LeaseHolders::LeaseHolders(SpeculativeState& state, Observer& observer)
    : state_(state), executor_(state.executor()), observer_(observer) {
  Transaction transaction(state_);
  for (const auto& [key, record] :
       transaction.Scan<LeaseHolderRecord>(MakePrefixRange(MakeKey(Table::kLeaseHolder)))) {
    const ClientId client{GetKeyInteger(key, 0)};
    LeaseHolder& holder = holders_[client];
    holder = {.client = client, .record = record, .is_caching = true, .poll_time = executor_.GetTime()};
    // The holder cannot poll in epoch zero, so this notice ends only with its removal.
    AddBarrier(holder, SendNotice(holder, {.kind = NoticeKind::kRevokeInode}), previous_term_barrier_);
  }
}

LeaseHolder* LeaseHolders::Find(const Peer& peer, ClientId client, LeaseEpoch epoch) {
  const auto entry = epoch == 0 ? holders_.end() : holders_.find(client);
  if (entry == holders_.end() || entry->second.epoch != epoch || !MayActFor(peer, entry->second))
    return nullptr;
  return &entry->second;
}

LeaseHolder* LeaseHolders::FindRegistered(ClientId client) {
  const auto entry = holders_.find(client);
  return entry == holders_.end() || entry->second.epoch == 0 ? nullptr : &entry->second;
}

std::vector<LeaseHolder*> LeaseHolders::ListCachingHolders() {
  std::vector<LeaseHolder*> holders;
  for (auto& [client, holder] : holders_) {
    if (holder.is_caching && holder.epoch != 0) holders.push_back(&holder);
  }
  return holders;
}

void LeaseHolders::Close(const Peer& peer, ClientId client) {
  const auto entry = holders_.find(client);
  if (entry != holders_.end() && MayActFor(peer, entry->second)) Remove(entry->second);
}

void LeaseHolders::EndEpoch(LeaseHolder& holder) {
  holder.epoch = 0;
  if (holder.poll) SendReply(0, {}, std::exchange(holder.poll, nullptr));
}

void LeaseHolders::HandlePoll(const Peer& peer, const PollLeasesRequest& request, Duration next_wait_time,
                              Callback<PollLeasesReply> done) {
  if (std::max(request.acknowledgements.size(), request.releases.size()) > kMaxPollItemCount) {
    return done(MakeError(ErrorCode::kLimitExceeded, "{} acknowledgements or {} releases exceed {}",
                          request.acknowledgements.size(), request.releases.size(), kMaxPollItemCount));
  }
  if (request.epoch == 0) return Register(peer, request, next_wait_time, std::move(done));
  LeaseHolder* holder = Find(peer, request.context.id.client, request.epoch);
  if (holder == nullptr) return SendReply(0, {}, std::move(done));
  holder->received_sequence =
      std::clamp(request.received_sequence, holder->received_sequence, holder->last_sequence);
  for (const NoticeAcknowledgement& acknowledgement : request.acknowledgements)
    Acknowledge(*holder, acknowledgement);
  for (const LeaseRelease& release : request.releases) observer_.HandleRelease(*holder, release);
  if (request.has_progress) RecordProgress(*holder);
  AnswerPoll(*holder);
  RecordPoll(*holder, executor_.GetTime(), request.wait_time, next_wait_time);
  UpdateSuspension(*holder);
  holder->poll = std::move(done);
  if (holder->wait_time == 0s) AnswerPoll(*holder);
  ScheduleTimer(*holder);
}

void LeaseHolders::Register(const Peer& peer, const PollLeasesRequest& request, Duration next_wait_time,
                            Callback<PollLeasesReply> done) {
  const ClientId client = request.context.id.client;
  if (const auto entry = holders_.find(client); entry != holders_.end()) {
    if (!MayActFor(peer, entry->second)) {
      return done(
          MakeError(ErrorCode::kNotPermitted, "client id {} does not belong to uid {}", client, peer.uid));
    }
    // A delayed duplicate says nothing about the holder's present caches.
    if (request.incarnation <= entry->second.record.incarnation) return SendReply(0, {}, std::move(done));
    Remove(entry->second);
  }
  if (holders_.size() >= kMaxHolderCount)
    return done(MakeError(ErrorCode::kUnavailable, "there are {} lease holders", kMaxHolderCount));
  LeaseHolder& holder = holders_[client];
  holder = {.client = client,
            .record = {.peer_uid = peer.uid, .incarnation = request.incarnation},
            .epoch = executor_.GenerateRandom() | 1,
            .is_caching = request.is_caching,
            .has_cluster_key = peer.IsTrusted()};
  RecordPoll(holder, executor_.GetTime(), /*wait_time=*/0s, next_wait_time);
  suspended_writers_.Resume(client);
  ScheduleTimer(holder);
  Transaction transaction(state_);
  if (holder.is_caching) transaction.Put(MakeKey(Table::kLeaseHolder, client), holder.record);
  transaction.Submit();
  SendReply(transaction.required_batch(), BuildReply(holder), std::move(done));
}

void LeaseHolders::Acknowledge(LeaseHolder& holder, const NoticeAcknowledgement& acknowledgement) {
  const auto node = holder.notices.extract(acknowledgement.sequence);
  if (node.empty()) return;
  RecordNoticeDelay(holder, node.mapped());
  observer_.HandleAcknowledgement(holder, node.mapped().notice, acknowledgement.is_retained);
  const DrainPurpose purpose = node.mapped().notice.purpose;
  const bool is_busy = (purpose == DrainPurpose::kExecution || purpose == DrainPurpose::kWritableHandles) &&
                       acknowledgement.is_retained;
  for (const auto& barrier : node.mapped().barriers) {
    if (is_busy) {
      barrier->Fail({ErrorCode::kWouldBlock, purpose == DrainPurpose::kExecution
                                                 ? "another mount is executing the file"
                                                 : "another client has the file open for writing"});
    }
    barrier->CompleteNotice();
  }
}

// Without the cluster key, a holder can delay only the files that it could also keep busy with writes.
void LeaseHolders::RecordProgress(LeaseHolder& holder) {
  const auto may_delay = [&](const auto& entry) {
    const LeaseNotice& notice = entry.second.notice;
    return notice.kind == NoticeKind::kDrainWrites || observer_.IsWriter(holder, notice.file);
  };
  if (holder.is_caching && (holder.has_cluster_key || std::ranges::all_of(holder.notices, may_delay)))
    holder.progress_time = executor_.GetTime();
}

void LeaseHolders::RecordNoticeDelay(const LeaseHolder& holder, const PendingNotice& pending) {
  if (holder.has_cluster_key || pending.notice.kind != NoticeKind::kRevokeInode) return;
  const Duration delay = std::min(executor_.GetTime() - pending.creation_time, kLeaseExpiryTime);
  if (delay <= kMaxUnpenalizedDelay) return;
  TimePoint& end_time = penalty_end_times_[holder.record.peer_uid];
  end_time = std::max(end_time, executor_.GetTime() + delay * kPenaltyFactor);
}

bool LeaseHolders::MayLeaseInodes(const LeaseHolder& holder) const {
  if (holder.has_cluster_key) return true;
  const auto end_time = penalty_end_times_.find(holder.record.peer_uid);
  return end_time == penalty_end_times_.end() || executor_.GetTime() >= end_time->second;
}

uint64_t LeaseHolders::SendNotice(LeaseHolder& holder, LeaseNotice notice) {
  const uint64_t sequence = notice.sequence = ++holder.last_sequence;
  const bool is_first = sequence == holder.received_sequence + 1 || FindOldestLeaseNotice(holder) == nullptr;
  holder.notices.emplace_hint(holder.notices.end(), sequence, PendingNotice{notice, executor_.GetTime()});
  if (is_first) ScheduleTimer(holder);
  return sequence;
}

void LeaseHolders::AddBarrier(LeaseHolder& holder, uint64_t sequence,
                              const std::shared_ptr<NoticeBarrier>& barrier) {
  holder.notices.at(sequence).barriers.push_back(barrier);
  barrier->AddNotice();
}

PollLeasesReply LeaseHolders::BuildReply(LeaseHolder& holder) {
  const TimePoint end_time =
      std::min(holder.poll_time + GetLeaseDuration(holder), observer_.GetLeaseLimit(holder));
  holder.lease_end_time = std::max(holder.lease_end_time, end_time);
  PollLeasesReply reply{.epoch = holder.epoch,
                        .duration = end_time - holder.poll_time,
                        .term = suspended_writers_.term(),
                        .stamp_duration = GetStampDuration(holder),
                        .next_wait_time = holder.next_wait_time};
  for (auto entry = holder.notices.upper_bound(holder.received_sequence);
       entry != holder.notices.end() && reply.notices.size() < kMaxPollItemCount; ++entry) {
    reply.notices.push_back(entry->second.notice);
  }
  return reply;
}

void LeaseHolders::AnswerPoll(LeaseHolder& holder) {
  if (!holder.poll) return;
  holder.answer_time = std::min(executor_.GetTime(), holder.poll_time + holder.wait_time);
  SendReply(0, BuildReply(holder), std::exchange(holder.poll, nullptr));
}

// Only a server that is still the leader may renew leases.
void LeaseHolders::SendReply(uint64_t required_batch, PollLeasesReply reply, Callback<PollLeasesReply> done) {
  state_.WaitUntilConfirmed(
      required_batch, [reply = std::move(reply), done = std::move(done)](Result<void> confirmed) mutable {
        if (!confirmed) return done(ForwardError(confirmed));
        done(std::move(reply));
      });
}

void LeaseHolders::Remove(LeaseHolder& holder) {
  executor_.CancelTimer(holder.timer);
  observer_.HandleRemoval(holder);
  if (holder.poll) SendReply(0, {}, std::move(holder.poll));
  if (holder.is_caching) {
    Transaction transaction(state_);
    transaction.Erase(MakeKey(Table::kLeaseHolder, holder.client));
    transaction.Submit();
  }
  const auto node = holders_.extract(holder.client);
  for (const auto& [sequence, notice] : node.mapped().notices) {
    RecordNoticeDelay(node.mapped(), notice);
    for (const auto& barrier : notice.barriers) barrier->CompleteNotice();
  }
}

void LeaseHolders::UpdateSuspension(LeaseHolder& holder) {
  if (executor_.GetTime() >= GetSuspensionTime(holder)) {
    if (!holder.suspension_time) holder.suspension_time = executor_.GetTime();
    suspended_writers_.Suspend(holder.client, holder.stamp_end_time);
  } else if (std::exchange(holder.suspension_time, std::nullopt)) {
    suspended_writers_.Resume(holder.client);
  }
}

void LeaseHolders::ScheduleTimer(LeaseHolder& holder) {
  TimePoint time = GetExpiryTime(holder);
  if (!holder.suspension_time) time = std::min(time, GetSuspensionTime(holder));
  if (holder.poll) time = std::min(time, GetAnswerTime(holder));
  executor_.CancelTimer(holder.timer);
  holder.timer = executor_.ScheduleAt(time, lifetime_.Guard([this, &holder] {
    if (executor_.GetTime() >= GetExpiryTime(holder)) return Remove(holder);
    UpdateSuspension(holder);
    if (executor_.GetTime() >= GetAnswerTime(holder)) AnswerPoll(holder);
    ScheduleTimer(holder);
  }));
}

void LeaseHolders::FailRequests(const Error& error) {
  for (auto& [client, holder] : holders_) {
    if (holder.poll) std::exchange(holder.poll, nullptr)(tl::unexpected(error));
    for (const auto& [sequence, notice] : holder.notices) {
      for (const auto& barrier : notice.barriers) barrier->Fail(error);
    }
  }
}

}  // namespace fairfs
