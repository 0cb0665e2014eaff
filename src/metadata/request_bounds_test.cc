// No request, release or election may hold the leader's thread for long.
#include <gtest/gtest-spi.h>
#include "metadata/schema.h"
#include "metadata/test_cluster.h"

namespace fairfs {
namespace {

class RequestBoundsTest : public testing::Test {
 protected:
  void MakeFileWithLargeAttributes(const std::string& path) {
    ASSERT_OK(client.MakeFile(path));
    for (size_t index = 0; index < kMaxExtendedAttributeCount / 2; ++index) {
      ASSERT_OK(
          client.Call(SetExtendedAttributeRequest{.path = {.path = path},
                                                  .name = fmt::format("user.{}", index),
                                                  .value = std::string(kMaxExtendedAttributeSize, 'x')}));
    }
  }

  // Makes the directory `name`0, and symlinks `name`1 and so on. Each reaches the previous one in 2,000
  // components.
  void MakeSymlinkChain(const std::string& name, int length) {
    ASSERT_OK(client.MakeDirectory(name + "0", 0755));
    std::string prefix;
    while (prefix.size() < 4000) prefix += "./";
    for (int index = 1; index <= length; ++index) {
      ASSERT_OK(client.Call(MakeNodeRequest{.path = {.path = name + std::to_string(index)},
                                            .type = FileType::kSymlink,
                                            .symlink_target = prefix + name + std::to_string(index - 1)}));
    }
  }

  uint64_t CountFiles() { return client.Call(GetUsageRequest())->file_count; }

  static constexpr size_t kFileCount = 8;
  TestCluster cluster{1};
  TestClient client{cluster};
};

TEST_F(RequestBoundsTest, PathWithFortyLongSymlinksIsResolved) {
  MakeSymlinkChain("a", 41);
  const Result<FileAttributes> attributes =
      client.Call(StatRequest{.path = {.path = "a40"}, .follow_symlink = true});
  ASSERT_OK(attributes);
  EXPECT_EQ(attributes->inode, client.Stat("a0")->inode);
  EXPECT_ERROR(client.Call(StatRequest{.path = {.path = "a41"}, .follow_symlink = true}),
               ErrorCode::kSymlinkLoop);
}

// The expanded path has 4,095 components, so it needs an execution of its own.
TEST_F(RequestBoundsTest, LongestPathThroughTheLongestSymlinkIsResolved) {
  std::string dots;
  while (dots.size() + 4 < kMaxPathLength) dots += "./";
  ASSERT_OK(client.MakeDirectory("d", 0755));
  ASSERT_OK(client.MakeFile("d/f"));
  ASSERT_OK(client.Call(
      MakeNodeRequest{.path = {.path = "l"}, .type = FileType::kSymlink, .symlink_target = dots + "./d"}));
  const Result<FileAttributes> attributes = client.Stat("l/" + dots + "f");
  ASSERT_OK(attributes);
  EXPECT_EQ(attributes->inode, client.Stat("d/f")->inode);
}

TEST_F(RequestBoundsTest, KnownIssueNestedSymlinksWithLongRemaindersAreRefused) {
  std::string suffix;
  while (suffix.size() < 4000) suffix += "/.";
  ASSERT_OK(client.MakeDirectory("0", 0755));
  for (int index = 1; index <= 3; ++index) {
    ASSERT_OK(client.Call(MakeNodeRequest{.path = {.path = std::to_string(index)},
                                          .type = FileType::kSymlink,
                                          .symlink_target = std::to_string(index - 1) + suffix}));
  }
  EXPECT_OK(client.Stat("2/."));
  const bool is_resolved = client.Stat("3/.").has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_resolved), "is_resolved");
}

TEST_F(RequestBoundsTest, RenameResolvesTwoLongPaths) {
  MakeSymlinkChain("a", 40);
  MakeSymlinkChain("b", 7);
  ASSERT_OK(client.MakeFile("a0/file"));
  ASSERT_OK(client.Call(RenameRequest{{}, {.path = "a40/file"}, {.path = "b7/file"}}));
  EXPECT_OK(client.Stat("b0/file"));
  EXPECT_ERROR(client.Stat("a40/file"), ErrorCode::kNotFound);
}

TEST_F(RequestBoundsTest, LaterRequestOvertakesTheResolutionOfALongPath) {
  MakeSymlinkChain("a", 3);
  cluster.executor.RunFor(1s);
  std::vector<std::string> answered_paths;
  for (const std::string path : {"a3", "a0"}) {
    client.Send(client.Prepare(StatRequest{.path = {.path = path}, .follow_symlink = true}),
                [&, path](const auto& reply) {
                  EXPECT_OK(reply);
                  answered_paths.push_back(path);
                });
  }
  cluster.executor.RunFor(1s);
  EXPECT_EQ(answered_paths, (std::vector<std::string>{"a0", "a3"}));
}

TEST_F(RequestBoundsTest, PurgeOfLargeAttributesTakesSeveralRequestsAndMissesNoFile) {
  for (size_t index = 0; index < kFileCount; ++index) MakeFileWithLargeAttributes(std::to_string(index));
  for (DirectoryRange range{kRootDirectory}; range.first_cookie < range.end_cookie;) {
    const Result<ScanReply> reply = client.Call(ApplyScanRequest{
        .parameters = {.top = kRootDirectory, .ranges = {range}, .action = ScanAction::kRemove}});
    ASSERT_OK(reply);
    EXPECT_LE(reply->entry_count, 2);
    range.first_cookie = reply->ranges.at(0).next_cookie;
  }
  EXPECT_EQ(CountFiles(), 1);
}

TEST_F(RequestBoundsTest, SessionWithLargeUnlinkedFilesIsReleasedInSteps) {
  TestClient holder(cluster);
  for (size_t index = 0; index < kFileCount; ++index) {
    MakeFileWithLargeAttributes("file");
    ASSERT_OK(holder.Call(OpenRequest{.path = {.path = "file"}}));
    ASSERT_OK(client.Unlink("file"));
  }
  holder.Send(holder.Prepare(CloseSessionRequest()), [](const auto&) {});
  std::set<uint64_t> counts{kFileCount + 1};
  for (int step = 0; step < 1000 && !counts.contains(1); ++step) {
    counts.insert(CountFiles());
    cluster.executor.RunFor(1ms);
  }
  EXPECT_EQ(counts, (std::set<uint64_t>{1, 3, 5, 7, 9}));
}

TEST_F(RequestBoundsTest, NewLeaderReadsPendingDeletionsInPagesAndCompletesThem) {
  constexpr uint64_t kDeletionCount = 100'000;
  ASSERT_OK(client.MakeFile("file"));
  cluster.executor.RunFor(10s);
  cluster.Kill(0);
  for (uint64_t file = 1000; file < 1000 + kDeletionCount; ++file)
    cluster.images[0][MakeKey(Table::kDeletion, file)] = Encode(DeletionRecord());
  cluster.Start(0);
  cluster.WaitForLeader();
  cluster.executor.RunFor(10s);
  EXPECT_LT(cluster.servers[0]->store.largest_scan_count(), kDeletionCount / 10);
  EXPECT_EQ(client.Call(GetClusterStatusRequest())->pending_deletion_count, 0);
  EXPECT_TRUE(cluster.servers[0]
                  ->store.Scan(MakePrefixRange(MakeKey(Table::kDeletion)), 1, ScanOrder::kAscending)
                  ->empty());
}

TEST_F(RequestBoundsTest, NewLeaderReadsSessionsInPagesBeforeItAnswers) {
  constexpr uint64_t kSessionCount = 100'000;
  ASSERT_OK(client.MakeFile("file"));
  cluster.executor.RunFor(10s);
  cluster.Kill(0);
  for (uint64_t id = 1000; id < 1000 + kSessionCount; ++id)
    cluster.images[0][MakeKey(Table::kSession, id)] = Encode(SessionRecord());
  cluster.Start(0);
  EXPECT_EQ(client.Call(GetClusterStatusRequest())->session_count, kSessionCount + 1);
  EXPECT_LT(cluster.servers[0]->store.largest_scan_count(), kSessionCount / 10);
}

TEST_F(RequestBoundsTest, NewLeaderWaitsForAWriterWhoseSessionIsNotInTheFirstPage) {
  constexpr uint64_t kClosedSessionCount = 10'000;
  TestClient reader(cluster);
  ASSERT_GT(std::min(client.context.id.client, reader.context.id.client).value, kClosedSessionCount);
  ASSERT_OK(client.OpenForWriting("file"));
  const OpenReply open = reader.Call(OpenRequest{.path = {.path = "file"}, .is_readable = true}).value();
  cluster.executor.RunFor(10s);
  cluster.Kill(0);
  for (uint64_t id = 1; id <= kClosedSessionCount; ++id)
    cluster.images[0][MakeKey(Table::kSession, id)] = Encode(SessionRecord{.state = SessionState::kClosed});
  cluster.Start(0);
  const LeaseEpoch epoch = reader.Call(PollLeasesRequest{.incarnation = 1, .is_caching = true}).value().epoch;
  const AcquireLeaseRequest request{.file = open.file.capability.file, .handle = open.handle, .epoch = epoch};
  EXPECT_FALSE(reader.Call(request).value().has_contents);
}

}  // namespace
}  // namespace fairfs
