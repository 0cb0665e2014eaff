// Reads ranges of a file from one of its bases.
#pragma once

#include <span>

#include "client/chunk_reader.h"

namespace fairfs {

struct BaseData {
  uint64_t file_offset = 0;
  Buffer data;
  uint32_t checksum = 0;  // With StorageRequest::will_be_stored: of `data`, in the task that has verified it.
};

class BaseReader {
 public:
  // Identifies a read for Cancel.
  using Ticket = absl::InlinedVector<uint64_t, 2>;

  BaseReader(Executor& executor, Transport& transport, ClusterMapCache& map_cache, StorageClient& storage,
             ReadAheadBudget budget)
      : executor_(executor), chunks_(executor, transport, map_cache, storage, std::move(budget)) {}

  // Returns the bytes that `base` stores in the sorted `ranges`, in order. The gaps are holes. See
  // ChunkReader::Read for `request` and the errors. `done` runs in a later task.
  Ticket Read(const std::shared_ptr<const BaseMap>& base, std::span<const ByteRange> ranges,
              const StorageRequest& request, Callback<std::vector<BaseData>> done);
  // Withdraws the requests of a read. Its callback may still run.
  void Cancel(const Ticket& ticket);

  ChunkReader& chunks() { return chunks_; }

 private:
  Executor& executor_;
  ChunkReader chunks_;
};

}  // namespace fairfs
