#include "storage_server/link_scheduler.h"

namespace fairfs {
namespace {

constexpr Duration kCheckInterval = 20ms;
// One reply in this time measures a link that has no known queue.
constexpr Duration kSampleInterval = 10ms;
constexpr Duration kMaxLatencySample = 1min;
constexpr Duration kMaxClientWait = 1h;
// A read is deferred before it reaches the disk if it would wait this long, and afterwards if it has waited
// twice as long. A client takes longer silence for a fault.
constexpr Duration kMaxReadLag = 400ms;
constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 150ms;
// Clients get no credit for a group while its secondary has made copies of their job wait this long.
constexpr Duration kMaxCopyBacklog = 100ms;
// A repair keeps the credit of one link for this long while it waits for the other.
constexpr Duration kMaxRepairHoldTime = 50ms;
constexpr uint64_t kMaxWaitingPayloadBytes = 256 * kMiB;
// A deferral says nothing about the disk, so it leaves the client's window wide.
constexpr uint64_t kDeferralWindowBytes = 16 * kMiB;

DiskId GetSecondary(const GroupReplica& replica) { return replica.context()->info.members.back().disk; }

TimePoint ComputeStartTime(const RequestTag& tag, TimePoint now) {
  return now - std::clamp<Duration>(tag.client_wait, 0s, kMaxClientWait);
}

// Whether a write to `target` would be refused, so that it need not wait.
bool IsObsolete(const std::weak_ptr<GroupReplica>& weak_replica, const ObjectTarget& target) {
  const std::shared_ptr<GroupReplica> replica = weak_replica.lock();
  return replica == nullptr || replica->context()->is_retired || replica->IsStale(target);
}

}  // namespace

LinkScheduler::LinkScheduler(Executor& executor, Transport& transport, Dispatcher& dispatcher,
                             const CounterExchange& counters, ServerLink& link,
                             std::function<void(Task)> post_from_any_thread)
    : executor_(executor), transport_(transport), counters_(counters), link_(link) {
  if (!post_from_any_thread)
    post_from_any_thread = [&executor](Task task) { executor.Post(std::move(task)); };
  last_id_ = link_.AddShard([this, post = std::move(post_from_any_thread)](
                                uint64_t id) { post([this, id] { EndWaiter(id, id); }); },
                            executor_.GetWallTime().time_since_epoch().count());
  dispatcher.Register<ReturnCreditRequest>(
      [this](const Peer&, const ReturnCreditRequest& request, auto done) {
        const TimePoint now = executor_.GetTime();
        const uint64_t id = request.credit_id;
        if (!link_.UseQueue(LinkDirection::kSend, now, [id](CreditQueue& queue) { return queue.Return(id); }))
          link_.UseQueue(LinkDirection::kReceive, now, [id](CreditQueue& queue) { queue.Cancel(id); });
        done(EmptyReply());
      });
}

uint64_t LinkScheduler::AddWaiter(Waiter waiter) {
  waiters_.emplace_hint(waiters_.end(), AllocateId(), std::move(waiter));
  if (!std::exchange(is_check_scheduled_, true))
    executor_.ScheduleAfter(kCheckInterval, [this] { CheckWaiters(); });
  return last_id_;
}

bool LinkScheduler::EndWaiter(uint64_t id, std::optional<uint64_t> result) {
  auto node = waiters_.extract(id);
  if (!node) return false;
  Waiter& waiter = node.mapped();
  if (waiter.direction && result != id)
    link_.UseQueue(*waiter.direction, executor_.GetTime(), [id](CreditQueue& queue) { queue.Cancel(id); });
  waiter.done(result);
  return true;
}

void LinkScheduler::CheckWaiters() {
  const TimePoint now = executor_.GetTime();
  std::vector<std::pair<uint64_t, std::optional<uint64_t>>> results;
  absl::btree_set<std::pair<LinkDirection, JobId>> waiting_jobs;
  for (const auto& [id, waiter] : waiters_) {
    if (waiter.direction) waiting_jobs.emplace(*waiter.direction, waiter.job);
    if (waiter.is_obsolete && waiter.is_obsolete()) {
      results.emplace_back(id, 0);
    } else if (now >= waiter.deadline) {
      results.emplace_back(id, std::nullopt);
    }
  }
  for (const auto& [id, result] : results) EndWaiter(id, result);
  // A job whose requests all wait may have fallen below its reservation since the last one.
  for (const auto& [direction, job] : waiting_jobs) {
    if (counters_.GetLinkShare(job, PoolId()).is_below_reservation)
      link_.UseQueue(direction, now, [id = job](CreditQueue& queue) { queue.MarkBelowReservation(id); });
  }
  for (const LinkDirection direction : {LinkDirection::kReceive, LinkDirection::kSend})
    link_.UseQueue(direction, now, [](const CreditQueue&) {});  // Replaces overdue credit.
  is_check_scheduled_ = !waiters_.empty();
  if (is_check_scheduled_) executor_.ScheduleAfter(kCheckInterval, [this] { CheckWaiters(); });
}

CreditRequest LinkScheduler::BuildRequest(const RequestTag& tag, PoolId pool, uint64_t size) const {
  return {.share = counters_.GetLinkShare(tag.job, pool),
          .start_time = ComputeStartTime(tag, executor_.GetTime()),
          .size = std::clamp<uint64_t>(size, kMinCreditSize, kMaxMessagePayloadSize),
          .client = tag.note.client};
}

void LinkScheduler::Enqueue(LinkDirection direction, CreditRequest request, Waiter waiter) {
  waiter.direction = direction;
  waiter.job = request.share.job;
  request.id = AddWaiter(std::move(waiter));
  link_.UseQueue(direction, executor_.GetTime(), [&](CreditQueue& queue) { queue.Enqueue(request); });
}

bool LinkScheduler::IsCopyBacklogged(JobId job, DiskId secondary) const {
  const auto entry = copy_wait_times_.find(std::pair(job, secondary));
  return entry != copy_wait_times_.end() && executor_.GetTime() - entry->second.front() > kMaxCopyBacklog;
}

void LinkScheduler::GrantWriteCredit(ServedDisk& disk, GroupReplica& replica,
                                     const WriteCreditRequest& request, Callback<CreditReply> done) {
  if (replica.IsStale(request.target)) {
    return done(MakeError(ErrorCode::kStaleGeneration, "generation {} of file {} is outdated",
                          request.target.generation, request.target.object.file));
  }
  if (BypassesLink(request.tag)) return done(CreditReply{AllocateId(), BuildNotice()});
  const Predicate is_obsolete = std::bind_front(IsObsolete, replica.weak_from_this(), request.target);
  auto send_reply = [this, &disk, tag = request.tag, size = request.size, is_obsolete,
                     start_time = executor_.GetTime(),
                     needs_copy_credit = MustDelayCopy(replica, request.size),
                     done = std::move(done)](std::optional<uint64_t> credit_id) mutable {
    const TimePoint now = executor_.GetTime();
    CreditReply reply{credit_id.value_or(0), BuildNotice()};
    reply.link.needs_credit |= needs_copy_credit;
    // `disk` exists as long as its replica is in use.
    if (reply.credit_id != 0 && link_.IsLimited(LinkDirection::kReceive) && !is_obsolete()) {
      tag.client_wait = now - ComputeStartTime(tag, start_time);
      reply.deferral = disk.admission().FindWriteDeferral(tag, size);
    }
    if (reply.deferral) {
      link_.UseQueue(LinkDirection::kReceive, now,
                     [id = std::exchange(reply.credit_id, 0)](CreditQueue& queue) { queue.Cancel(id); });
    }
    done(reply);
  };
  AcquireWriteCredit(BuildRequest(request.tag, disk.queue().pool(), request.size), GetSecondary(replica),
                     {.deadline = executor_.GetTime() + kMaxCreditWait,
                      .is_obsolete = is_obsolete,
                      .done = std::move(send_reply)});
}

void LinkScheduler::AcquireWriteCredit(const CreditRequest& request, DiskId secondary, Waiter waiter) {
  const bool is_held = IsCopyBacklogged(request.share.job, secondary);
  Waiter phase{
      .deadline = waiter.deadline,
      .is_obsolete = [this, job = request.share.job, secondary, is_held, is_obsolete = waiter.is_obsolete] {
        return IsCopyBacklogged(job, secondary) != is_held || is_obsolete();
      }};
  phase.done = [this, request, secondary,
                waiter = std::move(waiter)](std::optional<uint64_t> credit_id) mutable {
    if (credit_id != 0 || executor_.GetTime() >= waiter.deadline || waiter.is_obsolete())
      return waiter.done(credit_id);
    AcquireWriteCredit(request, secondary, std::move(waiter));
  };
  if (!is_held) return Enqueue(LinkDirection::kReceive, request, std::move(phase));
  AddWaiter(std::move(phase));
}

void LinkScheduler::GrantCopyCredit(ServedDisk& disk, const CopyCreditRequest& copy,
                                    Callback<CreditReply> done) {
  CreditRequest request = BuildRequest(copy.tag, disk.queue().pool(), copy.size);
  request.is_copy = true;
  Enqueue(LinkDirection::kReceive, request,
          {.deadline = executor_.GetTime() + kMaxCreditWait,
           .done = [this, done = std::move(done)](std::optional<uint64_t> credit_id) mutable {
             done(CreditReply{credit_id.value_or(0), BuildNotice()});
           }});
}

void LinkScheduler::RecordPayload(ServedDisk& disk, const RequestTag& tag, uint64_t size) {
  if (size < kMinCreditSize || BypassesLink(tag)) return;
  const TimePoint now = executor_.GetTime();
  std::optional<Duration> latency;
  if (tag.send_time != TimePoint() && tag.send_time > now - kMaxLatencySample && tag.send_time < now + 1s)
    latency = std::max(now - tag.send_time, Duration());
  const LinkShare share = counters_.GetLinkShare(tag.job, disk.queue().pool());
  link_.UseQueue(LinkDirection::kReceive, now, [&](CreditQueue& queue) {
    if (!queue.Return(tag.credit_id)) queue.RecordTransfer(share, tag.note.client, size, latency);
  });
}

bool LinkScheduler::MustDelayCopy(GroupReplica& replica, uint64_t size) const {
  const GroupContext& group = *replica.context();
  if (size < kMinCreditSize || group.info.members.size() < 2 || !group.IsPrimary()) return false;
  return link_.IsLimited(LinkDirection::kSend) ||
         group.disk.peer_links[GetSecondary(replica)].NeedsCredit(executor_.GetTime());
}

void LinkScheduler::AcquireCopyCredit(ServedDisk& disk, GroupReplica& replica,
                                      const WriteCreditRequest& write, CreditCallback done) {
  if (replica.IsStale(write.target)) return done(0);
  if (waiting_payload_bytes_ >= kMaxWaitingPayloadBytes) return done(std::nullopt);
  waiting_payload_bytes_ += write.size;
  const std::pair key(write.tag.job, GetSecondary(replica));
  std::list<TimePoint>& times = copy_wait_times_[key];
  done = [this, key, size = write.size, position = times.insert(times.end(), executor_.GetTime()),
          done = std::move(done)](std::optional<uint64_t> credit_id) mutable {
    waiting_payload_bytes_ -= size;
    const auto entry = copy_wait_times_.find(key);
    entry->second.erase(position);
    if (entry->second.empty()) copy_wait_times_.erase(entry);
    done(credit_id);
  };
  const std::weak_ptr<GroupReplica> weak_replica = replica.weak_from_this();
  if (!link_.IsLimited(LinkDirection::kSend)) return RequestCopyCredit(weak_replica, write, std::move(done));
  // The secondary answers only after its disk, so the copy cannot hold credit of this link.
  CreditRequest request = BuildRequest(write.tag, disk.queue().pool(), write.size);
  request.is_returned = false;
  request.is_copy = true;
  Enqueue(LinkDirection::kSend, request,
          {.deadline = executor_.GetTime() + kMaxCreditWait / 2,
           .is_obsolete = std::bind_front(IsObsolete, weak_replica, write.target),
           .done = [this, weak_replica, write, done = std::move(done)](std::optional<uint64_t> turn) mutable {
             turn ? RequestCopyCredit(weak_replica, write, std::move(done)) : done(std::nullopt);
           }});
}

void LinkScheduler::RequestCopyCredit(const std::weak_ptr<GroupReplica>& weak_replica,
                                      const WriteCreditRequest& write, CreditCallback done) {
  if (IsObsolete(weak_replica, write.target)) return done(0);
  const std::shared_ptr<GroupReplica> replica = weak_replica.lock();
  const DiskId secondary = GetSecondary(*replica);
  if (!replica->context()->disk.peer_links[secondary].NeedsCredit(executor_.GetTime())) return done(0);
  const uint64_t id = AddWaiter({.deadline = TimePoint::max(),
                                 .is_obsolete = std::bind_front(IsObsolete, weak_replica, write.target),
                                 .done = std::move(done)});
  const Address& address = replica->context()->GetAddress(secondary);
  SendRequest(transport_, address, Lane::kData, CopyCreditRequest{secondary, write.tag, write.size}, Buffer(),
              kMaxCreditWait * 5 / 4,
              [this, id, weak_replica, secondary, address](const Result<WithPayload<CreditReply>>& reply) {
                // A secondary that does not answer is left to replication.
                if (!reply) return static_cast<void>(EndWaiter(id, 0));
                if (const auto self = weak_replica.lock(); self != nullptr && !self->context()->is_retired)
                  self->context()->disk.peer_links[secondary].RecordNotice(reply->body.link,
                                                                           executor_.GetTime());
                const uint64_t credit_id = reply->body.credit_id;
                if (!EndWaiter(id, credit_id == 0 ? std::nullopt : std::optional(credit_id)))
                  ReturnCredit(transport_, address, credit_id);
              });
}

std::optional<ServiceReceipt> LinkScheduler::DeferRead(const RequestTag& tag, uint64_t size) {
  if (size < kMinCreditSize || !link_.IsLimited(LinkDirection::kSend) || BypassesLink(tag))
    return std::nullopt;
  const TimePoint now = executor_.GetTime();
  const Duration lag = link_.UseQueue(LinkDirection::kSend, now, [&](const CreditQueue& queue) {
    return queue.GetLag(tag.job, ComputeStartTime(tag, now));
  });
  // A job with no waiting reply is not held up by the memory of the others.
  if (lag <= kMaxReadLag && (lag == 0s || waiting_payload_bytes_ < kMaxWaitingPayloadBytes))
    return std::nullopt;
  ServiceReceipt receipt = BuildDeferral(lag - kMaxReadLag / 2);
  receipt.link = BuildReadNotice(tag);
  return receipt;
}

bool LinkScheduler::TrySkipQueue(JobId job, PoolId pool, uint64_t size) {
  const TimePoint now = executor_.GetTime();
  if (link_.IsLimited(LinkDirection::kSend)) return false;
  const LinkShare share = counters_.GetLinkShare(job, pool);
  return link_.UseQueue(LinkDirection::kSend, now, [&](CreditQueue& queue) {
    if (!queue.MaySkipCredit(size) || (now >= next_sample_time_ && queue.HasRoom())) {
      next_sample_time_ = now + kSampleInterval;
      return false;
    }
    queue.RecordTransfer(share, ClientId(), size, std::nullopt);
    return true;
  });
}

void LinkScheduler::AcquireReplyCredit(const RequestTag& tag, PoolId pool, uint64_t size,
                                       CreditCallback done) {
  waiting_payload_bytes_ += size;
  Enqueue(LinkDirection::kSend, BuildRequest(tag, pool, size),
          {.deadline = executor_.GetTime() + 2 * kMaxReadLag,
           .done = [this, size, done = std::move(done)](std::optional<uint64_t> credit_id) mutable {
             waiting_payload_bytes_ -= size;
             done(credit_id);
           }});
}

// Credit that waited for the other link would leave its own idle, and measure the wrong queue. So it is given
// back, and has then only been a turn. Whichever link has the longer queue limits the payloads in transit.
Coroutine LinkScheduler::AcquireRepairCredit(RepairTransfer transfer, Callback<RepairCredit> done) {
  const TimePoint start_time = ComputeStartTime(transfer.tag, executor_.GetTime());
  transfer.tag.note.client = ClientId{MixBits(transfer.server.value) | 1};  // A slow receiver is told apart.
  const auto acquire_sender_credit = [&](auto resume) {
    AcquireSenderCredit(transfer, start_time, std::move(resume));
  };
  Result<uint64_t> sender_id = co_await AwaitCallback<uint64_t>(acquire_sender_credit);
  if (!sender_id) co_return done(ForwardError(sender_id));
  bool has_sender_credit = true;
  const auto release_sender_credit = [&] {
    has_sender_credit = false;
    link_.UseQueue(LinkDirection::kSend, executor_.GetTime(),
                   [&](CreditQueue& queue) { queue.Cancel(*sender_id); });
  };
  const Lifetime lifetime;
  const TimerId timer = executor_.ScheduleAfter(kMaxRepairHoldTime, lifetime.Guard(release_sender_credit));
  Result<uint64_t> receiver_id = co_await AwaitCallback<uint64_t>(
      [&](auto resume) { AcquireReceiverCredit(transfer, start_time, std::move(resume)); });
  if (has_sender_credit) executor_.CancelTimer(timer);
  if (!receiver_id) {
    release_sender_credit();
    co_return done(ForwardError(receiver_id));
  }
  if (has_sender_credit) co_return done(RepairCredit{*sender_id, *receiver_id});

  const auto release_receiver_credit = [&] {
    ReturnCredit(transport_, transfer.address, std::exchange(*receiver_id, 0));
  };
  executor_.ScheduleAfter(kMaxRepairHoldTime, lifetime.Guard(release_receiver_credit));
  sender_id = co_await AwaitCallback<uint64_t>(acquire_sender_credit);
  if (sender_id) co_return done(RepairCredit{*sender_id, *receiver_id});
  release_receiver_credit();
  done(ForwardError(sender_id));
}

void LinkScheduler::AcquireSenderCredit(const RepairTransfer& transfer, TimePoint start_time,
                                        Callback<uint64_t> done) {
  if (TrySkipQueue(transfer.tag.job, transfer.pool, transfer.size)) return done(0);
  CreditRequest request = BuildRequest(transfer.tag, transfer.pool, transfer.size);
  request.start_time = start_time;
  Enqueue(
      LinkDirection::kSend, request,
      {.deadline = transfer.deadline, .done = [done = std::move(done)](std::optional<uint64_t> id) mutable {
         done(id ? Result<uint64_t>(*id) : MakeError(ErrorCode::kUnavailable, "the link has no credit"));
       }});
}

Coroutine LinkScheduler::AcquireReceiverCredit(const RepairTransfer& transfer, TimePoint start_time,
                                               Callback<uint64_t> done) {
  CopyCreditRequest request{transfer.receiver, transfer.tag, static_cast<uint32_t>(transfer.size)};
  while (executor_.GetTime() < transfer.deadline) {
    request.tag.client_wait = executor_.GetTime() - start_time;
    const auto reply = co_await AwaitCallback<WithPayload<CreditReply>>([&](auto resume) {
      SendRequest(transport_, transfer.address, Lane::kData, request, Buffer(), kMaxCreditWait * 5 / 4,
                  std::move(resume));
    });
    if (!reply) co_return done(0);  // A receiver that does not answer is left to the repair.
    if (reply->body.credit_id != 0) co_return done(reply->body.credit_id);
  }
  done(MakeError(ErrorCode::kUnavailable, "the link of disk {} has no credit", transfer.receiver));
}

void LinkScheduler::RecordRepairPayload(uint64_t credit_id) {
  link_.UseQueue(LinkDirection::kReceive, executor_.GetTime(),
                 [credit_id](CreditQueue& queue) { queue.Return(credit_id); });
}

LinkNotice LinkScheduler::BuildNotice() const {
  return {.needs_credit = link_.IsLimited(LinkDirection::kReceive), .server_time = executor_.GetTime()};
}

LinkNotice LinkScheduler::BuildReadNotice(const RequestTag& tag) {
  LinkNotice notice = BuildNotice();
  if (!link_.IsLimited(LinkDirection::kSend) || BypassesLink(tag)) return notice;
  notice.reply_wait = link_.UseQueue(LinkDirection::kSend, notice.server_time, [&](const CreditQueue& queue) {
    return queue.PredictWait(tag.job, tag.note.client);
  });
  return notice;
}

ServiceReceipt LinkScheduler::BuildDeferral(Duration retry_delay) const {
  return {.is_admitted = false,
          .retry_delay = std::clamp(retry_delay, kMinRetryDelay, kMaxRetryDelay),
          .window_bytes = kDeferralWindowBytes,
          .link = BuildNotice()};
}

LinkLoad LinkScheduler::GetLoad() {
  const TimePoint now = executor_.GetTime();
  link_.UseQueue(LinkDirection::kSend, now, [](const CreditQueue&) {});  // Lifts an unused limit.
  return link_.UseQueue(LinkDirection::kReceive, now,
                        [](const CreditQueue& queue) { return queue.GetLoad(); });
}

}  // namespace fairfs
