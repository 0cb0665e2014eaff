#include "metadata/writer_fences.h"

namespace fairfs {
namespace {

// Each heartbeat reply lists all of them. Further writers are awaited until their sessions expire.
constexpr size_t kMaxFenceCount = 256;
constexpr Duration kCheckInterval = 40ms;

}  // namespace

bool WriterFences::Fence(FencedWriter writer) {
  if (start_times_.size() >= kMaxFenceCount && !start_times_.contains(writer)) return false;
  return start_times_.try_emplace(writer, executor_.GetTime()).first->second < GetAppliedTime();
}

std::vector<FencedWriter> WriterFences::HandleHeartbeat(const HeartbeatRequest& request, ClockReading now) {
  if (request.fence_clock.clock_id == now.clock_id)
    applied_times_[request.address] = request.fence_clock.time;
  std::erase_if(start_times_, [&](const auto& entry) {
    return writers_.CountHandles(entry.first.file, entry.first.client) == 0;
  });
  std::vector<FencedWriter> writers;
  writers.reserve(start_times_.size());
  for (const auto& [writer, start_time] : start_times_) writers.push_back(writer);
  return writers;
}

TimePoint WriterFences::GetAppliedTime() {
  const TimePoint now = executor_.GetTime();
  if (now - check_time_ < kCheckInterval) return applied_time_;
  check_time_ = applied_time_ = now;
  std::vector<bool> is_member(map_.disks.size());
  for (const GroupInfo& group : map_.groups) {
    for (const GroupMember& member : group.members) is_member[member.disk.value] = true;
  }
  for (const DiskInfo& disk : map_.disks) {
    if (!is_member[disk.id.value] && !disk.is_up) continue;
    const auto entry = applied_times_.find(disk.address);
    applied_time_ = std::min(applied_time_, entry == applied_times_.end() ? TimePoint::min() : entry->second);
  }
  return applied_time_;
}

}  // namespace fairfs
