// The space that a request lacks.
#pragma once

#include "metadata/schema.h"

namespace fairfs {

class ClusterState;
struct Operation;
struct ReclaimSpaceRequest;

struct SpaceDemand {
  // With the client, these identify the repetitions of one request.
  FileId file;
  uint64_t position = 0;

  uint64_t byte_count = kFirstSegmentSize;  // The free space that a disk needs to serve the request.
  std::vector<DiskId> disks;                // They are up, could serve the request, and report less.

  // Does nothing unless `disk` belongs in `disks`.
  void AddDisk(const ClusterState& cluster, const DiskInfo& disk);
  // Adds the disks on which new data of `inode` may be placed.
  void AddAllowedDisks(const ClusterState& cluster, const Inode& inode);
};

// For a placement of `inode` that has failed with kUnavailable. Returns a demand if the disks that are up
// could take the data but for their lack of space, because the others may never return.
std::optional<SpaceDemand> FindOutageDemand(const ClusterState& cluster, const Inode& inode,
                                            uint64_t position);

Result<EmptyReply> Execute(Operation& operation, const ReclaimSpaceRequest& request);

}  // namespace fairfs
