#include "replication/extent_diff.h"

#include <gtest/gtest.h>

#include <random>

namespace fairfs {
namespace {

constexpr uint64_t kRangeLength = 64;

std::vector<Extent> GenerateExtents(std::mt19937& random) {
  std::vector<Extent> extents;
  for (uint64_t offset = random() % 8; offset + 8 < kRangeLength;
       offset = extents.back().end() + random() % 3) {
    extents.push_back({offset, 1 + random() % 8, {Epoch{1}, 1 + random() % 4}});
  }
  return extents;
}

std::vector<uint64_t> ExpandSequences(const std::vector<Extent>& extents) {
  std::vector<uint64_t> sequences(kRangeLength);
  for (const Extent& extent : extents)
    std::fill_n(sequences.begin() + extent.offset, extent.length, extent.version.sequence);
  return sequences;
}

TEST(ExtentDiffTest, AgreesWithByteComparison) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 1000; ++trial) {
    const std::vector<Extent> left = GenerateExtents(random);
    const std::vector<Extent> right = GenerateExtents(random);
    std::vector<uint64_t> expected = ExpandSequences(left);
    const std::vector<uint64_t> other = ExpandSequences(right);
    for (size_t offset = 0; offset < kRangeLength; ++offset) {
      if (expected[offset] <= other[offset]) expected[offset] = 0;
    }
    ASSERT_EQ(ExpandSequences(FindNewerExtents(left, right)), expected);
  }
}

}  // namespace
}  // namespace fairfs
