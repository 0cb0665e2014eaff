// Removes old eviction records, and with them the objects that migration has emptied. Runs on the leader. See
// journal/expiry.md.
#pragma once

#include "common/coroutine.h"
#include "metadata/bases.h"
#include "metadata/cluster_state.h"
#include "protocol/eviction_messages.h"

namespace fairfs {

// Call this in the transaction that ends the evictions of `attempt`. `map_version` includes uncommitted
// changes. One object keeps its record, so that the file keeps its size and a restore finds the base.
void LogExpiry(Transaction& transaction, const AttemptRecord& attempt, const SegmentLayout& layout,
               uint64_t map_version);

// Each round expires the records below their groups' floors, and raises the floors for the others.
class EvictionExpirer {
 public:
  EvictionExpirer(SpeculativeState& state, Transport& transport, ClusterState& cluster, Duration interval);

 private:
  struct Page {
    std::map<GroupId, ExpireEvictionsRequest> requests;  // With only their objects.
    std::vector<Row<ExpiryRecord>> rows;  // Those that are complete once `requests` have succeeded.
  };

  Coroutine RunRound();
  // Advances `keys` past the page. Adds the groups whose floors are too low to `blocking_groups`.
  Page LoadPage(KeyRange& keys, std::set<GroupId>& blocking_groups);
  void SendExpiries(GroupId id, ExpireEvictionsRequest request, Callback<EmptyReply> done);
  auto Sleep(Duration duration);

  SpeculativeState& state_;
  Transport& transport_;
  ClusterState& cluster_;
  bool is_running_ = false;
  Lifetime lifetime_;
};

}  // namespace fairfs
