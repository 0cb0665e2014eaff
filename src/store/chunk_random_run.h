// The common part of the seeded tests of the chunk store.
#pragma once

#include <random>

#include "store/chunk_harness.h"

namespace fairfs {

// A store with random options, and a count of the operations in progress.
class ChunkRandomRun {
 protected:
  ChunkRandomRun(uint64_t seed, uint64_t disk_size, std::initializer_list<uint64_t> zone_sizes)
      : random_(seed), harness_(disk_size, {}, seed) {
    harness_.options = {.index_cache_bytes = Choose({1, 20'000, 1'000'000}),
                        .zone_size = Choose(zone_sizes),
                        .checkpoint_interval_bytes = Choose({0, 64 * kKiB})};
    harness_.max_latency = Duration(Choose({0, 3'000'000}));
  }

  uint64_t Draw(uint64_t limit) { return random_() % limit; }
  uint64_t Choose(std::initializer_list<uint64_t> values) { return values.begin()[Draw(values.size())]; }

  Callback<void> ExpectSuccess(Task on_success = [] {}) {
    ++pending_count_;
    return [this, on_success = std::move(on_success)](const Result<void>& result) mutable {
      EXPECT_OK(result);
      --pending_count_;
      on_success();
    };
  }

  std::mt19937_64 random_;
  ChunkHarness harness_;
  uint64_t pending_count_ = 0;
  uint64_t last_number_ = 0;
};

// GoogleTest's --gtest_shuffle with --gtest_repeat or --gtest_random_seed selects further seeds.
template <typename RandomRun>
void RunSeeds(uint64_t seed_count, int step_count) {
  const uint64_t first_seed =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * 100 : 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomRun(seed).Run(step_count);
  }
}

}  // namespace fairfs
