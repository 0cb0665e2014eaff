#include "storage_server/write_pacer.h"

#include "protocol/pools.h"
#include "scheduler/tuning.h"

namespace fairfs {
namespace {

constexpr Duration kCheckInterval = 1ms;
constexpr Duration kMaxDelay = 900ms;
constexpr Duration kStateLifetime = 30s;
// Interleaved ranks drift apart, and a segment can migrate only once the last has passed it. So a reply's
// turn depends on its distance from the lowest segment of its file that was written within this time.
constexpr Duration kPositionLifetime = 60ms;
// A reply waits if its job would spill with this fraction of the free space. Indexed by that distance.
constexpr std::array kFreeFractions{0.75, 0.65, 0.45};
constexpr uint32_t kMaxDistance = kFreeFractions.size() - 1;
// An eviction frees a whole segment. Writers that refilled it at full speed would delay the other jobs, and
// drift apart. So until the job has had room for kRateTime, its replies exceed their recent rate only by
// this.
constexpr double kMaxRateFactor = 1.5;
constexpr Duration kRateTime = 1s;
// The rate always suffices to fill the free space in this time.
constexpr Duration kMaxFillTime = 4s;

// Returns the lowest distance at which the replies of `job` must wait, or more than kMaxDistance.
uint32_t FindPacedDistance(ServedDisk& disk, JobId job) {
  uint32_t distance = kMaxDistance + 1;
  if (disk.replicas() == nullptr) return distance;
  const DiskContext& context = disk.replicas()->context();
  if (!context.flash_shares.is_enabled()) return distance;
  const StoreUsage usage = context.GetStore().GetUsage();
  while (distance != 0 && context.flash_shares.IsNearShare(job, usage, kFreeFractions.at(distance - 1)))
    --distance;
  if (distance > kMaxDistance) return distance;
  const PoolInfo* pool = context.map.FindPool(GetCapacityPool(context.map));
  return pool != nullptr && pool->code_table ? distance : kMaxDistance + 1;
}

}  // namespace

WritePacer::WritePacer(Executor& executor) : executor_(executor) {
  lifetime_.SchedulePeriodically(executor_, kStateLifetime, [this] {
    std::erase_if(states_, [oldest_time = executor_.GetTime() - kStateLifetime](const auto& entry) {
      return !entry.second.is_check_scheduled && entry.second.shortage_time < oldest_time;
    });
  });
}

void WritePacer::ForgetDisk(const ServedDisk& disk) {
  for (auto entry = states_.lower_bound({disk.slot(), JobId{}});
       entry != states_.end() && entry->second.disk == &disk; entry = states_.erase(entry)) {
    executor_.CancelTimer(entry->second.check_timer);
    for (auto& [key, segment] : entry->second.segments) {
      for (Reply& reply : segment.replies) reply.send();
    }
  }
}

void WritePacer::PaceReply(ServedDisk& disk, JobId job, const ObjectId& object, uint64_t size, Task reply) {
  const TimePoint now = executor_.GetTime();
  auto entry = states_.find({disk.slot(), job});
  if (entry == states_.end() || !entry->second.is_check_scheduled) {
    if (FindPacedDistance(disk, job) > kMaxDistance) return reply();
    entry = states_.try_emplace({disk.slot(), job}, State{&disk, job}).first;
    State& state = entry->second;
    ObserveFreeBytes(state);
    state.shortage_time = now;
    if (state.is_exempt) return reply();
    state.is_check_scheduled = true;
    state.progress_time = state.check_time = now;
    // Its rate is unknown, and was enough to fill the drive.
    state.recent_bytes = static_cast<double>(state.free_bytes);
    state.check_timer =
        executor_.ScheduleAfter(kCheckInterval, lifetime_.Guard([this, &state] { CheckReplies(state); }));
  }
  Segment& segment = entry->second.segments[{object.file, object.segment}];
  segment.write_time = now;
  segment.replies.push_back({std::move(reply), size, now + kMaxDelay});
}

void WritePacer::ObserveFreeBytes(State& state) {
  if (state.disk->replicas() == nullptr) return;
  const uint64_t free_bytes = state.disk->replicas()->context().GetStore().GetUsage().free_bytes;
  // Index pages free a little by themselves.
  state.free_bytes = std::min(state.free_bytes, free_bytes);
  if (free_bytes < state.free_bytes + kMiB) return;
  state.free_bytes = free_bytes;
  state.progress_time = executor_.GetTime();
  state.is_exempt = false;
}

void WritePacer::UpdateCredit(State& state) {
  const Duration elapsed_time = executor_.GetTime() - std::exchange(state.check_time, executor_.GetTime());
  state.recent_bytes *= ComputeDecay(elapsed_time, kRateTime);
  const double bytes_per_s = std::max(kMaxRateFactor * state.recent_bytes / ConvertToSeconds(kRateTime),
                                      static_cast<double>(state.free_bytes) / ConvertToSeconds(kMaxFillTime));
  state.credit_bytes = std::min(state.credit_bytes, 0.0) + bytes_per_s * ConvertToSeconds(elapsed_time);
}

std::vector<std::pair<uint32_t, WritePacer::Segment*>> WritePacer::ListWaitingSegments(State& state) {
  std::erase_if(state.segments, [oldest_time = executor_.GetTime() - kPositionLifetime](const auto& entry) {
    return entry.second.replies.empty() && entry.second.write_time <= oldest_time;
  });
  std::vector<std::pair<uint32_t, Segment*>> waiting;
  std::optional<std::pair<FileId, uint32_t>> lowest;
  for (auto& [key, segment] : state.segments) {
    if (!lowest || lowest->first != key.first) lowest = key;
    if (!segment.replies.empty()) waiting.emplace_back(key.second - lowest->second, &segment);
  }
  std::ranges::stable_sort(waiting, {}, [](const auto& entry) {
    return std::pair(entry.first, entry.second->replies.front().deadline);
  });
  return waiting;
}

void WritePacer::CheckReplies(State& state) {
  const TimePoint now = executor_.GetTime();
  ObserveFreeBytes(state);
  UpdateCredit(state);
  const uint32_t paced_distance = FindPacedDistance(*state.disk, state.job);
  (paced_distance <= kMaxDistance ? state.shortage_time : state.progress_time) = now;
  // One more round of writes costs little space, and spilling would slow a migration that is only late.
  state.is_exempt = now - state.progress_time >= 2 * kMaxDelay;
  state.is_check_scheduled = !state.is_exempt && now - state.shortage_time < kRateTime;
  std::vector<Task> due_replies;
  for (const auto& [distance, segment] : ListWaitingSegments(state)) {
    const bool has_room = std::min(distance, kMaxDistance) < paced_distance;
    for (; !segment->replies.empty(); segment->replies.pop_front()) {
      Reply& reply = segment->replies.front();
      if (state.is_check_scheduled && now < reply.deadline && (!has_room || state.credit_bytes <= 0)) break;
      if (state.credit_bytes > 0) state.credit_bytes -= static_cast<double>(reply.size);
      state.recent_bytes += static_cast<double>(reply.size);
      segment->write_time = now;
      due_replies.push_back(std::move(reply.send));
    }
  }
  if (state.is_check_scheduled) {
    state.check_timer =
        executor_.ScheduleAfter(kCheckInterval, lifetime_.Guard([this, &state] { CheckReplies(state); }));
  } else {
    state.segments.clear();
  }
  for (Task& reply : due_replies) reply();
}

}  // namespace fairfs
