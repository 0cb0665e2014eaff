// Chooses the ranges of a segment that become bases. Pure functions.
#pragma once

#include <optional>
#include <span>

#include "protocol/layout.h"

namespace fairfs {

// Which data is worth encoding now. Each level includes the earlier ones.
enum class Thoroughness : uint8_t {
  kTruncatedBases,  // Bases of which a quarter is truncated, or that are reopened and have no overwrite.
  kFilledGaps,      // Gaps between bases that are completely written.
  kDenseRuns,       // Long runs without a hole.
  kNewData,         // All data outside bases, and bases of which a quarter is overwritten.
  kAllData,         // Bases with any overwrite.
  kAllBases,        // Truncated bases, those of another code table, and those that need their groups.
};

struct RangeProblem {
  ByteRange segment;
  const SegmentBases& bases;
  std::span<const ByteRange> stored_ranges;  // That the groups have. Sorted and not adjacent.
  CodeTableId code_table;                    // For new bases.
  Thoroughness thoroughness = Thoroughness::kAllBases;
  std::optional<uint64_t> exact_size;  // Absent if the file may have a writer.
};

// Returns sorted, disjoint ranges that are aligned as a base's, and that cover no base in part.
std::vector<ByteRange> ChooseBaseRanges(const RangeProblem& problem);

// Returns the parts of the sorted, disjoint `ranges` that lie inside `bounds`.
std::vector<ByteRange> ClipRanges(std::span<const ByteRange> ranges, ByteRange bounds);
// Returns the parts of `ranges` outside `removed`. Both are sorted and disjoint.
std::vector<ByteRange> SubtractRanges(std::span<const ByteRange> ranges, std::span<const ByteRange> removed);
uint64_t CountBytes(std::span<const ByteRange> ranges);

}  // namespace fairfs
