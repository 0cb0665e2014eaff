#include "store/extent_map.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/codec.h"
#include "store/page_format.h"

namespace fairfs::store {
namespace {

constexpr uint64_t kMapNodeOverhead = 48;

// Equal for the extents that remain of one contiguous copy of a piece.
uint64_t GetDisplacement(const StoredExtent& extent) { return extent.address - extent.offset; }

bool IsValidExtent(const StoredExtent& extent, const Geometry& geometry) {
  if (extent.length == 0 || extent.offset > kMaxFileSize || extent.length > kMaxFileSize - extent.offset) {
    return false;
  }
  if (!extent.has_blocks()) return extent.head_length == 0 && extent.tail_length == 0;
  const DiskRange blocks = extent.GetBlocks();
  return extent.head_length < kChecksumBlockSize && extent.head_length <= extent.offset &&
         extent.end() + extent.tail_length <= kMaxFileSize && blocks.length <= kMaxStripeUnit &&
         blocks.length <= AlignUp(extent.head_length + extent.length, kChecksumBlockSize) &&
         geometry.IsValidRange(blocks);
}

}  // namespace

StoredExtent StoredExtent::Slice(uint64_t begin, uint64_t limit) const {
  begin = std::max(begin, offset);
  limit = std::min(limit, end());
  StoredExtent part{.offset = begin, .length = limit - begin, .address = address, .version = version};
  if (!has_blocks()) return part;
  const uint64_t blocks_offset = offset - head_length;
  const uint64_t first_block = (begin - blocks_offset) / kChecksumBlockSize;
  const uint64_t end_block = DivideRoundingUp(limit - blocks_offset, kChecksumBlockSize);
  part.address = address + (begin - offset);
  part.head_length = (begin - blocks_offset) % kChecksumBlockSize;
  part.tail_length = std::min(blocks_offset + end_block * kChecksumBlockSize, end() + tail_length) - limit;
  part.checksums.assign(checksums.begin() + first_block, checksums.begin() + end_block);
  return part;
}

void ExtentMap::Write(StoredExtent extent, UsageObserver observer) {
  if (extent.length == 0) return;
  MarkChanged(extent.offset, extent.end());
  uint64_t gap_begin = extent.offset;
  auto position = extents_.upper_bound(extent.offset);
  while (position != extents_.end() && position->second.offset < extent.end()) {
    const StoredExtent& stored = position->second;
    if (extent.is_lost() ? stored.version < extent.version : stored.version <= extent.version) {
      RemovePart(position, extent.offset, extent.end(), observer);
      continue;
    }
    if (gap_begin < stored.offset) Insert(position, extent.Slice(gap_begin, stored.offset), observer);
    gap_begin = stored.end();
    ++position;
  }
  if (gap_begin == extent.offset) {
    Insert(position, std::move(extent), observer);
  } else if (gap_begin < extent.end()) {
    Insert(position, extent.Slice(gap_begin, extent.end()), observer);
  }
}

void ExtentMap::Discard(const Extent& extent, UsageObserver observer) {
  if (extent.length == 0) return;
  auto position = extents_.upper_bound(extent.offset);
  while (position != extents_.end() && position->second.offset < extent.end()) {
    if (position->second.version == extent.version) {
      MarkChanged(std::max(extent.offset, position->second.offset), std::min(extent.end(), position->first));
      RemovePart(position, extent.offset, extent.end(), observer);
    } else {
      ++position;
    }
  }
}

void ExtentMap::Relocate(const Move& move, uint64_t destination_address, UsageObserver observer) {
  const uint64_t end = move.offset + move.length;
  auto position = extents_.upper_bound(move.offset);
  while (position != extents_.end() && position->second.offset < end) {
    const StoredExtent& stored = position->second;
    bool is_copied = stored.has_blocks() && GetDisplacement(stored) == move.source_address - move.offset;
    if (is_copied) {
      const DiskRange blocks = stored.Slice(move.offset, end).GetBlocks();
      is_copied = blocks.address >= move.source_address &&
                  blocks.address + blocks.length <= move.source_address + move.length;
    }
    if (!is_copied) {
      ++position;
      continue;
    }
    StoredExtent part = RemovePart(position, move.offset, end, observer);
    MarkChanged(part.offset, part.end());
    part.address = destination_address + (part.offset - move.offset);
    Insert(position, std::move(part), observer);
  }
}

uint64_t ExtentMap::VisitExtents(uint64_t begin, uint64_t end, size_t max_count,
                                 absl::FunctionRef<void(const StoredExtent&)> visit) const {
  for (auto position = extents_.upper_bound(begin);
       begin < end && position != extents_.end() && position->second.offset < end; ++position) {
    if (max_count-- == 0) return position->second.offset;
    visit(position->second);
  }
  return end;
}

uint64_t ExtentMap::GetDataEnd() const {
  const auto last =
      std::find_if(std::make_reverse_iterator(extents_.upper_bound(data_end_bound_)), extents_.rend(),
                   [](const auto& element) { return !element.second.is_hole(); });
  return data_end_bound_ = last == extents_.rend() ? 0 : last->first;
}

uint64_t ExtentMap::GetMemoryBytes() const {
  return extents_.size() * (sizeof(Map::value_type) + kMapNodeOverhead) + checksum_count_ * sizeof(uint32_t) +
         changed_ranges_.size() * sizeof(RangeHeader);
}

uint64_t ExtentMap::GetEncodedBytes() const {
  return sizeof(RangeHeader) + extents_.size() * sizeof(ExtentHeader) + checksum_count_ * sizeof(uint32_t);
}

std::string ExtentMap::EncodeBase() {
  has_base_ = true;
  changed_ranges_.clear();
  std::string base;
  base.reserve(GetEncodedBytes());
  EncodeRange(0, kMaxFileSize, base);
  return base;
}

std::string ExtentMap::EncodeDelta() const {
  std::string delta;
  for (const auto& [end, begin] : changed_ranges_) EncodeRange(begin, end, delta);
  return delta;
}

void ExtentMap::EncodeRange(uint64_t begin, uint64_t end, std::string& output) const {
  RangeHeader range{begin, end};
  const size_t range_offset = output.size();
  output.resize(range_offset + sizeof(range));
  VisitExtents(begin, end, SIZE_MAX, [&](const StoredExtent& stored) {
    std::optional<StoredExtent> part;
    const bool is_inside = stored.offset >= begin && stored.end() <= end;
    const StoredExtent& extent = is_inside ? stored : part.emplace(stored.Slice(begin, end));
    const ExtentHeader header{extent.offset,
                              extent.length,
                              extent.address,
                              extent.version.sequence,
                              extent.version.epoch.value,
                              extent.head_length,
                              extent.tail_length};
    output.append(reinterpret_cast<const char*>(&header), sizeof(header));
    output.append(reinterpret_cast<const char*>(extent.checksums.data()),
                  extent.checksums.size() * sizeof(uint32_t));
    ++range.extent_count;
  });
  std::memcpy(&output[range_offset], &range, sizeof(range));
}

bool ExtentMap::DestroySomeExtents() {
  extents_.erase(extents_.begin(),
                 std::next(extents_.begin(), std::min(extents_.size(), kMaxExtentsPerTask)));
  return extents_.empty();
}

Result<bool> ExtentMap::PageDecoder::DecodeSomeExtents(UsageObserver observer) {
  bool is_valid = std::exchange(is_started_, true) || StartRange();
  for (size_t count = 0; is_valid && count < kMaxExtentsPerTask; ++count) {
    auto position = map_.has_base_ ? map_.extents_.upper_bound(range_begin_) : map_.extents_.end();
    if (position != map_.extents_.end() && position->second.offset < range_end_ &&
        range_begin_ < range_end_) {
      map_.RemovePart(position, range_begin_, range_end_, observer);
    } else if (extent_count_ != 0) {
      is_valid = DecodeExtent(observer);
    } else if (!map_.has_base_) {
      is_valid = std::exchange(input_, delta_).empty();
      map_.has_base_ = true;
      range_begin_ = range_end_;
    } else if (input_.empty()) {
      return true;
    } else {
      is_valid = StartRange();
    }
  }
  if (is_valid) return false;
  return MakeError(ErrorCode::kCorrupt, "invalid encoding after {} extents of the page", map_.size());
}

bool ExtentMap::PageDecoder::StartRange() {
  RangeHeader range;
  if (!ConsumeEncoded(input_, range) || range.begin >= range.end) return false;
  map_.MarkChanged(range.begin, range.end);
  range_begin_ = range.begin;
  range_end_ = range.end;
  extent_count_ = range.extent_count;
  return true;
}

bool ExtentMap::PageDecoder::DecodeExtent(UsageObserver observer) {
  ExtentHeader header;
  if (!ConsumeEncoded(input_, header)) return false;
  StoredExtent extent{header.offset,      header.length,
                      header.address,     {Epoch{header.epoch}, header.sequence},
                      header.head_length, header.tail_length};
  if (!IsValidExtent(extent, geometry_) || extent.offset < range_begin_ || extent.end() > range_end_)
    return false;
  if (extent.has_blocks())
    extent.checksums.resize(DivideRoundingUp(extent.GetBlocks().length, kChecksumBlockSize));
  for (uint32_t& checksum : extent.checksums) {
    if (!ConsumeEncoded(input_, checksum)) return false;
  }
  range_begin_ = extent.end();
  --extent_count_;
  map_.Insert(map_.extents_.end(), std::move(extent), observer);
  return true;
}

void ExtentMap::MarkChanged(uint64_t begin, uint64_t end) {
  if (!has_base_) return;
  auto range = changed_ranges_.lower_bound(begin);
  for (; range != changed_ranges_.end() && range->second <= end; range = changed_ranges_.erase(range)) {
    begin = std::min(begin, range->second);
    end = std::max(end, range->first);
  }
  changed_ranges_.emplace_hint(range, end, begin);
}

void ExtentMap::Insert(Map::const_iterator next, StoredExtent extent, UsageObserver observer) {
  UpdateTotals(extent, 1, observer);
  const uint64_t end = extent.end();
  if (!extent.is_hole()) data_end_bound_ = std::max(data_end_bound_, end);
  extents_.emplace_hint(next, end, std::move(extent));
}

StoredExtent ExtentMap::RemovePart(Map::iterator& position, uint64_t begin, uint64_t end,
                                   UsageObserver observer) {
  StoredExtent whole = std::move(position->second);
  position = extents_.erase(position);
  UpdateTotals(whole, -1, observer);
  if (whole.offset >= begin && whole.end() <= end) return whole;
  if (whole.offset < begin) Insert(position, whole.Slice(whole.offset, begin), observer);
  if (whole.end() > end) {
    Insert(position, whole.Slice(end, whole.end()), observer);
    --position;
  }
  return whole.Slice(begin, end);
}

void ExtentMap::UpdateTotals(const StoredExtent& extent, int64_t sign, UsageObserver observer) {
  const uint64_t version_hash = MixBits(
      MixBits(extent.version.epoch.value * uint64_t{2} + extent.is_hole() + 1) + extent.version.sequence);
  // The terms of adjacent extents telescope, so the sum does not depend on how an extent is split.
  digest_ += sign * (version_hash | 1) * (MixBits(extent.end()) - MixBits(extent.offset));
  if (extent.is_lost()) lost_extent_count_ += sign;
  if (!extent.has_blocks()) return;
  data_bytes_ += sign * extent.length;
  checksum_count_ += sign * extent.checksums.size();
  observer(extent.address, sign * static_cast<int64_t>(CountExclusiveBytes(extent)));
}

uint64_t ExtentMap::CountExclusiveBytes(const StoredExtent& extent) const {
  const uint64_t begin = extent.offset - extent.head_length;
  const uint64_t end = extent.end() + extent.tail_length;
  const auto count_shared_bytes = [&](uint64_t block_begin) -> uint64_t {
    const uint64_t block_end = std::min(block_begin + kChecksumBlockSize, end);
    for (auto other = extents_.upper_bound(block_begin);
         other != extents_.end() && other->second.offset < block_end; ++other) {
      if (other->second.has_blocks() && GetDisplacement(other->second) == GetDisplacement(extent)) {
        return block_end - block_begin;
      }
    }
    return 0;
  };
  const uint64_t last_block_begin = begin + (extent.checksums.size() - 1) * kChecksumBlockSize;
  uint64_t size = end - begin;
  if (extent.head_length != 0) size -= count_shared_bytes(begin);
  if (extent.tail_length != 0 && (extent.head_length == 0 || last_block_begin != begin)) {
    size -= count_shared_bytes(last_block_begin);
  }
  return size;
}

}  // namespace fairfs::store
