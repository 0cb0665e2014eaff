#include "fuse/read_predictor.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "common/units.h"

namespace fairfs {
namespace {

constexpr uint64_t kBlockSize = 64 * kKiB;

struct Outcome {
  size_t miss_count = 0;  // The reads that needed a block that was neither predicted nor read before.
  size_t unused_block_count = 0;
  size_t used_block_count = 0;
};

Outcome ReplayReads(const std::vector<ByteRange>& reads) {
  ReadPredictor predictor(kBlockSize);
  std::set<uint64_t> known_blocks;
  std::set<uint64_t> used_blocks;
  const auto add_blocks = [](ByteRange range, std::set<uint64_t>& blocks) {
    const size_t old_size = blocks.size();
    for (uint64_t block = range.begin / kBlockSize; block * kBlockSize < range.end; ++block)
      blocks.insert(block);
    return blocks.size() != old_size;
  };
  Outcome outcome;
  for (const ByteRange& read : reads) {
    predictor.RecordRead(read.begin, read.end - read.begin, TimePoint());
    outcome.miss_count += add_blocks(read, known_blocks) ? 1 : 0;
    add_blocks(read, used_blocks);
    for (const ByteRange& range : predictor.TakePredictions(8 * kMiB)) add_blocks(range, known_blocks);
  }
  return {outcome.miss_count, known_blocks.size() - used_blocks.size(), used_blocks.size()};
}

TEST(ReadPredictorTest, PredictsConsecutiveReadsOfAnyLengths) {
  std::minstd_rand random(1);
  std::vector<ByteRange> reads{{kGiB, kGiB + 200'000}};
  while (reads.size() < 1000)
    reads.push_back({reads.back().end, reads.back().end + 100'000 + random() % 100'000});
  const Outcome outcome = ReplayReads(reads);
  EXPECT_LE(outcome.miss_count, 4);
  EXPECT_LE(outcome.unused_block_count, 8 * kMiB / kBlockSize);
}

TEST(ReadPredictorTest, PredictsInterleavedPiecesWithoutTheGaps) {
  std::vector<ByteRange> reads;
  reads.reserve(1000);
  for (uint64_t index = 0; index < 1000; ++index)
    reads.push_back({index * 32 * 47'008, (index * 32 + 1) * 47'008});
  const Outcome outcome = ReplayReads(reads);
  EXPECT_EQ(outcome.miss_count, 3);
  EXPECT_LE(outcome.unused_block_count, outcome.used_block_count / 10);
}

TEST(ReadPredictorTest, PredictsTheRowsAndPlanesOfABlock) {
  std::vector<ByteRange> reads;
  for (uint64_t plane = 0; plane < 100; ++plane) {
    for (uint64_t row = 96; row < 192; ++row) {
      const uint64_t offset = (plane * 384 + row) * 24 * kKiB + 8 * kKiB;
      reads.push_back({offset, offset + 8 * kKiB});
    }
  }
  const Outcome outcome = ReplayReads(reads);
  EXPECT_LE(outcome.miss_count, 5);
  EXPECT_LE(outcome.unused_block_count, outcome.used_block_count / 10);
}

// An MPI-IO aggregator reads the blocks of two ranks, and merges the rows that touch.
TEST(ReadPredictorTest, PredictsTwoBlocksWithAMergedRow) {
  std::vector<ByteRange> reads;
  for (uint64_t plane = 0; plane < 100; ++plane) {
    for (uint64_t row = 0; row < 192; ++row) {
      const uint64_t offset = (plane * 384 + row) * 24 * kKiB + (row < 96 ? 16 * kKiB : 0);
      if (row != 96) reads.push_back({offset});
      reads.back().end = offset + 8 * kKiB;
    }
  }
  const Outcome outcome = ReplayReads(reads);
  EXPECT_LE(outcome.miss_count, 12);
  EXPECT_LE(outcome.unused_block_count, outcome.used_block_count / 10);
}

TEST(ReadPredictorTest, PredictsAlternatingReadsOfTwoArrays) {
  std::vector<ByteRange> reads;
  for (uint64_t offset = 0; offset < 100 * kMiB; offset += 100'000) {
    reads.push_back({offset, offset + 100'000});
    reads.push_back({kGiB + offset, kGiB + offset + 100'000});
  }
  EXPECT_LE(ReplayReads(reads).miss_count, 12);
}

// Records 200 reads of 1 MiB, one in each `interval`. Returns the largest number of predicted, unread bytes.
uint64_t MeasureMaxLeadBytes(uint64_t stride, Duration interval, uint64_t max_bytes) {
  ReadPredictor predictor(kBlockSize);
  TimePoint now;
  uint64_t max_lead_bytes = 0;
  for (uint64_t offset = 0; offset < 200 * stride; offset += stride) {
    now += interval;
    predictor.RecordRead(offset, kMiB, now);
    for (const ByteRange& range : predictor.TakePredictions(max_bytes))
      max_lead_bytes = std::max(max_lead_bytes, (range.end - offset - kMiB) * kMiB / stride);
  }
  return max_lead_bytes;
}

TEST(ReadPredictorTest, LimitsTheWindowByTheReadRate) {
  constexpr uint64_t kMaxBytes = 32 * kMiB;
  for (const uint64_t stride : {kMiB, 2 * kMiB}) {
    SCOPED_TRACE(stride);
    EXPECT_LT(MeasureMaxLeadBytes(stride, 1s, kMaxBytes), kMiB / 2);
    EXPECT_LE(MeasureMaxLeadBytes(stride, 100ms, kMaxBytes), 5 * kMiB);
    EXPECT_GE(MeasureMaxLeadBytes(stride, 100ms, kMaxBytes), 4 * kMiB);
    EXPECT_GE(MeasureMaxLeadBytes(stride, 1ms, kMaxBytes), 30 * kMiB);
    EXPECT_LE(MeasureMaxLeadBytes(stride, 1ms, kMaxBytes), kMaxBytes);
  }
}

TEST(ReadPredictorTest, PollingIsNotRegular) {
  ReadPredictor predictor(kBlockSize);
  for (uint64_t index = 0; index < 100; ++index) {
    predictor.RecordRead(index < 50 ? kMiB : kMiB + index % 2 * kMiB, 100, TimePoint());
    EXPECT_FALSE(predictor.IsRegular()) << index;
  }
}

TEST(ReadPredictorTest, PredictsNothingForRandomReads) {
  std::minstd_rand random(1);
  std::vector<ByteRange> reads;
  for (int index = 0; index < 1000; ++index) {
    const uint64_t offset = random() % kMiB * 4 * kKiB;
    reads.push_back({offset, offset + 4 * kKiB});
  }
  EXPECT_EQ(ReplayReads(reads).unused_block_count, 0);
}

}  // namespace
}  // namespace fairfs
