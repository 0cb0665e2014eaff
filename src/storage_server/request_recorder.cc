#include "storage_server/request_recorder.h"

namespace fairfs {
namespace {

constexpr Duration kIdleTime = 1min;
constexpr Duration kPromisedWait = 2s;

}  // namespace

RequestRecorder::RequestRecorder(Executor& executor) : executor_(executor) {
  executor_.SchedulePeriodically(kIdleTime, [this] {
    absl::erase_if(entries_, [](const auto& entry) { return !entry.second.is_active; });
    for (auto& [job, entry] : entries_) entry.is_active = false;
  });
}

void RequestRecorder::RecordRequest(JobId job, uint64_t bytes, Duration client_wait, TimePoint admission_time,
                                    const ServiceReceipt& receipt) {
  const Duration server_time = executor_.GetTime() - admission_time;
  client_wait = std::clamp<Duration>(client_wait, 0s, 1h);
  Entry& entry = entries_[job];
  entry.is_active = true;
  JobTotals& totals = entry.totals;
  totals.job = job;
  if (totals.request_count == 0) totals.start_time = executor_.GetWallTime();
  totals.bytes += bytes;
  ++totals.request_count;
  totals.overdue_count += server_time > kPromisedWait ? 1 : 0;
  totals.client_wait += client_wait;
  totals.queue_time += receipt.queue_time;
  totals.disk_time += server_time - receipt.queue_time;
  ++totals.latencies[GetLatencyBucket(client_wait + server_time)];
}

std::vector<JobTotals> RequestRecorder::ListTotals() const {
  std::vector<JobTotals> totals;
  for (const auto& [job, entry] : entries_) totals.push_back(entry.totals);
  return totals;
}

}  // namespace fairfs
