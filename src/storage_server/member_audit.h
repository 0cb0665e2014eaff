// Finds the committed chunks that one disk lacks of one member of a code set.
#pragma once

#include <set>

#include "storage_server/chunk_peers.h"

namespace fairfs {

struct MissingChunk {
  DiskId witness;          // Has listed `witnessed`.
  ChunkSummary witnessed;  // A chunk of the same base and set.
  // From the leader, if no disk has a chunk of the base. `witness` is then meaningless.
  std::shared_ptr<const ChunkDescription> description;
};

struct MemberAudit {
  // In order of base. For an incomplete member, it may include bases that are too small to use the member.
  std::vector<MissingChunk> missing_chunks;
  // The whole local chunks of an incomplete member that a previous disk has too, and deletes once the member
  // is complete.
  std::vector<BaseId> duplicated_bases;
  // Otherwise a disk that could not be listed, or the audit of a restore, may reveal further chunks.
  bool is_conclusive = false;
  // Otherwise the result relies on disks that may be old images without the leader's knowledge.
  bool are_all_listed = false;
};

// `set` is the current membership. The local chunks of `damaged_bases` count as missing. No base has
// cells below `min_cell_size`.
Coroutine AuditMember(ChunkPeers& peers, MemberId member, CodeSet set, std::set<BaseId> damaged_bases,
                      uint32_t min_cell_size, Callback<MemberAudit> done);

}  // namespace fairfs
