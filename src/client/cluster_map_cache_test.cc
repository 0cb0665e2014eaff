#include "client/cluster_map_cache.h"

#include "common/test_support.h"
#include "fakes/manual_executor.h"
#include "fakes/memory_transport.h"
#include "metadata/map_update_cache.h"
#include "protocol/cluster_messages.h"

namespace fairfs {
namespace {

// A leader and one storage shard that only serve the map. The client starts with group 0.
class ClusterMapCacheTest : public testing::Test {
 protected:
  struct MapServer {
    MapServer(ClusterMapCacheTest& test, const std::string& host)
        : transport(test.network_.CreateTransport(test.executor_, host)) {
      dispatcher.Register<GetClusterMapRequest>(
          [this](const Peer&, const GetClusterMapRequest& request, Callback<ClusterMapUpdate> done) {
            auto update = Decode<ClusterMapUpdate>(updates.EncodeReply(request)).value();
            ++request_count;
            sent_group_count += update.groups.size();
            done(std::move(update));
          });
      FAIRFS_CHECK(dispatcher.Listen(*transport, host + ":1"));
    }

    ClusterMap map;
    MapUpdateCache updates{map};
    size_t request_count = 0;
    size_t sent_group_count = 0;
    Dispatcher dispatcher;
    std::unique_ptr<Transport> transport;
  };

  ClusterMapCacheTest() {
    for (const uint32_t index : {0, 1})
      leader_.map.CommitChanges({.disks = {{.id = DiskId{index}, .address = "storage:1", .is_up = true}}});
    AddGroups(1);
    cache_.FetchGroup(GroupId{0});
    executor_.RunFor(2s);
    leader_.sent_group_count = 0;
    AddGroups(1000);
    shard_.map = leader_.map;
    AddGroups(3);
  }

  void AddGroups(size_t count) {
    ClusterMap& map = leader_.map;
    for (size_t index = 0; index < count; ++index) {
      const GroupId id{static_cast<uint32_t>(map.groups.size())};
      map.CommitChanges({.groups = {map.BuildGroup(id, DiskId{0}, DiskId{1})}});
    }
  }

  void DropMessagesToShard() {
    network_.SetDeliveryPolicy(
        [](const Envelope& envelope) { return Delivery{.is_dropped = envelope.destination == "storage"}; });
  }

  ManualExecutor executor_;
  MemoryNetwork network_;
  MapServer leader_{*this, "metadata"};
  MapServer shard_{*this, "storage"};
  std::unique_ptr<Transport> transport_ = network_.CreateTransport(executor_, "client");
  MetadataClient metadata_{executor_, *transport_, {"metadata:1"}, 10s};
  ClusterMapCache cache_{executor_, *transport_, metadata_};
};

TEST_F(ClusterMapCacheTest, PollGetsFromTheLeaderOnlyWhatTheMembersLack) {
  cache_.Poll(GroupId{0}, 0s);
  executor_.RunFor(10ms);
  EXPECT_EQ(cache_.map().version, leader_.map.version);
  EXPECT_EQ(leader_.sent_group_count, 3);
}

TEST_F(ClusterMapCacheTest, PollReachesTheLeaderIfTheMembersAreSilent) {
  DropMessagesToShard();
  cache_.Poll(GroupId{0}, 0s);
  executor_.RunFor(1100ms);
  EXPECT_EQ(cache_.map().version, leader_.map.version);
}

TEST_F(ClusterMapCacheTest, LargeFetchGetsFromTheLeaderOnlyWhatAShardLacks) {
  cache_.FetchGroup(leader_.map.groups.back().id);
  executor_.RunFor(50ms);
  EXPECT_EQ(cache_.map().version, leader_.map.version);
  EXPECT_EQ(leader_.sent_group_count, 3);
}

TEST_F(ClusterMapCacheTest, LargeFetchLeavesASilentShard) {
  DropMessagesToShard();
  cache_.FetchGroup(leader_.map.groups.back().id);
  executor_.RunFor(300ms);
  EXPECT_EQ(cache_.map().version, leader_.map.version);
}

TEST_F(ClusterMapCacheTest, LargeMapArrivesOnlyAsFarAsItIsNeeded) {
  AddGroups(50'000);
  shard_.map = leader_.map;
  cache_.FetchGroup(GroupId{30'000});
  executor_.RunFor(50ms);
  EXPECT_NE(cache_.map().FindGroup(GroupId{30'000}), nullptr);
  EXPECT_EQ(cache_.map().FindGroup(GroupId{20'000}), nullptr);
  EXPECT_EQ(leader_.sent_group_count, 0);
  EXPECT_EQ(shard_.sent_group_count, kAlwaysSelectedGroupCount - 1 + kGroupsPerPage);
}

class ChangedMapTest : public ClusterMapCacheTest {
 protected:
  // The client has 20,000 groups, which have all changed since.
  ChangedMapTest() {
    AddGroups(20'000);
    shard_.map = leader_.map;
    for (const GroupInfo& group : leader_.map.groups) cache_.FetchGroup(group.id);
    executor_.RunFor(5s);
    leader_.map.CommitChanges({.groups = leader_.map.groups});
    shard_.map = leader_.map;
    leader_.sent_group_count = leader_.request_count = 0;
  }

  Result<void> Refresh() {
    return WaitForResult<void>(
        executor_, [&](auto done) { cache_.Refresh(std::move(done)); }, 2s);
  }
};

TEST_F(ChangedMapTest, RefreshGetsALargeUpdateFromAShard) {
  AddGroups(3);
  ASSERT_OK(Refresh());
  EXPECT_EQ(cache_.map().version, leader_.map.version);
  EXPECT_LE(leader_.sent_group_count, 3);
}

TEST_F(ChangedMapTest, LeaderSendsALargeUpdateIfTheShardsAreSilent) {
  DropMessagesToShard();
  ASSERT_OK(Refresh());
  EXPECT_EQ(cache_.map().version, leader_.map.version);
  EXPECT_EQ(leader_.request_count, 4);
}

TEST_F(ClusterMapCacheTest, EachKnownEntryIsCurrentForTheVersionDespiteReorderedReplies) {
  AddGroups(3000);
  CodeTableUpdate table = CodeTableUpdate::CopyHeader({.code = {.data_count = 1, .parity_count = 1}});
  for (uint32_t index = 0; index < 2 * kAlwaysSelectedSetCount; ++index)
    table.AddSet(index, {.members = {{DiskId{0}}, {DiskId{1}}}});
  leader_.map.CommitChanges({.code_tables = {table}});
  const auto draw_below = [&](size_t limit) {
    return static_cast<uint32_t>(executor_.GenerateRandom() % limit);
  };
  network_.SetDeliveryPolicy([&](const Envelope&) { return Delivery{.delay = draw_below(30) * 1ms}; });
  std::map<uint64_t, GroupId> changed_groups;  // By version.
  cache_.AddChangeHandler([&] {
    for (const auto& [version, id] : changed_groups) {
      const GroupInfo* group = cache_.map().FindGroup(id);
      ASSERT_TRUE(group == nullptr || version > cache_.map().version || group->modified_version >= version);
    }
  });
  std::vector<GroupId> fetched_groups{GroupId{0}};
  for (int step = 0; step < 600; ++step) {
    GroupInfo group = leader_.map.groups[fetched_groups.back().value];
    leader_.map.CommitChanges({.groups = {group}});
    changed_groups[leader_.map.version] = group.id;
    if (step % 7 == 0) shard_.map = leader_.map;
    if (step % 20 == 0) cache_.FetchGroup(fetched_groups.emplace_back(GroupId{draw_below(4000)}));
    if (step == 300) {
      EXPECT_EQ(cache_.map().code_tables.at(0).sets.size(), kAlwaysSelectedSetCount);
      cache_.FetchCodeSet(kAlwaysSelectedSetCount);
    }
    cache_.Poll(GroupId{0}, 0s);
    cache_.Refresh([](const Result<void>&) {});
    executor_.RunFor(3ms);
  }
  executor_.RunFor(2s);
  for (const GroupId id : fetched_groups) EXPECT_NE(cache_.map().FindGroup(id), nullptr);
  EXPECT_EQ(cache_.map().code_tables, leader_.map.code_tables);
}

}  // namespace
}  // namespace fairfs
