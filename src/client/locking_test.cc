#include <gtest/gtest-spi.h>

#include "client/test_fixture.h"

namespace fairfs {
namespace {

constexpr FileLock kExclusiveLock{.mode = LockMode::kExclusive};

class LockingTest : public ClientTest {
 protected:
  Result<void> SetLock(FileHandle& file, const FileLock& lock, bool wait, const CallOptions& options = {}) {
    return Wait<void>([&](auto done) { file.SetLock(lock, wait, options, std::move(done)); });
  }

  Result<uint64_t> Append(FileHandle& file, std::string_view data, const CallOptions& options = {}) {
    return Wait<uint64_t>([&](auto done) { file.Append(data, options, std::move(done)); });
  }

  void DropRepliesToFirstClient() {
    drop_message = [](const Envelope& envelope) { return envelope.destination == "first"; };
  }

  // The first client's writes are lost after `write_count` have been sent.
  void StallWrites(size_t write_count) {
    drop_message = [this, write_count](const Envelope& envelope) mutable {
      if (envelope.type != WriteRequest::kType || envelope.source != "first") return false;
      is_stalled |= write_count-- == 0;
      return is_stalled;
    };
  }

  void StartStalledPossibleAppend(FileHandle& file, const PossibleAppend& write, size_t write_count) {
    StallWrites(write_count);
    file.WritePossibleAppend(write, {}, [this, write](const Result<void>& written) {
      stalled_offset = written ? Result<uint64_t>(write.extent.offset) : ForwardError(written);
    });
    executor.RunFor(1s);
  }

  void StartStalledAppend(FileHandle& file, std::string_view data, size_t write_count) {
    StallWrites(write_count);
    file.Append(data, {}, [this](Result<uint64_t> offset) { stalled_offset = std::move(offset); });
    executor.RunFor(1s);
  }

  Result<uint64_t> FinishStalledAppend() {
    drop_message = nullptr;
    isolated_hosts = {};
    FAIRFS_CHECK(executor.RunUntil([&] { return stalled_offset.has_value(); }));
    return *stalled_offset;
  }

  bool is_stalled = false;
  std::optional<Result<uint64_t>> stalled_offset;
};

TEST_F(LockingTest, WaiterGetsTheLockAfterItsRelease) {
  const auto holder = Open(first);
  const auto waiter = Open(second);
  ASSERT_OK(SetLock(*holder, kExclusiveLock, /*wait=*/false));
  EXPECT_ERROR(SetLock(*waiter, kExclusiveLock, /*wait=*/false), ErrorCode::kWouldBlock);
  EXPECT_FALSE(SetLock(*waiter, kExclusiveLock, /*wait=*/true, {.timeout = 2 * kSessionTimeout}));
  executor.ScheduleAfter(
      1s, [&] { holder->SetLock({}, false, {}, [](Result<void> result) { EXPECT_OK(result); }); });
  EXPECT_OK(SetLock(*waiter, kExclusiveLock, /*wait=*/true, {.timeout = 2s}));
}

TEST_F(LockingTest, WaiterNoticesItsTimeoutWithinOneCheckInterval) {
  const auto holder = Open(first);
  const auto waiter = Open(second);
  ASSERT_OK(SetLock(*holder, kExclusiveLock, /*wait=*/false));
  for (Duration timeout = 500ms; timeout < 600ms; timeout += 10ms) {
    const TimePoint start_time = executor.GetTime();
    EXPECT_ERROR(SetLock(*waiter, kExclusiveLock, /*wait=*/true, {.timeout = timeout}),
                 ErrorCode::kDeadlineExceeded);
    EXPECT_LE(executor.GetTime() - start_time, timeout + 20ms);
  }
}

TEST_F(LockingTest, GrantAfterTheTimeoutIsReleased) {
  const auto late = Open(first);
  const auto other = Open(second);
  DropRepliesToFirstClient();
  EXPECT_ERROR(SetLock(*late, kExclusiveLock, /*wait=*/true, {.timeout = 1s}), ErrorCode::kDeadlineExceeded);
  drop_message = nullptr;
  EXPECT_OK(SetLock(*other, kExclusiveLock, /*wait=*/true, {.timeout = 5s}));
}

TEST_F(LockingTest, ConversionAfterTheTimeoutKeepsTheLock) {
  const auto late = Open(first);
  const auto other = Open(second);
  ASSERT_OK(SetLock(*late, {.mode = LockMode::kShared}, /*wait=*/false));
  DropRepliesToFirstClient();
  EXPECT_ERROR(SetLock(*late, kExclusiveLock, /*wait=*/true, {.timeout = 1s}), ErrorCode::kOutcomeUnknown);
  drop_message = nullptr;
  EXPECT_FALSE(SetLock(*other, kExclusiveLock, /*wait=*/true, {.timeout = 5s}));
}

TEST_F(LockingTest, RetriedUnlockDoesNotRemoveALaterLock) {
  const auto holder = Open(first);
  const auto other = Open(second);
  ASSERT_OK(SetLock(*holder, kExclusiveLock, /*wait=*/false));
  RefuseCalls(first, SetLockRequest::kType, ErrorCode::kUnavailable, /*count=*/1);
  holder->SetLock({}, /*wait=*/false, {}, [](Result<void> result) { EXPECT_OK(result); });
  ASSERT_OK(SetLock(*holder, kExclusiveLock, /*wait=*/false));
  executor.RunFor(1s);
  EXPECT_ERROR(SetLock(*other, kExclusiveLock, /*wait=*/false), ErrorCode::kWouldBlock);
}

TEST_F(LockingTest, RecordedGrantOfAnExpiredSessionIsNotReturned) {
  const auto late = Open(first);
  const auto other = Open(second);
  DropRepliesToFirstClient();
  std::optional<Result<void>> result;
  late->SetLock(kExclusiveLock, /*wait=*/false, {.timeout = 10min},
                [&](Result<void> value) { result = value; });
  executor.RunFor(100ms);
  isolated_hosts = {"first"};
  ASSERT_OK(SetLock(*other, kExclusiveLock, /*wait=*/true));
  isolated_hosts = {};
  // The lock request gets its reply before any other request finds the handle lost.
  drop_message = [](const Envelope& envelope) {
    return envelope.source == "first" && envelope.type != SetLockRequest::kType &&
           envelope.type != OpenRequest::kType && envelope.type != TestLockRequest::kType;
  };
  ASSERT_TRUE(executor.RunUntil([&] { return result.has_value(); }));
  EXPECT_ERROR(result.value_or(Result<void>()), ErrorCode::kWouldBlock);
}

TEST_F(LockingTest, CloseThatTimesOutReleasesItsLocks) {
  const auto holder = Open(first);
  const auto other = Open(second);
  const auto unrelated = Open(first, "unrelated");
  ASSERT_OK(SetLock(*holder, kExclusiveLock, /*wait=*/false));
  isolated_hosts = {"first"};
  const TimePoint start_time = executor.GetTime();
  EXPECT_ERROR(
      Wait<void>([&](auto done) { holder->CloseAndUnlock({FileLock()}, {.timeout = 1s}, std::move(done)); }),
      ErrorCode::kOutcomeUnknown);
  EXPECT_LE(executor.GetTime() - start_time, 1020ms);
  isolated_hosts = {};
  EXPECT_OK(SetLock(*other, kExclusiveLock, /*wait=*/true, {.timeout = 5s}));
}

TEST_F(LockingTest, ConcurrentAppendsDoNotOverlap) {
  const std::array files{Open(first), Open(first), Open(second)};
  constexpr size_t kRecordSize = 70'000;
  std::vector<std::string> records(30);
  std::map<uint64_t, size_t> record_by_offset;
  for (size_t index = 0; index < records.size(); ++index) {
    records[index] = GenerateBytes(kRecordSize, index + 1);
    files[index % files.size()]->Append(records[index], {}, [&, index](Result<uint64_t> offset) {
      ASSERT_OK(offset);
      record_by_offset[*offset] = index;
    });
  }
  ASSERT_TRUE(executor.RunUntil([&] { return record_by_offset.size() == records.size(); }));
  EXPECT_EQ(GetSize(second), records.size() * kRecordSize);
  for (const auto& [offset, index] : record_by_offset)
    EXPECT_TRUE(Read(*files[0], offset, kRecordSize) == records[index]);
}

TEST_F(LockingTest, AppendThatTimesOutKeepsItsRange) {
  const auto slow = Open(first);
  const auto other = Open(second);
  drop_message = [](const Envelope& envelope) {
    return envelope.type == WriteRequest::kType && envelope.source == "first";
  };
  EXPECT_ERROR(Append(*slow, "slow", {.timeout = 1s}), ErrorCode::kOutcomeUnknown);
  EXPECT_ERROR(Append(*slow, "queued", {.timeout = 1s}), ErrorCode::kDeadlineExceeded);
  drop_message = nullptr;
  EXPECT_EQ(Append(*other, "next").value_or(0), 4);
  EXPECT_EQ(Append(*slow, "last").value_or(0), 8);
  EXPECT_EQ(Read(*other, 0, 100), "slownextlast");
}

TEST_F(LockingTest, AppendThatLosesItsLockDoesNotOverwriteLaterAppend) {
  const auto slow = Open(first);
  const auto other = Open(second);
  bool is_cut_off = false;
  drop_message = [&](const Envelope& envelope) {
    is_cut_off |= envelope.type == WriteRequest::kType;
    return is_cut_off && envelope.source == "first";
  };
  std::optional<Result<uint64_t>> slow_offset;
  slow->Append(std::string_view("slow"), {},
               [&](Result<uint64_t> offset) { slow_offset = std::move(offset); });
  executor.RunFor(2 * kSessionTimeout);
  EXPECT_EQ(Append(*other, "next").value_or(1), 0);
  drop_message = nullptr;
  ASSERT_TRUE(executor.RunUntil([&] { return slow_offset.has_value(); }));
  EXPECT_EQ(slow_offset->value_or(0), 4);
  EXPECT_EQ(Read(*other, 0, 100), "nextslow");
}

TEST_F(LockingTest, AppendDoesNotStartInsideAPossibleAppend) {
  const auto writer = Open(first);
  const auto other = Open(second);
  ASSERT_OK(Write(*other, kMiB - 11, "x"));
  const std::string record = GenerateBytes(100);
  StartStalledPossibleAppend(*writer, {.extent = {kMiB - 10, record}}, /*write_count=*/1);
  EXPECT_ERROR(Append(*other, "early", {.timeout = 1s}), ErrorCode::kDeadlineExceeded);
  ASSERT_OK(FinishStalledAppend());
  ASSERT_OK(Append(*other, "next"));
  EXPECT_TRUE(Read(*other, kMiB - 10, kMiB) == record + "next");
}

TEST_F(LockingTest, PossibleAppendCompletesOverAConcurrentWrite) {
  const auto writer = Open(first);
  const auto other = Open(second);
  ASSERT_OK(Write(*other, kMiB - 11, "x"));
  const std::string record = GenerateBytes(100);
  StartStalledPossibleAppend(*writer, {.extent = {kMiB - 10, record}}, /*write_count=*/1);
  ASSERT_OK(Write(*other, kMiB + 5, "other"));
  ASSERT_OK(FinishStalledAppend());
  EXPECT_TRUE(Read(*other, kMiB - 10, kMiB) == record);
}

TEST_F(LockingTest, PossibleAppendThatLosesItsLockOrSessionIsCompleted) {
  for (const Duration outage : {0s, 60s}) {
    const std::string path = std::to_string(outage.count());
    const auto writer = Open(first, path);
    const auto other = Open(second, path);
    ASSERT_OK(Write(*other, kMiB - 11, "x"));
    const std::string record = GenerateBytes(100);
    is_stalled = false;
    stalled_offset.reset();
    StartStalledPossibleAppend(*writer, {.extent = {kMiB - 10, record}}, /*write_count=*/1);
    isolated_hosts = {"first"};
    executor.RunFor(outage);
    EXPECT_EQ(Append(*other, "next").value_or(0), kMiB + 90);
    EXPECT_OK(FinishStalledAppend());
    EXPECT_TRUE(Read(*other, kMiB - 10, kMiB) == record + "next");
  }
}

TEST_F(LockingTest, PossibleAppendWaitsForTheLockWhileTheLeaderAnswers) {
  const auto appender = Open(first);
  const auto other = Open(second);
  ASSERT_OK(Write(*other, kMiB - 11, "x"));
  const std::string record = GenerateBytes(100);
  StartStalledAppend(*appender, record, /*write_count=*/1);
  executor.ScheduleAfter(3s, [this] { drop_message = nullptr; });
  // Its offset is the present size, which is the end of the other append's head.
  const std::string data = GenerateBytes(2 * kMiB, /*seed=*/2);
  EXPECT_ERROR(Wait<void>([&](auto done) {
                 other->WritePossibleAppend({.extent = {kMiB, data}}, {}, std::move(done));
               }),
               ErrorCode::kAlreadyExists);
  EXPECT_OK(FinishStalledAppend());
  EXPECT_TRUE(Read(*other, kMiB - 10, 4 * kMiB) == record);
}

TEST_F(LockingTest, PossibleAppendDoesNotStartInsideAnAppendThatHasLostItsLock) {
  const auto appender = Open(first);
  const auto other = Open(second);
  ASSERT_OK(Write(*other, kMiB - 11, "x"));
  const std::string record = GenerateBytes(100);
  StartStalledAppend(*appender, record, /*write_count=*/0);
  isolated_hosts = {"first"};
  EXPECT_ERROR(
      Wait<void>([&](auto done) {
        other->WritePossibleAppend({.extent = {kMiB - 10, std::string_view("next")}}, {}, std::move(done));
      }),
      ErrorCode::kAlreadyExists);
  EXPECT_EQ(FinishStalledAppend().value_or(0), kMiB - 10);
}

TEST_F(LockingTest, PossibleAppendWaitsForALeaderThatOtherClientsReach) {
  const auto writer = Open(first);
  const auto other = Open(second);
  const uint64_t offset = kMiB + kMinStripeUnit - 10;
  ASSERT_OK(Write(*writer, kMiB, "x"));  // Allocates the next segment.
  ASSERT_OK(Truncate(*writer, offset));
  ASSERT_OK(Write(*writer, kMiB, "x"));
  const std::string record = GenerateBytes(100);
  drop_message = [write_count = 0](const Envelope& envelope) mutable {
    if (envelope.source != "first") return false;
    return envelope.destination == "metadata" || (envelope.type == WriteRequest::kType && ++write_count > 1);
  };
  writer->WritePossibleAppend({.extent = {offset, record}}, {}, [this](const Result<void>& written) {
    stalled_offset = written ? Result<uint64_t>(0) : ForwardError(written);
  });
  executor.RunFor(3s);
  ASSERT_OK(Append(*other, "next"));
  EXPECT_ERROR(FinishStalledAppend(), ErrorCode::kAlreadyExists);
  EXPECT_EQ(Read(*other, offset, kMiB), "next");
}

// LOSS50, expected to fail.
TEST_F(LockingTest, KnownIssuePossibleAppendWithoutALeaderIsTorn) {
  const auto writer = Open(first);
  const auto other = Open(second);
  ASSERT_OK(Write(*writer, kMiB, "x"));  // Allocates the next segment.
  ASSERT_OK(Truncate(*writer, kMiB + kMinStripeUnit - 10));
  ASSERT_OK(Write(*writer, kMiB, "x"));
  const std::string record = GenerateBytes(100);
  isolated_hosts = {"metadata"};
  StartStalledPossibleAppend(*writer, {.extent = {kMiB + kMinStripeUnit - 10, record}}, /*write_count=*/1);
  executor.RunFor(2s);
  isolated_hosts = {};
  const Result<uint64_t> offset = Append(*other, "next");
  ASSERT_OK(offset);
  const bool is_complete = FinishStalledAppend().has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_complete), "is_complete");
  EXPECT_EQ(Read(*other, *offset, 4), "next");
}

TEST_F(LockingTest, SilentAppenderDelaysOthersByLessThanThreeSeconds) {
  // It falls silent before its size query, its reservation, its head and its tail.
  const std::vector<std::pair<MessageType, int>> lost_messages = {{DataEndRequest::kType, 1},
                                                                  {ReserveAppendRequest::kType, 1},
                                                                  {WriteRequest::kType, 1},
                                                                  {WriteRequest::kType, 2}};
  const std::string record = GenerateBytes(2 * kMiB);
  for (const auto& [type, number] : lost_messages) {
    const std::string path = fmt::format("{}-{}", type, number);
    const auto appender = Open(first, path);
    const auto other = Open(second, path);
    drop_message = [this, type = type, count = number](const Envelope& envelope) mutable {
      return envelope.source == "first" && envelope.type == type && --count == 0 &&
             isolated_hosts.insert("first").second;
    };
    stalled_offset.reset();
    appender->Append(record, {kNoTimeout},
                     [this](Result<uint64_t> offset) { stalled_offset = std::move(offset); });
    ASSERT_TRUE(executor.RunUntil([this] { return !isolated_hosts.empty(); }));
    EXPECT_OK(Append(*other, "next", {.timeout = 3s}));
    EXPECT_OK(FinishStalledAppend());
    const bool was_head_stored = type == WriteRequest::kType && number == 2;
    EXPECT_TRUE(Read(*other, 0, 8 * kMiB) == (was_head_stored ? record + "next" : "next" + record));
  }
}

// `first` has reserved a range for a record with a tail, and dies before its head is stored.
class AbandonedReservationTest : public LockingTest {
 protected:
  static constexpr uint64_t kInitialSize = kMiB - 8;

  void SetUp() override {
    LockingTest::SetUp();
    appender = Open(first);
    other = Open(second);
    ASSERT_OK(Write(*other, kInitialSize - 1, "x"));
    StartStalledAppend(*appender, record, /*write_count=*/0);
    isolated_hosts = {"first"};
  }

  // The stalled append must follow `expected`, and leave no gap.
  void ExpectAppendedData(const std::string& expected) {
    EXPECT_EQ(GetSize(second), kInitialSize + expected.size());
    EXPECT_EQ(FinishStalledAppend().value_or(0), kInitialSize + expected.size());
    EXPECT_TRUE(Read(*other, kInitialSize, kMiB) == expected + record);
  }

  const std::string record = GenerateBytes(100'000);
  std::shared_ptr<FileHandle> appender;
  std::shared_ptr<FileHandle> other;
};

TEST_F(AbandonedReservationTest, NextAppendTakesTheRange) {
  // It ends where the head of the stalled append would.
  ASSERT_OK(Append(*other, "8 bytes.", {.timeout = 3s}));
  ASSERT_OK(Append(*other, "last", {.timeout = 1s}));
  ExpectAppendedData("8 bytes.last");
}

TEST_F(AbandonedReservationTest, NextAppendFollowsAWriteThatHasTakenTheHead) {
  ASSERT_OK(Write(*other, kInitialSize, "pwrite"));
  ASSERT_OK(Append(*other, "next", {.timeout = 3s}));
  ExpectAppendedData("pwritenext");
}

TEST_F(AbandonedReservationTest, SessionExpiryDoesNotExtendTheFile) {
  executor.RunFor(2 * kSessionTimeout);
  ExpectAppendedData("");
}

TEST_F(AbandonedReservationTest, SettledSizeCancelsTheReservation) {
  ASSERT_OK(Close(*other));
  executor.RunFor(4min);
  other = Open(second);
  ASSERT_OK(Wait<FileAttributes>(
      [&](auto done) { other->Truncate(kInitialSize + 1, /*grow_only=*/true, {}, std::move(done)); }));
  ExpectAppendedData(std::string(1, '\0'));
}

TEST_F(LockingTest, ExpiredAppendPrecedesATruncationIntoItsTail) {
  const auto appender = Open(first);
  ASSERT_OK(Write(*appender, kMiB - 11, "x"));
  const std::string record = GenerateBytes(100);
  StartStalledAppend(*appender, record, /*write_count=*/1);
  isolated_hosts = {"first"};
  executor.RunFor(4min);
  ASSERT_OK(Call(second, TruncateRequest{.path = {.path = "file"}, .size = kMiB + 20}));
  const auto other = Open(second);
  EXPECT_EQ(Append(*other, "next").value_or(0), kMiB + 20);
  EXPECT_EQ(FinishStalledAppend().value_or(0), kMiB - 10);
  EXPECT_TRUE(Read(*other, kMiB - 10, 200) == record.substr(0, 30) + "next");
}

TEST_F(LockingTest, AppendDoesNotUseASizeFromAfterTheLossOfItsLock) {
  const auto slow = Open(first);
  const auto other = Open(second);
  ASSERT_OK(Write(*other, kMiB - 11, "x"));
  bool is_tail_held = true;
  drop_message = [&](const Envelope& envelope) {
    if (envelope.source == "first" && envelope.type == ReserveAppendRequest::kType) return !is_stalled;
    if (envelope.source == "first" && envelope.type == DataEndRequest::kType) return !is_stalled;
    return false;
  };
  second.transport.interceptor = [&](const Address&, const Message& request, Callback<Message>& done) {
    if (request.type != WriteRequest::kType || Decode<WriteRequest>(request.body)->offset != kMiB ||
        !is_tail_held)
      return false;
    is_stalled = true;
    executor.Post(
        [done = std::move(done)]() mutable { done(MakeError(ErrorCode::kUnavailable, "delayed")); });
    return true;
  };
  slow->Append(std::string_view("slow"), {},
               [this](Result<uint64_t> offset) { stalled_offset = std::move(offset); });
  executor.RunFor(100ms);
  executor.ScheduleAfter(6s, [&] { is_tail_held = false; });
  const std::string record = GenerateBytes(100);
  EXPECT_EQ(Append(*other, record).value_or(0), kMiB - 10);
  EXPECT_OK(FinishStalledAppend());
  EXPECT_TRUE(Read(*other, kMiB - 10, kMiB) == record + "slow");
  second.transport.interceptor = nullptr;
}

// If both lost their locks, the first could take the head of a range that the file already covers.
// The writes of `first` and `second` are lost. The append of `second` has a contested reservation, because
// that of `first` has the same offset.
class ContestedAppendTest : public LockingTest {
 protected:
  static constexpr uint64_t kInitialSize = kMiB - 10;

  void SetUp() override {
    LockingTest::SetUp();
    small = Open(first);
    large = Open(second);
    last = Open(third);
    ASSERT_OK(Write(*last, kInitialSize - 1, "x"));
    drop_message = [this](const Envelope& envelope) {
      return (envelope.type == WriteRequest::kType && stalled_hosts.contains(envelope.source)) ||
             (envelope.type == ReplicateRequest::kType && is_replication_stalled);
    };
    StartAppend(*small, "small");
    executor.RunFor(1s);
    StartAppend(*large, record);
    executor.RunFor(10s);
  }

  static void StartAppend(FileHandle& file, std::string_view data) {
    file.Append(data, {kNoTimeout}, [](const Result<uint64_t>& offset) { EXPECT_OK(offset); });
  }

  // Lets the append of `first` take the head, and returns the number of bytes that were added to the file.
  uint64_t FinishAppends() {
    stalled_hosts.erase("first");
    EXPECT_OK(Close(*small));
    drop_message = nullptr;
    EXPECT_OK(Close(*large));
    EXPECT_OK(Close(*last));
    return GetSize(third) - kInitialSize;
  }

  TestClient third{*this, "third"};
  const std::string record = GenerateBytes(100);
  std::set<std::string_view> stalled_hosts = {"first", "second"};
  bool is_replication_stalled = false;
  std::shared_ptr<FileHandle> small;
  std::shared_ptr<FileHandle> large;
  std::shared_ptr<FileHandle> last;
};

TEST_F(ContestedAppendTest, TwoStalledAppendsLeaveNoGap) {
  StartAppend(*last, "last");
  executor.RunFor(10s);
  EXPECT_EQ(FinishAppends(), record.size() + std::string_view("smalllast").size());
}

TEST_F(ContestedAppendTest, TwoStalledAppendsDelayOthersByAtMost25Seconds) {
  EXPECT_OK(
      Wait<uint64_t>([&](auto done) { last->Append(std::string_view("last"), {25s}, std::move(done)); }));
  FinishAppends();
  const std::string contents = Read(*Open(first), kInitialSize, kMiB);
  for (const std::string_view data : {std::string_view("small"), std::string_view("last"), {record}})
    EXPECT_NE(contents.find(data), std::string::npos);
}

TEST_F(ContestedAppendTest, ReservationThatOutlastsASessionLeavesNoGap) {
  isolated_hosts.insert("second");
  executor.RunFor(2 * kSessionTimeout);
  stalled_hosts.erase("first");
  ASSERT_OK(Sync(*small));
  isolated_hosts.clear();
  EXPECT_EQ(FinishAppends(), record.size() + std::string_view("small").size());
}

// The primary has the append of `first`, but cannot commit it.
class AcceptedAppendTest : public ContestedAppendTest {
 protected:
  AcceptedAppendTest() {
    stalled_hosts = {"second"};
    is_replication_stalled = true;
  }
};

TEST_F(AcceptedAppendTest, ReservationWaitsForAnAcceptedAppend) {
  isolated_hosts.insert("second");
  is_replication_stalled = false;
  executor.RunFor(2 * kSessionTimeout);
  isolated_hosts.clear();
  EXPECT_EQ(FinishAppends(), record.size() + std::string_view("small").size());
}

TEST_F(LockingTest, ProbableAppendWritesNothingAfterATruncation) {
  const auto writer = Open(first);
  const auto other = Open(second);
  ASSERT_OK(Write(*other, 0, "old"));
  StartStalledPossibleAppend(*writer, {.extent = {3, std::string_view("record")}, .is_probable = true},
                             /*write_count=*/0);
  ASSERT_OK(Truncate(*other, 0));
  EXPECT_ERROR(FinishStalledAppend(), ErrorCode::kAlreadyExists);
  EXPECT_EQ(Read(*other, 0, 100), "");
}

TEST_F(LockingTest, PossibleAppendDoesNotWaitForALeader) {
  const auto writer = Open(first);
  ASSERT_OK(Write(*writer, 5 * kMiB - 11, "x"));
  const std::string record = GenerateBytes(100);
  executor.RunFor(2 * kHeartbeatInterval);  // Until all shards know the segment's groups.
  isolated_hosts = {"metadata"};
  ASSERT_OK(Wait<void>([&](auto done) {
    writer->WritePossibleAppend({.extent = {5 * kMiB - 10, record}}, {.timeout = 10s}, std::move(done));
  }));
  isolated_hosts = {};
  ASSERT_OK(Append(*Open(second), "next", {.timeout = 15s}));
  EXPECT_TRUE(Read(*writer, 5 * kMiB - 10, kMiB) == record + "next");
}

TEST_F(LockingTest, AppendStartsAgainAfterATruncation) {
  const auto appender = Open(first);
  const auto other = Open(second);
  ASSERT_OK(Write(*other, 0, "old"));
  StartStalledAppend(*appender, "record", /*write_count=*/0);
  ASSERT_OK(Truncate(*other, 0));
  EXPECT_EQ(FinishStalledAppend().value_or(1), 0);
  EXPECT_EQ(Read(*other, 0, 100), "record");
}

TEST_F(LockingTest, PartlyWrittenAppendStartsAgainAfterATruncation) {
  const auto appender = Open(first);
  const auto other = Open(second);
  ASSERT_OK(Write(*other, kMiB - 11, "x"));
  const std::string record = GenerateBytes(100);
  StartStalledAppend(*appender, record, /*write_count=*/1);
  ASSERT_OK(Truncate(*other, 0));
  EXPECT_EQ(FinishStalledAppend().value_or(1), 0);
  EXPECT_TRUE(Read(*other, 0, 2 * kMiB) == record);
}

TEST_F(LockingTest, AppendPrecedesATruncationThatKeepsItsHead) {
  const auto appender = Open(first);
  const auto other = Open(second);
  ASSERT_OK(Write(*other, kMiB - 11, "x"));
  const std::string record = GenerateBytes(100);
  StartStalledAppend(*appender, record, /*write_count=*/1);
  ASSERT_OK(Truncate(*other, kMiB + 20));
  EXPECT_EQ(FinishStalledAppend().value_or(1), kMiB - 10);
  EXPECT_TRUE(Read(*other, kMiB - 10, 200) == record.substr(0, 30));
}

TEST_F(LockingTest, AppendKeepsItsTailAfterAnExtendingTruncation) {
  const auto appender = Open(first);
  ASSERT_OK(Call(first, SetLayoutPolicyRequest{.path = {.path = "file"}, .policy = {.stripe_unit = kMiB}}));
  const auto other = Open(second);
  ASSERT_OK(Write(*other, kMiB - 11, "x"));
  const std::string record = GenerateBytes(200'000);
  StartStalledAppend(*appender, record, /*write_count=*/2);
  ASSERT_OK(Truncate(*other, 2 * kMiB));
  EXPECT_EQ(FinishStalledAppend().value_or(1), kMiB - 10);
  EXPECT_TRUE(Read(*other, kMiB - 10, record.size()) == record);
}

TEST_F(LockingTest, AppendFailsIfAnotherClientWritesIntoItsTailAfterATruncation) {
  const auto appender = Open(first);
  const auto other = Open(second);
  ASSERT_OK(Write(*other, kMiB - 11, "x"));
  StartStalledAppend(*appender, GenerateBytes(100), /*write_count=*/1);
  ASSERT_OK(Truncate(*other, 2 * kMiB));
  ASSERT_OK(Write(*other, kMiB + 5, "y"));
  EXPECT_ERROR(FinishStalledAppend(), ErrorCode::kOutcomeUnknown);
}

TEST_F(LockingTest, PartlyWrittenAppendKeepsItsRangeAfterItsSessionExpires) {
  const auto appender = Open(first);
  const auto other = Open(second);
  ASSERT_OK(Write(*other, kMiB - 11, "x"));
  const std::string record = GenerateBytes(100);
  StartStalledAppend(*appender, record, /*write_count=*/1);
  isolated_hosts = {"first"};
  executor.RunFor(2 * kSessionTimeout);
  EXPECT_EQ(Append(*other, "next").value_or(0), kMiB + 90);
  EXPECT_EQ(FinishStalledAppend().value_or(1), kMiB - 10);
  EXPECT_TRUE(Read(*other, kMiB - 10, 200) == record + "next");
}

TEST_F(LockingTest, PartlyWrittenAppendIsCompletedAfterItsHandleLosesALock) {
  const auto appender = Open(first);
  const auto other = Open(second);
  ASSERT_OK(Wait<void>([&](auto done) {
    appender->SetLock({.mode = LockMode::kShared}, /*wait=*/false, {}, std::move(done));
  }));
  ASSERT_OK(Write(*other, kMiB - 11, "x"));
  const std::string record = GenerateBytes(100);
  StartStalledAppend(*appender, record, /*write_count=*/1);
  isolated_hosts = {"first"};
  executor.RunFor(2 * kSessionTimeout);
  EXPECT_EQ(Append(*other, "next").value_or(0), kMiB + 90);
  ASSERT_OK(SetLock(*Open(second), kExclusiveLock, /*wait=*/false));
  EXPECT_ERROR(FinishStalledAppend(), ErrorCode::kIoError);
  EXPECT_TRUE(Read(*other, kMiB - 10, 200) == record + "next");
}

TEST_F(LockingTest, AppenderWithoutStorageServersLetsOthersAppend) {
  const auto appender = Open(first);
  const auto other = Open(second);
  std::string expected;
  for (const MessageType lost_type : {DataEndRequest::kType, WriteRequest::kType}) {
    drop_message = [=](const Envelope& envelope) {
      return envelope.source == "first" && envelope.type == lost_type;
    };
    stalled_offset.reset();
    appender->Append(std::string_view("slow"), {},
                     [this](Result<uint64_t> offset) { stalled_offset = std::move(offset); });
    executor.RunFor(1s);
    EXPECT_OK(Append(*other, "next", {.timeout = 10s}));
    EXPECT_OK(FinishStalledAppend());
    EXPECT_EQ(Read(*other, 0, 100), expected += "nextslow");
  }
}

TEST_F(LockingTest, AppenderWithoutStorageServersLetsOthersAppendAfterItsReservedRange) {
  const auto appender = Open(first);
  const auto other = Open(second);
  ASSERT_OK(Write(*other, kMiB - 11, "x"));
  const std::string record = GenerateBytes(100);
  StartStalledAppend(*appender, record, /*write_count=*/1);
  EXPECT_EQ(Append(*other, "next", {.timeout = 10s}).value_or(0), kMiB + 90);
  EXPECT_EQ(FinishStalledAppend().value_or(1), kMiB - 10);
  EXPECT_OK(Append(*other, "last"));
  EXPECT_TRUE(Read(*other, kMiB - 10, kMiB) == record + "nextlast");
}

}  // namespace
}  // namespace fairfs
