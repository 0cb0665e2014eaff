// Delivers requests to replica groups and to the disks of chunks, through back-pressure and failures.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "client/attempt_payloads.h"
#include "client/cluster_map_cache.h"
#include "client/hedging_policy.h"
#include "client/lease_client.h"
#include "client/replica_selector.h"
#include "client/request_pacer.h"
#include "client/shard_prober.h"
#include "protocol/base_grant.h"
#include "protocol/link_messages.h"
#include "scheduler/note_tracker.h"

namespace fairfs {

// The scheduling state and statistics of one file handle.
struct RequestSource {
  NoteTracker notes;
  RequestPacer pacer;
  FileStatistics statistics;
  // Asked before each attempt of a write, which fails with kCapabilityExpired if this returns false.
  std::function<bool(bool ignores_lost_locks)> may_write;
  // Runs after kUnavailable for a write, because the cause may be a fence. See FencedWriter.
  std::function<void()> request_write_access;
  Duration transit_time{};  // Of the last successful attempt: its latency, less its time in the server.

  void RecordReceipt(PoolId pool, const ServiceReceipt& receipt, Duration client_wait) {
    notes.RecordReceipt(pool, receipt);
    ++statistics.request_count;
    statistics.client_wait += client_wait;
    statistics.queue_time += receipt.queue_time;
    statistics.disk_time += receipt.disk_time;
  }
};

// Survives the retries of one write.
struct WriteIdentity {
  uint64_t sequence = 0;
  TimePoint start_time;  // Of the first attempt that may have taken effect.
  bool may_have_taken_effect = false;
  Epoch epoch;                      // Of the last attempt.
  uint32_t open_attempt_count = 0;  // The attempts in `epoch` that are unanswered or have an unknown outcome.
};

enum class RequestKind : uint8_t { kRead, kWrite, kDataEnd, kChunkRead };

struct StorageRequest {
  RequestKind kind = RequestKind::kRead;
  ObjectTarget target;  // The disk and the epoch are set for each attempt.
  RequestTag tag;       // The wait and the note are set for each attempt.
  uint64_t offset = 0;
  uint32_t length = 0;
  uint32_t streaming_unit = 0;
  Buffer payload;
  // For a read, may be null. A reply without holes may be copied to these `length` bytes before the callback.
  char* destination = nullptr;
  std::optional<Version> version_limit;  // See WriteRequest.
  SettledPrefix settled_prefix;
  uint64_t preceding_bytes = 0;  // See WriteRequest.
  WriteIdentity write;
  TimePoint operation_start_time;
  Deadline deadline;
  RequestSource* source = nullptr;  // Must outlive the request. Null for kDataEnd.
  bool ignores_lost_locks = false;  // The argument of `source->may_write`.
  // False for a step of an operation that other clients wait for, which ignores ServiceReceipt::min_latency.
  bool may_be_paced = true;
  // If set, returns WriteRequest::max_age for each attempt, or nothing to withdraw the write.
  std::function<std::optional<Duration>()> get_max_age;
  // For kChunkRead, which reads from `target.disk` at the chunk's `offset`.
  ChunkId chunk;
  // The bytes will get new checksums, so ChunkReader must notice a bit that flips while it holds them.
  bool will_be_stored = false;
  BaseGrant base_grant;
};

struct StorageReply {
  uint64_t data_end = 0;
  uint32_t valid_length = 0;
  uint32_t hole_end = 0;
  Buffer payload;          // Verified against its checksum.
  bool is_copied = false;  // All bytes are valid and in StorageRequest::destination, and `payload` is empty.
  // For kDataEnd.
  Version next_version;
  SettledPrefix settled_prefix;
  uint64_t pending_append_end = 0;
  bool may_have_moved = false;              // See WriteReply.
  std::vector<ByteRange> unwritten_ranges;  // See ReadReply.
  bool has_ignored_data = false;
};

using StorageCallback = absl::AnyInvocable<void(const StorageRequest&, Result<StorageReply>)>;

class StorageClient {
 public:
  StorageClient(Executor& executor, Transport& transport, ClusterMapCache& map_cache, LeaseClient& leases,
                ClientId client_id);

  // A write's sequence must be released once the write will not be submitted again.
  WriteIdentity BeginWrite() { return {write_sequences_.Allocate()}; }
  void EndWrite(const WriteIdentity& write) { write_sequences_.Complete(write.sequence); }

  void SetLeaderClock(const RemoteClock& clock) { leader_clock_ = clock; }

  // Retries until the deadline, except after a permanent error, kStaleGeneration or kCapabilityExpired.
  // The transport has released the payload by the time that `done` runs.
  // A chunk read is repeated only while its disk defers it or does not answer. Returns an id other than 0.
  uint64_t Submit(StorageRequest request, StorageCallback done);
  // Destroys the callback of a read, unless that has completed.
  void Cancel(uint64_t request_id);

  // True if the chunk read is so late that its data should also be decoded. Its disk is then suspect.
  // A budget is charged for `extra_read_count` reads.
  bool ShouldHedge(uint64_t request_id, size_t extra_read_count);
  // True if the disk has failed a request recently, and has answered none since.
  bool IsSuspect(DiskId disk) { return selector_.IsSuspect(disk, executor_.GetTime()); }

 private:
  // The flow-control state of one job on one disk.
  struct Channel {
    uint64_t window_bytes = 0;
    // Also limits `in_flight_bytes`. It is what the network and the disk deliver well within a timeout.
    uint64_t delivery_window_bytes = UINT64_MAX;
    uint64_t delivered_bytes = 0;  // Of all attempts that were admitted and answered in time.
    uint64_t in_flight_bytes = 0;
    absl::btree_set<uint64_t> queue;  // Request ids, which follow the order of submission.
    bool is_paused = false;
    TimePoint use_time;
    TimePoint bottleneck_end_time = TimePoint::min();  // Until then, reads prefer the other replica.
  };

  enum class State : uint8_t { kBackingOff, kQueued, kAwaitingCredit, kInFlight };

  struct PendingRequest {
    uint64_t id = 0;
    StorageRequest request;
    StorageCallback done;
    std::shared_ptr<WriteChecksums> checksums;
    std::shared_ptr<ReadDestination> destination;  // May be null.
    State state = State::kBackingOff;
    Channel* channel = nullptr;  // Valid in kQueued.
    TimerId retry_timer = 0;
    TimePoint submit_time;
    TimePoint send_time;
    uint32_t attempt_count = 0;
    uint32_t unanswered_count = 0;  // Attempts in flight, abandoned ones included.
    uint32_t redirect_count = 0;    // Includes hedged reads.
    uint32_t credit_request_count = 0;
    uint32_t timeout_exponent = 0;
    uint32_t failure_count = 0;
    uint32_t corruption_count = 0;
    bool needs_primary = false;
    bool may_redirect = false;
    bool may_divert = false;
    std::optional<Duration> max_reply_wait;
    std::optional<DiskId> avoided_disk;
    DiskId next_hop;  // The target, or the member that relays to it.
    std::string last_failure;

    // The transport's threads may outlive this request, whose callback owns the destination.
    ~PendingRequest() {
      if (destination) destination->Revoke();
    }

    bool MayHaveTakenEffect() const {
      return request.kind == RequestKind::kWrite &&
             (request.write.may_have_taken_effect || unanswered_count != 0);
    }
  };

  struct ServerLinkState {
    RemoteLink link;
    // From the last reply to a large read.
    Duration reply_wait{};
    TimePoint reply_wait_time;
  };

  struct Attempt {
    uint64_t request_id = 0;
    uint32_t number = 0;
    uint32_t length = 0;
    RequestKind kind = RequestKind::kRead;
    DiskId disk;
    Channel* channel = nullptr;
    TimePoint send_time;
    Epoch epoch;
    uint64_t delivered_bytes = 0;  // The channel's, at `send_time`.
  };

  struct AttemptReply {
    ServiceReceipt receipt;
    StorageReply reply;
    bool is_intact = false;
    bool is_redirected = false;
  };

  PendingRequest* FindRequest(uint64_t id);
  void RouteRequest(PendingRequest& pending);
  void RouteChunkRead(PendingRequest& pending);
  void EnqueueRequest(PendingRequest& pending);
  // Sends a read to the other replica if only its target is a bottleneck of its job.
  void AvoidBottleneck(PendingRequest& pending, const GroupInfo& group, TimePoint now);
  // Sends a large read to the other replica if its target's link is much slower, or lets the target refuse
  // it.
  void AvoidSlowLink(PendingRequest& pending, const GroupInfo& group, TimePoint now);
  Duration GetReplyWait(DiskId disk);
  ServerLinkState& GetLinkState(DiskId disk) { return links_[map_cache_.map().disks[disk.value].server]; }
  // Also routes the queued reads again.
  void RecordBottleneck(Channel& channel);
  // Takes `pending` out of its queue or backoff, or abandons its attempt.
  void WithdrawRequest(PendingRequest& pending);
  void DrainChannel(Channel& channel);
  bool NeedsCredit(const PendingRequest& pending);
  // Sends the write once its primary has granted credit. Meanwhile it counts as in flight on `channel`.
  void RequestCredit(PendingRequest& pending, Channel& channel);
  void HandleCreditReply(PendingRequest& pending, Channel& channel, Result<WithPayload<CreditReply>> reply);
  void SendAttempt(PendingRequest& pending, Channel* channel, uint64_t credit_id = 0);
  void SendRead(const Address& address, const PendingRequest& pending, Attempt attempt);
  void SendWrite(const Address& address, const PendingRequest& pending, Attempt attempt);
  void SendChunkRead(const Address& address, const PendingRequest& pending, Attempt attempt);
  void AdaptWriteTimeout(Duration latency);
  void AdaptDeliveryWindow(Channel& channel, const Attempt& attempt, bool is_delivered);
  void RecordLinkNotice(const Attempt& attempt, const LinkNotice& notice);
  void HandleAttemptResult(const Attempt& attempt, Result<AttemptReply> result);
  void HandleDeferral(PendingRequest& pending, Channel& channel, Duration retry_delay);
  void HandleRedirect(PendingRequest& pending, bool is_bottleneck);
  void HandleSuccess(PendingRequest& pending, const Attempt& attempt, AttemptReply result);
  void HandleFailure(PendingRequest& pending, Error error);
  void ScheduleRetry(PendingRequest& pending);
  static bool HasExpired(const PendingRequest& pending, TimePoint now);
  // Invokes the request's callback, but not before `min_time`.
  void CompleteRequest(PendingRequest& pending, Result<StorageReply> result,
                       TimePoint min_time = TimePoint::min());
  // Invokes the callback of a completed request at `min_time`, or once its operation is cancelled.
  void DeliverResult(std::unique_ptr<PendingRequest> pending, Result<StorageReply> result,
                     TimePoint min_time);
  void HandleMapChange();
  void ScheduleCheck();
  void CheckRequests();
  // Returns the member that relays requests to `target` if this client cannot reach it, and else `target`.
  DiskId ChooseNextHop(const GroupInfo& group, DiskId target);
  // The same for a chunk read, which any disk can relay.
  DiskId ChooseChunkHop(DiskId target);
  bool IsReachable(DiskId disk);
  const Address& GetAddress(DiskId disk) const { return map_cache_.map().disks[disk.value].address; }
  HedgingPolicy& GetHedgingPolicy(const StorageRequest& request);
  // In both, the first attempt stays in flight, and whichever succeeds first completes the request.
  void HedgeIfLate(PendingRequest& pending, TimePoint now);
  void RelayIfUnreachable(PendingRequest& pending, TimePoint now);

  Executor& executor_;
  Transport& transport_;
  ClusterMapCache& map_cache_;
  LeaseClient& leases_;
  const ClientId client_id_;
  ReplicaSelector selector_;
  ShardProber prober_{executor_, transport_};
  HedgingPolicy small_read_hedging_{/*min_delay=*/10ms, /*initial_delay=*/100ms};
  HedgingPolicy bulk_read_hedging_{/*min_delay=*/250ms, /*initial_delay=*/HedgingPolicy::kMaxDelay};
  // A hedge of a chunk read costs several reads, and a healthy disk may be busy with the runs of other
  // readers.
  HedgingPolicy small_chunk_hedging_{/*min_delay=*/100ms, /*initial_delay=*/200ms};
  HedgingPolicy bulk_chunk_hedging_{/*min_delay=*/1200ms, /*initial_delay=*/0s};
  SequenceWindow write_sequences_;
  // See WriteRequest::send_time. The leader's clock spares the first write to a disk a refusal.
  RemoteClock leader_clock_;
  absl::flat_hash_map<DiskId, RemoteClock> shard_clocks_;
  absl::flat_hash_map<ServerId, ServerLinkState> links_;
  uint64_t write_bytes_in_flight_ = 0;
  uint32_t write_timeout_exponent_ = 0;
  TimePoint slow_write_time_;  // When an attempt last took a quarter of the timeout, or that was lowered.
  uint64_t last_request_id_ = 0;
  absl::btree_map<uint64_t, std::unique_ptr<PendingRequest>> requests_;
  // Urgent writes have channels of their own, so that they wait for no other request.
  absl::node_hash_map<std::tuple<JobId, DiskId, bool>, Channel> channels_;
  bool is_check_scheduled_ = false;
  TimePoint purge_time_;
};

}  // namespace fairfs
