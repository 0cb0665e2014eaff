// One placement over all disks, from which many segments draw their pairs.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "scheduler/placement.h"

namespace fairfs {

// PlaceSegment takes about 2 us for each disk, and a draw takes time only for its own pairs. A draw takes
// the pairs that are furthest behind their shares, and a new matching inherits how far each disk is behind.
// Performs no I/O. See journal/metadata-scale.md.
class PlacementTable {
 public:
  // `seed` selects the first matching.
  explicit PlacementTable(uint64_t seed) : matching_(seed) {}

  // True if the caller must call SetPairs before the next draw.
  bool IsExpired(TimePoint now) const { return now >= expiry_time_ || drawn_bytes_ >= bytes_per_matching_; }
  void Expire() { expiry_time_ = TimePoint::min(); }
  TimePoint draw_time() const { return draw_time_; }
  // Returns PlacementRequest::file_seed for SetPairs. It advances with the bytes that have been drawn, so
  // each disk gets many partners, but a burst of files does not create the groups of all matchings.
  uint64_t SelectMatching();
  // `pairs` is a result of PlaceSegment for `map`.
  void SetPairs(const ClusterMap& map, std::vector<WeightedPair> pairs, TimePoint now);

  // Returns up to `count` distinct pairs for `byte_count` bytes, without those that have a disk for which
  // `is_usable` is false. The result is empty if no pair is usable. `byte_count` must have few distinct
  // values.
  std::vector<WeightedPair> DrawPairs(size_t count, uint64_t byte_count, TimePoint now,
                                      absl::FunctionRef<bool(DiskId)> is_usable);

 private:
  // The draws for one length of segment, so that small and large objects each cover the disks evenly. A *tag*
  // is the bytes that a pair or disk has got, divided by its share.
  struct DrawQueue {
    double drawn_bytes = 0;
    std::vector<double> disk_tags;                  // By disk id.
    std::vector<std::pair<double, uint32_t>> heap;  // The tag and index of each pair. Built on demand.
  };

  void BuildHeap(DrawQueue& queue, double pair_bytes) const;

  uint64_t matching_;
  std::vector<WeightedPair> pairs_;
  double total_weight_ = 0;
  std::vector<double> disk_weights_;  // By disk id.
  TimePoint expiry_time_ = TimePoint::min();
  TimePoint draw_time_;
  uint64_t drawn_bytes_ = 0;  // From `matching_`.
  uint64_t bytes_per_matching_ = UINT64_MAX;
  std::map<uint64_t, DrawQueue> queues_;  // By `byte_count`.
};

}  // namespace fairfs
