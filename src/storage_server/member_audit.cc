#include "storage_server/member_audit.h"

#include "erasure/set_health.h"

namespace fairfs {
namespace {

// Whether the holders of member `index` together know every base of which `own_index` has a chunk.
bool IsCovering(const CodeSet& set, ErasureCode code, uint8_t index, uint8_t own_index) {
  const CodeSetMember& member = set.members[index];
  if (member.has_lost_chunks) return false;
  return index == own_index ? member.is_incomplete : IsWitness(code, index);
}

// Cells fill the data members in order, and a parity chunk is as long as the first data chunk. So a chunk
// that ends within its first cell proves that the later data members have none.
bool RulesOutChunk(const ChunkSummary& listed, ErasureCode code, uint8_t own_index, uint32_t min_cell_size) {
  const uint8_t index = listed.id.member_index;
  return !IsWitness(code, own_index) && (IsWitness(code, index) || index < own_index) && listed.IsWhole() &&
         listed.length < min_cell_size;
}

}  // namespace

Coroutine AuditMember(ChunkPeers& peers, MemberId member, CodeSet set, std::set<BaseId> damaged_bases,
                      uint32_t min_cell_size, Callback<MemberAudit> done) {
  const ErasureCode code = peers.disk().map.FindCodeTable(member.set.table)->code;
  const auto is_intact = [&](BaseId base) {
    const std::optional<ChunkSummary> own =
        peers.GetLocalChunks().FindChunk({member.set, base, member.index});
    return own && own->IsWhole() && !damaged_bases.contains(base);
  };
  std::map<BaseId, MissingChunk> candidates;
  for (const BaseId base : damaged_bases) {
    if (const auto own = peers.GetLocalChunks().FindChunk({member.set, base, member.index}))
      candidates[base] = {peers.disk().disk, *own};
  }
  std::set<BaseId> listed_bases;
  std::set<BaseId> duplicated_bases;
  bool are_all_listed = true;
  bool is_covered = false;
  // The disk's own member comes first, because its previous disks know the chunks' lengths.
  for (size_t count = 0; count < set.members.size(); ++count) {
    const MemberId listed{member.set, static_cast<uint8_t>((member.index + count) % set.members.size())};
    bool is_listed = true;
    for (const DiskId holder : set.members[listed.index].ListHolders()) {
      const auto chunks = co_await AwaitCallback<std::vector<ChunkSummary>>(
          [&](auto resume) { peers.ListChunks(holder, listed, std::move(resume)); });
      is_listed &= chunks.has_value();
      if (!chunks) continue;
      for (const ChunkSummary& chunk : *chunks) {
        if (listed == member && holder != peers.disk().disk && is_intact(chunk.id.base))
          duplicated_bases.insert(chunk.id.base);
        if (listed_bases.insert(chunk.id.base).second && !is_intact(chunk.id.base) &&
            !RulesOutChunk(chunk, code, member.index, min_cell_size))
          candidates.try_emplace(chunk.id.base, MissingChunk{holder, chunk});
      }
    }
    are_all_listed &= is_listed;
    is_covered |= is_listed && IsCovering(set, code, listed.index, member.index);
  }
  // A base may have lost all of its chunks. The member records that loss before it becomes complete, since
  // later audits rely on it.
  if (are_all_listed && !is_covered && set.members[member.index].is_incomplete) {
    auto committed = co_await AwaitCallback<std::vector<ChunkDescription>>(
        [&](auto resume) { peers.ListBases(member.set, std::move(resume)); });
    if (!committed) co_return done(ForwardError(committed));
    for (ChunkDescription& description : *committed) {
      if (listed_bases.contains(description.id.base)) continue;
      const ChunkSummary chunk{description.id, description.file,
                               BaseMap(description.base).GetChunkLength(description.id)};
      candidates[chunk.id.base] = {peers.disk().disk, chunk,
                                   std::make_shared<ChunkDescription>(std::move(description))};
    }
  }

  MemberAudit audit{.is_conclusive = are_all_listed || is_covered, .are_all_listed = are_all_listed};
  audit.duplicated_bases.assign(duplicated_bases.begin(), duplicated_bases.end());
  std::vector<BaseId> bases;
  bases.reserve(candidates.size());
  for (const auto& [base, candidate] : candidates) bases.push_back(base);
  const auto states = co_await AwaitCallback<std::vector<BaseLiveness>>(
      [&](auto resume) { peers.GetLiveness(bases, std::move(resume)); });
  if (!states) co_return done(ForwardError(states));
  for (size_t index = 0; index < bases.size(); ++index) {
    audit.is_conclusive &= (*states)[index] != BaseLiveness::kUnaudited;
    // A base that has committed during the audit may have been listed before the local chunk was sealed.
    if ((*states)[index] != BaseLiveness::kCommitted || is_intact(bases[index])) continue;
    const MissingChunk& candidate = candidates.at(bases[index]);
    // Small bases would otherwise make each routine audit report missing chunks.
    if (!set.members[member.index].is_incomplete) {
      const auto description = co_await AwaitCallback<ChunkDescription>([&](auto resume) {
        peers.ReadDescription(set, candidate.witness, candidate.witnessed.id, std::move(resume));
      });
      if (description &&
          BaseMap(description->base).GetChunkLength({member.set, bases[index], member.index}) == 0)
        continue;
    }
    audit.missing_chunks.push_back(candidate);
  }
  done(std::move(audit));
}

}  // namespace fairfs
