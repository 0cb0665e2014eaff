#include "client/storage_client.h"

#include "common/backoff.h"
#include "protocol/chunk_messages.h"
#include "protocol/extent_messages.h"
#include "protocol/server_time.h"
#include "protocol/urgent_requests.h"
#include "scheduler/tuning.h"

namespace fairfs {
namespace {

// A healthy request may queue for 2 s, so this only recovers lost messages. Failures are detected by
// polling the cluster map while a request is older than kSlowRequestAge.
constexpr Duration kAttemptTimeout = 4s;
constexpr Duration kSlowRequestAge = 300ms;
constexpr Duration kMapPollInterval = 120ms;
constexpr Duration kMismatchPollInterval = 20ms;
// A range with very many extents can take longer than one attempt to read, so its timeout doubles.
constexpr uint32_t kMaxTimeoutExponent = 5;
// A write's timeout grows at most by the time that all writes in flight take at this rate.
constexpr uint64_t kMinWriteBytesPerSecond = 256 * kKiB;
constexpr Duration kMaxRetryDelay = 2s;
constexpr Duration kChannelLifetime = 10s;
// Reads avoid a disk for this long after it has reported that it is their job's bottleneck.
constexpr Duration kBottleneckLifetime = 2s;
constexpr Duration kReplyWaitLifetime = 500ms;
constexpr Duration kMaxReplyWait = 1min;
// A smaller difference is not worth a miss in the server's read-ahead.
constexpr Duration kMinReplyWaitDifference = 100ms;
constexpr uint64_t kInitialWindowBytes = 16 * kMiB;
// A disk defers a request at once, so after this time it has admitted those in flight. Its next reply may
// take over a second. Meanwhile a small window would hide the queued requests from its admission and its
// deadline.
constexpr Duration kWindowGrowthInterval = 40ms;
constexpr uint32_t kMaxCorruptionCount = 4;
constexpr Duration kLayoutCheckInterval = 1s;  // For a read of a group that is down.

// Returns true if the identical request may succeed later. After kIoError the disk goes offline, and the
// group continues without it.
bool IsTransient(ErrorCode code) {
  if (code == ErrorCode::kStaleGeneration || code == ErrorCode::kCapabilityExpired) return false;
  return code == ErrorCode::kIoError || ClassifyError(code) != ErrorClass::kPermanent;
}

bool IsStreamingUnit(uint32_t unit) { return unit != 0 && unit != kNoReadAhead; }

bool IsSmallRead(const StorageRequest& request) {
  return request.streaming_unit == 0 && request.length <= kMinStripeUnit;
}

// A group that is down cannot tell a reader that its data has migrated.
bool MayNeedNewerBase(const ClusterMap& map, const StorageRequest& request) {
  const GroupInfo* group = map.FindGroup(request.target.object.group);
  const auto is_up = [&](const GroupMember& member) { return map.disks[member.disk.value].is_up; };
  return request.kind == RequestKind::kRead && group != nullptr &&
         std::ranges::none_of(group->members, is_up) &&
         std::ranges::any_of(map.code_tables, &CodeSetTable::is_used);
}

}  // namespace

StorageClient::StorageClient(Executor& executor, Transport& transport, ClusterMapCache& map_cache,
                             LeaseClient& leases, ClientId client_id)
    : executor_(executor),
      transport_(transport),
      map_cache_(map_cache),
      leases_(leases),
      client_id_(client_id) {
  map_cache_.AddChangeHandler([this] { HandleMapChange(); });
}

uint64_t StorageClient::Submit(StorageRequest request, StorageCallback done) {
  auto owned = std::make_unique<PendingRequest>();
  PendingRequest& pending = *owned;
  const uint64_t id = pending.id = ++last_request_id_;
  pending.request = std::move(request);
  pending.done = std::move(done);
  if (pending.request.kind == RequestKind::kWrite) pending.checksums = std::make_shared<WriteChecksums>();
  if (pending.request.kind == RequestKind::kRead && pending.request.destination != nullptr)
    pending.destination = std::make_shared<ReadDestination>(pending.request.destination);
  requests_.emplace_hint(requests_.end(), pending.id, std::move(owned));
  pending.submit_time = executor_.GetTime();
  RouteRequest(pending);
  ScheduleCheck();
  return id;
}

void StorageClient::Cancel(uint64_t request_id) {
  PendingRequest* pending = FindRequest(request_id);
  if (pending == nullptr) return;
  pending->done = [](const StorageRequest&, const Result<StorageReply>&) {};
  CompleteRequest(*pending, StorageReply());
}

StorageClient::PendingRequest* StorageClient::FindRequest(uint64_t id) {
  const auto entry = requests_.find(id);
  return entry == requests_.end() ? nullptr : entry->second.get();
}

void StorageClient::RouteRequest(PendingRequest& pending) {
  WithdrawRequest(pending);
  StorageRequest& request = pending.request;
  if (request.kind == RequestKind::kChunkRead) return RouteChunkRead(pending);
  const GroupInfo* group = map_cache_.map().FindGroup(request.target.object.group);
  if (group == nullptr) {
    pending.last_failure = "the group is not in the cluster map";
    return map_cache_.FetchGroup(request.target.object.group);
  }
  const TimePoint now = executor_.GetTime();
  request.target.epoch = group->epoch;
  request.target.disk = group->members.front().disk;
  pending.may_redirect =
      !pending.needs_primary && !pending.avoided_disk && selector_.CanRedirect(*group, now);
  if (request.kind == RequestKind::kRead && !pending.needs_primary) {
    const ReadLocation location{request.target.object, request.offset,
                                IsStreamingUnit(request.streaming_unit)};
    request.target.disk = selector_.SelectReplica(*group, location, pending.avoided_disk, now);
  }
  AvoidBottleneck(pending, *group, now);
  AvoidSlowLink(pending, *group, now);
  pending.next_hop = ChooseNextHop(*group, request.target.disk);
  request.target.is_relayed = pending.next_hop != request.target.disk;
  if (request.kind == RequestKind::kDataEnd) return SendAttempt(pending, nullptr);
  EnqueueRequest(pending);
}

void StorageClient::RouteChunkRead(PendingRequest& pending) {
  ObjectTarget& target = pending.request.target;
  pending.next_hop = ChooseChunkHop(target.disk);
  target.is_relayed = pending.next_hop != target.disk;
  EnqueueRequest(pending);
}

void StorageClient::EnqueueRequest(PendingRequest& pending) {
  const StorageRequest& request = pending.request;
  const bool is_urgent = IsUrgentWrite(request.tag, request.kind == RequestKind::kWrite, request.length);
  const auto [entry, is_new] = channels_.try_emplace({request.tag.job, request.target.disk, is_urgent});
  Channel& channel = entry->second;
  if (is_new) channel.window_bytes = kInitialWindowBytes;
  channel.queue.insert(pending.id);
  pending.state = State::kQueued;
  pending.channel = &channel;
  DrainChannel(channel);
}

void StorageClient::AvoidBottleneck(PendingRequest& pending, const GroupInfo& group, TimePoint now) {
  StorageRequest& request = pending.request;
  pending.may_divert = false;
  // ReplicaSelector already sends a small read to the replica with the shorter wait.
  if (request.kind != RequestKind::kRead || IsSmallRead(request) || pending.needs_primary ||
      pending.failure_count != 0 || !selector_.CanRedirect(group, now))
    return;
  const auto other = std::ranges::find_if(group.members, [&](const GroupMember& member) {
    return member.is_synced && member.disk != request.target.disk;
  });
  if (other == group.members.end()) return;
  const auto is_bottleneck = [&](DiskId disk) {
    const auto entry = channels_.find(std::tuple(request.tag.job, disk, false));
    return entry != channels_.end() && now < entry->second.bottleneck_end_time;
  };
  const bool is_target_bottleneck = is_bottleneck(request.target.disk);
  if (is_target_bottleneck == is_bottleneck(other->disk)) {
    pending.may_divert = !is_target_bottleneck;
    return;
  }
  if (is_target_bottleneck) request.target.disk = other->disk;
  pending.may_redirect = false;
}

Duration StorageClient::GetReplyWait(DiskId disk) {
  const ServerLinkState& state = GetLinkState(disk);
  return executor_.GetTime() - state.reply_wait_time < kReplyWaitLifetime + state.reply_wait
             ? state.reply_wait
             : Duration();
}

void StorageClient::AvoidSlowLink(PendingRequest& pending, const GroupInfo& group, TimePoint now) {
  StorageRequest& request = pending.request;
  pending.max_reply_wait.reset();
  if (request.kind != RequestKind::kRead || request.length < kMinCreditSize || pending.needs_primary ||
      pending.failure_count != 0 || pending.unanswered_count != 0 || !selector_.CanRedirect(group, now))
    return;
  const auto other = std::ranges::find_if(group.members, [&](const GroupMember& member) {
    return member.is_synced && member.disk != request.target.disk;
  });
  if (other == group.members.end()) return;
  const auto get_max_wait = [&](DiskId alternative) {
    return GetReplyWait(alternative) * 5 / 4 + kMinReplyWaitDifference;
  };
  DiskId alternative = other->disk;
  if (GetReplyWait(request.target.disk) > get_max_wait(alternative)) {
    std::swap(request.target.disk, alternative);
    pending.may_redirect = pending.may_divert = false;
  }
  pending.max_reply_wait = get_max_wait(alternative);
}

void StorageClient::RecordBottleneck(Channel& channel) {
  const TimePoint now = executor_.GetTime();
  if (std::exchange(channel.bottleneck_end_time, now + kBottleneckLifetime) > now) return;
  for (const uint64_t id : std::vector(channel.queue.begin(), channel.queue.end())) {
    PendingRequest& pending = *requests_.at(id);
    if (pending.state == State::kQueued && pending.may_divert) RouteRequest(pending);
  }
}

bool StorageClient::IsReachable(DiskId disk) {
  if (!prober_.IsUnreachable(GetAddress(disk))) return true;
  prober_.ProbeShard(GetAddress(disk));  // Detects the end of the partition.
  return false;
}

DiskId StorageClient::ChooseNextHop(const GroupInfo& group, DiskId target) {
  if (IsReachable(target)) return target;
  for (const GroupMember& member : group.members) {
    if (IsReachable(member.disk)) return member.disk;
  }
  return target;
}

DiskId StorageClient::ChooseChunkHop(DiskId target) {
  const std::vector<DiskInfo>& disks = map_cache_.map().disks;
  if (IsReachable(target)) return target;
  // The unreachable disks of one server spread over the relays.
  for (size_t distance = 0; distance < disks.size(); ++distance) {
    const DiskInfo& disk = disks[(MixBits(target.value) % disks.size() + distance) % disks.size()];
    if (disk.is_up && IsReachable(disk.id)) return disk.id;
  }
  return target;
}

void StorageClient::WithdrawRequest(PendingRequest& pending) {
  if (pending.state == State::kQueued) pending.channel->queue.erase(pending.id);
  if (pending.state == State::kInFlight && pending.request.kind == RequestKind::kWrite) {
    transport_.DetachPayloads();
  }
  if (pending.retry_timer != 0) executor_.CancelTimer(std::exchange(pending.retry_timer, 0));
  pending.state = State::kBackingOff;
}

void StorageClient::DrainChannel(Channel& channel) {
  while (!channel.is_paused && !channel.queue.empty()) {
    PendingRequest& pending = *requests_.at(*channel.queue.begin());
    const uint64_t in_flight_bytes = channel.in_flight_bytes + pending.request.length;
    if (channel.in_flight_bytes != 0 &&
        in_flight_bytes > std::min(channel.window_bytes, channel.delivery_window_bytes))
      return;
    channel.queue.erase(channel.queue.begin());
    channel.in_flight_bytes = in_flight_bytes;
    channel.use_time = executor_.GetTime();
    NeedsCredit(pending) ? RequestCredit(pending, channel) : SendAttempt(pending, &channel);
  }
}

bool StorageClient::NeedsCredit(const PendingRequest& pending) {
  const StorageRequest& request = pending.request;
  return request.kind == RequestKind::kWrite && request.length >= kMinCreditSize &&
         !request.target.is_relayed &&
         GetLinkState(request.target.disk).link.NeedsCredit(executor_.GetTime());
}

void StorageClient::RequestCredit(PendingRequest& pending, Channel& channel) {
  const StorageRequest& request = pending.request;
  pending.state = State::kAwaitingCredit;
  WriteCreditRequest message{request.target, request.tag, request.length};
  message.tag.client_wait = executor_.GetTime() - request.operation_start_time;
  message.tag.note = request.source->notes.BuildNote(GetDiskPool(map_cache_.map(), request.target.disk),
                                                     executor_.GetTime());
  SendRequest(transport_, GetAddress(request.target.disk), Lane::kData, message, Buffer(), kAttemptTimeout,
              [this, &channel, id = pending.id, number = ++pending.credit_request_count,
               disk = request.target.disk, length = request.length](Result<WithPayload<CreditReply>> reply) {
                if (reply) {
                  selector_.RecordReply(disk, executor_.GetTime());
                  GetLinkState(disk).link.RecordNotice(reply->body.link, executor_.GetTime());
                }
                PendingRequest* waiting = FindRequest(id);
                if (waiting != nullptr && waiting->state == State::kAwaitingCredit &&
                    waiting->credit_request_count == number) {
                  HandleCreditReply(*waiting, channel, std::move(reply));
                } else {
                  if (reply) ReturnCredit(transport_, GetAddress(disk), reply->body.credit_id);
                  channel.in_flight_bytes -= length;
                }
                DrainChannel(channel);
              });
}

void StorageClient::HandleCreditReply(PendingRequest& pending, Channel& channel,
                                      Result<WithPayload<CreditReply>> reply) {
  if (reply && reply->body.deferral) {
    channel.in_flight_bytes -= pending.request.length;
    channel.window_bytes = reply->body.deferral->window_bytes;
    return HandleDeferral(pending, channel, reply->body.deferral->retry_delay);
  }
  if (reply && reply->body.credit_id == 0) {
    pending.last_failure = "the job waits for its share of the server's link";
    return RequestCredit(pending, channel);
  }
  if (reply) return SendAttempt(pending, &channel, reply->body.credit_id);
  // Only the write itself can learn what has become of its earlier attempts.
  if (reply.error().code != ErrorCode::kStaleGeneration || pending.MayHaveTakenEffect())
    return SendAttempt(pending, &channel);
  channel.in_flight_bytes -= pending.request.length;
  CompleteRequest(pending, ForwardError(reply));
}

void StorageClient::SendAttempt(PendingRequest& pending, Channel* channel, uint64_t credit_id) {
  StorageRequest& request = pending.request;
  request.tag.credit_id = credit_id;
  // Read before every check, so that a pause after one counts towards the age of a write.
  pending.send_time = executor_.GetTime();
  // The disks may have forgotten an old write, and would apply it again. CheckRequests ends the request.
  if (HasExpired(pending, pending.send_time)) {
    if (channel != nullptr) channel->in_flight_bytes -= request.length;
    return ScheduleRetry(pending);
  }
  pending.state = State::kInFlight;
  if (!pending.MayHaveTakenEffect()) request.write.start_time = pending.send_time;
  ++pending.unanswered_count;
  if (std::exchange(request.write.epoch, request.target.epoch) != request.target.epoch)
    request.write.open_attempt_count = 0;
  ++request.write.open_attempt_count;
  const DiskId disk = request.target.disk;
  const Attempt attempt{pending.id,
                        ++pending.attempt_count,
                        request.length,
                        request.kind,
                        disk,
                        channel,
                        pending.send_time,
                        request.target.epoch,
                        channel != nullptr ? channel->delivered_bytes : 0};
  const Address& address = GetAddress(pending.next_hop);
  if (request.kind == RequestKind::kDataEnd) {
    return SendRequest(transport_, address, DataEndRequest{request.target}, kAttemptTimeout,
                       [this, attempt](Result<DataEndReply> reply) {
                         if (!reply) return HandleAttemptResult(attempt, ForwardError(reply));
                         HandleAttemptResult(
                             attempt,
                             AttemptReply{.reply = {.data_end = reply->data_end,
                                                    .next_version = reply->next_version,
                                                    .settled_prefix = reply->settled_prefix,
                                                    .pending_append_end = reply->pending_append_end}});
                       });
  }
  request.tag.client_wait = pending.send_time - request.operation_start_time;
  request.tag.note =
      request.source->notes.BuildNote(GetDiskPool(map_cache_.map(), attempt.disk), pending.send_time);
  if (request.kind == RequestKind::kRead) return SendRead(address, pending, attempt);
  if (request.kind == RequestKind::kChunkRead) return SendChunkRead(address, pending, attempt);
  if (request.source->may_write && !request.source->may_write(request.ignores_lost_locks)) {
    return executor_.Post([this, attempt] {
      HandleAttemptResult(attempt, MakeError(ErrorCode::kCapabilityExpired, "the session may have expired"));
    });
  }
  SendWrite(address, pending, attempt);
}

void StorageClient::SendRead(const Address& address, const PendingRequest& pending, Attempt attempt) {
  const StorageRequest& request = pending.request;
  selector_.RecordReadStart(attempt.disk);
  const ReadRequest message{
      request.target,         request.tag,          request.offset,     request.length,
      request.streaming_unit, pending.may_redirect, pending.may_divert, pending.max_reply_wait};
  const Lane lane = request.length < kMinStripeUnit ? Lane::kControl : Lane::kData;
  const auto inspection = std::make_shared<ReadInspection>();
  HedgingPolicy& policy = GetHedgingPolicy(request);
  transport_.CallWithHooks(
      address, lane, {ReadRequest::kType, Encode(message)}, kAttemptTimeout * (1 << pending.timeout_exponent),
      CreateReadHooks({request.offset, request.offset + request.length}, pending.destination, inspection),
      DecodeReplyFor<ReadRequest>([this, attempt, inspection, &policy,
                                   read = policy.StartRead(attempt.length, attempt.send_time)](
                                      Result<WithPayload<ReadReply>> reply) {
        selector_.RecordReadEnd(attempt.disk);
        const bool has_data = reply && (inspection->is_copied || !reply->payload.empty());
        policy.FinishRead(read, has_data ? std::optional(GetServerTime(reply->body.receipt)) : std::nullopt,
                          executor_.GetTime());
        if (!reply) return HandleAttemptResult(attempt, ForwardError(reply));
        StorageReply data{.valid_length = reply->body.valid_length,
                          .hole_end = reply->body.hole_end,
                          .payload = std::move(reply->payload),
                          .is_copied = inspection->is_copied,
                          .unwritten_ranges = std::move(reply->body.unwritten_ranges),
                          .has_ignored_data = reply->body.has_ignored_data};
        HandleAttemptResult(attempt, AttemptReply{reply->body.receipt, std::move(data), inspection->is_intact,
                                                  reply->body.is_redirected});
      }));
}

void StorageClient::SendChunkRead(const Address& address, const PendingRequest& pending, Attempt attempt) {
  const StorageRequest& request = pending.request;
  const ObjectTarget& target = request.target;
  const ReadChunkRequest message{
      target.disk,    request.chunk,  target.object.file, target.capability,        request.tag,
      request.offset, request.length, target.is_relayed,  /*accepts_damage=*/false, request.base_grant};
  const Lane lane = request.length < kMinStripeUnit ? Lane::kControl : Lane::kData;
  const auto inspection = std::make_shared<ReadInspection>();
  HedgingPolicy& policy = GetHedgingPolicy(request);
  transport_.CallWithHooks(
      address, lane, {ReadChunkRequest::kType, Encode(message)},
      kAttemptTimeout * (1 << pending.timeout_exponent), CreateChunkReadHooks(request.length, inspection),
      DecodeReplyFor<ReadChunkRequest>([this, attempt, inspection, &policy,
                                        read = policy.StartRead(attempt.length, attempt.send_time)](
                                           Result<WithPayload<ReadChunkReply>> reply) {
        const bool has_data = reply && reply->body.receipt.is_admitted;
        policy.FinishRead(read, has_data ? std::optional(GetServerTime(reply->body.receipt)) : std::nullopt,
                          executor_.GetTime());
        if (!reply) return HandleAttemptResult(attempt, ForwardError(reply));
        if (has_data && !inspection->is_intact) {
          return HandleAttemptResult(attempt,
                                     MakeError(ErrorCode::kUnavailable, "a piece was damaged in transit"));
        }
        HandleAttemptResult(attempt,
                            AttemptReply{reply->body.receipt, {.payload = std::move(reply->payload)}});
      }));
}

void StorageClient::SendWrite(const Address& address, const PendingRequest& pending, Attempt attempt) {
  const StorageRequest& request = pending.request;
  const RequestId id{client_id_, request.write.sequence, write_sequences_.completed_below()};
  WriteRequest message{request.target,
                       request.tag,
                       id,
                       request.offset,
                       /*checksums=*/{},
                       request.version_limit,
                       request.settled_prefix,
                       shard_clocks_[attempt.disk].GetLowerBound(attempt.send_time),
                       leader_clock_.GetLowerBound(attempt.send_time)};
  message.preceding_bytes = request.preceding_bytes;
  message.tag.send_time = GetLinkState(attempt.disk).link.EstimateTime(attempt.send_time);
  if (request.get_max_age) {
    message.max_age = request.get_max_age();
    message.is_withdrawn = !message.max_age;
  }
  write_bytes_in_flight_ += attempt.length;
  const Duration timeout = std::min<Duration>(
      kAttemptTimeout * (1 << write_timeout_exponent_),
      kAttemptTimeout + 1s * static_cast<int64_t>(write_bytes_in_flight_ / kMinWriteBytesPerSecond));
  transport_.CallWithHooks(
      address, Lane::kData, {.type = WriteRequest::kType, .payload = request.payload}, timeout,
      CreateWriteHooks(std::move(message), pending.checksums),
      DecodeReplyFor<WriteRequest>(
          [this, attempt, next_hop = pending.next_hop](Result<WithPayload<WriteReply>> reply) {
            write_bytes_in_flight_ -= attempt.length;
            if (reply || !prober_.HasFailedProbe(GetAddress(next_hop)))
              AdaptWriteTimeout(executor_.GetTime() - attempt.send_time);
            if (!reply) return HandleAttemptResult(attempt, ForwardError(reply));
            shard_clocks_[attempt.disk] = {reply->body.server_time, executor_.GetTime()};
            if (reply->body.receipt.is_admitted)
              leases_.RecordWriterStamp(attempt.send_time, reply->body.stamp);
            HandleAttemptResult(attempt, AttemptReply{reply->body.receipt,
                                                      {.data_end = reply->body.data_end,
                                                       .may_have_moved = reply->body.may_have_moved}});
          }));
}

// An attempt's time includes its wait for the link. If that is too short, each request is sent just before
// its timeout, and no reply is in time.
void StorageClient::AdaptWriteTimeout(Duration latency) {
  const TimePoint now = executor_.GetTime();
  const Duration timeout = kAttemptTimeout * (1 << write_timeout_exponent_);
  if (latency >= timeout / 4) slow_write_time_ = now;
  if (latency >= timeout * 3 / 4 && write_timeout_exponent_ < kMaxTimeoutExponent) {
    ++write_timeout_exponent_;
  } else if (write_timeout_exponent_ != 0 && now - slow_write_time_ >= timeout) {
    --write_timeout_exponent_;
    slow_write_time_ = now;
  }
}

// The reply of an attempt that has timed out still uses the link, so repeating all of them would fill the
// link with replies that are discarded.
void StorageClient::AdaptDeliveryWindow(Channel& channel, const Attempt& attempt, bool is_delivered) {
  const Duration latency = executor_.GetTime() - attempt.send_time;
  // A write that has timed out is not sent, and its timeout grows, but the server refuses an old one.
  const Duration max_latency = attempt.kind == RequestKind::kWrite ? kMaxWriteAge : kAttemptTimeout;
  const Duration target_latency = max_latency / 2;
  if (is_delivered) channel.delivered_bytes += attempt.length;
  if (latency >= max_latency * 3 / 4) {
    const double bytes_per_second =
        static_cast<double>(channel.delivered_bytes - attempt.delivered_bytes) / ConvertToSeconds(latency);
    channel.delivery_window_bytes = std::max<uint64_t>(
        static_cast<uint64_t>(bytes_per_second * ConvertToSeconds(target_latency)), kMaxStripeUnit);
  } else if (is_delivered && latency < target_latency && channel.delivery_window_bytes != UINT64_MAX) {
    channel.delivery_window_bytes += attempt.length;
  }
}

void StorageClient::RecordLinkNotice(const Attempt& attempt, const LinkNotice& notice) {
  if (notice.server_time == TimePoint()) return;
  ReturnCredit(transport_, GetAddress(attempt.disk), notice.credit_id);
  ServerLinkState& state = GetLinkState(attempt.disk);
  if (attempt.kind == RequestKind::kWrite) return state.link.RecordNotice(notice, executor_.GetTime());
  state.reply_wait = std::clamp<Duration>(notice.reply_wait, 0s, kMaxReplyWait);
  state.reply_wait_time = executor_.GetTime();
}

void StorageClient::HandleAttemptResult(const Attempt& attempt, Result<AttemptReply> result) {
  Channel* channel = attempt.channel;
  if (result) {
    selector_.RecordReply(attempt.disk, executor_.GetTime());
    RecordLinkNotice(attempt, result->receipt.link);
  }
  if (channel != nullptr) {
    channel->in_flight_bytes -= attempt.length;
    AdaptDeliveryWindow(*channel, attempt, result && result->receipt.is_admitted && !result->is_redirected);
    // Only a deferral lowers the window. Otherwise a moment's low allowance would hold requests in this
    // client, where they do not age, until the disk's next reply.
    if (result && (!result->receipt.is_admitted || result->receipt.window_bytes > channel->window_bytes)) {
      channel->window_bytes = result->receipt.window_bytes;
    }
    if (result && result->receipt.is_bottleneck) RecordBottleneck(*channel);
  }
  if (PendingRequest* pending = FindRequest(attempt.request_id)) {
    --pending->unanswered_count;
    const bool is_current = pending->state == State::kInFlight && attempt.number == pending->attempt_count;
    if (is_current) pending->state = State::kBackingOff;
    if (!result && attempt.kind == RequestKind::kWrite &&
        (result.error().code == ErrorCode::kOutcomeUnknown || result.error().code == ErrorCode::kIoError)) {
      pending->request.write.may_have_taken_effect = true;
    } else if (attempt.epoch == pending->request.write.epoch) {
      --pending->request.write.open_attempt_count;
    }
    if (result && result->is_redirected) {
      if (is_current)
        HandleRedirect(*pending, result->receipt.is_bottleneck || result->receipt.link.reply_wait != 0s);
    } else if (result && result->receipt.is_admitted) {
      HandleSuccess(*pending, attempt, std::move(*result));
    } else if (is_current && result) {
      HandleDeferral(*pending, *channel, result->receipt.retry_delay);
    } else if (is_current) {
      HandleFailure(*pending, std::move(result.error()));
    }
  }
  if (channel != nullptr) DrainChannel(*channel);
}

void StorageClient::HandleDeferral(PendingRequest& pending, Channel& channel, Duration retry_delay) {
  pending.last_failure = "the job has more in flight than its share";
  pending.state = State::kQueued;
  pending.channel = &channel;
  channel.queue.insert(pending.id);
  if (std::exchange(channel.is_paused, true)) return;
  executor_.ScheduleAfter(std::clamp<Duration>(retry_delay, 1ms, kMaxRetryDelay), [this, &channel] {
    channel.is_paused = false;
    DrainChannel(channel);
  });
}

void StorageClient::HandleRedirect(PendingRequest& pending, bool is_bottleneck) {
  if (!is_bottleneck) {
    const ObjectTarget& target = pending.request.target;
    if (IsStreamingUnit(pending.request.streaming_unit)) selector_.RecordRedirect(target.object, target.disk);
    pending.avoided_disk = target.disk;
  }
  ++pending.redirect_count;
  RouteRequest(pending);
}

void StorageClient::HandleSuccess(PendingRequest& pending, const Attempt& attempt, AttemptReply result) {
  const StorageRequest& request = pending.request;
  if (request.kind == RequestKind::kRead) {
    if (!result.is_intact) {
      if (pending.state != State::kBackingOff) return;
      return HandleFailure(pending, {ErrorCode::kUnavailable,
                                     fmt::format("data at offset {} of file {} was damaged in transit",
                                                 request.offset, request.target.object.file)});
    }
    selector_.RecordReadReceipt(attempt.disk, result.receipt, executor_.GetTime());
  }
  TimePoint min_time = TimePoint::min();
  if (request.source != nullptr) {
    if (request.source->pacer.RecordRequest(executor_.GetTime() - pending.submit_time) &&
        request.may_be_paced) {
      const Duration min_latency = std::clamp<Duration>(result.receipt.min_latency, 0s, kMaxMinLatency);
      min_time = request.operation_start_time + min_latency;
      // The delay must not make the operation miss its deadline.
      if (min_time + kDeadlineCheckInterval >= request.deadline.time) min_time = TimePoint::min();
    }
    request.source->RecordReceipt(GetDiskPool(map_cache_.map(), attempt.disk), result.receipt,
                                  request.tag.client_wait);
    request.source->transit_time = executor_.GetTime() - attempt.send_time - GetServerTime(result.receipt);
    request.source->statistics.retry_count += pending.attempt_count - pending.redirect_count - 1;
  }
  CompleteRequest(pending, std::move(result.reply), min_time);
}

void StorageClient::HandleFailure(PendingRequest& pending, Error error) {
  const ErrorCode code = error.code;
  const bool is_read = pending.request.kind == RequestKind::kRead;
  if (code == ErrorCode::kUsePrimary && is_read && !pending.needs_primary) {
    pending.needs_primary = true;
    return RouteRequest(pending);
  }
  if (pending.request.kind == RequestKind::kChunkRead && code != ErrorCode::kOutcomeUnknown) {
    if (code == ErrorCode::kUnavailable) {
      selector_.RecordFailure(pending.request.target.disk, executor_.GetTime());
      prober_.ProbeShard(GetAddress(pending.next_hop));
      map_cache_.Poll(pending.request.target.object.group, kMapPollInterval);
    }
    return CompleteRequest(pending, tl::unexpected(std::move(error)));
  }
  const bool is_retried =
      code == ErrorCode::kCorrupt ? ++pending.corruption_count < kMaxCorruptionCount : IsTransient(code);
  if (!is_retried) return CompleteRequest(pending, tl::unexpected(std::move(error)));

  if (const RequestSource* source = pending.request.source; code == ErrorCode::kUnavailable &&
                                                            pending.request.kind == RequestKind::kWrite &&
                                                            source->request_write_access) {
    source->request_write_access();
  }
  if (code == ErrorCode::kOutcomeUnknown) {
    selector_.RecordFailure(pending.request.target.disk, executor_.GetTime());
    if (executor_.GetTime() - pending.send_time >= kAttemptTimeout &&
        !prober_.HasFailedProbe(GetAddress(pending.next_hop))) {
      pending.timeout_exponent = std::min(pending.timeout_exponent + 1, kMaxTimeoutExponent);
    }
  }
  map_cache_.Poll(pending.request.target.object.group,
                  code == ErrorCode::kEpochMismatch && pending.failure_count < 4 ? kMismatchPollInterval
                                                                                 : kMapPollInterval);
  pending.last_failure = std::move(error.message);
  pending.avoided_disk = pending.request.target.disk;
  pending.needs_primary = false;
  ScheduleRetry(pending);
}

void StorageClient::ScheduleRetry(PendingRequest& pending) {
  WithdrawRequest(pending);
  pending.retry_timer =
      executor_.ScheduleAfter(ComputeBackoff(executor_, pending.failure_count++), [this, &pending] {
        pending.retry_timer = 0;
        RouteRequest(pending);
      });
}

bool StorageClient::HasExpired(const PendingRequest& pending, TimePoint now) {
  const StorageRequest& request = pending.request;
  return request.deadline.HasPassed(now) ||
         (pending.MayHaveTakenEffect() && now - request.write.start_time >= kMaxRetryAge);
}

void StorageClient::CompleteRequest(PendingRequest& pending, Result<StorageReply> result,
                                    TimePoint min_time) {
  Channel* blocked_channel = pending.state == State::kQueued ? pending.channel : nullptr;
  WithdrawRequest(pending);
  if (pending.destination) pending.destination->Revoke();
  pending.request.write.may_have_taken_effect = pending.MayHaveTakenEffect();
  auto node = requests_.extract(pending.id);
  if (blocked_channel != nullptr) DrainChannel(*blocked_channel);
  DeliverResult(std::move(node.mapped()), std::move(result), min_time);
}

void StorageClient::DeliverResult(std::unique_ptr<PendingRequest> pending, Result<StorageReply> result,
                                  TimePoint min_time) {
  const TimePoint now = executor_.GetTime();
  const Deadline& deadline = pending->request.deadline;
  if (min_time <= now || deadline.IsCancelled()) return pending->done(pending->request, std::move(result));
  const TimePoint check_time =
      deadline.cancellation ? std::min(min_time, now + kDeadlineCheckInterval) : min_time;
  executor_.ScheduleAt(check_time,
                       [this, pending = std::move(pending), result = std::move(result), min_time]() mutable {
                         DeliverResult(std::move(pending), std::move(result), min_time);
                       });
}

void StorageClient::HandleMapChange() {
  for (const auto& [id, pending] : requests_) {
    if (pending->request.kind == RequestKind::kChunkRead) continue;
    const ObjectTarget& target = pending->request.target;
    const GroupInfo* group = map_cache_.map().FindGroup(target.object.group);
    if (group == nullptr || group->epoch == target.epoch) continue;
    pending->failure_count = 0;
    pending->avoided_disk.reset();
    RouteRequest(*pending);
  }
}

void StorageClient::ScheduleCheck() {
  if (is_check_scheduled_ || requests_.empty()) return;
  is_check_scheduled_ = true;
  executor_.ScheduleAfter(kDeadlineCheckInterval, [this] { CheckRequests(); });
}

void StorageClient::CheckRequests() {
  const TimePoint now = executor_.GetTime();
  if (!requests_.empty() && now - requests_.begin()->second->submit_time >= kSlowRequestAge) {
    map_cache_.Poll(requests_.begin()->second->request.target.object.group, kMapPollInterval);
  }
  std::vector<uint64_t> expired_ids;
  std::vector<uint64_t> unreachable_ids;
  std::vector<Channel*> blocked_channels;
  for (const auto& [id, pending] : requests_) {
    if (HasExpired(*pending, now)) {
      expired_ids.push_back(id);
      continue;
    }
    if (now - pending->submit_time >= kLayoutCheckInterval &&
        MayNeedNewerBase(map_cache_.map(), pending->request))
      unreachable_ids.push_back(id);
    if (Channel* channel = pending->channel; pending->state == State::kQueued && !channel->is_paused &&
                                             *channel->queue.begin() == id &&
                                             now - channel->use_time >= kWindowGrowthInterval) {
      const uint64_t bytes = 2 * channel->in_flight_bytes + pending->request.length;
      channel->window_bytes = std::max(channel->window_bytes, std::min(bytes, kInitialWindowBytes));
      blocked_channels.push_back(channel);
    }
    if (pending->state == State::kInFlight && pending->request.kind == RequestKind::kRead)
      HedgeIfLate(*pending, now);
    if (now - pending->submit_time >= kSlowRequestAge) RelayIfUnreachable(*pending, now);
  }
  for (Channel* channel : blocked_channels) DrainChannel(*channel);
  for (const uint64_t id : expired_ids) {
    if (!requests_.contains(id)) continue;  // An earlier callback has cancelled it.
    PendingRequest& pending = *requests_.at(id);
    const StorageRequest& request = pending.request;
    const std::string cause = fmt::format(
        "{} on disk {}: {}",
        request.kind == RequestKind::kChunkRead ? FormatChunkId(request.chunk)
                                                : fmt::format("group {}", request.target.object.group),
        request.target.disk, pending.last_failure.empty() ? "no reply" : pending.last_failure);
    CompleteRequest(pending, request.deadline.MakeExpiryError(pending.MayHaveTakenEffect(), cause));
  }
  for (const uint64_t id : unreachable_ids) {
    if (PendingRequest* pending = FindRequest(id))
      CompleteRequest(*pending, MakeError(ErrorCode::kStaleGeneration, "every member of the group is down"));
  }
  if (now - purge_time_ >= kChannelLifetime) {
    purge_time_ = now;
    absl::erase_if(channels_, [now](const auto& entry) {
      const Channel& channel = entry.second;
      return channel.in_flight_bytes == 0 && channel.queue.empty() && !channel.is_paused &&
             now - channel.use_time >= kChannelLifetime;
    });
  }
  is_check_scheduled_ = false;
  ScheduleCheck();
}

HedgingPolicy& StorageClient::GetHedgingPolicy(const StorageRequest& request) {
  if (request.kind == RequestKind::kChunkRead)
    return IsSmallRead(request) ? small_chunk_hedging_ : bulk_chunk_hedging_;
  return IsSmallRead(request) ? small_read_hedging_ : bulk_read_hedging_;
}

void StorageClient::HedgeIfLate(PendingRequest& pending, TimePoint now) {
  const DiskId disk = pending.request.target.disk;
  // After this time, the secondary knows that the write which made it refuse the read has committed.
  constexpr Duration kCommitNoticeDelay = 500ms;
  if ((pending.needs_primary && now - pending.send_time < kCommitNoticeDelay) ||
      pending.unanswered_count > (pending.needs_primary ? 2 : 1) ||  // A referral can follow a hedge.
      map_cache_.map().FindGroup(pending.request.target.object.group)->CountSyncedMembers() < 2) {
    return;
  }
  // A hedge would only add to a full link, and would send later reads there too.
  for (const GroupMember& member : map_cache_.map().FindGroup(pending.request.target.object.group)->members) {
    if (!IsSmallRead(pending.request) &&
        now - pending.send_time < std::min(4 * GetReplyWait(member.disk), HedgingPolicy::kMaxDelay))
      return;
  }
  // While a disk answers other requests, a read may be waiting for its job's share, as it would on the other.
  // But no reply waits this long for its turn on a link, and the answers may be mere refusals.
  const bool is_in_transit = GetReplyWait(disk) != 0s && now - pending.send_time >= HedgingPolicy::kMaxDelay;
  const Duration silence =
      now - (is_in_transit ? pending.send_time : std::max(pending.send_time, selector_.GetReplyTime(disk)));
  if (!GetHedgingPolicy(pending.request).TryHedge({silence, pending.request.tag.client_wait}, now)) return;
  selector_.RecordFailure(disk, now);
  pending.needs_primary = false;
  pending.avoided_disk = disk;
  ++pending.redirect_count;
  RouteRequest(pending);
}

bool StorageClient::ShouldHedge(uint64_t request_id, size_t extra_read_count) {
  const PendingRequest* pending = FindRequest(request_id);
  if (pending == nullptr) return false;
  const TimePoint now = executor_.GetTime();
  const DiskId disk = pending->request.target.disk;
  const bool is_suspect = selector_.IsSuspect(disk, now);
  if (!is_suspect && pending->state != State::kInFlight) return false;
  const TimePoint start_time = is_suspect ? pending->submit_time : pending->send_time;
  const HedgingPolicy::LateRead read{now - std::max(start_time, selector_.GetReplyTime(disk)),
                                     pending->request.tag.client_wait, extra_read_count, is_suspect};
  if (!GetHedgingPolicy(pending->request).TryHedge(read, now)) return false;
  if (!is_suspect) selector_.RecordFailure(disk, now);
  return true;
}

void StorageClient::RelayIfUnreachable(PendingRequest& pending, TimePoint now) {
  const DiskId disk = pending.request.target.disk;
  const GroupInfo* group = map_cache_.map().FindGroup(pending.request.target.object.group);
  const bool is_chunk_read = pending.request.kind == RequestKind::kChunkRead;
  if ((group == nullptr && !is_chunk_read) || now - selector_.GetReplyTime(disk) < kSlowRequestAge) return;
  prober_.ProbeShard(GetAddress(pending.next_hop));
  if (pending.state != State::kBackingOff &&
      (is_chunk_read ? ChooseChunkHop(disk) : ChooseNextHop(*group, disk)) != pending.next_hop)
    RouteRequest(pending);
}

}  // namespace fairfs
