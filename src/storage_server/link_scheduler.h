// Makes the large payloads of one shard wait for their turn on its server's link.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include <list>

#include "common/coroutine.h"
#include "protocol/link_messages.h"
#include "scheduler/counter_exchange.h"
#include "storage_server/served_disk.h"
#include "storage_server/server_link.h"

namespace fairfs {

// While the link has no queue, nothing waits. No reference to a disk or a replica is kept.
class LinkScheduler {
 public:
  // The references must outlive this object. `post_from_any_thread` runs a task on `executor`, and may be
  // null if all shards of `link` share a thread.
  LinkScheduler(Executor& executor, Transport& transport, Dispatcher& dispatcher,
                const CounterExchange& counters, ServerLink& link,
                std::function<void(Task)> post_from_any_thread);
  ~LinkScheduler() { link_.RemoveShard(last_id_); }

  void GrantWriteCredit(ServedDisk& disk, GroupReplica& replica, const WriteCreditRequest& request,
                        Callback<CreditReply> done);
  void GrantCopyCredit(ServedDisk& disk, const CopyCreditRequest& copy, Callback<CreditReply> done);
  // For each write or copy that arrives.
  void RecordPayload(ServedDisk& disk, const RequestTag& tag, uint64_t size);

  // Gets the id of the credit, 0 to go ahead without one, or nothing if the write must be deferred.
  using CreditCallback = absl::AnyInvocable<void(std::optional<uint64_t>)>;
  // Whether a write must call AcquireCopyCredit before it starts.
  bool MustDelayCopy(GroupReplica& replica, uint64_t size) const;
  // Waits for a turn on this link and for the secondary's credit, or until the write would be refused.
  void AcquireCopyCredit(ServedDisk& disk, GroupReplica& replica, const WriteCreditRequest& write,
                         CreditCallback done);

  // Returns a deferral if the reply would wait too long for the link.
  std::optional<ServiceReceipt> DeferRead(const RequestTag& tag, uint64_t size);
  // Returns a callback that passes a reply to `done` in its turn, or a deferral if that does not come.
  template <typename Reply>
  Callback<WithPayload<Reply>> PaceReply(ServedDisk& disk, const RequestTag& tag,
                                         Callback<WithPayload<Reply>> done);
  // Returns a callback that passes a reply to `done` once it has credit on this link and on that of
  // `receiver`. A reply with a receipt becomes a deferral if that takes long. `disk` must be registered.
  template <typename Reply>
  Callback<WithPayload<Reply>> PaceRepairReply(ServedDisk& disk, DiskId receiver, const RequestTag& tag,
                                               Callback<WithPayload<Reply>> done);
  // For each such reply that arrives with this link's credit.
  void RecordRepairPayload(uint64_t credit_id);

  LinkNotice BuildNotice() const;
  LinkNotice BuildReadNotice(const RequestTag& tag);
  ServiceReceipt BuildDeferral(Duration retry_delay) const;
  LinkLoad GetLoad();

 private:
  using Predicate = std::function<bool()>;

  struct Waiter {
    TimePoint deadline;
    Predicate is_obsolete;                   // May be null.
    CreditCallback done;                     // Gets 0 if it is obsolete, and nothing at the deadline.
    std::optional<LinkDirection> direction;  // Of its queue, if it is in one.
    JobId job;                               // Set with `direction`.
  };

  struct RepairTransfer {
    DiskId receiver;
    ServerId server;  // Of `receiver`, like `address`.
    Address address;
    PoolId pool;
    RequestTag tag;
    uint64_t size = 0;
    TimePoint deadline = TimePoint::max();
  };

  static constexpr Duration kMaxRepairReadWait = 10s;  // Half of the timeout of a repair's chunk read.

  // Fails only at the transfer's deadline.
  Coroutine AcquireRepairCredit(RepairTransfer transfer, Callback<RepairCredit> done);
  void AcquireSenderCredit(const RepairTransfer& transfer, TimePoint start_time, Callback<uint64_t> done);
  Coroutine AcquireReceiverCredit(const RepairTransfer& transfer, TimePoint start_time,
                                  Callback<uint64_t> done);
  bool BypassesLink(const RequestTag& tag) { return link_.BypassesLink(tag.is_local, executor_.GetTime()); }
  uint64_t AllocateId() { return last_id_ += ServerLink::kMaxShardCount; }
  uint64_t AddWaiter(Waiter waiter);
  // Returns false if the waiter has already ended.
  bool EndWaiter(uint64_t id, std::optional<uint64_t> result);
  void CheckWaiters();
  CreditRequest BuildRequest(const RequestTag& tag, PoolId pool, uint64_t size) const;
  void Enqueue(LinkDirection direction, CreditRequest request, Waiter waiter);
  // Keeps the request out of the queue while its copy would have to wait.
  void AcquireWriteCredit(const CreditRequest& request, DiskId secondary, Waiter waiter);
  void RequestCopyCredit(const std::weak_ptr<GroupReplica>& replica, const WriteCreditRequest& write,
                         CreditCallback done);
  // Returns true if the reply may be sent at once, without credit.
  bool TrySkipQueue(JobId job, PoolId pool, uint64_t size);
  void AcquireReplyCredit(const RequestTag& tag, PoolId pool, uint64_t size, CreditCallback done);
  bool IsCopyBacklogged(JobId job, DiskId secondary) const;

  Executor& executor_;
  Transport& transport_;
  const CounterExchange& counters_;
  ServerLink& link_;
  uint64_t last_id_;
  absl::btree_map<uint64_t, Waiter> waiters_;
  bool is_check_scheduled_ = false;
  // When each write in AcquireCopyCredit began to wait, by job and secondary.
  absl::node_hash_map<std::pair<JobId, DiskId>, std::list<TimePoint>> copy_wait_times_;
  uint64_t waiting_payload_bytes_ = 0;
  TimePoint next_sample_time_;
};

template <typename Reply>
Callback<WithPayload<Reply>> LinkScheduler::PaceReply(ServedDisk& disk, const RequestTag& tag,
                                                      Callback<WithPayload<Reply>> done) {
  return [this, tag, pool = disk.queue().pool(),
          done = std::move(done)](Result<WithPayload<Reply>> reply) mutable {
    const uint64_t size = reply ? reply->payload.size() : 0;
    if (size < kMinCreditSize || BypassesLink(tag) || TrySkipQueue(tag.job, pool, size))
      return done(std::move(reply));
    AcquireReplyCredit(tag, pool, size,
                       [this, tag, start_time = executor_.GetTime(), reply = std::move(*reply),
                        done = std::move(done)](std::optional<uint64_t> credit_id) mutable {
                         if (!credit_id) reply = {{BuildDeferral(/*retry_delay=*/{})}};
                         ServiceReceipt& receipt = reply.body.receipt;
                         receipt.queue_time += executor_.GetTime() - start_time;
                         receipt.link = BuildReadNotice(tag);
                         receipt.link.credit_id = credit_id.value_or(0);
                         done(std::move(reply));
                       });
  };
}

template <typename Reply>
Callback<WithPayload<Reply>> LinkScheduler::PaceRepairReply(ServedDisk& disk, DiskId receiver,
                                                            const RequestTag& tag,
                                                            Callback<WithPayload<Reply>> done) {
  const DiskContext& source = disk.replicas()->context();
  const DiskInfo* info = source.map.FindDisk(receiver);
  if (info == nullptr || info->server == source.map.disks[source.disk.value].server) return done;
  return [this, transfer = RepairTransfer{receiver, info->server, info->address, disk.queue().pool(), tag},
          done = std::move(done)](Result<WithPayload<Reply>> reply) mutable {
    constexpr bool kCanDefer = requires(Reply body) { body.receipt; };
    transfer.size = reply ? reply->payload.size() : 0;
    if (transfer.size < kMinCreditSize) return done(std::move(reply));
    if (kCanDefer) transfer.deadline = executor_.GetTime() + kMaxRepairReadWait;
    // The receiver's TransferWindow takes the wait for a queue on the link, which bounds the waiting replies.
    AcquireRepairCredit(std::move(transfer),
                        [deferral = BuildDeferral(/*retry_delay=*/{}), reply = std::move(*reply),
                         done = std::move(done)](const Result<RepairCredit>& credit) mutable {
                          if (credit) {
                            reply.body.repair_credit = *credit;
                          } else if constexpr (kCanDefer) {
                            reply = {{deferral}};
                          }
                          done(std::move(reply));
                        });
  };
}

}  // namespace fairfs
