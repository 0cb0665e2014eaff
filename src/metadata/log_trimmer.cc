#include "metadata/log_trimmer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

namespace fairfs {
namespace {

constexpr Duration kInspectionInterval = 250ms;
constexpr Duration kTrimInterval = 2s;
// A server that restarts within this time catches up from the log, without a snapshot.
constexpr Duration kRetentionTimeout = 15s;
constexpr double kMaxRetentionFraction = 0.25;
constexpr double kFullFraction = 0.5;

}  // namespace

void LogTrimmer::Start() {
  executor_.SchedulePeriodically(kInspectionInterval, [this] { InspectLog(); });
  executor_.SchedulePeriodically(kTrimInterval, [this] { TrimLog(); });
}

bool LogTrimmer::IsLogFull() const {
  return health_.used_fraction > kFullFraction || health_.is_out_of_space;
}

void LogTrimmer::InspectLog() {
  if (std::exchange(is_inspecting_, true)) return;
  log_.Inspect([this](Result<LogHealth> health) {
    is_inspecting_ = false;
    if (health && std::ranges::any_of(health->member_failures, &std::string::empty))
      health_ = std::move(*health);
  });
}

uint64_t LogTrimmer::ChooseTrimIndex() const {
  std::vector<uint64_t> durable_indexes;
  uint64_t retained_index = UINT64_MAX;
  for (const ReplicaPoller::Server& server : poller_.servers()) {
    durable_indexes.push_back(poller_.IsUp(server) ? server.status.durable_index : 0);
    if (server.progress_time && executor_.GetTime() - *server.progress_time < kRetentionTimeout)
      retained_index = std::min(retained_index, server.status.durable_index);
  }
  std::ranges::sort(durable_indexes, std::greater());
  const uint64_t majority_index = durable_indexes[durable_indexes.size() / 2];
  const bool may_retain = health_.used_fraction < kMaxRetentionFraction && !health_.is_out_of_space;
  return may_retain ? std::min(majority_index, retained_index) : majority_index;
}

void LogTrimmer::TrimLog() {
  const bool must_reclaim = health_.is_out_of_space && poller_.IsFirstServerUp();
  const uint64_t index = ChooseTrimIndex();
  if (!must_reclaim && (!replica_.HasLease() || index <= trimmed_index_)) return;
  if (std::exchange(is_trimming_, true)) return;
  log_.Trim(index, [this, index, must_reclaim](const Result<void>& trimmed) {
    if (trimmed) trimmed_index_ = std::max(trimmed_index_, index);
    is_trimming_ = must_reclaim;
    if (!must_reclaim) return;
    log_.ReclaimSpace([this](const Result<void>& reclaimed) {
      is_trimming_ = false;
      if (!reclaimed) spdlog::warn("cannot reclaim the space of the log: {}", reclaimed.error().message);
    });
  });
}

}  // namespace fairfs
