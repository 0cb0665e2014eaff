// Decides which disks form each code set. Runs on the metadata leader.
#pragma once

#include "replication/code_table_builder.h"

namespace fairfs {

// Holds only soft state, and performs no I/O. The caller applies each result with ClusterMap::CommitChanges
// before any other change to the map.
class CodeSetController {
 public:
  // `map` and `monitor` must outlive this object. See CodeTableBuilder for `has_thread`.
  CodeSetController(const ClusterMap& map, const DiskMonitor& monitor, bool has_thread)
      : map_(map), disks_(map, monitor), builder_(disks_, has_thread) {}

  // Adds to `changes` what must be in the same version as its registrations of disks.
  void AddRegistrationChanges(ClusterMapUpdate& changes) const;
  // Called after each MembershipController::PlanChanges. With `uses_default_codes`, every pool gets a code.
  ClusterMapUpdate PlanChanges(bool uses_default_codes);

  // See SetPoolCodeRequest and AcceptChunkLossRequest.
  Result<ClusterMapUpdate> SetPoolCode(std::string_view pool_name, ErasureCode code);
  Result<ClusterMapUpdate> AcceptLoss(const std::vector<DiskId>& lost_disks) const;

  // Returns the changes that must precede the logging of an attempt or a base in the table.
  ClusterMapUpdate MarkTableUsed(CodeTableId id);

  StripeHealth GetHealth() const;

 private:
  // Makes an empty table unused, if its pool has left it or a drain waits for it.
  void PlanRelease(const CodeSetTable& table, CodeTableEditor& editor);

  const ClusterMap& map_;
  ChunkDisks disks_;
  CodeTableBuilder builder_;
  Duration next_plan_time_{};
  // The version from which no attempt that began earlier can commit in the table. None has begun since.
  std::map<CodeTableId, uint64_t> fence_versions_;
};

}  // namespace fairfs
