#include <gtest/gtest-spi.h>

#include "client/test_fixture.h"
#include "metadata/issued_numbers.h"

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

// LOSS37. The client sees an outage of the metadata servers, and the leader the loss of three servers.
TEST_F(LeaderWitnessTest, KnownIssueClientReliesOnRunningServersWhoseLossWasAccepted) {
  ASSERT_OK(LockFile(*file));
  PartitionHosts({"first", "storage0", "storage1", "storage2"});
  AddServers(/*server_count=*/6);
  const std::vector lost_disks = {DiskId{0}, DiskId{1}, DiskId{2}};
  const ClusterMap map = servers.back().shard.map();
  for (const GroupInfo& group : map.groups)
    ASSERT_OK(
        Call(second, ChangeGroupRequest{.group = group.id, .epoch = group.epoch, .lost_disks = lost_disks}));
  executor.RunFor(30s);
  for (const DiskId disk : lost_disks)
    ASSERT_OK(Call(second, SetDiskModeRequest{.disk = disk, .mode = DiskMode::kRemoved}));
  log.options().loss_probability = 1;  // Ends the term.
  executor.RunFor(3s);
  log.options().loss_probability = 0;
  const auto other = Open(second);
  WaitForLock(*other);
  const bool relies_on_lock = VerifyLocks(*file).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(relies_on_lock), "relies_on_lock");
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
  for (uint32_t index = 3; index < 7; ++index)
    ASSERT_OK(Call(second, SetDiskModeRequest{.disk = DiskId{index}, .mode = DiskMode::kRemoved}));
  WaitForLock(*other);
  EXPECT_FALSE(VerifyLocks(*holder));
}

}  // namespace
}  // namespace fairfs
