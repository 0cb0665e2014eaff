#include "disk/sparse_device.h"
#include "protocol/extent_messages.h"
#include "storage_server/engine_fixture.h"
#include "store/chunk_harness.h"
#include "store/chunk_index.h"

namespace fairfs {
namespace {

constexpr uint64_t kCacheBytes = 32 * kMiB;  // Announced cells may take twice this.
constexpr uint64_t kCellSize = 16 * kMiB;
constexpr JobId kJob = MakeJobId("restart");
constexpr DiskModel kNearlineDisk{210 * kMiB, 8ms, 8330us, 8330us};

class ChunkReadAheadTest : public testing::Test {
 protected:
  // Stores chunks of one cell, numbered from 1, in an order that makes consecutive ones distant.
  void WriteChunks(uint64_t count) {
    const Buffer piece = Buffer::CopyFrom(std::string(kMaxPieceLength, '\0'));
    const std::vector<uint32_t> checksums = ComputeBlockChecksums(piece.view());
    for (uint64_t number = count; number > 0; --number) {
      const auto writer = GetChunks().CreateChunk(DescribeTestChunk(number, kCellSize), kJob, 0).value();
      for (uint64_t offset = 0; offset < kCellSize; offset += piece.size())
        writer->WritePiece(offset, piece, checksums, [](const Result<void>&) {});
      ASSERT_OK(WaitForResult<void>(executor_, [&](auto done) { writer->Seal(std::move(done)); }));
    }
    executor_.RunFor(5s);
    start_counters_ = fixture_.engine().GetDiskCounters();
  }

  ChunkStore& GetChunks() { return fixture_.engine().GetStore().GetChunks(); }
  static ChunkId GetId(uint64_t number) { return DescribeTestChunk(number, kCellSize).id; }
  uint64_t CountSeeks() {
    return fixture_.engine().GetDiskCounters().seek_count - start_counters_.seek_count;
  }
  uint64_t CountReadBytes() {
    return fixture_.engine().GetDiskCounters().device_read_bytes - start_counters_.device_read_bytes;
  }

  void Announce(uint64_t number, Duration lead_time = 0s, bool is_withdrawn = false) {
    fixture_.engine().AddChunkHint(kJob, {store::GetChunkObject(GetId(number)),
                                          {store::kChunkDataOffset, store::kChunkDataOffset + kCellSize},
                                          executor_.GetTime() + lead_time,
                                          is_withdrawn});
  }

  // Reads the rest of a chunk, one request at a time, and then counts it.
  void ReadCell(uint64_t number, uint64_t offset = 0) {
    if (offset == kCellSize) return void(++completed_count_);
    GetChunks().PlanChunkRead(GetId(number), offset, kMiB, [=, this](Result<ReadPlan> plan) {
      fixture_.engine().SubmitRead(
          {kJob}, std::move(plan.value()), kNoReadAhead,
          [=, this, start_time = executor_.GetTime()](const Result<ServedRead>& read) {
            EXPECT_OK(read);
            max_latency_ = std::max(max_latency_, executor_.GetTime() - start_time);
            executor_.ScheduleAfter(500us, [=, this] { ReadCell(number, offset + kMiB); });
          });
    });
  }

  ManualExecutor executor_;
  EngineFixture fixture_{executor_,
                         std::make_shared<SparseDevice>(executor_, 64 * kGiB),
                         kNearlineDisk,
                         {.cache_bytes = kCacheBytes}};
  DiskCounters start_counters_;
  uint64_t completed_count_ = 0;
  Duration max_latency_{};
};

TEST_F(ChunkReadAheadTest, BlockingReadersOfMoreCellsThanFitInMemoryCostOneSeekEach) {
  WriteChunks(7);
  for (uint64_t number = 1; number <= 7; ++number) {
    Announce(number);
    ReadCell(number);
  }
  ASSERT_TRUE(executor_.RunUntil([&] { return completed_count_ == 7; }));
  EXPECT_LE(CountSeeks(), 7);
  EXPECT_EQ(CountReadBytes(), 7 * kCellSize);
}

TEST_F(ChunkReadAheadTest, RunsShortenSoThatManyReadersWaitLessThanTwoSeconds) {
  WriteChunks(40);
  for (uint64_t number = 1; number <= 40; ++number) {
    Announce(number);
    ReadCell(number);
  }
  ASSERT_TRUE(executor_.RunUntil([&] { return completed_count_ == 40; }));
  EXPECT_LT(max_latency_, 1500ms);
}

TEST_F(ChunkReadAheadTest, AnnouncedCellsAreReadInOrderOfNeedAndWithinTheCache) {
  WriteChunks(8);
  for (uint64_t number = 8; number > 0; --number) Announce(number, number * 100ms);
  executor_.RunFor(600ms);
  EXPECT_GE(CountReadBytes(), 3 * kCellSize);
  EXPECT_LE(fixture_.engine().GetDiskCounters().cached_bytes, 2 * kCacheBytes);
  ReadCell(1);
  ASSERT_TRUE(executor_.RunUntil([&] { return completed_count_ == 1; }));
  EXPECT_LT(max_latency_, 1ms);
}

TEST_F(ChunkReadAheadTest, UnreadAndWithdrawnCellsReleaseTheirMemory) {
  WriteChunks(2);
  Announce(1);
  Announce(2, 1s);
  Announce(2, 1s, /*is_withdrawn=*/true);
  executor_.RunFor(5s);
  EXPECT_EQ(CountReadBytes(), kCellSize);
  EXPECT_EQ(fixture_.engine().GetDiskCounters().unused_prefetched_bytes, kCellSize);
  EXPECT_EQ(fixture_.engine().GetDiskCounters().cached_bytes, 0);
}

}  // namespace
}  // namespace fairfs
