#include "metadata/segment_share_cache.h"

#include <algorithm>

namespace fairfs {

uint64_t SegmentShareCache::GetShareBytes(Transaction& transaction, const Inode& inode,
                                          const ObjectId& object, TimePoint now) {
  if (now >= expiry_time_) {
    entries_.clear();
    expiry_time_ = now + kLifetime;
  }
  auto entry = entries_.find({object.file, object.segment});
  if (entry == entries_.end()) {
    const std::optional<SegmentLayout> layout = LoadSegment(transaction, inode, object.segment);
    if (!layout) return 0;
    const ByteRange range = GetSegmentRange(object.segment, inode.segment_size);
    uint64_t open_length = range.end - range.begin;
    for (const BaseRecord& base : layout->bases.bases) open_length -= base.range.end - base.range.begin;
    entry =
        entries_
            .emplace(std::pair(object.file, object.segment), Entry{open_length, ComputeGroupShares(*layout)})
            .first;
  }
  const auto& [open_length, shares] = entry->second;
  const auto share = std::ranges::lower_bound(shares, object.group, {}, &GroupShares::value_type::first);
  if (share == shares.end() || share->first != object.group) return 0;
  return static_cast<uint64_t>(share->second * static_cast<double>(open_length));
}

}  // namespace fairfs
