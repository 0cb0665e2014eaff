// Tracks which versions a read of an overwritten file may return.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <span>
#include <vector>

namespace fairfs {

// A range is identified by its offset; the ranges of one file are equal or disjoint. A version is stale once
// a write that began after its acknowledgement has been acknowledged too. Thread-safe.
class OverwriteHistory {
 public:
  struct ReadSnapshot {
    std::vector<uint32_t> versions = {0};
    uint32_t next_version = 1;
  };

  // Returns the version that the write must contain.
  uint32_t BeginWrite(uint64_t offset);
  // Not called for a failed write, which may take effect at any later time.
  void AcknowledgeWrite(uint64_t offset, uint32_t version);

  ReadSnapshot BeginRead(uint64_t offset) const;
  // Returns whether each stripe unit's part of `data` is, as a whole, one version that was not stale.
  bool VerifyRead(uint64_t inode, uint64_t offset, std::span<const char> data, ReadSnapshot snapshot) const;

 private:
  struct Write {
    uint32_t version = 0;
    uint32_t first_later_version = 0;  // The first write to begin after this one was acknowledged.
  };

  struct Range {
    std::vector<Write> writes = {{.version = 0, .first_later_version = 1}};
    uint32_t next_version = 1;
  };

  mutable std::mutex mutex_;
  absl::flat_hash_map<uint64_t, Range> ranges_;
};

}  // namespace fairfs
