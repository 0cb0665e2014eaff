// A stall of the servers that ends no lease delays an open, and leaves the kernel's size exact.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "mount_model/simulated_mount.h"
#include "simulation/simulated_cluster.h"

namespace fairfs {
namespace {

void OpenBesideWriterAfterStall(bool is_leader_stalled, Duration stall_time) {
  SCOPED_TRACE(fmt::format("stall of {} ms", stall_time / 1ms));
  spdlog::set_level(spdlog::level::off);
  SimulatedCluster cluster(/*seed=*/stall_time / 1ms, {.client_host_count = 1, .checks_durability = false});
  ASSERT_TRUE(cluster.WaitUntilSettled() && cluster.CreateFile(0));
  SimulationContext context{cluster.scheduler(), cluster.network()};
  for (const MetadataHost& host : cluster.metadata_hosts())
    context.metadata_addresses.push_back(host.GetAddress());
  SimulatedMount writer(context, "writer", "file0", /*is_writable=*/true);
  SimulatedMount opener(context, "opener", "file0", /*is_writable=*/true);
  writer.Start();
  cluster.scheduler().RunFor(5s);

  std::vector<SimulatedHost*> hosts = {cluster.FindLeader()};
  if (!is_leader_stalled) {
    hosts.clear();
    for (StorageHost& host : cluster.storage_hosts()) hosts.push_back(&host);
  }
  for (SimulatedHost* host : hosts) host->SetPaused(true);
  cluster.scheduler().RunFor(stall_time);
  for (SimulatedHost* host : hosts) host->SetPaused(false);
  opener.Start();
  ASSERT_TRUE(cluster.scheduler().RunUntil([&] { return opener.IsOpen(); }, 5s));
  EXPECT_FALSE(cluster.scheduler().RunUntil([&] { return opener.kernel().size() != 0; }, 5s));
  EXPECT_TRUE(opener.file().IsExact());
}

TEST(StallTest, OpenAfterStallOfLeaderKeepsExactSize) {
  for (Duration time = 100ms; time <= 1s; time += 100ms)
    OpenBesideWriterAfterStall(/*is_leader_stalled=*/true, time);
}

TEST(StallTest, OpenAfterStallOfStorageServersKeepsExactSize) {
  for (Duration time = 200ms; time <= 2s; time += 200ms)
    OpenBesideWriterAfterStall(/*is_leader_stalled=*/false, time);
}

}  // namespace
}  // namespace fairfs
