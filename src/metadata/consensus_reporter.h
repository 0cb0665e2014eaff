// Answers for the state of the log when there may be no leader: to etcd launchers and to administrators.
#pragma once

#include <map>

#include "metadata/log_trimmer.h"
#include "protocol/cluster_messages.h"

namespace fairfs {

class ConsensusReporter {
 public:
  ConsensusReporter(Executor& executor, ConsensusLog& log, LogReplica& replica, const LogTrimmer& trimmer,
                    KeyValueStore& store)
      : executor_(executor), log_(log), replica_(replica), trimmer_(trimmer), store_(store) {}

  void RegisterHandlers(Dispatcher& dispatcher);
  void RecordHeartbeat(const HeartbeatRequest& heartbeat);
  // See ConsensusStatus::is_superseded.
  void set_superseded(bool is_superseded) { is_superseded_ = is_superseded; }

 private:
  struct WaitingMember {
    EtcdMemberReport report;
    TimePoint report_time;
  };

  ConsensusStatus BuildStatus() const;

  Executor& executor_;
  ConsensusLog& log_;
  LogReplica& replica_;
  const LogTrimmer& trimmer_;
  KeyValueStore& store_;
  bool is_superseded_ = false;
  std::optional<FoundingOffer> accepted_offer_;
  std::map<uint32_t, WaitingMember> waiting_members_;
  std::map<ServerId, TimePoint> map_holder_times_;  // When each last reported that it holds a cluster map.
  std::map<ServerId, TimePoint> disk_report_times_;
  std::map<uint64_t, uint64_t> disk_log_indexes_;  // The highest that a disk has reported, by log id.
};

}  // namespace fairfs
