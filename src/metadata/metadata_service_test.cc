#include <gtest/gtest-spi.h>

#include "metadata/test_cluster.h"

namespace fairfs {
namespace {

class MetadataServiceTest : public testing::Test {
 protected:
  void MakeFiles(std::string_view prefix, int count) {
    for (int index = 0; index < count; ++index)
      ASSERT_OK(client.MakeFile(fmt::format("{}{}", prefix, index)));
  }

  // Makes server `index` the leader by cutting the others off from the log.
  void Elect(size_t index) {
    for (size_t other = 0; other < cluster.servers.size(); ++other) {
      cluster.servers[other]->log.options().loss_probability = other == index ? 0 : 1;
    }
    cluster.executor.RunFor(5s);
    ASSERT_EQ(cluster.WaitForLeader(), index);
  }

  void DropHeartbeats() {
    cluster.network.SetDeliveryPolicy(
        [](const Envelope& envelope) { return Delivery{.is_dropped = envelope.source == "storage"}; });
  }

  TestCluster cluster;
  TestClient client{cluster};
};

TEST_F(MetadataServiceTest, FailoverKeepsAcknowledgedChanges) {
  MakeFiles("f", 10);
  const TimePoint start_time = cluster.executor.GetTime();
  cluster.Kill(cluster.WaitForLeader());
  EXPECT_EQ(client.Stat("/")->size, 10);
  EXPECT_LT(cluster.executor.GetTime() - start_time, 2s);
}

TEST_F(MetadataServiceTest, DisksWitnessTheLogAfterTheFirstFailedPoll) {
  const size_t leader = cluster.WaitForLeader();
  cluster.executor.RunFor(3s);
  EXPECT_EQ(cluster.WaitForLeader(), leader);
  EXPECT_EQ(client.CallServer(cluster.addresses[leader], HeartbeatRequest())->log_mark.index, 0);
  cluster.Kill((leader + 1) % 3);
  cluster.executor.RunFor(800ms);
  EXPECT_NE(client.CallServer(cluster.addresses[leader], HeartbeatRequest())->log_mark.index, 0);
}

TEST_F(MetadataServiceTest, DisksWitnessTheLogWhileAServerCannotReadIt) {
  const size_t leader = cluster.WaitForLeader();
  cluster.servers[(leader + 1) % 3]->log.options().loss_probability = 1;
  cluster.executor.RunFor(10s);
  EXPECT_NE(client.CallServer(cluster.addresses[leader], HeartbeatRequest())->log_mark.index, 0);
}

TEST_F(MetadataServiceTest, ChangeWaitsForDisksOnlyWhileAServerIsDown) {
  const size_t leader = cluster.WaitForLeader();
  cluster.executor.RunFor(3s);
  cluster.storage->mark_flush_time = 20ms;
  MakeFiles("first", 1);
  EXPECT_TRUE(cluster.storage->stored_marks.empty());
  cluster.Kill((leader + 1) % 3);
  cluster.executor.RunFor(800ms);
  const uint64_t old_index = cluster.log_state.head.index;
  MakeFiles("second", 1);
  EXPECT_EQ(cluster.storage->stored_marks.size(), 3);
  for (const auto& [disk, mark] : cluster.storage->stored_marks) EXPECT_GT(mark.index, old_index);
}

TEST_F(MetadataServiceTest, StalledDiskDelaysOnlyOneChange) {
  cluster.Kill((cluster.WaitForLeader() + 1) % 3);
  cluster.executor.RunFor(3s);
  cluster.storage->mark_flush_time = 4s;
  const TimePoint start_time = cluster.executor.GetTime();
  MakeFiles("file", 20);
  EXPECT_LT(cluster.executor.GetTime() - start_time, 3s);
  cluster.executor.RunFor(5s);
}

TEST_F(MetadataServiceTest, ChangeBeforeTheFirstFailedPollHasAThirdWitness) {
  const size_t leader = cluster.WaitForLeader();
  cluster.executor.RunFor(3100ms);  // Ends between two polls.
  cluster.Kill((leader + 1) % 3);
  MakeFiles("file", 1);
  EXPECT_FALSE(cluster.storage->stored_marks.empty());
}

TEST_F(MetadataServiceTest, FollowersWitnessAChangeBeforeItsReply) {
  cluster.WaitForLeader();
  cluster.executor.RunFor(3s);
  for (int index = 0; index < 10; ++index) {
    const uint64_t old_index = cluster.log_state.head.index;
    ASSERT_OK(client.MakeFile(std::to_string(index)));
    for (const auto& server : cluster.servers) EXPECT_GT(server->log.GetWitnessedMark().index, old_index);
  }
}

TEST_F(MetadataServiceTest, FullRestartReplaysTheLog) {
  MakeFiles("flushed", 5);
  cluster.executor.RunFor(10s);
  MakeFiles("unflushed", 5);
  for (size_t index = 0; index < 3; ++index) cluster.Kill(index);
  for (size_t index = 0; index < 3; ++index) cluster.Start(index);
  EXPECT_EQ(client.Stat("/")->size, 10);
}

TEST_F(MetadataServiceTest, RetryGetsTheFirstOutcomeFromANewLeader) {
  const auto failed = client.Prepare(RemoveRequest{.path = {.path = "d"}, .is_directory = true});
  const auto succeeded = client.Prepare(MakeNodeRequest{.path = {.path = "d"}});
  EXPECT_ERROR(client.CallPrepared(failed), ErrorCode::kNotFound);
  const uint64_t inode = client.CallPrepared(succeeded)->inode;
  cluster.Kill(cluster.WaitForLeader());
  EXPECT_EQ(client.CallPrepared(succeeded).value().inode, inode);
  EXPECT_ERROR(client.CallPrepared(failed), ErrorCode::kNotFound);
  ASSERT_OK(client.MakeFile("later"));
  EXPECT_ERROR(client.CallPrepared(failed), ErrorCode::kInvalidArgument);
  EXPECT_OK(client.Stat("d"));
}

TEST_F(MetadataServiceTest, PausedLeaderServesNoStaleRead) {
  MakeFiles("f", 1);
  ASSERT_OK(client.Stat("f0"));
  const size_t old_leader = cluster.WaitForLeader();
  cluster.servers[old_leader]->executor.Pause();
  ASSERT_OK(client.Unlink("f0"));
  cluster.servers[old_leader]->log.options().loss_probability = 1;
  cluster.servers[old_leader]->executor.Resume();
  EXPECT_FALSE(client.CallServer(cluster.addresses[old_leader], StatRequest{.path = {.path = "f0"}}));
}

TEST_F(MetadataServiceTest, UncommittedChangeIsInvisibleWhileHeartbeatsAreAnswered) {
  const size_t leader = cluster.WaitForLeader();
  cluster.servers[leader]->log.options().delay = 200ms;
  client.Send(client.Prepare(MakeNodeRequest{.path = {.path = "d"}}), [](auto) {});
  cluster.executor.RunFor(45ms);
  const TimePoint start_time = cluster.executor.GetTime();
  EXPECT_OK(client.CallServer(cluster.addresses[leader], HeartbeatRequest()));
  EXPECT_LT(cluster.executor.GetTime() - start_time, 1ms);
  EXPECT_OK(client.CallServer(cluster.addresses[leader], StatRequest{.path = {.path = "d"}}));
  EXPECT_GT(cluster.executor.GetTime() - start_time, 200ms);
}

TEST_F(MetadataServiceTest, SlowPrefetchDoesNotHideALaterWrite) {
  TestClient reader(cluster);
  for (int index = 0; index < 200; ++index) {
    const std::string name = fmt::format("f{}", index);
    reader.Send(reader.Prepare(StatRequest{.path = {.path = name}}), [](auto) {});
    cluster.executor.RunFor(60us);
    ASSERT_OK(client.MakeFile(name));
    cluster.executor.RunFor(10ms);
    ASSERT_OK(client.Stat(name));
  }
}

TEST_F(MetadataServiceTest, LogIsTrimmedOnlyBehindAMajority) {
  MakeFiles("f", 100);
  cluster.executor.RunFor(10s);
  EXPECT_GT(cluster.log_state.trimmed_index, 100);
  const size_t leader = cluster.WaitForLeader();
  cluster.Kill((leader + 1) % 3);
  cluster.Kill((leader + 2) % 3);
  const uint64_t last_shared_index = cluster.log_state.head.index;
  MakeFiles("g", 100);
  cluster.executor.RunFor(60s);
  EXPECT_LE(cluster.log_state.trimmed_index, last_shared_index);
}

TEST_F(MetadataServiceTest, OldAndEmptyDirectoriesCatchUpFromASnapshot) {
  const size_t leader = cluster.WaitForLeader();
  const size_t old_server = (leader + 1) % 3;
  const size_t empty_server = (leader + 2) % 3;
  MakeFiles("f", 20);
  cluster.executor.RunFor(10s);
  const MemoryStoreImage old_image = cluster.images[old_server];
  ASSERT_OK(client.Unlink("f0"));
  cluster.executor.RunFor(10s);
  cluster.Kill(old_server);
  cluster.Kill(empty_server);
  cluster.images[old_server] = old_image;
  cluster.images[empty_server].clear();

  cluster.servers[leader]->executor.Pause();
  cluster.Start(old_server);
  cluster.Start(empty_server);
  cluster.executor.RunFor(10s);
  EXPECT_FALSE(cluster.servers[old_server]->service.IsLeader() ||
               cluster.servers[empty_server]->service.IsLeader());
  cluster.servers[leader]->executor.Resume();
  cluster.executor.RunFor(10s);
  for (const size_t index : {old_server, empty_server}) {
    Elect(index);
    EXPECT_ERROR(client.Stat("f0"), ErrorCode::kNotFound);
    EXPECT_EQ(client.Call(ListRequest())->entries.size(), 19);
  }
}

TEST_F(MetadataServiceTest, BatchLargerThanOneEntryReachesFollowers) {
  MakeFiles("f", 1);
  const std::string value(kMaxExtendedAttributeSize, 'v');
  int done_count = 0;
  for (int index = 0; index < 60; ++index) {
    client.context.job = fmt::format("job{}", index);
    client.Send(client.Prepare(SetExtendedAttributeRequest{
                    .path = {.path = "f0"}, .name = fmt::format("user.{}", index), .value = value}),
                [&](Result<EmptyReply> reply) { done_count += reply.has_value(); });
  }
  ASSERT_TRUE(cluster.executor.RunUntil([&] { return done_count == 60; }));
  EXPECT_TRUE(std::ranges::any_of(cluster.log_state.entries, [](const LogEntry& entry) {
    return entry.bytes[0] == static_cast<char>(LogEntryKind::kPartial);
  }));
  cluster.Kill(cluster.WaitForLeader());
  EXPECT_EQ(client.Call(ListExtendedAttributesRequest{.path = {.path = "f0"}})->names.size(), 60);
}

TEST_F(MetadataServiceTest, OneJobsBacklogDoesNotDelayAnotherJob) {
  cluster.servers[cluster.WaitForLeader()]->store.DisableSlowLoads();  // Leaves only the queuing delay.
  TestClient storm(cluster);
  storm.context.job = "storm";
  ASSERT_OK(storm.Stat("/"));
  ASSERT_OK(client.Stat("/"));
  int done_count = 0;
  for (int index = 0; index < 10'000; ++index) {
    storm.Send(storm.Prepare(MakeNodeRequest{.path = {.path = fmt::format("s{}", index)}}),
               [&](auto) { ++done_count; });
  }
  ASSERT_OK(client.OpenForWriting("urgent"));
  EXPECT_LT(done_count, 2000);
  EXPECT_TRUE(cluster.executor.RunUntil([&] { return done_count == 10'000; }));
}

TEST_F(MetadataServiceTest, MalformedRequestsGetErrors) {
  const Address leader = cluster.addresses[cluster.WaitForLeader()];
  const std::unique_ptr<Transport> transport = cluster.network.CreateTransport(cluster.executor);
  const std::string body = Encode(client.Prepare(OpenRequest{.path = {.path = "f"}, .create = true}));
  for (size_t size = 0; size < body.size(); ++size) {
    EXPECT_FALSE(WaitForResult<Message>(cluster.executor, [&](auto done) {
      transport->Call(leader, Lane::kControl, {OpenRequest::kType, body.substr(0, size)}, 1s,
                      std::move(done));
    }));
  }
  EXPECT_EQ(client.Stat("/")->size, 0);
}

// Creates and renames a sequence of names. A repeated or lost step would make a later one fail.
class RenameChain {
 public:
  RenameChain(TestCluster& cluster, int id) : client_(cluster), id_(id) {
    client_.Send(client_.Prepare(MakeNodeRequest{.path = GetPath()}),
                 [this](auto reply) { Continue(IsOk(reply)); });
  }

  PathReference GetPath() const { return {.path = fmt::format("{}-{}", id_, step_)}; }
  int step() const { return step_; }

  bool is_stopping = false;
  bool is_stopped = false;

 private:
  void Continue(const testing::AssertionResult& outcome) {
    EXPECT_TRUE(outcome) << GetPath().path;
    is_stopped = is_stopping || !outcome;
    if (is_stopped) return;
    const PathReference source = GetPath();
    ++step_;
    const RenameRequest rename{.source = source, .destination = GetPath(), .mode = RenameMode::kNoReplace};
    client_.Send(client_.Prepare(rename), [this](Result<EmptyReply> renamed) {
      if (!renamed) return Continue(IsOk(renamed));
      client_.Send(client_.Prepare(StatRequest{.path = GetPath()}),
                   [this](auto reply) { Continue(IsOk(reply)); });
    });
  }

  TestClient client_;
  const int id_;
  int step_ = 0;
};

void InjectFault(TestCluster& cluster, std::mt19937& random, std::vector<MemoryStoreImage>& old_images) {
  const size_t index = random() % 2 == 0 ? cluster.WaitForLeader() : random() % 3;
  const Duration duration = random() % 4000 * 1ms;
  const uint32_t kind = random() % 5;
  if (kind == 0) {
    cluster.servers[index]->executor.Pause();
    cluster.executor.RunFor(duration);
    cluster.servers[index]->executor.Resume();
  } else if (kind == 1) {
    cluster.servers[index]->log.options().loss_probability = random() % 2 == 0 ? 1 : 0.3;
    cluster.executor.RunFor(duration);
    cluster.servers[index]->log.options().loss_probability = 0;
  } else {
    cluster.Kill(index);
    if (kind == 2) cluster.images[index].clear();
    if (kind == 3) std::swap(cluster.images[index], old_images[index]);
    cluster.executor.RunFor(duration);
    cluster.Start(index);
    cluster.executor.RunFor(6s);  // One directory is lost at a time.
  }
}

TEST(MetadataFaultTest, MutationsApplyExactlyOnceUnderRandomFaults) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    TestCluster cluster(3, seed);
    std::mt19937 random(seed);
    cluster.network.SetDeliveryPolicy([&](const Envelope&) {
      Delivery delivery{.delay = random() % 40 * 1ms, .is_dropped = random() % 50 == 0};
      if (random() % 10 == 0) delivery.duplicate_delay = random() % 3000 * 1ms;
      return delivery;
    });
    std::deque<RenameChain> chains;
    for (int id = 0; id < 6; ++id) chains.emplace_back(cluster, id);
    std::vector<MemoryStoreImage> old_images(3);
    for (int count = 0; count < 12; ++count) InjectFault(cluster, random, old_images);

    for (RenameChain& chain : chains) chain.is_stopping = true;
    ASSERT_TRUE(
        cluster.executor.RunUntil([&] { return std::ranges::all_of(chains, &RenameChain::is_stopped); }));
    TestClient client(cluster);
    EXPECT_EQ(client.Call(ListRequest())->entries.size(), chains.size());
    for (const RenameChain& chain : chains) {
      EXPECT_GT(chain.step(), 20);
      EXPECT_OK(client.Stat(chain.GetPath().path));
    }
    cluster.executor.RunFor(40s);
    for (MemoryStoreImage& image : cluster.images) image.erase(std::string(kAppliedPositionKey));
    EXPECT_TRUE(cluster.images[0] == cluster.images[1] && cluster.images[1] == cluster.images[2]);
  }
}

TEST_F(MetadataServiceTest, LeaderThatReachesOnlyTheLogResigns) {
  const size_t old_leader = cluster.WaitForLeader();
  cluster.network.SetDeliveryPolicy([host = fmt::format("metadata{}", old_leader)](const Envelope& envelope) {
    return Delivery{.is_dropped = envelope.source == host || envelope.destination == host};
  });
  EXPECT_OK(client.CallPrepared(client.Prepare(MakeNodeRequest{.path = {.path = "d"}}), 10s));
  EXPECT_NE(cluster.WaitForLeader(), old_leader);
}

TEST_F(MetadataServiceTest, LeaderThatStorageServersCannotReachResigns) {
  const size_t old_leader = cluster.WaitForLeader();
  cluster.network.SetDeliveryPolicy([host = fmt::format("metadata{}", old_leader)](const Envelope& envelope) {
    return Delivery{.is_dropped = envelope.source == "storage" && envelope.destination == host};
  });
  cluster.executor.RunFor(10s);
  EXPECT_NE(cluster.WaitForLeader(), old_leader);
  EXPECT_EQ(client.OpenForWriting("f").value().file.segments.size(), 1);
}

TEST_F(MetadataServiceTest, ClientThatKnowsOnlyTheLeaderLearnsTheOtherAddresses) {
  const size_t old_leader = cluster.WaitForLeader();
  const std::unique_ptr<Transport> transport = cluster.network.CreateTransport(cluster.executor, "other");
  LeaderClient leader(*transport, {cluster.addresses[old_leader]});
  const auto send_heartbeat = [&] {
    return WaitForResult<HeartbeatReply>(
        cluster.executor, [&](auto done) { leader.Send(HeartbeatRequest(), 1s, std::move(done)); });
  };
  ASSERT_OK(send_heartbeat());
  cluster.Kill(old_leader);
  cluster.executor.RunFor(5s);
  EXPECT_TRUE(send_heartbeat() || send_heartbeat() || send_heartbeat());
}

TEST_F(MetadataServiceTest, LeaderStaysWhileAllStorageServersAreDown) {
  const uint64_t term = cluster.log_state.head.term;
  DropHeartbeats();
  cluster.executor.RunFor(30s);
  EXPECT_EQ(cluster.log_state.head.term, term);
}

TEST_F(MetadataServiceTest, NewLeaderKnowsTheFreeSpaceBeforeAnyHeartbeat) {
  DropHeartbeats();
  cluster.Kill(cluster.WaitForLeader());
  const ClusterStatus status = client.Call(GetClusterStatusRequest()).value();
  EXPECT_EQ(status.usage.free_bytes, TestCluster::kDiskCount * kTiB / 2);
  EXPECT_EQ(status.disks[0].free_bytes, kTiB);
}

TEST_F(MetadataServiceTest, TimeoutOfAnEarlierCallKeepsALeaderThatHasAnsweredSince) {
  std::vector<Address> addresses = cluster.addresses;
  std::swap(addresses[0], addresses[cluster.WaitForLeader()]);
  LeaderClient leader(client.transport(), addresses);
  const auto fetch_map = [&] {
    return WaitForResult<ClusterMapUpdate>(
        cluster.executor, [&](auto done) { leader.Send(GetClusterMapRequest(), 1s, std::move(done)); });
  };
  cluster.network.SetDeliveryPolicy([is_first = true](const Envelope& envelope) mutable {
    return Delivery{.is_dropped = envelope.source == "client" && std::exchange(is_first, false)};
  });
  leader.Send(GetClusterMapRequest(), 1s, [](auto) {});
  ASSERT_OK(fetch_map());
  cluster.executor.RunFor(2s);
  EXPECT_OK(fetch_map());
}

}  // namespace
}  // namespace fairfs
