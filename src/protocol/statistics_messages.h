// The counters that a storage shard reports to monitoring tools.
#pragma once

#include <array>
#include <cmath>
#include <string>
#include <vector>

#include "common/ids.h"
#include "protocol/code_set_table.h"
#include "rpc/typed_rpc.h"

namespace fairfs {

// Bucket i counts latencies of at most 2^(i/4) x 10 us; the last one counts all longer ones too.
using LatencyHistogram = std::array<uint32_t, 96>;

inline size_t GetLatencyBucket(Duration latency) {
  const double bucket = std::ceil(4 * std::log2(std::max(1.0, ConvertToSeconds(latency) / 10e-6)));
  return std::min<size_t>(bucket, LatencyHistogram().size() - 1);
}

inline double GetBucketLimitSeconds(size_t bucket) { return 10e-6 * std::exp2(bucket / 4.0); }

// Totals of the client requests that a shard has completed for a job since the job was last idle.
struct JobTotals {
  static constexpr size_t kRequiredFieldCount = 9;

  JobId job;
  WallTime start_time;  // Changes whenever the totals restart from zero.
  uint64_t bytes = 0;
  uint64_t request_count = 0;
  uint64_t overdue_count = 0;  // Requests that took over 2 s after their admission.
  Duration client_wait{};
  Duration queue_time{};
  Duration disk_time{};  // From dispatch to the reply, so it includes the wait for the other copy.
  LatencyHistogram latencies{};
};

// Over the disks of one pool, averaged over about a second.
struct JobStatistics {
  static constexpr size_t kRequiredFieldCount = 8;

  JobId job;
  double weight = 1;  // After the division of its account's weight.
  double bytes_per_s = 0;
  // Fractions of the cost that all jobs receive.
  double delivered_share = 0;
  double entitled_share = 0;
  uint32_t disk_count = 0;
  double cost_per_s = 0;
  double limit_bytes_per_s = 0;  // 0 is unlimited.
  PoolId pool;
};

struct SlotStatistics {
  static constexpr size_t kRequiredFieldCount = 4;

  uint32_t slot = 0;
  uint64_t incarnation = 0;
  std::string failure;  // Also for a disk that could not be opened, which is in no heartbeat.
  uint64_t read_error_count = 0;
  uint64_t damaged_object_count = 0;  // Those with lost pieces, in the groups of which the disk is a member.
};

struct ShardStatistics {
  static constexpr size_t kRequiredFieldCount = 4;

  std::vector<JobTotals> totals;
  std::vector<JobStatistics> shares;
  std::vector<SlotStatistics> slots;
  std::string release;
  std::string user_verification_failure;  // See GetUserVerificationFailure.
};

struct GetShardStatisticsRequest {
  static constexpr MessageType kType = 110;
  static constexpr Access kAccess = Access::kAnyPeer;
  using Reply = ShardStatistics;
};

}  // namespace fairfs
