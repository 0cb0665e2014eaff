#include "replication/flash_shares.h"

#include <gtest/gtest.h>

namespace fairfs {
namespace {

constexpr uint64_t kCapacity = 1000 * kMiB;
constexpr JobId kHeavy{8};  // A job's weight is its id.
constexpr JobId kLight{2};

class FlashSharesTest : public testing::Test {
 protected:
  FlashSharesTest() {
    shares_.SetCallbacks([](JobId job) { return job.value; },
                         [this](const ObjectId& object) {
                           return object.segment == 0 ? stored_bytes_[JobId{object.file.value}] : 0;
                         },
                         [this] { ++spill_count_; });
    shares_.SetEnabled(true);
  }

  // In each step, each job that does not spill writes 1 MiB, and `freed_fraction` of all data is migrated.
  void Run(std::initializer_list<JobId> jobs, int step_count, double freed_fraction = 0) {
    for (int step = 0; step < step_count; ++step, now_ += 10ms) {
      double used_bytes = 0;
      for (const JobId job : jobs) {
        if (shares_.IsSpilling(job)) continue;
        shares_.RecordWrite(job, {.file = FileId{job.value}}, kMiB, now_);
        stored_bytes_[job] += kMiB;
      }
      for (auto& [job, bytes] : stored_bytes_) used_bytes += bytes *= 1 - freed_fraction;
      ASSERT_LT(used_bytes, kCapacity);
      shares_.Update({kCapacity, kCapacity - static_cast<uint64_t>(used_bytes)}, now_);
    }
  }

  FlashShares shares_;
  TimePoint now_;
  std::map<JobId, double> stored_bytes_;
  int spill_count_ = 0;
};

TEST_F(FlashSharesTest, LoneJobLeavesAReserveWhichANewcomerCannotUseUp) {
  Run({kLight}, 2000);
  EXPECT_NEAR(stored_bytes_[kLight] / kCapacity, 5.0 / 6, 0.01);
  EXPECT_EQ(spill_count_, 1);
  Run({kLight, kHeavy}, 2000);
  EXPECT_NEAR(stored_bytes_[kHeavy] / kCapacity, 0.8 / 6, 0.01);
}

TEST_F(FlashSharesTest, SpaceFollowsTheWeightsAsItIsFreed) {
  Run({kLight}, 2000);
  Run({kLight, kHeavy}, 20000, /*freed_fraction=*/0.0005);
  EXPECT_NEAR(stored_bytes_[kHeavy] / stored_bytes_[kLight], 4, 1);
}

TEST_F(FlashSharesTest, DeletedBytesDoNotCount) {
  Run({kHeavy}, 800);
  Run({}, 2000);
  for (int count = 0; count < 500; ++count) {
    Run({kLight}, 8);
    ASSERT_FALSE(shares_.IsNearShare(kLight, {kCapacity, 192 * kMiB}, /*free_fraction=*/0.45));
    stored_bytes_[kLight] = 0;
  }
}

TEST_F(FlashSharesTest, JobWithTooManyObjectsKeepsItsBytes) {
  constexpr uint64_t kObjectSize = 10 * kKiB;
  shares_.SetCallbacks([](JobId) { return 1; }, [](const ObjectId&) { return kObjectSize; }, [] {});
  uint64_t used_bytes = 0;
  for (FileId file; !shares_.IsSpilling(kLight) && used_bytes < kCapacity; ++file.value, now_ += 1ms) {
    shares_.RecordWrite(kLight, {.file = file}, kObjectSize, now_);
    used_bytes += kObjectSize;
    shares_.Update({kCapacity, kCapacity - used_bytes}, now_);
  }
  EXPECT_NEAR(1.0 * used_bytes / kCapacity, 5.0 / 6, 0.01);
}

TEST_F(FlashSharesTest, RefusalsEndWithASealOrAfterASecond) {
  Run({kLight}, 2000);
  const ObjectId sealed{.segment = 1};
  const ObjectId unmoved{.segment = 2};
  EXPECT_FALSE(shares_.ShouldRefuse(kHeavy, sealed, 0, now_));
  EXPECT_TRUE(shares_.ShouldRefuse(kLight, sealed, 0, now_));
  EXPECT_FALSE(shares_.ShouldRefuse(kLight, sealed, 1, now_));
  EXPECT_TRUE(shares_.ShouldRefuse(kLight, unmoved, 0, now_));
  EXPECT_TRUE(shares_.ShouldRefuse(kLight, unmoved, 0, now_ + 900ms));
  EXPECT_FALSE(shares_.ShouldRefuse(kLight, unmoved, 0, now_ + 1s));
  shares_.SetEnabled(false);
  EXPECT_FALSE(shares_.IsSpilling(kLight));
}

}  // namespace
}  // namespace fairfs
