#include "client/extent_table.h"

#include <algorithm>

namespace fairfs {
namespace {

// A hard disk transfers about this much in the time of one seek.
constexpr uint64_t kSeekBytes = 512 * kKiB;
// A batch continues to a required entry within this distance, and up to this many bytes in all.
constexpr uint64_t kMaxRequiredDistance = 3 * kSeekBytes;
constexpr uint64_t kMaxBatchBytes = 8 * kMiB;

template <typename Iterator>
uint64_t GetGap(Iterator lower, Iterator upper) {
  return upper->first.first - std::min(upper->first.first, lower->first.first + lower->second);
}

}  // namespace

ExtentTable::Entry* ExtentTable::FindNext(uint64_t offset) {
  const auto entry = entries_.upper_bound(offset);
  return entry == entries_.end() ? nullptr : &entry->second;
}

std::optional<uint64_t> ExtentTable::FindUnrequested(DiskId disk, ByteRange range) const {
  const auto index = disks_.find(disk);
  if (index == disks_.end() || range.begin >= range.end) return std::nullopt;
  const auto entry = index->second.by_end_offset.upper_bound(range.begin);
  if (entry == index->second.by_end_offset.end() || entry->second.offset >= range.end) return std::nullopt;
  return std::max(entry->second.offset, range.begin);
}

double ExtentTable::ComputeDensity() const {
  uint64_t data_bytes = 0;
  uint64_t gap_bytes = 0;
  for (const auto& [disk, index] : disks_) {
    for (auto entry = index.by_address.begin(); entry != index.by_address.end(); ++entry) {
      data_bytes += entry->second;
      gap_bytes += entry == index.by_address.begin() ? kSeekBytes
                                                     : std::min(GetGap(std::prev(entry), entry), kSeekBytes);
    }
  }
  return data_bytes == 0 ? 0 : static_cast<double>(data_bytes) / static_cast<double>(data_bytes + gap_bytes);
}

void ExtentTable::Insert(const ExtentLocation& location, DiskId disk, const ObjectId& object) {
  const uint64_t end = location.offset + location.length;
  auto next = entries_.upper_bound(location.offset);
  if (next == entries_.end() || next->second.offset >= end)
    next = entries_.emplace_hint(next, end, Entry{location.offset, location.length, object});
  Entry& entry = next->second;
  const auto is_on_disk = [disk](const auto& replica) { return replica.first == disk; };
  if (entry.offset != location.offset || entry.end() != end || entry.object != object || entry.is_requested ||
      std::ranges::any_of(entry.replicas, is_on_disk))
    return;
  entry.replicas.emplace_back(disk, location.address);
  DiskIndex& index = disks_[disk];
  index.by_end_offset.emplace(end, location);
  index.by_address.emplace(std::pair(location.address, location.offset), location.length);
}

void ExtentTable::RemoveFromIndex(const Entry& entry) {
  if (entry.is_requested) return;
  for (const auto& [disk, address] : entry.replicas) {
    DiskIndex& index = disks_.at(disk);
    index.by_end_offset.erase(entry.end());
    index.by_address.erase({address, entry.offset});
  }
}

void ExtentTable::Erase(uint64_t offset) {
  const auto entry = entries_.upper_bound(offset);
  RemoveFromIndex(entry->second);
  entries_.erase(entry);
}

void ExtentTable::RetainRanges(const std::vector<ByteRange>& ranges) {
  auto entry = entries_.begin();
  const auto erase_until = [&](uint64_t offset) {
    for (; entry != entries_.end() && entry->first <= offset; entry = entries_.erase(entry))
      RemoveFromIndex(entry->second);
  };
  for (const ByteRange& range : ranges) {
    erase_until(range.begin);
    entry = entries_.upper_bound(range.end);
    if (entry != entries_.end() && entry->second.offset < range.end) ++entry;
  }
  erase_until(UINT64_MAX);
}

std::vector<ExtentTable::Entry> ExtentTable::TakeBatch(DiskId disk, ByteRange required_range,
                                                       uint64_t batch_bytes) {
  const DiskIndex& index = disks_.at(disk);
  std::vector<std::pair<uint64_t, uint64_t>> required;  // Keys of `by_address`.
  uint64_t required_bytes = 0;
  for (auto entry = index.by_end_offset.upper_bound(required_range.begin);
       entry != index.by_end_offset.end() && entry->second.offset < required_range.end &&
       required_bytes < kMaxBatchBytes;
       ++entry) {
    required.emplace_back(entry->second.address, entry->second.offset);
    required_bytes += entry->second.length;
  }
  std::ranges::sort(required);

  std::vector<uint64_t> offsets;
  if (batch_bytes == 0) {
    for (const auto& [address, offset] : required) offsets.push_back(offset);
  } else {
    const auto& entries = index.by_address;
    // A short run beside the batch would later cost a seek of its own.
    const uint64_t max_remainder_bytes = batch_bytes / 2;
    auto first = entries.find(required.front());
    uint64_t byte_count = first->second;
    auto last = first;
    auto lower = first;
    uint64_t remainder_bytes = 0;
    while (remainder_bytes <= max_remainder_bytes && lower != entries.begin() &&
           GetGap(std::prev(lower), lower) <= kSeekBytes / 4)
      remainder_bytes += (--lower)->second;
    if (remainder_bytes <= max_remainder_bytes) {
      first = lower;
      byte_count += remainder_bytes;
    }
    for (auto next = std::next(last); next != entries.end() && byte_count < kMaxBatchBytes; last = next++) {
      const auto next_required = std::ranges::upper_bound(required, last->first);
      const bool is_required_near =
          next_required != required.end() && next_required->first - last->first.first <= kMaxRequiredDistance;
      if (!is_required_near && (byte_count >= batch_bytes || GetGap(last, next) > kSeekBytes)) break;
      byte_count += next->second;
    }
    auto upper = last;
    remainder_bytes = 0;
    while (remainder_bytes <= max_remainder_bytes && std::next(upper) != entries.end() &&
           GetGap(upper, std::next(upper)) <= kSeekBytes / 4)
      remainder_bytes += (++upper)->second;
    if (remainder_bytes <= max_remainder_bytes) last = upper;
    for (++last; first != last; ++first) offsets.push_back(first->first.second);
  }

  std::vector<Entry> batch;
  batch.reserve(offsets.size());
  for (const uint64_t offset : offsets) {
    Entry& entry = *FindNext(offset);
    RemoveFromIndex(entry);
    entry.is_requested = true;
    batch.push_back(entry);
  }
  return batch;
}

}  // namespace fairfs
