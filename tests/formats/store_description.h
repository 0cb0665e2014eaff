// The contents of a store as text, to compare what two releases read from one disk image.
#pragma once

#include <string>

#include "store/chunk_store.h"
#include "store/store_harness.h"

namespace fairfs {

inline constexpr uint64_t kImageSize = 16 * kMiB;
inline constexpr uint64_t kImageFileCount = 8;

// The cleaner may split or join the extents of one write. With kJoined, that does not change the text.
enum class ExtentBounds : uint8_t { kAsStored, kJoined };

inline std::string DescribeObject(StoreHarness& harness, const ObjectSummary& summary,
                                  ExtentBounds bounds = ExtentBounds::kAsStored) {
  const ObjectId& object = summary.object;
  std::string text = fmt::format(
      "group {} file {} segment {}: generation {}, end {}, bytes {}, digest {:x}\n", object.group,
      object.file, object.segment, summary.generation, summary.data_end, summary.data_bytes, summary.digest);
  const ReadPlan plan = harness.PlanRead(object).value();
  std::vector<std::pair<Extent, std::string>> pieces;
  for (const PlannedExtent& planned : plan.extents) {
    const Extent& extent = planned.extent;
    const Extent* last = pieces.empty() || bounds == ExtentBounds::kAsStored ? nullptr : &pieces.back().first;
    if (last != nullptr && last->offset + last->length == extent.offset && last->version == extent.version &&
        last->is_hole == extent.is_hole) {
      pieces.back().first.length += extent.length;
    } else {
      pieces.emplace_back(extent, "");
    }
    if (!extent.is_hole) pieces.back().second += harness.ReadExtent(planned).value().view();
  }
  for (const auto& [extent, data] : pieces) {
    text += fmt::format("  {}+{} version {}.{} {}\n", extent.offset, extent.length, extent.version.epoch,
                        extent.version.sequence,
                        extent.is_hole ? "hole" : fmt::format("{:x}", ComputeChecksum(data)));
  }
  for (const auto& [range, version, base, data_end] : harness.store->ListEvictions(object)) {
    text += fmt::format("  {} to {} evicted up to {}.{} for base {}, end {}\n", range.begin, range.end,
                        version.epoch, version.sequence, base, data_end);
  }
  return text;
}

inline std::string DescribeStore(StoreHarness& harness, ExtentBounds bounds = ExtentBounds::kAsStored) {
  const Store& store = *harness.store;
  std::string text = fmt::format("uuid {:x}, record sequence {}, lost records {}\n", store.GetUuid(),
                                 store.GetRecordSequence(), store.HasLostRecords());
  if (store.GetFileSystem().id != 0) {
    text += fmt::format("file system {}, log {} at {}\n", store.GetFileSystem().id,
                        store.GetWitnessedLog().log_id, store.GetWitnessedLog().index);
  }
  for (uint64_t file = 0; file < kImageFileCount; ++file) {
    if (store.IsFileDeleted(FileId{file})) text += fmt::format("file {} is deleted\n", file);
  }
  for (const GroupId group : store.ListGroups()) {
    if (const Epoch epoch = store.GetCompleteEpoch(group); epoch != Epoch{})
      text += fmt::format("group {} is complete before epoch {}\n", group, epoch);
    for (const Version& bound : store.GetCommittedBounds(group))
      text += fmt::format("group {} has committed below {}.{}\n", group, bound.epoch, bound.sequence);
    for (const ObjectSummary& summary : store.ListObjects({.group = group}, 1000)) {
      text += DescribeObject(harness, summary, bounds);
      if (const Epoch epoch = store.GetEmptyJoinEpoch(summary.object); epoch != Epoch{})
        text += fmt::format("  joined empty in epoch {}\n", epoch);
    }
    for (const RequestEntry& entry : store.ListRequests(group)) {
      text += fmt::format("group {} request {}.{} above {}: version {}.{}\n", group, entry.id.client,
                          entry.id.sequence, entry.id.completed_below, entry.version.epoch,
                          entry.version.sequence);
    }
  }
  ChunkStore& chunks = harness.store->GetChunks();
  for (const ChunkSummary& chunk : chunks.ListChunks({}, SIZE_MAX)) {
    const auto scrubbed = WaitForResult<ChunkDescription>(
        harness.executor, [&](auto done) { chunks.ScrubChunk(chunk.id, std::move(done)); });
    text += fmt::format("{}: file {}, length {}, digest {:x}\n", FormatChunkId(chunk.id),
                        scrubbed.value().file, chunk.length, chunk.digest);
  }
  return text;
}

}  // namespace fairfs
