#include "protocol/layout.h"

#include <map>
#include <random>

#include "common/codec.h"
#include "common/test_support.h"

namespace fairfs {
namespace {

BaseRecord MakeDenseBase() {
  return {.id = BaseId{7},
          .range = {64 * kGiB, 128 * kGiB},
          .end = 128 * kGiB,
          .data_ranges = {{64 * kGiB, 128 * kGiB}},
          .code = {8, 2},
          .cell_size = 16 * kMiB,
          .sets = {.ring_size = 5000, .first_set = 4990, .set_count = 64}};
}

BaseRecord MakeRandomBase(std::mt19937_64& random) {
  BaseRecord base{.id = BaseId{1}, .range = {kMiB, 3 * kMiB}, .end = 3 * kMiB};
  base.code = {static_cast<uint8_t>(1 + random() % 8), static_cast<uint8_t>(1 + random() % 3)};
  base.cell_size = kCellAlignment * (1 + random() % 20);
  const uint64_t max_length = 2 * kMiB >> random() % 10;
  uint64_t data_bytes = 0;
  for (uint64_t begin = kMiB + random() % 2 * (random() % kMiB); begin < base.end;) {
    const uint64_t end = std::min(base.end, begin + 1 + random() % max_length);
    base.data_ranges.push_back({begin, end});
    data_bytes += end - begin;
    begin = end + 1 + random() % (100 * kKiB);
  }
  const uint64_t stripe_count = DivideRoundingUp(data_bytes, uint64_t{base.cell_size} * base.code.data_count);
  base.sets = {.table = CodeTableId{3},
               .ring_size = 12,
               .first_set = static_cast<uint32_t>(random() % 12),
               .set_count = static_cast<uint32_t>(1 + random() % std::min<uint64_t>(stripe_count, 9))};
  for (uint32_t distance = 0; distance < 3; ++distance) {
    if (distance < base.sets.set_count && random() % 2 == 0) base.sets.skipped_distances.push_back(distance);
  }
  return base;
}

TEST(ErasureCodeTest, ParsesWhatUsersType) {
  for (const char* text : {"8+2", " 8 + 2\r\n", "08+2"})
    EXPECT_EQ(FormatErasureCode(*ParseErasureCode(text)), "8+2");
  for (const char* text :
       {"", "8", "8+", "+2", "8++2", "8+2+1", "0+2", "8+0", "25+2", "8+5", "264+2", "-8+2"})
    EXPECT_ERROR(ParseErasureCode(text), ErrorCode::kInvalidArgument) << text;
}

TEST(CodeSetTableTest, RejectsInconsistentSets) {
  const CodeSetTable valid{.version = 2, .sets = {{{{DiskId{1}}, {DiskId{2}}}, 2}}};
  EXPECT_OK(ValidateCodeSetTable(valid));
  EXPECT_EQ(FindChunkMember(valid, {.member_index = 1})->disk, DiskId{2});
  EXPECT_EQ(FindChunkMember(valid, {.member_index = 2}), nullptr);
  EXPECT_EQ(FindChunkMember(valid, {.set = {.index = 1}}), nullptr);
  EXPECT_EQ(FindChunkMember(valid, {.set = {.table = CodeTableId{1}}}), nullptr);
  std::vector<CodeSetTable> tables(4, valid);
  tables[0].sets.clear();
  tables[1].sets[0].members.pop_back();
  tables[2].sets[0].members[1].disk = DiskId{1};
  tables[3].version = 1;
  for (const CodeSetTable& table : tables)
    EXPECT_ERROR(ValidateCodeSetTable(table), ErrorCode::kInvalidArgument);
}

TEST(BaseTest, LargeSegmentHasSmallRecordAndEqualChunks) {
  const BaseRecord base = MakeDenseBase();
  ASSERT_OK(ValidateBase(base));
  EXPECT_EQ(Encode(base).size(), 105);
  const BaseMap map(base);
  ASSERT_EQ(map.ListChunks().size(), 640);
  for (const ChunkSize& chunk : map.ListChunks()) EXPECT_EQ(chunk.length, 128 * kMiB);
  // Cell 3 of stripe 75, which is the second stripe of the twelfth set.
  const uint64_t offset = 64 * kGiB + (75 * 8 + 3) * 16 * kMiB + 5;
  const ChunkExtent expected{offset, 10, 75, {{.index = 1}, base.id, 3}, 16 * kMiB + 5};
  EXPECT_EQ(map.MapFileRange({offset, offset + 10}), std::vector{expected});
}

TEST(BaseTest, RejectsEachInvalidField) {
  const std::vector<void (*)(BaseRecord&)> changes = {
      [](BaseRecord& base) { base.id = {}; },
      [](BaseRecord& base) { base.range.begin -= kKiB; },
      [](BaseRecord& base) { base.range.end = kMaxFileSize + kMiB; },
      [](BaseRecord& base) { ++base.end; },
      [](BaseRecord& base) { base.end = 0; },
      [](BaseRecord& base) { --base.data_ranges[0].begin; },
      [](BaseRecord& base) { ++base.data_ranges[0].end; },
      [](BaseRecord& base) {
        base.data_ranges = {{64 * kGiB, 65 * kGiB}, {65 * kGiB, 128 * kGiB}};
      },
      [](BaseRecord& base) { base.data_ranges.clear(); },
      [](BaseRecord& base) { base.code.data_count = 0; },
      [](BaseRecord& base) { base.cell_size = 0; },
      [](BaseRecord& base) { ++base.cell_size; },
      [](BaseRecord& base) { base.sets.set_count = 0; },
      [](BaseRecord& base) { base.sets.set_count = 7; },
      [](BaseRecord& base) { base.sets.set_count = 513; },
      [](BaseRecord& base) { base.sets.first_set = 5000; },
      [](BaseRecord& base) { base.sets = {.ring_size = 64, .set_count = 64, .skipped_distances = {1}}; },
      [](BaseRecord& base) {
        base.sets.skipped_distances = {2, 2};
      },
      [](BaseRecord& base) { base.sets.skipped_distances = {65}; },
  };
  for (size_t index = 0; index < changes.size(); ++index) {
    BaseRecord base = MakeDenseBase();
    changes[index](base);
    EXPECT_ERROR(ValidateBase(base), ErrorCode::kInvalidArgument) << index;
  }
}

TEST(BaseTest, BaseOfOnlyHolesHasNoChunks) {
  BaseRecord base = MakeDenseBase();
  base.data_ranges.clear();
  base.sets.set_count = 0;
  ASSERT_OK(ValidateBase(base));
  EXPECT_TRUE(BaseMap(base).ListChunks().empty());
  EXPECT_TRUE(BaseMap(base).MapFileRange({0, kMaxFileSize}).empty());
  EXPECT_EQ(GetBaseDataEnd(base), 0);
}

TEST(BaseTest, DataChunksHoldEachByteOnceAndMapBack) {
  std::mt19937_64 random(1);
  for (int run = 0; run < 2000; ++run) {
    const BaseRecord base = MakeRandomBase(random);
    ASSERT_OK(ValidateBase(base));
    const BaseMap map(base);
    std::vector<ByteRange> ranges;
    std::map<ChunkId, std::vector<ChunkExtent>> chunk_extents;
    std::map<ChunkId, uint64_t> lengths;
    for (const ChunkExtent& extent : map.MapFileRange({0, kMaxFileSize})) {
      ranges.push_back({extent.file_offset, extent.file_offset + extent.length});
      chunk_extents[extent.chunk].push_back(extent);
      ASSERT_EQ(extent.chunk_offset, lengths[extent.chunk]);
      lengths[extent.chunk] += extent.length;
    }
    ASSERT_EQ(MergeRanges(ranges, 0, SIZE_MAX), base.data_ranges);
    ASSERT_EQ(map.ListChunks().size(), lengths.size() + base.sets.set_count * base.code.parity_count);
    for (const auto& [id, length] : map.ListChunks()) {
      const ChunkId first_chunk{id.set, id.base, 0};
      ASSERT_EQ(length, lengths[id.member_index < base.code.data_count ? id : first_chunk]);
      ASSERT_EQ(ValidateChunkDescription({.id = id, .base = base}).value(), length);
      ASSERT_EQ(map.MapChunkRange(id, {0, UINT64_MAX}), chunk_extents[id]);
      const uint32_t distance = (id.set.index + 12 - base.sets.first_set) % 12;
      ASSERT_EQ(std::ranges::count(base.sets.skipped_distances, distance), 0);
    }
  }
}

TEST(BaseTest, PartialRangesStopAtHolesAndAtTheTruncatedEnd) {
  std::mt19937_64 random(2);
  for (int run = 0; run < 5000; ++run) {
    BaseRecord base = MakeRandomBase(random);
    base.end = kMiB + random() % (2 * kMiB);
    const BaseMap map(base);
    const uint64_t begin = random() % (4 * kMiB);
    const uint64_t end = begin + random() % kMiB;
    std::vector<ByteRange> expected;
    uint64_t expected_data_end = 0;
    for (const ByteRange& data : base.data_ranges) {
      const ByteRange part{std::max(data.begin, begin), std::min({data.end, end, base.end})};
      if (part.begin < part.end) expected.push_back(part);
      if (data.begin < base.end) expected_data_end = std::min(data.end, base.end);
    }
    std::vector<ByteRange> ranges;
    for (const ChunkExtent& extent : map.MapFileRange({begin, end})) {
      ranges.push_back({extent.file_offset, extent.file_offset + extent.length});
      ASSERT_EQ(map.MapChunkRange(extent.chunk, {extent.chunk_offset, extent.chunk_offset + extent.length}),
                std::vector{extent});
    }
    ASSERT_EQ(MergeRanges(ranges, 0, SIZE_MAX), expected);
    ASSERT_EQ(GetBaseDataEnd(base), expected_data_end);
  }
}

TEST(BaseTest, DescriptionMustNameAChunkOfItsBase) {
  const BaseRecord base = MakeDenseBase();
  EXPECT_OK(ValidateChunkDescription({.id = {{}, base.id, 9}, .base = base}));
  for (const ChunkId& id : {ChunkId{{}, base.id, 10}, ChunkId{{}, BaseId{8}}, ChunkId{{.index = 54}, base.id},
                            ChunkId{{CodeTableId{1}}, base.id}}) {
    EXPECT_ERROR(ValidateChunkDescription({.id = id, .base = base}), ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace fairfs
