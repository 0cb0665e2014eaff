// Probes the etcd members, and recovers their space.
#pragma once

#include <atomic>
#include <deque>

#include "metadata/etcd_connection.h"
#include "metadata/worker_pool.h"

namespace fairfs {

class EtcdMaintenance {
 public:
  // `handle_leader` receives the index of each member that a probe finds to be etcd's working leader.
  EtcdMaintenance(EventLoop& loop, const std::deque<EtcdConnection>& connections, EtcdKeys keys,
                  absl::AnyInvocable<void(size_t)> handle_leader);

  // Probes all members in parallel. Calls that arrive during a round share the next one.
  void Inspect(Callback<LogHealth> done);
  // Blocks. Compacts the history, defragments each member and clears the NOSPACE alarms.
  Result<void> ReclaimSpace() const;
  // Returns the members other than `index` that have, or have not, answered their last probe. Thread-safe.
  std::vector<const EtcdConnection*> ListOtherMembers(size_t index, bool is_silent) const;

 private:
  struct MemberUsage {
    double used_fraction = 0;
    bool is_out_of_space = false;
    bool is_leader = false;
    uint32_t member_count = 0;
  };

  void StartRound();
  Result<MemberUsage> ProbeMember(size_t index);
  Result<etcdserverpb::RangeResponse> ReadHeadKey(const EtcdConnection& connection) const;

  const std::deque<EtcdConnection>& connections_;
  const EtcdKeys keys_;
  absl::AnyInvocable<void(size_t)> handle_leader_;
  std::vector<double> quota_bytes_;  // Zero if unknown. Each element is used by one probe at a time.
  std::vector<std::optional<LogHead>> probed_heads_;  // Used as `quota_bytes_` is.
  std::vector<std::atomic<bool>> is_silent_;
  std::vector<Callback<LogHealth>> round_callbacks_;
  std::vector<Callback<LogHealth>> next_round_callbacks_;
  LogHealth round_health_;
  size_t running_probe_count_ = 0;
  WorkerPool probe_threads_;
};

}  // namespace fairfs
