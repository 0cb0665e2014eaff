#include "replication/streaming_replica.h"

namespace fairfs {
namespace {

// Long against a seek, and short enough for the idle member to prefetch all of its next run.
constexpr uint64_t kReplicaRunSize = 16 * kMiB;

}  // namespace

uint32_t FindStreamingReplica(Store& store, const ObjectId& object, const Extent& extent,
                              uint32_t stripe_unit) {
  Version version = extent.version;
  if (const uint64_t unit_offset = extent.offset % stripe_unit; unit_offset != 0) {
    const std::optional<ReadPlan> plan = store.PlanRead(object, extent.offset - unit_offset, 1);
    if (plan && !plan->extents.empty()) version = plan->extents.front().extent.version;
  }
  return version.sequence / ComputeSequenceStep(kReplicaRunSize) % 2;
}

}  // namespace fairfs
