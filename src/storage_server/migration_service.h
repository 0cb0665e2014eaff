// Connects a shard to the migration worker of its server.
#pragma once

#include "protocol/migration_messages.h"
#include "security/capability_key.h"
#include "storage_server/chunk_service.h"

namespace fairfs {

// Runs `done` on the shard's executor.
using SegmentMigrator = std::function<void(const MigrateSegmentRequest&, Callback<MigrateSegmentReply> done)>;

// Serves InspectDiskRequest, and MigrateSegmentRequest unless `migrate_segment` is null. `executor` and
// `capability_key` must outlive `dispatcher`.
void RegisterMigrationHandlers(Executor& executor, Dispatcher& dispatcher,
                               const CapabilityKey& capability_key, ChunkService::DiskFinder find_disk,
                               SegmentMigrator migrate_segment);

}  // namespace fairfs
