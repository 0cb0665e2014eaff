// The zones that chunks are being written to, and the space that unsealed chunks have reserved.
#pragma once

#include "store/stream_zones.h"

namespace fairfs::store {

class ChunkZones : public StreamZones {
 public:
  ChunkZones(Context& context, ZoneTable& zones)
      : StreamZones(context, zones, context.geometry.zone_count / kZonesPerStream) {}

  // Counts `byte_count` in reserved_bytes() while a copy of the result exists.
  std::shared_ptr<void> ReserveBytes(uint64_t byte_count) {
    reserved_bytes_ += byte_count;
    return MakeReleaser([this, byte_count] { reserved_bytes_ -= byte_count; });
  }
  uint64_t reserved_bytes() const { return reserved_bytes_; }

 private:
  // So the unused ends of the streams' zones are at most the part of the disk that is never live.
  static constexpr uint32_t kZonesPerStream = 32;

  uint64_t reserved_bytes_ = 0;
};

}  // namespace fairfs::store
