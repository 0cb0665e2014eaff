#include "common/buffer.h"

#include <algorithm>
#include <random>
#include <thread>

#include "common/test_support.h"

namespace fairfs {
namespace {

TEST(BufferTest, LiveBuffersOfAnySizeAreAlignedAndDisjointAcrossThreads) {
  std::vector<std::vector<Buffer>> buffers(4, std::vector<Buffer>(16));
  const auto replace_buffers = [&](size_t index, uint64_t seed) {
    std::mt19937_64 random(seed);
    for (int step = 0; step < 100; ++step) {
      const size_t slot = random() % buffers[index].size();
      Buffer& buffer = buffers[index][slot];
      const auto fill = static_cast<char>(16 * index + slot);
      EXPECT_EQ(buffer.view().find_first_not_of(fill), std::string_view::npos);
      buffer = Buffer::Allocate(Buffer::kAlignment + random() % (uint64_t{1} << random() % 23));
      EXPECT_EQ(reinterpret_cast<uintptr_t>(buffer.data()) % Buffer::kAlignment, 0);
      std::fill_n(buffer.data(), buffer.size(), fill);
    }
  };
  // The second set of threads releases the buffers that the first set allocated.
  for (uint64_t round = 0; round < 2; ++round) {
    std::vector<std::jthread> threads(buffers.size());
    for (size_t index = 0; index < threads.size(); ++index) {
      threads[index] = std::jthread(replace_buffers, index, 10 * round + index);
    }
  }
}

TEST(BufferTest, GrowthThatStartsPrefaultingKeepsBuffersIntact) {
  std::vector<Buffer> buffers(100);
  for (size_t index = 0; index < buffers.size(); ++index) {
    buffers[index] = Buffer::Allocate(kMiB);
    std::fill_n(buffers[index].data(), kMiB, static_cast<char>(index + 1));
  }
  for (size_t index = 0; index < buffers.size(); ++index)
    EXPECT_EQ(buffers[index].view().find_first_not_of(static_cast<char>(index + 1)), std::string_view::npos);
}

TEST(BufferTest, SliceSurvivesReleaseOfMoreThanPoolHolds) {
  Buffer::ReserveMemory(40 * kMiB, 40 * kMiB);  // The pool must not pass its blocks to free.
  const Buffer slice = Buffer::CopyFrom(std::string(16 * kMiB, 'a')).Slice(5, 3);
  for (size_t size : {16 * kMiB, 16 * kMiB + 1}) {
    std::vector<Buffer> buffers(40);
    for (Buffer& buffer : buffers) (buffer = Buffer::Allocate(size)).data()[5] = 'b';
  }
  EXPECT_EQ(slice.view(), "aaa");
}

}  // namespace
}  // namespace fairfs
