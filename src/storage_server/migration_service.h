// Connects a shard to the migration worker of its server.
#pragma once

#include "protocol/live_read_messages.h"
#include "security/capability_key.h"
#include "storage_server/chunk_service.h"

namespace fairfs {

// Runs `done` on the shard's executor.
using SegmentMigrator = std::function<void(const MigrateSegmentRequest&, Callback<MigrateSegmentReply> done)>;
using LiveBytesReader =
    std::function<void(const ReadLiveBytesRequest&, ReplyCallback<ReadLiveBytesRequest> done)>;

// Serves InspectDiskRequest, and the requests of the last two parameters unless those are null. `executor`
// and `capability_key` must outlive `dispatcher`.
void RegisterMigrationHandlers(Executor& executor, Dispatcher& dispatcher,
                               const CapabilityKey& capability_key, ChunkService::DiskFinder find_disk,
                               SegmentMigrator migrate_segment, LiveBytesReader read_live_bytes);

}  // namespace fairfs
