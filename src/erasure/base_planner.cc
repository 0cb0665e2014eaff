#include "erasure/base_planner.h"

#include <algorithm>
#include <bit>

namespace fairfs {
namespace {

// A parity cell is as long as the longest data cell, so the cells shrink until the last stripe is nearly
// full.
uint32_t ChooseCellSize(uint64_t data_bytes, ErasureCode code, const BaseGeometry& geometry) {
  const uint64_t member_bytes = std::max<uint64_t>(DivideRoundingUp(data_bytes, code.data_count), 1);
  const uint64_t size = std::max<uint64_t>(
      DivideRoundingUp(member_bytes, DivideRoundingUp(member_bytes, geometry.max_cell_size)),
      geometry.min_cell_size);
  // Few aligned requests then span two cells.
  const uint64_t alignment = std::clamp<uint64_t>(std::bit_floor(size) / 16, kCellAlignment, kMaxStripeUnit);
  return AlignUp(size, alignment);
}

// Takes up to `max_count` usable sets from `first_set` on.
CodeSetSelection SelectSets(const CodeSetTable& table, uint32_t first_set, uint64_t max_count,
                            absl::FunctionRef<bool(const CodeSet&)> is_usable) {
  const auto ring_size = static_cast<uint32_t>(table.sets.size());
  CodeSetSelection sets{table.id, table.version, ring_size, first_set};
  size_t skipped_count = 0;  // Before the last selected set.
  for (uint32_t step = 0; step < ring_size && sets.set_count < max_count; ++step) {
    const uint32_t index = (first_set + step) % ring_size;
    if (is_usable(table.sets[index])) {
      if (sets.set_count++ == 0) sets.first_set = index;
      skipped_count = sets.skipped_distances.size();
    } else if (sets.set_count != 0) {
      if (sets.skipped_distances.size() == kMaxSkippedSetCount) break;
      sets.skipped_distances.push_back(sets.set_count + sets.skipped_distances.size());
    }
  }
  sets.skipped_distances.resize(skipped_count);
  return sets;
}

uint64_t ComputeChunkBytes(uint64_t data_bytes, ErasureCode code, uint64_t cell_size) {
  const uint64_t stripe_size = cell_size * code.data_count;
  return data_bytes + code.parity_count * (data_bytes / stripe_size * cell_size +
                                           std::min(data_bytes % stripe_size, cell_size));
}

uint64_t CountDataBytes(const BaseRecord& base, uint64_t first_offset = 0) {
  uint64_t byte_count = 0;
  for (const auto& [begin, end] : base.data_ranges) byte_count += end - std::clamp(first_offset, begin, end);
  return byte_count;
}

}  // namespace

uint64_t EstimateChunkBytes(uint64_t data_bytes, ErasureCode code, const BaseGeometry& geometry) {
  return ComputeChunkBytes(data_bytes, code, ChooseCellSize(data_bytes, code, geometry));
}

uint64_t CountChunkBytes(const BaseRecord& base) {
  return ComputeChunkBytes(CountDataBytes(base), base.code, base.cell_size);
}

uint64_t CountTruncatedBytes(const BaseRecord& base) { return CountDataBytes(base, base.end); }

bool IsHeavilyTruncated(const BaseRecord& base) {
  const uint64_t truncated_bytes = CountTruncatedBytes(base);
  return truncated_bytes != 0 && 4 * truncated_bytes >= CountDataBytes(base);
}

Result<BaseRecord> PlanBase(const CodeSetTable& table, BaseRequest request,
                            absl::FunctionRef<bool(DiskId)> is_disk_usable, const BaseGeometry& geometry,
                            absl::FunctionRef<bool(const CodeSet&)> is_set_usable) {
  FAIRFS_CHECK(geometry.max_cell_size != 0);
  const ByteRange range = request.range;
  FAIRFS_RETURN_IF_ERROR(ValidateBaseRange(request.id, range));
  if (table.sets.empty())
    return MakeError(ErrorCode::kUnavailable, "code table {} has no sets yet", table.id);
  BaseRecord base{.id = request.id, .range = range, .end = range.end, .code = table.code};
  std::erase_if(request.data_ranges, [](ByteRange data) { return data.begin >= data.end; });
  base.data_ranges = MergeRanges(std::move(request.data_ranges), 0, SIZE_MAX);
  base.has_exact_holes = request.has_exact_holes && base.data_ranges.size() <= kMaxDataRangeCount;
  if (base.data_ranges.size() > kMaxDataRangeCount)
    base.data_ranges = MergeRanges(std::move(base.data_ranges), 0, kMaxDataRangeCount);
  const uint64_t data_bytes = CountDataBytes(base);

  base.cell_size = ChooseCellSize(data_bytes, base.code, geometry);
  const uint64_t stripe_count = DivideRoundingUp(data_bytes, uint64_t{base.cell_size} * base.code.data_count);
  const auto count_sets = [&](uint64_t chunk_length) {
    return DivideRoundingUp(stripe_count, std::max<uint64_t>(chunk_length / base.cell_size, 1));
  };
  const uint64_t max_count = std::min<uint64_t>(table.sets.size(), kMaxBaseSetCount);
  if (count_sets(kMaxChunkLength) > max_count) {
    return MakeError(ErrorCode::kLimitExceeded, "{} bytes do not fit in one base of {} code sets", data_bytes,
                     max_count);
  }
  const uint64_t set_count = std::min(count_sets(geometry.chunk_length), max_count);
  // Consecutive bases of equal size continue along the ring, so a reader's prefetch finds different disks.
  const uint64_t position = MixBits(request.file.value) + range.begin / (range.end - range.begin) * set_count;
  base.sets = SelectSets(table, position % table.sets.size(), set_count, [&](const CodeSet& set) {
    return std::ranges::all_of(set.members, is_disk_usable, &CodeSetMember::disk) && is_set_usable(set);
  });
  if (base.sets.set_count < count_sets(kMaxChunkLength)) {
    return MakeError(ErrorCode::kUnavailable, "{} bytes need {} code sets, but only {} of {} are usable",
                     data_bytes, count_sets(kMaxChunkLength), base.sets.set_count, table.sets.size());
  }
  FAIRFS_RETURN_IF_ERROR(ValidateBase(base));
  return base;
}

}  // namespace fairfs
