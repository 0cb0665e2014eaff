// Reads that stay bounded however many extents a range has, and that locate damage.
#pragma once

#include <span>

#include "common/coroutine.h"
#include "replication/group_context.h"

namespace fairfs {

// The most extents in one listing of an object, and in one disk request, fetch or copied record.
inline constexpr size_t kMaxPageExtentCount = 4096;
inline constexpr size_t kMaxBatchExtentCount = 1024;

// Returns a plan whose result is the concatenated data of `extents`.
ReadPlan PackExtents(const ObjectId& object, std::span<const PlannedExtent> extents);
std::vector<Extent> GetExtents(const ReadPlan& plan);
std::vector<Extent> GetLostExtents(const ReadPlan& plan);

// Like PlanRange. To bound their time and memory, `job` holds only
// one plan with over kMaxPageExtentCount extents at a time.
void PlanClientRead(DiskContext& disk, JobId job, const ObjectId& object, ByteRange range,
                    Callback<ReadPlan> done);

// Like ReplicaStorage::SubmitRead, but submits at most kMaxBatchExtentCount extents at a time.
void ReadInBatches(ReplicaStorage& storage, const RequestTag& tag, ReadPlan plan, uint32_t streaming_unit,
                   Callback<ServedRead> done);

struct ExtentData {
  Extent extent;
  Buffer data;  // Empty for a hole or a damaged range.

  bool is_damaged() const { return !extent.is_hole && data.empty(); }
};

// Reads `extents`, whose zones the caller pins, as `job`. Splits an extent around its damaged blocks.
Coroutine ReadExtents(DiskContext& disk, JobId job, ObjectId object, std::span<const PlannedExtent> extents,
                      Callback<std::vector<ExtentData>> done);

}  // namespace fairfs
