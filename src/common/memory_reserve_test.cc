#include "common/memory_reserve.h"

#include <set>
#include <thread>

#include "common/test_support.h"

namespace fairfs {
namespace {

TEST(MemoryReserveTest, GrowsPastInitialSizeAndStopsAtMaximum) {
  MemoryReserve reserve(/*initial_bytes=*/2 * kMiB, /*max_bytes=*/8 * kMiB);
  EXPECT_EQ(reserve.Allocate(4 * kMiB), nullptr);
  std::set<char*> blocks;
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (blocks.size() < 8 && std::chrono::steady_clock::now() < deadline) {
    if (char* block = reserve.Allocate(kMiB)) blocks.insert(block);
    std::this_thread::yield();
  }
  ASSERT_EQ(blocks.size(), 8);
  EXPECT_EQ(reserve.Allocate(kMiB), nullptr);
  EXPECT_TRUE(reserve.Contains(*blocks.begin()));
  EXPECT_TRUE(reserve.Contains(*blocks.rbegin() + kMiB - 1));
  EXPECT_FALSE(reserve.Contains(*blocks.rbegin() + kMiB));
}

}  // namespace
}  // namespace fairfs
