#include "scheduler/placement_table.h"

#include <algorithm>

namespace fairfs {
namespace {

// Placement then takes about 2% of the leader's time.
constexpr Duration kLifetimePerPair = 200us;
constexpr Duration kMinLifetime = 50ms;
// A disk gets its next partner after this many bytes, or this part of its capacity, as under a wide file.
constexpr uint64_t kMaxBytesPerPartner = kGiB;
constexpr uint64_t kMinPartnerChangesPerCapacity = 256;
// A disk that was left out of earlier tables catches up by at most this many draws.
constexpr double kMaxLagDrawCount = 3;

}  // namespace

uint64_t PlacementTable::SelectMatching() {
  if (drawn_bytes_ >= bytes_per_matching_) {
    drawn_bytes_ = 0;
    ++matching_;
  }
  return matching_;
}

void PlacementTable::SetPairs(const ClusterMap& map, std::vector<WeightedPair> pairs, TimePoint now) {
  pairs_ = std::move(pairs);
  total_weight_ = 0;
  disk_weights_.assign(map.disks.size(), 0);
  bytes_per_matching_ = 1;
  for (const WeightedPair& pair : pairs_) {
    total_weight_ += pair.weight;
    for (const DiskId disk : {pair.primary, pair.secondary}) disk_weights_[disk.value] += pair.weight;
    bytes_per_matching_ += std::min(
        kMaxBytesPerPartner, map.disks[pair.primary.value].capacity_bytes / kMinPartnerChangesPerCapacity);
  }
  for (auto& [byte_count, queue] : queues_) queue.heap.clear();
  expiry_time_ = now + std::max<Duration>(kMinLifetime, pairs_.size() * kLifetimePerPair);
}

void PlacementTable::BuildHeap(DrawQueue& queue, double pair_bytes) const {
  const double min_tag =
      queue.drawn_bytes - kMaxLagDrawCount * pair_bytes * static_cast<double>(pairs_.size());
  queue.disk_tags.resize(disk_weights_.size());
  for (double& tag : queue.disk_tags) tag = std::max(tag, min_tag);
  for (const WeightedPair& pair : pairs_) {
    queue.heap.emplace_back((queue.disk_tags[pair.primary.value] + queue.disk_tags[pair.secondary.value]) / 2,
                            queue.heap.size());
  }
  std::ranges::make_heap(queue.heap, std::greater());
}

std::vector<WeightedPair> PlacementTable::DrawPairs(size_t count, uint64_t byte_count, TimePoint now,
                                                    absl::FunctionRef<bool(DiskId)> is_usable) {
  const auto is_pair_usable = [&](const WeightedPair& pair) {
    return is_usable(pair.primary) && is_usable(pair.secondary);
  };
  draw_time_ = now;
  drawn_bytes_ += byte_count;
  std::vector<WeightedPair> drawn;
  if (count >= pairs_.size()) {
    std::ranges::copy_if(pairs_, std::back_inserter(drawn), is_pair_usable);
    return drawn;
  }
  const double pair_bytes = static_cast<double>(byte_count) / static_cast<double>(count);
  DrawQueue& queue = queues_[byte_count];
  if (queue.heap.empty()) BuildHeap(queue, pair_bytes);
  drawn.reserve(count);
  auto heap_end = queue.heap.end();
  while (drawn.size() < count && heap_end != queue.heap.begin()) {
    std::ranges::pop_heap(queue.heap.begin(), heap_end--, std::greater());
    const WeightedPair& pair = pairs_[heap_end->second];
    // A skipped pair loses its turn.
    queue.drawn_bytes += pair_bytes;
    heap_end->first += pair_bytes * total_weight_ / pair.weight;
    for (const DiskId disk : {pair.primary, pair.secondary})
      queue.disk_tags[disk.value] += pair_bytes * total_weight_ / disk_weights_[disk.value];
    if (is_pair_usable(pair)) drawn.push_back({pair.primary, pair.secondary});
  }
  while (heap_end != queue.heap.end()) std::ranges::push_heap(queue.heap.begin(), ++heap_end, std::greater());
  return drawn;
}

}  // namespace fairfs
