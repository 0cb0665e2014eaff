// Finds the bases of restored metadata that have no chunk on any disk, and makes their code sets record the
// loss. The health of the stripes is otherwise derived from the chunks that exist. Holds only soft state.
#pragma once

#include "metadata/restored_chunks.h"

namespace fairfs {

class VanishedBases {
 public:
  // Requires that `chunks` has not begun to list the disks.
  VanishedBases(SpeculativeState& state, ClusterState& cluster, const RestoredChunks& chunks);

  // True once no such base remains to be found or recorded.
  bool IsComplete() const { return !unscanned_keys_ && bases_.empty() && members_.empty(); }

  // Compares one page of Table::kBase with the listed chunks.
  void AdvanceScan();
  // Handles one page of the bases that the scan has found. Requires that no file awaits its audit, which may
  // replace a base, and until which the disks cannot list it.
  void AdvanceRecording();

 private:
  SpeculativeState& state_;
  ClusterState& cluster_;
  const RestoredChunks& chunks_;
  std::optional<KeyRange> unscanned_keys_;  // Excludes the bases that are issued after the listing has begun.
  std::vector<BaseId> bases_;
  std::set<MemberId> members_;  // That lack a chunk of a base that has left `bases_`.
};

}  // namespace fairfs
