#include "scheduler/link_planner.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/timings.h"
#include "scheduler/tuning.h"

namespace fairfs {
namespace {

// A queue is long if it has this multiple of the typical server's bytes and exceeds the first wait, or this
// multiple of the typical wait and exceeds the second.
constexpr double kLongQueueRatio = 4;
constexpr double kMinLongWaitSeconds = 0.03;
constexpr double kSevereWaitSeconds = 0.25;
// At the start of a burst, the first reports would be compared with idle ones.
constexpr Duration kConfirmationTime = kHeartbeatInterval * 6 / 5;
// A queue also wanders at random among equal servers. So it never counts at a server that has the first
// fraction of the level that the others could reach, and with the second only if it lasts longer.
constexpr double kEqualLevelRatio = 0.8;
constexpr double kSimilarLevelRatio = 0.6;
constexpr Duration kSimilarConfirmationTime = 1500ms;
constexpr double kTargetUtilization = 0.85;
// With random arrivals of this size, a server's spare capacity is one request for each wait.
constexpr double kRequestSize = 64 * kKiB;
// On a fast link, the round trip hides that. A server with this wait may take twice its rate.
constexpr double kIdleWaitSeconds = 0.01;
constexpr double kMinWaitSeconds = 1e-4;
constexpr double kMaxLevelGrowth = 4;
// Slow servers must not count as typical, also if they are one of two.
constexpr double kRateQuantile = 0.6;
constexpr double kWaitQuantile = 0.45;
constexpr Duration kPeakLevelTime = 10s;
constexpr Duration kExpectedLevelTime = 2s;
// A capacity approaches the estimate from a short wait in the first time. Without such a sign, it grows by a
// factor of e in the second, while the server's wait is at most kProbeWaitRatio times the typical one.
constexpr Duration kRecoveryTime = 1s;
constexpr Duration kProbeTime = 8s;
constexpr double kProbeWaitRatio = 1.5;
constexpr double kMaxRecoveryRatio = 8;
// A server that has stalled for a moment soon gets writes again, which measure it.
constexpr double kMinFactor = 1.0 / 128;
constexpr double kForgottenFactor = 2;
constexpr double kAnnouncedRatio = 0.8;
constexpr Duration kMaxStep = 1s;

double FindQuantile(std::vector<double> values, double fraction) {
  if (values.empty()) return 0;
  const auto position = values.begin() + std::lround(fraction * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, position);
  return *position;
}

double ReplaceInvalid(float value) { return std::isnormal(value) && value > 0 ? value : 0; }

// Returns `capacity` after `elapsed`, for a server that receives `rate` with no long queue.
double RaiseCapacity(double capacity, double rate, double wait_s, double typical_wait_s, Duration elapsed) {
  if (rate > 0 && wait_s > 0) {
    const double estimate =
        rate + std::max(kRequestSize, rate * kIdleWaitSeconds) / std::max(wait_s, kMinWaitSeconds);
    capacity *= std::pow(std::clamp(estimate / capacity, 1.0, kMaxRecoveryRatio),
                         1 - ComputeDecay(elapsed, kRecoveryTime));
  }
  return wait_s <= kProbeWaitRatio * typical_wait_s ? capacity / ComputeDecay(elapsed, kProbeTime) : capacity;
}

}  // namespace

struct LinkPlanner::Sample {
  ServerId server;
  std::vector<DiskId> disks;
  double rate = 0;
  double wait_s = 0;
  bool is_limited = false;
  double backlog_s = 0;  // The longest of one job's writes on one disk.

  double GetLevel() const { return rate / static_cast<double>(disks.size()); }
};

struct LinkPlanner::Typical {
  double level = 0;
  double growth = 1;  // Its capacity, as its wait suggests, divided by its rate.
  double wait_s = 0;
  double queued_bytes = 0;
  double backlog_s = 0;

  bool HasLongQueue(const Sample& sample) const {
    if (sample.wait_s <= backlog_s) return false;  // Writers wait longer for disks.

    // Payloads that were sent without credit queue in the network, where they do not count as a limit.
    if (sample.wait_s > std::max(kSevereWaitSeconds, kLongQueueRatio * wait_s)) return true;
    return sample.is_limited && sample.wait_s > kMinLongWaitSeconds &&
           sample.rate * sample.wait_s > kLongQueueRatio * queued_bytes;
  }
};

std::vector<LinkPlanner::Sample> LinkPlanner::CollectSamples(const ClusterMap& map,
                                                             std::span<const PlacementDisk> statuses) const {
  std::map<ServerId, Sample> by_server;
  for (const DiskInfo& disk : map.disks) {
    if (disk.pool != pool_ || !disk.IsPlaceable()) continue;
    Sample& sample = by_server.try_emplace(disk.server, Sample{disk.server}).first->second;
    sample.disks.push_back(disk.id);
    const PlacementDisk& status = statuses[disk.id.value];
    if (status.is_report_overdue) continue;
    // Each shard reports at its own time.
    if (const LinkLoad& link = status.load.link; ReplaceInvalid(link.wait_s) >= sample.wait_s) {
      sample.rate = ReplaceInvalid(link.bytes_per_s);
      sample.wait_s = ReplaceInvalid(link.wait_s);
      sample.is_limited = link.is_limited;
    }
    for (const JobLoad& job : status.load.jobs)
      sample.backlog_s = std::max(sample.backlog_s, ReplaceInvalid(job.write_backlog_s));
  }
  std::vector<Sample> samples;
  samples.reserve(by_server.size());
  for (auto& [server, sample] : by_server) samples.push_back(std::move(sample));
  return samples;
}

LinkPlanner::Typical LinkPlanner::FindTypical(const std::vector<Sample>& samples) {
  Typical typical;
  std::vector<double> levels;
  std::vector<double> rates;
  std::vector<double> waits_s;
  for (const Sample& sample : samples) {
    typical.backlog_s += sample.backlog_s / static_cast<double>(samples.size());
    levels.push_back(sample.GetLevel());
    rates.push_back(sample.rate);
    if (sample.rate > 0) waits_s.push_back(sample.wait_s);
  }
  typical.level = FindQuantile(std::move(levels), kRateQuantile);
  typical.wait_s = std::max(FindQuantile(std::move(waits_s), kWaitQuantile), kMinWaitSeconds);
  typical.queued_bytes = typical.wait_s * FindQuantile(std::move(rates), kRateQuantile);
  typical.growth = std::min(1 + kRequestSize / std::max(typical.queued_bytes, 1.0), kMaxLevelGrowth);
  return typical;
}

bool LinkPlanner::ConfirmCongestion(const Sample& sample, const Typical& typical) {
  const double ratio = sample.GetLevel() / std::max({peak_level_, typical.growth * typical.level, 1.0});
  if (!typical.HasLongQueue(sample)) {
    queue_times_.erase(sample.server);
    return false;
  }
  const Duration age = update_time_ - queue_times_.try_emplace(sample.server, update_time_).first->second;
  return ratio < kEqualLevelRatio &&
         age >= (ratio < kSimilarLevelRatio ? kConfirmationTime : kSimilarConfirmationTime);
}

LinkPlan LinkPlanner::UpdateServer(const Sample& sample, const Typical& typical, Duration elapsed) {
  const bool is_congested = ConfirmCongestion(sample, typical);
  if (!is_congested && !slow_servers_.contains(sample.server)) return {};
  SlowServer& server = slow_servers_[sample.server];
  server.expected_level = std::max(server.expected_level * ComputeDecay(elapsed, kExpectedLevelTime),
                                   is_congested ? typical.growth * typical.level : 0);
  const double demand =
      std::max({peak_level_, server.expected_level, 1.0}) * static_cast<double>(sample.disks.size());
  server.capacity = is_congested
                        ? std::max(sample.rate, kMinFactor * demand)
                        : RaiseCapacity(server.capacity, sample.rate, sample.wait_s, typical.wait_s, elapsed);
  const double factor = kTargetUtilization * server.capacity / demand;
  if (factor > kForgottenFactor) slow_servers_.erase(sample.server);
  return {.factor = static_cast<float>(std::min(factor, 1.0)),
          .congested_wait_s = static_cast<float>(is_congested ? sample.wait_s : 0)};
}

bool LinkPlanner::UpdatePlan(const ClusterMap& map, std::span<PlacementDisk> statuses, TimePoint now) {
  const Duration elapsed = std::min(now - std::exchange(update_time_, now), kMaxStep);
  const std::vector<Sample> samples = CollectSamples(map, statuses);
  const Typical typical = FindTypical(samples);
  peak_level_ = std::max(typical.level, peak_level_ * ComputeDecay(elapsed, kPeakLevelTime));
  bool has_fallen = false;
  for (const Sample& sample : samples) {
    const LinkPlan plan = UpdateServer(sample, typical, elapsed);
    for (const DiskId disk : sample.disks) statuses[disk.value].link = plan;
    const auto server = slow_servers_.find(sample.server);
    if (server == slow_servers_.end()) continue;
    double& announced_factor = server->second.announced_factor;
    const bool is_lower = plan.IsCongested() && plan.factor < kAnnouncedRatio * announced_factor;
    if (is_lower || plan.factor > announced_factor) announced_factor = plan.factor;
    has_fallen |= is_lower;
  }
  return has_fallen;
}

}  // namespace fairfs
