#include <gtest/gtest-spi.h>
#include "client/test_fixture.h"

namespace fairfs {
namespace {

// `mount` buffers as a mount does, and `second` is any other writer.
class BufferGrantTest : public ClientTest {
 protected:
  std::shared_ptr<FileHandle> OpenBuffered() {
    const auto file = Wait<std::shared_ptr<FileHandle>>([&](auto done) {
      mount.Open({.path = {.path = "file"}, .is_writable = true, .create = true, .buffers_by_default = true},
                 kMiB, {}, std::move(done));
    });
    FAIRFS_CHECK(file.has_value());
    return *file;
  }

  // Drops the mount's messages to storage servers until `end_time`.
  void DelayWritesUntil(TimePoint end_time) {
    drop_message = [this, end_time](const Envelope& envelope) {
      return envelope.source == "mount" && envelope.destination.starts_with("storage") &&
             executor.GetTime() < end_time;
    };
  }

  InterceptingTransport transport{network.CreateTransport(executor, "mount")};
  ClientCore mount{
      executor,
      transport,
      {.metadata_addresses = {kMetadataAddress}, .timeout = kNoTimeout, .needs_buffer_grants = true}};
};

TEST_F(BufferGrantTest, OpenOfAnotherWriterWaitsForBufferedWrites) {
  const auto file = OpenBuffered();
  DelayWritesUntil(executor.GetTime() + 40s);
  ASSERT_OK(Write(*file, 0, "fill"));
  ASSERT_TRUE(file->HasBufferedWrites());
  const auto other = Open(second);
  EXPECT_FALSE(file->HasBufferedWrites());
  ASSERT_OK(Write(*other, 0, "da"));
  ASSERT_OK(Write(*file, 2, "ta"));
  EXPECT_FALSE(file->HasBufferedWrites());
  ASSERT_OK(Sync(*file));
  EXPECT_EQ(Read(*other, 0, 10), "data");
}

TEST_F(BufferGrantTest, TruncationByAnotherClientWaitsForBufferedWrites) {
  const auto file = OpenBuffered();
  DelayWritesUntil(executor.GetTime() + 3s);
  ASSERT_OK(Write(*file, 0, "fill"));
  ASSERT_OK(Wait<FileAttributes>(
      [&](auto done) { second.core.Truncate({.path = {.path = "file"}}, {}, std::move(done)); }));
  ASSERT_OK(Sync(*file));
  EXPECT_EQ(GetSize(second), 0);
}

TEST_F(BufferGrantTest, NothingIsBufferedBesideAnotherWriter) {
  const auto other = Open(second);
  const auto file = OpenBuffered();
  DelayWritesUntil(executor.GetTime() + 3s);
  ASSERT_OK(Write(*file, 0, "data"));
  EXPECT_EQ(Read(*other, 0, 10), "data");
}

TEST_F(BufferGrantTest, BlockedOpenEndsWithTheRelease) {
  const auto file = OpenBuffered();
  ASSERT_OK(Write(*file, 0, "data"));
  const TimePoint start_time = executor.GetTime();
  Open(second);
  EXPECT_LT(executor.GetTime() - start_time, 500ms);
}

TEST_F(BufferGrantTest, ClosedHandleDelaysNoOpen) {
  ASSERT_OK(Close(*OpenBuffered()));
  isolated_hosts = {"mount"};
  const TimePoint start_time = executor.GetTime();
  Open(second);
  EXPECT_LT(executor.GetTime() - start_time, 1s);
}

// HANG78, expected to fail.
TEST_F(BufferGrantTest, KnownIssueDeadBufferingClientDelaysAnOpenUntilItsSessionExpires) {
  const auto file = OpenBuffered();
  ASSERT_OK(Write(*file, 0, "data"));
  isolated_hosts = {"mount"};
  const TimePoint start_time = executor.GetTime();
  Open(second);
  const Duration open_delay = executor.GetTime() - start_time;
  EXPECT_LT(open_delay, kSessionTimeout + 5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(open_delay, 3s), "open_delay");
}

TEST_F(BufferGrantTest, WriteOfExpiredSessionFailsIfAnotherClientHasWritten) {
  const auto file = OpenBuffered();
  isolated_hosts = {"mount"};
  ASSERT_OK(Write(*file, 0, "fill"));
  const auto other = Open(second);
  ASSERT_OK(Write(*other, 0, "data"));
  isolated_hosts = {};
  EXPECT_ERROR(Sync(*file), ErrorCode::kIoError);
  EXPECT_TRUE(file->GetBufferedWriteError().has_value());
  EXPECT_EQ(Read(*other, 0, 10), "data");
}

TEST_F(BufferGrantTest, DelayedWriteRequestDoesNotReplaceLaterData) {
  const auto file = OpenBuffered();
  transport.interceptor = [&](const Address&, const Message& request, Callback<Message>&) {
    if (request.type == WriteRequest::kType) {
      isolated_hosts = {"mount"};
      executor.Post([&] { transport.interceptor = nullptr; });
    }
    return false;
  };
  ASSERT_OK(Write(*file, 0, "fill"));
  executor.RunFor(1s);
  ASSERT_FALSE(isolated_hosts.empty());
  const auto other = Open(second);
  ASSERT_OK(Write(*other, 0, "data"));
  isolated_hosts = {};
  EXPECT_ERROR(Sync(*file), ErrorCode::kIoError);
  EXPECT_EQ(Read(*other, 0, 10), "data");
}

TEST_F(BufferGrantTest, WriteOfExpiredSessionIsStoredIfNoOtherClientHasWritten) {
  const auto file = OpenBuffered();
  isolated_hosts = {"mount"};
  ASSERT_OK(Write(*file, 0, "data"));
  executor.RunFor(60s);
  isolated_hosts = {};
  ASSERT_OK(Sync(*file));
  EXPECT_EQ(Read(*Open(second), 0, 10), "data");
}

}  // namespace
}  // namespace fairfs
