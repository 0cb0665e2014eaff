// The extents that a client expects to read from one file, by offset and by disk address. Performs no I/O.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <vector>

#include "protocol/extent_messages.h"

namespace fairfs {

class ExtentTable {
 public:
  struct Entry {
    uint64_t offset = 0;
    uint32_t length = 0;
    ObjectId object;
    absl::InlinedVector<std::pair<DiskId, uint64_t>, 2> replicas;  // Disks and addresses.
    bool is_requested = false;
    Buffer data;  // Empty until it arrives.

    uint64_t end() const { return offset + length; }
  };

  bool empty() const { return entries_.empty(); }
  size_t size() const { return entries_.size(); }
  // Returns the first entry that ends after `offset`, or nullptr. Any change invalidates the pointer.
  Entry* FindNext(uint64_t offset);
  // Returns the first offset of an entry on `disk` that overlaps `range` and has not been requested.
  std::optional<uint64_t> FindUnrequested(DiskId disk, ByteRange range) const;
  // Returns the fraction of the disks' time that reading all unrequested entries would spend on their data.
  double ComputeDensity() const;

  // Adds an entry, or a replica to one. Ignores an extent that overlaps a different one.
  void Insert(const ExtentLocation& location, DiskId disk, const ObjectId& object);
  void Erase(uint64_t offset);
  // Erases the entries that overlap none of the sorted, disjoint `ranges`.
  void RetainRanges(const std::vector<ByteRange>& ranges);

  // Marks and returns unrequested entries that `disk` reads in one pass, in order of address. They include
  // the lowest address of those that overlap `required_range`, of which there must be one. About
  // `batch_bytes` are returned if the log is dense there, and more if that reaches other required entries or
  // avoids leaving a short run behind. With a `batch_bytes` of zero, only required entries are returned.
  std::vector<Entry> TakeBatch(DiskId disk, ByteRange required_range, uint64_t batch_bytes);

 private:
  // The unrequested entries that have a replica on one disk.
  struct DiskIndex {
    absl::btree_map<uint64_t, ExtentLocation> by_end_offset;
    absl::btree_map<std::pair<uint64_t, uint64_t>, uint32_t> by_address;  // Address and offset to length.
  };

  void RemoveFromIndex(const Entry& entry);

  absl::btree_map<uint64_t, Entry> entries_;  // By end offset.
  std::map<DiskId, DiskIndex> disks_;
};

}  // namespace fairfs
