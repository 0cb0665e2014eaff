// Pieces of which only some blocks are intact. Each block of a stripe decodes alone.
#pragma once

#include <bitset>

#include "common/checksum.h"
#include "common/units.h"
#include "erasure/reed_solomon.h"

namespace fairfs {

// Checksum blocks of a piece of at most 1 MiB.
using BlockSet = std::bitset<kMiB / kChecksumBlockSize>;

// Returns all blocks of a piece of `length` bytes.
BlockSet ListBlocks(uint64_t length);

struct PartialPiece {
  CodedPiece coded;  // Needs no data and no checksums if all its blocks are missing.
  BlockSet missing_blocks;
};

// Returns the bytes and checksums of the blocks [first_block, end_block) of `piece`, as far as it has them.
CodedPiece SlicePiece(const CodedPiece& piece, size_t first_block, size_t end_block);

// Fills the missing blocks of `target` that `copy`, a piece of the same member and range, has.
void MergePiece(PartialPiece& target, PartialPiece copy);

// Fills the missing blocks of `target`, a piece of `length` bytes, that `code.data_count` of `sources` have.
// Fails as RebuildPieces does.
Result<void> RebuildBlocks(ErasureCode code, std::span<const PartialPiece> sources, uint64_t length,
                           PartialPiece& target);

}  // namespace fairfs
