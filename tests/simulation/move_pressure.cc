#include "simulation/move_pressure.h"

#include "history/checker.h"
#include "protocol/cluster_messages.h"

namespace fairfs {
namespace {

constexpr uint64_t kUnitCount = 48;              // In each of the first three segments.
constexpr uint64_t kMaxBytesPerFile = 2 * kMiB;  // The simulated disks are small.
constexpr Duration kSlowPeriod = 700ms;
constexpr Duration kSpillPeriod = 1500ms;
constexpr Duration kDemotionEndTime = 30s;  // The map must settle in the end.
constexpr float kFastBytesPerSecond = 1e8;
constexpr float kSlowBytesPerSecond = 5e6;
constexpr double kRefusalProbability = 0.02;

void ForgeLoads(SimulatedCluster& cluster, const InterceptedCall& call) {
  HeartbeatRequest heartbeat = Decode<HeartbeatRequest>(call.request.body).value();
  const uint64_t period = cluster.scheduler().GetTime().time_since_epoch() / kSlowPeriod;
  const bool is_slow = period % cluster.storage_hosts().size() == heartbeat.server.value;
  for (DiskReport& report : heartbeat.disks) {
    report.load = {.utilization = 1,
                   .streaming_bytes_per_s = is_slow ? kSlowBytesPerSecond : kFastBytesPerSecond};
    report.load.jobs.push_back({.job = MakeJobId("job0"),
                                .cost_per_s = report.load.streaming_bytes_per_s / 2,
                                .write_fraction = 1,
                                .backlog_fraction = 1,
                                .write_backlog_s = 1});
  }
  call.request.body = Encode(heartbeat);
}

void ReplyAtOnce(const InterceptedCall& call, Result<Message> reply) {
  call.executor.Post([done = std::exchange(call.done, nullptr), reply = std::move(reply)]() mutable {
    done(std::move(reply));
  });
}

}  // namespace

void SpreadOperations(Random& random, OperationMix& mix) {
  const std::array<uint64_t, 3> segment_offsets = {0, kMiB, kGiB};
  mix.hot_offsets.resize(
      std::min(random.DrawLogarithmic(8, 96), kMaxBytesPerFile / (mix.hot_range + mix.max_length)));
  for (uint64_t& offset : mix.hot_offsets) {
    offset = segment_offsets[random.DrawBelow(segment_offsets.size())] +
             random.DrawBelow(kUnitCount) * 5 * kAtomicUnitSize;
  }
}

void ApplyMovePressure(SimulatedCluster& cluster) {
  const auto objects = std::make_shared<std::set<ObjectId>>();
  const auto attempted_writes = std::make_shared<std::set<std::pair<ClientId, uint64_t>>>();
  cluster.network().InterceptOutgoing([&cluster, objects, attempted_writes](const InterceptedCall& call) {
    if (call.request.type == HeartbeatRequest::kType) return ForgeLoads(cluster, call);
    if (call.request.type == ListGrowingObjectsRequest::kType) {
      ListGrowingObjectsReply reply;
      for (const ObjectId& object : *objects) reply.objects.push_back({object, MakeJobId("job0")});
      return ReplyAtOnce(call, Message{call.request.type, Encode(reply)});
    }
    if (call.request.type != WriteRequest::kType) return;
    const WriteRequest write = Decode<WriteRequest>(call.request.body).value();
    objects->insert(write.target.object);
    // A real primary never refuses the retry of a write that it has.
    const bool is_first_attempt = attempted_writes->emplace(write.id.client, write.id.sequence).second;
    if (is_first_attempt && cluster.random().DrawChance(kRefusalProbability))
      ReplyAtOnce(call, MakeError(ErrorCode::kNoSpace, "forged refusal"));
  });
}

void ApplyFlashPressure(SimulatedCluster& cluster) {
  cluster.network().InterceptOutgoing([&cluster](const InterceptedCall& call) {
    if (call.request.type != HeartbeatRequest::kType) return;
    HeartbeatRequest heartbeat = Decode<HeartbeatRequest>(call.request.body).value();
    const Duration time = cluster.scheduler().GetTime().time_since_epoch();
    const uint64_t period = time / kSpillPeriod;
    for (DiskReport& report : heartbeat.disks) {
      if (!report.is_flash) continue;
      if (period % 2 == 1) report.spilling_jobs = {MakeJobId("job0")};
      if (period % 3 == 2 && time < kDemotionEndTime) report.free_bytes = report.capacity_bytes / 16;
    }
    call.request.body = Encode(heartbeat);
  });
}

}  // namespace fairfs
