// Obtains the pieces of one chunk, from its copies or from the rest of its stripe.
#pragma once

#include <set>

#include "storage_server/chunk_peers.h"

namespace fairfs {

// The number of code sets for whose repair each disk reads or writes.
using RepairCounts = std::map<DiskId, uint32_t>;

struct RebuildContext {
  ChunkPeers& peers;
  const BackgroundRunner& run_in_background;
  const RepairCounts& repair_counts;
};

struct FetchedPiece {
  PartialPiece piece;
  BlockSet gained_blocks;  // The local disk lacks them or has them damaged, and `piece` has them.
};

class PieceFetcher {
 public:
  // `set` must outlive this object, and this object its calls.
  PieceFetcher(RebuildContext context, const CodeSet& set, const ChunkDescription& description);

  uint64_t length() const { return GetLength(id_.member_index); }
  // Tells why blocks are missing: kCorrupt if every disk that could have supplied one has answered.
  const Error& failure() const { return failure_; }

  // Announces the reads that FetchPiece will try first for `range`.
  void AnnounceRange(ByteRange range, bool is_move);
  // Returns each block of the piece at `offset` that a copy has or that can be decoded.
  Coroutine FetchPiece(uint64_t offset, Callback<FetchedPiece> done);

 private:
  uint64_t GetLength(uint8_t index) const { return base_.GetChunkLength({id_.set, id_.base, index}); }
  // Returns the disks that may have the chunk of a member, the local one first.
  std::vector<DiskId> ListCandidates(uint8_t index) const;
  // Merges the member's copies of the piece, until it is whole. Never fails.
  Coroutine ReadMember(uint8_t index, uint64_t offset, Callback<FetchedPiece> done);

  const RebuildContext context_;
  const CodeSet& set_;
  const ChunkId id_;
  const FileId file_;
  const BaseMap base_;
  std::vector<uint8_t> source_indexes_;
  std::set<uint8_t> empty_sources_;  // They have had no block of a piece.
  std::set<std::pair<DiskId, uint8_t>> absent_chunks_;
  std::set<DiskId> silent_disks_;
  Error failure_;
};

}  // namespace fairfs
