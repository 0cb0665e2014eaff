// Encodes and decodes the chunks of one code set. Thread-safe.
//
// Each byte of a chunk depends only on the bytes at the same offset of the set's other chunks, so any range
// can be coded alone. A piece is such a range of one chunk. One that is shorter than the others, because its
// chunk ends, counts as zeros from there on.
#pragma once

#include <span>
#include <vector>

#include "common/buffer.h"
#include "protocol/erasure_code.h"

namespace fairfs {

inline constexpr uint64_t kMaxCodedPieceLength = 64 << 20;

struct CodedPiece {
  uint8_t member_index = 0;
  Buffer data;
  std::vector<uint32_t> checksums;  // ComputeBlockChecksums of `data`.
};

struct PieceRequest {
  uint8_t member_index = 0;
  uint64_t length = 0;
};

// Returns the factor of data member `data_index` in parity member `parity_index`, in GF(2^8) with the
// polynomial 0x11d. Stored parity depends on it. The factors form a Cauchy matrix, scaled so that its first
// row and its first column are ones. So every square submatrix is invertible, and the parity of one data
// chunk is copies.
uint8_t GetParityCoefficient(uint32_t parity_index, uint32_t data_index);

// Computes `requests` from `sources`, which are `code.data_count` pieces of different members. Ignores and
// returns no checksums, so it is for degraded reads and not for anything that will be stored.
Result<std::vector<CodedPiece>> DecodePieces(ErasureCode code, std::span<const CodedPiece> sources,
                                             std::span<const PieceRequest> requests);

// Decodes like DecodePieces, but takes one source at a time, so the caller need not keep them.
class IncrementalDecoder {
 public:
  // Requires `code.data_count` different members as sources, and another one as the target.
  IncrementalDecoder(ErasureCode code, std::span<const uint8_t> source_indexes, uint8_t target_index);

  // Adds the part of source number `position` to `output`, which starts as zeros and is at least as long.
  void AddSource(size_t position, std::string_view data, std::span<char> output);

 private:
  std::vector<uint8_t> tables_;
};

// Like DecodePieces, but adds checksums and then applies VerifyPieces. So if a bit flips anywhere in memory,
// it fails, or the result no longer matches its checksums. It never gives wrong bytes a valid checksum.
Result<std::vector<CodedPiece>> RebuildPieces(ErasureCode code, std::span<const CodedPiece> sources,
                                              std::span<const PieceRequest> requests);

// Applies RebuildPieces to obtain all parity members from all data members.
Result<std::vector<CodedPiece>> EncodeParity(ErasureCode code, std::span<const CodedPiece> data_pieces);

// Returns kCorrupt unless `results` decode back to `sources`, and `sources` then match their checksums.
Result<void> VerifyPieces(ErasureCode code, std::span<const CodedPiece> sources,
                          std::span<const CodedPiece> results);

}  // namespace fairfs
