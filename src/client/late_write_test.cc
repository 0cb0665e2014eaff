#include "client/test_fixture.h"

namespace fairfs {
namespace {

class RetainingCache final : public LeaseCache {
 public:
  void HandleNotice(const LeaseNotice&, NoticeCallback done) override {
    ++notice_count;
    done(/*is_retained=*/true);
  }
  void HandleRenewal(TimePoint) override {}
  void HandleExpiry(Task done) override { done(); }

  size_t notice_count = 0;
};

// `first` gives up a write or dies, and its request reaches the storage server much later.
class LateWriteTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    leases.StartCaching(cache);
    writer = Open(first);
    reader = OpenForReading();
    first.transport.interceptor = [this](const Address& address, const Message& request,
                                         Callback<Message>& done) {
      if (request.type != WriteRequest::kType) return false;
      held_request = {address, request};
      held_callbacks.push_back(std::move(done));
      return true;
    };
  }

  std::shared_ptr<FileHandle> OpenForReading() {
    return Wait<std::shared_ptr<FileHandle>>(
               [&](auto done) { second.core.Open({.path = {.path = "file"}}, 0, {}, std::move(done)); })
        .value();
  }

  bool HasOtherWriters() {
    return Wait<LeaseGrant>([&](auto done) {
             reader->AcquireContentsLease(leases.CreateTicket().epoch, /*is_optional=*/false, {},
                                          std::move(done));
           })
        .value()
        .has_other_writers;
  }

  void ExpectNoticeAfterLateWrite() {
    ASSERT_OK(Wait<Message>([&](auto done) {
      second.transport.Call(held_request.first, Lane::kData, held_request.second, 1s, std::move(done));
    }));
    cache.notice_count = 0;
    executor.RunFor(600ms);
    EXPECT_NE(cache.notice_count, 0);
    EXPECT_EQ(Read(*reader, 0, 10), "late");
  }

  void ExpectEndOfNotices() {
    executor.RunFor(150s);
    cache.notice_count = 0;
    executor.RunFor(5s);
    EXPECT_EQ(cache.notice_count, 0);
    EXPECT_FALSE(HasOtherWriters());
  }

  // Delays a write by 3 minutes, and then calls `change`. Returns whether it has taken effect.
  bool DeliverWriteAfterPause(const std::function<void(WriteRequest&)>& change = [](WriteRequest&) {}) {
    writer->Write(0, std::string_view("late"), {kNoTimeout}, [](const Result<void>&) {});
    isolated_hosts.insert("first");
    executor.RunFor(3min);
    WriteRequest write = Decode<WriteRequest>(held_request.second.body).value();
    change(write);
    held_request.second.body = Encode(write);
    EXPECT_OK(Wait<Message>([&](auto done) {
      second.transport.Call(held_request.first, Lane::kData, held_request.second, 1s, std::move(done));
    }));
    return !Read(*reader, 0, 10).empty();
  }

  RetainingCache cache;
  LeaseClient& leases = second.core.GetLeaseClient();
  std::shared_ptr<FileHandle> writer;
  std::shared_ptr<FileHandle> reader;
  std::pair<Address, Message> held_request;
  std::vector<Callback<Message>> held_callbacks;
};

TEST_F(LateWriteTest, AbandonedWriteIsAnnouncedAfterTheClose) {
  EXPECT_ERROR(Write(*writer, 0, "late", {100ms}), ErrorCode::kOutcomeUnknown);
  ASSERT_OK(Close(*writer));
  EXPECT_EQ(OpenForReading()->GetContentsGrantNumber(), 0);
  EXPECT_TRUE(HasOtherWriters());
  executor.RunFor(30s);
  ExpectNoticeAfterLateWrite();
  ExpectEndOfNotices();
}

TEST_F(LateWriteTest, AbandonedWriteIsAnnouncedWhileTheHandleIsOpen) {
  EXPECT_ERROR(Write(*writer, 0, "late", {100ms}), ErrorCode::kOutcomeUnknown);
  EXPECT_TRUE(HasOtherWriters());
  executor.RunFor(5s);
  ExpectNoticeAfterLateWrite();
}

class DeadWriterTest : public LateWriteTest, public testing::WithParamInterface<int> {};

TEST_P(DeadWriterTest, WriteIsAnnounced) {
  ASSERT_TRUE(HasOtherWriters());
  writer->Write(0, std::string_view("late"), {kNoTimeout}, [](const Result<void>&) {});
  isolated_hosts.insert("first");
  executor.RunFor(1s * GetParam());
  EXPECT_TRUE(HasOtherWriters());
  ExpectNoticeAfterLateWrite();
  ExpectEndOfNotices();
}

// Before the writer's leases expire, before its session expires, and after that.
INSTANTIATE_TEST_SUITE_P(SecondsAfterDeath, DeadWriterTest, testing::Values(2, 16, 60));

// The writer is paused with a queued request, sends it on resuming, and dies.
TEST_F(LateWriteTest, WriteThatArrivesAfterTheLastNoticeIsRefused) {
  ASSERT_TRUE(HasOtherWriters());
  writer->Write(0, std::string_view("late"), {kNoTimeout}, [](const Result<void>&) {});
  isolated_hosts.insert("first");
  executor.RunFor(3min);
  HasOtherWriters();  // Acquires the contents lease.
  ASSERT_EQ(Read(*reader, 0, 10), "");
  cache.notice_count = 0;
  std::ignore = Wait<Message>([&](auto done) {
    second.transport.Call(held_request.first, Lane::kData, held_request.second, 1s, std::move(done));
  });
  executor.RunFor(10s);
  EXPECT_EQ(Read(*reader, 0, 10), "");
}

TEST_F(LateWriteTest, ReadUpdatesTheAccessTimeIfTheReadersClockIsBehind) {
  executor.RunFor(1s);
  reader->RecordRead();
  executor.RunFor(1s);
  for (const Duration clock_lag : {Duration(0h), Duration(48h)}) {
    int update_count = 0;
    second.transport.interceptor = [&](const Address&, const Message& request, Callback<Message>& done) {
      if (request.type == RecordAccessRequest::kType) ++update_count;
      if (request.type != OpenRequest::kType) return false;
      done = [clock_lag, done = std::move(done)](Result<Message> reply) mutable {
        OpenReply body = Decode<OpenReply>(reply.value().body).value();
        body.leader_time = body.leader_time.value() + clock_lag;
        reply->body = Encode(body);
        done(std::move(reply));
      };
      return false;
    };
    const std::shared_ptr<FileHandle> file = OpenForReading();
    file->RecordRead();
    executor.RunFor(1s);
    EXPECT_EQ(update_count, clock_lag == 0h ? 0 : 1);
    second.transport.interceptor = nullptr;
  }
}

TEST_F(LateWriteTest, LateWriteIsRefusedAfterTheServersClockStepsBack) {
  executor.ScheduleAfter(1min, [this] { executor.StepWallClock(-3min); });
  EXPECT_FALSE(DeliverWriteAfterPause());
}

TEST_F(LateWriteTest, LateWriteIsRefusedIfTheWritersClockSteppedForward) {
  executor.StepWallClock(2min);
  // The executor is shared, so the step is undone after the last retry and before the server reads its clock.
  executor.ScheduleAfter(1min, [this] { executor.StepWallClock(-2min); });
  EXPECT_FALSE(DeliverWriteAfterPause());
}

TEST_F(LateWriteTest, NoticesContinueAfterTheLeadersClockStepsForward) {
  executor.RunFor(3min);  // A new leader announces all lost writers for 2 minutes.
  ASSERT_TRUE(HasOtherWriters());
  isolated_hosts.insert("first");
  executor.RunFor(40s);
  executor.StepWallClock(3min);
  EXPECT_TRUE(HasOtherWriters());
  executor.RunFor(30s);
  EXPECT_TRUE(HasOtherWriters());
  ExpectEndOfNotices();
}

// The writer's wall clock is ahead of the servers' by the length of its pause.
TEST_F(LateWriteTest, LateWriteIsRefusedIfTheWallClockStepsBackAfterTheOpen) {
  executor.StepWallClock(3min);
  writer = Open(first);
  executor.StepWallClock(-3min);
  EXPECT_FALSE(DeliverWriteAfterPause());
}

// The time is recent on the shard's clock, but it is that of another leader or of an earlier run of the
// shard.
TEST_F(LateWriteTest, WriteWithAnUnknownClockIsRefused) {
  EXPECT_FALSE(DeliverWriteAfterPause([this](WriteRequest& write) {
    write.send_time = write.leader_send_time = {write.leader_send_time.clock_id + 2, executor.GetTime()};
  }));
}

TEST_F(LateWriteTest, WriteWithoutAClockIsRefused) {
  EXPECT_FALSE(DeliverWriteAfterPause([this](WriteRequest& write) {
    write.send_time = write.leader_send_time = {0, executor.GetTime()};
  }));
}

TEST_F(LateWriteTest, WriteIsSentTwiceOnlyIfNeitherClockIsKnown) {
  first.transport.interceptor = nullptr;
  const auto count_attempts = [this] {
    const size_t call_count = first.transport.call_counts[WriteRequest::kType];
    EXPECT_OK(Write(*writer, 0, "data", {5s}));
    return first.transport.call_counts[WriteRequest::kType] - call_count;
  };
  EXPECT_EQ(count_attempts(), 1);
  executor.RunFor(16min);
  EXPECT_EQ(count_attempts(), 1);
  isolated_hosts = {"metadata"};
  executor.RunFor(16min);
  EXPECT_EQ(count_attempts(), 2);
  EXPECT_EQ(count_attempts(), 1);
}

TEST_F(LateWriteTest, IdleWriterCausesNoNotices) {
  ASSERT_TRUE(HasOtherWriters());
  executor.RunFor(30s);
  EXPECT_EQ(cache.notice_count, 0);
}

}  // namespace
}  // namespace fairfs
