// Whether the storage servers hear this leader. Exists for one term.
//
// A client takes the silence of most storage servers for an outage of the metadata servers, and then relies
// on its session and writes without notices. So while this leader is isolated from them, it expires no
// session and leaves no kContents lease on a file that another client writes.
#pragma once

#include <map>
#include <optional>

#include "metadata/transaction.h"
#include "protocol/cluster_messages.h"

namespace fairfs {

// Lists the servers that have a disk that is not removed.
MembershipRecord BuildMembership(const ClusterMap& map);

class StorageContact {
 public:
  // `map` is the committed one.
  StorageContact(SpeculativeState& state, const ClusterMap& map);

  // Call after `writes` have been applied to the map.
  void HandleCommit(const WriteSet& writes);
  // `now` is from the clock that this leader sends in its replies.
  void HandleHeartbeat(const HeartbeatRequest& request, ClockReading now);
  // Whether more than half of the servers have not heard a leader for over a second, and they are not all in
  // one of several failure domains. This applies to the current map and to each earlier one that the silent
  // servers may still have.
  bool IsIsolated();
  // Also true after an isolation, while a client may rely on answers that it got during that.
  bool MayClientInferOutage() { return IsIsolated() || executor_.GetTime() < inference_end_time_; }
  // No outage that a client can infer from the storage servers has begun before this time.
  TimePoint GetContactTime();

 private:
  struct PastMembership {
    MembershipRecord record;
    bool is_from_earlier_term = false;
    bool has_logged_warning = false;
  };

  bool MayHaveOlderMap(ServerId server, uint64_t end_version) const;
  // Returns since when a quorum of `membership` has been silent, counting only servers whose map may be older
  // than `end_version`. Returns nothing if those servers are no quorum.
  std::optional<TimePoint> FindSilenceStart(const MembershipRecord& membership, uint64_t end_version) const;
  // Erases those that no client can infer an outage from, and warns of those that isolate this leader.
  void CheckPastMemberships();

  SpeculativeState& state_;
  Executor& executor_;
  const ClusterMap& map_;
  const TimePoint start_time_ = executor_.GetTime();
  const bool follows_restore_;  // The term began before the attachment, so no earlier session is left.
  std::map<ServerId, TimePoint> contact_times_;  // When each server last got a reply, as far as is known.
  std::map<ServerId, uint64_t> reported_map_versions_;
  MembershipRecord membership_;
  std::map<uint64_t, PastMembership> past_memberships_;  // By the map version that replaced each.
  TimePoint check_time_ = start_time_;
  TimePoint contact_time_ = start_time_;  // As of `check_time_`.
  TimePoint inference_end_time_ = start_time_;
  Lifetime lifetime_;
};

}  // namespace fairfs
