#include "erasure/reed_solomon.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <bitset>
#include <cstring>

#include "common/checksum.h"

namespace fairfs {
namespace {

constexpr size_t kTableBytesPerCoefficient = 32;

// Returns the factors of the data members in `member_index`.
std::vector<uint8_t> GetGeneratorRow(ErasureCode code, uint32_t member_index) {
  std::vector<uint8_t> row(code.data_count);
  for (uint32_t index = 0; index < row.size(); ++index) {
    row[index] = member_index < code.data_count ? member_index == index
                                                : GetParityCoefficient(member_index - code.data_count, index);
  }
  return row;
}

// Returns, row by row, the factors of `sources` in each of `requests`.
std::vector<uint8_t> ComputeDecodingMatrix(ErasureCode code, std::span<const CodedPiece> sources,
                                           std::span<const PieceRequest> requests) {
  const size_t size = code.data_count;
  std::vector<uint8_t> source_rows;
  for (const CodedPiece& source : sources)
    std::ranges::copy(GetGeneratorRow(code, source.member_index), std::back_inserter(source_rows));
  std::vector<uint8_t> inverse(size * size);
  FAIRFS_CHECK(gf_invert_matrix(source_rows.data(), inverse.data(), static_cast<int>(size)) == 0);
  std::vector<uint8_t> matrix(requests.size() * size);
  for (size_t row = 0; row < requests.size(); ++row) {
    const std::vector<uint8_t> factors = GetGeneratorRow(code, requests[row].member_index);
    for (size_t column = 0; column < size; ++column) {
      for (size_t index = 0; index < size; ++index)
        matrix[row * size + column] ^= gf_mul(factors[index], inverse[index * size + column]);
    }
  }
  return matrix;
}

std::vector<PieceRequest> DescribePieces(std::span<const CodedPiece> pieces) {
  std::vector<PieceRequest> requests;
  for (const CodedPiece& piece : pieces) requests.push_back({piece.member_index, piece.data.size()});
  return requests;
}

// Returns the length of the longest piece.
Result<uint64_t> ValidatePieces(ErasureCode code, std::span<const CodedPiece> sources,
                                std::span<const PieceRequest> requests) {
  FAIRFS_RETURN_IF_ERROR(ValidateErasureCode(code));
  if (sources.size() != code.data_count) {
    return MakeError(ErrorCode::kInvalidArgument, "code {} needs {} source pieces, not {}",
                     FormatErasureCode(code), code.data_count, sources.size());
  }
  std::vector<PieceRequest> pieces = DescribePieces(sources);
  pieces.insert(pieces.end(), requests.begin(), requests.end());
  std::bitset<kMaxCodeWidth> members;
  uint64_t max_length = 0;
  for (const auto& [member_index, length] : pieces) {
    if (member_index >= code.GetWidth() || members[member_index]) {
      return MakeError(ErrorCode::kInvalidArgument, "member_index {} is repeated or not below {}",
                       member_index, code.GetWidth());
    }
    members[member_index] = true;
    max_length = std::max(max_length, length);
  }
  if (max_length <= kMaxCodedPieceLength) return max_length;
  return MakeError(ErrorCode::kInvalidArgument, "piece length {} exceeds the maximum {}", max_length,
                   kMaxCodedPieceLength);
}

Buffer PadWithZeros(const Buffer& data, uint64_t length) {
  if (data.size() == length) return data;
  Buffer padded = Buffer::Allocate(length);
  std::fill(std::ranges::copy(data.view(), padded.data()).out, padded.data() + length, '\0');
  return padded;
}

// Each result has `length` bytes, which must be at least the length of every source.
std::vector<CodedPiece> ComputePieces(ErasureCode code, std::span<const CodedPiece> sources,
                                      std::span<const PieceRequest> requests, uint64_t length) {
  std::vector<CodedPiece> results;
  std::vector<uint8_t*> outputs;
  for (const PieceRequest& request : requests) {
    results.push_back({request.member_index, Buffer::Allocate(length)});
    outputs.push_back(reinterpret_cast<uint8_t*>(results.back().data.data()));
  }
  if (length == 0 || requests.empty()) return results;
  std::vector<Buffer> padded_sources;
  std::vector<uint8_t*> inputs;
  for (const CodedPiece& source : sources) {
    padded_sources.push_back(PadWithZeros(source.data, length));
    inputs.push_back(reinterpret_cast<uint8_t*>(padded_sources.back().data()));
  }
  std::vector<uint8_t> matrix = ComputeDecodingMatrix(code, sources, requests);
  std::vector<uint8_t> tables(matrix.size() * kTableBytesPerCoefficient);
  const auto row_count = static_cast<int>(requests.size());
  ec_init_tables(code.data_count, row_count, matrix.data(), tables.data());
  ec_encode_data(static_cast<int>(length), code.data_count, row_count, tables.data(), inputs.data(),
                 outputs.data());
  return results;
}

}  // namespace

uint8_t GetParityCoefficient(uint32_t parity_index, uint32_t data_index) {
  // The unscaled element is 1 / (x + y), with x = 128 + parity_index and y = data_index.
  const auto add_points = [](uint32_t parity, uint32_t data) {
    return static_cast<uint8_t>((128 + parity) ^ data);
  };
  return gf_mul(gf_mul(add_points(0, data_index), add_points(parity_index, 0)),
                gf_inv(gf_mul(add_points(parity_index, data_index), add_points(0, 0))));
}

Result<std::vector<CodedPiece>> DecodePieces(ErasureCode code, std::span<const CodedPiece> sources,
                                             std::span<const PieceRequest> requests) {
  const Result<uint64_t> length = ValidatePieces(code, sources, requests);
  FAIRFS_RETURN_IF_ERROR(length);
  std::vector<CodedPiece> results = ComputePieces(code, sources, requests, *length);
  for (size_t index = 0; index < results.size(); ++index)
    results[index].data = results[index].data.Slice(0, requests[index].length);
  return results;
}

IncrementalDecoder::IncrementalDecoder(ErasureCode code, std::span<const uint8_t> source_indexes,
                                       uint8_t target_index)
    : tables_(code.data_count * kTableBytesPerCoefficient) {
  std::vector<CodedPiece> sources;
  for (const uint8_t index : source_indexes) sources.push_back({index});
  const PieceRequest request{target_index};
  FAIRFS_CHECK(ValidatePieces(code, sources, {&request, 1}));
  std::vector<uint8_t> matrix = ComputeDecodingMatrix(code, sources, {&request, 1});
  ec_init_tables(code.data_count, 1, matrix.data(), tables_.data());
}

void IncrementalDecoder::AddSource(size_t position, std::string_view data, std::span<char> output) {
  const size_t source_count = tables_.size() / kTableBytesPerCoefficient;
  FAIRFS_CHECK(position < source_count && data.size() <= output.size());
  auto* result = reinterpret_cast<uint8_t*>(output.data());
  ec_encode_data_update(static_cast<int>(data.size()), static_cast<int>(source_count), 1,
                        static_cast<int>(position), tables_.data(),
                        reinterpret_cast<uint8_t*>(const_cast<char*>(data.data())), &result);
}

Result<std::vector<CodedPiece>> RebuildPieces(ErasureCode code, std::span<const CodedPiece> sources,
                                              std::span<const PieceRequest> requests) {
  Result<std::vector<CodedPiece>> results = DecodePieces(code, sources, requests);
  FAIRFS_RETURN_IF_ERROR(results);
  // Before the verification, so that no bit can flip unnoticed between the two.
  for (CodedPiece& piece : *results) piece.checksums = ComputeBlockChecksums(piece.data.view());
  FAIRFS_RETURN_IF_ERROR(VerifyPieces(code, sources, *results));
  return results;
}

Result<std::vector<CodedPiece>> EncodeParity(ErasureCode code, std::span<const CodedPiece> data_pieces) {
  uint64_t length = 0;
  for (const CodedPiece& piece : data_pieces) length = std::max<uint64_t>(length, piece.data.size());
  std::vector<PieceRequest> requests;
  for (uint32_t index = code.data_count; index < code.GetWidth(); ++index)
    requests.push_back({static_cast<uint8_t>(index), length});
  return RebuildPieces(code, data_pieces, requests);
}

Result<void> VerifyPieces(ErasureCode code, std::span<const CodedPiece> sources,
                          std::span<const CodedPiece> results) {
  const Result<uint64_t> length = ValidatePieces(code, sources, DescribePieces(results));
  FAIRFS_RETURN_IF_ERROR(length);
  // Some results replace as many sources. Those depend on the results through an invertible matrix,
  // so any error in a result changes one of them.
  while (!results.empty()) {
    const size_t count = std::min(results.size(), sources.size());
    std::vector<CodedPiece> inputs(results.begin(), results.begin() + count);
    inputs.insert(inputs.end(), sources.begin() + count, sources.end());
    const std::vector<CodedPiece> decoded =
        ComputePieces(code, inputs, DescribePieces(sources.first(count)), *length);
    for (size_t index = 0; index < count; ++index) {
      if (decoded[index].data.view() != PadWithZeros(sources[index].data, *length).view()) {
        return MakeError(ErrorCode::kCorrupt, "the pieces of code {} do not decode back to member {}",
                         FormatErasureCode(code), sources[index].member_index);
      }
    }
    results = results.subspan(count);
  }
  // Last, because a source that changes earlier would yield consistent but wrong results.
  for (const CodedPiece& source : sources) {
    if (ComputeBlockChecksums(source.data.view()) != source.checksums)
      return MakeError(ErrorCode::kCorrupt, "the piece of member {} does not match its checksums",
                       source.member_index);
  }
  return {};
}

}  // namespace fairfs
