// Zones outside the log that each hold data of one lifetime.
#pragma once

#include <list>

#include "store/context.h"
#include "store/zone_table.h"

namespace fairfs::store {

// Each of a bounded number of streams fills a zone of its own. A further stream takes over the zone of the
// one that was used least recently, so no space is wasted however many streams there are.
class StreamZones {
 public:
  static constexpr uint64_t kMaxStreamCount = 64;

  struct Allocation {
    DiskRange range;
    // While a copy exists the zone stays open, so it is neither cleaned nor released.
    std::shared_ptr<void> open_zone;
  };

  StreamZones(Context& context, ZoneTable& zones, uint64_t max_stream_count)
      : context_(context), zones_(zones) {
    SetMaxStreamCount(max_stream_count);
  }

  // Clamps `count` to the range from 1 to kMaxStreamCount, and closes the streams beyond it.
  void SetMaxStreamCount(uint64_t count);
  // Returns up to `max_length` contiguous bytes, or std::nullopt if OpenZone must be called first. Lengths
  // are block-aligned.
  std::optional<Allocation> Allocate(uint64_t stream, uint64_t max_length);
  // Requires a free zone whose release is durable.
  void OpenZone(uint64_t stream);
  void OpenZoneAfterLog(uint64_t stream);  // Likewise. See ZoneTable::OpenZoneAfterLog.
  // Gives up the unused ends of the streams' zones, which lets the cleaner reclaim them.
  void CloseStreams() { streams_.clear(); }

 protected:
  // Returns a pointer whose last copy runs `release`, unless this object is gone by then.
  template <typename Release>
  std::shared_ptr<void> MakeReleaser(Release release) {
    return {this, lifetime_.Guard([release](StreamZones*) { release(); })};
  }

 private:
  struct Stream {
    uint64_t id = 0;
    Allocation remainder;
  };

  void AddZone(uint64_t stream, uint32_t zone);

  Context& context_;
  ZoneTable& zones_;
  uint64_t max_stream_count_ = 1;
  std::list<Stream> streams_;  // Least recently used first. Each has bytes left.
  Lifetime lifetime_;
};

}  // namespace fairfs::store
