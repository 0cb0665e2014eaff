// Tells an outage of the metadata servers from this client being cut off from them, by asking storage
// servers. Their silence is evidence because a leader that most of them do not hear holds back; see
// metadata/storage_contact.h.
#pragma once

#include <map>
#include <optional>

#include "client/cluster_map_cache.h"

namespace fairfs {

class LeaderWitness {
 public:
  struct Outage {
    TimePoint start_time;  // When a witness or this client last heard from a leader.
    Duration length{};
  };

  LeaderWitness(Executor& executor, Transport& transport, ClusterMapCache& map_cache)
      : executor_(executor), transport_(transport), map_cache_(map_cache) {}

  // Returns the outage that recent answers show, if any. Asks again in the background. `reply_time` is when a
  // leader last answered this client. See RequestContext for `loss_map_version`.
  std::optional<Outage> FindOutage(TimePoint reply_time, uint64_t loss_map_version);

 private:
  struct Relay {
    DiskId disk;
    Address address;  // Of another member of one of its groups.
  };
  struct Round;

  void AskWitnesses(uint64_t loss_map_version);
  void AskDirectly(const std::shared_ptr<Round>& round, const DiskInfo& disk, Callback<void> done);
  void AskThroughRelay(const std::shared_ptr<Round>& round, ServerId server, const Relay& relay,
                       Callback<void> done);
  void ChooseRelays(const Round& round);

  Executor& executor_;
  Transport& transport_;
  ClusterMapCache& map_cache_;
  bool is_asking_ = false;
  bool is_outage_suspected_ = false;          // No witness of the last round had heard a leader recently.
  TimePoint answer_time_ = TimePoint::min();  // When the questions of `silence_` were sent.
  Duration silence_{};
  std::map<ServerId, Relay> relays_;  // For the next round.
};

}  // namespace fairfs
