#include "protocol/migration.h"

#include <random>

#include "common/test_support.h"

namespace fairfs {
namespace {

BaseRecord MakeBase(uint64_t id, uint64_t begin_mib, uint64_t end_mib) {
  const ByteRange range{begin_mib * kMiB, end_mib * kMiB};
  return {BaseId{id}, range, range.end, {range}, true, {2, 1}, kMiB, {.ring_size = 1, .set_count = 1}};
}

TEST(SegmentBasesTest, CommitReplacesOnlyWholeOlderBases) {
  SegmentBases segment;
  ASSERT_OK(CommitBase(segment, MakeBase(6, 4, 6)));
  ASSERT_OK(CommitBase(segment, MakeBase(5, 1, 3)));
  EXPECT_EQ(GetKnownBase(segment, 2 * kMiB), BaseId{5});
  EXPECT_EQ(GetKnownBase(segment, 3 * kMiB), BaseId{});
  const SegmentBases expected = segment;
  EXPECT_ERROR(CommitBase(segment, MakeBase(7, 2, 6)), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(CommitBase(segment, MakeBase(7, 1, 5)), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(CommitBase(segment, MakeBase(4, 1, 3)), ErrorCode::kAlreadyExists);
  BaseRecord empty = MakeBase(7, 1, 8);
  empty.data_ranges.clear();
  empty.sets.set_count = 0;
  EXPECT_ERROR(CommitBase(segment, empty), ErrorCode::kInvalidArgument);
  EXPECT_EQ(segment, expected);
  EXPECT_EQ(CommitBase(segment, MakeBase(7, 1, 8)).value(), expected.bases);
  EXPECT_EQ(segment.bases, std::vector{MakeBase(7, 1, 8)});
}

TEST(SegmentBasesTest, BaseCountIsBounded) {
  SegmentBases segment;
  for (uint64_t id = 1; id <= kMaxSegmentBaseCount; ++id)
    ASSERT_OK(CommitBase(segment, MakeBase(id, id, id + 1)));
  EXPECT_OK(ValidateSegmentBases(segment));
  EXPECT_ERROR(CommitBase(segment, MakeBase(5000, 5000, 5001)), ErrorCode::kLimitExceeded);
  EXPECT_OK(CommitBase(segment, MakeBase(5000, 1, 3)));
  std::swap(segment.bases[0], segment.bases[1]);
  EXPECT_ERROR(ValidateSegmentBases(segment), ErrorCode::kInvalidArgument);
}

TEST(SegmentBasesTest, TruncationLowersTheEndForGoodAndExcludesEarlierAttempts) {
  SegmentBases segment{{}, {MakeBase(1, 1, 3), MakeBase(2, 3, 5)}};
  EXPECT_EQ(TruncateBases(segment, 2 * kMiB + 1, BaseId{3}), std::vector{MakeBase(2, 3, 5)});
  EXPECT_TRUE(TruncateBases(segment, 9 * kMiB, BaseId{3}).empty());
  EXPECT_EQ(GetBaseDataEnd(segment.bases.at(0)), 2 * kMiB + 1);
  // An object that was evicted for base 2 must accept this id.
  EXPECT_EQ(GetKnownBase(segment, 4 * kMiB), BaseId{3});
  EXPECT_ERROR(CommitBase(segment, MakeBase(3, 5, 6)), ErrorCode::kStaleGeneration);
  EXPECT_OK(CommitBase(segment, MakeBase(4, 5, 6)));
}

TEST(AttemptTest, RejectsRangesOutsideItsSegmentAndInvalidObjects) {
  const AttemptRecord valid{.segment = 1,
                            .base = MakeBase(1, 1, 8),
                            .objects = {{GroupId{1}, {Epoch{1}, 9}, 8 * kMiB}, {GroupId{2}}}};
  EXPECT_OK(ValidateAttempt(valid, {8 * kMiB}));
  EXPECT_EQ(ValidateChunkDescription(DescribeChunk(valid, {{}, BaseId{1}, 1})).value(), 3 * kMiB);
  std::vector<AttemptRecord> attempts(5, valid);
  attempts[0].base = MakeBase(1, 0, 8);
  attempts[1].base = MakeBase(1, 1, 9);
  attempts[2].objects[1].group = GroupId{1};
  attempts[3].objects[1].data_end = kMiB;
  attempts[4].state = AttemptState{3};
  for (const AttemptRecord& attempt : attempts)
    EXPECT_ERROR(ValidateAttempt(attempt, {8 * kMiB}), ErrorCode::kInvalidArgument);
}

// As on an object that the earlier records have been merged into, and as in catch-up, which sends the result.
TEST(EvictionTest, MergingGivesEachByteTheMaximumInAnyOrder) {
  std::mt19937_64 random(1);
  for (int run = 0; run < 3000; ++run) {
    std::vector<EvictionRecord> added;
    for (uint64_t id = 1; id <= 5; ++id) {
      const uint64_t begin = random() % 8 * kMiB;
      const uint64_t length = (1 + random() % 4) * kMiB;
      const uint64_t data_end = random() % 4 == 0 ? 0 : begin + 1 + random() % length;
      added.push_back({{begin, begin + length}, {Epoch{1}, random() % 6}, BaseId{id}, data_end});
      ASSERT_OK(ValidateEviction(added.back()));
    }
    std::vector<EvictionRecord> expected;
    for (const EvictionRecord& record : added) MergeEviction(expected, record);
    for (uint64_t offset = 0; offset < 12 * kMiB; offset += kMiB) {
      EvictionRecord maximum;
      for (const EvictionRecord& record : added) {
        if (offset < record.range.begin || offset >= record.range.end) continue;
        maximum = {{}, std::max(maximum.version, record.version), record.base, record.data_end};
      }
      const EvictionRecord* found = FindEviction(expected, offset);
      ASSERT_EQ(found != nullptr, maximum.base != BaseId{});
      if (found == nullptr) continue;
      ASSERT_EQ(std::pair(found->base, found->version), std::pair(maximum.base, maximum.version));
      const bool has_data_end = found->range.begin < maximum.data_end && maximum.data_end <= found->range.end;
      ASSERT_EQ(found->data_end, has_data_end ? maximum.data_end : 0);
    }
    std::ranges::shuffle(added, random);
    std::vector<EvictionRecord> records;
    std::vector<EvictionRecord> peer_records;
    for (size_t index = 0; index < added.size(); ++index) {
      if (index < 3) MergeEviction(records, added[index]);
      if (index > 1) MergeEviction(peer_records, added[index]);
    }
    for (const EvictionRecord& record : peer_records) MergeEviction(records, record);
    ASSERT_EQ(records, expected);
  }
}

}  // namespace
}  // namespace fairfs
