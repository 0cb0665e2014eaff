#include "replication/eviction_checks.h"

#include <algorithm>

#include "protocol/retirement.h"
#include "replication/extent_diff.h"

namespace fairfs {
namespace {

Result<void> CheckBase(const GroupInfo& group, const ObjectTarget& target, BaseId required_base) {
  if (group.lost_version != 0 && target.layout_version <= group.lost_version) {
    return MakeError(ErrorCode::kStaleGeneration, "the layout of file {} precedes the loss of group {}",
                     target.object.file, group.id);
  }
  if (target.known_base >= required_base) return {};
  return MakeError(ErrorCode::kStaleGeneration, "base {} of file {} is older than {}", target.known_base,
                   target.object.file, required_base);
}

Result<void> CheckExpiryVersion(const GroupInfo& group, const ObjectTarget& target) {
  if (target.layout_version >= group.expiry_version) return {};
  return MakeError(ErrorCode::kStaleGeneration,
                   "the layout of file {} precedes expiry_version {} of group {}", target.object.file,
                   group.expiry_version, group.id);
}

// Requires the object's page.
bool HasUnwrittenRange(Store& store, const WriteRequest& request, uint64_t length) {
  const std::optional<ReadPlan> plan = store.PlanRead(request.target.object, request.offset, length);
  return !plan || !ListUnwrittenRanges(*plan).empty();
}

}  // namespace

Result<void> CheckReadBase(const GroupInfo& group, const ObjectTarget& target, const ReadPlan& plan) {
  if (HasExtentFromLostEpoch(group, plan)) FAIRFS_RETURN_IF_ERROR(CheckBase(group, target, BaseId{}));
  Result<void> checked = CheckBase(group, target, plan.required_base);
  if (checked) checked = CheckExpiryVersion(group, target);
  // Other stored data is current under every base.
  return checked || CountDataBytes(plan) == plan.length ? Result<void>() : checked;
}

bool RemoveExtentsBeforeBase(const GroupInfo& group, const ObjectTarget& target, ReadPlan& plan) {
  if (!target.is_in_base || group.first_intact_epoch == Epoch{}) return false;
  const uint64_t data_bytes = CountDataBytes(plan);
  std::erase_if(plan.extents, [&](const PlannedExtent& planned) {
    return MayPrecedeBase(group, planned.extent.version, target.known_base, plan.required_base);
  });
  return CountDataBytes(plan) != data_bytes;
}

bool HasExtentFromLostEpoch(const GroupInfo& group, const ReadPlan& plan) {
  return std::ranges::any_of(plan.extents, [&](const PlannedExtent& planned) {
    return planned.extent.version.epoch < group.first_intact_epoch;
  });
}

Result<void> CheckWriteBase(const GroupInfo& group, const WriteRequest& request,
                            const std::optional<EvictionRecord>& eviction) {
  FAIRFS_RETURN_IF_ERROR(CheckBase(group, request.target, eviction ? eviction->base : BaseId{}));
  // With the lowest limit, the client has checked the holes of the base. Any other limit needs versions,
  // which a base lacks, so the client must query a new one.
  const Version limit = request.version_limit.value_or(Version());
  if (!eviction || limit == Version() || eviction->version < limit) return {};
  return MakeError(ErrorCode::kStaleGeneration, "offset {} of file {} has migrated since its version_limit",
                   request.offset, request.target.object.file);
}

Result<void> CheckWriteFloor(const GroupContext& group, const WriteRequest& request, uint64_t length) {
  Result<void> checked = CheckExpiryVersion(group.info, request.target);
  const Version limit = request.version_limit.value_or(Version());
  if (checked && limit != Version() && limit.epoch < group.info.expiry_epoch) {
    checked = MakeError(ErrorCode::kStaleGeneration, "version_limit precedes expiry_epoch {} of group {}",
                        group.info.expiry_epoch, group.info.id);
  }
  // Stored data shows that the range is not retired, and has the versions that the limit needs.
  return checked || HasUnwrittenRange(group.disk.GetStore(), request, length) ? checked : Result<void>();
}

bool HasExpired(const GroupContext& group, const WriteRequest& request, uint64_t length, Version version) {
  return version.epoch < group.info.expiry_epoch && HasUnwrittenRange(group.disk.GetStore(), request, length);
}

std::vector<ByteRange> ListUnwrittenRanges(const ReadPlan& plan) {
  std::vector<ByteRange> ranges;
  uint64_t offset = plan.offset;
  for (const PlannedExtent& planned : plan.extents) {
    const Extent& extent = planned.extent;
    if (extent.is_hole && IsLostPageVersion(extent.version)) continue;
    if (offset < extent.offset) ranges.push_back({offset, extent.offset});
    offset = extent.end();
  }
  if (offset < plan.offset + plan.length) ranges.push_back({offset, plan.offset + plan.length});
  return ranges;
}

void AppendEvictedRanges(const Store& store, const ReadPlan& last_plan, std::vector<ByteRange>& ranges) {
  // A truncation resets the data end of a record, although evicted data may remain below its size.
  const bool is_truncated = !last_plan.extents.empty() && last_plan.extents.back().extent.is_hole;
  const uint64_t end =
      is_truncated ? kMaxFileSize : store.FindObject(last_plan.object).value_or(ObjectSummary()).data_end;
  for (const EvictionRecord& record : store.ListEvictions(last_plan.object)) {
    if (record.range.begin < end) ranges.push_back({record.range.begin, std::min(record.range.end, end)});
  }
}

bool HasNewerEviction(std::span<const EvictionRecord> records, const std::vector<EvictionRecord>& other) {
  return std::ranges::any_of(records, [&](const EvictionRecord& record) {
    for (uint64_t offset = record.range.begin; offset < record.range.end;) {
      const EvictionRecord* rival = FindEviction(other, offset);
      if (rival == nullptr || rival->base < record.base || rival->version < record.version) return true;
      offset = rival->range.end;
    }
    return false;
  });
}

std::vector<Extent> RemoveEvictedExtents(const std::vector<Extent>& extents,
                                         std::span<const EvictionRecord> records) {
  std::vector<Extent> evicted;
  for (const EvictionRecord& record : records)
    evicted.push_back({record.range.begin, record.range.end - record.range.begin, record.version});
  return FindNewerExtents(extents, evicted);
}

Coroutine AppendEviction(std::shared_ptr<GroupContext> group, JobId job, EvictExtentsRecord record,
                         Callback<void> done) {
  // A record whose page cannot be read would delay every later record of the disk.
  const Result<ReadPlan> loaded = co_await AwaitCallback<ReadPlan>([&](auto resume) {
    PlanRange(group->disk, record.object, /*offset=*/0, /*length=*/0, std::move(resume));
  });
  if (!loaded) co_return done(ForwardError(loaded));
  if (!group->IsSynced())
    group->disk.copy_histories[group->info.id].RecordAddition(
        group->disk.GetStore().FindObject(record.object));
  group->AppendRecord(job, record, Buffer(), std::move(done));
}

}  // namespace fairfs
