#include "bench/file_contents.h"
#include "bench/overwrite_history.h"
#include "common/test_support.h"

namespace fairfs {
namespace {

constexpr uint64_t kInode = 7;

std::string BuildContents(uint32_t version, uint64_t offset, size_t length) {
  std::string data(length, 0);
  GenerateContents({kInode, version}, offset, data);
  return data;
}

TEST(FileContentsTest, DoesNotDependOnRequestBoundaries) {
  EXPECT_EQ(BuildContents(0, 5, 47008) + BuildContents(0, 47013, 3), BuildContents(0, 0, 47016).substr(5));
}

TEST(FileContentsTest, DetectsMisplacedStaleAndDamagedData) {
  std::string data = BuildContents(1, 4100, 20'000);
  EXPECT_TRUE(MatchesContents({kInode, 1}, 4100, data));
  EXPECT_FALSE(MatchesContents({kInode + 1, 1}, 4100, data));
  EXPECT_FALSE(MatchesContents({kInode, 2}, 4100, data));
  EXPECT_FALSE(MatchesContents({kInode, 1}, 4100 + 4096, data));
  data.back() ^= 1;
  EXPECT_FALSE(MatchesContents({kInode, 1}, 4100, data));
}

class OverwriteHistoryTest : public testing::Test {
 protected:
  bool IsReadable(const std::string& data) {
    return history_.VerifyRead(kInode, 0, data, history_.BeginRead(0));
  }
  bool IsReadable(uint32_t version) { return IsReadable(BuildContents(version, 0, 4096)); }

  OverwriteHistory history_;
};

TEST_F(OverwriteHistoryTest, AcknowledgementMakesEarlierVersionStale) {
  const uint32_t version = history_.BeginWrite(0);
  EXPECT_TRUE(IsReadable(0) && IsReadable(version));
  history_.AcknowledgeWrite(0, version);
  EXPECT_FALSE(IsReadable(0));
  EXPECT_TRUE(IsReadable(version));
  EXPECT_FALSE(IsReadable(version + 1));
}

TEST_F(OverwriteHistoryTest, ConcurrentWritesMayApplyInEitherOrder) {
  const uint32_t first = history_.BeginWrite(0);
  const uint32_t second = history_.BeginWrite(0);
  history_.AcknowledgeWrite(0, first);
  history_.AcknowledgeWrite(0, second);
  EXPECT_TRUE(IsReadable(first) && IsReadable(second));
  history_.AcknowledgeWrite(0, history_.BeginWrite(0));
  EXPECT_FALSE(IsReadable(first) || IsReadable(second));
}

TEST_F(OverwriteHistoryTest, SlowReadMayReturnAnyVersionSinceItsStart) {
  const OverwriteHistory::ReadSnapshot snapshot = history_.BeginRead(0);
  for (int count = 0; count < 2; ++count) history_.AcknowledgeWrite(0, history_.BeginWrite(0));
  for (uint32_t version = 0; version < 3; ++version) {
    EXPECT_TRUE(history_.VerifyRead(kInode, 0, BuildContents(version, 0, 100), snapshot));
  }
}

TEST_F(OverwriteHistoryTest, VersionsMayChangeOnlyAtStripeUnitBoundaries) {
  const uint32_t version = history_.BeginWrite(0);
  EXPECT_TRUE(IsReadable(BuildContents(0, 0, 64 * kKiB) + BuildContents(version, 64 * kKiB, 4096)));
  EXPECT_FALSE(IsReadable(BuildContents(0, 0, 4096) + BuildContents(version, 4096, 4096)));
}

}  // namespace
}  // namespace fairfs
