// Replaces runs of tiny extents by one extent, so that they cost no more to index, read and copy than other
// data.
#pragma once

#include <set>

#include "common/coroutine.h"
#include "replication/group_context.h"

namespace fairfs {

class WritePipeline;

// Runs on the primary. It takes a new version together with a snapshot of committed data, and later writes
// that data with that version. Every write in between has a higher version, so no byte ever changes and no
// client waits for the read.
class Defragmenter {
 public:
  // `pipeline` owns this object.
  Defragmenter(std::shared_ptr<GroupContext> group, WritePipeline& pipeline)
      : group_(std::move(group)), pipeline_(pipeline) {}

  void RecordWrite(const ObjectId& object, const Extent& extent);

 private:
  Coroutine RunQueue();
  // Returns the offset at which the part of `range` that it has examined ends.
  Coroutine RewriteRuns(ObjectId object, ByteRange range, Callback<uint64_t> done);

  const std::shared_ptr<GroupContext> group_;
  WritePipeline& pipeline_;
  // The offsets of the ranges to examine. Each is kMinStripeUnit long, and so lies inside one stripe unit.
  std::set<std::pair<ObjectId, uint64_t>> queue_;
  bool is_running_ = false;
};

}  // namespace fairfs
