#include "metadata/test_cluster.h"

namespace fairfs {
namespace {

class RequestRelayTest : public testing::Test {
 protected:
  RequestRelayTest() {
    cluster.network.SetDeliveryPolicy([this](const Envelope& envelope) {
      const std::string leader_host = fmt::format("metadata{}", leader);
      const bool is_from_client = envelope.source == "client";
      if (is_from_client && envelope.destination != leader_host) ++follower_request_count;
      return Delivery{.is_dropped = is_partitioned && is_from_client && envelope.destination == leader_host};
    });
  }

  TestCluster cluster;
  const size_t leader = cluster.WaitForLeader();
  bool is_partitioned = true;
  int follower_request_count = 0;
  TestClient client{cluster, /*uid=*/1000, /*has_cluster_key=*/false};
};

TEST_F(RequestRelayTest, PartitionedClientUsesAFollowerUntilThePartitionEnds) {
  const TimePoint start_time = cluster.executor.GetTime();
  for (int index = 0; index < 100; ++index)
    ASSERT_OK(
        client.CallPrepared(client.Prepare(MakeNodeRequest{.path = {.path = std::to_string(index)}}), 2s));
  EXPECT_LT(cluster.executor.GetTime() - start_time, 2s);
  EXPECT_EQ(cluster.WaitForLeader(), leader);

  is_partitioned = false;
  cluster.executor.RunFor(2s);
  ASSERT_OK(client.MakeFile("relayed"));
  follower_request_count = 0;
  ASSERT_OK(client.MakeFile("direct"));
  EXPECT_EQ(follower_request_count, 0);
}

TEST_F(RequestRelayTest, RelayedRequestKeepsTheIdentityOfItsSender) {
  EXPECT_EQ(client.MakeFile("f").value().uid, 1000);
  EXPECT_ERROR(client.Call(SetQuotaRequest{.id = {.value = 1000}}), ErrorCode::kNotPermitted);
  client.context.credentials.uid = 0;
  EXPECT_ERROR(client.MakeFile("g"), ErrorCode::kNotPermitted);
}

TEST_F(RequestRelayTest, OnlyAKeyHolderMayNameAnotherSender) {
  const Address& follower = cluster.addresses[(leader + 1) % 3];
  const ForwardRequest forward{{.is_server = true}, SetQuotaRequest::kType, Encode(SetQuotaRequest())};
  EXPECT_ERROR(client.CallServer(follower, forward), ErrorCode::kNotPermitted);
  EXPECT_ERROR(client.CallServer(follower, RelayRequest{ForwardRequest::kType, Encode(forward), 1s}),
               ErrorCode::kProtocolError);
  EXPECT_ERROR(
      client.CallServer(follower, RelayRequest{HeartbeatRequest::kType, Encode(HeartbeatRequest()), 1s}),
      ErrorCode::kNotPermitted);
}

TEST_F(RequestRelayTest, ClientSurvivesTheLossOfEitherRelay) {
  for (const size_t follower : {(leader + 1) % 3, (leader + 2) % 3}) {
    ASSERT_OK(client.Stat("/"));
    cluster.Kill(follower);
    EXPECT_OK(client.CallPrepared(client.Prepare(StatRequest{.path = {.path = "/"}}), 2s));
    cluster.Start(follower);
  }
}

}  // namespace
}  // namespace fairfs
