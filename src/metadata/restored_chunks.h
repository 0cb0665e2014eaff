// Finds where the chunks are after a restore, and what migrations have written since its backup. Runs on the
// leader, and holds only soft state. No step takes time in proportion to all bases, not even for a hash
// table's growth, because the leader would lose its lease. See journal/migration-restore.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <map>
#include <set>

#include "common/coroutine.h"
#include "metadata/cluster_state.h"
#include "protocol/chunk_messages.h"
#include "replication/chunk_adoption.h"

namespace fairfs {

class RestoredChunks {
 public:
  // Starts to list the disks once the restore is attached.
  RestoredChunks(SpeculativeState& state, Transport& transport, ClusterState& cluster);

  // True once FindBases is complete, and the code tables have the sets of those bases.
  bool has_bases() const { return has_bases_; }
  // Returns the bases that are not in the segment's layout, if the file awaited its audit.
  std::vector<const FoundBase*> FindBases(FileId file, uint32_t segment) const;
  // For a base that is committed or found.
  bool HasChunk(BaseId id) const { return committed_bases_.contains(id) || bases_.contains(id); }
  // Returns the groups that store data of a segment that has such bases, once all groups have been listed.
  std::optional<std::vector<GroupId>> FindGroupsWithData(FileId file, uint32_t segment) const;

 private:
  struct Segment {
    std::vector<const FoundBase*> bases;
    std::set<GroupId> groups_with_data;
  };

  Coroutine Run();
  bool HaveEnoughDisksAnswered() const;
  Coroutine ListChunks(DiskId disk, Callback<void> done);
  // Returns false if the metadata could not be read.
  bool RecordChunks(DiskId disk, const std::vector<ChunkSummary>& chunks,
                    std::map<MemberId, HeldChunks>& members);
  Coroutine DescribeBase(FoundBase& found, Callback<void> done);
  void RecordDescription(const FoundBase& found);
  Coroutine ListObjects(GroupId group, Callback<void> done);

  template <typename Request>
  auto AwaitReply(DiskId disk, const Request& request);
  // Runs `step` for each index below `count`, and ignores its failures.
  template <typename Step>
  auto AwaitLoop(size_t count, const Step& step);
  auto AwaitDelay(Duration delay);

  SpeculativeState& state_;
  Transport& transport_;
  ClusterState& cluster_;
  ChunkInventory inventory_;
  TimePoint next_page_time_;
  absl::btree_set<BaseId> committed_bases_;  // Those that have a chunk.
  std::map<BaseId, FoundBase> bases_;
  std::deque<FoundBase*> undescribed_bases_;
  std::vector<const FoundBase*> table_bases_;  // The one with the largest ring for each table and code.
  absl::btree_map<std::pair<FileId, uint32_t>, Segment> segments_;
  bool has_bases_ = false;
  bool has_objects_ = false;
  Lifetime lifetime_;
};

}  // namespace fairfs
