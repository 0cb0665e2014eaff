// The keys of workload_model that limit the links of the storage servers, from the start of the jobs on:
//   link_mbit_s=R              Each link has this rate in each direction.
//   link_spread=F              A link's rate is instead drawn log-uniformly from R / F to R.
//   link_slow_fraction=P       With this probability, the draw is multiplied by link_slow_factor (0.2).
//   link_redraw_s=T            Each link draws again after exponential times with this mean.
//   link_change=TIME_S:SERVER:R  Sets one link's rate at that time. May be repeated.
//   link_buffer_ms=T           See ModelLinks.
#pragma once

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <map>
#include <random>

#include "bench/workload.h"

namespace fairfs {

struct LinkChange {
  Duration time{};
  ServerId server;
  double bytes_per_s = 0;
};

struct LinkSchedule {
  double mbit_s = 0;  // Zero means unlimited.
  double spread = 1;
  double slow_fraction = 0;
  double slow_factor = 0.2;
  double redraw_s = 0;  // Zero means never.
  double buffer_ms = 20;
  std::vector<LinkChange> changes;
};

inline constexpr double kBytesPerMegabit = 1e6 / 8;

inline std::optional<LinkChange> ParseLinkChange(const std::string& text) {
  const std::vector<std::string> fields = absl::StrSplit(text, ':');
  double time_s = 0;
  ServerId server;
  double mbit_s = 0;
  if (fields.size() != 3 || !absl::SimpleAtod(fields[0], &time_s) ||
      !absl::SimpleAtoi(fields[1], &server.value) || !absl::SimpleAtod(fields[2], &mbit_s) || mbit_s <= 0) {
    return std::nullopt;
  }
  return LinkChange{ConvertFromSeconds(time_s), server, mbit_s * kBytesPerMegabit};
}

// Removes its keys from `overrides`.
inline Result<LinkSchedule> ExtractLinkSchedule(std::vector<std::string>& overrides) {
  LinkSchedule schedule;
  const std::map<std::string, double*> numbers{{"link_mbit_s", &schedule.mbit_s},
                                               {"link_spread", &schedule.spread},
                                               {"link_slow_fraction", &schedule.slow_fraction},
                                               {"link_slow_factor", &schedule.slow_factor},
                                               {"link_redraw_s", &schedule.redraw_s},
                                               {"link_buffer_ms", &schedule.buffer_ms}};
  for (const std::string& setting : std::exchange(overrides, {})) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(setting, absl::MaxSplits('=', 1));
    if (parts.first == "link_change") {
      const std::optional<LinkChange> change = ParseLinkChange(parts.second);
      if (!change) return MakeError(ErrorCode::kInvalidArgument, "{} is not TIME_S:SERVER:MBIT_S", setting);
      schedule.changes.push_back(*change);
    } else if (const auto number = numbers.find(parts.first); number == numbers.end()) {
      overrides.push_back(setting);
    } else if (!absl::SimpleAtod(parts.second, number->second) || *number->second < 0) {
      return MakeError(ErrorCode::kInvalidArgument, "{} is not a non-negative number", setting);
    }
  }
  return schedule;
}

// Returns the changes during `workload`, in order of time.
inline std::vector<LinkChange> ListLinkChanges(const LinkSchedule& schedule, const Workload& workload) {
  std::vector<LinkChange> changes;
  for (uint32_t server = 0; schedule.mbit_s > 0 && server < workload.server_count; ++server) {
    std::mt19937_64 random(MixBits(workload.seed) + server);
    std::uniform_real_distribution<double> uniform;
    for (Duration time{}; time < workload.duration;) {
      double mbit_s = schedule.mbit_s / std::pow(schedule.spread, uniform(random));
      if (uniform(random) < schedule.slow_fraction) mbit_s *= schedule.slow_factor;
      changes.push_back({time, {server}, mbit_s * kBytesPerMegabit});
      if (schedule.redraw_s == 0) break;
      time += ConvertFromSeconds(schedule.redraw_s * std::exponential_distribution<double>()(random));
    }
  }
  std::ranges::copy_if(schedule.changes, std::back_inserter(changes),
                       [&](const LinkChange& change) { return change.time < workload.duration; });
  std::ranges::stable_sort(changes, {}, &LinkChange::time);
  return changes;
}

// Returns the mean over `duration` of the sum of the limited links' rates.
inline double ComputeMeanLinkCapacity(const std::vector<LinkChange>& changes, Duration duration) {
  std::map<ServerId, double> rates;
  double byte_count = 0;
  for (const LinkChange& change : changes) {
    const double earlier_rate = std::exchange(rates[change.server], change.bytes_per_s);
    byte_count += (change.bytes_per_s - earlier_rate) * ConvertToSeconds(duration - change.time);
  }
  return byte_count / ConvertToSeconds(duration);
}

}  // namespace fairfs
