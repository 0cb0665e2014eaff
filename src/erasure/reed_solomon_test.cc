#include "erasure/reed_solomon.h"

#include <random>

#include "common/checksum.h"
#include "common/test_support.h"

namespace fairfs {
namespace {

CodedPiece MakePiece(uint32_t member_index, std::string_view bytes) {
  return {static_cast<uint8_t>(member_index), Buffer::CopyFrom(bytes), ComputeBlockChecksums(bytes)};
}

// Returns the pieces of all members. The data ends after `data_length` bytes, so the last ones may be short.
std::vector<CodedPiece> MakeStripe(ErasureCode code, uint64_t length, uint64_t data_length,
                                   std::mt19937_64& random) {
  std::vector<CodedPiece> pieces;
  for (uint32_t index = 0; index < code.data_count; ++index) {
    std::string bytes(std::min(length, data_length), '\0');
    for (char& byte : bytes) byte = static_cast<char>(random());
    data_length -= bytes.size();
    pieces.push_back(MakePiece(index, bytes));
  }
  const std::vector<CodedPiece> parity = EncodeParity(code, pieces).value();
  pieces.insert(pieces.end(), parity.begin(), parity.end());
  return pieces;
}

ErasureCode MakeRandomCode(std::mt19937_64& random) {
  return {static_cast<uint8_t>(1 + random() % 10), static_cast<uint8_t>(1 + random() % kMaxParityCount)};
}

// Rebuilds the pieces that follow the first `code.data_count`.
void ExpectRebuilt(ErasureCode code, std::span<const CodedPiece> pieces) {
  const std::span<const CodedPiece> erased = pieces.subspan(code.data_count);
  std::vector<PieceRequest> requests;
  for (const CodedPiece& piece : erased) requests.push_back({piece.member_index, piece.data.size()});
  const Result<std::vector<CodedPiece>> rebuilt =
      RebuildPieces(code, pieces.first(code.data_count), requests);
  ASSERT_OK(rebuilt);
  for (size_t index = 0; index < erased.size(); ++index) {
    ASSERT_EQ(rebuilt->at(index).member_index, erased[index].member_index);
    ASSERT_EQ(rebuilt->at(index).data.view(), erased[index].data.view());
    ASSERT_EQ(rebuilt->at(index).checksums, erased[index].checksums);
  }
}

uint8_t MultiplyBitwise(uint8_t first, uint8_t second) {
  uint32_t product = 0;
  for (int bit = 7; bit >= 0; --bit) {
    product = (product << 1) ^ ((product & 0x80) != 0 ? 0x11d : 0) ^ ((second >> bit & 1) != 0 ? first : 0);
  }
  return product;
}

// The matrix of each code is a corner of the largest one, whose patterns invert every square submatrix.
TEST(ReedSolomonTest, EveryErasurePatternDecodes) {
  std::mt19937_64 random(1);
  for (const ErasureCode code :
       {ErasureCode{1, 1}, {1, 4}, {2, 3}, {4, 2}, {8, 2}, {8, 3}, {kMaxDataCount, kMaxParityCount}}) {
    const std::vector<CodedPiece> stripe = MakeStripe(code, 64, UINT64_MAX, random);
    std::vector<uint8_t> erasures(code.GetWidth(), 1);
    std::fill_n(erasures.begin(), code.data_count, 0);
    do {
      std::vector<CodedPiece> pieces = stripe;
      std::stable_partition(pieces.begin(), pieces.end(),
                            [&](const auto& piece) { return erasures[piece.member_index] == 0; });
      ASSERT_NO_FATAL_FAILURE(ExpectRebuilt(code, pieces)) << FormatErasureCode(code);
    } while (std::ranges::next_permutation(erasures).found);
  }
}

TEST(ReedSolomonTest, ParityFollowsTheDocumentedArithmetic) {
  std::mt19937_64 random(2);
  const ErasureCode code{kMaxDataCount, kMaxParityCount};
  const std::vector<CodedPiece> stripe = MakeStripe(code, 300, UINT64_MAX, random);
  for (uint32_t parity = 0; parity < code.parity_count; ++parity) {
    std::string expected(300, '\0');
    for (uint32_t data = 0; data < code.data_count; ++data) {
      const uint8_t factor = GetParityCoefficient(parity, data);
      ASSERT_TRUE(factor == 1 || (parity != 0 && data != 0));
      for (size_t offset = 0; offset < expected.size(); ++offset)
        expected[offset] ^= static_cast<char>(MultiplyBitwise(factor, stripe[data].data.view()[offset]));
    }
    EXPECT_EQ(stripe[code.data_count + parity].data.view(), expected);
  }
}

TEST(ReedSolomonTest, RebuildsShortPiecesAndDecodesAnySubrange) {
  std::mt19937_64 random(3);
  for (int run = 0; run < 1500; ++run) {
    const ErasureCode code = MakeRandomCode(random);
    const uint64_t length = 1 + random() % (uint64_t{2} << random() % 14);
    std::vector<CodedPiece> pieces =
        MakeStripe(code, length, 1 + random() % (length * code.data_count), random);
    std::ranges::shuffle(pieces, random);
    ASSERT_NO_FATAL_FAILURE(ExpectRebuilt(code, pieces));

    const uint64_t begin = random() % length;
    const uint64_t end = begin + random() % (length - begin + 1);
    for (CodedPiece& piece : pieces) {
      const uint64_t size = piece.data.size();
      piece = {piece.member_index,
               piece.data.Slice(std::min(begin, size), std::min(end, size) - std::min(begin, size))};
    }
    const PieceRequest request{pieces.back().member_index, pieces.back().data.size()};
    const auto decoded = DecodePieces(code, std::span(pieces).first(code.data_count), {&request, 1});
    ASSERT_EQ(decoded.value().at(0).data.view(), pieces.back().data.view());
  }
}

TEST(ReedSolomonTest, FlippedBitNeverBecomesValidParity) {
  std::mt19937_64 random(4);
  for (int run = 0; run < 1000; ++run) {
    const ErasureCode code = MakeRandomCode(random);
    std::vector<CodedPiece> pieces = MakeStripe(code, 1 + random() % 9000, UINT64_MAX, random);
    const std::span<const CodedPiece> data = std::span(pieces).first(code.data_count);
    CodedPiece& damaged = pieces[random() % pieces.size()];
    damaged.data.data()[random() % damaged.data.size()] ^= static_cast<char>(1 << random() % 8);
    if (damaged.member_index < code.data_count) {
      ASSERT_TRUE(IsError(EncodeParity(code, data), ErrorCode::kCorrupt));
    } else {
      // As if the bit had flipped before the checksums were computed.
      damaged.checksums = ComputeBlockChecksums(damaged.data.view());
    }
    ASSERT_TRUE(
        IsError(VerifyPieces(code, data, std::span(pieces).subspan(code.data_count)), ErrorCode::kCorrupt));
  }
}

TEST(ReedSolomonTest, RejectsWrongMembersAndLengths) {
  const ErasureCode code{2, 2};
  const std::vector<CodedPiece> sources = {MakePiece(0, "abc"), MakePiece(1, "def")};
  EXPECT_ERROR(EncodeParity({3, 2}, sources), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(EncodeParity({2, 0}, sources), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(EncodeParity(code, std::vector{sources[0], sources[0]}), ErrorCode::kInvalidArgument);
  for (const PieceRequest request : {PieceRequest{1, 3}, {4, 3}, {2, kMaxCodedPieceLength + 1}})
    EXPECT_ERROR(DecodePieces(code, sources, {&request, 1}), ErrorCode::kInvalidArgument);
  const PieceRequest truncated{2, 2};
  EXPECT_ERROR(RebuildPieces(code, sources, {&truncated, 1}), ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace fairfs
