#include "replication/streaming_replica.h"

#include <algorithm>

namespace fairfs {
namespace {

// Long against a seek, and short enough for the idle member to prefetch all of its next run.
constexpr uint64_t kReplicaRunSize = 16 * kMiB;
constexpr uint64_t kRunSequenceCount = ComputeSequenceStep(kReplicaRunSize);
// One write corrects this fraction of the phase error, which smooths the jitter of arrivals.
constexpr int64_t kPhaseErrorDivisor = 8;

}  // namespace

uint32_t ComputeStreamingReplica(uint64_t sequence) { return sequence / kRunSequenceCount % 2; }

uint32_t FindStreamingReplica(Store& store, const ObjectId& object, const Extent& extent,
                              uint32_t stripe_unit) {
  Version version = extent.version;
  if (const uint64_t unit_offset = extent.offset % stripe_unit; unit_offset != 0) {
    const std::optional<ReadPlan> plan = store.PlanRead(object, extent.offset - unit_offset, 1);
    if (plan && !plan->extents.empty()) version = plan->extents.front().extent.version;
  }
  return ComputeStreamingReplica(version.sequence);
}

bool IsWholeExtent(const ReadPlan& plan) {
  return plan.extents.size() == 1 && plan.extents.front().extent.length == plan.length &&
         plan.extents.front().blocks.length == plan.length;
}

ReplicaRunClock::ReplicaRunClock(ServerId server) : sequence_(server.value % 2 * kRunSequenceCount) {}

void ReplicaRunClock::RecordReplicaWrite(uint64_t primary_sequence, uint64_t payload_size) {
  constexpr uint64_t kPeriod = 2 * kRunSequenceCount;
  const uint64_t primary_lead = (primary_sequence % kPeriod + kPeriod - sequence_ % kPeriod) % kPeriod;
  const int64_t phase_error = static_cast<int64_t>(primary_lead) - static_cast<int64_t>(kRunSequenceCount);
  // The bound is symmetric, so that primaries which disagree do not shorten the runs.
  const auto step = static_cast<int64_t>(ComputeSequenceStep(payload_size));
  sequence_ += step + std::clamp(phase_error / kPhaseErrorDivisor, -step, step);
}

}  // namespace fairfs
