#include "client/test_fixture.h"

namespace fairfs {
namespace {

class FailureTest : public ClientTest {
 protected:
  // The first client's next successful write looks to it like a timeout after two seconds.
  void LoseNextAcknowledgement() {
    first.transport.interceptor = [this](const Address&, const Message& request, Callback<Message>& done) {
      if (request.type != WriteRequest::kType) return false;
      done = [this, done = std::move(done)](Result<Message> reply) mutable {
        if (!reply) return done(std::move(reply));
        first.transport.interceptor = nullptr;
        executor.ScheduleAfter(2s, [done = std::move(done)]() mutable {
          done(MakeError(ErrorCode::kOutcomeUnknown, "injected"));
        });
      };
      return false;
    };
  }
};

TEST_F(FailureTest, SilentStorageServerDelaysIoByLessThanThreeSeconds) {
  const auto file = Open(first);
  ASSERT_OK(Write(*file, 0, "old"));
  std::string primary;
  first.transport.interceptor = [&](const Address& address, const Message& request, Callback<Message>&) {
    if (request.type == WriteRequest::kType) primary = address.substr(0, address.find(':'));
    return false;
  };
  ASSERT_OK(Write(*file, 3, "er"));
  isolated_hosts = {primary};
  const TimePoint start_time = executor.GetTime();
  ASSERT_OK(Write(*file, 0, "new"));
  EXPECT_EQ(Read(*file, 0, 5), "newer");
  EXPECT_LT(executor.GetTime() - start_time, 3s);
}

TEST_F(FailureTest, ReadsAndOverwritesNeedNoMetadataServer) {
  const auto writer = Open(first);
  ASSERT_OK(Write(*writer, 0, std::string(2 * kMiB, 'a')));
  const auto file = Open(second);
  executor.RunFor(1s);
  isolated_hosts = {"metadata"};
  executor.RunFor(60s);
  ASSERT_OK(Write(*file, kMiB, "b", {.timeout = 1s}));
  EXPECT_EQ(TryRead(*file, kMiB - 1, 3, {.timeout = 1s}).value_or(""), "aba");
}

TEST_F(FailureTest, RetryAfterALostReplyDoesNotUndoALaterWrite) {
  const auto file = Open(first);
  const auto other = Open(second);
  LoseNextAcknowledgement();
  std::optional<Result<void>> result;
  file->Write(0, std::string_view("A"), {}, [&](Result<void> written) { result = std::move(written); });
  executor.RunFor(1s);
  EXPECT_EQ(Read(*other, 0, 1), "A");
  ASSERT_OK(Write(*other, 0, "B"));
  ASSERT_TRUE(executor.RunUntil([&] { return result.has_value(); }));
  EXPECT_OK(*result);
  EXPECT_EQ(Read(*other, 0, 1), "B");
}

TEST_F(FailureTest, RetryAfterALostReplyDoesNotUndoATruncation) {
  const auto file = Open(first);
  const auto other = Open(second);
  LoseNextAcknowledgement();
  std::optional<Result<void>> result;
  file->Write(2 * kMiB, std::string_view("A"), {},
              [&](Result<void> written) { result = std::move(written); });
  executor.RunFor(1s);
  EXPECT_EQ(Read(*other, 2 * kMiB, 1), "A");
  ASSERT_OK(Truncate(*other, 0));
  ASSERT_TRUE(executor.RunUntil([&] { return result.has_value(); }));
  EXPECT_OK(*result);
  EXPECT_EQ(GetSize(second), 0);
}

TEST_F(FailureTest, WriteWithAStaleLayoutSucceedsAfterALostRefusal) {
  const auto file = Open(first);
  const auto other = Open(second);
  ASSERT_OK(Write(*file, 2 * kMiB, "A"));
  for (const char* data : {"B", "C", "D", "E"}) {  // Most new layouts use another group.
    ASSERT_OK(Truncate(*other, 0));
    first.transport.interceptor = [this](const Address&, const Message& request, Callback<Message>& done) {
      if (request.type != WriteRequest::kType) return false;
      done = [this, done = std::move(done)](const Result<Message>&) mutable {
        first.transport.interceptor = nullptr;
        done(MakeError(ErrorCode::kOutcomeUnknown, "injected"));
      };
      return false;
    };
    ASSERT_OK(Write(*file, 2 * kMiB, data));
    EXPECT_EQ(Read(*other, 2 * kMiB, 1), data);
  }
}

TEST_F(FailureTest, TimeoutIsRetryableOnlyIfNoAttemptCanHaveTakenEffect) {
  const auto file = Open(first);
  RefuseCalls(first, WriteRequest::kType, ErrorCode::kUnavailable);
  EXPECT_ERROR(Write(*file, 0, "x", {.timeout = 1s}), ErrorCode::kDeadlineExceeded);
  LoseNextAcknowledgement();
  EXPECT_ERROR(Write(*file, 0, "x", {.timeout = 1s}), ErrorCode::kOutcomeUnknown);
  // The handle never saw the size, so the inode must not claim to know it.
  ASSERT_OK(Close(*file));
  EXPECT_EQ(GetSize(second), 1);
}

TEST_F(FailureTest, PartlyCompletedWriteHasAnUnknownOutcome) {
  const auto file = Open(first);
  RefuseCalls(first, GetSegmentsRequest::kType, ErrorCode::kUnavailable);
  EXPECT_ERROR(Write(*file, kMiB, "x", {.timeout = 1s}), ErrorCode::kDeadlineExceeded);
  EXPECT_ERROR(Write(*file, kMiB - 1, "xy", {.timeout = 1s}), ErrorCode::kOutcomeUnknown);
}

TEST_F(FailureTest, WriteWithoutATimeoutStopsAtTheMaximumRetryAge) {
  const auto file = Open(first);
  RefuseCalls(first, WriteRequest::kType, ErrorCode::kOutcomeUnknown);
  const TimePoint start_time = executor.GetTime();
  const Result<void> result = WaitForResult<void>(
      executor,
      [&](auto done) { file->Write(0, std::string_view("x"), {.timeout = kNoTimeout}, std::move(done)); },
      1h);
  EXPECT_ERROR(result, ErrorCode::kOutcomeUnknown);
  EXPECT_NEAR(ConvertToSeconds(executor.GetTime() - start_time), ConvertToSeconds(kMaxRetryAge), 1);
}

TEST_F(FailureTest, WriteIsNotRepeatedAfterAPartitionLongerThanTheMaximumRetryAge) {
  const auto file = Open(first);
  ASSERT_OK(Write(*file, 0, "initial"));
  drop_message = [&](const Envelope& envelope) {
    if (envelope.is_reply && envelope.type == WriteRequest::kType && envelope.destination == "first")
      isolated_hosts = {"first"};
    return envelope.destination == "first" && isolated_hosts.contains("first");
  };
  std::optional<Result<void>> result;
  file->Write(0, std::string_view("old"), {.timeout = kNoTimeout},
              [&](Result<void> written) { result = written; });
  executor.RunFor(kMaxRetryAge + 1s);
  ASSERT_TRUE(result);
  EXPECT_ERROR(*result, ErrorCode::kOutcomeUnknown);
  const size_t attempt_count = first.transport.call_counts[WriteRequest::kType];
  drop_message = nullptr;
  isolated_hosts = {};
  executor.RunFor(10s);
  EXPECT_EQ(first.transport.call_counts[WriteRequest::kType], attempt_count);
}

TEST_F(FailureTest, ChangeIsNotRepeatedWhenItsAttemptEndsAfterTheMaximumRetryAge) {
  Open(first);
  Callback<Message> end_attempt;
  first.transport.interceptor = [&](const Address&, const Message& request, Callback<Message>& done) {
    if (request.type != RemoveRequest::kType || first.transport.call_counts[request.type] > 1) return false;
    end_attempt = std::move(done);
    return true;
  };
  std::optional<Result<void>> result;
  first.core.CallMetadata(RemoveRequest{.path = {.path = "file"}}, {.timeout = kNoTimeout},
                          [&](const auto& reply) { result = reply ? Result<void>() : ForwardError(reply); });
  executor.RunFor(kMaxRetryAge + 1ms);
  end_attempt(MakeError(ErrorCode::kOutcomeUnknown, "the process was suspended"));
  executor.RunFor(1s);
  ASSERT_TRUE(result);
  EXPECT_ERROR(*result, ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(first.transport.call_counts[RemoveRequest::kType], 1);
}

TEST_F(FailureTest, CloseIsRepeatedBeyondTheMaximumRetryAge) {
  const auto file = Open(first);
  RefuseCalls(first, CloseRequest::kType, ErrorCode::kOutcomeUnknown);
  std::optional<Result<void>> result;
  file->Close({.timeout = kNoTimeout}, [&](Result<void> closed) { result = closed; });
  executor.RunFor(kMaxRetryAge + 1min);
  first.transport.interceptor = nullptr;
  executor.RunFor(10s);
  ASSERT_TRUE(result);
  EXPECT_OK(*result);
}

TEST_F(FailureTest, CancellationEndsOperationsOnASilentCluster) {
  const auto file = Open(first);
  isolated_hosts = {"first"};
  const CallOptions options{kNoTimeout, std::make_shared<CancellationToken>()};
  executor.ScheduleAfter(1s, [&] { options.cancellation->Cancel(); });
  EXPECT_ERROR(TryRead(*file, 0, 1, options), ErrorCode::kCancelled);
  EXPECT_ERROR(Write(*file, 0, "x", options), ErrorCode::kCancelled);
  EXPECT_ERROR(Call(first, MakeNodeRequest{.path = {.path = "directory"}}, options), ErrorCode::kCancelled);
}

TEST_F(FailureTest, MutationWithALostReplyTakesEffectOnce) {
  size_t reply_count = 0;
  drop_message = [&](const Envelope& envelope) {
    return envelope.is_reply && envelope.type == MakeNodeRequest::kType && ++reply_count <= 2;
  };
  EXPECT_ERROR(Call(first, MakeNodeRequest{.path = {.path = "a"}}, {.timeout = 1s}),
               ErrorCode::kOutcomeUnknown);
  EXPECT_OK(Call(first, MakeNodeRequest{.path = {.path = "b"}}));
}

TEST_F(FailureTest, AbandonedOpenReleasesItsHandle) {
  ASSERT_OK(Close(*Open(second)));
  drop_message = [](const Envelope& envelope) {
    return envelope.is_reply && envelope.type == OpenRequest::kType;
  };
  EXPECT_ERROR(Wait<std::shared_ptr<FileHandle>>([&](auto done) {
                 first.core.Open({.path = {.path = "file"}, .is_writable = true}, 0, {.timeout = 1s},
                                 std::move(done));
               }),
               ErrorCode::kOutcomeUnknown);
  executor.RunFor(1s);
  EXPECT_TRUE(Call(second, StatRequest{.path = {.path = "file"}}).value().is_size_exact);
}

TEST_F(FailureTest, DamagedReplyIsReadFromTheOtherReplica) {
  const auto file = Open(first);
  ASSERT_OK(Write(*file, 0, "data"));
  executor.RunFor(1s);
  std::vector<Address> addresses;
  first.transport.interceptor = [&](const Address& address, const Message& request, Callback<Message>& done) {
    if (request.type != ReadRequest::kType) return false;
    addresses.push_back(address);
    if (address != addresses.front()) return false;
    done = [done = std::move(done)](Result<Message> reply) mutable {
      if (reply) reply->payload = Buffer::CopyFrom("dbta");
      done(std::move(reply));
    };
    return false;
  };
  EXPECT_EQ(Read(*file, 0, 4), "data");
  EXPECT_EQ(addresses.size(), 2);
  RefuseCalls(first, ReadRequest::kType, ErrorCode::kCorrupt);
  EXPECT_ERROR(TryRead(*file, 0, 4), ErrorCode::kCorrupt);
}

TEST_F(FailureTest, RepliesThatAreDamagedInTransitAreRetried) {
  const auto file = Open(first);
  ASSERT_OK(Write(*file, 0, "data"));
  executor.RunFor(1s);
  int read_count = 0;
  first.transport.interceptor = [&](const Address&, const Message& request, Callback<Message>& done) {
    if (request.type != ReadRequest::kType || ++read_count > 10) return false;
    done = [done = std::move(done)](Result<Message> reply) mutable {
      if (reply) reply->payload = Buffer::CopyFrom("dbta");
      done(std::move(reply));
    };
    return false;
  };
  EXPECT_EQ(TryRead(*file, 0, 4).value_or(""), "data");
}

TEST_F(FailureTest, WritesCompleteIfTheirLinkDelaysThemBeyondTheFirstTimeout) {
  const auto file = Open(first);
  network.SetDeliveryPolicy([](const Envelope& envelope) {
    return Delivery{.delay = envelope.type == WriteRequest::kType && envelope.is_reply ? 10s : 0s};
  });
  EXPECT_OK(Write(*file, 0, GenerateBytes(8 * kMiB), {.timeout = 2min}));
}

TEST_F(FailureTest, ReadsUseASlowLinkForRepliesThatAreNotDiscarded) {
  constexpr uint64_t kLinkBytesPerSecond = 2 * kMiB;
  const auto file = Open(first);
  const std::string data = GenerateBytes(64 * kMiB);
  ASSERT_OK(Write(*file, 0, data));
  network.SetDeliveryPolicy([this, idle_time = executor.GetTime()](const Envelope& envelope) mutable {
    if (envelope.destination != "first" || !envelope.source.starts_with("storage")) return Delivery{};
    idle_time = std::max(idle_time, executor.GetTime()) + Duration(1s) * static_cast<int64_t>(envelope.size) /
                                                              static_cast<int64_t>(kLinkBytesPerSecond);
    return Delivery{.delay = idle_time - executor.GetTime()};
  });
  // The data takes 32 s.
  EXPECT_TRUE(TryRead(*file, 0, data.size(), {.timeout = 150s}).value_or("") == data);
}

TEST_F(FailureTest, ReadLeavesAReplicaThatOnlyThisClientCannotReach) {
  const auto file = Open(first);
  ASSERT_OK(Write(*file, 0, "data"));
  executor.RunFor(1s);
  std::string unreachable_host;
  drop_message = [&](const Envelope& envelope) {
    if (envelope.type != ReadRequest::kType || envelope.is_reply) return false;
    if (unreachable_host.empty()) unreachable_host = envelope.destination;
    return envelope.destination == unreachable_host;
  };
  EXPECT_EQ(TryRead(*file, 0, 4, {.timeout = 2s}).value_or(""), "data");
  EXPECT_EQ(TryRead(*file, 0, 4, {.timeout = 100ms}).value_or(""), "data");
}

TEST_F(FailureTest, ExpiredCapabilityIsRenewed) {
  const auto file = Open(first);
  RefuseCalls(first, WriteRequest::kType, ErrorCode::kCapabilityExpired, 1);
  ASSERT_OK(Write(*file, 0, "x"));
  EXPECT_EQ(first.transport.call_counts[GetSegmentsRequest::kType], 1);
}

TEST_F(FailureTest, HandleSurvivesTheExpiryOfItsSession) {
  const auto file = Open(first);
  isolated_hosts = {"first"};
  executor.RunFor(2 * kSessionTimeout);
  isolated_hosts = {};
  ASSERT_OK(Write(*file, 5 * kMiB, "x"));
  EXPECT_EQ(GetSize(second), 5 * kMiB + 1);
}

TEST_F(FailureTest, UnlinkedFileIsReadableUntilItsSessionExpiresAndThenFails) {
  const auto file = Open(first);
  ASSERT_OK(Write(*file, 0, "data"));
  ASSERT_OK(Call(second, RemoveRequest{.path = {.path = "file"}}));
  executor.RunFor(2 * kSessionTimeout);
  EXPECT_EQ(Read(*file, 0, 10), "data");
  isolated_hosts = {"first"};
  executor.RunFor(2 * kSessionTimeout);
  isolated_hosts = {};
  EXPECT_ERROR(TryRead(*file, 0, 4), ErrorCode::kStaleHandle);
  EXPECT_ERROR(TryRead(*file, kTiB, 4), ErrorCode::kStaleHandle);
  EXPECT_ERROR(Write(*file, 0, "x"), ErrorCode::kStaleHandle);
}

TEST_F(FailureTest, DeferredWritesAreSentAgainInOrderAndWithinTheWindow) {
  const auto file = Open(first);
  ASSERT_OK(Write(*file, 0, "x"));
  first.transport.call_counts.clear();
  const TimePoint retry_time = executor.GetTime() + 500ms;
  std::vector<uint64_t> offsets;
  size_t held_count = 0;
  first.transport.interceptor = [&](const Address&, const Message& request, Callback<Message>& done) {
    if (request.type != WriteRequest::kType) return false;
    const bool is_admitted = executor.GetTime() >= retry_time;
    if (is_admitted) offsets.push_back(Decode<WriteRequest>(request.body)->offset);
    EXPECT_TRUE(!is_admitted || held_count < 2);
    ++held_count;
    executor.ScheduleAfter(1ms, [&, is_admitted, done = std::move(done)]() mutable {
      --held_count;
      done(Message{WriteRequest::kType, Encode(WriteReply{{is_admitted, 500ms, /*window_bytes=*/2}})});
    });
    return true;
  };
  size_t success_count = 0;
  for (uint64_t offset = 0; offset < 5; ++offset) {
    file->Write(offset, std::string_view("x"), {},
                [&](Result<void> result) { success_count += result ? 1 : 0; });
  }
  ASSERT_TRUE(executor.RunUntil([&] { return success_count == 5; }));
  EXPECT_EQ(offsets, (std::vector<uint64_t>{0, 1, 2, 3, 4}));
  EXPECT_EQ(first.transport.call_counts[WriteRequest::kType], 10);
}

// The disk defers the writes with a window of one, and then serves each admitted write after 1 s.
TEST_F(FailureTest, WindowDoesNotHoldWritesBehindASlowAdmittedOne) {
  constexpr uint64_t kWriteCount = 16;
  const auto file = Open(first);
  ASSERT_OK(Write(*file, 0, "x"));
  const TimePoint retry_time = executor.GetTime() + 100ms;
  first.transport.interceptor = [&](const Address&, const Message& request, Callback<Message>& done) {
    if (request.type != WriteRequest::kType) return false;
    const bool is_admitted = executor.GetTime() >= retry_time;
    executor.ScheduleAfter(is_admitted ? 1s : 1ms, [is_admitted, done = std::move(done)]() mutable {
      done(Message{WriteRequest::kType, Encode(WriteReply{{is_admitted, 100ms, /*window_bytes=*/1}})});
    });
    return true;
  };
  uint64_t success_count = 0;
  for (uint64_t offset = 0; offset < kWriteCount; ++offset) {
    file->Write(offset, std::string_view("x"), {},
                [&](Result<void> result) { success_count += result ? 1 : 0; });
  }
  ASSERT_TRUE(executor.RunUntil([&] { return success_count == kWriteCount; }));
  EXPECT_LT(ConvertToSeconds(executor.GetTime() - retry_time), 1.5);
}

}  // namespace
}  // namespace fairfs
