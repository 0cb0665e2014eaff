#include <gtest/gtest-spi.h>

#include "client/test_fixture.h"

namespace fairfs {
namespace {

// Records the notices of one client, and acknowledges them unless told to hold them back.
class RecordingCache final : public LeaseCache {
 public:
  void HandleNotice(const LeaseNotice& notice, NoticeCallback done) override {
    notices.push_back(notice.kind);
    is_acknowledging ? done(is_retaining) : held_callbacks.push_back(std::move(done));
  }
  void HandleRenewal(TimePoint) override {}
  void HandleExpiry(Task done) override {
    ++expiry_count;
    done();
  }

  bool is_acknowledging = true;
  bool is_retaining = false;
  std::vector<NoticeKind> notices;
  std::vector<NoticeCallback> held_callbacks;
  size_t expiry_count = 0;
};

class LeaseTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    ASSERT_OK(Close(*Open(first)));
    leases.StartCaching(cache);
    executor.RunFor(100ms);
    ASSERT_TRUE(leases.IsValid());
  }

  size_t CountGrantedInodeLeases(TestClient& client, const std::string& name = "file") {
    const LeaseEpoch epoch = client.core.GetLeaseClient().CreateTicket().epoch;
    return Call(client, LookUpRequest{.epoch = epoch, .base = kRootDirectory, .name = name})
        .value()
        .leases.files.size();
  }

  Duration MeasureModeChange() {
    const TimePoint start_time = executor.GetTime();
    EXPECT_OK(Call(first, SetAttributesRequest{.path = {.path = "file"}, .mode = 0600}));
    return executor.GetTime() - start_time;
  }

  std::shared_ptr<FileHandle> OpenForReading(TestClient& client) {
    return Wait<std::shared_ptr<FileHandle>>(
               [&](auto done) { client.core.Open({.path = {.path = "file"}}, 0, {}, std::move(done)); })
        .value();
  }

  bool AcquireContentsLease(FileHandle& file, bool is_optional = false) {
    return Wait<LeaseGrant>([&](auto done) {
             file.AcquireContentsLease(leases.CreateTicket().epoch, is_optional, {}, std::move(done));
           })
        .value()
        .has_contents;
  }

  RecordingCache cache;
  LeaseClient& leases = second.core.GetLeaseClient();
};

TEST_F(LeaseTest, ChangeRevokesInodeLeaseOnceButReadingDoesNot) {
  ASSERT_EQ(CountGrantedInodeLeases(second), 2);
  ASSERT_OK(Close(*OpenForReading(first)));
  executor.RunFor(10s);
  EXPECT_TRUE(cache.notices.empty());
  EXPECT_LT(MeasureModeChange(), 100ms);
  MeasureModeChange();
  EXPECT_EQ(cache.notices, std::vector{NoticeKind::kRevokeInode});
  EXPECT_EQ(cache.expiry_count, 0);
}

TEST_F(LeaseTest, MissingNameIsCoveredByLeaseOnDirectory) {
  ASSERT_EQ(CountGrantedInodeLeases(second, "new"), 1);
  ASSERT_OK(Call(first, MakeNodeRequest{.path = {.path = "new"}}));
  EXPECT_EQ(cache.notices, std::vector{NoticeKind::kRevokeInode});
}

TEST_F(LeaseTest, HolderKeepsCurrentDirectoryLeaseThroughOwnChange) {
  const LeaseEpoch epoch = leases.CreateTicket().epoch;
  const auto look_up = [&] {
    return DirectoryGrant{
        epoch,
        Call(second, LookUpRequest{.epoch = epoch, .base = kRootDirectory}).value().leases.grant_number};
  };
  const auto remove = [&](const std::string& name, const DirectoryGrant& grant) {
    return Call(second, RemoveRequest{.path = {.path = name}, .directory_grant = grant}).value().directory;
  };
  for (const char* name : {"a", "b"}) ASSERT_OK(Close(*Open(first, name)));
  const DirectoryGrant old_grant = look_up();
  EXPECT_EQ(remove("a", old_grant).value_or(FileAttributes()).size, 2);
  EXPECT_TRUE(cache.notices.empty());
  look_up();
  EXPECT_FALSE(remove("b", old_grant));
  EXPECT_EQ(cache.notices.size(), 1);
  EXPECT_TRUE(remove("file", look_up()));
  ASSERT_OK(Call(first, MakeNodeRequest{.path = {.path = "new"}}));
  EXPECT_EQ(cache.notices.size(), 2);
}

TEST_F(LeaseTest, ContendedInodeIsNotLeasedUntilChangesStop) {
  CountGrantedInodeLeases(second);
  MeasureModeChange();
  EXPECT_EQ(CountGrantedInodeLeases(second), 1);
  executor.RunFor(2s);
  EXPECT_EQ(CountGrantedInodeLeases(second), 2);
}

TEST_F(LeaseTest, LookupInBusyDirectorySeesEachAcknowledgedChangeAndWaitsForNoCommit) {
  constexpr uint64_t kChangeCount = 40;
  CountGrantedInodeLeases(second);
  log.options().delay = 20ms;
  uint64_t acknowledged_count = 0;
  // Each commit then finds a later write of the directory.
  for (uint64_t index = 0; index < kChangeCount; ++index) {
    executor.ScheduleAfter(index * 15ms, [&, index] {
      first.core.CallMetadata(
          MakeNodeRequest{.path = {.path = std::to_string(index)}, .type = FileType::kDirectory}, {},
          [&](const Result<FileAttributes>& made) { acknowledged_count += made ? 1 : 0; });
    });
  }
  ASSERT_TRUE(executor.RunUntil([&] { return acknowledged_count != 0; }));
  while (acknowledged_count < kChangeCount) {
    const uint64_t expected_count = acknowledged_count;
    const TimePoint start_time = executor.GetTime();
    const LookUpReply reply = Call(second, LookUpRequest{.epoch = leases.CreateTicket().epoch,
                                                         .base = kRootDirectory,
                                                         .name = std::to_string(expected_count - 1)})
                                  .value();
    ASSERT_LT(executor.GetTime() - start_time, log.options().delay);
    ASSERT_TRUE(reply.entry);
    ASSERT_GE(reply.base.size, 1 + expected_count);
    executor.RunFor(1ms);
    ASSERT_LE(reply.base.size, 1 + acknowledged_count);
  }
}

TEST_F(LeaseTest, DestinationOfRenameIsUnreadableWhileItsSourceIsCached) {
  const FileId directory{
      Call(first, MakeNodeRequest{.path = {.path = "directory"}, .type = FileType::kDirectory})
          .value()
          .inode};
  ASSERT_EQ(CountGrantedInodeLeases(second, "missing"), 1);
  cache.is_acknowledging = false;
  first.core.CallMetadata(RenameRequest{.source = {.path = "file"}, .destination = {directory, "file"}}, {},
                          [](const Result<EmptyReply>&) {});
  executor.RunFor(50ms);
  const LookUpRequest look_up{.base = directory, .name = "file"};
  EXPECT_ERROR(Call(first, look_up, {.timeout = 200ms}), ErrorCode::kDeadlineExceeded);
  for (NoticeCallback& done : std::exchange(cache.held_callbacks, {})) done(/*is_retained=*/false);
  EXPECT_TRUE(Call(first, look_up, {.timeout = 200ms}).value().entry);
}

TEST_F(LeaseTest, IsolatedHolderExpiresBeforeChangeIsAcknowledged) {
  CountGrantedInodeLeases(second);
  isolated_hosts.insert("second");
  EXPECT_LT(MeasureModeChange(), 3s);
  EXPECT_FALSE(leases.IsValid());
  EXPECT_EQ(cache.expiry_count, 1);
  isolated_hosts.clear();
  executor.RunFor(3s);
  EXPECT_TRUE(leases.IsValid());
}

TEST_F(LeaseTest, IdleHolderPollsAboutOnceASecondAndKeepsMargin) {
  second.transport.call_counts.clear();
  for (int count = 0; count < 1000; ++count) {
    executor.RunFor(10ms);
    ASSERT_GT(leases.GetRemainingTime(), 1s);
    ASSERT_LE(leases.GetRemainingTime(), kFileLeaseDuration);
  }
  EXPECT_LE(second.transport.call_counts[PollLeasesRequest::kType], 12);
}

TEST_F(LeaseTest, ChangeIsNotVisibleWhileHolderMayServeOldState) {
  CountGrantedInodeLeases(second);
  isolated_hosts.insert("second");
  first.core.CallMetadata(SetAttributesRequest{.path = {.path = "file"}, .mode = 0600}, {},
                          [](const Result<FileAttributes>&) {});
  executor.RunFor(100ms);
  EXPECT_EQ(Call(first, StatRequest{.path = {.path = "file"}}).value().mode, 0600);
  EXPECT_FALSE(leases.IsValid());
}

TEST_F(LeaseTest, HolderThatPollsWithoutAcknowledgingExpires) {
  CountGrantedInodeLeases(second);
  const LeaseEpoch epoch = leases.CreateTicket().epoch;
  cache.is_acknowledging = false;
  EXPECT_LT(MeasureModeChange(), 3s);
  EXPECT_NE(leases.CreateTicket().epoch, epoch);
  EXPECT_EQ(cache.expiry_count, 1);
}

// SEC6, expected to fail.
TEST_F(LeaseTest, KnownIssueKeyHolderThatNeverAcknowledgesDelaysInodeChangesAgain) {
  cache.is_acknowledging = false;
  ASSERT_EQ(CountGrantedInodeLeases(second), 2);
  MeasureModeChange();
  executor.RunFor(5s);
  CountGrantedInodeLeases(second);
  const Duration second_delay = MeasureModeChange();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(second_delay, 1s), "second_delay");
}

TEST_F(LeaseTest, ConflictThatIsReportedBeforeTheCommitFailsTheExecutionCheck) {
  const FileId id{Call(first, SetAttributesRequest{.path = {.path = "file"}, .mode = 0755}).value().inode};
  const auto writer = Open(second);
  executor.RunFor(1s);
  log.options().delay = 50ms;
  // The check reads the inode, so its reply also waits for the commit of this open.
  first.core.Open({.path = {.path = "file"}}, 0, {}, [](const Result<std::shared_ptr<FileHandle>>&) {});
  executor.RunFor(5ms);
  EXPECT_ERROR(Call(first, CheckExecutionRequest{.file = id, .is_for_execution = true}),
               ErrorCode::kWouldBlock);
}

// `second` acts as a mount that has the executable file open for reading.
class ProgramTest : public LeaseTest {
 protected:
  void SetUp() override {
    LeaseTest::SetUp();
    cache.is_retaining = true;
    id = FileId{Call(first, SetAttributesRequest{.path = {.path = "file"}, .mode = 0755}).value().inode};
    reader = Wait<std::shared_ptr<FileHandle>>([&](auto done) {
               second.core.Open({.path = {id}}, 0, {}, std::move(done));
             }).value();
    leases.SetCloseHandler([this](const LeaseNotice&, NoticeCallback done) {
      done(std::exchange(is_executing, starts_after_check));
    });
  }

  Result<FileAttributes> TruncateByPath() {
    return Wait<FileAttributes>([&](auto done) {
      first.core.Truncate({.path = {.path = "file"}, .size = 7, .checks_execution = true}, {},
                          std::move(done));
    });
  }

  void DelayTruncationAfterCheck() {
    leases.SetCloseHandler([this](const LeaseNotice&, NoticeCallback done) {
      RefuseCalls(first, TruncateRequest::kType, ErrorCode::kUnavailable);
      done(false);
    });
  }

  Result<EmptyReply> CheckStart() {
    return Call(second, CheckExecutionRequest{.file = id, .is_for_execution = true});
  }

  FileId id;
  std::shared_ptr<FileHandle> reader;
  bool is_executing = false;
  bool starts_after_check = false;
};

TEST_F(ProgramTest, TruncationFailsIfTheProgramStartsAfterTheFirstCheck) {
  starts_after_check = true;
  EXPECT_ERROR(TruncateByPath(), ErrorCode::kWouldBlock);
  EXPECT_OK(CheckStart());
  EXPECT_EQ(GetSize(first), 0);
}

TEST_F(ProgramTest, OpenForWritingFailsIfTheProgramStartsAfterTheFirstCheck) {
  starts_after_check = true;
  const OpenRequest request{.path = {.path = "file"}, .is_writable = true, .checks_execution = true};
  EXPECT_ERROR(
      Wait<std::shared_ptr<FileHandle>>([&](auto done) { first.core.Open(request, 0, {}, std::move(done)); }),
      ErrorCode::kWouldBlock);
  EXPECT_OK(CheckStart());
}

TEST_F(ProgramTest, ProgramCannotStartWhileATruncationIsPending) {
  DelayTruncationAfterCheck();
  std::optional<bool> may_start;
  executor.ScheduleAfter(1s, [&] {
    second.core.CallMetadata(CheckExecutionRequest{.file = id, .is_for_execution = true}, {},
                             [&](const Result<EmptyReply>& reply) {
                               may_start = reply.has_value();
                               first.transport.interceptor = nullptr;
                             });
  });
  ASSERT_OK(TruncateByPath());
  EXPECT_EQ(may_start, false);
  EXPECT_OK(CheckStart());
  EXPECT_EQ(GetSize(first), 7);
}

TEST_F(ProgramTest, TruncationThatTimesOutLeavesNoHandle) {
  DelayTruncationAfterCheck();
  EXPECT_ERROR(TruncateByPath(), ErrorCode::kDeadlineExceeded);
  executor.RunFor(1s);
  EXPECT_TRUE(first.core.IsIdle(/*handle_count=*/0));
  EXPECT_OK(CheckStart());
}

// `user` lacks the cluster key, and acknowledges no notice by itself.
class SlowUserTest : public LeaseTest {
 protected:
  void SetUp() override {
    LeaseTest::SetUp();
    user_cache.is_acknowledging = false;
    user.core.GetLeaseClient().StartCaching(user_cache);
    executor.RunFor(100ms);
  }

  RecordingCache user_cache;
  TestClient user{*this, "user", Peer()};
};

TEST_F(SlowUserTest, UserWhoNeverAcknowledgesGetsNoInodeLeaseForSomeTime) {
  ASSERT_EQ(CountGrantedInodeLeases(user), 2);
  MeasureModeChange();
  executor.RunFor(5s);
  CountGrantedInodeLeases(user);
  EXPECT_EQ(CountGrantedInodeLeases(second), 2);
  EXPECT_LT(MeasureModeChange(), 100ms);
  executor.RunFor(1min);
  EXPECT_EQ(CountGrantedInodeLeases(user), 2);
}

TEST_F(SlowUserTest, UserWhoAcknowledgesLateGetsNoInodeLease) {
  ASSERT_EQ(CountGrantedInodeLeases(user), 2);
  executor.ScheduleAfter(1s, [this] { user_cache.held_callbacks.at(0)(/*is_retained=*/false); });
  MeasureModeChange();
  executor.RunFor(5s);
  EXPECT_EQ(CountGrantedInodeLeases(user), 0);
}

// SEC6, expected to fail.
TEST_F(SlowUserTest, KnownIssueHolderThatNeverAcknowledgesDelaysChangesAgain) {
  const auto writer = Open(first);
  const auto reader = OpenForReading(user);
  const auto measure_write = [&] {
    executor.RunFor(5s);
    EXPECT_OK(Wait<LeaseGrant>([&](auto done) {
      reader->AcquireContentsLease(user.core.GetLeaseClient().CreateTicket().epoch, /*is_optional=*/false, {},
                                   std::move(done));
    }));
    const TimePoint start_time = executor.GetTime();
    EXPECT_OK(Write(*writer, 0, "data"));
    return executor.GetTime() - start_time;
  };
  measure_write();
  const Duration second_delay = measure_write();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(second_delay, 1s), "second_delay");
}

TEST_F(LeaseTest, LockTestWaitsForTheUnlockOfEachClosedOwnerOfOneClient) {
  const auto holder = Open(second);
  const auto contender = Open(first);
  for (const uint64_t owner : {1, 2}) {
    ASSERT_OK(Wait<void>([&](auto done) {
      holder->SetLock({.mode = LockMode::kShared, .owner = owner}, /*wait=*/false, {}, std::move(done));
    }));
  }
  // Like a mount, completes only the release of the owner that the notice names.
  leases.SetCloseHandler([&](const LeaseNotice& notice, NoticeCallback done) {
    holder->SetLock({.owner = notice.lock.value().owner}, /*wait=*/false, {},
                    [done = std::move(done)](const Result<void>&) mutable { done(false); });
  });
  EXPECT_OK(Wait<void>([&](auto done) {
    contender->SetLock({.mode = LockMode::kExclusive}, /*wait=*/false, {}, std::move(done));
  }));
}

TEST_F(LeaseTest, NoticeThatOvertakesGrantVoidsIt) {
  const LeaseTicket ticket = leases.CreateTicket();
  CountGrantedInodeLeases(second, "new");
  EXPECT_TRUE(leases.IsGrantCurrent(ticket, kRootDirectory, NoticeKind::kRevokeInode, 1));
  ASSERT_OK(Call(first, MakeNodeRequest{.path = {.path = "new"}}));
  EXPECT_FALSE(leases.IsGrantCurrent(ticket, kRootDirectory, NoticeKind::kRevokeInode, 1));
}

TEST_F(LeaseTest, ReleaseOfLaterGrantVoidsOvertakenGrant) {
  const LeaseTicket ticket = leases.CreateTicket();
  leases.Release({kRootDirectory, LeaseKind::kContents, /*grant_number=*/5});
  EXPECT_FALSE(leases.IsGrantCurrent(ticket, kRootDirectory, NoticeKind::kContentsChanged, 4));
  EXPECT_TRUE(leases.IsGrantCurrent(ticket, kRootDirectory, NoticeKind::kContentsChanged, 6));
  EXPECT_TRUE(leases.IsGrantCurrent(ticket, kRootDirectory, NoticeKind::kRevokeInode, 4));
}

TEST_F(LeaseTest, BackgroundRequestSharesNextCommit) {
  const auto count_commits = [&](Duration open_interval) {
    const uint64_t start_index = log_state.head.index;
    for (int count = 0; count < 100; ++count) {
      const auto file = OpenForReading(first);
      EXPECT_OK(Close(*file));
      executor.RunFor(open_interval);
    }
    return log_state.head.index - start_index;
  };
  // The leader also renews its own lease with a commit every 150 ms.
  EXPECT_LT(count_commits(/*open_interval=*/2ms), 120);
  EXPECT_GE(count_commits(/*open_interval=*/10ms), 200);
}

TEST_F(LeaseTest, ParallelWritersSendNoLeaseRequests) {
  const std::vector files = {Open(first), Open(second), Open(first)};
  for (uint64_t index = 0; index < 30; ++index) ASSERT_OK(Write(*files[index % 3], index * 1000, "data"));
  EXPECT_EQ(first.transport.call_counts[AcquireLeaseRequest::kType], 0);
  EXPECT_EQ(second.transport.call_counts[AcquireLeaseRequest::kType], 0);
}

TEST_F(LeaseTest, WriteIsAnnouncedToHolderOfContentsUntilItReleases) {
  const auto writer = Open(first);
  const auto reader = OpenForReading(second);
  EXPECT_EQ(reader->GetContentsGrantNumber(), 0);
  ASSERT_TRUE(AcquireContentsLease(*reader));
  cache.is_retaining = true;
  for (size_t count = 1; count <= 3; ++count) {
    ASSERT_OK(Write(*writer, 0, "data"));
    EXPECT_EQ(cache.notices.size(), count);
  }
  cache.is_retaining = false;
  for (int count = 0; count < 5; ++count) ASSERT_OK(Write(*writer, 0, "data"));
  EXPECT_EQ(cache.notices.size(), 4);
  EXPECT_EQ(first.transport.call_counts[AcquireLeaseRequest::kType], 5);
}

TEST_F(LeaseTest, AnnouncedHandleCountIsLimited) {
  const OpenReply opened = Call(first, OpenRequest{.path = {.path = "file"}, .is_writable = true}).value();
  AcquireLeaseRequest request{.file = FileId{opened.file.attributes.inode},
                              .handle = opened.handle,
                              .kind = LeaseKind::kWrite,
                              .writable_handles = std::vector(kMaxAnnouncedHandleCount, opened.handle)};
  EXPECT_OK(Call(first, request));
  request.writable_handles.push_back(opened.handle);
  EXPECT_ERROR(Call(first, request), ErrorCode::kLimitExceeded);
}

TEST_F(LeaseTest, CrowdedFileGetsNoOptionalContentsLease) {
  std::vector<std::shared_ptr<FileHandle>> writers(kMinCrowdSize);
  for (auto& writer : writers) writer = Open(first);
  const auto reader = OpenForReading(second);
  EXPECT_FALSE(AcquireContentsLease(*reader, /*is_optional=*/true));
  ASSERT_OK(Write(*writers[0], 0, "data"));
  EXPECT_EQ(first.transport.call_counts[AcquireLeaseRequest::kType], 0);
  ASSERT_OK(Close(*writers[0]));
  EXPECT_TRUE(AcquireContentsLease(*reader, /*is_optional=*/true));
}

TEST_F(LeaseTest, SyncAnnouncesWriteBehindData) {
  const auto writer = Open(first, "file", kMiB);
  const auto reader = OpenForReading(second);
  ASSERT_TRUE(AcquireContentsLease(*reader));
  ASSERT_OK(Write(*writer, 0, "data"));
  ASSERT_OK(Sync(*writer));
  EXPECT_EQ(cache.notices, std::vector{NoticeKind::kContentsChanged});
}

TEST_F(LeaseTest, AppendThatOutlastsItsTimeoutIsAnnounced) {
  const auto writer = Open(first);
  const auto reader = OpenForReading(second);
  cache.is_retaining = true;
  ASSERT_TRUE(AcquireContentsLease(*reader));
  RefuseCalls(first, WriteRequest::kType, ErrorCode::kUnavailable);
  EXPECT_ERROR(
      Wait<uint64_t>([&](auto done) { writer->Append(std::string_view("data"), {1s}, std::move(done)); }),
      ErrorCode::kOutcomeUnknown);
  executor.RunFor(2s);
  first.transport.interceptor = nullptr;
  for (const TimePoint deadline = executor.GetTime() + 5s; GetSize(second) == 0; executor.RunFor(1ms))
    ASSERT_LT(executor.GetTime(), deadline);
  cache.notices.clear();
  executor.RunFor(1s);
  EXPECT_FALSE(cache.notices.empty());
}

TEST_F(LeaseTest, TruncationIsAnnounced) {
  const auto reader = OpenForReading(second);
  ASSERT_NE(reader->GetContentsGrantNumber(), 0);
  ASSERT_OK(Wait<FileAttributes>(
      [&](auto done) { first.core.Truncate({.path = {.path = "file"}, .size = 5}, {}, std::move(done)); }));
  EXPECT_EQ(cache.notices, std::vector{NoticeKind::kContentsChanged});
}

TEST_F(LeaseTest, IsolatedWriterDelaysContentsLeaseByUnderThreeSeconds) {
  const auto writer = Open(first);
  const auto reader = OpenForReading(second);
  isolated_hosts.insert("first");
  const TimePoint start_time = executor.GetTime();
  EXPECT_TRUE(AcquireContentsLease(*reader));
  EXPECT_LT(executor.GetTime() - start_time, 3s);
}

TEST_F(LeaseTest, WriterThatIsCutOffAcknowledgesOnlyAfterItsNotice) {
  const auto writer = Open(first);
  const auto reader = OpenForReading(second);
  ASSERT_OK(Write(*writer, 0, "old"));
  drop_message = [](const Envelope& envelope) {
    return std::set{envelope.source, envelope.destination} == std::set<std::string_view>{"first", "metadata"};
  };
  ASSERT_TRUE(AcquireContentsLease(*reader));
  std::optional<size_t> notice_count;
  writer->Write(0, std::string_view("new"), {}, [&](const Result<void>& written) {
    EXPECT_OK(written);
    notice_count = cache.notices.size();
  });
  executor.RunFor(15s);
  EXPECT_FALSE(notice_count);
  drop_message = nullptr;
  executor.RunFor(7s);
  EXPECT_GE(notice_count.value_or(0), 1);
}

TEST_F(LeaseTest, WritesAddNoRequestsToLeader) {
  const auto writer = Open(first);
  const auto count_requests = [&](Duration write_interval) {
    first.transport.call_counts.clear();
    for (const TimePoint end_time = executor.GetTime() + 60s; executor.GetTime() < end_time;) {
      EXPECT_OK(Write(*writer, 0, "data"));
      executor.RunFor(write_interval);
    }
    return first.transport.call_counts[PollLeasesRequest::kType] +
           first.transport.call_counts[AcquireLeaseRequest::kType];
  };
  for (const Duration write_interval : {100ms, 3000ms, 20'000ms})
    EXPECT_LE(count_requests(write_interval), 60s / kKeepAliveInterval + 1);
}

TEST_F(LeaseTest, ActiveWriterThatIsCutOffStopsBeforeContentsLeaseIsGranted) {
  const auto writer = Open(first);
  const auto reader = OpenForReading(second);
  drop_message = [](const Envelope& envelope) {
    return std::set{envelope.source, envelope.destination} == std::set<std::string_view>{"first", "metadata"};
  };
  bool is_granted = false;
  reader->AcquireContentsLease(
      leases.CreateTicket().epoch, /*is_optional=*/false, {},
      [&](const Result<LeaseGrant>& grant) { is_granted = grant.value().has_contents; });
  while (Write(*writer, 0, "data", {.timeout = 50ms})) {
    ASSERT_FALSE(is_granted);
    executor.RunFor(50ms);
  }
  // The stamps, the writer's registration and its session end in turn.
  for (int count = 0; count < 60; ++count) EXPECT_FALSE(Write(*writer, 0, "data", {.timeout = 1s}));
  EXPECT_TRUE(is_granted);
  drop_message = nullptr;
  EXPECT_OK(Write(*writer, 0, "data"));
}

TEST_F(LeaseTest, RenewalRateIsBoundedWithManyWriters) {
  constexpr size_t kWriterCount = 8000;
  std::deque<ClientCore> clients;
  std::vector<std::shared_ptr<FileHandle>> files;
  for (size_t index = 0; index < kWriterCount; ++index) {
    clients.emplace_back(executor, first.transport, ClientCoreOptions{{kMetadataAddress}})
        .Open({.path = {.path = "file"}, .is_writable = true}, 0, {},
              [&](Result<std::shared_ptr<FileHandle>> file) { files.push_back(file.value()); });
  }
  executor.RunFor(6s);
  ASSERT_EQ(files.size(), kWriterCount);
  first.transport.call_counts.clear();
  executor.RunFor(24s);
  EXPECT_LE(first.transport.call_counts[PollLeasesRequest::kType], 24'000);
  EXPECT_LE(first.transport.call_counts[KeepAliveRequest::kType], 24'000);
  // No session has expired, and every writer still gets its notice at once.
  EXPECT_EQ(Call(second, GetClusterStatusRequest()).value().session_count, kWriterCount + 1);
  const auto reader = OpenForReading(second);
  const TimePoint start_time = executor.GetTime();
  EXPECT_TRUE(AcquireContentsLease(*reader));
  EXPECT_LT(executor.GetTime() - start_time, 100ms);
}

TEST_F(LeaseTest, ActiveWriterContinuesThroughOutageOfMetadataServers) {
  const auto writer = Open(first);
  for (int index = 0; index < 100; ++index) {
    if (index == 30) isolated_hosts.insert("metadata");
    ASSERT_OK(Write(*writer, 0, "data", {.timeout = 500ms}));
    executor.RunFor(100ms);
  }
}

TEST_F(LeaseTest, WriteSkipsNoNoticeWhileOnlyTheStorageServersLackTheLeader) {
  const auto writer = Open(first);
  const auto reader = OpenForReading(second);
  cache.is_retaining = true;
  for (const bool is_writer_cut_off : {false, true}) {
    ASSERT_TRUE(AcquireContentsLease(*reader));
    const size_t expiry_count = cache.expiry_count;
    drop_message = [=](const Envelope& envelope) {
      return envelope.source == "metadata" && envelope.destination != "second" &&
             (is_writer_cut_off || envelope.destination != "first");
    };
    // The reader acknowledges nothing, so no write may succeed under its lease.
    executor.RunFor(4s);
    cache.is_acknowledging = false;
    const bool is_written = Write(*writer, 0, "data", {.timeout = 1s}).has_value();
    EXPECT_TRUE(!is_written || cache.expiry_count != expiry_count) << is_writer_cut_off;
    cache.is_acknowledging = true;
    drop_message = nullptr;
    executor.RunFor(10s);
  }
}

// The reader loses the leader shortly after the writer and the storage servers.
TEST_F(LeaseTest, WriteSkipsNoNoticeOfAReaderThatIsPartitionedLater) {
  const auto writer = Open(first);
  const auto reader = OpenForReading(second);
  cache.is_retaining = true;
  size_t stale_lease_count = 0;
  for (Duration delay = 0ms; delay <= 2s; delay += 100ms) {
    ASSERT_TRUE(AcquireContentsLease(*reader));
    ASSERT_OK(Write(*writer, 0, "old"));
    const size_t event_count = cache.notices.size() + cache.expiry_count;
    drop_message = [this, reader_partition_time = executor.GetTime() + delay](const Envelope& envelope) {
      const std::set hosts{envelope.source, envelope.destination};
      return hosts.contains("metadata") &&
             (!hosts.contains("second") || executor.GetTime() >= reader_partition_time);
    };
    if (Write(*writer, 0, "new", {.timeout = 10s}) && leases.IsValid() &&
        cache.notices.size() + cache.expiry_count == event_count) {
      ++stale_lease_count;
    }
    drop_message = nullptr;
    executor.RunFor(10s);
  }
  EXPECT_EQ(stale_lease_count, 0);
}

// The parameter is the time in milliseconds from the writer's partition to that of the storage servers.
class EarlierWriterPartitionTest : public LeaseTest, public testing::WithParamInterface<int> {};

TEST_P(EarlierWriterPartitionTest, WriteSkipsNoNoticeOfANewReader) {
  const auto writer = Open(first);
  const auto reader = OpenForReading(second);
  cache.is_retaining = true;
  ASSERT_OK(Write(*writer, 0, "old"));
  drop_message = [this, outage_time = executor.GetTime() + 1ms * GetParam()](const Envelope& envelope) {
    const std::set hosts{envelope.source, envelope.destination};
    return hosts.contains("metadata") && !hosts.contains("second") &&
           (hosts.contains("first") || executor.GetTime() >= outage_time);
  };
  bool is_granted = false;
  const LeaseEpoch epoch = leases.CreateTicket().epoch;
  reader->AcquireContentsLease(epoch, /*is_optional=*/false, {}, [&](const Result<LeaseGrant>& grant) {
    is_granted = grant && grant->has_contents;
  });
  for (int count = 0; count < 100; ++count) {
    const bool was_granted = is_granted;
    const size_t notice_count = cache.notices.size();
    if (!Write(*writer, 0, "new", {.timeout = 3s})) break;
    ASSERT_FALSE(was_granted && leases.CreateTicket().epoch == epoch && cache.notices.size() == notice_count);
    executor.RunFor(50ms);
  }
}

INSTANTIATE_TEST_SUITE_P(OutageDelay, EarlierWriterPartitionTest, testing::Range(1000, 2800, 100));

// The writer still has the storage servers' answers from before their partition ended.
TEST_F(LeaseTest, WriteSkipsNoNoticeJustAfterTheLeadersIsolation) {
  const auto writer = Open(first);
  ASSERT_OK(Write(*writer, 0, "old"));
  const auto reader = OpenForReading(second);
  cache.is_retaining = true;
  drop_message = [](const Envelope& envelope) {
    const std::set hosts{envelope.source, envelope.destination};
    return hosts.contains("metadata") && !hosts.contains("second");
  };
  for (int count = 0; count < 20; ++count) {
    executor.RunFor(250ms);
    ASSERT_OK(Write(*writer, 0, "old", {.timeout = 10s}));
  }
  drop_message = [](const Envelope& envelope) {
    return envelope.source == "first" && envelope.destination == "metadata";
  };
  while (!AcquireContentsLease(*reader)) executor.RunFor(20ms);
  EXPECT_FALSE(Write(*writer, 0, "new", {.timeout = 100ms}));
}

// The leader gets the last heartbeats long after the storage servers have last heard it.
TEST_F(LeaseTest, DelayedHeartbeatsDoNotExtendTheLeaseOfAReader) {
  const auto writer = Open(first);
  const auto reader = OpenForReading(second);
  cache.is_retaining = true;
  ASSERT_TRUE(AcquireContentsLease(*reader));
  ASSERT_OK(Write(*writer, 0, "old"));
  const LeaseEpoch epoch = leases.CreateTicket().epoch;
  network.SetDeliveryPolicy([](const Envelope& envelope) {
    const std::set hosts{envelope.source, envelope.destination};
    if (!hosts.contains("metadata") || hosts.contains("second")) return Delivery{};
    return envelope.type == HeartbeatRequest::kType && !envelope.is_reply ? Delivery{.delay = 2s}
                                                                          : Delivery{.is_dropped = true};
  });
  ASSERT_OK(Write(*writer, 0, "new", {.timeout = 10s}));
  EXPECT_NE(leases.CreateTicket().epoch, epoch);
}

TEST_F(LeaseTest, OutageAfterAnExpiryDoesNotExtendTheLeases) {
  const auto writer = Open(second);
  executor.RunFor(1s);  // Loads the cluster map.
  const auto has_no_leader_since_expiry = [&] {
    executor.RunFor(10s);
    leases.HasNoLeaderSinceExpiry();
    executor.RunFor(100ms);
    return leases.HasNoLeaderSinceExpiry();
  };
  isolated_hosts = {"metadata"};
  EXPECT_TRUE(has_no_leader_since_expiry());
  isolated_hosts = {};
  executor.RunFor(10s);
  isolated_hosts = {"second"};
  executor.RunFor(4s);
  isolated_hosts = {"metadata"};
  EXPECT_FALSE(has_no_leader_since_expiry());
}

TEST_F(LeaseTest, ReaderOfSequentialWriterSeesNoGap) {
  const auto writer = Open(first);
  const auto reader = OpenForReading(second);
  // The first write is lost, and its retry arrives seconds after the one that follows it.
  bool is_delayed = false;
  drop_message = [&](const Envelope& envelope) {
    return is_delayed && envelope.source == "first" && envelope.destination.starts_with("storage");
  };
  const std::string data(2000, 'x');
  is_delayed = true;
  writer->Write(0, std::span(data).first(1000), {}, [](const Result<void>&) {});
  executor.RunFor(10ms);
  is_delayed = false;
  ASSERT_OK(Write(*writer, 1000, std::string_view(data).substr(1000)));
  EXPECT_EQ(Read(*reader, 0, 3000), data);
}

TEST_F(LeaseTest, OneChangeRevokesLeasesOfFourThousandHolders) {
  std::deque<RecordingCache> caches(4000);
  std::deque<ClientCore> clients;
  for (RecordingCache& other : caches) {
    clients.emplace_back(executor, second.transport, ClientCoreOptions{{kMetadataAddress}});
    clients.back().GetLeaseClient().StartCaching(other);
  }
  executor.RunFor(100ms);
  for (ClientCore& client : clients) {
    const LeaseEpoch epoch = client.GetLeaseClient().CreateTicket().epoch;
    client.CallMetadata(LookUpRequest{.epoch = epoch, .base = kRootDirectory, .name = "file"}, {},
                        [](const Result<LookUpReply>&) {});
  }
  executor.RunFor(100ms);
  EXPECT_LT(MeasureModeChange(), 100ms);
  for (const RecordingCache& other : caches) ASSERT_EQ(other.notices.size(), 1);
}

}  // namespace
}  // namespace fairfs
