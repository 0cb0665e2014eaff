// The part of a storage server that migrates segments from replica groups to bases. It is single-threaded and
// performs I/O only through its arguments. See journal/migration.md.
#pragma once

#include <memory>

#include "common/executor.h"
#include "migration/migration_options.h"
#include "protocol/live_read_messages.h"

namespace fairfs {

class MigrationWorker {
 public:
  // It may be destroyed only after `executor` has stopped.
  static std::unique_ptr<MigrationWorker> Create(Executor& executor, Transport& transport,
                                                 MigrationOptions options);
  virtual ~MigrationWorker() = default;

  // The caller has checked the capability.
  virtual void MigrateSegment(const MigrateSegmentRequest& request, Callback<MigrateSegmentReply> done) = 0;
  // The caller has checked the capability.
  virtual void ReadLiveBytes(const ReadLiveBytesRequest& request,
                             ReplyCallback<ReadLiveBytesRequest> done) = 0;
};

}  // namespace fairfs
