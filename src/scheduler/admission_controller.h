// Bounds the wait and the memory of the requests at one disk, by deferring the excess in the clients.
#pragma once

#include <absl/container/btree_map.h>

#include "scheduler/fair_queue.h"

namespace fairfs {

// Called by the disk that receives a request from a client; replica writes and system jobs bypass it.
// Not thread-safe.
class AdmissionController {
 public:
  // The arguments must outlive this object.
  AdmissionController(Executor& executor, FairQueue& queue, uint64_t max_admitted_bytes = 256 * kMiB);

  // Returns std::nullopt if the request is admitted, and otherwise the receipt to reply with.
  std::optional<ServiceReceipt> Admit(const RequestTag& tag, uint64_t bytes);
  // Must be called once for each admitted request, with the same `bytes`, when it completes or fails.
  // Returns the value for ServiceReceipt::credit_bytes.
  uint64_t Release(JobId job, uint64_t bytes);

 private:
  // Deferred requests with nearly the same ordering key.
  struct Cohort {
    uint64_t bytes = 0;
    TimePoint expiry_time;
  };
  struct Job {
    uint64_t admitted_bytes = 0;
    uint64_t admitted_count = 0;
    double recent_release_count = 0;
    // The bytes that were admitted at `probe_time` and are not yet released. Their drain time includes what
    // the forecast cannot see: replica writes on this disk, and the queue on the partner disk.
    uint64_t probe_bytes = 0;
    TimePoint probe_time;
    double allowance_scale = 1;
    TimePoint active_time;
    absl::btree_map<WallTime, Cohort> cohorts;
  };

  double ComputeAllowance(const Job& job, const ServiceForecast& forecast) const;
  bool HasCapacity(const Job& job, const ServiceForecast& forecast, uint64_t bytes, TimePoint now) const;
  void ExpireState(TimePoint now);

  Executor& executor_;
  FairQueue& queue_;
  const uint64_t max_admitted_bytes_;
  uint64_t admitted_bytes_ = 0;
  TimePoint expiry_time_;
  absl::btree_map<JobId, Job> jobs_;
};

}  // namespace fairfs
