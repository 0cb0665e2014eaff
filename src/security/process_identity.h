// Loads what a process needs to take part in a cluster, as its cluster file directs.
#pragma once

#include <optional>

#include "common/cluster_config.h"
#include "rpc/event_loop.h"
#include "security/capability_key.h"

namespace fairfs {

enum class ServerKind : uint8_t { kStorage, kMetadata };

// With security disabled, all members have their default values.
struct ServerIdentity {
  std::optional<ClusterKey> key;
  TransportOptions transport_options;
  CapabilityKey capability_key;
};

Result<ServerIdentity> LoadServerIdentity(const SecurityConfig& config, ServerKind kind);

// The client authenticates with the cluster key or else the node key if it can read one, and otherwise with
// MUNGE.
Result<TransportOptions> LoadClientTransportOptions(const SecurityConfig& config);

}  // namespace fairfs
