// The past of a cluster, in bounded memory, and the data of the web page.
#pragma once

#include <deque>

#include "admin/interval.h"

namespace fairfs {

// A sample that is older than this no longer describes the cluster.
inline constexpr Duration kStaleSampleAge = 8s;

// A span of time in which the cluster was not healthy or not observed, or an injected fault.
struct HistoryEvent {
  double start_time = 0;  // Unix time in seconds.
  double end_time = 0;
  std::string kind;                  // "degraded", "unavailable", "unobserved" or "injected".
  std::vector<std::string> details;  // Raw text.
};

class History {
 public:
  // Intervals that ended `retention` ago are dropped. Without a retention the history is one benchmark run,
  // and it keeps each server's bytes throughout.
  explicit History(std::optional<Duration> retention) : retention_(retention) {}

  // `health` is DescribeHealth's document at the end of `interval`. Merges old intervals to bound memory.
  void AddSample(Json health, Interval interval);
  void AddEvent(HistoryEvent event);

  // Returns the sum of the intervals at the end that cover `window`, or of all if they cover less.
  Interval MergeIntervals(Duration window) const;
  // Returns the data of dashboard.html for that `window`. Needs at least one sample.
  Json DescribePage(Duration window) const;

  const Json& health() const { return health_; }
  std::deque<Interval>& intervals() { return intervals_; }

 private:
  void RecordHealth(const Interval& interval);
  void CompactIntervals();
  void AssignColors();
  Json DescribeTable(const Interval& interval) const;
  Json DescribeSeries(const Interval& total) const;
  Json DescribeEvents(double start_time) const;
  size_t GetColorIndex(JobId job) const;

  std::optional<Duration> retention_;
  Json health_;
  std::deque<Interval> intervals_;
  std::deque<HistoryEvent> events_;
  std::map<JobId, size_t> color_indexes_;  // Constant while the job is in any interval.
};

}  // namespace fairfs
