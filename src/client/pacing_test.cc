// The minimum latency and the choice of replicas, as the operations of a file handle see them.
#include "client/test_fixture.h"
#include "scheduler/tuning.h"

namespace fairfs {
namespace {

class PacingTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    file = Open(first);
    first.transport.interceptor = [this](const Address&, const Message& request, Callback<Message>& done) {
      if (request.type == WriteRequest::kType) AddMinLatency<WriteReply>(done);
      if (request.type == ReadRequest::kType) AddMinLatency<ReadReply>(done);
      return false;
    };
    StartPacing();
  }

  // One slow request after many fast ones makes `file` obey the minimum latency.
  void StartPacing() {
    for (int index = 0; index <= 16; ++index) {
      if (index == 16) reply_delay = 1s;
      ASSERT_OK(Write(*file, 0, "old"));
      ASSERT_OK(Sync(*file));
    }
    reply_delay = 0s;
    start_time = executor.GetTime();
  }

  template <typename Reply>
  void AddMinLatency(Callback<Message>& done) {
    done = [this, inner = std::move(done)](Result<Message> message) mutable {
      if (message) {
        Reply reply = DecodeMessage<Reply>(message->body).value();
        reply.receipt.min_latency = kMaxMinLatency;
        message->body = Encode(reply);
      }
      executor.ScheduleAfter(reply_delay, [inner = std::move(inner), message = std::move(message)]() mutable {
        inner(std::move(message));
      });
    };
  }

  double GetElapsedSeconds() const { return ConvertToSeconds(executor.GetTime() - start_time); }

  std::shared_ptr<FileHandle> file;
  Duration reply_delay{};
  TimePoint start_time;
};

TEST_F(PacingTest, StripedWriteIsDelayedOnce) {
  ASSERT_OK(Write(*file, 0, GenerateBytes(4 * kMiB)));
  EXPECT_NEAR(GetElapsedSeconds(), ConvertToSeconds(kMaxMinLatency), 0.1);
}

TEST_F(PacingTest, WriteWithAShorterTimeoutSucceeds) { EXPECT_OK(Write(*file, 0, "new", {.timeout = 1s})); }

TEST_F(PacingTest, OtherHandleIsNotDelayed) {
  ASSERT_OK(Write(*Open(first), 0, "new"));
  EXPECT_LT(GetElapsedSeconds(), 0.5);
}

TEST_F(PacingTest, CloseWaitsForADelayedWrite) {
  std::optional<Result<void>> written;
  file->Write(0, std::string_view("new data"), {}, [&](Result<void> result) { written = std::move(result); });
  executor.RunFor(100ms);
  ASSERT_FALSE(written);
  ASSERT_OK(Close(*file));
  ASSERT_TRUE(written);
  EXPECT_OK(*written);
  EXPECT_EQ(GetSize(second), 8);
}

TEST_F(PacingTest, CancellationEndsTheDelay) {
  const auto token = std::make_shared<CancellationToken>();
  executor.ScheduleAfter(200ms, [token] { token->Cancel(); });
  EXPECT_OK(Write(*file, 0, "new", {.cancellation = token}));
  EXPECT_NEAR(GetElapsedSeconds(), 0.2, 0.03);
}

TEST_F(PacingTest, AppendWithAShorterTimeoutSucceeds) {
  EXPECT_OK(Wait<uint64_t>(
      [&](auto done) { file->Append(std::string_view("record"), {.timeout = 1s}, std::move(done)); }));
}

TEST_F(PacingTest, AppendDoesNotDelayAnotherClientsAppend) {
  const auto other_file = Open(second);
  const std::string record = GenerateBytes(4 * kMiB);
  std::optional<Result<uint64_t>> offset;
  file->Append(record, {}, [&](Result<uint64_t> result) { offset = std::move(result); });
  executor.RunFor(100ms);
  EXPECT_OK(Wait<uint64_t>(
      [&](auto done) { other_file->Append(std::string_view("record"), {}, std::move(done)); }));
  ASSERT_TRUE(executor.RunUntil([&] { return offset.has_value(); }));
  EXPECT_OK(*offset);
  EXPECT_LT(GetElapsedSeconds(), 1);
}

// The kernel writes pages back one at a time, while another client waits for the recall of the access.
TEST_F(PacingTest, WriteBackOfDirtyPagesIsNotDelayed) {
  const WriteExtent extent{0, std::string_view("new")};
  for (int index = 0; index < 8; ++index) {
    ASSERT_OK(Wait<void>([&](auto done) {
      file->WriteBack({&extent, 1}, WriteCondition{.may_replace_any_data = true, .is_dirty_page = true}, {},
                      std::move(done));
    }));
  }
  EXPECT_LT(GetElapsedSeconds(), 1);
}

TEST_F(PacingTest, BufferedOverwritesDoNotDelayAnotherClientsOpen) {
  ASSERT_OK(Close(*file));
  file = Wait<std::shared_ptr<FileHandle>>([&](auto done) {
           first.core.Open({.path = {.path = "file"}, .is_writable = true, .buffers_by_default = true}, kMiB,
                           {}, std::move(done));
         }).value();
  StartPacing();
  for (int index = 0; index < 20; ++index) ASSERT_OK(Write(*file, 0, std::to_string(100 + index)));
  ASSERT_TRUE(file->HasBufferedWrites());
  EXPECT_EQ(Read(*Open(second), 0, 3), "119");
  EXPECT_LT(GetElapsedSeconds(), 2);
}

TEST_F(PacingTest, ReadThatBothReplicasDivertIsServedByOne) {
  const std::string data = GenerateBytes(128 * kKiB);
  const auto other_file = Open(second);
  ASSERT_OK(Write(*other_file, 0, data));
  size_t diversion_count = 0;
  second.transport.interceptor = [&](const Address&, const Message& request, Callback<Message>& done) {
    if (request.type != ReadRequest::kType || !DecodeMessage<ReadRequest>(request.body)->may_divert)
      return false;
    ++diversion_count;
    const ReadReply reply{.receipt = {.is_bottleneck = true}, .is_redirected = true};
    executor.Post(
        [body = Encode(reply), done = std::move(done)]() mutable { done(Message{.body = std::move(body)}); });
    return true;
  };
  EXPECT_TRUE(Read(*other_file, 0, data.size()) == data);
  second.transport.interceptor = nullptr;
  EXPECT_GE(diversion_count, 1);
  EXPECT_LE(diversion_count, 4);
}

}  // namespace
}  // namespace fairfs
