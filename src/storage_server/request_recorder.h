// Counts a shard's completed client requests for each job.
#pragma once

#include <absl/container/btree_map.h>

#include "common/executor.h"
#include "protocol/scheduling_messages.h"
#include "protocol/statistics_messages.h"

namespace fairfs {

// Forgets a job after one to two idle minutes.
class RequestRecorder {
 public:
  explicit RequestRecorder(Executor& executor);

  TimePoint GetTime() const { return executor_.GetTime(); }
  void RecordRequest(JobId job, uint64_t bytes, Duration client_wait, TimePoint admission_time,
                     const ServiceReceipt& receipt);
  std::vector<JobTotals> ListTotals() const;

 private:
  struct Entry {
    JobTotals totals;
    bool is_active = false;
  };

  Executor& executor_;
  absl::btree_map<JobId, Entry> entries_;
};

}  // namespace fairfs
