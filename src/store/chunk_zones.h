// The zones that chunks are being written to, and the space that unsealed chunks have reserved.
#pragma once

#include <list>

#include "store/context.h"
#include "store/zone_table.h"

namespace fairfs::store {

// Each of a bounded number of streams fills a zone of its own. A further stream takes over the zone of the
// one that was used least recently, so no space is wasted however many streams there are.
class ChunkZones {
 public:
  struct Allocation {
    DiskRange range;
    // While a copy exists the zone stays open, so it is neither cleaned nor released.
    std::shared_ptr<void> open_zone;
  };

  ChunkZones(Context& context, ZoneTable& zones) : context_(context), zones_(zones) {}

  // Returns up to `max_length` contiguous bytes, or std::nullopt if OpenZone must be called first. Lengths
  // are block-aligned.
  std::optional<Allocation> Allocate(uint64_t stream, uint64_t max_length);
  // Requires a free zone whose release is durable.
  void OpenZone(uint64_t stream);
  // Gives up the unused ends of the streams' zones, which lets the cleaner reclaim them.
  void CloseStreams() { streams_.clear(); }

  // Counts `byte_count` in reserved_bytes() while a copy of the result exists.
  std::shared_ptr<void> ReserveBytes(uint64_t byte_count);
  uint64_t reserved_bytes() const { return reserved_bytes_; }

 private:
  struct Stream {
    uint64_t id = 0;
    Allocation remainder;
  };

  // Returns a pointer whose last copy runs `release`, unless this object is gone by then.
  template <typename Release>
  std::shared_ptr<void> MakeReleaser(Release release) {
    return {this, lifetime_.Guard([release](ChunkZones*) { release(); })};
  }

  Context& context_;
  ZoneTable& zones_;
  std::list<Stream> streams_;  // Least recently used first. Each has bytes left.
  uint64_t reserved_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace fairfs::store
