#include "replication/streaming_replica.h"

#include <algorithm>
#include <array>
#include <random>

#include "common/test_support.h"

namespace fairfs {
namespace {

TEST(ReplicaRunClockTest, DiskStreamsTheSameLogRangesForAllItsGroups) {
  constexpr size_t kDiskCount = 16;
  constexpr uint64_t kWriteSize = 64 * kKiB;
  constexpr uint64_t kWriteCount = kDiskCount / 2 * kGiB / kWriteSize;
  std::array<ReplicaRunClock, kDiskCount> clocks;
  std::array<std::vector<bool>, kDiskCount> logs;  // For each write, whether this disk streams it.
  std::mt19937_64 random(1);
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    const size_t primary = random() % kDiskCount;
    const size_t secondary = (primary + random() % kDiskCount * 2 + 1) % kDiskCount;
    const uint64_t sequence = clocks[primary].sequence();
    const uint64_t previous_sequence = clocks[secondary].sequence();
    clocks[primary].RecordPrimaryWrite(kWriteSize);
    clocks[secondary].RecordReplicaWrite(sequence, kWriteSize);
    ASSERT_GE(clocks[secondary].sequence(), previous_sequence);
    logs[primary].push_back(ComputeStreamingReplica(sequence) == 0);
    logs[secondary].push_back(ComputeStreamingReplica(sequence) == 1);
  }
  for (const std::vector<bool>& log : logs) {
    size_t change_count = 0;
    for (size_t index = 1; index < log.size(); ++index) change_count += log[index] != log[index - 1] ? 1 : 0;
    // Independent sequences for each group would change at every other write.
    EXPECT_LT(change_count, log.size() / 10);
    EXPECT_NEAR(static_cast<double>(std::ranges::count(log, true)) / static_cast<double>(log.size()), 0.5,
                0.05);
  }
}

}  // namespace
}  // namespace fairfs
