#include "storage_server/device_pipeline.h"

#include <gtest/gtest.h>

#include "fakes/manual_executor.h"

namespace fairfs {
namespace {

constexpr Duration kFlushTime = 10ms;

class DevicePipelineTest : public testing::Test {
 protected:
  void SetUp() override {
    for (int index = 0; index < 100; ++index) {
      const DevicePipeline::OperationId id = BeginFlush();
      executor_.RunFor(kFlushTime);
      pipeline_.EndOperation(id);
    }
  }

  DevicePipeline::OperationId BeginFlush() {
    const DevicePipeline::OperationId id = pipeline_.GetNextId();
    pipeline_.BeginOperation(DevicePipeline::Kind::kFlush, {});
    return id;
  }

  ManualExecutor executor_;
  DevicePipeline pipeline_{executor_};
};

TEST_F(DevicePipelineTest, LateCompletionDoesNotDelayTheNextSubmissionPastTheEndOfTheQueue) {
  const TimePoint end_time = executor_.GetTime() + 2 * kFlushTime;
  const DevicePipeline::OperationId id = BeginFlush();
  BeginFlush();
  executor_.RunFor(kFlushTime + 3ms);
  pipeline_.EndOperation(id);
  EXPECT_LT(pipeline_.GetSubmitTime(/*is_preemption_likely=*/true), end_time);
}

TEST_F(DevicePipelineTest, LateTimersLengthenTheLeadMoreWithoutPreemption) {
  BeginFlush();
  EXPECT_EQ(pipeline_.GetSubmitTime(false), pipeline_.GetSubmitTime(true));
  for (int index = 0; index < 200; ++index) pipeline_.RecordTimerLateness(300us);
  EXPECT_LT(pipeline_.GetSubmitTime(false), pipeline_.GetSubmitTime(true) - 2ms);
}

TEST_F(DevicePipelineTest, RateFollowsALastingChangeAtOnceButNotPausesOrCpuStarvation) {
  uint64_t address = 0;
  const auto transfer = [&](int count, Duration service_time) {
    for (; count > 0; --count, address += 256 * kKiB) {
      const DevicePipeline::OperationId id = pipeline_.GetNextId();
      pipeline_.BeginOperation(DevicePipeline::Kind::kWrite, {address, 256 * kKiB});
      executor_.RunFor(service_time);
      pipeline_.EndOperation(id);
    }
    return static_cast<double>(pipeline_.GetTransferBytes(2ms)) / (256 * kKiB);
  };
  EXPECT_NEAR(transfer(1000, 2ms), 1, 0.01);
  EXPECT_GT(transfer(2, 100ms), 0.85);
  transfer(1000, 2ms);
  EXPECT_NEAR(transfer(6, 12ms), 1.0 / 6, 0.01);
  EXPECT_NEAR(transfer(6, 2ms), 1, 0.01);
  for (int index = 0; index < 100; ++index) pipeline_.RecordTimerLateness(2ms);
  EXPECT_GT(transfer(6, 12ms), 0.7);
}

TEST_F(DevicePipelineTest, CompletionsThatALateTimerDeliversTogetherDoNotChangeTheRateOfFlash) {
  constexpr uint64_t kLength = 64 * kKiB;
  constexpr Duration kTransferTime = 80us;
  uint64_t address = 0;
  for (int batch = 0; batch < 2000; ++batch) {
    const int operation_count = batch % 10 == 9 ? 25 : 1;
    const DevicePipeline::OperationId first_id = pipeline_.GetNextId();
    for (int index = 0; index < operation_count; ++index, address += kLength)
      pipeline_.BeginOperation(DevicePipeline::Kind::kWrite, {address, kLength});
    executor_.RunFor(operation_count * kTransferTime);
    for (int index = 0; index < operation_count; ++index) {
      pipeline_.EndOperation(first_id + index);
      if (batch < 1000) continue;
      ASSERT_NEAR(static_cast<double>(pipeline_.GetTransferBytes(kTransferTime)) / kLength, 1, 0.05);
    }
  }
}

}  // namespace
}  // namespace fairfs
