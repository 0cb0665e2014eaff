// Sends the requests of clients and of a migration to one object, from a host that no fault affects.
#pragma once

#include "common/checksum.h"
#include "common/coroutine.h"
#include "protocol/eviction_messages.h"
#include "simulation/simulated_cluster.h"

namespace fairfs {

class ObjectDriver {
 public:
  static constexpr uint32_t kCellLength = 4 * kKiB;

  ObjectDriver(SimulatedCluster& cluster, ObjectId object)
      : cluster_(cluster),
        object_(object),
        executor_(cluster.scheduler(), "driver"),
        transport_(cluster.network().CreateTransport(executor_, "driver", {.is_server = true})) {}

  Executor& executor() { return executor_; }
  ObjectTarget MakeTarget(BaseId known_base = {}, uint64_t generation = 0) const {
    return {.object = object_, .generation = generation, .known_base = known_base};
  }

  // A cell repeats one 64-bit value.
  static Buffer MakeCell(uint64_t value) {
    std::string bytes;
    while (bytes.size() < kCellLength) bytes += Encode(value);
    return Buffer::CopyFrom(bytes);
  }
  static uint64_t ParseCell(const Buffer& cell) { return Decode<uint64_t>(cell.view().substr(0, 8)).value(); }

  WriteRequest MakeWrite(uint64_t offset, uint64_t value, BaseId known_base) {
    return {MakeTarget(known_base),
            {},
            {ClientId{77}, ++sequence_},
            offset,
            ComputeBlockChecksums(MakeCell(value).view())};
  }
  EvictExtentsRequest MakeEviction(const EvictionRecord& record) const {
    return {.group = object_.group, .objects = {{object_.file, object_.segment, record}}};
  }

  // Sends `request` once to the member with `member_index`, modulo their count, in the map of some server.
  template <typename Request>
  Coroutine Send(Request request, Buffer payload, size_t member_index, ReplyCallback<Request> done) {
    std::deque<StorageHost>& hosts = cluster_.storage_hosts();
    const Address address = hosts[executor_.GenerateRandom() % hosts.size()].GetAddress();
    const Result<ClusterMapUpdate> update = co_await AwaitCallback<ClusterMapUpdate>([&](auto resume) {
      SendRequest(*transport_, address, GetClusterMapRequest{map_.version}, 50ms, std::move(resume));
    });
    if (update) map_.ApplyUpdate(*update);
    const GroupInfo* group = map_.FindGroup(object_.group);
    if (group == nullptr) co_return done(MakeError(ErrorCode::kUnavailable, "the map lacks the group"));
    const DiskInfo& disk = map_.disks[group->members[member_index % group->members.size()].disk.value];
    if constexpr (requires { request.target; }) {
      request.target.disk = disk.id;
      request.target.epoch = group->epoch;
    } else {
      request.disk = disk.id;
      request.epoch = group->epoch;
    }
    if constexpr (requires { request.file_system; }) request.file_system = map_.GetIdentity();
    if constexpr (requires { request.send_time; })
      request.send_time = shard_clock_.GetLowerBound(executor_.GetTime());
    SendRequest(*transport_, disk.address, Lane::kData, request, std::move(payload), 2s, std::move(done));
  }

  // Repeats `request` until it succeeds or gets an error that no repetition changes.
  template <typename Request>
  Coroutine Call(Request request, Buffer payload, size_t member_index, ReplyCallback<Request> done) {
    using Reply = WithPayload<typename Request::Reply>;
    while (true) {
      Result<Reply> reply = co_await AwaitCallback<Reply>(
          [&](auto resume) { Send(request, payload, member_index, std::move(resume)); });
      if (reply ? IsFinal(reply->body) : IsFinal(reply.error())) co_return done(std::move(reply));
      if (!reply && reply.error().code == ErrorCode::kUsePrimary) member_index = 0;
      co_await Sleep(20ms);
    }
  }

  template <typename Request>
  auto Await(const Request& request, const Buffer& payload, size_t member_index) {
    return AwaitCallback<WithPayload<typename Request::Reply>>(
        [this, &request, &payload, member_index](auto resume) {
          Call(request, payload, member_index, std::move(resume));
        });
  }

  // Like Call, but advances virtual time until it has ended.
  template <typename Request>
  Result<WithPayload<typename Request::Reply>> Run(const Request& request, Buffer payload = {},
                                                   size_t member_index = 0) {
    std::optional<Result<WithPayload<typename Request::Reply>>> reply;
    Call(request, std::move(payload), member_index, [&](auto result) { reply.emplace(std::move(result)); });
    FAIRFS_CHECK(cluster_.scheduler().RunUntil([&] { return reply.has_value(); }, 120s));
    return std::move(*reply);
  }

  struct SleepStart {
    Executor* executor;
    Duration duration;

    void operator()(Callback<void> resume) const {
      executor->ScheduleAfter(duration, [resume = std::move(resume)]() mutable { resume({}); });
    }
  };
  CallbackAwaiter<void, SleepStart> Sleep(Duration duration) {
    return AwaitCallback<void>(SleepStart{&executor_, duration});
  }

 private:
  static bool IsFinal(const Error& error) {
    return error.code == ErrorCode::kStaleGeneration || ClassifyError(error.code) == ErrorClass::kPermanent;
  }
  bool IsFinal(const WriteReply& reply) {
    shard_clock_ = {reply.server_time, executor_.GetTime()};
    return reply.receipt.is_admitted;
  }
  template <typename Reply>
  static bool IsFinal(const Reply& reply) {
    if constexpr (requires { reply.receipt; }) return reply.receipt.is_admitted;
    if constexpr (requires { reply.failed_indexes; }) return reply.failed_indexes.empty();
    return true;
  }

  SimulatedCluster& cluster_;
  const ObjectId object_;
  ProcessExecutor executor_;
  const std::unique_ptr<Transport> transport_;
  ClusterMap map_;
  uint64_t sequence_ = 0;
  RemoteClock shard_clock_;
};

}  // namespace fairfs
