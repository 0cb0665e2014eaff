#include "client/extent_table.h"

#include <gtest/gtest.h>

namespace fairfs {
namespace {

constexpr uint32_t kLength = 64 * kKiB;
constexpr uint64_t kCount = 1024;
constexpr DiskId kFirstDisk{0};
constexpr DiskId kSecondDisk{1};

// Returns a table whose two logs hold the extents in reverse order of offset, `spacing` bytes apart.
ExtentTable BuildReversedTable(uint64_t spacing) {
  ExtentTable table;
  for (uint64_t index = 0; index < kCount; ++index) {
    for (const DiskId disk : {kFirstDisk, kSecondDisk})
      table.Insert({index * kLength, kLength, (kCount - index) * spacing}, disk, {});
  }
  return table;
}

TEST(ExtentTableTest, BatchFollowsTheLogAndLeavesBothReplicas) {
  ExtentTable table = BuildReversedTable(kLength);
  EXPECT_GT(table.ComputeDensity(), 0.99);
  const ByteRange required{32 * kMiB, 32 * kMiB + 1};
  const std::vector<ExtentTable::Entry> batch = table.TakeBatch(kFirstDisk, required, 2 * kMiB);
  ASSERT_EQ(batch.size(), 2 * kMiB / kLength);
  for (size_t index = 0; index < batch.size(); ++index)
    EXPECT_EQ(batch[index].offset, required.begin - index * kLength);
  EXPECT_EQ(table.FindUnrequested(kSecondDisk, {31 * kMiB, kGiB}), required.begin + kLength);
}

TEST(ExtentTableTest, BatchTakesAShortRemainder) {
  ExtentTable table = BuildReversedTable(kLength);
  EXPECT_EQ(
      table.TakeBatch(kFirstDisk, {2 * kMiB + 4 * kLength, 2 * kMiB + 5 * kLength}, 2 * kMiB).back().offset,
      0);
}

TEST(ExtentTableTest, BatchEndsAtASeek) {
  ExtentTable table = BuildReversedTable(2 * kMiB);
  EXPECT_LT(table.ComputeDensity(), 0.2);
  EXPECT_EQ(table.TakeBatch(kFirstDisk, {kMiB, 2 * kMiB}, 2 * kMiB).size(), 1);
}

TEST(ExtentTableTest, RetainsEntriesThatOverlapARange) {
  ExtentTable table = BuildReversedTable(kLength);
  table.RetainRanges({{kLength + 1, kLength + 2}, {kLength + 5, 3 * kLength}, {kMiB - 1, kMiB + 1}});
  EXPECT_EQ(table.size(), 4);
  EXPECT_EQ(table.FindUnrequested(kFirstDisk, {3 * kLength, kGiB}), kMiB - kLength);
}

}  // namespace
}  // namespace fairfs
