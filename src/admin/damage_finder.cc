#include "admin/damage_finder.h"

#include <thread>

#include "admin/group_contents.h"
#include "admin/health.h"
#include "erasure/set_health.h"
#include "protocol/chunk_repair_messages.h"
#include "protocol/retirement.h"

namespace fairfs {
namespace {

constexpr Duration kConnectTimeout = 15s;
constexpr Duration kMapRefreshInterval = 1s;
constexpr Duration kRepairTimeout = 10min;
constexpr Duration kRetryTimeout = 30s;  // Longer than the leader takes to mark a dead server as down.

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
  if (const TimePoint now = std::chrono::steady_clock::now(); now - map_time_ >= kMapRefreshInterval) {
    Result<ClusterStatus> status = client_.CallLeader(GetClusterStatusRequest{}, kConnectTimeout);
    FAIRFS_RETURN_IF_ERROR(status);
    map_ = std::move(status->map);
    map_time_ = now;
  }
  return HasDamagedSegment(file);
}

Result<bool> DamageFinder::HasDamagedSegment(FileId file) {
  for (InspectFileRequest request{.file = file};;) {
    const Result<InspectFileReply> reply = client_.CallLeader(request);
    if (!reply && reply.error().code == ErrorCode::kStaleHandle) return false;
    FAIRFS_RETURN_IF_ERROR(reply);
    if (reply->has_lost_ranges) return true;
    for (const SegmentLayout& layout : reply->layouts) {
      ByteRange range = GetSegmentRange(layout.index, reply->segment_size);
      range.end = std::min(range.end, reply->exact_size.value_or(kMaxFileSize));
      const auto is_lost = [&](const BaseRecord& base) {
        return HasDoubtfulUnit(map_, layout, base, base.data_ranges) || HasUndecodableStripe(base);
      };
      if (UsesUnavailableGroup(layout, range) || std::ranges::any_of(layout.bases.bases, is_lost))
        return true;
    }
    if (reply->is_last_page) return false;
    request.first_index = uint64_t{reply->layouts.back().index} + 1;
  }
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
