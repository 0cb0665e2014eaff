#include "store/relocation_zone.h"

namespace fairfs::store {

void RelocationZone::OpenNextZone() {
  open_zones_.push_back(zones_.OpenZoneOutsideLog());
  remainder_ = {context_.geometry.GetZoneAddress(open_zones_.back()), context_.geometry.zone_size};
  context_.scheduler->InvalidateRange(remainder_);
}

uint64_t RelocationZone::AllocateBytes(uint64_t length) {
  FAIRFS_CHECK(length <= remainder_.length);
  remainder_.length -= length;
  return std::exchange(remainder_.address, remainder_.address + length);
}

void RelocationZone::CloseEarlierZones() {
  for (; open_zones_.size() > 1; open_zones_.pop_front()) zones_.CloseZone(open_zones_.front());
}

}  // namespace fairfs::store
