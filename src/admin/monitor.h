// Samples a cluster in the background, and serves the result over HTTP.
#pragma once

#include <mutex>
#include <thread>

#include "admin/history.h"
#include "admin/sampler.h"

namespace fairfs {

// Takes a sample each second on its own thread. Thread-safe.
class Monitor {
 public:
  // `retention` is as for History.
  Monitor(std::unique_ptr<AdminClient> client, std::optional<Duration> retention);

  // Returns History::DescribePage's document with "age_s", the age of the last sample.
  Json DescribePage(Duration window) const;
  std::string BuildMetrics() const;
  // Takes a last sample and returns the history. No other call may follow.
  History StopSampling();

 private:
  void RecordSample();

  const std::unique_ptr<AdminClient> client_;
  Sampler sampler_;
  mutable std::mutex mutex_;
  History history_;
  TimePoint sample_time_;
  std::jthread thread_;
};

// Serves the dashboard at / and Prometheus metrics at /metrics. Returns only on failure.
Result<void> ServeMonitor(std::unique_ptr<AdminClient> client, const std::string& address);

}  // namespace fairfs
