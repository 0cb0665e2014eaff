// Decodes the records of erasure-coded data. A base that is accepted must map its data to its chunks and
// back.
#include "common/codec.h"
#include "protocol/migration.h"

namespace fairfs {
namespace {

void CheckBase(const BaseRecord& base) {
  const BaseMap map(base);
  uint64_t missing_bytes = 0;
  for (const ByteRange& range : base.data_ranges) {
    missing_bytes += range.end - range.begin;
    for (const ChunkExtent& extent : map.MapFileRange({range.end - std::min(range.end, kMiB), range.end})) {
      const ByteRange chunk_range{extent.chunk_offset, extent.chunk_offset + extent.length};
      FAIRFS_CHECK(map.MapChunkRange(extent.chunk, chunk_range) == std::vector{extent});
    }
  }
  for (const auto& [id, length] : map.ListChunks()) {
    FAIRFS_CHECK(length <= kMaxChunkLength);
    if (id.member_index < base.code.data_count) missing_bytes -= length;
  }
  FAIRFS_CHECK(missing_bytes == 0);
}

void CheckRecords(std::string_view bytes) {
  if (const auto chunk = Decode<ChunkDescription>(bytes); chunk && ValidateChunkDescription(*chunk))
    CheckBase(chunk->base);
  if (const auto attempt = Decode<AttemptRecord>(bytes);
      attempt && ValidateAttempt(*attempt, SegmentSize{kGiB}))
    CheckBase(attempt->base);
  if (const auto segment = Decode<SegmentBases>(bytes); segment && ValidateSegmentBases(*segment))
    std::ranges::for_each(segment->bases, CheckBase);
  if (const auto table = Decode<CodeSetTable>(bytes); table && ValidateCodeSetTable(*table))
    FAIRFS_CHECK(FindChunkMember(*table, {{table->id}, {}, table->code.data_count}) != nullptr);
  if (const auto code = ParseErasureCode(bytes))
    FAIRFS_CHECK(ParseErasureCode(FormatErasureCode(*code)).value() == *code);
}

std::vector<std::string> BuildValidRecords() {
  const BaseRecord base{
      .id = BaseId{1},
      .range = {kMiB, kGiB},
      .end = kGiB,
      .data_ranges = {{kMiB, 9 * kMiB + 5}, {20 * kMiB, 700 * kMiB}},
      .code = {8, 2},
      .cell_size = kMiB,
      .sets = {.ring_size = 40, .first_set = 38, .set_count = 5, .skipped_distances = {1, 4}}};
  const AttemptRecord attempt{.segment = 1, .base = base, .objects = {{GroupId{1}, {}, 2 * kMiB}}};
  return {Encode(attempt), Encode(DescribeChunk(attempt, {{}, base.id, 3})), Encode(SegmentBases{{}, {base}}),
          Encode(CodeSetTable{.sets = {{{{DiskId{1}}, {DiskId{2}, {DiskId{3}}, true}}}}}), "8+2"};
}

}  // namespace
}  // namespace fairfs

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fairfs::CheckRecords({reinterpret_cast<const char*>(data), size});
  // Random bytes are seldom valid, so the input also changes a few bytes of valid records.
  static const std::vector<std::string> kValidRecords = fairfs::BuildValidRecords();
  for (std::string bytes : kValidRecords) {
    for (size_t index = 1; index < std::min<size_t>(size, 8); index += 2)
      bytes[(data[index - 1] + size) % bytes.size()] ^= static_cast<char>(data[index]);
    fairfs::CheckRecords(bytes);
  }
  return 0;
}
