// The settings of one metadata server.
#pragma once

#include <functional>
#include <vector>

#include "protocol/base_grant.h"
#include "protocol/capability.h"
#include "rpc/transport.h"

namespace fairfs {

// Fills in the signature of a capability.
using CapabilitySigner = std::function<void(Capability&)>;
using GrantSigner = std::function<void(FileId file, uint32_t uid, BaseGrant&)>;

// Runs VerifyGroups (security/munge.h) in the background.
using GroupLookup = std::function<void(uint32_t uid, const std::vector<uint32_t>& claimed_groups,
                                       Callback<std::vector<uint32_t>>)>;

struct MetadataOptions {
  std::vector<Address> addresses;  // Of all metadata servers.
  size_t index = 0;                // This server's position in `addresses`.
  size_t cache_bytes = 256 * kKiB;
  bool is_placement_load_aware = true;
  bool has_planner_thread = false;   // False in virtual time, where results must not depend on real time.
  CapabilitySigner sign_capability;  // Optional.
  GrantSigner sign_grant;            // Optional.
  // If false, Peer::uid of a key holder is meaningless, so a mount cannot be told from an administrator.
  bool are_peers_authenticated = false;
  // Optional. Runs once if the server stops because its store is damaged or belongs to another log.
  std::function<void(const Error&)> on_failure;
  GroupLookup look_up_groups;  // Optional.
  // Eviction records expire after one to two of these. Each costs their groups an epoch.
  Duration expiry_interval = 30min;
};

}  // namespace fairfs
