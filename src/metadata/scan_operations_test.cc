#include "metadata/test_cluster.h"

namespace fairfs {
namespace {

TEST(ScanTest, PurgeSparesADirectoryThatHasLeftTheTree) {
  TestCluster cluster;
  TestClient client(cluster);
  const FileId top{client.MakeDirectory("scratch")->inode};
  const FileId results{client.MakeDirectory("scratch/results")->inode};
  ASSERT_OK(client.MakeFile("scratch/results/f"));
  const ScanParameters parameters{.top = top, .ranges = {{results}}, .action = ScanAction::kRemove};
  EXPECT_EQ(client.Call(PreviewScanRequest{.parameters = parameters})->ranges.at(0).matches.size(), 1);

  ASSERT_OK(client.Call(RenameRequest{.source = {top, "results"}, .destination = {.path = "saved"}}));
  EXPECT_EQ(client.Call(ApplyScanRequest{.parameters = parameters})->entry_count, 0);
  EXPECT_OK(client.Stat("saved/f"));
}

TEST(ScanTest, RetriedPurgeOfLinksOfOneFileTakesEffectOnce) {
  TestCluster cluster;
  TestClient client(cluster);
  ASSERT_OK(client.MakeFile("f"));
  for (int index = 0; index < 20; ++index) {
    ASSERT_OK(
        client.Call(LinkRequest{.source = {.path = "f"}, .destination = {.path = std::to_string(index)}}));
  }
  const ApplyScanRequest request = client.Prepare(ApplyScanRequest{
      .parameters = {.top = kRootDirectory, .ranges = {{kRootDirectory}}, .action = ScanAction::kRemove}});
  EXPECT_EQ(client.CallPrepared(request)->ranges.at(0).matches.size(), 21);
  cluster.Kill(cluster.WaitForLeader());
  EXPECT_EQ(client.CallPrepared(request)->ranges.at(0).matches.size(), 21);
  EXPECT_EQ(client.Call(GetUsageRequest())->file_count, 1);
  for (const QuotaStatus& quota : std::vector(client.Call(ListQuotasRequest())->quotas))
    EXPECT_EQ(quota.file_count, 1);
}

TEST(ScanTest, UnusedAgeCountsReadsChangesAndHandles) {
  TestCluster cluster(/*server_count=*/1);
  TestClient client(cluster);
  for (const char* name : {"old", "changed", "open"}) ASSERT_OK(client.MakeFile(name));
  const FileId read_file{client.MakeFile("read")->inode};
  ASSERT_OK(client.Call(OpenRequest{.path = {.path = "open"}}));
  TestClient writer(cluster);
  ASSERT_OK(writer.OpenForWriting("abandoned"));
  cluster.executor.RunFor(10s);
  ASSERT_OK(writer.Call(CloseSessionRequest()));
  ASSERT_OK(client.Call(RecordAccessRequest{.file = read_file}));
  ASSERT_OK(client.Call(SetAttributesRequest{.path = {.path = "changed"}, .mode = 0600}));
  const Result<ScanReply> reply = client.Call(PreviewScanRequest{
      .parameters = {.top = kRootDirectory, .ranges = {{kRootDirectory}}, .filter = {.min_unused_age = 5s}}});
  ASSERT_EQ(reply->ranges.at(0).matches.size(), 1);
  EXPECT_EQ(reply->ranges[0].matches[0].name, "old");
}

}  // namespace
}  // namespace fairfs
