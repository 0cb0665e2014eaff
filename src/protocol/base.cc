#include "protocol/base.h"

#include <algorithm>

#include "protocol/layout.h"

namespace fairfs {
namespace {

// Returns the total length of the data ranges.
Result<uint64_t> ValidateRanges(const BaseRecord& base) {
  const ByteRange range = base.range;
  FAIRFS_RETURN_IF_ERROR(ValidateBaseRange(base.id, range));
  if (base.end < range.begin || base.end > range.end) {
    return MakeError(ErrorCode::kInvalidArgument, "end {} is outside the range [{}, {}]", base.end,
                     range.begin, range.end);
  }
  if (base.data_ranges.size() > kMaxDataRangeCount) {
    return MakeError(ErrorCode::kInvalidArgument, "{} data_ranges exceed the maximum {}",
                     base.data_ranges.size(), kMaxDataRangeCount);
  }
  uint64_t data_bytes = 0;
  uint64_t min_begin = range.begin;
  for (const auto& [begin, end] : base.data_ranges) {
    if (begin < min_begin || begin >= end || end > range.end) {
      return MakeError(ErrorCode::kInvalidArgument, "data range [{}, {}) is empty or not inside [{}, {})",
                       begin, end, min_begin, range.end);
    }
    data_bytes += end - begin;
    min_begin = end + 1;
  }
  return data_bytes;
}

Result<void> ValidateSelection(const CodeSetSelection& sets, uint64_t stripe_count) {
  const uint64_t min_count = std::min<uint64_t>(stripe_count, 1);
  const uint64_t max_count = std::min<uint64_t>(stripe_count, kMaxBaseSetCount);
  if (sets.set_count < min_count || sets.set_count > max_count) {
    return MakeError(ErrorCode::kInvalidArgument, "set_count {} is outside [{}, {}]", sets.set_count,
                     min_count, max_count);
  }
  const std::vector<uint32_t>& skipped = sets.skipped_distances;
  const uint64_t span = sets.set_count + skipped.size();
  if (sets.ring_size > kMaxCodeSetCount || sets.first_set >= sets.ring_size || span > sets.ring_size) {
    return MakeError(ErrorCode::kInvalidArgument, "{} sets from first_set {} do not fit ring_size {}", span,
                     sets.first_set, sets.ring_size);
  }
  if (skipped.size() > kMaxSkippedSetCount || (!skipped.empty() && skipped.back() >= span) ||
      std::ranges::adjacent_find(skipped, std::greater_equal<>()) != skipped.end()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the {} skipped_distances are more than {}, not increasing or not below {}",
                     skipped.size(), kMaxSkippedSetCount, span);
  }
  return {};
}

}  // namespace

std::string FormatChunkId(const ChunkId& id) {
  return fmt::format("chunk {} of base {} in code set {}.{}", id.member_index, id.base, id.set.table,
                     id.set.index);
}

Result<void> ValidateBaseRange(BaseId id, ByteRange range) {
  if (id == BaseId{}) return MakeError(ErrorCode::kInvalidArgument, "the base id is 0");
  if (range.begin >= range.end || range.end > kMaxFileSize || range.begin % kMaxStripeUnit != 0 ||
      range.end % kMaxStripeUnit != 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "range [{}, {}) is empty, ends past {} or is not aligned to {}", range.begin, range.end,
                     kMaxFileSize, kMaxStripeUnit);
  }
  return {};
}

Result<void> ValidateBase(const BaseRecord& base) {
  FAIRFS_RETURN_IF_ERROR(ValidateErasureCode(base.code));
  const Result<uint64_t> data_bytes = ValidateRanges(base);
  FAIRFS_RETURN_IF_ERROR(data_bytes);
  if (base.cell_size == 0 || base.cell_size > kMaxCellSize || base.cell_size % kCellAlignment != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "cell_size {} is not a positive multiple of {} up to {}",
                     base.cell_size, kCellAlignment, kMaxCellSize);
  }
  const uint64_t stripe_count =
      DivideRoundingUp(*data_bytes, uint64_t{base.cell_size} * base.code.data_count);
  FAIRFS_RETURN_IF_ERROR(ValidateSelection(base.sets, stripe_count));
  if (stripe_count != 0 &&
      DivideRoundingUp(stripe_count, base.sets.set_count) * base.cell_size > kMaxChunkLength) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} bytes on {} code sets exceed the maximum chunk length {}", *data_bytes,
                     base.sets.set_count, kMaxChunkLength);
  }
  return {};
}

uint64_t GetBaseDataEnd(const BaseRecord& base) {
  const auto next = std::ranges::lower_bound(base.data_ranges, base.end, {}, &ByteRange::begin);
  return next == base.data_ranges.begin() ? 0 : std::min(std::prev(next)->end, base.end);
}

Result<uint64_t> ValidateChunkDescription(const ChunkDescription& description) {
  FAIRFS_RETURN_IF_ERROR(ValidateBase(description.base));
  const uint64_t length = BaseMap(description.base).GetChunkLength(description.id);
  if (length != 0) return length;
  return MakeError(ErrorCode::kInvalidArgument, "base {} does not store {}", description.base.id,
                   FormatChunkId(description.id));
}

BaseMap::BaseMap(BaseRecord base) : base_(std::move(base)), packed_offsets_{0} {
  for (const ByteRange& range : base_.data_ranges)
    packed_offsets_.push_back(packed_offsets_.back() + range.end - range.begin);
  const CodeSetSelection& sets = base_.sets;
  for (uint32_t distance = 0; set_indexes_.size() < sets.set_count; ++distance) {
    if (!std::ranges::binary_search(sets.skipped_distances, distance))
      set_indexes_.push_back((sets.first_set + distance) % sets.ring_size);
  }
}

uint64_t BaseMap::GetPackedOffset(uint64_t file_offset) const {
  const auto range = std::ranges::upper_bound(base_.data_ranges, file_offset, {}, &ByteRange::end);
  const uint64_t packed_offset = packed_offsets_[range - base_.data_ranges.begin()];
  if (range == base_.data_ranges.end() || file_offset < range->begin) return packed_offset;
  return packed_offset + file_offset - range->begin;
}

void BaseMap::AppendExtents(ByteRange packed, std::vector<ChunkExtent>& extents) const {
  const uint64_t cell_size = base_.cell_size;
  for (uint64_t offset = packed.begin; offset < packed.end; offset += extents.back().length) {
    const size_t index = std::ranges::upper_bound(packed_offsets_, offset) - packed_offsets_.begin() - 1;
    const uint64_t cell = offset / cell_size;
    const uint64_t stripe = cell / base_.code.data_count;
    extents.push_back({
        .file_offset = base_.data_ranges[index].begin + offset - packed_offsets_[index],
        .length = std::min({packed.end, packed_offsets_[index + 1], (cell + 1) * cell_size}) - offset,
        .stripe = stripe,
        .chunk = {{base_.sets.table, set_indexes_[stripe % set_indexes_.size()]},
                  base_.id,
                  static_cast<uint8_t>(cell % base_.code.data_count)},
        .chunk_offset = stripe / set_indexes_.size() * cell_size + offset % cell_size,
    });
  }
}

std::vector<ChunkExtent> BaseMap::MapFileRange(ByteRange range) const {
  std::vector<ChunkExtent> extents;
  AppendExtents({GetPackedOffset(range.begin), GetPackedOffset(std::min(range.end, base_.end))}, extents);
  return extents;
}

std::vector<ChunkExtent> BaseMap::MapChunkRange(const ChunkId& chunk, ByteRange range) const {
  std::vector<ChunkExtent> extents;
  const std::optional<uint64_t> set_position = FindSetPosition(chunk);
  if (!set_position || chunk.member_index >= base_.code.data_count) return extents;
  const uint64_t cell_size = base_.cell_size;
  const uint64_t end = std::min(range.end, GetChunkLength(*set_position, chunk.member_index));
  for (uint64_t offset = range.begin; offset < end;) {
    const uint64_t stripe = offset / cell_size * set_indexes_.size() + *set_position;
    const uint64_t packed_offset =
        (stripe * base_.code.data_count + chunk.member_index) * cell_size + offset % cell_size;
    const uint64_t length = std::min(end - offset, cell_size - offset % cell_size);
    AppendExtents({packed_offset, packed_offset + length}, extents);
    offset += length;
  }
  return extents;
}

std::optional<uint64_t> BaseMap::FindSetPosition(const ChunkId& chunk) const {
  const auto position = std::ranges::find(set_indexes_, chunk.set.index);
  if (position == set_indexes_.end() || chunk.set.table != base_.sets.table || chunk.base != base_.id ||
      chunk.member_index >= base_.code.GetWidth()) {
    return std::nullopt;
  }
  return position - set_indexes_.begin();
}

uint64_t BaseMap::GetChunkLength(uint64_t set_position, uint32_t member_index) const {
  const uint64_t cell_size = base_.cell_size;
  const uint64_t stripe_size = cell_size * base_.code.data_count;
  const uint64_t round_size = stripe_size * set_indexes_.size();
  const uint64_t remainder = packed_offsets_.back() % round_size;
  // A parity cell is as long as the first data cell of its stripe.
  const uint64_t cell_offset =
      set_position * stripe_size + (member_index < base_.code.data_count ? member_index * cell_size : 0);
  return packed_offsets_.back() / round_size * cell_size +
         std::min(cell_size, remainder - std::min(remainder, cell_offset));
}

uint64_t BaseMap::GetChunkLength(const ChunkId& chunk) const {
  const std::optional<uint64_t> set_position = FindSetPosition(chunk);
  return set_position ? GetChunkLength(*set_position, chunk.member_index) : 0;
}

std::vector<ChunkSize> BaseMap::ListChunks() const {
  std::vector<ChunkSize> chunks;
  for (size_t position = 0; position < set_indexes_.size(); ++position) {
    for (uint32_t member_index = 0; member_index < base_.code.GetWidth(); ++member_index) {
      const ChunkId id{
          {base_.sets.table, set_indexes_[position]}, base_.id, static_cast<uint8_t>(member_index)};
      if (const uint64_t length = GetChunkLength(position, member_index)) chunks.push_back({id, length});
    }
  }
  return chunks;
}

const CodeSetMember* FindChunkMember(const CodeSetTable& table, const ChunkId& chunk) {
  if (chunk.set.table != table.id || chunk.set.index >= table.sets.size()) return nullptr;
  const std::vector<CodeSetMember>& members = table.sets[chunk.set.index].members;
  return chunk.member_index < members.size() ? &members[chunk.member_index] : nullptr;
}

}  // namespace fairfs
