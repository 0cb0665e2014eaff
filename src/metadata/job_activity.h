// The users, nodes and request counts of the jobs that have recently sent metadata requests.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/executor.h"
#include "common/lifetime.h"
#include "protocol/job_activity_messages.h"

namespace fairfs {

// Held in the leader's memory, for monitoring only.
class JobActivityTable {
 public:
  explicit JobActivityTable(Executor& executor);

  // `context.job` is the resolved name. Ignores the periodic requests of idle clients and of monitors.
  void RecordRequest(MessageType type, const RequestContext& context);
  JobActivityReply ListActivity(Duration max_idle_time) const;

 private:
  struct Entry {
    uint32_t uid = 0;
    uint64_t request_count = 0;
    WallTime start_time;
    TimePoint request_time;
    absl::flat_hash_map<uint64_t, TimePoint> node_request_times;
  };

  void ExpireEntries();

  Executor& executor_;
  absl::flat_hash_map<std::string, Entry> entries_;
  size_t node_entry_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace fairfs
