#include "protocol/retirement.h"

#include <algorithm>

#include "protocol/migration.h"

namespace fairfs {
namespace {

// Returns the earliest reopening of the unit, or nullptr.
const BaseReopening* FindReopening(const BaseRecord& base, GroupId group, uint64_t offset) {
  const auto found = std::ranges::find_if(base.reopenings, [&](const BaseReopening& reopening) {
    return reopening.begin <= offset && !std::ranges::binary_search(reopening.closed_groups, group);
  });
  return found == base.reopenings.end() ? nullptr : &*found;
}

// The bound of a stripe unit of any size.
bool IsBelowRetiredEnd(const BaseRecord& base, uint64_t offset) {
  return offset < AlignDown(base.retired_end, kMaxStripeUnit);
}

}  // namespace

bool IsWritable(const SegmentBases& segment, GroupId group, uint64_t offset) {
  const BaseRecord* base = FindBase(segment, offset);
  return base == nullptr || FindReopening(*base, group, offset) != nullptr;
}

bool IsRetired(const SegmentBases& segment, GroupId group, uint64_t offset) {
  const BaseRecord* base = FindBase(segment, offset);
  return base != nullptr && IsBelowRetiredEnd(*base, offset) &&
         FindReopening(*base, group, offset) == nullptr;
}

bool IsFullyRetired(const BaseRecord& base) {
  return base.reopenings.empty() && base.end <= AlignDown(base.retired_end, kMaxStripeUnit);
}

bool MayHaveLostWrites(const BaseRecord& base, GroupId group, uint64_t offset, uint64_t lost_version) {
  if (lost_version == 0) return false;
  if (!IsBelowRetiredEnd(base, offset)) return base.map_version <= lost_version;
  const BaseReopening* reopening = FindReopening(base, group, offset);
  return reopening != nullptr && reopening->map_version <= lost_version;
}

bool HasDoubtfulUnit(const ClusterMap& map, const SegmentLayout& layout, const BaseRecord& base,
                     std::span<const ByteRange> ranges) {
  const auto is_doubtful = [&](GroupId id, uint64_t offset) {
    const GroupInfo* group = map.FindGroup(id);
    return group != nullptr && MayHaveLostWrites(base, id, offset, group->lost_version);
  };
  if (std::ranges::none_of(ListLayoutGroups(layout),
                           [&](GroupId id) { return is_doubtful(id, base.range.end - 1); }))
    return false;
  const StripeMap stripes(layout);
  for (const ByteRange& range : ranges) {
    for (uint64_t offset = AlignDown(range.begin, layout.stripe_unit); offset < std::min(range.end, base.end);
         offset += layout.stripe_unit) {
      if (range.begin < base.end && is_doubtful(stripes.GetGroup(offset), offset)) return true;
    }
  }
  return false;
}

bool MayPrecedeBase(const GroupInfo& group, Version version, BaseId base, BaseId evicted_base) {
  return version.epoch < group.first_intact_epoch && evicted_base < base;
}

void DistrustBase(BaseRecord& base, uint64_t offset) {
  base.map_version = 0;
  base.retired_end = std::min(base.retired_end, offset);
}

uint64_t ComputeInheritedRetiredEnd(uint64_t begin, std::span<const BaseRecord> replaced) {
  uint64_t end = begin;
  for (const BaseRecord& base : replaced) {
    if (base.range.begin != end) break;
    end = std::max(end, AlignDown(base.retired_end, kMaxStripeUnit));
    for (const BaseReopening& reopening : base.reopenings) end = std::min(end, reopening.begin);
  }
  return end > begin ? end : 0;
}

bool ReopenBase(SegmentBases& segment, GroupId group, uint64_t offset, uint64_t map_version,
                std::vector<GroupId> closed_groups) {
  if (IsWritable(segment, group, offset) || std::ranges::binary_search(closed_groups, group)) return false;
  BaseRecord& base = segment.bases[FindBase(segment, offset) - segment.bases.data()];
  const uint64_t begin = base.reopenings.empty() ? AlignDown(offset, kMaxStripeUnit) : base.range.begin;
  base.reopenings.push_back({begin, map_version, std::move(closed_groups)});
  return true;
}

}  // namespace fairfs
