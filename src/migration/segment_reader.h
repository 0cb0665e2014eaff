// Reads one segment with the layout of a claim: its objects' snapshots, and then its data.
#pragma once

#include "erasure/reed_solomon.h"
#include "migration/worker_context.h"
#include "store/record.h"

namespace fairfs {

struct RangeSnapshot {
  ByteRange range;
  std::vector<ObjectSnapshot> objects;
  std::vector<ByteRange> stored_ranges;  // Of the objects. Sorted and not adjacent.
  bool has_exact_holes = true;
  // The data of bases that a truncation's hole hides. Only a restore leaves any. Sorted and not adjacent.
  std::vector<ByteRange> hidden_ranges;
  // The stored data that reads ignore; see MayPrecedeBase. Sorted and not adjacent.
  std::vector<ByteRange> ignored_ranges;
  uint64_t data_bytes = 0;  // Of the objects. Exact even if the holes are not.
};

// It never fetches another layout, so a request that an object refuses as stale is an error. It must outlive
// its operations.
class SegmentReader {
 public:
  SegmentReader(WorkerContext& context, FileId file, const ClaimedSegment& segment);

  Coroutine TakeSnapshot(ByteRange range, Callback<RangeSnapshot> done);
  // Reads consecutive `extents` of a data chunk. No bit that flips after a server has sent it gets a valid
  // checksum.
  Coroutine ReadPiece(std::vector<ChunkExtent> extents, Callback<CodedPiece> done);
  // Reads the bytes of `base` in `range` that no truncation or write has replaced. Fails with
  // kStaleGeneration if the layout lacks `base`.
  Coroutine ReadLiveBytes(BaseId base, ByteRange range, Callback<std::vector<BaseData>> done);

  JobResources& job_resources() { return *job_resources_; }
  // True if all of the segment's data is in groups of flash drives.
  bool is_on_flash() const { return is_on_flash_; }

 private:
  struct PieceParts;

  ObjectTarget BuildTarget(GroupId group) const;
  StorageRequest BuildRead(ByteRange range);
  template <typename Request>
  Coroutine CallPrimary(GroupId group, Request request, Callback<typename Request::Reply> done);
  Coroutine ListHiddenRanges(GroupId group, RangeSnapshot& snapshot, Callback<void> done);
  // Adds `range`, a part of `extent` inside one base, to the hidden or the ignored ranges if it is either.
  void ClassifyExtent(GroupId group, const Extent& extent, ByteRange range,
                      std::span<const EvictionRecord> evictions, RangeSnapshot& snapshot) const;
  Coroutine SnapshotObject(GroupId group, RangeSnapshot& snapshot, Callback<void> done);
  void ReadUnit(ByteRange range, PieceParts& parts, Callback<void> done);
  Coroutine ReadBase(std::shared_ptr<const BaseMap> base, PieceParts& parts, Callback<void> done);

  WorkerContext& context_;
  const FileId file_;
  const JobId job_;
  const uint64_t generation_;  // For the requests.
  const StripeMap stripes_;
  const std::shared_ptr<JobResources> job_resources_;
  std::vector<std::shared_ptr<const BaseMap>> bases_;
  bool is_on_flash_ = false;
  Result<void> read_failure_;  // Ends the reads that wait for the window.
};

}  // namespace fairfs
