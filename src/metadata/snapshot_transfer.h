// Copies a consistent image of one server's store to another server or to a backup.
#pragma once

#include <map>

#include "common/executor.h"
#include "metadata/peer_messages.h"

namespace fairfs {

// Serves ReadSnapshotRequest. A snapshot is released after its last page, or when it has been idle.
class SnapshotSource {
 public:
  SnapshotSource(Executor& executor, KeyValueStore& store);

  void HandleRead(const ReadSnapshotRequest& request, Callback<SnapshotPage> done);

 private:
  void ReadPage(uint64_t id, const std::string& first_key, Callback<SnapshotPage> done);

  struct OpenSnapshot {
    std::shared_ptr<StoreSnapshot> snapshot;
    TimePoint last_read_time;
  };

  Executor& executor_;
  KeyValueStore& store_;
  std::map<uint64_t, OpenSnapshot> snapshots_;
};

// Receives a snapshot's position and one page of its other entries, as a change set. The transfer continues
// when it invokes the callback.
using SnapshotConsumer = absl::AnyInvocable<void(const AppliedPosition&, std::string, Callback<void>)>;

// Passes every page of a new snapshot of the server at `source` to `consumer`, and returns its position.
void DownloadSnapshot(Transport& transport, const Address& source, SnapshotConsumer consumer,
                      Callback<AppliedPosition> done);

// Returns kCorrupt or kUnsupported unless `value` is an AppliedPosition of this format version.
Result<AppliedPosition> DecodeAppliedPosition(std::string_view value);

}  // namespace fairfs
