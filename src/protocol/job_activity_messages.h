// What the metadata leader reports about jobs to monitoring tools.
#pragma once

#include "common/units.h"
#include "protocol/metadata_context.h"

namespace fairfs {

struct JobActivity {
  static constexpr size_t kRequiredFieldCount = 5;

  std::string name;
  uint32_t uid = 0;  // Of the last request.
  uint32_t node_count = 0;
  uint64_t request_count = 0;  // Since `start_time`.
  WallTime start_time;
};

struct JobActivityReply {
  std::vector<JobActivity> jobs;
};

struct JobActivityRequest {
  FAIRFS_METADATA_REQUEST(645, JobActivityReply, false, kOther);

  RequestContext context;
  Duration max_idle_time{};  // Omits the jobs whose last request is older.
};

}  // namespace fairfs
