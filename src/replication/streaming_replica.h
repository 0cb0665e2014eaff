// Divides the streaming reads of a group between its two synced members.
#pragma once

#include "store/store.h"

namespace fairfs {

// Both members' logs are nearly in order of version, whatever the order of the file offsets. A write advances
// the sequence of versions by its size, so alternate ranges of sequences are long contiguous parts of both
// logs. Each member streams every other one. See journal/read-ahead.md.
constexpr uint64_t ComputeSequenceStep(uint64_t payload_size) { return 1 + payload_size / kKiB; }

// Returns the index (0 or 1) of the synced member that streams the write whose version has `sequence`.
uint32_t ComputeStreamingReplica(uint64_t sequence);

// Returns the index (0 or 1) of the synced member that streams `extent`, which `object` has. All extents of
// one stripe unit have the same result, so that one member serves any request.
uint32_t FindStreamingReplica(Store& store, const ObjectId& object, const Extent& extent,
                              uint32_t stripe_unit);

// Returns true if `plan` reads what one write stored. Such a request goes to the member that streams that
// write, whichever has the rest of the stripe unit: unaligned records in one unit may lie far apart in the
// log.
bool IsWholeExtent(const ReadPlan& plan);

// The source of sequences for all groups whose primary is one disk. The groups of a disk are interleaved in
// its log, so it reads long ranges only if its runs in all of them coincide. Hence the clock advances with
// every write in the log, and converges to one run's distance from the clocks of the disk's primaries. That
// is possible for all disks if the pairs form a bipartite graph. See journal/restart-reads.md.
class ReplicaRunClock {
 public:
  ReplicaRunClock() = default;
  // Starts in the phase to which the clocks converge if even servers pair with odd ones, as they usually do.
  explicit ReplicaRunClock(ServerId server);

  // Never decreases.
  uint64_t sequence() const { return sequence_; }

  void RecordPrimaryWrite(uint64_t payload_size) { sequence_ += ComputeSequenceStep(payload_size); }
  // `primary_sequence` is the sequence of the write's version.
  void RecordReplicaWrite(uint64_t primary_sequence, uint64_t payload_size);

 private:
  uint64_t sequence_ = 0;
};

}  // namespace fairfs
