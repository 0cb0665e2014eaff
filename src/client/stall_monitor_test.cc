#include "client/stall_monitor.h"

#include "client/test_fixture.h"

namespace fairfs {
namespace {

constexpr TimePoint kStartTime{};

TEST(StallMonitorTest, OnlySuccessesOfEarlierTransfersExtendTheTimeout) {
  StallMonitor monitor(10s);
  const std::array transfers{monitor.StartTransfer(kStartTime), monitor.StartTransfer(kStartTime),
                             monitor.StartTransfer(kStartTime), monitor.StartTransfer(kStartTime)};
  monitor.EndTransfer(transfers[0].id, nullptr, kStartTime + 9s);
  Error error{ErrorCode::kNoSpace, "full"};
  monitor.EndTransfer(transfers[1].id, &error, kStartTime + 15s);
  monitor.EndTransfer(transfers[3].id, nullptr, kStartTime + 16s);
  monitor.CancelStalledTransfers(kStartTime + 18s);
  EXPECT_FALSE(transfers[2].cancellation->IsCancelled());
  monitor.CancelStalledTransfers(kStartTime + 19s);
  EXPECT_TRUE(transfers[2].cancellation->IsCancelled());

  error = Deadline{.cancellation = transfers[2].cancellation}.MakeExpiryError(false, "no reply").value();
  monitor.EndTransfer(transfers[2].id, &error, kStartTime + 19s);
  EXPECT_EQ(error.code, ErrorCode::kDeadlineExceeded);
  EXPECT_EQ(error.message, "timed out: no reply");
}

using BufferedStallTest = ClientTest;

TEST_F(BufferedStallTest, BufferOfALimitedJobDrainsForLongerThanTheTimeout) {
  ASSERT_OK(Call(first, SetJobRequest{.name = "slow", .limit_bytes_per_s = kMiB}));
  executor.RunFor(2s);
  ClientCore core(executor, first.transport, {.metadata_addresses = {kMetadataAddress}, .timeout = 30s});
  const auto file = Wait<std::shared_ptr<FileHandle>>([&](auto done) {
    core.Open({.context = {.job = "slow"}, .path = {.path = "file"}, .is_writable = true, .create = true},
              64 * kMiB, {}, std::move(done));
  });
  ASSERT_OK(file);
  const std::string data = GenerateBytes(48 * kMiB);
  const TimePoint start_time = executor.GetTime();
  ASSERT_OK(Write(**file, 100, std::string_view(data).substr(0, 40 * kMiB)));
  ASSERT_OK(Write(**file, 100 + 40 * kMiB, std::string_view(data).substr(40 * kMiB)));
  EXPECT_OK(Sync(**file, {.timeout = kNoTimeout}));
  EXPECT_GT(executor.GetTime() - start_time, 30s);
  EXPECT_TRUE(Read(*Open(second), 100, data.size()) == data);
}

TEST_F(BufferedStallTest, BufferedWriteWithoutProgressTimesOut) {
  ClientCore core(executor, first.transport, {.metadata_addresses = {kMetadataAddress}, .timeout = 5s});
  const auto file = Wait<std::shared_ptr<FileHandle>>([&](auto done) {
    core.Open({.path = {.path = "file"}, .is_writable = true, .create = true}, kMiB, {}, std::move(done));
  });
  ASSERT_OK(file);
  RefuseCalls(first, WriteRequest::kType, ErrorCode::kUnavailable);
  ASSERT_OK(Write(**file, 0, "data"));
  const Result<void> synced = Sync(**file, {.timeout = 6s});
  ASSERT_FALSE(synced);
  EXPECT_TRUE(synced.error().message.starts_with("write-behind failed: timed out")) << synced.error().message;
}

}  // namespace
}  // namespace fairfs
