// Clients and storage servers must not add to the load of a busy leader.
#include "client/cluster_map_cache.h"
#include "client/contents_leases.h"
#include "client/test_fixture.h"
#include "protocol/backlog_messages.h"

namespace fairfs {
namespace {

using LeaderLoadTest = ClientTest;

TEST_F(LeaderLoadTest, LeaderThatAnswersProbesGetsASlowRequestOnce) {
  ASSERT_OK(Call(first, StatRequest{}));
  network.SetDeliveryPolicy([](const Envelope& envelope) {
    return envelope.is_reply && envelope.type == StatRequest::kType ? Delivery{.delay = 4s} : Delivery{};
  });
  EXPECT_OK(Call(first, StatRequest{}));
  EXPECT_EQ(first.transport.call_counts[StatRequest::kType], 2);
}

TEST_F(LeaderLoadTest, RequestToASilentLeaderIsRepeatedPromptly) {
  ASSERT_OK(Call(first, StatRequest{}));
  const TimePoint start_time = executor.GetTime();
  drop_message = [&](const Envelope& envelope) {
    return envelope.source == "first" && executor.GetTime() < start_time + 1s;
  };
  EXPECT_OK(Call(first, StatRequest{}));
  EXPECT_LT(executor.GetTime() - start_time, 1700ms);
}

TEST_F(LeaderLoadTest, RequestDuringTheProbeOfASilentServerIsRepeatedPromptly) {
  // Both addresses lead to the leader, until the first one falls silent.
  const std::unique_ptr<Transport> proxy = network.CreateTransport(executor, "proxy");
  ASSERT_OK(proxy->Listen("proxy:1", [&](const Peer&, Message request, Callback<Message> done) {
    proxy->Call(kMetadataAddress, Lane::kControl, std::move(request), 10s, std::move(done));
  }));
  MetadataClient client(executor, first.transport, {"proxy:1", kMetadataAddress}, 30s);
  const auto send_stat = [&](auto done) {
    client.Call(StatRequest{}, client.MakeDeadline({}), std::move(done));
  };
  ASSERT_OK(Wait<StatRequest::Reply>(send_stat));
  isolated_hosts.insert("proxy");
  send_stat([](const auto&) {});
  executor.RunFor(1s);
  const TimePoint start_time = executor.GetTime();
  EXPECT_OK(Wait<StatRequest::Reply>(send_stat));
  EXPECT_LT(executor.GetTime() - start_time, 1700ms);
}

TEST_F(LeaderLoadTest, ClientRequestOvertakesTheServersBacklogOfQueries) {
  constexpr size_t kQueryCount = 2000;
  ASSERT_OK(Call(first, StatRequest{}));
  size_t answered_count = 0;
  for (size_t index = 0; index < kQueryCount; ++index) {
    SendRequest(servers.front().transport, kMetadataAddress,
                DescribeObjectsRequest{.objects = std::vector<ObjectId>(16)}, 10s,
                [&](const Result<DescribeObjectsReply>& reply) { answered_count += reply.has_value(); });
  }
  size_t reply_index = 0;
  first.core.CallMetadata(StatRequest{}, {}, [&](const auto&) { reply_index = answered_count + 1; });
  executor.RunFor(1s);
  EXPECT_EQ(answered_count, kQueryCount);
  EXPECT_GT(reply_index, 0);
  EXPECT_LT(reply_index, kQueryCount / 10);
}

TEST_F(LeaderLoadTest, HeavyJobDoesNotStarveTheServersQueries) {
  ASSERT_OK(Call(first, SetJobRequest{.name = "heavy", .weight = 1000}));
  size_t stat_count = 0, preceding_stat_count = SIZE_MAX;
  for (size_t index = 0; index < 4000; ++index) {
    SendRequest(first.transport, kMetadataAddress, StatRequest{.context = {.job = "heavy"}}, 10s,
                [&](const Result<FileAttributes>& reply) { stat_count += reply.has_value(); });
  }
  for (size_t index = 0; index < 20; ++index) {
    SendRequest(servers.front().transport, kMetadataAddress,
                DescribeObjectsRequest{.objects = std::vector<ObjectId>(16)}, 10s,
                [&](const Result<DescribeObjectsReply>&) { preceding_stat_count = stat_count; });
  }
  executor.RunFor(1s);
  EXPECT_EQ(stat_count, 4000);
  EXPECT_LT(preceding_stat_count, 400);
}

TEST_F(LeaderLoadTest, SessionForContentsLeasesFetchesNoMap) {
  const std::shared_ptr<FileHandle> file = Open(second);
  ASSERT_OK(Write(*file, 0, "data"));
  ASSERT_OK(Close(*file));
  size_t first_fetch_count = 0;
  first.transport.interceptor = [&](const Address&, const Message& message, Callback<Message>&) {
    if (message.type == GetClusterMapRequest::kType)
      first_fetch_count += Decode<GetClusterMapRequest>(message.body)->known_version == 0;
    return false;
  };
  const ClientCoreOptions options{.metadata_addresses = {kMetadataAddress}};
  MetadataClient metadata_client(executor, first.transport, options.metadata_addresses, 10s);
  ClusterMapCache map_cache(executor, first.transport, metadata_client);
  ASSERT_OK(Wait<void>([&](auto done) { map_cache.Refresh(std::move(done)); }));
  ASSERT_EQ(first_fetch_count, 1);

  ContentsLeases leases(executor, first.transport, options, map_cache);
  const FileId id{Call(second, StatRequest{.path = {.path = "file"}})->inode};
  const auto lease = Wait<std::unique_ptr<ContentsLeases::Lease>>([&](auto done) {
    leases.Acquire(
        {}, id, [] {}, std::move(done));
  });
  ASSERT_OK(lease);
  executor.RunFor(2s);
  EXPECT_EQ(first_fetch_count, 1);
}

}  // namespace
}  // namespace fairfs
