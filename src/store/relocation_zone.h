// The zone that the cleaner fills.
#pragma once

#include "store/context.h"
#include "store/zone_table.h"

namespace fairfs::store {

// Data that has outlived its zone tends to stay. Keeping it apart from new data lets the log's zones become
// empty by themselves. See journal/cleaner.md.
class RelocationZone {
 public:
  RelocationZone(Context& context, ZoneTable& zones) : context_(context), zones_(zones) {}

  uint64_t remaining_bytes() const { return remainder_.length; }
  // Gives up the remaining bytes. Requires a free zone whose release is durable.
  void OpenNextZone();
  // Returns the address of `length` bytes, which must be block-aligned and at most remaining_bytes().
  uint64_t AllocateBytes(uint64_t length);
  // Requires that all relocations into the earlier zones have been applied or abandoned.
  void CloseEarlierZones();

 private:
  Context& context_;
  ZoneTable& zones_;
  std::deque<uint32_t> open_zones_;
  DiskRange remainder_;
};

}  // namespace fairfs::store
