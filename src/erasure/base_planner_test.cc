#include "erasure/base_planner.h"

#include <random>
#include <set>

#include "common/codec.h"
#include "common/test_support.h"
#include "erasure/test_pools.h"

namespace fairfs {
namespace {

bool AcceptDisk(DiskId /*disk*/) { return true; }

BaseRequest MakeDenseRequest(uint64_t begin, uint64_t length) {
  return {BaseId{1}, FileId{5}, {begin, AlignUp(begin + length, kMiB)}, {{begin, begin + length}}};
}

class BasePlannerTest : public testing::Test {
 protected:
  const CodeSetTable table_ = BuildTestTable({8, 2}, MakeTestPool(64, 24));
};

TEST_F(BasePlannerTest, ConsecutiveSegmentsContinueAlongTheRing) {
  const BaseRecord first = PlanBase(table_, MakeDenseRequest(kMiB, 64 * kGiB - kMiB), AcceptDisk).value();
  const BaseRecord second = PlanBase(table_, MakeDenseRequest(64 * kGiB, 64 * kGiB), AcceptDisk).value();
  EXPECT_EQ(first.cell_size, 16 * kMiB);
  EXPECT_EQ(first.sets.set_count, 128);
  EXPECT_EQ(second.sets.first_set, (first.sets.first_set + 128) % table_.sets.size());
}

TEST_F(BasePlannerTest, ParityOverheadIsNearlyThatOfTheCodeFromEightMebibytes) {
  std::mt19937_64 random(1);
  for (int run = 0; run < 2000; ++run) {
    const uint64_t length = 1 + random() % (kMiB << random() % 17);
    uint64_t stored_bytes = 0;
    for (const ChunkSize& chunk :
         BaseMap(PlanBase(table_, MakeDenseRequest(0, length), AcceptDisk).value()).ListChunks()) {
      ASSERT_LE(chunk.length, 64 * kMiB);
      stored_bytes += chunk.length;
    }
    ASSERT_LE(stored_bytes, length < 8 * kMiB ? length + 2 * std::min(length, kMiB) : length * 1.28)
        << length;
  }
}

TEST_F(BasePlannerTest, TableWithoutSetsIsUnavailable) {
  CodeSetTable table = table_;
  table.sets.clear();
  EXPECT_ERROR(PlanBase(table, MakeDenseRequest(0, kMiB), AcceptDisk), ErrorCode::kUnavailable);
}

TEST_F(BasePlannerTest, SkipsSetsWithUnusableDisks) {
  const auto is_usable = [](DiskId disk) { return disk.value >= 48; };
  for (uint64_t index = 0; index < 100; ++index) {
    const BaseRecord base =
        PlanBase(table_, MakeDenseRequest(index * 64 * kGiB, 64 * kGiB), is_usable).value();
    ASSERT_EQ(base.sets.set_count, 128);
    ASSERT_LE(Encode(base).size(), 400);
    for (const ChunkSize& chunk : BaseMap(base).ListChunks())
      ASSERT_TRUE(is_usable(FindChunkMember(table_, chunk.id)->disk));
  }
  EXPECT_ERROR(PlanBase(table_, MakeDenseRequest(0, 1), [](DiskId disk) { return disk.value < 9 * 24; }),
               ErrorCode::kUnavailable);
  EXPECT_ERROR(PlanBase(table_, MakeDenseRequest(0, 64 * kTiB), AcceptDisk), ErrorCode::kLimitExceeded);
}

TEST_F(BasePlannerTest, StoresHolesOnlyIfThereAreTooMany) {
  BaseRequest request{BaseId{1}, FileId{5}, {0, 64 * kGiB}};
  EXPECT_EQ(PlanBase(table_, request, AcceptDisk).value().sets.set_count, 0);
  for (uint64_t index = 1; index <= kMaxDataRangeCount; ++index)
    request.data_ranges.push_back({index * kMiB, index * kMiB + 100});
  BaseRecord base = PlanBase(table_, request, AcceptDisk).value();
  EXPECT_TRUE(base.has_exact_holes);
  EXPECT_EQ(BaseMap(base).ListChunks().front().length, 100 * kMaxDataRangeCount);
  request.data_ranges.push_back({kMiB - 20, kMiB - 10});
  base = PlanBase(table_, request, AcceptDisk).value();
  EXPECT_FALSE(base.has_exact_holes);
  EXPECT_EQ(BaseMap(base).ListChunks().front().length, 100 * kMaxDataRangeCount + 20);
  // The base that replaces this one has few enough ranges, but still stores the zeros.
  const BaseRequest next_request{BaseId{2}, request.file, base.range, base.data_ranges, base.has_exact_holes};
  EXPECT_FALSE(PlanBase(table_, next_request, AcceptDisk).value().has_exact_holes);
  request.data_ranges = {{0, 65 * kGiB}};
  EXPECT_ERROR(PlanBase(table_, request, AcceptDisk), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace fairfs
