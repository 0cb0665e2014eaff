// Bounds the wait and the memory of the requests at one disk, by deferring the excess in the clients.
#pragma once

#include <absl/container/btree_map.h>

#include "scheduler/fair_queue.h"

namespace fairfs {

// A request is admitted if its job's tags predict a wait within a threshold. The threshold is the same for
// all jobs and falls as the disk fills, so a full disk admits in tag order. System jobs bypass it. Not
// thread-safe.
class AdmissionController {
 public:
  // The arguments must outlive this object.
  AdmissionController(Executor& executor, FairQueue& queue, uint64_t max_admitted_bytes = 256 * kMiB);

  // Returns std::nullopt if the request is admitted, and otherwise the receipt to reply with.
  std::optional<ServiceReceipt> Admit(const RequestTag& tag, bool is_write, uint64_t bytes);
  // For a read that needs only memory. If this returns true, Release must follow.
  bool AdmitCacheHit(uint64_t bytes);
  // The same for the copy of a write that another disk has admitted. It needs no Release.
  std::optional<ServiceReceipt> AdmitCopy(const RequestTag& tag, uint64_t bytes);
  // Returns what Admit would for a write, without admitting it.
  std::optional<ServiceReceipt> FindWriteDeferral(const RequestTag& tag, uint64_t bytes);
  // Must be called once for each admitted request, with the same arguments, when it completes or fails.
  // Returns the value for ServiceReceipt::window_bytes.
  uint64_t Release(const RequestTag& tag, bool is_write, uint64_t bytes);
  // Replaces Release for a write whose copy the other disk has deferred.
  void CancelWrite(JobId job, uint64_t bytes);

 private:
  // Deferred requests of one job with nearly the same ordering key.
  struct Cohort {
    uint64_t bytes = 0;
    TimePoint expiry_time;
  };
  using Cohorts = absl::btree_map<WallTime, Cohort>;

  std::optional<ServiceReceipt> ReserveOrDefer(const RequestTag& tag, bool is_write, uint64_t bytes);
  ByteAllowance ComputeAllowance(const RequestTag& tag, bool is_write, uint64_t bytes);
  uint64_t ComputeWindow(const ByteAllowance& allowance, uint64_t request_bytes) const;
  void ExpireCohorts(TimePoint now);

  Executor& executor_;
  FairQueue& queue_;
  const uint64_t max_admitted_bytes_;
  uint64_t admitted_bytes_ = 0;
  TimePoint expiry_time_;
  absl::btree_map<JobId, Cohorts> deferred_;
};

}  // namespace fairfs
