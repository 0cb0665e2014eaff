#include "bench/report_page.h"

#include <algorithm>

#include "admin/dashboard.h"
#include "bench/fault_injection.h"
#include "common/escape_text.h"

namespace fairfs {
namespace {

// Makes `intervals`, which must not be empty, cover exactly the time from `start_time` to `end_time`.
void FitIntervalsToRun(std::deque<Interval>& intervals, double start_time, double end_time) {
  while (intervals.size() > 1 && (intervals[intervals.size() - 2].end_time > end_time - 0.5)) {
    intervals[intervals.size() - 2].Append(intervals.back());
    intervals.pop_back();
  }
  while (intervals.size() > 1 && intervals.front().end_time < start_time + 0.5) {
    intervals[0].Append(intervals[1]);
    intervals.erase(intervals.begin() + 1);
  }
  intervals.back().end_time = end_time;
  for (Interval& interval : intervals)
    interval.duration_s = interval.end_time - std::exchange(start_time, interval.end_time);
}

void ReplaceCountersWithTrace(const Workload& workload, const RunResults& results,
                              std::deque<Interval>& intervals) {
  std::vector<JobId> ids;
  for (const JobSpec& spec : workload.jobs) {
    ids.push_back(MakeJobId(spec.name));
    intervals.back().jobs[ids.back()].name = spec.name;  // Lists a job that completed no request too.
    for (Interval& interval : intervals) {
      const auto job = interval.jobs.find(ids.back());
      if (job == interval.jobs.end()) continue;
      job->second.bytes = 0;
      job->second.latencies = {};
    }
  }
  for (const TraceRow& row : results.rows) {
    const auto interval =
        std::ranges::lower_bound(intervals.begin(), intervals.end() - 1,
                                 (results.start_unix_us + row.end_us) / 1e6, {}, &Interval::end_time);
    JobInterval& job = interval->jobs[ids[row.job]];
    ++job.latencies[GetLatencyBucket((row.end_us - row.start_us) * 1us)];
    if (row.status == TraceStatus::kOk && row.end_us < workload.duration / 1us) job.bytes += row.bytes;
  }
}

}  // namespace

std::string RenderReportPage(const Workload& workload, const RunResults& results, History history) {
  const double start_time = results.start_unix_us / 1e6;
  FitIntervalsToRun(history.intervals(), start_time, start_time + ConvertToSeconds(workload.duration));
  ReplaceCountersWithTrace(workload, results, history.intervals());
  for (const FaultSpec& fault : workload.faults) {
    const double time = start_time + ConvertToSeconds(fault.time);
    history.AddEvent({time, time, "injected", {DescribeFault(fault)}});
  }
  Json page_data = history.DescribePage(Duration::max());
  page_data["cluster"] = EscapeText(workload.name);
  return RenderDashboard(page_data);
}

}  // namespace fairfs
