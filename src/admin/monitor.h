// Samples a cluster in the background, and serves the result over HTTP.
#pragma once

#include <deque>
#include <mutex>
#include <thread>

#include "admin/sampler.h"

namespace fairfs {

// Takes a sample each second on its own thread. Thread-safe.
class Monitor {
 public:
  // Keeps the last `max_sample_count` samples.
  Monitor(std::unique_ptr<AdminClient> client, size_t max_sample_count);

  Json GetLatestSample() const;
  // Returns the samples, oldest first, each with only its busiest jobs and without its disks.
  Json GetHistory() const;

 private:
  void RecordSample();

  const std::unique_ptr<AdminClient> client_;
  Sampler sampler_;
  const size_t max_sample_count_;
  mutable std::mutex mutex_;
  Json latest_sample_;
  std::deque<Json> history_;
  std::jthread thread_;
};

// Serves the dashboard at / and Prometheus metrics at /metrics. Returns only on failure.
Result<void> ServeMonitor(const Monitor& monitor, const std::string& address);

}  // namespace fairfs
