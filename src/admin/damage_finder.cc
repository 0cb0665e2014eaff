#include "admin/damage_finder.h"

#include <thread>

#include "admin/group_contents.h"
#include "admin/health.h"
#include "erasure/set_health.h"
#include "migration/range_planner.h"
#include "protocol/chunk_repair_messages.h"
#include "protocol/retirement.h"
#include "replication/peer_messages.h"

namespace fairfs {
namespace {

constexpr Duration kConnectTimeout = 15s;
constexpr Duration kMapRefreshInterval = 1s;
constexpr Duration kRepairTimeout = 10min;
constexpr Duration kRetryTimeout = 30s;  // Longer than the leader takes to mark a dead server as down.
constexpr Duration kListTimeout = 5s;

struct ObjectRanges {
  std::vector<ByteRange> data;
  std::vector<ByteRange> hidden;  // Reads do not return the bytes of a base there.
};

// Calls `visit(group, part)` for each part of `range` that lies in one stripe unit.
template <typename Visitor>
void ForEachUnit(const StripeMap& stripes, ByteRange range, Visitor visit) {
  const uint64_t unit = stripes.layout().stripe_unit;
  for (uint64_t begin = range.begin; begin < range.end; begin = AlignDown(begin, unit) + unit)
    visit(stripes.GetGroup(begin), ByteRange{begin, std::min(range.end, AlignDown(begin, unit) + unit)});
}

// Adds what `object` has in its own units of `range` to `ranges`.
Result<void> ListObjectRanges(AdminClient& client, const ClusterMap& map, const StripeMap& stripes,
                              ObjectId object, ByteRange range, ObjectRanges& ranges) {
  const GroupInfo* info = map.FindGroup(object.group);
  if (info == nullptr)
    return MakeError(ErrorCode::kUnavailable, "group {} is not in the cluster map", object.group);
  const GroupInfo& group = *info;
  const DiskInfo& primary = map.disks[group.members.front().disk.value];
  ListExtentsRequest request{{primary.id, group.id, group.epoch}, object, range.begin};
  while (request.offset < range.end) {
    const Result<ListExtentsReply> page =
        client.CallShards<ListExtentsRequest>({{primary.address, request}}, kListTimeout).front();
    FAIRFS_RETURN_IF_ERROR(page);
    for (const Extent& extent : page->extents) {
      const ByteRange listed{extent.offset, std::min(extent.end(), range.end)};
      ForEachUnit(stripes, listed, [&](GroupId owner, ByteRange part) {
        if (owner != group.id) return;
        const BaseRecord* base = FindBase(stripes.layout().bases, part.begin);
        const EvictionRecord* eviction = FindEviction(page->evictions, part.begin);
        if (base != nullptr &&
            MayPrecedeBase(group, extent.version, base->id, eviction == nullptr ? BaseId{} : eviction->base))
          return;
        (extent.is_hole ? ranges.hidden : ranges.data).push_back(part);
      });
    }
    request.offset = page->end;
  }
  return {};
}

}  // namespace

// A map may show a dead server as up, so a failed inspection is repeated with a new map.
Result<DamageFinder> DamageFinder::Create(AdminClient& client) {
  for (TimePoint deadline = TimePoint::max();; std::this_thread::sleep_for(kHeartbeatInterval)) {
    Result<ClusterStatus> status = client.CallLeader(GetClusterStatusRequest{}, kConnectTimeout);
    FAIRFS_RETURN_IF_ERROR(status);
    DamageFinder finder(client, std::move(status->map));
    Result<void> result = finder.InspectGroups();
    if (const uint64_t count = status->stripes.unaudited_disk_count; result && count != 0)
      result = MakeError(ErrorCode::kUnavailable, "{} disks have not audited their chunks yet", count);
    if (result) result = finder.FindLostChunks(status->stripes.lossy_members);
    if (result) return finder;
    const TimePoint now = std::chrono::steady_clock::now();
    if (ClassifyError(result.error().code) == ErrorClass::kPermanent || now >= deadline)
      return ForwardError(result);
    deadline = std::min(deadline, now + kRetryTimeout);
  }
}

Result<void> DamageFinder::InspectGroups() {
  for (const GroupInfo& group : map_.groups) {
    if (GetGroupState(map_, group) == GroupState::kUnavailable) {
      unavailable_groups_.insert(group.id);
    } else {
      FAIRFS_RETURN_IF_ERROR(FindDamagedObjects(group));
    }
  }
  return {};
}

// An object is damaged only if each of its full copies that is online is.
Result<void> DamageFinder::FindDamagedObjects(const GroupInfo& group) {
  std::optional<std::set<ObjectId>> damaged;
  for (const GroupMember& member : group.members) {
    if (!member.is_synced || !map_.disks[member.disk.value].is_up || (damaged && damaged->empty())) continue;
    const Result<std::vector<ObjectSummary>> objects = ListGroupObjects(client_, map_, group, member.disk);
    FAIRFS_RETURN_IF_ERROR(objects);
    std::set<ObjectId> remaining;
    for (const ObjectSummary& summary : *objects) {
      if (summary.damage != ObjectDamage::kNone && (!damaged || damaged->contains(summary.object)))
        remaining.insert(summary.object);
    }
    damaged = std::move(remaining);
  }
  for (const ObjectId& object : damaged.value_or(std::set<ObjectId>()))
    files_with_damaged_objects_.insert(object.file);
  return {};
}

Result<void> DamageFinder::FindLostChunks(const std::vector<MemberId>& members) {
  std::vector<std::pair<Address, RepairMemberRequest>> calls;
  for (const MemberId id : members) {
    const CodeSet* set = FindCodeSet(map_, id.set);
    if (set == nullptr) continue;
    const DiskId disk = set->members.at(id.index).disk;
    if (!map_.disks[disk.value].is_up) continue;  // HasUndecodableStripe counts all its chunks as missing.
    calls.emplace_back(map_.disks[disk.value].address, RepairMemberRequest{disk, id});
  }
  for (const Result<RepairMemberReply>& reply : client_.CallShards(calls, kRepairTimeout)) {
    FAIRFS_RETURN_IF_ERROR(reply);
    for (const LostChunk& chunk : reply->lost_chunks) lost_bases_.insert(chunk.base);
  }
  return {};
}

// Chunks also vanish when their base is replaced, or when they move, so newer metadata must confirm a loss.
Result<bool> DamageFinder::IsDamaged(FileId file) {
  if (files_with_damaged_objects_.contains(file)) return true;
  if (Result<bool> is_damaged = HasDamagedSegment(file); !is_damaged || !*is_damaged) return is_damaged;
  if (std::chrono::steady_clock::now() - map_time_ >= kMapRefreshInterval)
    FAIRFS_RETURN_IF_ERROR(RefreshMap());
  return HasDamagedSegment(file);
}

Result<void> DamageFinder::RefreshMap() {
  map_time_ = std::chrono::steady_clock::now();
  Result<ClusterStatus> status = client_.CallLeader(GetClusterStatusRequest{}, kConnectTimeout);
  FAIRFS_RETURN_IF_ERROR(status);
  map_ = std::move(status->map);
  return {};
}

// A lost range stays in the inode after an overwrite. Only its holes give an error.
Result<bool> DamageFinder::HasDamagedSegment(FileId file) {
  std::vector<ByteRange> data_ranges;
  uint64_t max_data_end = 0;
  for (InspectFileRequest request{.file = file};;) {
    const Result<InspectFileReply> reply = client_.CallLeader(request);
    if (!reply && reply.error().code == ErrorCode::kStaleHandle) return false;
    FAIRFS_RETURN_IF_ERROR(reply);
    for (const SegmentLayout& layout : reply->layouts) {
      ByteRange range = GetSegmentRange(layout.index, reply->segment_size);
      range.end = std::min(range.end, reply->exact_size.value_or(kMaxFileSize));
      const auto is_lost = [&](const BaseRecord& base) {
        return HasDoubtfulUnit(map_, layout, base, base.data_ranges) || HasUndecodableStripe(base);
      };
      if (UsesUnavailableGroup(layout, range) || std::ranges::any_of(layout.bases.bases, is_lost))
        return true;
      if (ClipRanges(reply->lost_ranges, range).empty()) {
        max_data_end = range.end;
        continue;
      }
      const Result<std::vector<ByteRange>> listed = ListDataRanges(file, layout, range);
      FAIRFS_RETURN_IF_ERROR(listed);
      std::ranges::copy(*listed, std::back_inserter(data_ranges));
      if (!listed->empty()) max_data_end = listed->back().end;
      for (const BaseRecord& base : layout.bases.bases)
        max_data_end = std::max(max_data_end, GetBaseDataEnd(base));
    }
    if (reply->is_last_page) {
      const uint64_t size = reply->exact_size.value_or(std::max(reply->min_size, max_data_end));
      return !SubtractRanges(ClipRanges(reply->lost_ranges, {0, size}), data_ranges).empty();
    }
    request.first_index = uint64_t{reply->layouts.back().index} + 1;
  }
}

Result<std::vector<ByteRange>> DamageFinder::ListDataRanges(FileId file, const SegmentLayout& layout,
                                                            ByteRange range) {
  const StripeMap stripes(layout);
  ObjectRanges ranges;
  for (const GroupId group : ListRangeGroups(layout, range)) {
    if (unavailable_groups_.contains(group)) continue;  // Its units are retired.
    const TimePoint deadline = std::chrono::steady_clock::now() + kRetryTimeout;
    while (true) {
      const Result<void> listed =
          ListObjectRanges(client_, map_, stripes, {group, file, layout.index}, range, ranges);
      if (listed) break;
      if (ClassifyError(listed.error().code) == ErrorClass::kPermanent ||
          std::chrono::steady_clock::now() >= deadline)
        return ForwardError(listed);
      std::this_thread::sleep_for(kHeartbeatInterval);
      FAIRFS_RETURN_IF_ERROR(RefreshMap());
    }
  }
  const std::vector<ByteRange> hidden = MergeRanges(std::move(ranges.hidden), /*max_gap=*/0, SIZE_MAX);
  for (const BaseRecord& base : layout.bases.bases) {
    if (!base.has_exact_holes) continue;  // Its zeros may be holes.
    for (const ByteRange& data : SubtractRanges(ClipRanges(base.data_ranges, {0, base.end}), hidden)) {
      ForEachUnit(stripes, data, [&](GroupId group, ByteRange part) {
        if (!MayHaveLostWrites(base, group, part.begin, kRestoreLossVersion)) ranges.data.push_back(part);
      });
    }
  }
  return MergeRanges(std::move(ranges.data), /*max_gap=*/0, SIZE_MAX);
}

bool DamageFinder::UsesUnavailableGroup(const SegmentLayout& layout, ByteRange range) const {
  const auto is_unavailable = [&](GroupId group) { return unavailable_groups_.contains(group); };
  if (std::ranges::none_of(ListLayoutGroups(layout), is_unavailable)) return false;
  const StripeMap stripes(layout);
  for (uint64_t offset = range.begin; offset < range.end; offset += layout.stripe_unit) {
    const GroupId group = stripes.GetGroup(offset);
    if (is_unavailable(group) && !IsRetired(layout.bases, group, offset)) return true;
  }
  return false;
}

bool DamageFinder::HasUndecodableStripe(const BaseRecord& base) {
  return lost_bases_.contains(base.id) || !prober_.FindUndecodableBases(map_, {&base, 1}).empty();
}

}  // namespace fairfs
