// Deletes the trash that has expired, and more of it when space is short.
#pragma once

#include "metadata/cluster_state.h"

namespace fairfs {

// Works in the background, in small transactions, in order of expiry.
class TrashReclaimer {
 public:
  TrashReclaimer(SpeculativeState& state, const ClusterState& cluster);

  // Call this for a request that has failed for lack of space. Returns whether trash may still free some, so
  // that the request should be repeated.
  bool ReclaimForRequest(Transaction& transaction);

 private:
  void StartPass();
  void DiscardPage(std::string first_key);
  // Whether the disks have reported the space of the last deletions.
  bool IsSettled(Transaction& transaction);

  SpeculativeState& state_;
  const ClusterState& cluster_;
  bool is_pass_running_ = false;
  bool has_refused_request_ = false;
  uint64_t needed_bytes_ = 0;  // To discard in this pass before their expiry.
  bool is_selective_ = false;  // Only some disks lack space, so only their files are discarded early.
  uint64_t previous_needed_bytes_ = 0;
  uint64_t previous_free_bytes_ = 0;
  // When a pass last ran out of useful trash, and the latest removal that it knew.
  TimePoint exhaustion_time_ = TimePoint::min();
  uint64_t scanned_sequence_ = 0;
  uint32_t exhausted_pass_count_ = 0;  // In close succession.
  std::vector<FileId> deleted_files_;
  TimePoint deletion_time_;
  TimePoint settle_time_ = TimePoint::min();
  Lifetime lifetime_;
};

}  // namespace fairfs
