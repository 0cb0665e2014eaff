#include "admin/history.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <limits>
#include <set>

#include "common/escape_text.h"

namespace fairfs {
namespace {

constexpr Duration kRecentWindow = 10s;
constexpr size_t kUnmergedIntervalCount = 12;  // Covers kRecentWindow.
constexpr size_t kMaxIntervalCount = 400;
constexpr size_t kMaxJobIntervalCount = 100'000;  // About 1 KiB each.
constexpr size_t kMaxEventCount = 1000;
constexpr size_t kMaxSampleDetailCount = 8;
constexpr size_t kMaxEventDetailCount = 24;
constexpr size_t kMaxTableJobCount = 1000;
constexpr size_t kMaxChartJobCount = 64;
constexpr size_t kMaxTableDiskCount = 200;

Json EscapeTexts(const std::vector<std::string>& texts) {
  Json escaped = Json::array();
  for (const std::string& text : texts) escaped.push_back(EscapeText(text));
  return escaped;
}

std::string RemoveDigits(std::string text) {
  std::erase_if(text, absl::ascii_isdigit);
  return text;
}

// Appends the kinds of `problems` that `details` lacks. Numbers are ignored, because many change with each
// sample.
void AddNewProblems(std::vector<std::string> problems, std::vector<std::string>& details) {
  if (details.size() >= kMaxEventDetailCount) return;
  std::set<std::string> known_kinds;
  for (const std::string& detail : details) known_kinds.insert(RemoveDigits(detail));
  std::erase_if(problems,
                [&](const std::string& problem) { return known_kinds.contains(RemoveDigits(problem)); });
  if (const size_t count = problems.size(); count > kMaxSampleDetailCount) {
    problems.resize(kMaxSampleDetailCount);
    problems.push_back(fmt::format("and {} more", count - kMaxSampleDetailCount));
  }
  details.insert(details.end(), problems.begin(), problems.end());
}

// Shortens the JSON text of a chart's value.
double RoundValue(double value) { return std::round(value * 1e5) / 1e5; }

bool IsBackground(const JobInterval& job) { return job.name.starts_with("system."); }

// Returns the delivered and the entitled cost of the jobs that are not background work.
std::pair<double, double> SumApplicationCosts(const Interval& interval) {
  std::pair<double, double> costs;
  for (const auto& [id, job] : interval.jobs) {
    if (IsBackground(job)) continue;
    costs.first += job.delivered_cost;
    costs.second += job.entitled_cost;
  }
  return costs;
}

Json EscapeFields(Json rows) {
  for (Json& row : rows) {
    for (Json& field : row) {
      if (field.is_string()) field = EscapeText(field.get<std::string>());
    }
  }
  return rows;
}

// Lists the disks that need attention first, and then the busiest.
Json DescribeDisks(const Json& health) {
  std::vector<std::pair<std::tuple<bool, bool, bool, bool, double>, const Json*>> ranked_disks;
  if (health.contains("disks")) {
    for (const Json& disk : health["disks"]) {
      if (disk["mode"] == "removed") continue;
      ranked_disks.push_back({{disk["is_up"] == false, disk["is_slow"], disk["read_error_count"] > 0,
                               disk["mode"] != "active", disk["utilization"]},
                              &disk});
    }
  }
  std::ranges::stable_sort(ranked_disks, std::greater(), [](const auto& entry) { return entry.first; });
  Json rows = Json::array();
  for (size_t index = 0; index < std::min(ranked_disks.size(), kMaxTableDiskCount); ++index)
    rows.push_back(*ranked_disks[index].second);
  return {{"disk_count", ranked_disks.size()}, {"rows", EscapeFields(std::move(rows))}};
}

}  // namespace

void History::AddSample(Json health, Interval interval) {
  health_ = std::move(health);
  RecordHealth(interval);
  intervals_.push_back(std::move(interval));
  if (retention_) {
    const double oldest_time = intervals_.back().end_time - ConvertToSeconds(*retention_);
    while (intervals_.front().end_time < oldest_time) intervals_.pop_front();
    if (intervals_.size() > kUnmergedIntervalCount) {
      for (auto& [id, job] : intervals_[intervals_.size() - kUnmergedIntervalCount - 1].jobs)
        job.server_bytes = std::vector<uint64_t>();
    }
  }
  CompactIntervals();
  AssignColors();
}

void History::AddEvent(HistoryEvent event) {
  events_.push_back(std::move(event));
  if (events_.size() > kMaxEventCount) events_.pop_front();
}

void History::RecordHealth(const Interval& interval) {
  double start_time = interval.GetStartTime();
  if (interval.duration_s > ConvertToSeconds(kStaleSampleAge)) {
    AddEvent({start_time, interval.end_time, "unobserved", {"the monitor took no sample"}});
    start_time = interval.end_time;
  }
  const std::string kind = health_["health"];
  if (kind == "healthy") return;
  const bool is_continued = !events_.empty() && !intervals_.empty() && events_.back().kind == kind &&
                            events_.back().end_time == intervals_.back().end_time;
  if (!is_continued) AddEvent({.start_time = start_time, .kind = kind});
  HistoryEvent& event = events_.back();
  event.end_time = interval.end_time;
  AddNewProblems(health_["problems"].get<std::vector<std::string>>(), event.details);
}

// Merges the neighbours that are shortest for their age, so resolution falls with age and no sum is lost.
void History::CompactIntervals() {
  const auto is_over_limit = [&] {
    size_t job_interval_count = 0;
    for (const Interval& interval : intervals_) job_interval_count += interval.jobs.size();
    return intervals_.size() > kMaxIntervalCount || job_interval_count > kMaxJobIntervalCount;
  };
  while (intervals_.size() > kUnmergedIntervalCount + 1 && is_over_limit()) {
    double age_s = 0;
    std::pair<double, size_t> best(std::numeric_limits<double>::infinity(), 1);
    for (size_t index = intervals_.size() - 1; index > 0; --index) {
      age_s += intervals_[index].duration_s;
      if (index + kUnmergedIntervalCount >= intervals_.size()) continue;
      const std::pair candidate((intervals_[index - 1].duration_s + intervals_[index].duration_s) / age_s,
                                index);
      best = std::min(best, candidate);
    }
    const size_t index = best.second;
    intervals_[index - 1].Append(intervals_[index]);
    intervals_.erase(intervals_.begin() + static_cast<ptrdiff_t>(index));
  }
}

void History::AssignColors() {
  std::erase_if(color_indexes_, [&](const auto& entry) {
    return std::none_of(intervals_.rbegin(), intervals_.rend(),
                        [&](const Interval& interval) { return interval.jobs.contains(entry.first); });
  });
  std::set<size_t> used_indexes;
  for (const auto& [id, index] : color_indexes_) used_indexes.insert(index);
  size_t free_index = 0;
  for (const JobId id : SelectJobs(intervals_.back(), SIZE_MAX)) {
    while (used_indexes.contains(free_index)) ++free_index;
    if (color_indexes_.emplace(id, free_index).second) ++free_index;
  }
}

size_t History::GetColorIndex(JobId job) const {
  const auto entry = color_indexes_.find(job);
  return entry == color_indexes_.end() ? color_indexes_.size() + job.value % 360 : entry->second;
}

Interval History::MergeIntervals(Duration window) const {
  auto first = intervals_.end();
  for (double duration_s = 0; first != intervals_.begin() && duration_s < ConvertToSeconds(window);)
    duration_s += (--first)->duration_s;
  Interval total;
  for (; first != intervals_.end(); ++first) total.Append(*first);
  return total;
}

Json History::DescribeTable(const Interval& interval) const {
  const std::vector<JobId> charted_ids = SelectJobs(interval, kMaxChartJobCount);
  Json jobs = Json::array();
  for (const JobId id : SelectJobs(interval, kMaxTableJobCount)) {
    Json& job = jobs.emplace_back(DescribeJob(interval, id));
    job["color_index"] = GetColorIndex(id);
    if (std::ranges::count(charted_ids, id) == 0) job["server_bytes_per_s"].clear();
  }
  return {
      {"duration_s", interval.duration_s}, {"job_count", interval.jobs.size()}, {"jobs", std::move(jobs)}};
}

Json History::DescribeSeries(const Interval& total) const {
  constexpr std::array kFields = {"delivered_share", "entitled_share", "bytes_per_s", "p99_ms"};
  std::vector<std::pair<const Interval*, std::pair<double, double>>> intervals;
  Json times = Json::array();
  for (const Interval& interval : intervals_) {
    const double middle_time = interval.end_time - interval.duration_s / 2;
    if (interval.duration_s <= 0 || middle_time < total.GetStartTime()) continue;
    intervals.emplace_back(&interval, SumApplicationCosts(interval));
    times.push_back(middle_time);
  }
  Json jobs = Json::array();
  for (const JobId id : SelectJobs(total, kMaxChartJobCount)) {
    const bool is_background = IsBackground(total.jobs.at(id));
    Json series = {{"name", DescribeJob(total, id)["name"]},
                   {"color_index", GetColorIndex(id)},
                   {"is_background", is_background}};
    for (const char* field : kFields) series[field] = Json::array();
    for (const auto& [interval, costs] : intervals) {
      Json job = interval->jobs.contains(id) ? DescribeJob(*interval, id) : Json();
      // Background work fills the disks' spare time, which would shrink every share of all service.
      if (!job.is_null() && !is_background) {
        const JobInterval& sums = interval->jobs.at(id);
        job["delivered_share"] = costs.first > 0 ? sums.delivered_cost / costs.first : 0;
        job["entitled_share"] = costs.second > 0 ? sums.entitled_cost / costs.second : 0;
      }
      for (const char* field : kFields) series[field].push_back(job.is_null() ? 0 : RoundValue(job[field]));
    }
    jobs.push_back(std::move(series));
  }
  return {{"times", std::move(times)}, {"jobs", std::move(jobs)}};
}

Json History::DescribeEvents(double start_time) const {
  Json events = Json::array();
  for (const HistoryEvent& event : events_) {
    if (event.end_time < start_time) continue;
    events.push_back({{"start_time", event.start_time},
                      {"end_time", event.end_time},
                      {"kind", event.kind},
                      {"details", EscapeTexts(event.details)}});
  }
  return events;
}

Json History::DescribePage(Duration window) const {
  const Interval total = MergeIntervals(window);
  return {{"is_live", retention_.has_value()},
          {"cluster", EscapeText(health_["cluster"].get<std::string>())},
          {"health", health_["health"]},
          {"problems", EscapeTexts(health_["problems"].get<std::vector<std::string>>())},
          {"usage", health_.value("usage", Json())},
          {"pools", EscapeFields(health_.value("pools", Json::array()))},
          {"metadata_servers", EscapeFields(health_.value("metadata_servers", Json::array()))},
          {"disks", DescribeDisks(health_)},
          {"start_time", total.GetStartTime()},
          {"end_time", total.end_time},
          {"stale_age_s", ConvertToSeconds(kStaleSampleAge)},
          {"events", DescribeEvents(total.GetStartTime())},
          {"recent", retention_ ? DescribeTable(MergeIntervals(kRecentWindow)) : Json()},
          {"total", DescribeTable(total)},
          {"series", DescribeSeries(total)}};
}

}  // namespace fairfs
