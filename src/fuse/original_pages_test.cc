#include "fuse/original_pages.h"

#include <gtest/gtest.h>

namespace fairfs {
namespace {

constexpr uint64_t kPageSize = 4096;
constexpr uint64_t kPageCount = 5000;

TimePoint MakeTime(uint64_t second_count) { return TimePoint(std::chrono::seconds(second_count)); }
ByteRange GetPageRange(uint64_t index) { return {index * kPageSize, (index + 1) * kPageSize}; }

class OriginalPagesTest : public testing::Test {
 protected:
  // The page with index N is written back at second N.
  OriginalPagesTest() {
    pages.RecordRead(0, "", kPageCount * kPageSize);
    for (uint64_t index = 0; index < kPageCount; ++index)
      pages.RecordWriteBackTime(GetPageRange(index), MakeTime(index));
  }

  OriginalPages pages{kPageSize};
};

TEST_F(OriginalPagesTest, NoNumberOfWriteBacksCountsAsADrop) {
  EXPECT_FALSE(pages.MayHaveDroppedPages(TimePoint::min(), {0, UINT64_MAX}));
  const std::vector<ByteRange> expected = {{7 * kPageSize, 9 * kPageSize + 1}};
  EXPECT_EQ(pages.ListWriteBacksSince(MakeTime(7), {0, 9 * kPageSize + 1}), expected);
}

TEST_F(OriginalPagesTest, ForgottenOrReadPageIsDroppedSinceItsWriteBack) {
  pages.Forget(GetPageRange(3));
  pages.RecordRead(5 * kPageSize, "new", kPageSize);
  for (const uint64_t index : {3, 5}) {
    EXPECT_TRUE(pages.MayHaveDroppedPages(MakeTime(index), GetPageRange(index)));
    EXPECT_FALSE(pages.MayHaveDroppedPages(MakeTime(index + 1), GetPageRange(index)));
  }
  EXPECT_FALSE(pages.MayHaveDroppedPages(TimePoint::min(), GetPageRange(4)));
}

TEST_F(OriginalPagesTest, DiscardedRecordOfADropStillCounts) {
  for (uint64_t index = kPageCount; index-- > 0;) pages.Forget(GetPageRange(index));
  EXPECT_TRUE(pages.MayHaveDroppedPages(MakeTime(kPageCount - 1), GetPageRange(kPageCount - 1)));
  EXPECT_FALSE(pages.MayHaveDroppedPages(MakeTime(kPageCount), {0, UINT64_MAX}));
}

}  // namespace
}  // namespace fairfs
