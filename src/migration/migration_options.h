// The settings of a storage server's migration worker.
#pragma once

#include <functional>

#include "common/cluster_config.h"
#include "erasure/base_planner.h"
#include "protocol/migration_messages.h"

namespace fairfs {

struct MigrationOptions {
  ServerId server;
  Address shard_address;  // Of a shard of that server, which supplies the cluster map.
  std::vector<Address> metadata_addresses;
  Credentials credentials;  // Of this process.
  MigrationConfig config;
  BaseGeometry geometry;
  uint64_t memory_bytes = 768 * kMiB;  // For the data and parity of all migrations.
  // Runs `work` on another thread, and then `done` on the worker's executor. If it is null, both run there.
  std::function<void(Task work, Task done)> offload;
};

}  // namespace fairfs
