// Collects the changes of the code tables for the next version of the cluster map.
#pragma once

#include <map>

#include "protocol/chunk_report.h"
#include "protocol/cluster_map.h"

namespace fairfs {

class CodeTableEditor {
 public:
  // `map` must outlive this object, and must not change.
  explicit CodeTableEditor(const ClusterMap& map) : map_(map) {}

  const ClusterMap& map() const { return map_; }
  // These include the changes so far. The second returns nullptr if there is no such member.
  const CodeSet& GetSet(CodeSetId id) const;
  const CodeSetMember* FindMember(MemberId id) const;
  // True if no other member of the set is in the failure domain of `disk`.
  bool CanJoin(MemberId id, const DiskInfo& disk) const;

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
