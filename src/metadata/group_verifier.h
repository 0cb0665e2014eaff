// Decides about the groups that a request names and that its connection has not proved.
//
// The user may have left such a group, or the group database may have been unavailable at the handshake.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "common/lifetime.h"
#include "metadata/caller_credentials.h"
#include "metadata/metadata_options.h"

namespace fairfs {

class GroupVerifier {
 public:
  // If `look_up_groups` is null, all unproved groups are dropped.
  GroupVerifier(Executor& executor, GroupLookup look_up_groups)
      : executor_(executor), look_up_groups_(std::move(look_up_groups)) {}

  // If a recent lookup has succeeded, this empties `unverified_groups`, and adds the user's to `groups`.
  void ApplyRecentLookup(CallerCredentials& credentials) const;
  // Does nothing without `unverified_groups`, or while a lookup for that user is running or has just failed.
  void StartLookup(const CallerCredentials& credentials);

 private:
  using Key = std::pair<uint32_t, size_t>;  // The uid, and the hash of `unverified_groups`.

  static Key MakeKey(const CallerCredentials& credentials);

  Executor& executor_;
  const GroupLookup look_up_groups_;
  absl::flat_hash_map<Key, std::vector<uint32_t>> recent_groups_;
  absl::flat_hash_set<uint32_t> busy_uids_;
  Lifetime lifetime_;
};

}  // namespace fairfs
