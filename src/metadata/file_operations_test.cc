#include "metadata/schema.h"
#include "metadata/test_cluster.h"

namespace fairfs {
namespace {

class FileTest : public testing::Test {
 protected:
  size_t CountRecords(Table table) {
    cluster.executor.RunFor(100ms);
    MemoryStore& store = cluster.servers[cluster.WaitForLeader()]->store;
    return store.Scan(MakePrefixRange(MakeKey(table)), SIZE_MAX, ScanOrder::kAscending)->size();
  }

  Result<EmptyReply> SetLock(TestClient& owner, const OpenReply& open, LockMode mode, uint64_t begin,
                             uint64_t end, LockKind kind = LockKind::kRange) {
    return owner.Call(SetLockRequest{.file = open.file.capability.file,
                                     .handle = open.handle,
                                     .lock = {.kind = kind, .mode = mode, .begin = begin, .end = end}});
  }

  void KeepAlive(TestClient& owner, Duration duration) {
    for (Duration time{}; time < duration; time += kKeepAliveInterval) {
      ASSERT_OK(owner.Call(KeepAliveRequest()));
      cluster.executor.RunFor(kKeepAliveInterval);
    }
  }

  TestCluster cluster;
  TestClient client{cluster};
  TestClient other{cluster};
};

TEST_F(FileTest, CreateReturnsFirstSegmentAndCapability) {
  client.context.job = "ocean";
  const OpenReply open = client.OpenForWriting("a").value();
  EXPECT_TRUE(open.is_created);
  ASSERT_EQ(open.file.segments.size(), 1);
  EXPECT_EQ(open.file.segments[0].targets.size(), 1);
  EXPECT_EQ(open.file.capability.job, MakeJobId("ocean"));
  EXPECT_TRUE(open.file.capability.is_writable);
  EXPECT_FALSE(other.OpenForWriting("a")->is_created);
  EXPECT_ERROR(other.Call(OpenRequest{.path = {.path = "a"}, .create = true, .exclusive = true}),
               ErrorCode::kAlreadyExists);
  EXPECT_ERROR(other.Call(OpenRequest{.path = {.path = "b"}}), ErrorCode::kNotFound);
  EXPECT_ERROR(other.Call(OpenRequest{.path = {.path = "/"}}), ErrorCode::kIsDirectory);
}

TEST_F(FileTest, SizeIsExactOnceEveryWriterHasClosed) {
  const OpenReply first = client.OpenForWriting("a").value();
  const OpenReply second = other.OpenForWriting("a").value();
  ASSERT_OK(client.Close(first, {.data_end = 900}));
  EXPECT_FALSE(client.Stat("a")->is_size_exact);
  ASSERT_OK(other.Close(second, {.data_end = 500}));
  EXPECT_TRUE(client.Stat("a")->is_size_exact);
  EXPECT_EQ(client.Stat("a")->size, 900);

  ASSERT_OK(client.Close(client.OpenForWriting("a").value(), {.has_unknown_outcome = true}));
  EXPECT_FALSE(client.Stat("a")->is_size_exact);
}

TEST_F(FileTest, ReportOfLostHandleIsRefused) {
  const OpenReply open = client.OpenForWriting("a").value();
  KeepAlive(other, 2 * kSessionTimeout);
  EXPECT_ERROR(client.Close(open, {.data_end = 900}), ErrorCode::kStaleHandle);
  EXPECT_OK(client.Close(open));
}

TEST_F(FileTest, OnlyAValidCapabilityReplacesThePermissions) {
  TestClient user(cluster, /*uid=*/1000, /*has_cluster_key=*/false);
  TestClient stranger(cluster, /*uid=*/1001, /*has_cluster_key=*/false);
  ASSERT_OK(client.MakeDirectory("directory"));
  ASSERT_OK(client.MakeFile("directory/a"));
  const OpenReply open = user.Call(OpenRequest{.path = {.path = "directory/a"}}).value();
  const Capability capability = open.file.capability;
  const Capability size_capability = user.Call(GetLastSegmentsRequest{.file = capability.file})->capability;
  ASSERT_OK(user.Close(open));
  for (const char* path : {"directory/a", "directory"})
    ASSERT_OK(client.Call(SetAttributesRequest{.path = {.path = path}, .mode = 0700}));
  const auto reopen = [&](TestClient& caller, const Capability& proof, bool is_writable) {
    return caller.Call(OpenRequest{.path = {capability.file},
                                   .is_readable = proof.is_readable,
                                   .is_writable = is_writable,
                                   .reopen_capability = proof});
  };
  Capability forged = capability;
  forged.is_writable = true;
  EXPECT_ERROR(reopen(user, forged, /*is_writable=*/true), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(reopen(user, capability, /*is_writable=*/true), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(reopen(user, size_capability, /*is_writable=*/false), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(reopen(stranger, capability, /*is_writable=*/false), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(user.Call(GetLastSegmentsRequest{.file = capability.file}), ErrorCode::kPermissionDenied);
  EXPECT_OK(user.Call(GetLastSegmentsRequest{.file = capability.file, .capability = capability}));
  EXPECT_ERROR(stranger.Call(TestLockRequest{.file = capability.file}), ErrorCode::kPermissionDenied);
  EXPECT_OK(user.Call(TestLockRequest{.file = capability.file, .capability = capability}));
  EXPECT_OK(reopen(user, capability, /*is_writable=*/false));
}

TEST_F(FileTest, OpenFileOutlivesTheChangeOfItsJobsOwner) {
  TestClient user(cluster, /*uid=*/1000, /*has_cluster_key=*/false);
  ASSERT_OK(client.Call(SetJobRequest{.name = "ocean"}));
  user.context.job = "ocean";
  const OpenReply open = user.OpenForWriting("a").value();
  ASSERT_OK(client.Call(SetJobRequest{.name = "ocean", .owner_uid = 1001}));
  EXPECT_ERROR(user.OpenForWriting("a"), ErrorCode::kNotPermitted);
  EXPECT_EQ(user.Allocate(open, 1, 1).value_or(FileView()).capability.job, MakeJobId("user.1000"));
  EXPECT_OK(user.Close(open, {.data_end = 1}));
}

TEST_F(FileTest, ChangeIsHiddenWhileAHolderMayServeTheOldName) {
  ASSERT_OK(client.MakeFile("a"));
  for (const bool is_leader_killed : {false, true}) {
    TestClient holder(cluster);
    const LeaseEpoch epoch = holder.Call(PollLeasesRequest{.incarnation = 1, .is_caching = true})->epoch;
    const TimePoint expiry_time = cluster.executor.GetTime() + kFileLeaseDuration;
    ASSERT_OK(holder.Call(LookUpRequest{.epoch = epoch, .base = kRootDirectory, .name = "a"}));
    client.Send(client.Prepare(MakeNodeRequest{.path = {.path = is_leader_killed ? "b" : "c"}}),
                [](const Result<FileAttributes>&) {});
    cluster.executor.RunFor(50ms);
    if (is_leader_killed) {
      cluster.Kill(cluster.WaitForLeader());
      ASSERT_OK(other.Stat("b"));
    } else {
      ASSERT_OK(other.Call(
          PreviewScanRequest{.parameters = {.top = kRootDirectory, .ranges = {{kRootDirectory}}}}));
    }
    EXPECT_GE(cluster.executor.GetTime(), expiry_time) << "is_leader_killed " << is_leader_killed;
    cluster.executor.RunFor(5s);
  }
}

TEST_F(FileTest, MountListsAnOpenDirectoryWithoutReadPermission) {
  const FileId directory{client.MakeDirectory("directory", 0711)->inode};
  TestClient mount(cluster);
  mount.context.credentials = {.uid = 1000, .gid = 1000};
  TestClient user(cluster, /*uid=*/1000, /*has_cluster_key=*/false);
  EXPECT_OK(mount.Call(LeasedListRequest{.directory = directory}));
  EXPECT_ERROR(user.Call(LeasedListRequest{.directory = directory}), ErrorCode::kPermissionDenied);
}

// Returns whether a write after a backward step of the leader's clock changes the modification time.
bool IsWriteAfterClockStepRecorded(TestCluster& cluster, TestClient& client, Duration report_delay) {
  const OpenReply open = client.OpenForWriting("a").value();
  cluster.executor.StepWallClock(5s);
  EXPECT_OK(client.Close(client.OpenForWriting("a").value(),
                         {.modification_time = cluster.executor.GetWallTime()}));
  const FileTime old_time = client.Stat("a")->modification_time;
  cluster.executor.StepWallClock(-5s);
  const WallTime write_time = cluster.executor.GetWallTime();
  cluster.executor.RunFor(report_delay);
  EXPECT_OK(client.Close(open, {.modification_time = write_time}));
  return client.Stat("a")->modification_time != old_time;
}

TEST_F(FileTest, WriteAfterAClockStepChangesTheModificationTime) {
  EXPECT_TRUE(IsWriteAfterClockStepRecorded(cluster, client, 1s));
}

TEST_F(FileTest, LateReportOfAWriteAfterAClockStepChangesTheModificationTime) {
  EXPECT_TRUE(IsWriteAfterClockStepRecorded(cluster, client, 6s));
}

TEST_F(FileTest, EarlierWriteChangesNoTimeWithoutAClockStep) {
  const OpenReply open = client.OpenForWriting("a").value();
  const WallTime write_time = cluster.executor.GetWallTime();
  cluster.executor.RunFor(1s);
  const WallTime expected = cluster.executor.GetWallTime();
  ASSERT_OK(client.Close(client.OpenForWriting("a").value(), {.modification_time = expected}));
  cluster.executor.RunFor(1s);
  ASSERT_OK(client.Close(open, {.modification_time = write_time}));
  EXPECT_EQ(client.Stat("a")->modification_time, expected);
}

enum class ClockFault : uint8_t { kStep, kStepAndElection, kStepAndRestart, kElectionOfAWrongClock };

// The parameters are the fault, the error of the clock that sets an explicit time, and whether the write is
// the later of the two.
class ClockFaultTest : public FileTest,
                       public testing::WithParamInterface<std::tuple<ClockFault, Duration, bool>> {
 protected:
  void ReplaceLeader() {
    const size_t leader = cluster.WaitForLeader();
    cluster.Kill(leader);
    cluster.WaitForLeader();
    cluster.Start(leader);
  }

  void StepClocks(Duration step, bool includes_leader) {
    for (const auto& server : cluster.servers) {
      if (includes_leader || !server->service.IsLeader()) server->executor.StepWallClock(step);
    }
  }
};

TEST_P(ClockFaultTest, LaterOfAWriteAndAnExplicitTimePrevails) {
  const auto [fault, error, is_write_later] = GetParam();
  const OpenReply open = client.OpenForWriting("a").value();
  cluster.executor.RunFor(1s);
  WallTime write_time = cluster.executor.GetWallTime();
  StepClocks(error, /*includes_leader=*/fault != ClockFault::kElectionOfAWrongClock);
  if (fault == ClockFault::kElectionOfAWrongClock) ReplaceLeader();
  cluster.executor.RunFor(1s);
  const FileTime explicit_time(1234s);
  ASSERT_OK(client.Call(
      SetAttributesRequest{.path = {.path = "a"}, .modification_time = {{.time = explicit_time}}}));
  if (is_write_later) write_time = cluster.executor.GetWallTime();
  cluster.servers[cluster.WaitForLeader()]->executor.StepWallClock(-error);
  cluster.executor.RunFor(1s);
  if (fault == ClockFault::kStepAndElection) ReplaceLeader();
  if (fault == ClockFault::kStepAndRestart) {
    for (size_t index = 0; index < cluster.servers.size(); ++index) cluster.Kill(index);
    for (size_t index = 0; index < cluster.servers.size(); ++index) cluster.Start(index);
  }
  cluster.executor.RunFor(6s);
  ASSERT_OK(client.Close(open, {.modification_time = write_time}));
  // After that election, the leader's clock is still wrong.
  if (fault == ClockFault::kStepAndElection) write_time += error;
  const Duration difference =
      client.Stat("a")->modification_time - (is_write_later ? write_time : explicit_time);
  EXPECT_LT(std::chrono::abs(difference), 100ms);
}

INSTANTIATE_TEST_SUITE_P(FileTest, ClockFaultTest,
                         testing::Combine(testing::Values(ClockFault::kStep, ClockFault::kStepAndElection,
                                                          ClockFault::kStepAndRestart,
                                                          ClockFault::kElectionOfAWrongClock),
                                          testing::Values(Duration(5s), Duration(-5s)), testing::Bool()));

TEST_F(FileTest, ReportAfterAnElectionKeepsTheTimeOfTheLastWrite) {
  const OpenReply open = client.OpenForWriting("a").value();
  const WallTime write_time = cluster.executor.GetWallTime();
  cluster.executor.RunFor(1s);
  const WallTime expected = cluster.executor.GetWallTime();
  ASSERT_OK(client.Close(client.OpenForWriting("a").value(), {.modification_time = expected}));
  cluster.Kill(cluster.WaitForLeader());
  ASSERT_OK(client.Close(open, {.modification_time = write_time}));
  EXPECT_EQ(client.Stat("a")->modification_time, expected);
}

TEST_F(FileTest, ExplicitModificationTimeOutlivesEarlierWrites) {
  const OpenReply open = client.OpenForWriting("a").value();
  const WallTime write_time = cluster.executor.GetWallTime();
  const FileTime expected(1234s);
  ASSERT_OK(
      client.Call(SetAttributesRequest{.path = {.path = "a"}, .modification_time = {{.time = expected}}}));
  ASSERT_OK(client.Close(open, {.modification_time = write_time}));
  EXPECT_EQ(client.Stat("a")->modification_time, expected);
}

TEST_F(FileTest, ConcurrentAllocationsGetOneLayoutOnCommittedGroups) {
  const OpenReply open = client.OpenForWriting("a").value();
  std::vector<std::string> layouts;
  for (uint64_t index = 0; index < 50; ++index) {
    const GetSegmentsRequest request{.file = open.file.capability.file,
                                     .handle = open.handle,
                                     .first_index = 3,
                                     .allocate = true,
                                     .write_size = 200 * kKiB + index * kMiB};
    client.Send(client.Prepare(request),
                [&](Result<FileView> view) { layouts.push_back(Encode(view->segments)); });
  }
  ASSERT_TRUE(cluster.executor.RunUntil([&] { return layouts.size() == 50; }));
  EXPECT_EQ(std::set(layouts.begin(), layouts.end()).size(), 1);
  const SegmentLayout layout = client.Allocate(open, 3, 1)->segments.at(0);
  EXPECT_EQ(layout.stripe_unit, 128 * kKiB);
  const ClusterMap map = client.Call(GetClusterStatusRequest())->map;
  for (const StripeTarget& target : layout.targets) EXPECT_NE(map.FindGroup(target.group), nullptr);
  ASSERT_OK(client.Allocate(open, 1, 60));
  EXPECT_LE(client.Call(GetClusterStatusRequest())->map.groups.size(), 6)
      << "one group for each pair of 4 disks";
}

TEST_F(FileTest, LastSegmentsArePagedBackwards) {
  const OpenReply open = client.OpenForWriting("a").value();
  for (const uint32_t index : {2, 7, 1'000'000}) ASSERT_OK(client.Allocate(open, index, 1));
  const auto list_indexes = [&](uint32_t end_index) {
    const GetLastSegmentsRequest request{
        .file = open.file.capability.file, .end_index = end_index, .count = 3};
    const FileView view = other.Call(request).value();
    EXPECT_FALSE(view.capability.is_readable);
    std::vector<uint32_t> indexes;
    indexes.reserve(view.segments.size());
    for (const SegmentLayout& layout : view.segments) indexes.push_back(layout.index);
    return indexes;
  };
  EXPECT_EQ(list_indexes(UINT32_MAX), (std::vector<uint32_t>{1'000'000, 7, 2}));
  EXPECT_EQ(list_indexes(2), std::vector<uint32_t>{0});
  EXPECT_ERROR(client.Allocate(open, UINT32_MAX, 1), ErrorCode::kFileTooLarge);
}

TEST_F(FileTest, TruncationFencesEveryObjectPastTheSizeAndIgnoresOldReports) {
  const OpenReply open = client.OpenForWriting("a").value();
  const FileView before = client.Allocate(open, 1, 64).value();
  const uint64_t size = GetSegmentRange(2, before.segment_size).begin + 5;
  EXPECT_EQ(other.Call(TruncateRequest{.path = {.path = "a"}, .size = size})->generation, 1);

  std::set<ObjectId> expected;
  for (const SegmentLayout& layout : before.segments) {
    for (const StripeTarget& target : layout.targets) {
      if (layout.index >= 2) expected.insert({target.group, open.file.capability.file, layout.index});
    }
  }
  std::set<ObjectId> truncated;
  for (const auto& [group, request] : cluster.storage->truncations) {
    EXPECT_EQ(std::pair(request.size, request.generation), std::pair(size, uint64_t{1}));
    truncated.insert({group, request.file, request.segment});
  }
  EXPECT_EQ(truncated, expected);
  EXPECT_EQ(CountRecords(Table::kSegment), 2);
  ASSERT_OK(client.Close(open, {.generation = 0, .data_end = 10 * size}));
  EXPECT_EQ(client.Stat("a")->size, size);
}

TEST_F(FileTest, NewLeaderCompletesTruncationWhileRequestsWait) {
  ASSERT_OK(client.Close(client.OpenForWriting("a").value(), {.data_end = 900}));
  cluster.storage->is_refusing = true;
  const auto truncate =
      client.Prepare(OpenRequest{.path = {.path = "a"}, .is_writable = true, .truncate = true});
  EXPECT_ERROR(client.CallPrepared(truncate, 3s), ErrorCode::kDeadlineExceeded);
  cluster.Kill(cluster.WaitForLeader());
  EXPECT_ERROR(other.CallPrepared(other.Prepare(StatRequest{.path = {.path = "a"}}), 5s),
               ErrorCode::kDeadlineExceeded);
  cluster.storage->is_refusing = false;
  EXPECT_EQ(other.Stat("a")->size, 0);
  EXPECT_FALSE(cluster.storage->truncations.empty());
  EXPECT_EQ(client.CallPrepared(truncate)->file.generation, 1);
}

TEST_F(FileTest, ConcurrentTruncationsToOneSizeShareAGeneration) {
  ASSERT_OK(client.OpenForWriting("a"));
  std::vector<uint64_t> generations;
  for (int count = 0; count < 20; ++count) {
    other.Send(other.Prepare(OpenRequest{.path = {.path = "a"}, .is_writable = true, .truncate = true}),
               [&](Result<OpenReply> open) { generations.push_back(open->file.generation); });
  }
  ASSERT_TRUE(cluster.executor.RunUntil([&] { return generations.size() == 20; }));
  EXPECT_EQ(generations, std::vector<uint64_t>(20, 1));
}

TEST_F(FileTest, GrowingNeedsNoStorageServer) {
  ASSERT_OK(client.MakeFile("a"));
  EXPECT_EQ(client.Call(TruncateRequest{.path = {.path = "a"}, .size = 40 * kTiB})->generation, 0);
  EXPECT_EQ(
      client.Call(TruncateRequest{.path = {.path = "a"}, .size = 5, .grow_only = true})->attributes.size,
      40 * kTiB);
  EXPECT_ERROR(client.Call(TruncateRequest{.path = {.path = "a"}, .size = UINT64_MAX}),
               ErrorCode::kFileTooLarge);
  EXPECT_TRUE(cluster.storage->truncations.empty());
}

TEST_F(FileTest, UnlinkedFileIsDeletedAfterItsLastHandleAcrossLeaderChange) {
  const OpenReply open = client.OpenForWriting("a").value();
  const FileId file = open.file.capability.file;
  for (uint32_t index = 1; index < 700; index += 64) ASSERT_OK(client.Allocate(open, index, 64));
  ASSERT_OK(other.Unlink("a"));
  cluster.executor.RunFor(1s);
  EXPECT_TRUE(cluster.storage->deletions.empty());
  EXPECT_EQ(client.Call(StatRequest{.path = {.base = file}})->link_count, 0);

  cluster.storage->is_refusing = true;
  ASSERT_OK(client.Close(open, {.data_end = kGiB}));
  EXPECT_ERROR(client.Call(StatRequest{.path = {.base = file}}), ErrorCode::kStaleHandle);
  cluster.Kill(cluster.WaitForLeader());
  cluster.executor.RunFor(3s);
  EXPECT_EQ(client.Call(GetClusterStatusRequest())->pending_deletion_count, 1);
  cluster.storage->is_refusing = false;
  cluster.executor.RunFor(3s);
  EXPECT_EQ(cluster.storage->deletions.size(), TestCluster::kDiskCount);
  for (const Table table : {Table::kSegment, Table::kFileGroups, Table::kDeletion, Table::kHandle}) {
    EXPECT_EQ(CountRecords(table), 0) << static_cast<char>(table);
  }
  const FindDeletedFilesRequest request{{file, FileId{client.MakeFile("b")->inode}, FileId{1000}}};
  EXPECT_EQ(client.CallServer(cluster.addresses[cluster.WaitForLeader()], request)->files, std::vector{file});
}

TEST_F(FileTest, RangeLocksSplitMergeAndConflict) {
  const OpenReply first = client.OpenForWriting("a").value();
  const OpenReply second = other.OpenForWriting("a").value();
  ASSERT_OK(SetLock(client, first, LockMode::kExclusive, 0, 50));
  ASSERT_OK(SetLock(client, first, LockMode::kExclusive, 50, 100));
  const TestLockRequest test{.file = first.file.capability.file, .lock = {.mode = LockMode::kShared}};
  EXPECT_EQ(other.Call(test)->conflict.value_or(FileLock()).end, 100);
  ASSERT_OK(SetLock(client, first, LockMode::kUnlocked, 10, 20));
  ASSERT_OK(SetLock(client, first, LockMode::kShared, 90, 100));
  EXPECT_OK(SetLock(other, second, LockMode::kExclusive, 10, 20));
  EXPECT_OK(SetLock(other, second, LockMode::kShared, 90, 200));
  EXPECT_OK(SetLock(other, second, LockMode::kExclusive, 0, UINT64_MAX, LockKind::kFlock));
  EXPECT_ERROR(SetLock(other, second, LockMode::kShared, 9, 11), ErrorCode::kWouldBlock);
  EXPECT_ERROR(SetLock(other, second, LockMode::kExclusive, 99, 100), ErrorCode::kWouldBlock);
  EXPECT_ERROR(SetLock(other, second, LockMode::kShared, 5, 5), ErrorCode::kInvalidArgument);
  ASSERT_OK(client.Call(CloseSessionRequest()));
  EXPECT_OK(SetLock(other, second, LockMode::kExclusive, 0, 100));
}

TEST_F(FileTest, ReaderCannotTakeTheAppendLock) {
  const OpenReply writer = client.OpenForWriting("a").value();
  const OpenReply reader = other.Call(OpenRequest{.path = {.path = "a"}}).value();
  EXPECT_ERROR(SetLock(other, reader, LockMode::kShared, 0, UINT64_MAX, LockKind::kAppend),
               ErrorCode::kPermissionDenied);
  EXPECT_OK(SetLock(client, writer, LockMode::kExclusive, 0, UINT64_MAX, LockKind::kAppend));
}

TEST_F(FileTest, ExpiredSessionLosesLocksAndLeavesSizeInexactUntilTruncation) {
  const OpenReply crashed = client.OpenForWriting("a").value();
  const OpenReply live = other.OpenForWriting("a").value();
  ASSERT_OK(SetLock(client, crashed, LockMode::kExclusive, 0, 10));
  for (int index = 0; index < 600; ++index) ASSERT_OK(client.OpenForWriting("a"));
  KeepAlive(other, kSessionTimeout + 2s);
  EXPECT_EQ(CountRecords(Table::kHandle), 1);
  EXPECT_OK(SetLock(other, live, LockMode::kExclusive, 0, 10));
  ASSERT_OK(other.Close(live));
  EXPECT_FALSE(other.Stat("a")->is_size_exact);
  ASSERT_OK(other.Call(TruncateRequest{.path = {.path = "a"}, .size = 7}));
  EXPECT_TRUE(other.Stat("a")->is_size_exact);

  EXPECT_GT(client.Call(KeepAliveRequest())->expiry_count, 0);
  EXPECT_ERROR(client.Allocate(crashed, 1, 1), ErrorCode::kStaleHandle);
  EXPECT_OK(client.OpenForWriting("a"));
}

TEST_F(FileTest, SessionSurvivesLongLogOutage) {
  const OpenReply open = client.OpenForWriting("a").value();
  for (const auto& server : cluster.servers) server->log.options().loss_probability = 1;
  cluster.executor.RunFor(3 * kSessionTimeout);
  for (const auto& server : cluster.servers) server->log.options().loss_probability = 0;
  cluster.executor.RunFor(kSessionTimeout / 2);
  EXPECT_OK(client.Allocate(open, 1, 1));
}

TEST_F(FileTest, ClosedSessionLeavesNoRecords) {
  ASSERT_OK(SetLock(client, client.OpenForWriting("a").value(), LockMode::kShared, 0, 1));
  ASSERT_OK(client.Call(CloseSessionRequest()));
  cluster.executor.RunFor(3min);
  for (const Table table :
       {Table::kSession, Table::kReply, Table::kHandle, Table::kLocks, Table::kLockHolder}) {
    EXPECT_EQ(CountRecords(table), 0) << static_cast<char>(table);
  }
}

TEST_F(FileTest, QuotasLimitFilesAndBytes) {
  TestClient user(cluster, 7, /*has_cluster_key=*/false);
  const OpenReply open = user.OpenForWriting("a").value();
  const uint64_t limit = 2 * open.file.segment_size.GetFullLength();
  ASSERT_OK(client.Call(SetQuotaRequest{.id = {.value = 7}, .byte_limit = limit, .file_limit = 2}));
  EXPECT_ERROR(user.Call(SetQuotaRequest{.id = {.value = 7}, .byte_limit = 0}), ErrorCode::kNotPermitted);
  ASSERT_OK(user.MakeFile("b"));
  EXPECT_ERROR(user.MakeFile("c"), ErrorCode::kQuotaExceeded);
  EXPECT_EQ(user.Allocate(open, 1, 5)->segments.size(), 2);
  EXPECT_ERROR(user.Allocate(open, 3, 1), ErrorCode::kQuotaExceeded);
  ASSERT_OK(user.Close(open, {.data_end = limit - 10}));
  EXPECT_ERROR(user.Call(TruncateRequest{.path = {.path = "b"}, .size = 11}), ErrorCode::kQuotaExceeded);
  EXPECT_OK(user.Call(TruncateRequest{.path = {.path = "b"}, .size = 10}));
  ASSERT_OK(user.Unlink("a"));
  const QuotaStatus quota = user.Call(ListQuotasRequest())->quotas.at(0);
  EXPECT_EQ(quota.used_bytes, 10);
  EXPECT_EQ(quota.file_count, 1);
}

TEST_F(FileTest, ReservedAppendsCannotExceedAQuota) {
  TestClient user(cluster, 7, /*has_cluster_key=*/false);
  const OpenReply first = user.OpenForWriting("a").value();
  const OpenReply second = user.OpenForWriting("b").value();
  const uint64_t segment_size = first.file.segment_size.GetFullLength();
  ASSERT_OK(client.Call(SetQuotaRequest{.id = {.value = 7}, .byte_limit = 3 * segment_size}));
  const auto reserve_append = [&](const OpenReply& open, uint64_t end) {
    EXPECT_OK(SetLock(user, open, LockMode::kExclusive, 0, UINT64_MAX, LockKind::kAppend));
    return user.Call(ReserveAppendRequest{.file = open.file.capability.file,
                                          .handle = open.handle,
                                          .generation = open.file.generation,
                                          .end = end});
  };
  EXPECT_ERROR(reserve_append(first, 3 * segment_size + 1), ErrorCode::kQuotaExceeded);
  EXPECT_EQ(reserve_append(first, 3 * segment_size).value().end, 3 * segment_size);
  EXPECT_ERROR(reserve_append(second, 2 * segment_size), ErrorCode::kQuotaExceeded);
}

}  // namespace
}  // namespace fairfs
