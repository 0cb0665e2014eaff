// Keeps the writes of a silent client away from a file while another client may have dirty pages of it.
//
// Such a client may be dead, or may only be cut off from the leader and keep sending. So the storage shards
// refuse its writes of the file until it has the right to write again. Exists for one term.
#pragma once

#include <map>

#include "metadata/writer_tracker.h"
#include "protocol/cluster_messages.h"

namespace fairfs {

class WriterFences {
 public:
  WriterFences(Executor& executor, const ClusterMap& map, const WriterTracker& writers)
      : executor_(executor), map_(map), writers_(writers) {}

  // Starts the fence, unless it exists. Returns whether no write of `writer` can take effect any more.
  bool Fence(FencedWriter writer);
  // For a grant of the right to write.
  void Remove(FencedWriter writer) { start_times_.erase(writer); }
  // Returns HeartbeatReply::fenced_writers. `now` is from the clock that this leader sends in its replies.
  std::vector<FencedWriter> HandleHeartbeat(const HeartbeatRequest& request, ClockReading now);
  // Every disk that is up or in a group has applied the fences that started before this time, and has
  // answered the writes that it accepted before it.
  TimePoint GetAppliedTime();

 private:
  Executor& executor_;
  const ClusterMap& map_;
  const WriterTracker& writers_;
  std::map<FencedWriter, TimePoint> start_times_;
  std::map<Address, TimePoint> applied_times_;  // By shard.
  TimePoint applied_time_ = TimePoint::min();   // As of `check_time_`.
  TimePoint check_time_ = executor_.GetTime();
};

}  // namespace fairfs
