// Appends of a job that is at its bandwidth limit.
#include <gtest/gtest-spi.h>

#include "client/test_fixture.h"

namespace fairfs {
namespace {

class LimitedAppendTest : public ClientTest {
 protected:
  static constexpr uint64_t kLimitBytesPerSecond = kMiB;

  void SetUp() override {
    ClientTest::SetUp();
    ASSERT_OK(Call(first, SetJobRequest{.name = "limited", .limit_bytes_per_s = kLimitBytesPerSecond}));
    executor.RunFor(3s);
  }

  std::shared_ptr<FileHandle> OpenLimited(const std::string& path) {
    const OpenRequest request{
        .context = {.job = "limited"}, .path = {.path = path}, .is_writable = true, .create = true};
    return Wait<std::shared_ptr<FileHandle>>(
               [&](auto done) { first.core.Open(request, /*write_behind_bytes=*/0, {}, std::move(done)); })
        .value();
  }

  void StartBacklog() {
    for (int index = 0; index < 40; ++index) WriteRepeatedly(OpenLimited(fmt::format("bulk{}", index)));
  }

  void WriteRepeatedly(const std::shared_ptr<FileHandle>& file) {
    file->Write(0, data, {kNoTimeout}, lifetime.Guard([this, file](const Result<void>& written) {
      ASSERT_OK(written);
      written_bytes += data.size();
      WriteRepeatedly(file);
    }));
  }

  void AppendRepeatedly(const std::shared_ptr<FileHandle>& file, size_t length) {
    file->Append(std::span(data).first(length), {kNoTimeout},
                 lifetime.Guard([this, file, length](const Result<uint64_t>& offset) {
                   ASSERT_OK(offset);
                   appended_bytes += length;
                   AppendRepeatedly(file, length);
                 }));
  }

  const std::string data = GenerateBytes(kMiB);
  uint64_t written_bytes = 0;
  uint64_t appended_bytes = 0;
  Lifetime lifetime;
};

TEST_F(LimitedAppendTest, BacklogOfALimitedJobDelaysNoOtherAppender) {
  const auto other = Open(second);
  const auto limited = OpenLimited("file");
  StartBacklog();
  executor.RunFor(3s);
  AppendRepeatedly(limited, 100);
  for (int index = 0; index < 300; ++index) {
    ASSERT_OK(Wait<uint64_t>(
        [&](auto done) { other->Append(std::string_view("record"), {.timeout = 2s}, std::move(done)); }));
    executor.RunFor(200ms);
  }
  EXPECT_GT(appended_bytes, 100 * 300);
}

// SHARE322, expected to fail.
TEST_F(LimitedAppendTest, KnownIssueLargeAppendOfALimitedJobDelaysOtherAppenders) {
  const auto other = Open(second);
  const auto limited = OpenLimited("file");
  StartBacklog();
  executor.RunFor(3s);
  AppendRepeatedly(limited, 4 * kMinStripeUnit);
  Duration max_delay{};
  for (int index = 0; index < 50; ++index) {
    const TimePoint start_time = executor.GetTime();
    ASSERT_OK(
        Wait<uint64_t>([&](auto done) { other->Append(std::string_view("record"), {}, std::move(done)); }));
    max_delay = std::max(max_delay, executor.GetTime() - start_time);
    executor.RunFor(200ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(ConvertToSeconds(max_delay), 2), "max_delay");
}

TEST_F(LimitedAppendTest, AppendsNeitherExceedTheLimitNorStarveOtherWrites) {
  StartBacklog();
  for (int index = 0; index < 16; ++index)
    AppendRepeatedly(OpenLimited(fmt::format("log{}", index)), kMinStripeUnit);
  executor.RunFor(60s);
  written_bytes = appended_bytes = 0;
  executor.RunFor(100s);
  // docs/fairness.md allows 7% while requests wait for tens of seconds, and a lead of a few seconds.
  EXPECT_LT(written_bytes + appended_bytes, (107 + 3) * kLimitBytesPerSecond);
  EXPECT_GT(written_bytes, 40 * kLimitBytesPerSecond);
}

}  // namespace
}  // namespace fairfs
