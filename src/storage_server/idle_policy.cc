#include "storage_server/idle_policy.h"

namespace fairfs {
namespace {

// A request for a busy disk only joins its queue, and the engine wakes the loop before it picks the next
// request. So while writes keep all disks busy, arrivals need no wake-ups of their own. The limit bounds the
// delay of forwarded writes, acknowledgements and cache hits.
constexpr Duration kMaxSocketDelay = 1ms;
constexpr uint64_t kMinBusyWriteCount = 8;

// On flash or memory, waking the thread takes about as long as the request itself.
constexpr Duration kMaxPolledAccessTime = 300us;
constexpr Duration kPollTime = 1ms;
// One blocking writer takes a few milliseconds to return to a partition.
constexpr Duration kFlashPollTime = 5ms;

}  // namespace

IdlePolicy ChooseIdlePolicy(std::span<const std::unique_ptr<ServedDisk>> disks, TimePoint now) {
  IdlePolicy policy{.socket_delay = disks.empty() ? Duration{} : kMaxSocketDelay};
  for (const auto& disk : disks) {
    const DiskEngine* engine = disk->engine();
    if (engine == nullptr || engine->GetPendingWriteCount() < kMinBusyWriteCount) policy.socket_delay = {};
    if (engine == nullptr) continue;
    const DevicePipeline& pipeline = engine->pipeline();
    const TimePoint idle_time = pipeline.GetIdleTime();
    policy.socket_delay = std::clamp(idle_time - now, Duration{}, policy.socket_delay);
    if (pipeline.GetSeekTime() + pipeline.GetFlushTime() < kMaxPolledAccessTime) {
      policy = {.poll_end_time = std::max(policy.poll_end_time,
                                          idle_time + (disk->is_flash() ? kFlashPollTime : kPollTime))};
    }
  }
  return policy;
}

}  // namespace fairfs
