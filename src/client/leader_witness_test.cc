#include "client/test_fixture.h"
#include "metadata/issued_numbers.h"
#include "protocol/client_messages.h"

namespace fairfs {
namespace {

class LeaderWitnessTest : public ClientTest {
 protected:
  void SetUp() override {
    disk_sizes.resize(3);
    ClientTest::SetUp();
    file = Open(first);
    ASSERT_OK(Write(*file, 0, "old"));
  }

  void AddServers(uint32_t server_count) {
    disk_sizes.resize(server_count, kGiB);
    for (uint32_t index = servers.size(); index < server_count; ++index)
      ASSERT_OK(servers.emplace_back(*this, index, fmt::format("storage{}", index)).shard.Start());
    executor.RunFor(5s);
  }

  void PartitionHosts(std::set<std::string_view> side) {
    drop_message = [side = std::move(side)](const Envelope& envelope) {
      return side.contains(envelope.source) != side.contains(envelope.destination);
    };
  }

  Result<void> LockFile(FileHandle& handle) {
    return Wait<void>([&](auto done) {
      handle.SetLock({.mode = LockMode::kExclusive}, /*wait=*/false, {}, std::move(done));
    });
  }

  void WaitForLock(FileHandle& handle) {
    const TimePoint deadline = executor.GetTime() + 2min;
    while (!LockFile(handle)) {
      ASSERT_LT(executor.GetTime(), deadline);
      executor.RunFor(100ms);
    }
  }

  Result<void> VerifyLocks(FileHandle& handle) {
    return Wait<void>([&](auto done) { handle.VerifyLocks({.timeout = 10s}, std::move(done)); });
  }

  // Gives up the servers 0 to 2, which keep running, and begins a new term.
  void ReplaceOldServers() {
    AddServers(/*server_count=*/6);
    const std::vector lost_disks = {DiskId{0}, DiskId{1}, DiskId{2}};
    const ClusterMap map = servers.back().shard.map();
    for (const GroupInfo& group : map.groups)
      ASSERT_OK(Call(second,
                     ChangeGroupRequest{.group = group.id, .epoch = group.epoch, .lost_disks = lost_disks}));
    executor.RunFor(30s);
    for (const DiskId disk : lost_disks)
      ASSERT_OK(Call(second, SetDiskModeRequest{.disk = disk, .mode = DiskMode::kRemoved}));
    EndTerm();
  }

  void EndTerm() {
    log.options().loss_probability = 1;
    executor.RunFor(3s);
    log.options().loss_probability = 0;
  }

  ClientStatus FindLockHolder() {
    const std::vector<ClientStatus> clients = Call(second, ListClientsRequest()).value().clients;
    const auto holder = std::ranges::find(clients, 1U, &ClientStatus::locked_file_count);
    EXPECT_NE(holder, clients.end());
    return holder == clients.end() ? ClientStatus() : *holder;
  }

  std::shared_ptr<FileHandle> file;
};

TEST_F(LeaderWitnessTest, RelayedOverwriteContinuesInALongOutage) {
  ASSERT_OK(LockFile(*file));
  isolated_hosts = {"metadata"};
  for (const std::string_view host : {"storage0", "storage1", "storage2"}) {
    drop_message = [host](const Envelope& envelope) {
      return envelope.source == "first" && envelope.destination == host;
    };
    executor.RunFor(2 * kMaxDrainableSilence);
    for (int index = 0; index < 5; ++index) EXPECT_OK(Write(*file, 0, "new", {.timeout = 20s})) << host;
  }
}

// The client sees an outage of the metadata servers, and the leader the loss of three servers.
TEST_F(LeaderWitnessTest, LockOfAClientThatHasMissedAnAcceptedLossLastsUntilItsEviction) {
  ASSERT_OK(LockFile(*file));
  PartitionHosts({"first", "storage0", "storage1", "storage2"});
  ASSERT_NO_FATAL_FAILURE(ReplaceOldServers());
  const auto other = Open(second);
  executor.RunFor(3min);
  EXPECT_OK(VerifyLocks(*file));
  EXPECT_ERROR(LockFile(*other), ErrorCode::kWouldBlock);

  const ClientStatus holder = FindLockHolder();
  EXPECT_EQ(holder.state, ClientState::kRetained);
  EXPECT_ERROR(Call(second, EvictClientRequest{.client = holder.id}), ErrorCode::kInvalidArgument);
  isolated_hosts = {"first"};
  ASSERT_OK(Call(second, EvictClientRequest{.client = holder.id, .is_powered_off = true}));
  WaitForLock(*other);
}

TEST_F(LeaderWitnessTest, ClientThatKnowsOfAnAcceptedLossDoesNotRelyOnThoseServers) {
  ASSERT_OK(LockFile(*file));
  // The client hears both sides, but gets no later map.
  RefuseCalls(first, GetClusterMapRequest::kType, ErrorCode::kUnavailable);
  PartitionHosts({"storage0", "storage1", "storage2"});
  drop_message = [is_across = drop_message](const Envelope& envelope) {
    return envelope.source != "first" && envelope.destination != "first" && is_across(envelope);
  };
  ASSERT_NO_FATAL_FAILURE(ReplaceOldServers());
  const auto other = Open(second);
  PartitionHosts({"first", "storage0", "storage1", "storage2"});
  WaitForLock(*other);
  EXPECT_FALSE(VerifyLocks(*file));
}

TEST_F(LeaderWitnessTest, EvictedClientStopsRelyingOnItsLockBeforeAnotherGetsIt) {
  ASSERT_OK(LockFile(*file));
  const auto other = Open(second);
  const ClientStatus holder = FindLockHolder();
  EXPECT_EQ(holder.state, ClientState::kActive);
  EXPECT_EQ(holder.handle_count, 1);
  ASSERT_OK(Call(second, EvictClientRequest{.client = holder.id}));
  EndTerm();
  EXPECT_EQ(FindLockHolder().state, ClientState::kEvicting);
  isolated_hosts = {"first"};  // It learns nothing of the end of its session.
  WaitForLock(*other);
  isolated_hosts = {};
  drop_message = [](const Envelope& envelope) {
    return envelope.source == "first" && envelope.destination == "metadata";
  };
  EXPECT_FALSE(VerifyLocks(*file));
}

TEST_F(LeaderWitnessTest, EvictedClientLosesItsLockAndContinuesWithoutIt) {
  ASSERT_OK(LockFile(*file));
  ASSERT_OK(Call(second, EvictClientRequest{.client = FindLockHolder().id}));
  executor.RunFor(2 * kSessionTimeout);
  EXPECT_ERROR(VerifyLocks(*file), ErrorCode::kIoError);
  ASSERT_OK(Wait<void>(
      [&](auto done) { file->SetLock({.mode = LockMode::kUnlocked}, /*wait=*/false, {}, std::move(done)); }));
  EXPECT_OK(Write(*file, 0, "new"));
}

TEST_F(LeaderWitnessTest, OnlyAnAdministratorListsAndEvictsClients) {
  TestClient user(*this, "user", Peer());
  EXPECT_ERROR(Call(user, ListClientsRequest()), ErrorCode::kNotPermitted);
  EXPECT_ERROR(Call(user, EvictClientRequest{.client = ClientId{1}}), ErrorCode::kNotPermitted);
  EXPECT_ERROR(Call(second, EvictClientRequest{.client = ClientId{1}}), ErrorCode::kNotFound);
}

// The servers 3 to 6 hold no data, and keep running without contact to the restored leader.
TEST_F(LeaderWitnessTest, ClientDoesNotRelyOnServersThatHaveMissedARestore) {
  AddServers(/*server_count=*/7);
  ASSERT_OK(Wait<void>([&](auto done) { store.Flush(std::move(done)); }));
  isolated_hosts = {"metadata", "first", "storage0", "storage1", "storage2"};
  PartitionHosts({"storage3", "storage4", "storage5", "storage6"});

  constexpr const char* kRestoredAddress = "restored:1";
  MemoryLogState restored_log_state = log_state;
  MemoryStoreImage image = store_image;
  for (auto& [key, value] : image) value = SkipIssuedNumbers(key, value, executor.GetWallTime()).value();
  MemoryLog restored_log(executor, restored_log_state);
  MemoryStore restored_store(executor, image);
  const std::unique_ptr<Transport> restored_transport = network.CreateTransport(executor, "restored");
  MetadataService restored(executor, *restored_transport, restored_log, restored_store,
                           {.addresses = {kRestoredAddress}});
  ASSERT_OK(restored.Start());
  const auto redirect_calls = [&](InterceptingTransport& transport) {
    transport.interceptor = [&](const Address& address, const Message& request, Callback<Message>& done) {
      if (address != kMetadataAddress) return false;
      transport.Call(kRestoredAddress, Lane::kControl, request, 1500ms, std::move(done));
      return true;
    };
  };
  for (uint32_t index = 0; index < 3; ++index) {
    StorageServer& server = servers.emplace_back(*this, index, fmt::format("replacement{}", index));
    redirect_calls(server.transport);
    ASSERT_OK(server.shard.Start());
  }
  TestClient third(*this, "third");
  redirect_calls(second.transport);
  redirect_calls(third.transport);
  executor.RunFor(8s);
  ASSERT_OK(Call(second, AttachGroupsRequest{.keeps_offline_disks = true}));

  const auto holder = Open(third, "new");
  const auto other = Open(second, "new");
  ASSERT_OK(LockFile(*holder));
  ASSERT_OK(Write(*holder, 0, "data"));
  PartitionHosts({"third", "storage3", "storage4", "storage5", "storage6"});
  // Until they are given up, the offline disks may hold unknown chunks, and cannot be removed.
  ASSERT_OK(Call(second, AttachGroupsRequest()));
  for (uint32_t index = 3; index < 7; ++index)
    ASSERT_OK(Call(second, SetDiskModeRequest{.disk = DiskId{index}, .mode = DiskMode::kRemoved}));
  WaitForLock(*other);
  EXPECT_FALSE(VerifyLocks(*holder));
}

}  // namespace
}  // namespace fairfs
