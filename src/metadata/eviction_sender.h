// Delivers the eviction records of committed bases to their objects. Runs on the leader.
#pragma once

#include <deque>
#include <map>

#include "metadata/bases.h"
#include "metadata/cluster_state.h"
#include "protocol/eviction_messages.h"

namespace fairfs {

// Each group has its own queue, so one that is offline delays only its own evictions.
class EvictionSender {
 public:
  EvictionSender(SpeculativeState& state, Transport& transport, const ClusterState& cluster)
      : state_(state), transport_(transport), cluster_(cluster), map_(cluster.committed_map()) {}

  // `attempt` must be kEvicting in a committed record. Does nothing if it is already in progress.
  void StartEviction(const AttemptRecord& attempt);
  // Its base has been retired, so the newer base or the truncation takes care of the objects.
  void CancelEviction(const AttemptId& id) { evictions_.erase(id); }
  // Sends the next batch to each idle group. Call this periodically.
  void SendBatches();

  // True if the eviction is in progress, and some object has its record.
  bool IsPartlyDelivered(const AttemptId& id) const {
    const auto entry = evictions_.find(id);
    return entry != evictions_.end() && entry->second.is_partly_delivered;
  }
  size_t CountEvictions() const { return evictions_.size(); }

 private:
  struct Progress {
    size_t remaining_count = 0;  // Of its objects.
    uint64_t retired_end = 0;    // The lowest of the others.
    bool is_partly_delivered = false;
  };

  struct Item {
    AttemptId attempt;
    EvictionRecord record;
  };

  struct GroupQueue {
    std::deque<Item> items;
    TimePoint next_send_time = TimePoint::min();  // The maximum while a request is in flight.
    uint32_t failure_count = 0;                   // Of consecutive requests.
  };

  void SendBatch(const GroupInfo& group, GroupQueue& queue);
  void HandleReply(GroupQueue& queue, std::vector<Item> items, const Result<EvictExtentsReply>& reply);
  void EndAttempt(const AttemptId& id, uint64_t retired_end);

  SpeculativeState& state_;
  Transport& transport_;
  const ClusterState& cluster_;
  const ClusterMap& map_;
  std::map<AttemptId, Progress> evictions_;
  std::map<GroupId, GroupQueue> queues_;
  Lifetime lifetime_;
};

}  // namespace fairfs
