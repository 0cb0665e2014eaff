#include "client/test_fixture.h"
#include "common/concurrent_loop.h"
#include "protocol/extent_messages.h"

namespace fairfs {
namespace {

constexpr uint64_t kPieceSize = 50 * kKiB;
constexpr uint64_t kFileSize = 1320 * kPieceSize;
constexpr uint64_t kHoleOffset = 1300 * kPieceSize;  // This piece is never written.
constexpr uint64_t kRequestSize = 600 * kKiB + 1;

class LogOrderReaderTest : public ClientTest {
 protected:
  // Writes the pieces in random order, so the logs are unrelated to the offsets.
  void SetUp() override {
    ClientTest::SetUp();
    std::ranges::fill_n(contents.begin() + kHoleOffset, kPieceSize, '\0');
    std::vector<uint64_t> offsets;
    for (uint64_t offset = 0; offset < kFileSize; offset += kPieceSize) {
      if (offset != kHoleOffset) offsets.push_back(offset);
    }
    std::ranges::shuffle(offsets, std::minstd_rand(1));
    const auto writer = Open(first);
    ASSERT_OK(Wait<void>([&](auto done) {
      RunConcurrentLoop(
          offsets.size(), 32,
          [&](size_t index, Callback<void> written) {
            writer->Write(offsets[index], std::span(contents).subspan(offsets[index], kPieceSize), {},
                          std::move(written));
          },
          std::move(done));
    }));
    ASSERT_OK(Close(*writer));
    executor.RunFor(2s);
  }

  std::shared_ptr<FileHandle> OpenReader(ClientCore& client) {
    return Wait<std::shared_ptr<FileHandle>>(
               [&](auto done) { client.Open({.path = {.path = "file"}}, 0, {}, std::move(done)); })
        .value();
  }

  void ExpectContents(FileHandle& file, uint64_t begin, uint64_t end) {
    for (uint64_t offset = begin; offset < end; offset += kRequestSize) {
      const uint64_t length = std::min(kRequestSize, end - offset);
      ASSERT_TRUE(Read(file, offset, length) == contents.substr(std::min(offset, contents.size()), length))
          << offset;
    }
  }

  // Returns a handle that has read up to kPosition, and whose next data is in memory.
  std::shared_ptr<FileHandle> StartReader() {
    auto reader = OpenReader(second.core);
    ExpectContents(*reader, 0, kPosition);
    executor.RunFor(100ms);
    EXPECT_GT(CountCalls(ReadExtentsRequest::kType), 0U);
    return reader;
  }

  void Overwrite(TestClient& client, uint64_t offset) {
    const std::string data = GenerateBytes(kPieceSize, offset);
    contents.replace(offset, data.size(), data);
    const auto writer = Open(client);
    ASSERT_OK(Write(*writer, offset, data));
    ASSERT_OK(Close(*writer));
  }

  size_t CountCalls(MessageType type) { return second.transport.call_counts[type]; }

  static constexpr uint64_t kPosition = 8 * kRequestSize;
  std::string contents = GenerateBytes(kFileSize);
};

TEST_F(LogOrderReaderTest, RegionsOfOneFileAreReadInFewRequests) {
  constexpr uint64_t kRegionCount = 5;
  constexpr uint64_t kRegionSize = kFileSize / kRegionCount + 1;
  std::vector<std::shared_ptr<FileHandle>> readers(kRegionCount);
  std::ranges::generate(readers, [&] { return OpenReader(second.core); });
  for (uint64_t position = 0; position < kRegionSize; position += kRequestSize) {
    for (uint64_t index = 0; index < kRegionCount; ++index) {
      const uint64_t begin = index * kRegionSize;
      ExpectContents(*readers[index], begin + position,
                     begin + std::min(position + kRequestSize, kRegionSize));
    }
  }
  EXPECT_LT(CountCalls(ReadRequest::kType) + CountCalls(ReadExtentsRequest::kType),
            kFileSize / kMinStripeUnit / 5);
}

TEST_F(LogOrderReaderTest, ConcurrentReadsOfOneHandleReturnTheirOwnData) {
  const auto reader = OpenReader(second.core);
  std::string data(kFileSize + kRequestSize, '?');
  uint64_t total_length = 0;
  ASSERT_OK(Wait<void>([&](auto done) {
    RunConcurrentLoop(
        data.size() / kRequestSize, 8,
        [&](size_t index, Callback<void> finish) {
          reader->Read(index * kRequestSize, std::span(data).subspan(index * kRequestSize, kRequestSize), {},
                       [&, finish = std::move(finish)](Result<size_t> length) mutable {
                         total_length += length.value();
                         finish({});
                       });
        },
        std::move(done));
  }));
  EXPECT_TRUE(data.substr(0, total_length) == contents);
  EXPECT_LT(CountCalls(ReadRequest::kType), 20U);
}

TEST_F(LogOrderReaderTest, ReadSeesWriteOfAnotherClient) {
  const auto reader = StartReader();
  Overwrite(first, kPosition + 1000);
  ExpectContents(*reader, kPosition, 2 * kPosition);
}

TEST_F(LogOrderReaderTest, ReadSeesWriteOfItsOwnClient) {
  const auto reader = StartReader();
  Overwrite(second, kPosition + 1000);
  ExpectContents(*reader, kPosition, 2 * kPosition);
}

TEST_F(LogOrderReaderTest, ReadSeesTruncationByItsOwnClient) {
  const auto reader = StartReader();
  contents.resize(kPosition + 1000);
  ASSERT_OK(Wait<FileAttributes>([&](auto done) {
    second.core.Truncate({.path = {.path = "file"}, .size = contents.size()}, {}, std::move(done));
  }));
  ExpectContents(*reader, kPosition, 2 * kPosition);
}

TEST_F(LogOrderReaderTest, ReaderThatMissesTheNoticeSeesTheWrite) {
  const auto reader = StartReader();
  drop_message = [](const Envelope& envelope) {
    return envelope.source == "metadata" && envelope.destination == "second";
  };
  Overwrite(first, kPosition + 1000);
  ExpectContents(*reader, kPosition, 2 * kPosition);
}

TEST_F(LogOrderReaderTest, FileWithWriterIsNotReadAhead) {
  const auto reader = OpenReader(second.core);
  const auto writer = Open(first);
  ExpectContents(*reader, 0, kPosition);
  EXPECT_EQ(CountCalls(ReadExtentsRequest::kType), 0U);
}

TEST_F(LogOrderReaderTest, ClosedReaderDoesNotDelayWriter) {
  const auto other_reader = OpenReader(first.core);
  ASSERT_OK(Close(*StartReader()));
  ASSERT_OK(Wait<void>([&](auto done) { second.core.CloseSession({}, std::move(done)); }));
  isolated_hosts.insert("second");
  const TimePoint start_time = executor.GetTime();
  Overwrite(first, 0);
  EXPECT_LT(executor.GetTime() - start_time, kFileLeaseDuration / 2);
}

TEST_F(LogOrderReaderTest, OrdinaryReadsReplaceFailedRequests) {
  RefuseCalls(second, ReadExtentsRequest::kType, ErrorCode::kUnavailable);
  ExpectContents(*OpenReader(second.core), 0, kPosition);
  EXPECT_GT(CountCalls(ReadExtentsRequest::kType), 0U);
}

TEST_F(LogOrderReaderTest, LongQueueIsNotAFailure) {
  second.transport.interceptor = [this](const Address&, const Message& request, Callback<Message>& done) {
    if (request.type != ReadExtentsRequest::kType) return false;
    done = [this, done = std::move(done)](Result<Message> reply) mutable {
      executor.ScheduleAfter(
          1500ms, [done = std::move(done), reply = std::move(reply)]() mutable { done(std::move(reply)); });
    };
    return false;
  };
  ExpectContents(*OpenReader(second.core), 0, kRequestSize);
  EXPECT_EQ(CountCalls(ReadRequest::kType), 0U);
}

TEST_F(LogOrderReaderTest, OverdueReadFetchesOnlyItsOwnExtents) {
  uint64_t fetched_bytes = 0;
  second.transport.interceptor = [&](const Address&, const Message& request, Callback<Message>& done) {
    done = [&, type = request.type, done = std::move(done)](Result<Message> reply) mutable {
      if (reply && type == ReadExtentsRequest::kType) fetched_bytes += reply->payload.size();
      executor.ScheduleAfter(
          type == LocateExtentsRequest::kType ? 800ms : 0ms,
          [done = std::move(done), reply = std::move(reply)]() mutable { done(std::move(reply)); });
    };
    return false;
  };
  ExpectContents(*OpenReader(second.core), 0, kRequestSize);
  EXPECT_GE(fetched_bytes, kRequestSize);
  EXPECT_LE(fetched_bytes, kRequestSize + kMinStripeUnit);
}

TEST_F(LogOrderReaderTest, ReadsContinueWhenAServerFails) {
  const auto reader = StartReader();
  isolated_hosts.insert("storage1");
  ExpectContents(*reader, kPosition, kFileSize + kRequestSize);
}

TEST_F(LogOrderReaderTest, WaitingReadTimesOut) {
  const auto reader = OpenReader(second.core);
  drop_message = [](const Envelope& envelope) {
    return envelope.source == "second" && envelope.destination != "metadata";
  };
  const TimePoint start_time = executor.GetTime();
  EXPECT_ERROR(TryRead(*reader, 0, kRequestSize, {100ms}), ErrorCode::kDeadlineExceeded);
  EXPECT_LT(executor.GetTime() - start_time, 200ms);
}

TEST_F(LogOrderReaderTest, ScatteredReadsAreNotReadAhead) {
  const auto reader = OpenReader(second.core);
  for (uint64_t index = 0; index < 50; ++index) {
    const uint64_t offset = MixBits(index) % kFileSize;
    ExpectContents(*reader, offset, offset + (index == 0 ? kPieceSize : 2 * kRequestSize));
  }
  EXPECT_EQ(CountCalls(LocateExtentsRequest::kType), 0U);
}

TEST_F(LogOrderReaderTest, ClientWithoutMemoryStillReads) {
  ClientCore client(executor, second.transport,
                    {{kMetadataAddress}, 5min, false, /*max_read_ahead_bytes=*/1});
  const auto reader = OpenReader(client);
  ExpectContents(*reader, 0, kPosition);
  const size_t call_count = CountCalls(ReadExtentsRequest::kType);
  ExpectContents(*reader, kPosition, 2 * kPosition);
  EXPECT_GT(CountCalls(ReadExtentsRequest::kType), call_count);
}

TEST(ReadExtentsRequestTest, PayloadLengthIsBounded) {
  const auto compute_length = [](std::vector<ByteRange> ranges) {
    return ComputePayloadLength({.ranges = std::move(ranges)});
  };
  EXPECT_EQ(compute_length({{5, kMaxStripeUnit}, {0, 5}}).value(), kMaxStripeUnit);
  EXPECT_ERROR(compute_length({{5, kMaxStripeUnit}, {0, 6}}), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(compute_length({}), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(compute_length({{5, 5}}), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(compute_length({{UINT64_MAX - 1, UINT64_MAX}}), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(compute_length(std::vector<ByteRange>(kMaxReadExtentCount + 1, {0, 1})),
               ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace fairfs
