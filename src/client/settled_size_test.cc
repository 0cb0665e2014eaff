#include <gtest/gtest-spi.h>

#include "client/test_fixture.h"

namespace fairfs {
namespace {

constexpr size_t kRecordSize = 1000;

// `first` writes two records in order, and the second one becomes durable before the first.
class SettledSizeTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    writer = Open(first);
    reader = Open(second);
  }

  // Refuses the writes of `first` at the offsets for which `is_delayed` holds, so that it keeps retrying
  // them.
  void DelayWrites(std::function<bool(uint64_t offset)> is_delayed) {
    first.transport.interceptor = [this, is_delayed = std::move(is_delayed)](
                                      const Address&, const Message& request, Callback<Message>& done) {
      if (request.type != WriteRequest::kType || !is_delayed(Decode<WriteRequest>(request.body)->offset))
        return false;
      executor.Post(
          [done = std::move(done)]() mutable { done(MakeError(ErrorCode::kUnavailable, "delayed")); });
      return true;
    };
  }

  void StartWrite(uint64_t offset) {
    writer->Write(offset, std::span(data).first(kRecordSize), {kNoTimeout}, [](const Result<void>&) {});
  }

  void CreateGap() {
    DelayWrites([](uint64_t offset) { return offset == 0; });
    StartWrite(0);
    ASSERT_OK(Write(*writer, kRecordSize, std::string_view(data).substr(kRecordSize)));
  }

  void FillGapAfter(Duration delay) {
    executor.ScheduleAfter(delay, [this] {
      first.transport.interceptor = nullptr;
      isolated_hosts.clear();
    });
  }

  std::string ReadRecords(FileHandle& file) {
    return TryRead(file, 0, data.size(), {kNoTimeout}).value_or("the read has failed");
  }

  const std::string data = std::string(2 * kRecordSize, 'x');
  std::shared_ptr<FileHandle> writer;
  std::shared_ptr<FileHandle> reader;
};

TEST_F(SettledSizeTest, ReaderWaitsForOneMinuteWhileStorageDelaysWriteAndSizeQuery) {
  CreateGap();
  RefuseCalls(second, DataEndRequest::kType, ErrorCode::kUnavailable);
  executor.ScheduleAfter(30s, [this] { second.transport.interceptor = nullptr; });
  FillGapAfter(60s);
  EXPECT_EQ(ReadRecords(*reader), data);
}

// The append of `first` has chosen offset zero, and its write is delayed.
class DelayedAppendTest : public SettledSizeTest {
 protected:
  void StartDelayedAppend() {
    DelayWrites([](uint64_t) { return true; });
    writer->Append(record, {kNoTimeout}, [](const Result<uint64_t>&) {});
    executor.RunFor(100ms);
  }

  // Unlike an append, this keeps its offset after it has lost the lock.
  void StartDelayedPossibleAppend() {
    DelayWrites([](uint64_t) { return true; });
    writer->WritePossibleAppend({.extent = {GetSize(first), record}, .is_probable = true}, {kNoTimeout},
                                [](const Result<void>&) {});
    executor.RunFor(100ms);
  }

  void CompleteAppend(FileHandle& file) {
    ASSERT_OK(Wait<uint64_t>([&](auto done) { file.Append(record, {kNoTimeout}, std::move(done)); }));
    executor.RunFor(100ms);  // The lock is released in the background.
  }

  void ExtendFile() {
    ASSERT_OK(Wait<FileAttributes>(
        [&](auto done) { reader->Truncate(kRecordSize, /*grow_only=*/true, {}, std::move(done)); }));
  }

  const std::string record = "record";
};

TEST_F(DelayedAppendTest, ReaderWaitsForAppendBelowAnAllocatedSize) {
  StartDelayedPossibleAppend();
  ExtendFile();
  FillGapAfter(2s);
  EXPECT_EQ(Read(*reader, 0, record.size()), record);
}

TEST_F(DelayedAppendTest, AppendThatOutlastsItsLeaseFillsNoHoleThatWasRead) {
  StartDelayedAppend();
  ExtendFile();
  FillGapAfter(2s);
  const std::string contents = Read(*reader, 0, kRecordSize);
  ASSERT_OK(Close(*writer));
  EXPECT_TRUE(Read(*reader, 0, 2 * kRecordSize) == contents + record);
}

TEST_F(DelayedAppendTest, NewReaderWaitsForAppendBelowAnAllocatedSize) {
  StartDelayedPossibleAppend();
  ExtendFile();
  TestClient third(*this, "third");
  FillGapAfter(2s);
  EXPECT_EQ(Read(*Open(third), 0, record.size()), record);
}

TEST_F(DelayedAppendTest, ReaderWaitsForAppendBelowTheWriteOfAnotherClient) {
  StartDelayedAppend();
  ASSERT_OK(Write(*reader, kRecordSize, "end"));
  FillGapAfter(2s);
  EXPECT_EQ(Read(*reader, 0, record.size()), record);
}

TEST_F(DelayedAppendTest, ReaderWaitsForAppendThatBeganDuringItsSizeQuery) {
  TestClient third(*this, "third");
  const auto other_writer = Open(third);
  Task send_query;
  second.transport.interceptor = [&](const Address& address, const Message& request,
                                     Callback<Message>& done) {
    if (request.type != DataEndRequest::kType || send_query) return false;
    send_query = [this, address, request, done = std::move(done)]() mutable {
      second.transport.Call(address, Lane::kData, request, 1s, std::move(done));
    };
    return true;
  };
  std::string buffer(record.size(), '?');
  bool has_read = false;
  reader->Read(0, buffer, {}, [&](const Result<size_t>&) { has_read = true; });
  ASSERT_TRUE(executor.RunUntil([&] { return send_query != nullptr; }));
  StartDelayedAppend();
  ASSERT_OK(Write(*other_writer, kRecordSize, "end"));
  send_query();
  FillGapAfter(2s);
  ASSERT_TRUE(executor.RunUntil([&] { return has_read; }));
  EXPECT_EQ(buffer, record);
}

TEST_F(DelayedAppendTest, HoleBelowTheFirstAppendIsReadWithoutWaiting) {
  ExtendFile();
  StartDelayedAppend();
  EXPECT_EQ(TryRead(*reader, 0, kRecordSize, {.timeout = 1s}).value_or(""), std::string(kRecordSize, '\0'));
  first.transport.interceptor = nullptr;
  EXPECT_OK(Close(*writer));
}

TEST_F(DelayedAppendTest, HoleIsReadWithoutWaitingOnceTheAppendsHaveEnded) {
  CompleteAppend(*writer);
  CompleteAppend(*reader);
  ExtendFile();
  isolated_hosts.insert("first");
  TestClient third(*this, "third");
  const auto file = Open(third);
  RefuseCalls(third, DrainWritesRequest::kType, ErrorCode::kUnavailable);
  EXPECT_EQ(TryRead(*file, 100, 1, {.timeout = 1s}).value_or(""), std::string(1, '\0'));
  isolated_hosts.clear();
}

TEST_F(DelayedAppendTest, ReaderWaitsForAppendThatFollowsAnEndedOne) {
  CompleteAppend(*writer);
  StartDelayedPossibleAppend();
  ExtendFile();
  FillGapAfter(2s);
  EXPECT_EQ(Read(*reader, record.size(), record.size()), record);
}

TEST_F(DelayedAppendTest, ReaderWaitsForAppendThatHasYieldedItsLockToAnEndedOne) {
  StartDelayedPossibleAppend();
  ExtendFile();
  CompleteAppend(*reader);
  FillGapAfter(2s);
  EXPECT_EQ(Read(*reader, 0, record.size()), record);
}

TEST_F(DelayedAppendTest, ReaderWaitsForAReservedAppendThatHasOutlastedItsSession) {
  const std::string long_record = GenerateBytes(2 * kMiB);
  DelayWrites([](uint64_t offset) { return offset != 0; });
  writer->Append(long_record, {kNoTimeout}, [](const Result<uint64_t>&) {});
  executor.RunFor(100ms);
  isolated_hosts.insert("first");
  CompleteAppend(*reader);
  executor.RunFor(2 * kSessionTimeout);
  isolated_hosts.clear();
  executor.RunFor(10s);
  FillGapAfter(2s);
  EXPECT_TRUE(Read(*reader, 0, long_record.size()) == long_record);
  executor.RunFor(10s);
  EXPECT_TRUE(Read(*reader, 0, long_record.size()) == long_record);
}

TEST_F(DelayedAppendTest, ReaderWaitsForAnAppendWhoseCallTimesOutDuringTheRound) {
  const std::string long_record = GenerateBytes(2 * kMiB);
  DelayWrites([](uint64_t offset) { return offset != 0; });
  writer->Append(long_record, {.timeout = 14s},
                 [](const Result<uint64_t>& offset) { EXPECT_ERROR(offset, ErrorCode::kOutcomeUnknown); });
  executor.RunFor(100ms);
  CompleteAppend(*reader);
  FillGapAfter(12s);
  EXPECT_TRUE(Read(*reader, 0, long_record.size()) == long_record);
  executor.RunFor(20s);
  EXPECT_TRUE(Read(*reader, 0, long_record.size()) == long_record);
}

// `first` has written the head of a long record, another append has followed its range, and its session
// expires.
class ExpiredAppendTest : public DelayedAppendTest {
 protected:
  void SetUp() override {
    DelayedAppendTest::SetUp();
    DelayWrites([](uint64_t offset) { return offset != 0; });
    writer->Append(long_record, {kNoTimeout},
                   [this](Result<uint64_t> result) { offset = std::move(result); });
    executor.RunFor(100ms);
    isolated_hosts.insert("first");
    CompleteAppend(*reader);
  }

  Result<uint64_t> FinishAppend() {
    FillGapAfter(0s);
    FAIRFS_CHECK(executor.RunUntil([this] { return offset.has_value(); }));
    return *offset;
  }

  const std::string long_record = GenerateBytes(2 * kMiB);
  std::optional<Result<uint64_t>> offset;
};

TEST_F(ExpiredAppendTest, RangeThatWasReadAsZerosIsNotFilled) {
  executor.RunFor(2 * kSessionTimeout);
  const std::string contents = Read(*reader, 0, long_record.size());
  ASSERT_TRUE(contents.substr(kMinStripeUnit) == std::string(long_record.size() - kMinStripeUnit, '\0'));
  EXPECT_ERROR(FinishAppend(), ErrorCode::kOutcomeUnknown);
  EXPECT_TRUE(Read(*reader, 0, long_record.size()) == contents);
}

TEST_F(ExpiredAppendTest, RangeIsNotFilledAfterAReaderWithoutWritersHasSeenIt) {
  ASSERT_OK(Close(*reader));
  executor.RunFor(2 * kSessionTimeout);
  const auto file = Open(second);
  const std::string contents = Read(*file, 0, long_record.size());
  EXPECT_ERROR(FinishAppend(), ErrorCode::kOutcomeUnknown);
  EXPECT_TRUE(Read(*file, 0, long_record.size()) == contents);
}

TEST_F(ExpiredAppendTest, ReaderWaitsForAnAppendThatIsResumedJustAfterItsRound) {
  executor.RunFor(2 * kSessionTimeout);
  // The withdrawal of the expired session's write precedes the resumption.
  first.transport.interceptor = [delay = first.transport.interceptor](
                                    const Address& address, const Message& request, Callback<Message>& done) {
    const bool is_withdrawal =
        request.type == WriteRequest::kType && Decode<WriteRequest>(request.body)->is_withdrawn;
    return !is_withdrawal && delay(address, request, done);
  };
  RefuseCalls(second, SettleAppendsRequest::kType, ErrorCode::kUnavailable);
  executor.ScheduleAfter(1s, [this] { isolated_hosts.clear(); });
  executor.ScheduleAfter(10s, [this] { second.transport.interceptor = nullptr; });
  FillGapAfter(15s);
  EXPECT_TRUE(Read(*reader, 0, long_record.size()) == long_record);
  EXPECT_OK(FinishAppend());
}

TEST_F(DelayedAppendTest, HoleNeedsNoRoundOnceTheSessionOfAnAppenderHasExpired) {
  StartDelayedAppend();
  isolated_hosts.insert("first");
  ExtendFile();
  executor.RunFor(5min);
  RefuseCalls(second, DrainWritesRequest::kType, ErrorCode::kUnavailable);
  EXPECT_OK(TryRead(*reader, 100, 1, {.timeout = 1s}));
  second.transport.interceptor = nullptr;
  FillGapAfter(0s);
  executor.RunFor(10s);
}

TEST_F(DelayedAppendTest, HoleNeedsNoRoundOnceAnAppendThatYieldedItsLockHasEnded) {
  StartDelayedAppend();
  ExtendFile();
  CompleteAppend(*reader);
  FillGapAfter(0s);
  executor.RunFor(5s);
  RefuseCalls(second, DrainWritesRequest::kType, ErrorCode::kUnavailable);
  EXPECT_EQ(TryRead(*reader, 100, 1, {.timeout = 1s}).value_or(""), std::string(1, '\0'));
  second.transport.interceptor = nullptr;
}

TEST_F(DelayedAppendTest, AppendOfAnExpiredSessionMovesToTheNewEnd) {
  StartDelayedAppend();
  isolated_hosts.insert("first");
  ExtendFile();
  const std::string zeros(kRecordSize, '\0');
  ASSERT_EQ(Read(*reader, 0, data.size()), zeros);
  FillGapAfter(0s);
  executor.RunFor(10s);
  EXPECT_EQ(Read(*reader, 0, data.size()), zeros + record);
}

// The network holds the first attempt of an append at offset zero, and `first` is cut off.
class HeldAppendTest : public DelayedAppendTest {
 protected:
  void SetUp() override {
    DelayedAppendTest::SetUp();
    first.transport.interceptor = [this](const Address& address, const Message& request, Callback<Message>&) {
      if (request.type != WriteRequest::kType || !held_address.empty()) return false;
      held_address = address;
      held_request = request;
      isolated_hosts.insert("first");
      return false;
    };
    writer->Append(record, {kNoTimeout}, [this](const Result<uint64_t>& result) { offset = result.value(); });
    ASSERT_TRUE(executor.RunUntil([this] { return !held_address.empty(); }));
  }

  void DeliverHeldAttempt() {
    second.transport.Call(held_address, Lane::kData, held_request, 1s, [](const Result<Message>&) {});
    executor.RunFor(1s);
  }

  void FinishAppend() {
    isolated_hosts.clear();
    ASSERT_TRUE(executor.RunUntil([this] { return offset.has_value(); }));
  }

  const std::string zeros = std::string(kRecordSize, '\0');
  Address held_address;
  Message held_request;
  std::optional<uint64_t> offset;
};

TEST_F(HeldAppendTest, AttemptThatOutlastsItsSessionIsRefused) {
  ExtendFile();
  ASSERT_EQ(Read(*reader, 0, data.size()), zeros);
  DeliverHeldAttempt();
  EXPECT_EQ(Read(*reader, 0, data.size()), zeros);
  FinishAppend();
  EXPECT_EQ(offset, kRecordSize);
}

TEST_F(HeldAppendTest, AttemptThatFollowsItsWithdrawalIsRefusedAtAnyAge) {
  ExtendFile();
  executor.RunFor(2 * kSessionTimeout);
  FinishAppend();
  WriteRequest request = Decode<WriteRequest>(held_request.body).value();
  request.max_age.reset();
  held_request.body = Encode(request);
  DeliverHeldAttempt();
  EXPECT_EQ(Read(*reader, 0, data.size()), zeros + record);
}

TEST_F(HeldAppendTest, AttemptThatPrecededTheExpiryIsNotRepeated) {
  DeliverHeldAttempt();
  executor.RunFor(2 * kSessionTimeout);
  FinishAppend();
  EXPECT_EQ(offset, 0);
  EXPECT_EQ(Read(*reader, 0, data.size()), record);
}

TEST_F(DelayedAppendTest, AllocationInsideADelayedAppendIsOrderedWithIt) {
  StartDelayedAppend();
  ASSERT_OK(
      Wait<FileAttributes>([&](auto done) { reader->Truncate(1, /*grow_only=*/true, {}, std::move(done)); }));
  FillGapAfter(2s);
  const uint64_t first_size = GetSize(second);
  executor.RunFor(10s);
  const bool is_linearizable = first_size != 1 || GetSize(second) == 1 + record.size();
  EXPECT_TRUE(is_linearizable);
}

TEST_F(DelayedAppendTest, DelayedAllocationDoesNotTearAnAppendAfterATruncation) {
  ASSERT_OK(Write(*writer, kMinStripeUnit, "x"));
  StartDelayedAppend();
  TestClient third(*this, "third");
  const auto allocator = Open(third);
  RefuseCalls(third, WriteRequest::kType, ErrorCode::kUnavailable);
  std::optional<Result<FileAttributes>> allocated;
  allocator->Truncate(kMinStripeUnit + 100, /*grow_only=*/true, {kNoTimeout},
                      [&](Result<FileAttributes> result) { allocated = std::move(result); });
  ASSERT_TRUE(executor.RunUntil([&] { return third.transport.call_counts[WriteRequest::kType] != 0; }));
  first.transport.interceptor = nullptr;
  ASSERT_OK(Close(*writer));
  ASSERT_OK(Truncate(*reader, 0));
  // The allocation continues between the head and the tail of the next append.
  const auto appender = Open(first);
  DelayWrites([](uint64_t offset) { return offset != 0; });
  const std::string long_record = GenerateBytes(2 * kMinStripeUnit);
  std::optional<Result<uint64_t>> offset;
  appender->Append(long_record, {kNoTimeout}, [&](Result<uint64_t> result) { offset = std::move(result); });
  executor.RunFor(10s);
  third.transport.interceptor = nullptr;
  FillGapAfter(10s);
  ASSERT_TRUE(executor.RunUntil([&] { return offset && allocated; }));
  EXPECT_OK(*allocated);
  EXPECT_OK(*offset);
  EXPECT_TRUE(Read(*reader, 0, 2 * long_record.size()) == long_record);
  EXPECT_OK(Close(*allocator));
}

TEST_F(SettledSizeTest, ReaderWaitsWhileManyClientsHaveWritableHandles) {
  std::deque<TestClient> clients;
  std::deque<std::shared_ptr<FileHandle>> handles;
  for (int index = 0; index < 5; ++index)
    handles.push_back(Open(clients.emplace_back(*this, fmt::format("idle{}", index))));
  CreateGap();
  FillGapAfter(1s);
  EXPECT_EQ(ReadRecords(*reader), data);
}

TEST_F(SettledSizeTest, ReaderWaitsForWriterWhoseLeasesHaveExpired) {
  CreateGap();
  isolated_hosts.insert("first");
  FillGapAfter(14s);
  EXPECT_EQ(ReadRecords(*reader), data);
}

TEST_F(SettledSizeTest, ReaderWaitsForGapButNotForStoredZerosWithoutLeader) {
  CreateGap();
  ASSERT_OK(Write(*writer, 2 * kRecordSize, std::string(kRecordSize, '\0')));
  isolated_hosts.insert("metadata");
  FillGapAfter(10s);
  EXPECT_OK(TryRead(*reader, kRecordSize, 2 * kRecordSize, {1s}));
  EXPECT_EQ(ReadRecords(*reader), data);
}

TEST_F(SettledSizeTest, HoleOfDeadWriterIsReadOnceItsSessionHasExpired) {
  CreateGap();
  isolated_hosts.insert("first");
  const TimePoint start_time = executor.GetTime();
  EXPECT_EQ(ReadRecords(*reader), std::string(kRecordSize, '\0') + data.substr(kRecordSize));
  EXPECT_LT(executor.GetTime() - start_time, kSessionTimeout + 3s);
}

// Expected to fail; see journal/bugs/hang16-dead-writers-holes.md.
TEST_F(SettledSizeTest, HoleOfDeadWriterIsReadWithinThreeSeconds) {
  CreateGap();
  isolated_hosts.insert("first");
  const bool is_read = TryRead(*reader, 0, data.size(), {3s}).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_read), "is_read");
}

TEST_F(SettledSizeTest, SilentWriterDoesNotDelayHolesBeforeItsLastWrite) {
  ASSERT_OK(Write(*writer, 3 * kMiB, GenerateBytes(2 * kMiB)));
  isolated_hosts.insert("first");
  EXPECT_EQ(TryRead(*reader, 0, 3 * kMiB, {1s}).value_or("timeout"), std::string(3 * kMiB, '\0'));
  ASSERT_OK(Truncate(*reader, 8 * kMiB));
  EXPECT_EQ(TryRead(*reader, 5 * kMiB, kMiB, {1s}).value_or("timeout"), std::string(kMiB, '\0'));
  EXPECT_EQ(second.transport.call_counts[DrainWritesRequest::kType], 0);
}

TEST_F(SettledSizeTest, SilentWriterDoesNotDelayTheFollowerOfAnother) {
  TestClient third(*this, "third");
  const auto idle_handle = Open(third);
  CreateGap();
  isolated_hosts.insert("third");
  executor.ScheduleAfter(1s, [this] { first.transport.interceptor = nullptr; });
  EXPECT_EQ(TryRead(*reader, 0, data.size(), {3s}).value_or("timeout"), data);
}

TEST_F(SettledSizeTest, PrefixFromBeforeATruncationSettlesNothing) {
  ASSERT_OK(Write(*writer, 10 * kRecordSize, "x"));
  ASSERT_OK(Truncate(*writer, 0));
  CreateGap();
  FillGapAfter(1s);
  EXPECT_EQ(ReadRecords(*reader), data);
}

TEST_F(SettledSizeTest, SyncDoesNotSettleTheGapOfALaterWrite) {
  DelayWrites([this, start_time = executor.GetTime()](uint64_t offset) {
    return offset == kRecordSize || (offset == 0 && executor.GetTime() < start_time + 1s);
  });
  StartWrite(0);
  writer->Sync({}, [](const Result<void>& synced) { EXPECT_OK(synced); });
  StartWrite(kRecordSize);
  StartWrite(2 * kRecordSize);
  executor.RunFor(2s);
  TestClient third(*this, "third");
  const auto late_reader = Open(third);
  FillGapAfter(1s);
  EXPECT_EQ(ReadRecords(*late_reader), data);
}

TEST_F(SettledSizeTest, ReportOfAnotherClientsOverwriteDoesNotSettleAGap) {
  ASSERT_OK(Write(*writer, 0, "x"));
  DelayWrites([](uint64_t offset) { return offset == 1; });
  StartWrite(1);
  ASSERT_OK(Write(*writer, kRecordSize + 1, std::string_view(data).substr(kRecordSize + 1)));
  TestClient third(*this, "third");
  const auto overwriter = Open(third);
  ASSERT_OK(Write(*overwriter, 0, "x"));
  ASSERT_OK(Sync(*overwriter));
  ASSERT_OK(Close(*overwriter));
  FillGapAfter(1s);
  EXPECT_EQ(ReadRecords(*reader), data);
}

TEST_F(SettledSizeTest, WriterThatAlwaysHasSlowWritesInFlightDoesNotStarveReader) {
  // One write starts each second and takes 3 s. The write at offset 0 stays in flight for the first 10 s, so
  // that no prefix is settled, and the later ones descend.
  const TimePoint start_time = executor.GetTime();
  DelayWrites([&](uint64_t offset) {
    return executor.GetTime() <
           start_time + (offset == 0 ? 10s : 1s * (103 - static_cast<int64_t>(offset / kRecordSize)));
  });
  StartWrite(0);
  for (uint64_t index = 0; index < 60; ++index)
    executor.ScheduleAfter(1s * index, [this, index] { StartWrite((100 - index) * kRecordSize); });
  ASSERT_OK(Write(*writer, 200 * kRecordSize, "x"));
  executor.RunFor(12s);
  EXPECT_EQ(TryRead(*reader, 150 * kRecordSize, kRecordSize, {4s}).value_or("timeout"),
            std::string(kRecordSize, '\0'));
  EXPECT_NE(second.transport.call_counts[DrainWritesRequest::kType], 0);
}

TEST_F(SettledSizeTest, AbandonedOpenThatArrivesLateLeavesNoWriter) {
  // An earlier request is incomplete, so the leader cannot tell from the close that the open is abandoned.
  std::map<MessageType, std::pair<Address, Message>> held_requests;
  std::vector<Callback<Message>> held_callbacks;
  first.transport.interceptor = [&](const Address& address, const Message& request, Callback<Message>& done) {
    if (request.type != OpenRequest::kType && request.type != MakeNodeRequest::kType) return false;
    held_requests[request.type] = {address, request};
    held_callbacks.push_back(std::move(done));
    return true;
  };
  first.core.CallMetadata(MakeNodeRequest{.path = {.path = "other"}}, {2s}, [](const auto&) {});
  first.core.Open({.path = {.path = "file"}, .is_writable = true}, 0, {100ms}, [](const auto&) {});
  executor.RunFor(1s);
  const auto& [address, request] = held_requests.at(OpenRequest::kType);
  second.transport.Call(address, Lane::kControl, request, 1s, [](const Result<Message>&) {});
  executor.RunFor(3s);
  ASSERT_OK(Close(*writer));
  ASSERT_OK(Close(*reader));
  EXPECT_TRUE(Call(second, StatRequest{.path = {.path = "file"}}).value().is_size_exact);
}

TEST_F(SettledSizeTest, HolesBelowSettledSizeNeedNoMetadataRequest) {
  ASSERT_OK(Write(*writer, 0, "x"));
  ASSERT_OK(Truncate(*writer, kMiB));
  EXPECT_EQ(Read(*reader, 1, 1), std::string(1, '\0'));
  const uint64_t call_count = second.core.GetMetadataCallCount();
  const size_t read_count = second.transport.call_counts[ReadRequest::kType];
  for (uint64_t index = 1; index <= 10; ++index)
    ASSERT_EQ(Read(*reader, index * 4096, 4096), std::string(4096, '\0'));
  EXPECT_EQ(second.core.GetMetadataCallCount(), call_count);
  // A secondary refers a hole to the primary.
  EXPECT_LE(second.transport.call_counts[ReadRequest::kType] - read_count, 20);
}

}  // namespace
}  // namespace fairfs
