#include "migration/range_planner.h"

#include <algorithm>

#include "common/codec.h"
#include "erasure/base_planner.h"
#include "protocol/migration_messages.h"
#include "protocol/retirement.h"

namespace fairfs {
namespace {

// One stripe of the default code and cell size.
constexpr uint64_t kMinRunLength = 128 * kMiB;
// A log that is appended to for long would otherwise fill the layout with short bases.
constexpr size_t kMaxBaseCount = 256;

// The bounds leave later appends outside the base. They include the holes of a file without writers, because
// a hole outside all bases is readable only while its group is available.
ByteRange ComputeBounds(const RangeProblem& problem, ByteRange gap, std::span<const ByteRange> ranges) {
  const uint64_t end = AlignUp(std::max(ranges.back().end, problem.exact_size.value_or(0)), kMaxStripeUnit);
  return {problem.exact_size ? gap.begin : AlignDown(ranges.front().begin, kMaxStripeUnit),
          std::min(end, gap.end)};
}

void AddGapRanges(const RangeProblem& problem, ByteRange gap, std::vector<ByteRange>& chosen) {
  const std::vector<ByteRange> stored = ClipRanges(problem.stored_ranges, gap);
  if (stored.empty() || problem.thoroughness < Thoroughness::kFilledGaps) return;
  if (problem.thoroughness >= Thoroughness::kNewData || stored.front() == gap)
    return chosen.push_back(ComputeBounds(problem, gap, stored));
  if (problem.thoroughness < Thoroughness::kDenseRuns) return;
  for (const ByteRange& run : stored) {
    const ByteRange inner{AlignUp(run.begin, kMaxStripeUnit), AlignDown(run.end, kMaxStripeUnit)};
    if (inner.end >= inner.begin + kMinRunLength) chosen.push_back(inner);
  }
}

bool IsWorthReplacing(const RangeProblem& problem, const BaseRecord& base) {
  if (IsHeavilyTruncated(base)) return true;
  const uint64_t stored_bytes = CountBytes(ClipRanges(problem.stored_ranges, base.range));
  if (stored_bytes == 0) {
    if (problem.thoroughness == Thoroughness::kTruncatedBases && !base.reopenings.empty()) return true;
    return problem.thoroughness >= Thoroughness::kAllBases &&
           (base.sets.table != problem.code_table || !IsFullyRetired(base) || CountTruncatedBytes(base) != 0);
  }
  return problem.thoroughness >= Thoroughness::kAllData ||
         (problem.thoroughness >= Thoroughness::kNewData && 4 * stored_bytes >= CountBytes(base.data_ranges));
}

// A base needs data, so holes that were added after the last one are covered by a longer replacement.
void CoverTrailingHoles(const RangeProblem& problem, std::vector<ByteRange>& chosen) {
  if (problem.thoroughness < Thoroughness::kAllBases || problem.bases.bases.empty()) return;
  const ByteRange last = problem.bases.bases.back().range;
  const uint64_t end = std::min(AlignUp(problem.exact_size.value_or(0), kMaxStripeUnit), problem.segment.end);
  if (end <= last.end || (!chosen.empty() && chosen.back().end > last.end)) return;
  if (chosen.empty() || chosen.back() != last) chosen.push_back(last);
  chosen.back().end = end;
}

}  // namespace

std::vector<ByteRange> ChooseBaseRanges(const RangeProblem& problem) {
  const std::vector<BaseRecord>& bases = problem.bases.bases;
  std::vector<ByteRange> chosen;
  uint64_t gap_begin = problem.segment.begin;
  for (const BaseRecord& base : bases) {
    AddGapRanges(problem, {gap_begin, base.range.begin}, chosen);
    if (IsWorthReplacing(problem, base)) chosen.push_back(base.range);
    gap_begin = base.range.end;
  }
  AddGapRanges(problem, {gap_begin, problem.segment.end}, chosen);
  CoverTrailingHoles(problem, chosen);
  // A new base takes at most two thirds of kMaxSegmentBaseBytes.
  const bool is_crowded = bases.size() >= kMaxBaseCount || Encode(bases).size() > kMaxSegmentBaseBytes / 4;
  if (chosen.empty() || !is_crowded) return chosen;
  return {{std::min(chosen.front().begin, bases.front().range.begin),
           std::max(chosen.back().end, bases.back().range.end)}};
}

std::vector<ByteRange> ClipRanges(std::span<const ByteRange> ranges, ByteRange bounds) {
  std::vector<ByteRange> parts;
  for (auto range = std::ranges::upper_bound(ranges, bounds.begin, {}, &ByteRange::end);
       range != ranges.end() && range->begin < bounds.end && bounds.begin < bounds.end; ++range) {
    parts.push_back({std::max(range->begin, bounds.begin), std::min(range->end, bounds.end)});
  }
  return parts;
}

std::vector<ByteRange> SubtractRanges(std::span<const ByteRange> ranges, std::span<const ByteRange> removed) {
  std::vector<ByteRange> parts;
  for (ByteRange range : ranges) {
    for (const ByteRange& gap : ClipRanges(removed, range)) {
      if (range.begin < gap.begin) parts.push_back({range.begin, gap.begin});
      range.begin = gap.end;
    }
    if (range.begin < range.end) parts.push_back(range);
  }
  return parts;
}

uint64_t CountBytes(std::span<const ByteRange> ranges) {
  uint64_t byte_count = 0;
  for (const ByteRange& range : ranges) byte_count += range.end - range.begin;
  return byte_count;
}

}  // namespace fairfs
