// The contents of a store as text, to compare what two releases read from one disk image.
#pragma once

#include <string>

#include "store/store_harness.h"

namespace fairfs {

inline constexpr uint64_t kImageSize = 16 * kMiB;
inline constexpr uint64_t kImageFileCount = 8;

inline std::string DescribeObject(StoreHarness& harness, const ObjectSummary& summary) {
  const ObjectId& object = summary.object;
  std::string text = fmt::format(
      "group {} file {} segment {}: generation {}, end {}, bytes {}, digest {:x}\n", object.group,
      object.file, object.segment, summary.generation, summary.data_end, summary.data_bytes, summary.digest);
  const ReadPlan plan = harness.PlanRead(object).value();
  for (const PlannedExtent& planned : plan.extents) {
    const Extent& extent = planned.extent;
    text += fmt::format(
        "  {}+{} version {}.{} {}\n", extent.offset, extent.length, extent.version.epoch,
        extent.version.sequence,
        extent.is_hole ? "hole"
                       : fmt::format("{:x}", ComputeChecksum(harness.ReadExtent(planned).value().view())));
  }
  return text;
}

inline std::string DescribeStore(StoreHarness& harness) {
  const Store& store = *harness.store;
  std::string text = fmt::format("uuid {:x}, record sequence {}, lost records {}\n", store.GetUuid(),
                                 store.GetRecordSequence(), store.HasLostRecords());
  for (uint64_t file = 0; file < kImageFileCount; ++file) {
    if (store.IsFileDeleted(FileId{file})) text += fmt::format("file {} is deleted\n", file);
  }
  for (const GroupId group : store.ListGroups()) {
    for (const ObjectSummary& summary : store.ListObjects({.group = group}, 1000))
      text += DescribeObject(harness, summary);
    for (const RequestEntry& entry : store.ListRequests(group)) {
      text += fmt::format("group {} request {}.{} above {}: version {}.{}\n", group, entry.id.client,
                          entry.id.sequence, entry.id.completed_below, entry.version.epoch,
                          entry.version.sequence);
    }
  }
  return text;
}

}  // namespace fairfs
