#include "migration/migration_policy.h"

namespace fairfs {
namespace {

// A job that is alone is paced from 65% on.
constexpr double kFillingFraction = 0.4;
constexpr double kShortFraction = 0.6;
// A temporary file is often deleted within this time.
constexpr Duration kMinClosedAge = 10s;
// A writer that is filling the segment returns to each of its objects sooner. A paced one waits longer.
constexpr Duration kMinIdleTime = 500ms;
// While other segments make room, a paced writer will complete this one. Its parts would be encoded twice.
constexpr Duration kMinPacedIdleTime = 2s;
// Keeps a slow log from becoming many short bases.
constexpr uint64_t kMinOpenBytes = 4 * kMiB;
// An object's share is exact only to a few stripe units.
constexpr double kMinFullFraction = 0.9;
// A segment that takes long to fill should leave short flash in parts.
constexpr uint64_t kMinPartitionedLength = 512 * kMiB;

std::optional<Thoroughness> JudgeOpenFile(Pressure pressure, const ObjectActivity& activity,
                                          const ObjectState& state) {
  if (pressure < Pressure::kFillingFlash) return std::nullopt;
  const bool is_short = pressure == Pressure::kShortFlash;
  const bool is_worth_a_base = activity.data_bytes >= kMinOpenBytes || activity.idle_time >= kMinClosedAge;
  const Duration min_idle_time = activity.is_space_being_freed ? kMinPacedIdleTime : kMinIdleTime;
  if (activity.idle_time >= min_idle_time && is_worth_a_base)
    return is_short ? Thoroughness::kNewData : Thoroughness::kDenseRuns;
  const double fraction = static_cast<double>(activity.data_bytes) /
                          static_cast<double>(std::max<uint64_t>(state.share_bytes, 1));
  if (is_short && state.segment_length >= kMinPartitionedLength && fraction >= 0.25)
    return Thoroughness::kDenseRuns;
  if (fraction >= kMinFullFraction && activity.idle_time > 0s) return Thoroughness::kFilledGaps;
  return std::nullopt;
}

}  // namespace

Pressure ClassifyPressure(bool is_flash, double used_fraction) {
  if (!is_flash) return Pressure::kHardDisk;
  if (used_fraction >= kShortFraction) return Pressure::kShortFlash;
  return used_fraction >= kFillingFraction ? Pressure::kFillingFlash : Pressure::kAmpleFlash;
}

MigrationVerdict JudgeObject(const MigrationConfig& config, Pressure pressure, const ObjectActivity& activity,
                             const ObjectState& state) {
  if (!state.may_migrate) return {.stays = true};
  const bool is_small = !state.has_writer && state.file_size <= kFirstSegmentSize;
  if (is_small && pressure != Pressure::kHardDisk && pressure != Pressure::kShortFlash)
    return {.stays = true};
  const Duration age = state.has_writer ? activity.idle_time : std::max(activity.idle_time, state.change_age);
  if (age >= config.cold_age) return {Thoroughness::kAllData};
  if (state.has_writer) return {JudgeOpenFile(pressure, activity, state)};
  if (pressure == Pressure::kHardDisk ||
      (age < kMinClosedAge && (is_small || pressure == Pressure::kAmpleFlash)))
    return {};
  return {Thoroughness::kNewData};
}

}  // namespace fairfs
