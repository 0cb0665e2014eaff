#include "erasure/partial_piece.h"

#include <algorithm>

namespace fairfs {
namespace {

// Copies `part` to the blocks of `target` from `first_block` on.
void FillBlocks(PartialPiece& target, uint64_t length, size_t first_block, CodedPiece part) {
  if (part.data.size() == length) {
    target = {std::move(part)};
    return;
  }
  if (target.missing_blocks == ListBlocks(length)) {
    target.coded.data = Buffer::Allocate(length);
    target.coded.checksums.resize(target.missing_blocks.count());
  }
  part.data.view().copy(target.coded.data.data() + first_block * kChecksumBlockSize, part.data.size());
  for (size_t index = 0; index < part.checksums.size(); ++index) {
    target.coded.checksums[first_block + index] = part.checksums[index];
    target.missing_blocks.reset(first_block + index);
  }
}

// The data of a reply may be shared with a disk's cache.
void CopyData(PartialPiece& piece) {
  if (!piece.coded.data.empty()) piece.coded.data = Buffer::CopyFrom(piece.coded.data.view());
}

}  // namespace

BlockSet ListBlocks(uint64_t length) {
  return ~BlockSet() >> (BlockSet().size() - DivideRoundingUp(length, kChecksumBlockSize));
}

CodedPiece SlicePiece(const CodedPiece& piece, size_t first_block, size_t end_block) {
  end_block = std::min(end_block, piece.checksums.size());
  if (first_block >= end_block || piece.data.empty()) return {piece.member_index};
  const uint64_t begin = first_block * kChecksumBlockSize;
  return {piece.member_index,
          piece.data.Slice(begin, std::min(end_block * kChecksumBlockSize, piece.data.size()) - begin),
          {piece.checksums.begin() + first_block, piece.checksums.begin() + end_block}};
}

void MergePiece(PartialPiece& target, PartialPiece copy) {
  const BlockSet gained_blocks = target.missing_blocks & ~copy.missing_blocks;
  if (gained_blocks.none()) return;
  if ((copy.missing_blocks & ~target.missing_blocks).none()) {
    target = std::move(copy);
    return;
  }
  CopyData(target);
  for (size_t block = 0; block < gained_blocks.size(); ++block) {
    if (gained_blocks[block])
      FillBlocks(target, copy.coded.data.size(), block, SlicePiece(copy.coded, block, block + 1));
  }
}

Result<void> RebuildBlocks(ErasureCode code, std::span<const PartialPiece> sources, uint64_t length,
                           PartialPiece& target) {
  CopyData(target);
  // The blocks between two boundaries are missing in the same pieces.
  BlockSet boundaries = target.missing_blocks ^ (target.missing_blocks << 1);
  for (const PartialPiece& source : sources)
    boundaries |= source.missing_blocks ^ (source.missing_blocks << 1);
  const size_t block_count = DivideRoundingUp(length, kChecksumBlockSize);
  for (size_t first = 0, end = 0; first < block_count; first = end) {
    for (end = first + 1; end < block_count && !boundaries[end];) ++end;
    if (!target.missing_blocks[first]) continue;
    std::vector<CodedPiece> parts;
    for (const PartialPiece& source : sources) {
      if (!source.missing_blocks[first] && parts.size() < code.data_count)
        parts.push_back(SlicePiece(source.coded, first, end));
    }
    if (parts.size() < code.data_count) continue;
    const PieceRequest request{target.coded.member_index,
                               std::min(end * kChecksumBlockSize, length) - first * kChecksumBlockSize};
    Result<std::vector<CodedPiece>> rebuilt = RebuildPieces(code, parts, {&request, 1});
    FAIRFS_RETURN_IF_ERROR(rebuilt);
    FillBlocks(target, length, first, std::move(rebuilt->front()));
  }
  return {};
}

}  // namespace fairfs
