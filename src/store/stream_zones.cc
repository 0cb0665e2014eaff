#include "store/stream_zones.h"

#include <algorithm>

namespace fairfs::store {

void StreamZones::SetMaxStreamCount(uint64_t count) {
  max_stream_count_ = std::clamp<uint64_t>(count, 1, kMaxStreamCount);
  while (streams_.size() > max_stream_count_) streams_.pop_front();
}

std::optional<StreamZones::Allocation> StreamZones::Allocate(uint64_t stream, uint64_t max_length) {
  auto entry = std::ranges::find(streams_, stream, &Stream::id);
  if (entry == streams_.end()) {
    if (streams_.size() < max_stream_count_) return std::nullopt;
    entry = streams_.begin();
    entry->id = stream;
  }
  DiskRange& remainder = entry->remainder.range;
  Allocation allocation{{remainder.address, std::min(max_length, remainder.length)},
                        entry->remainder.open_zone};
  remainder.address += allocation.range.length;
  remainder.length -= allocation.range.length;
  if (remainder.length == 0) {
    streams_.erase(entry);
  } else {
    streams_.splice(streams_.end(), streams_, entry);
  }
  return allocation;
}

void StreamZones::OpenZone(uint64_t stream) { AddZone(stream, zones_.OpenZoneOutsideLog()); }

void StreamZones::OpenZoneAfterLog(uint64_t stream) { AddZone(stream, zones_.OpenZoneAfterLog()); }

void StreamZones::AddZone(uint64_t stream, uint32_t zone) {
  streams_.push_back({stream,
                      {{context_.geometry.GetZoneAddress(zone), context_.geometry.zone_size},
                       MakeReleaser([this, zone] { zones_.CloseZone(zone); })}});
}

}  // namespace fairfs::store
