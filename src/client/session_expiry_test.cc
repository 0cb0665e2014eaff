#include <gtest/gtest-spi.h>

#include "client/test_fixture.h"
#include "common/checksum.h"

namespace fairfs {
namespace {

constexpr FileLock kExclusiveLock{.mode = LockMode::kExclusive};
// Longer than a new leader waits for servers that it has never heard.
constexpr Duration kLongPartition = 2 * kMaxDrainableSilence;

class SessionExpiryTest : public ClientTest {
 protected:
  // Afterwards the first client reaches all servers, but no keep-alive has told it of the expiry.
  void ExpireFirstSession() {
    isolated_hosts = {"first"};
    executor.RunFor(2 * kSessionTimeout);
    isolated_hosts = {};
    drop_message = [](const Envelope& envelope) {
      return envelope.source == "first" && envelope.type == KeepAliveRequest::kType;
    };
  }

  // The same, after which the second client takes and releases a lock, so the first one's are lost for good.
  void LoseFirstLocks() {
    ExpireFirstSession();
    isolated_hosts = {"first"};
    const auto next_holder = Open(second);
    ASSERT_OK(SetLock(*next_holder, kExclusiveLock));
    ASSERT_OK(SetLock(*next_holder, {}));
    isolated_hosts = {};
  }

  std::shared_ptr<FileHandle> OpenAs(TestClient& client, uint32_t uid, OpenRequest request) {
    request.context.credentials = {.uid = uid, .gid = uid};
    request.path.path = "file";
    return Wait<std::shared_ptr<FileHandle>>(
               [&](auto done) { client.core.Open(request, 0, {}, std::move(done)); })
        .value();
  }

  Result<void> SetLock(FileHandle& file, const FileLock& lock) {
    return Wait<void>([&](auto done) { file.SetLock(lock, /*wait=*/false, {}, std::move(done)); });
  }

  // Makes the storage servers answer the first client as if they had never had the file.
  void ForgetDeletedFile() {
    first.transport.interceptor = [this](const Address&, const Message& request, Callback<Message>& done) {
      Message reply{request.type};
      if (request.type == ReadRequest::kType) {
        const std::string zeros(Decode<ReadRequest>(request.body)->length, 0);
        reply.body = Encode(ReadReply{{.is_admitted = true}, 0, ComputeChecksum(zeros)});
        reply.payload = Buffer::CopyFrom(zeros);
      } else if (request.type == WriteRequest::kType) {
        reply.body = Encode(WriteReply{{.is_admitted = true}, /*data_end=*/1});
      } else {
        return false;
      }
      executor.Post([reply, done = std::move(done)]() mutable { done(reply); });
      return true;
    };
  }
};

TEST_F(SessionExpiryTest, WriteOfLostHandleAfterTruncationIsInTheSize) {
  const auto older = Open(first);
  const auto newer = Open(first);
  ExpireFirstSession();
  ASSERT_OK(Truncate(*newer, 0));
  ASSERT_OK(Write(*newer, 0, "head"));
  ASSERT_OK(Write(*older, 4, "body"));
  ASSERT_OK(Close(*newer));
  EXPECT_EQ(GetSize(second), 8);
  ASSERT_OK(Close(*older));
  EXPECT_EQ(GetSize(second), 8);
}

// HANG76, expected to fail.
TEST_F(SessionExpiryTest, KnownIssueDeadClientKeepsItsLockWhileMostStorageServersAreSilent) {
  const auto holder = Open(first);
  const auto waiter = Open(second);
  ASSERT_OK(SetLock(*holder, kExclusiveLock));
  isolated_hosts = {"first", "storage1", "storage2", "storage3"};
  executor.RunFor(kLongPartition);
  const bool is_lock_free = SetLock(*waiter, kExclusiveLock).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_lock_free), "is_lock_free");
  isolated_hosts = {"first"};
  executor.RunFor(2 * kSessionTimeout);
  EXPECT_OK(SetLock(*waiter, kExclusiveLock));
}

TEST_F(SessionExpiryTest, CloseOfLostHandleRecordsModificationTime) {
  const auto file = Open(first);
  executor.RunFor(1s);
  const WallTime write_time = executor.GetWallTime();
  ASSERT_OK(Write(*file, 0, "data"));
  isolated_hosts = {"first"};
  std::optional<Result<void>> closed;
  file->Close({}, [&](Result<void> result) { closed = std::move(result); });
  ExpireFirstSession();
  ASSERT_TRUE(executor.RunUntil([&] { return closed.has_value(); }));
  EXPECT_OK(*closed);
  EXPECT_GE(Call(second, StatRequest{.path = {.path = "file"}}).value().modification_time, write_time);
}

TEST_F(SessionExpiryTest, ReportForALostHandleIsRefused) {
  const auto file = Open(first);
  const SavedHandle saved = file->Save();
  ASSERT_OK(Write(*file, 0, "data"));
  ExpireFirstSession();
  const CloseRequest report{.file = saved.view.capability.file,
                            .handle = saved.id,
                            .report = {saved.view.generation, /*data_end=*/4, executor.GetWallTime()},
                            .keep_open = true};
  EXPECT_ERROR(Call(first, report), ErrorCode::kStaleHandle);
  EXPECT_EQ(GetSize(second), 4);
}

TEST_F(SessionExpiryTest, SetIdBitsLastUntilTheFirstWrite) {
  ASSERT_OK(Close(*OpenAs(second, 0, {.is_writable = true, .create = true, .mode = 06777})));
  const auto file = OpenAs(first, 1000, {.is_writable = true});
  ExpireFirstSession();
  drop_message = nullptr;
  executor.RunFor(kSessionTimeout);
  const StatRequest stat{.path = {.path = "file"}};
  EXPECT_EQ(Call(second, stat).value().mode, 06777);
  ASSERT_OK(Write(*file, 0, "data"));
  EXPECT_EQ(Call(second, stat).value().mode, 0777);
}

TEST_F(SessionExpiryTest, AdoptedLockFencesAWriteInFlight) {
  const auto locked = Open(first);
  const auto file = Open(first);
  ASSERT_OK(SetLock(*locked, kExclusiveLock));
  ASSERT_OK(Wait<void>([&](auto done) {
    file->VerifyOwnerLocks([](const FileLock&) { return true; }, /*adopts_locks=*/true, {}, std::move(done));
  }));
  isolated_hosts = {"first"};
  std::optional<Result<void>> written;
  file->Write(0, std::string_view("old"), {}, [&](Result<void> result) { written = std::move(result); });
  LoseFirstLocks();
  ASSERT_TRUE(executor.RunUntil([&] { return written.has_value(); }));
  EXPECT_FALSE(*written);
  ASSERT_OK(SetLock(*locked, {.mode = LockMode::kUnlocked}));
  EXPECT_EQ(Read(*file, 0, 3), "");
}

TEST_F(SessionExpiryTest, LockOfAnotherHandleFencesAWriteBackInFlight) {
  const auto locked = Open(first);
  const auto file = Open(first);
  ASSERT_OK(SetLock(*locked, kExclusiveLock));
  isolated_hosts = {"first"};
  std::optional<Result<void>> written;
  const WriteExtent extent{0, std::string_view("old")};
  file->WriteBack(
      {&extent, 1},
      WriteCondition{.may_replace_any_data = true, .is_fencing_lock = [](const FileLock&) { return true; }},
      {}, [&](Result<void> result) { written = std::move(result); });
  LoseFirstLocks();
  ASSERT_TRUE(executor.RunUntil([&] { return written.has_value(); }));
  EXPECT_ERROR(*written, ErrorCode::kIoError);
  EXPECT_EQ(Read(*file, 0, 3), "");
}

TEST_F(SessionExpiryTest, RecoveredLocksAreThoseOfTheLeader) {
  const auto unlocked = OpenAs(first, 1000, {.is_writable = true, .create = true});
  const auto locked = Open(first);
  const SavedHandle saved = locked->Save();
  const FileLock lock{.mode = LockMode::kExclusive, .begin = 5, .end = 9, .owner = 1};
  ASSERT_OK(
      Call(first, SetLockRequest{.file = saved.view.capability.file, .handle = saved.id, .lock = lock}));
  locked->RecoverLocks(LockKind::kRange, /*owner=*/1);
  unlocked->RecoverLocks(LockKind::kRange, /*owner=*/2);
  executor.RunFor(1s);
  LoseFirstLocks();
  EXPECT_ERROR(Write(*locked, 0, "data"), ErrorCode::kIoError);
  EXPECT_OK(Write(*unlocked, 0, "data"));
  ASSERT_OK(SetLock(*locked, {.mode = LockMode::kUnlocked, .begin = 5, .end = 9, .owner = 1}));
  EXPECT_OK(Write(*locked, 0, "data"));
}

TEST_F(SessionExpiryTest, HandleKeepsItsRightsAfterTheModeHasChanged) {
  const auto file = OpenAs(first, 1000, {.is_writable = true, .create = true, .mode = 0444});
  ExpireFirstSession();
  EXPECT_OK(Truncate(*file, 0));
  EXPECT_OK(Write(*file, 5 * kMiB, "x"));
  EXPECT_OK(Close(*file));
  EXPECT_EQ(GetSize(second), 5 * kMiB + 1);
}

TEST_F(SessionExpiryTest, DeletedFileFailsWithoutItsTombstone) {
  const auto writer = Open(first);
  ASSERT_OK(Write(*writer, 0, "data"));
  ASSERT_OK(Sync(*writer));
  const auto reader = OpenAs(first, 0, {});
  ASSERT_OK(Call(second, RemoveRequest{.path = {.path = "file"}}));
  ExpireFirstSession();
  ForgetDeletedFile();
  EXPECT_ERROR(TryRead(*reader, 0, 4), ErrorCode::kStaleHandle);
  EXPECT_ERROR(Write(*writer, 0, "x"), ErrorCode::kStaleHandle);
}

TEST_F(SessionExpiryTest, HolesAndLockedWritesNeedNoLeader) {
  const auto file = Open(first);
  ASSERT_OK(Write(*file, 2, "x"));
  ASSERT_OK(SetLock(*file, kExclusiveLock));
  const std::string expected("\0\0x", 3);
  ASSERT_EQ(Read(*file, 0, 3), expected);
  isolated_hosts = {"metadata"};
  executor.RunFor(3 * kSessionTimeout);
  EXPECT_OK(Write(*file, 2, "x", {.timeout = 1s}));
  EXPECT_EQ(TryRead(*file, 0, 3, {.timeout = 1s}).value_or(""), expected);
}

TEST_F(SessionExpiryTest, HandleThatLostItsLockFailsUntilItUnlocks) {
  const auto file = Open(first);
  const auto unlocked = Open(first);
  const auto other = Open(second);
  ASSERT_OK(SetLock(*file, kExclusiveLock));
  ASSERT_OK(Write(*file, 0, "old"));
  ExpireFirstSession();
  ASSERT_OK(SetLock(*other, kExclusiveLock));
  ASSERT_OK(Write(*other, 0, "new"));
  EXPECT_ERROR(Write(*file, 0, "bad"), ErrorCode::kIoError);
  EXPECT_ERROR(TryRead(*file, 0, 3), ErrorCode::kIoError);
  EXPECT_ERROR(Truncate(*file, 0), ErrorCode::kIoError);
  EXPECT_EQ(Read(*unlocked, 0, 3), "new");
  ASSERT_OK(SetLock(*other, {}));
  EXPECT_ERROR(SetLock(*file, kExclusiveLock), ErrorCode::kIoError);
  EXPECT_ERROR(Write(*file, 0, "bad"), ErrorCode::kIoError);
  ASSERT_OK(SetLock(*file, {}));
  ASSERT_OK(SetLock(*file, kExclusiveLock));
  EXPECT_OK(Write(*file, 0, "N"));
  EXPECT_EQ(Read(*file, 0, 3), "New");
}

TEST_F(SessionExpiryTest, OwnerOfLostLockGetsNoOtherLock) {
  const auto file = Open(first);
  const auto sibling = Open(first);
  const auto other = Open(second);
  constexpr FileLock kSecondRange{.mode = LockMode::kExclusive, .begin = 10, .end = 11, .owner = 1};
  for (FileHandle* locker : {file.get(), sibling.get()}) {
    ASSERT_OK(SetLock(*file, {.mode = LockMode::kShared, .begin = 0, .end = 5, .owner = 1}));
    LoseFirstLocks();
    EXPECT_ERROR(SetLock(*locker, kSecondRange), ErrorCode::kIoError);
    EXPECT_OK(SetLock(*other, kExclusiveLock));
    ASSERT_OK(SetLock(*other, {}));
    EXPECT_OK(SetLock(*file, {.mode = LockMode::kShared, .owner = 2}));
    ASSERT_OK(SetLock(*file, {.owner = 2}));
    EXPECT_ERROR(Write(*file, 0, "bad"), ErrorCode::kIoError);
    ASSERT_OK(SetLock(*locker, {.owner = 1}));
    EXPECT_OK(Write(*file, 0, "new"));
  }
}

TEST_F(SessionExpiryTest, AppendWithLostReservationReplyIsCompleted) {
  const auto file = Open(first);
  const auto other = Open(second);
  ASSERT_OK(Write(*other, kMiB - 3, "x"));
  drop_message = [is_reserved = false](const Envelope& envelope) mutable {
    if (is_reserved) return envelope.source == "first" || envelope.destination == "first";
    is_reserved = envelope.source == "first" && envelope.type == ReserveAppendRequest::kType;
    return false;
  };
  EXPECT_ERROR(Wait<uint64_t>([&](auto done) {
                 file->Append(std::string_view("record"), {.timeout = 8s}, std::move(done));
               }),
               ErrorCode::kOutcomeUnknown);
  executor.RunFor(2 * kSessionTimeout);
  drop_message = nullptr;
  ASSERT_OK(Close(*file));
  EXPECT_EQ(Read(*other, kMiB - 2, 100), "record");
}

TEST_F(SessionExpiryTest, RestartedStorageServerDoesNotHideAnOutage) {
  const auto file = Open(first);
  ASSERT_OK(SetLock(*file, kExclusiveLock));
  ASSERT_OK(Write(*file, 0, "old"));
  isolated_hosts = {"metadata"};
  executor.RunFor(2 * kSessionTimeout);
  ASSERT_OK(servers.emplace_back(*this, 3, "restarted").shard.Start());
  first.transport.interceptor = [this](const Address& address, const Message& request,
                                       Callback<Message>& done) {
    if (request.type != GetLeaderSilenceRequest::kType || address != "storage3:1") return false;
    second.transport.Call("restarted:1", Lane::kData, request, 1s, std::move(done));
    return true;
  };
  executor.RunFor(5s);
  EXPECT_OK(Write(*file, 0, "new", {.timeout = 5s}));
}

// Three of five storage servers are in one failure domain.
class LargeRackTest : public SessionExpiryTest {
 protected:
  struct RackServer {
    RackServer(LargeRackTest& test, uint32_t index, const std::string& host)
        : transport(test.network.CreateTransport(test.executor, host)),
          device(test.executor, kGiB),
          shard(test.executor, *transport, {ServerId{index}, "rack", host + ":1", {kMetadataAddress}},
                {{0, &device}}) {}

    std::unique_ptr<Transport> transport;
    MemoryDevice device;
    StorageShard shard;
  };

  void SetUp() override {
    disk_sizes.resize(2);
    SessionExpiryTest::SetUp();
    for (uint32_t index = 2; index < 5; ++index)
      ASSERT_OK(rack_servers.emplace_back(*this, index, fmt::format("rack{}", index)).shard.Start());
    executor.RunFor(5s);
  }

  std::deque<RackServer> rack_servers;
};

TEST_F(LargeRackTest, SessionExpiresWhileTheRackIsDown) {
  const auto file = Open(first);
  const auto other = Open(second);
  ASSERT_OK(SetLock(*file, kExclusiveLock));
  isolated_hosts = {"first", "rack2", "rack3", "rack4"};
  executor.RunFor(2 * kSessionTimeout);
  EXPECT_OK(SetLock(*other, kExclusiveLock));
}

TEST_F(LargeRackTest, ClientThatIsCutOffWithTheRackDoesNotRelyOnItsLock) {
  const auto file = Open(first);
  ASSERT_OK(SetLock(*file, kExclusiveLock));
  drop_message = [](const Envelope& envelope) {
    const auto is_in_rack = [](std::string_view host) { return host == "first" || host.starts_with("rack"); };
    return is_in_rack(envelope.source) != is_in_rack(envelope.destination);
  };
  executor.RunFor(2 * kSessionTimeout);
  EXPECT_FALSE(Wait<void>([&](auto done) { file->VerifyLocks({.timeout = 5s}, std::move(done)); }));
}

class ManyServersTest : public SessionExpiryTest {
 protected:
  void SetUp() override {
    disk_sizes.resize(12, kGiB);
    SessionExpiryTest::SetUp();
    file = Open(first);
    ASSERT_OK(SetLock(*file, kExclusiveLock));
    ASSERT_OK(Write(*file, 0, "data"));
  }

  Result<void> VerifyLocks() {
    return Wait<void>([&](auto done) { file->VerifyLocks({.timeout = 10s}, std::move(done)); });
  }

  std::shared_ptr<FileHandle> file;
};

TEST_F(ManyServersTest, ClientThatIsCutOffWithHalfOfTheServersDoesNotRelyOnItsLock) {
  drop_message = [](const Envelope& envelope) {
    const std::set<std::string_view> side = {"first",    "storage0", "storage1", "storage2",
                                             "storage3", "storage4", "storage5"};
    return side.contains(envelope.source) != side.contains(envelope.destination);
  };
  executor.RunFor(2 * kSessionTimeout);
  ASSERT_OK(SetLock(*Open(second), kExclusiveLock));
  EXPECT_FALSE(VerifyLocks());
}

TEST_F(ManyServersTest, LockLastsThroughAnOutageOfTheMetadataServers) {
  isolated_hosts = {"metadata", "storage0"};
  executor.RunFor(2 * kSessionTimeout);
  EXPECT_OK(VerifyLocks());
}

// The first client has a lock, and the map of a cluster of three storage servers.
class StaleMapTest : public SessionExpiryTest {
 protected:
  void SetUp() override {
    disk_sizes.resize(3);
    SessionExpiryTest::SetUp();
    file = Open(first);
    ASSERT_OK(SetLock(*file, kExclusiveLock));
    ASSERT_OK(Write(*file, 0, "data"));
  }

  void AddThreeServers() { AddServers(/*server_count=*/6); }

  void AddServers(uint32_t server_count) {
    disk_sizes.resize(server_count, kGiB);
    for (uint32_t index = 3; index < server_count; ++index)
      ASSERT_OK(servers.emplace_back(*this, index, fmt::format("storage{}", index)).shard.Start());
    executor.RunFor(5s);
  }

  void StartNewTerm() {
    const uint64_t old_term = log_state.head.term;
    log.options().loss_probability = 1;
    executor.RunFor(3s);
    log.options().loss_probability = 0;
    ASSERT_TRUE(executor.RunUntil([&] { return metadata.IsLeader() && log_state.head.term != old_term; }));
  }

  void PartitionFirstClientWithTwoServers() {
    drop_message = [](const Envelope& envelope) {
      const std::set<std::string_view> side = {"first", "storage0", "storage1"};
      return side.contains(envelope.source) != side.contains(envelope.destination);
    };
  }

  Result<void> VerifyLocks() {
    return Wait<void>([&](auto done) { file->VerifyLocks({.timeout = 10s}, std::move(done)); });
  }

  std::shared_ptr<FileHandle> file;
};

TEST_F(StaleMapTest, MajorityOfAStaleMapDoesNotProveAnOutage) {
  AddThreeServers();
  PartitionFirstClientWithTwoServers();
  executor.RunFor(2 * kSessionTimeout);
  ASSERT_OK(SetLock(*Open(second), kExclusiveLock));
  EXPECT_FALSE(VerifyLocks());
}

TEST_F(StaleMapTest, LeaderKeepsTheLockIfServersRegisterDuringThePartition) {
  const auto other = Open(second);
  PartitionFirstClientWithTwoServers();
  AddThreeServers();
  executor.RunFor(2 * kSessionTimeout);
  EXPECT_OK(VerifyLocks());
  EXPECT_FALSE(SetLock(*other, kExclusiveLock));
  drop_message = nullptr;
  ExpireFirstSession();
  EXPECT_OK(SetLock(*other, kExclusiveLock));
}

TEST_F(StaleMapTest, ClientFetchesTheMapFromAWitnessDuringAnOutage) {
  AddThreeServers();
  isolated_hosts = {"metadata", "storage0", "storage1"};
  executor.RunFor(2 * kSessionTimeout);
  EXPECT_OK(VerifyLocks());
}

TEST_F(StaleMapTest, ClientAsksServersThatAreDownInItsMap) {
  isolated_hosts = {"storage0"};
  executor.RunFor(10s);
  const auto other = Open(second, "other");
  ASSERT_OK(SetLock(*other, kExclusiveLock));
  ASSERT_OK(Write(*other, 0, "data"));
  isolated_hosts = {};
  executor.RunFor(30s);
  isolated_hosts = {"metadata", "storage1"};
  executor.RunFor(2 * kSessionTimeout);
  EXPECT_OK(Wait<void>([&](auto done) { other->VerifyLocks({.timeout = 10s}, std::move(done)); }));
}

TEST_F(StaleMapTest, NewLeaderKeepsTheLockIfServersRegisteredDuringThePartition) {
  const auto other = Open(second);
  PartitionFirstClientWithTwoServers();
  AddThreeServers();
  StartNewTerm();
  executor.RunFor(2 * kSessionTimeout);
  EXPECT_OK(VerifyLocks());
  EXPECT_ERROR(SetLock(*other, kExclusiveLock), ErrorCode::kWouldBlock);
  executor.RunFor(kLongPartition);
  EXPECT_ERROR(SetLock(*other, kExclusiveLock), ErrorCode::kWouldBlock);
  drop_message = nullptr;
  ExpireFirstSession();
  EXPECT_OK(SetLock(*other, kExclusiveLock));
}

TEST_F(StaleMapTest, NewLeaderIgnoresAMapThatNoServerHas) {
  const auto other = Open(second);
  AddThreeServers();
  PartitionFirstClientWithTwoServers();
  StartNewTerm();
  executor.RunFor(2 * kSessionTimeout);
  EXPECT_OK(SetLock(*other, kExclusiveLock));
}

// `second` has the lock, and is partitioned with the four of seven servers that hold no data.
class RemovedServersTest : public StaleMapTest {
 protected:
  void SetUp() override {
    StaleMapTest::SetUp();
    ASSERT_OK(SetLock(*file, {}));
    AddServers(/*server_count=*/7);
    holder = Open(second);
    ASSERT_OK(SetLock(*holder, kExclusiveLock));
    ASSERT_OK(Write(*holder, 0, "data"));
    drop_message = [](const Envelope& envelope) {
      const std::set<std::string_view> side = {"second", "storage3", "storage4", "storage5", "storage6"};
      return side.contains(envelope.source) != side.contains(envelope.destination);
    };
  }

  void RemoveServers(uint32_t removed_count) {
    for (uint32_t index = 3; index < 3 + removed_count; ++index)
      ASSERT_OK(Call(first, SetDiskModeRequest{.disk = DiskId{index}, .mode = DiskMode::kRemoved}));
  }

  void RemoveServersAndStartNewTerm(uint32_t removed_count) {
    RemoveServers(removed_count);
    StartNewTerm();
    executor.RunFor(2 * kSessionTimeout);
  }

  std::shared_ptr<FileHandle> holder;
};

TEST_F(RemovedServersTest, NewLeaderKeepsTheLockWhileAPartitionedServerIsInTheMap) {
  RemoveServersAndStartNewTerm(/*removed_count=*/3);
  executor.RunFor(kLongPartition);
  EXPECT_ERROR(SetLock(*file, kExclusiveLock), ErrorCode::kWouldBlock);
}

TEST_F(RemovedServersTest, LeaderKeepsTheLockAfterTheRemovalOfServersThatItHasHeard) {
  RemoveServers(/*removed_count=*/4);
  executor.RunFor(kLongPartition);
  EXPECT_ERROR(SetLock(*file, kExclusiveLock), ErrorCode::kWouldBlock);
}

TEST_F(RemovedServersTest, SessionExpiresAfterTheRemovalOfServersThatStoppedBeforeTheTerm) {
  isolated_hosts = {"second", "storage3", "storage4", "storage5", "storage6"};
  StartNewTerm();
  RemoveServers(/*removed_count=*/3);
  executor.RunFor(kLongPartition);
  EXPECT_ERROR(SetLock(*file, kExclusiveLock), ErrorCode::kWouldBlock);
  ASSERT_OK(Call(first, SetDiskModeRequest{.disk = DiskId{6}, .mode = DiskMode::kRemoved}));
  executor.RunFor(2 * kSessionTimeout);
  EXPECT_OK(SetLock(*file, kExclusiveLock));
}

// The leader must take the removed servers for stopped, or no session would expire.
TEST_F(RemovedServersTest, ClientDoesNotRelyOnRemovedServersThatStillRun) {
  RemoveServersAndStartNewTerm(/*removed_count=*/4);
  const TimePoint deadline = executor.GetTime() + 2 * kSessionTimeout;
  while (!SetLock(*file, kExclusiveLock)) {
    ASSERT_LT(executor.GetTime(), deadline);
    executor.RunFor(100ms);
  }
  EXPECT_FALSE(Wait<void>([&](auto done) { holder->VerifyLocks({.timeout = 10s}, std::move(done)); }));
}

TEST_F(SessionExpiryTest, LockedWriteNeedsNoLeaderInALongOutage) {
  const auto file = Open(first);
  ASSERT_OK(SetLock(*file, kExclusiveLock));
  ASSERT_OK(Write(*file, 0, "old"));
  isolated_hosts = {"metadata"};
  executor.RunFor(5min);
  EXPECT_OK(Write(*file, 0, "new", {.timeout = 1s}));
}

// The leader forgets the idle session, so both expiries give an `expiry_count` of 1.
TEST_F(SessionExpiryTest, LostLockIsFoundAfterTheLeaderHasForgottenAnEarlierExpiry) {
  const auto other = Open(second);
  const auto earlier = OpenAs(first, 0, {});
  ExpireFirstSession();
  drop_message = nullptr;
  executor.RunFor(kSessionTimeout);
  ASSERT_OK(Close(*earlier));
  executor.RunFor(2 * kMaxRetryAge + 2min);
  const auto file = OpenAs(first, 0, {});
  ASSERT_OK(SetLock(*file, {.mode = LockMode::kShared}));
  ExpireFirstSession();
  ASSERT_OK(SetLock(*other, kExclusiveLock));
  drop_message = nullptr;
  executor.RunFor(kSessionTimeout);
  EXPECT_ERROR(Wait<void>([&](auto done) { file->VerifyLocks({}, std::move(done)); }), ErrorCode::kIoError);
}

TEST_F(SessionExpiryTest, WriteIsNotRetriedAfterItsLockIsLost) {
  const auto file = Open(first);
  const auto other = Open(second);
  ASSERT_OK(SetLock(*file, kExclusiveLock));
  isolated_hosts = {"first"};
  std::optional<Result<void>> written;
  file->Write(0, std::string_view("bad"), {}, [&](Result<void> result) { written = std::move(result); });
  executor.RunFor(2 * kSessionTimeout);
  ASSERT_OK(SetLock(*other, kExclusiveLock));
  ASSERT_OK(Write(*other, 0, "new"));
  isolated_hosts = {};
  ASSERT_TRUE(executor.RunUntil([&] { return written.has_value(); }));
  EXPECT_FALSE(*written);
  EXPECT_EQ(Read(*other, 0, 3), "new");
}

TEST_F(SessionExpiryTest, TruncationBehindABufferedWriteFailsAfterItsLockIsLost) {
  const auto file = Open(first, "file", kMiB);
  ASSERT_OK(SetLock(*file, kExclusiveLock));
  isolated_hosts = {"first"};
  ASSERT_OK(Write(*file, 0, "bad", {1s}));
  std::optional<bool> is_truncated;
  file->Truncate(1, /*grow_only=*/false, {},
                 [&](const Result<FileAttributes>& result) { is_truncated = result.has_value(); });
  executor.RunFor(2 * kSessionTimeout);
  const auto other = Open(second);
  ASSERT_OK(SetLock(*other, kExclusiveLock));
  ASSERT_OK(Write(*other, 0, "new"));
  isolated_hosts = {};
  ASSERT_TRUE(executor.RunUntil([&] { return is_truncated.has_value(); }));
  EXPECT_EQ(is_truncated, false);
  EXPECT_EQ(Read(*other, 0, 3), "new");
}

TEST_F(SessionExpiryTest, DelayedRequestDoesNotReplaceTheDataOfTheLocksNextHolder) {
  const auto file = Open(first);
  const auto other = Open(second);
  ASSERT_OK(SetLock(*file, kExclusiveLock));
  std::optional<std::pair<Address, Message>> delayed;
  first.transport.interceptor = [&](const Address& address, const Message& request, Callback<Message>&) {
    if (request.type != WriteRequest::kType) return false;
    if (!delayed) delayed.emplace(address, request);
    isolated_hosts = {"first"};
    return false;
  };
  EXPECT_FALSE(Write(*file, 0, "bad", {.timeout = 2 * kSessionTimeout}));
  ASSERT_OK(SetLock(*other, kExclusiveLock));
  ASSERT_OK(Write(*other, 0, "new"));
  second.transport.Call(delayed.value().first, Lane::kData, delayed.value().second, 1s,
                        [](const Result<Message>&) {});
  executor.RunFor(1s);
  EXPECT_EQ(Read(*other, 0, 3), "new");
}

TEST_F(SessionExpiryTest, OverlappingWritesUnderALockSucceed) {
  const auto file = Open(first);
  ASSERT_OK(SetLock(*file, kExclusiveLock));
  size_t success_count = 0;
  for (size_t count = 0; count < 20; ++count)
    file->Write(0, std::string_view("data"), {},
                [&](Result<void> result) { success_count += result ? 1 : 0; });
  EXPECT_TRUE(executor.RunUntil([&] { return success_count == 20; }));
}

TEST_F(SessionExpiryTest, NoWriteIsSentOnceTheSessionMayHaveExpired) {
  const auto file = Open(first);
  const auto other = Open(second);
  drop_message = [](const Envelope& envelope) {
    return envelope.source == "first" && envelope.destination == "metadata";
  };
  executor.RunFor(3min);
  EXPECT_ERROR(Write(*file, 0, "late", {.timeout = 10s}), ErrorCode::kDeadlineExceeded);
  EXPECT_EQ(Read(*other, 0, 4), "");
}

TEST_F(SessionExpiryTest, LeaderThatNoStorageServerHearsKeepsSessions) {
  const auto file = Open(first);
  const auto other = Open(second);
  ASSERT_OK(SetLock(*file, kExclusiveLock));
  drop_message = [](const Envelope& envelope) {
    return (envelope.source == "metadata" && envelope.destination != "second") || envelope.source == "first";
  };
  executor.RunFor(2 * kSessionTimeout);
  EXPECT_ERROR(SetLock(*other, kExclusiveLock), ErrorCode::kWouldBlock);
}

TEST_F(SessionExpiryTest, OnlyLocksThatAreStillHeldAreLost) {
  const auto released = OpenAs(first, 1000, {.is_writable = true, .create = true});
  const auto partly_released = Open(first);
  ASSERT_OK(SetLock(*released, {.mode = LockMode::kExclusive, .begin = 0, .end = 10, .owner = 1}));
  ASSERT_OK(SetLock(*partly_released, {.owner = 1}));
  ASSERT_OK(SetLock(*partly_released, {.mode = LockMode::kShared, .begin = 0, .end = 10, .owner = 2}));
  ASSERT_OK(SetLock(*partly_released, {.begin = 0, .end = 9, .owner = 2}));
  LoseFirstLocks();
  EXPECT_ERROR(TryRead(*partly_released, 0, 1), ErrorCode::kIoError);
  EXPECT_OK(Write(*released, 0, "x"));
}

}  // namespace
}  // namespace fairfs
