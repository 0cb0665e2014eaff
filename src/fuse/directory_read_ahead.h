// Opens and reads the next small files for a thread that reads a directory's files in order.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "fuse/metadata_cache.h"
#include "fuse/read_cache.h"

namespace fairfs {

// The order is that of the names, as in a glob, or that of the listing, as in tar. Uses cached listings only.
class DirectoryReadAhead {
 public:
  DirectoryReadAhead(Executor& executor, ClientCore& client, MetadataCache& metadata, MountReadCache& data);

  // The thread opens the file `name` for reading with `open`.
  void RecordOpen(uint32_t thread_id, const PathReference& name, const OpenRequest& open);

 private:
  // Opens at equal distances in one order.
  struct Run {
    // Returns the range of indexes, `stride` apart, that are to be fetched after an open of `new_index`.
    std::pair<size_t, size_t> Advance(size_t new_index);

    size_t index = 0;
    size_t stride = 0;
    size_t length = 0;     // In strides.
    size_t end_index = 0;  // The first that has not been fetched.
  };

  struct Reader {
    FileId directory;
    FileId file;
    Run name_run;
    Run listing_run;
  };

  void FetchFile(FileId file, OpenRequest open);

  ClientCore& client_;
  MetadataCache& metadata_;
  MountReadCache& data_;
  // By thread: those that have opened a file in this period, and in the previous one.
  std::array<absl::flat_hash_map<uint32_t, Reader>, 2> readers_;
};

}  // namespace fairfs
