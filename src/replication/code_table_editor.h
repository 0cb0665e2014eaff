// Collects the changes of the code tables for the next version of the cluster map.
#pragma once

#include <map>

#include "erasure/set_placement.h"
#include "protocol/chunk_report.h"

namespace fairfs {

// Says which disks may take one member of a set. No replacement puts more members into one failure domain,
// not even while other members are on the move.
struct JoinRule {
  DomainCounts other_counts;        // Of the other members, with their previous disks.
  std::vector<DiskId> other_disks;  // That hold them.
  // The other members that stay in the member's present domain. Zero unless a disk has changed its domain.
  uint32_t shared_count = 0;

  uint32_t CountOtherMembers(const DiskInfo& disk) const;
  bool Allows(const DiskInfo& disk) const;
};

class CodeTableEditor {
 public:
  // `map` must outlive this object, and must not change.
  explicit CodeTableEditor(const ClusterMap& map) : map_(map) {}

  const ClusterMap& map() const { return map_; }
  // These include the changes so far. The second returns nullptr if there is no such member.
  const CodeSet& GetSet(CodeSetId id) const;
  const CodeSetMember* FindMember(MemberId id) const;
  JoinRule GetJoinRule(MemberId id) const;

  // The result has no sets.
  CodeSetTable& EditHeader(CodeTableId id);
  // Replaces or appends a set.
  void PutSet(CodeSetId id, CodeSet set);
  // Returns a member that the caller leaves incomplete. No base that was planned earlier commits in its set.
  CodeSetMember& InvalidateMember(MemberId id);
  void CompleteMember(MemberId id);

  std::vector<CodeTableUpdate> TakeUpdates();

 private:
  CodeSet& EditSet(CodeSetId id);

  const ClusterMap& map_;
  std::map<CodeTableId, CodeTableUpdate> updates_;  // Without their sets.
  std::map<CodeSetId, CodeSet> sets_;
};

}  // namespace fairfs
