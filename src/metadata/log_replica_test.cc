// Rollbacks of the log, diverged stores and a log that runs out of space.
#include "metadata/test_cluster.h"

namespace fairfs {
namespace {

constexpr uint64_t kRestartIndex = uint64_t{1} << 32;

class LogReplicaTest : public testing::Test {
 protected:
  void KillAll() {
    for (size_t index = 0; index < 3; ++index) {
      if (cluster.servers[index]) cluster.Kill(index);
    }
  }

  void StartAll() {
    for (size_t index = 0; index < 3; ++index) cluster.Start(index);
  }

  ReplicaState GetState(size_t index) { return cluster.servers[index]->service.GetStatus().state; }

  void AcceptLoss() {
    for (const Address& address : cluster.addresses)
      ASSERT_OK(client.CallServer(address, AcceptMetadataLossRequest{kRestartIndex}));
  }

  void ExpectEqualStores() {
    cluster.executor.RunFor(20s);
    for (size_t index = 0; index < 3; ++index) EXPECT_EQ(GetState(index), ReplicaState::kCurrent) << index;
    std::vector<MemoryStoreImage> images = cluster.images;
    for (MemoryStoreImage& image : images) image.erase(std::string(kAppliedPositionKey));
    EXPECT_TRUE(images[0] == images[1] && images[1] == images[2]);
  }

  // Adds 16 KiB to the log, and returns whether that succeeds within `timeout`.
  bool ChangeAttribute(Duration timeout) {
    cluster.executor.RunFor(100ms);
    const SetExtendedAttributeRequest request{
        .path = {.path = "f"}, .name = "user.a", .value = std::string(16 * kKiB, 'v')};
    const auto is_done = std::make_shared<bool>();
    client.Send(client.Prepare(request),
                [is_done](const Result<EmptyReply>& reply) { *is_done = reply.has_value(); });
    return cluster.executor.RunUntil([&] { return *is_done; }, timeout);
  }

  TestCluster cluster;
  TestClient client{cluster};
};

TEST_F(LogReplicaTest, RolledBackLogGetsNoLeaderUntilTheLossIsAccepted) {
  cluster.executor.RunFor(10s);
  const MemoryLogState old_log = cluster.log_state;
  const MemoryStoreImage old_image = cluster.images[0];
  ASSERT_OK(client.MakeFile("flushed"));
  cluster.executor.RunFor(10s);
  KillAll();
  cluster.log_state = old_log;
  cluster.images[0] = old_image;  // This server agrees with the log.
  StartAll();
  cluster.executor.RunFor(10s);
  EXPECT_EQ(cluster.log_state.head, old_log.head);
  EXPECT_EQ(GetState(0), ReplicaState::kLogRolledBack);

  AcceptLoss();
  EXPECT_OK(client.Stat("flushed"));
  EXPECT_GT(cluster.log_state.head.index, kRestartIndex);
  ExpectEqualStores();
}

TEST_F(LogReplicaTest, CrashAfterTheLogRestartsKeepsTheReplayedChanges) {
  cluster.executor.RunFor(10s);
  const std::vector<MemoryStoreImage> old_images = cluster.images;
  ASSERT_OK(client.MakeFile("unflushed"));
  KillAll();
  cluster.images = old_images;
  StartAll();
  AcceptLoss();
  ASSERT_TRUE(cluster.executor.RunUntil([&] { return cluster.log_state.head.index >= kRestartIndex; }));
  KillAll();
  StartAll();
  cluster.executor.RunFor(4s);  // As a second run of the command does.
  for (const Address& address : cluster.addresses)
    ASSERT_OK(client.CallServer(address, AcceptMetadataLossRequest{2 * kRestartIndex}));
  EXPECT_OK(client.Stat("unflushed"));
}

class BestStateTest : public LogReplicaTest {
 protected:
  // Only server 0 has the file "new", and it is killed just before the loss is accepted for `duration`.
  void AcceptLossWithoutTheBestState(Duration duration) {
    ASSERT_OK(client.MakeFile("old"));
    cluster.executor.RunFor(10s);
    const std::vector<MemoryStoreImage> old_images = cluster.images;
    ASSERT_OK(client.MakeFile("new"));
    cluster.executor.RunFor(10s);
    KillAll();
    cluster.log_state = {};
    for (const size_t index : {1, 2}) cluster.images[index] = old_images[index];
    StartAll();
    cluster.executor.RunFor(4s);
    cluster.Kill(0);
    for (Duration elapsed{}; elapsed < duration; elapsed += 1s) {
      for (const size_t index : {1, 2})
        ASSERT_OK(client.CallServer(cluster.addresses[index], AcceptMetadataLossRequest{kRestartIndex}));
      cluster.executor.RunFor(1s);
    }
  }
};

TEST_F(BestStateTest, AcceptedLossWaitsForARestartingServer) {
  AcceptLossWithoutTheBestState(10s);
  cluster.Start(0);
  AcceptLoss();
  EXPECT_OK(client.Stat("new"));
}

TEST_F(BestStateTest, AcceptedLossGivesUpAServerThatStaysDown) {
  AcceptLossWithoutTheBestState(35s);
  EXPECT_OK(client.Stat("old"));
}

TEST_F(LogReplicaTest, EmptyLogRestartsFromTheOnlyRemainingState) {
  ASSERT_OK(client.MakeFile("f"));
  cluster.executor.RunFor(10s);
  KillAll();
  cluster.log_state = {};
  cluster.images[0].clear();
  cluster.images[1].clear();
  cluster.Start(0);
  cluster.executor.RunFor(5s);
  cluster.Start(2);
  cluster.executor.RunFor(5s);
  cluster.Start(1);
  cluster.executor.RunFor(5s);
  EXPECT_EQ(cluster.log_state.head.index, 0);
  AcceptLoss();
  EXPECT_OK(client.Stat("f"));
  ExpectEqualStores();
}

TEST_F(LogReplicaTest, DivergedStoreIsReplacedWhileTheLogStillHasItsIndex) {
  const MemoryLogState old_log = cluster.log_state;
  const std::vector<MemoryStoreImage> old_images = cluster.images;
  ASSERT_OK(client.MakeFile("lost"));
  cluster.executor.RunFor(6s);
  KillAll();
  cluster.log_state = old_log;
  for (const size_t index : {0, 1}) {
    cluster.images[index] = old_images[index];
    cluster.Start(index);
  }
  const uint64_t diverged_index = DecodeAppliedPosition(cluster.images[2].at("!")).value().index;
  while (cluster.log_state.head.index <= diverged_index)
    ASSERT_OK(client.MakeFile(fmt::format("new{}", cluster.log_state.head.index)));
  ASSERT_LT(cluster.log_state.trimmed_index, diverged_index);
  cluster.Start(2);
  ExpectEqualStores();
}

TEST_F(LogReplicaTest, LeaderResignsWhenALateServerHasSeenLostEntries) {
  const MemoryLogState old_log = cluster.log_state;
  const std::vector<MemoryStoreImage> old_images = cluster.images;
  cluster.executor.RunFor(60s);
  ASSERT_OK(client.MakeFile("f"));
  cluster.executor.RunFor(10s);
  KillAll();
  cluster.log_state = old_log;
  for (const size_t index : {0, 1}) {
    cluster.images[index] = old_images[index];
    cluster.Start(index);
  }
  const size_t leader = cluster.WaitForLeader();
  cluster.Start(2);
  cluster.executor.RunFor(2s);
  EXPECT_EQ(GetState(leader), ReplicaState::kLogRolledBack);
  AcceptLoss();
  EXPECT_OK(client.Stat("f"));
}

TEST_F(LogReplicaTest, EmptyServerIsCurrentOnlyOnceItsCopyIsDurable) {
  ASSERT_OK(client.MakeFile("f"));
  cluster.executor.RunFor(10s);
  const size_t follower = (cluster.WaitForLeader() + 1) % 3;
  cluster.Kill(follower);
  cluster.images[follower].clear();
  cluster.Start(follower);
  ASSERT_TRUE(cluster.executor.RunUntil([&] { return GetState(follower) == ReplicaState::kCurrent; }));
  KillAll();
  cluster.Start(follower);
  EXPECT_OK(client.Stat("f"));
}

TEST_F(LogReplicaTest, CopyOfTheStoreRepeatsOnlyALostPage) {
  ASSERT_OK(client.MakeFile("f"));
  for (int index = 0; index < 200; ++index) {
    const std::string name = std::to_string(index);
    ASSERT_OK(client.MakeFile(name));
    ASSERT_OK(client.Call(SetExtendedAttributeRequest{
        .path = {.path = name}, .name = "user.a", .value = std::string(16 * kKiB, 'v')}));
  }
  const Address source = cluster.addresses[cluster.WaitForLeader()];
  int reply_count = 0;
  cluster.network.SetDeliveryPolicy([&](const Envelope& envelope) {
    return Delivery{.is_dropped = envelope.type == ReadSnapshotRequest::kType && envelope.is_reply &&
                                  ++reply_count == 2};
  });
  size_t byte_count = 0;
  const auto consume = [&](const AppliedPosition&, const std::string& changes, Callback<void> next) {
    byte_count += changes.size();
    next({});
  };
  EXPECT_OK(WaitForResult<AppliedPosition>(cluster.executor, [&](auto done) {
    DownloadSnapshot(client.transport(), source, consume, std::move(done));
  }));
  EXPECT_GT(byte_count, 200 * (16 * kKiB));
  EXPECT_LT(byte_count, 4 * kMiB);
  cluster.network.SetDeliveryPolicy(nullptr);
}

TEST_F(LogReplicaTest, FollowerWithoutTheLogDoesNotBlockTrimming) {
  ASSERT_OK(client.MakeFile("f"));
  const size_t follower = (cluster.WaitForLeader() + 1) % 3;
  cluster.servers[follower]->log.options().loss_probability = 1;
  cluster.log_state.quota_bytes = 4 * kMiB;
  for (int count = 0; count < 600; ++count) ASSERT_TRUE(ChangeAttribute(10s)) << count;
  EXPECT_EQ(GetState(follower), ReplicaState::kNoLog);
  cluster.servers[follower]->log.options().loss_probability = 0;
  ExpectEqualStores();
}

TEST_F(LogReplicaTest, LoneServerRefusesChangesBeforeTheLogIsFull) {
  ASSERT_OK(client.MakeFile("f"));
  const size_t leader = cluster.WaitForLeader();
  cluster.Kill((leader + 1) % 3);
  cluster.Kill((leader + 2) % 3);
  cluster.log_state.quota_bytes = kMiB;
  int count = 0;
  while (ChangeAttribute(30s)) ASSERT_LT(++count, 64);
  EXPECT_FALSE(cluster.log_state.is_out_of_space);
  EXPECT_OK(client.Stat("f"));
  cluster.Start((leader + 1) % 3);
  EXPECT_TRUE(ChangeAttribute(30s));
}

TEST_F(LogReplicaTest, LogThatRanOutOfSpaceRecoversWithoutALeader) {
  ASSERT_OK(client.MakeFile("f"));
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(ChangeAttribute(1s));
  KillAll();
  cluster.log_state.quota_bytes = 64 * kKiB;
  StartAll();
  ASSERT_TRUE(cluster.executor.RunUntil([&] { return cluster.log_state.is_out_of_space; }));
  EXPECT_TRUE(ChangeAttribute(30s));
}

}  // namespace
}  // namespace fairfs
