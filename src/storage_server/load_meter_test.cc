#include "storage_server/load_meter.h"

#include <gtest/gtest.h>

#include "fakes/manual_executor.h"

namespace fairfs {
namespace {

TEST(LoadMeterTest, ReportsTheMostBytesAndTheMostRequestsOfItsIntervalOnly) {
  ManualExecutor executor;
  LoadMeter meter(executor);
  const RequestTag tag{.job = JobId{1}, .note = {.client = ClientId{2}}};
  meter.RecordRequest(tag, FileId{1}, kGiB);
  MeasureLoadReply reply;
  meter.MeasureLoad({1s}, [&](Result<MeasureLoadReply> result) { reply = std::move(result.value()); });
  for (int index = 0; index < 3; ++index) meter.RecordRequest(tag, FileId{1}, 1);
  for (uint64_t file = 2; file < 2 * LoadMeter::kMaxSourceCount; ++file)
    meter.RecordRequest(tag, FileId{file}, file == 7 ? kMiB : kKiB);
  executor.RunFor(1s);
  ASSERT_EQ(reply.clients.size(), 1);
  EXPECT_EQ(reply.clients[0].request_count, 2 * LoadMeter::kMaxSourceCount + 1);
  ASSERT_EQ(reply.files.size(), 129);
  EXPECT_EQ(reply.files.front().id, 7);
  EXPECT_EQ(reply.files.back().id, 1);
  EXPECT_EQ(reply.files.back().bytes, 3);
}

TEST(LoadMeterTest, RefusesBadDurationsAndTooManyMeasurements) {
  ManualExecutor executor;
  LoadMeter meter(executor);
  std::vector<ErrorCode> errors;
  const auto record_error = [&](const Result<MeasureLoadReply>& reply) {
    if (!reply) errors.push_back(reply.error().code);
  };
  for (const Duration duration : {0s, 61s}) meter.MeasureLoad({duration}, record_error);
  for (int index = 0; index < 9; ++index) meter.MeasureLoad({1s}, record_error);
  EXPECT_EQ(errors, std::vector({ErrorCode::kInvalidArgument, ErrorCode::kInvalidArgument,
                                 ErrorCode::kLimitExceeded}));
}

}  // namespace
}  // namespace fairfs
