// The leader's code tables: their creation, their persistence and the choice of a code.
#include <spdlog/spdlog.h>

#include "common/test_support.h"
#include "protocol/pools.h"
#include "simulation/simulated_cluster.h"

namespace fairfs {
namespace {

CodeSetTable GetCurrentTable(SimulatedCluster& cluster) {
  const ClusterMap map = cluster.GetStatus().value().map;
  return *map.FindCodeTable(map.FindPool(GetCapacityPool(map))->code_table.value());
}

std::set<DiskId> ListMemberDisks(const CodeSetTable& table) {
  std::set<DiskId> disks;
  for (const CodeSet& set : table.sets) {
    for (const CodeSetMember& member : set.members) disks.insert(member.disk);
  }
  return disks;
}

TEST(CodeTableTest, DefaultCodeFollowsDisksThatRegisterOneByOne) {
  spdlog::set_level(spdlog::level::off);
  SimulatedCluster cluster(1, {.storage_host_count = 12, .client_host_count = 0});
  for (StorageHost& host : cluster.storage_hosts()) host.Kill();
  const std::array kExpectedCodes = {"",    "1+1", "1+1", "1+2", "1+2", "1+2",
                                     "4+2", "4+2", "4+2", "4+2", "8+2", "8+2"};
  for (size_t index = 0; index < kExpectedCodes.size(); ++index) {
    cluster.storage_hosts()[index].Start();
    cluster.scheduler().RunFor(index == 0 ? 5s : 3s);
    if (index == 0) continue;
    const CodeSetTable table = GetCurrentTable(cluster);
    EXPECT_OK(ValidateCodeSetTable(table));
    EXPECT_EQ(FormatErasureCode(table.code), kExpectedCodes.at(index));
    EXPECT_EQ(ListMemberDisks(table).size(), index + 1);
  }
}

TEST(CodeTableTest, ChosenCodeStaysAndReachesShardsAndTheNextLeader) {
  spdlog::set_level(spdlog::level::off);
  SimulatedCluster cluster(
      1, {.storage_host_count = 7, .client_host_count = 0, .erasure_code = ErasureCode{3, 3}});
  ASSERT_OK(cluster.WaitUntilSettled());
  EXPECT_ERROR(cluster.SetPoolCode("capacity", {8, 2}), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(cluster.SetPoolCode("capacity", {4, 0}), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(cluster.SetPoolCode("other", {4, 2}), ErrorCode::kInvalidArgument);
  const CodeSetTable table = GetCurrentTable(cluster);
  EXPECT_EQ(FormatErasureCode(table.code), "3+3");
  for (MetadataHost& host : cluster.metadata_hosts()) host.CutPower();
  for (MetadataHost& host : cluster.metadata_hosts()) host.Start();
  cluster.scheduler().RunFor(10s);
  EXPECT_EQ(GetCurrentTable(cluster), table);

  const Address shard = cluster.storage_hosts().front().GetAddress();
  ClusterMap copy;
  copy.ApplyUpdate(cluster.CallServer(shard, GetClusterMapRequest()).value());
  EXPECT_EQ(*copy.FindCodeTable(table.id), table);
  EXPECT_TRUE(cluster.CallServer(shard, GetClusterMapRequest{table.version}).value().code_tables.empty());
}

}  // namespace
}  // namespace fairfs
