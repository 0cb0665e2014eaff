// A stall of the servers that ends no lease delays an open, and leaves the kernel's size exact.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "mount_model/simulated_mount.h"
#include "simulation/simulated_cluster.h"

namespace fairfs {
namespace {

void StallBesideWriter(bool is_leader_stalled, bool is_opened_first, Duration stall_time) {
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
  if (is_opened_first) opener.Start();
  cluster.scheduler().RunFor(5s);

  std::vector<SimulatedHost*> hosts = {cluster.FindLeader()};
  if (!is_leader_stalled) {
    hosts.clear();
    for (StorageHost& host : cluster.storage_hosts()) hosts.push_back(&host);
  }
  for (SimulatedHost* host : hosts) host->SetPaused(true);
  cluster.scheduler().RunFor(stall_time);
  for (SimulatedHost* host : hosts) host->SetPaused(false);
  if (!is_opened_first) opener.Start();
  ASSERT_TRUE(cluster.scheduler().RunUntil([&] { return opener.IsOpen(); }, 5s));
  EXPECT_FALSE(cluster.scheduler().RunUntil([&] { return opener.kernel().size() != 0; }, 5s));
  EXPECT_TRUE(opener.file().IsExact());
}

TEST(StallTest, OpenAfterStallOfLeaderKeepsExactSize) {
  for (Duration time = 100ms; time <= 1s; time += 100ms)
    StallBesideWriter(/*is_leader_stalled=*/true, /*is_opened_first=*/false, time);
}

TEST(StallTest, OpenAfterStallOfStorageServersKeepsExactSize) {
  for (Duration time = 200ms; time <= 2s; time += 200ms)
    StallBesideWriter(/*is_leader_stalled=*/false, /*is_opened_first=*/false, time);
}

TEST(StallTest, OpenFileKeepsExactSizeThroughStallOfLeader) {
  for (Duration time = 500ms; time <= 1s; time += 20ms)
    StallBesideWriter(/*is_leader_stalled=*/true, /*is_opened_first=*/true, time);
}

TEST(StallTest, OpenFileKeepsExactSizeThroughStallOfStorageServers) {
  for (Duration time = 500ms; time <= 1200ms; time += 20ms)
    StallBesideWriter(/*is_leader_stalled=*/false, /*is_opened_first=*/true, time);
}

}  // namespace
}  // namespace fairfs
