// Copies a consistent image of one server's store: its files to another server, or its entries to a backup.
#pragma once

#include <map>

#include "common/executor.h"
#include "metadata/peer_messages.h"

namespace fairfs {

// Serves both kinds of copy. A snapshot is released after its last page, or when it has been idle.
class SnapshotSource {
 public:
  SnapshotSource(Executor& executor, KeyValueStore& store);

  void HandleRead(const ReadSnapshotRequest& request, Callback<SnapshotPage> done);
  void HandleExport(Callback<ExportStoreReply> done);
  void HandleFileRead(const ReadStoreFileRequest& request, Callback<StoreFilePiece> done);

 private:
  void ReadPage(uint64_t id, const std::string& first_key, Callback<SnapshotPage> done);

  struct OpenSnapshot {
    std::shared_ptr<StoreSnapshot> snapshot;  // Either this or the next is null.
    std::shared_ptr<StoreExport> exported;
    TimePoint last_read_time;
  };

  // Returns the id of `snapshot`.
  uint64_t AddSnapshot(OpenSnapshot snapshot);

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

// Copies the files of the server at `source` into an import of `store`, verifies them, and returns their
// position. Gives up as soon as `check_position` fails. The caller commits the import.
void ImportStoreFiles(Transport& transport, const Address& source, KeyValueStore& store,
                      absl::AnyInvocable<Result<void>(const AppliedPosition&)> check_position,
                      Callback<AppliedPosition> done);

// Returns kCorrupt or kUnsupported unless `value` is an AppliedPosition of this format version.
Result<AppliedPosition> DecodeAppliedPosition(std::string_view value);

}  // namespace fairfs
