#include "storage_server/write_pacer.h"

#include "protocol/pools.h"

namespace fairfs {
namespace {

constexpr Duration kCheckInterval = 2ms;
constexpr Duration kMaxDelay = 900ms;
constexpr Duration kStateLifetime = 30s;
// Interleaved ranks drift apart, and a segment can migrate only once the last has passed it. So those that
// are ahead of a segment that was written within this time wait first, as if only this part of the space were
// free.
constexpr Duration kPositionLifetime = 100ms;
constexpr double kFreeFractionIfAhead = 2.0 / 3;

bool IsOutOfRoom(ServedDisk& disk, JobId job, bool is_ahead) {
  if (disk.replicas() == nullptr) return false;
  const DiskContext& context = disk.replicas()->context();
  if (!context.flash_shares.is_enabled()) return false;
  StoreUsage usage = context.GetStore().GetUsage();
  if (is_ahead)
    usage.free_bytes = static_cast<uint64_t>(kFreeFractionIfAhead * static_cast<double>(usage.free_bytes));
  if (!context.flash_shares.IsNearShare(job, usage)) return false;
  const PoolInfo* pool = context.map.FindPool(GetCapacityPool(context.map));
  return pool != nullptr && pool->code_table;
}

}  // namespace

WritePacer::WritePacer(Executor& executor) : executor_(executor) {
  lifetime_.SchedulePeriodically(executor_, kStateLifetime, [this] {
    std::erase_if(states_, [oldest_time = executor_.GetTime() - kStateLifetime](const auto& entry) {
      return !entry.second.is_check_scheduled && entry.second.last_object_time < oldest_time;
    });
  });
}

void WritePacer::PaceReply(ServedDisk& disk, JobId job, const ObjectId& object, Task reply) {
  if (!IsOutOfRoom(disk, job, /*is_ahead=*/true)) return reply();
  const TimePoint now = executor_.GetTime();
  State& state = states_.try_emplace({disk.slot(), job}, State{&disk, job}).first->second;
  if (object.file != state.last_object.file || object.segment <= state.last_object.segment ||
      now - state.last_object_time > kPositionLifetime) {
    state.last_object = object;
    state.last_object_time = now;
  }
  ObserveFreeBytes(state);
  const bool is_ahead = object.segment - state.last_object.segment > 1;
  if (state.is_exempt || !IsOutOfRoom(disk, job, is_ahead)) return reply();
  Queue& queue = state.queues.at(is_ahead ? 1 : 0);
  if (queue.replies.empty()) queue.deadline = now + kMaxDelay;
  queue.replies.push_back(std::move(reply));
  if (std::exchange(state.is_check_scheduled, true)) return;
  state.progress_time = now;
  executor_.ScheduleAfter(kCheckInterval, lifetime_.Guard([this, &state] { CheckReplies(state); }));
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

void WritePacer::CheckReplies(State& state) {
  const TimePoint now = executor_.GetTime();
  ObserveFreeBytes(state);
  // One more round of writes costs little space, and spilling would slow a migration that is only late.
  state.is_exempt = now - state.progress_time >= 2 * kMaxDelay;
  bool is_waiting = false;
  for (const bool is_ahead : {false, true}) {
    Queue& queue = state.queues.at(is_ahead ? 1 : 0);
    const bool is_out_of_room = !state.is_exempt && IsOutOfRoom(*state.disk, state.job, is_ahead);
    if (!is_out_of_room || now >= queue.deadline) {
      for (Task& reply : std::exchange(queue.replies, {})) reply();
    }
    is_waiting |= is_out_of_room;
  }
  state.is_check_scheduled = is_waiting;
  if (is_waiting)
    executor_.ScheduleAfter(kCheckInterval, lifetime_.Guard([this, &state] { CheckReplies(state); }));
}

}  // namespace fairfs
