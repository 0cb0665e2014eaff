#include "migration/range_planner.h"

#include <gmock/gmock.h>

#include <random>

#include "protocol/migration.h"

namespace fairfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum Thoroughness;

constexpr ByteRange kSegment{kGiB, 2 * kGiB};

ByteRange MakeRange(uint64_t begin_mib, uint64_t end_mib) {
  return {kSegment.begin + begin_mib * kMiB, kSegment.begin + end_mib * kMiB};
}

BaseRecord MakeBase(uint64_t id, ByteRange range) {
  return {
      .id = BaseId{id}, .range = range, .end = range.end, .data_ranges = {range}, .retired_end = range.end};
}

std::vector<ByteRange> Choose(const SegmentBases& bases, const std::vector<ByteRange>& stored,
                              Thoroughness thoroughness, CodeTableId table = {}) {
  return ChooseBaseRanges({kSegment, bases, stored, table, thoroughness});
}

TEST(RangePlannerTest, PartlyWrittenSegmentNeedsMoreThoroughness) {
  const std::vector stored{MakeRange(0, 200), MakeRange(300, 301)};
  EXPECT_THAT(Choose({}, {kSegment}, kFilledGaps), ElementsAre(kSegment));
  EXPECT_THAT(Choose({}, stored, kFilledGaps), IsEmpty());
  EXPECT_THAT(Choose({}, stored, kDenseRuns), ElementsAre(MakeRange(0, 200)));
  EXPECT_THAT(Choose({}, stored, kNewData), ElementsAre(MakeRange(0, 301)));
}

TEST(RangePlannerTest, BaseOfAFileWithoutWritersCoversItsHoles) {
  const SegmentBases bases{.bases = {MakeBase(1, MakeRange(4, 5))}};
  const std::vector stored{MakeRange(1, 2), MakeRange(7, 8)};
  EXPECT_THAT(ChooseBaseRanges({kSegment, bases, stored, {}, kNewData, MakeRange(0, 9).end + 1}),
              ElementsAre(MakeRange(0, 4), MakeRange(5, 10)));
}

TEST(RangePlannerTest, BaseIsReplacedOnceAQuarterIsOverwritten) {
  const SegmentBases bases{.bases = {MakeBase(1, MakeRange(0, 100))}};
  EXPECT_THAT(Choose(bases, {MakeRange(0, 24)}, kNewData), IsEmpty());
  EXPECT_THAT(Choose(bases, {MakeRange(0, 25)}, kNewData), ElementsAre(MakeRange(0, 100)));
  EXPECT_THAT(Choose(bases, {MakeRange(0, 1)}, kAllData), ElementsAre(MakeRange(0, 100)));
}

TEST(RangePlannerTest, OnlyACommandAppliesAnotherCode) {
  const SegmentBases bases{.bases = {MakeBase(1, MakeRange(0, 100))}};
  EXPECT_THAT(Choose(bases, {}, kAllBases), IsEmpty());
  EXPECT_THAT(Choose(bases, {}, kAllData, CodeTableId{1}), IsEmpty());
  EXPECT_THAT(Choose(bases, {}, kAllBases, CodeTableId{1}), ElementsAre(MakeRange(0, 100)));
}

TEST(RangePlannerTest, CommandExtendsTheLastBaseOverLaterHoles) {
  const SegmentBases bases{.bases = {MakeBase(1, MakeRange(0, 4))}};
  const uint64_t size = MakeRange(0, 9).end;
  EXPECT_THAT(ChooseBaseRanges({kSegment, bases, {}, {}, kAllData, size}), IsEmpty());
  EXPECT_THAT(ChooseBaseRanges({kSegment, bases, {}, {}, kAllBases, MakeRange(0, 4).end}), IsEmpty());
  EXPECT_THAT(ChooseBaseRanges({kSegment, bases, {}, {}, kAllBases, size}), ElementsAre(MakeRange(0, 9)));
  EXPECT_THAT(ChooseBaseRanges({kSegment, bases, {}, {}, kAllBases, 3 * kGiB}), ElementsAre(kSegment));
  const std::vector stored{MakeRange(1, 2), MakeRange(6, 7)};
  EXPECT_THAT(ChooseBaseRanges({kSegment, bases, stored, {}, kAllBases, size}),
              ElementsAre(MakeRange(0, 4), MakeRange(4, 9)));
}

TEST(RangePlannerTest, RandomWritesAreAlwaysCoveredByFewBasesThatCommit) {
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed)
  SegmentBases bases;
  uint64_t last_id = 0;
  for (int round = 0; round < 2000; ++round) {
    const uint64_t begin = kSegment.begin + random() % (kGiB - 2 * kMiB);
    const std::vector<ByteRange> stored{{begin, begin + 1 + random() % (2 * kMiB)}};
    uint64_t covered_bytes = 0;
    for (const ByteRange& range : Choose(bases, stored, kAllData)) {
      ASSERT_TRUE(ValidateBaseRange(BaseId{1}, range));
      ASSERT_TRUE(CommitBase(bases, MakeBase(++last_id, range)));
      covered_bytes += CountBytes(ClipRanges(stored, range));
    }
    ASSERT_EQ(covered_bytes, CountBytes(stored));
    ASSERT_LT(bases.bases.size(), kMaxSegmentBaseCount / 2);
  }
}

}  // namespace
}  // namespace fairfs
