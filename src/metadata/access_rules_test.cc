// What a client that does not follow the library's rules can reach.
#include <gtest/gtest-spi.h>
#include <linux/capability.h>
#include <sys/stat.h>

#include "metadata/test_cluster.h"

namespace fairfs {
namespace {

class AccessRulesTest : public testing::Test {
 protected:
  uint32_t ChangeMode(TestClient& client, const std::string& path, uint32_t mode) {
    return client.Call(SetAttributesRequest{.path = {.path = path}, .mode = mode}).value().mode;
  }

  TestCluster cluster{1};
  TestClient root{cluster};
  TestClient alice{cluster, 1001, /*has_cluster_key=*/false, /*groups=*/{2000}};
};

TEST_F(AccessRulesTest, CapabilitiesApplyOnlyToMappedInodes) {
  const FileId file{root.MakeFile("file")->inode};
  ASSERT_OK(root.Call(SetAttributesRequest{.path = {file}, .mode = 0600, .uid = 5000, .gid = 6000}));
  TestClient mount{cluster, 1001};
  ProcessCapabilities& capabilities = mount.context.credentials.capabilities;
  const OpenRequest read{.path = {file}};
  const OpenRequest write{.path = {file}, .is_writable = true};
  capabilities = {1U << CAP_DAC_READ_SEARCH, {{5000, 2}}, {{5999, 1}}};
  EXPECT_ERROR(mount.Call(read), ErrorCode::kPermissionDenied);
  capabilities.mapped_gids.push_back({6000, 1});
  EXPECT_OK(mount.Call(read));
  EXPECT_ERROR(mount.Call(write), ErrorCode::kPermissionDenied);
  capabilities.mask = 1U << CAP_DAC_OVERRIDE;
  EXPECT_OK(mount.Call(write));
  EXPECT_ERROR(mount.Call(SetAttributesRequest{.path = {file}, .mode = 0400}), ErrorCode::kNotPermitted);
  capabilities.mask = 1U << CAP_FOWNER | 1U << CAP_FSETID;
  EXPECT_EQ(ChangeMode(mount, "file", 02600), 02600);
  EXPECT_ERROR(mount.Call(SetAttributesRequest{.path = {file}, .uid = 5001}), ErrorCode::kNotPermitted);
  capabilities.mask = 1U << CAP_CHOWN;
  EXPECT_ERROR(mount.Call(SetAttributesRequest{.path = {file}, .uid = 5002}), ErrorCode::kNotPermitted);
  EXPECT_OK(mount.Call(SetAttributesRequest{.path = {file}, .uid = 5001}));
}

TEST_F(AccessRulesTest, UserWithoutAKeyGainsNothingByClaimingCapabilitiesOrUnknownGroups) {
  const FileId file{root.MakeFile("file")->inode};
  ASSERT_OK(root.Call(SetAttributesRequest{.path = {file}, .mode = 0660, .uid = 5000, .gid = 6000}));
  const FileId own_file{alice.MakeFile("own")->inode};
  ChangeMode(alice, "own", 0400);
  alice.context.credentials.capabilities = {UINT64_MAX, {{0, UINT32_MAX}}, {{0, UINT32_MAX}}};
  alice.context.credentials.has_unknown_groups = true;
  EXPECT_ERROR(alice.Call(OpenRequest{.path = {file}}), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(alice.Call(SetAttributesRequest{.path = {file}, .mode = 0666}), ErrorCode::kNotPermitted);
  EXPECT_ERROR(alice.Call(SetAttributesRequest{.path = {own_file}, .gid = 6000}), ErrorCode::kNotPermitted);
  EXPECT_OK(alice.Call(OpenRequest{.path = {own_file}, .is_writable = true}));
}

TEST_F(AccessRulesTest, UnknownGroupsGrantOnlyWhatTheKernelHasChecked) {
  const FileId file{root.MakeFile("file")->inode};
  ASSERT_OK(root.Call(SetAttributesRequest{.path = {file}, .mode = 0640, .uid = 5000, .gid = 6000}));
  TestClient mount{cluster, 1001};
  mount.context.credentials.has_unknown_groups = true;
  EXPECT_OK(mount.Call(OpenRequest{.path = {file}}));
  EXPECT_ERROR(mount.Call(OpenRequest{.path = {file}, .is_writable = true}), ErrorCode::kPermissionDenied);
  const OpenRequest create{.path = {.path = "file"}, .create = true};
  EXPECT_ERROR(mount.Call(create), ErrorCode::kPermissionDenied);
  ChangeMode(root, "file", 0644);
  EXPECT_OK(mount.Call(create));
}

TEST_F(AccessRulesTest, OwnedDirectoryDoesNotOpenThePrivateTreeAboveIt) {
  ASSERT_OK(root.MakeDirectory("project"));
  ASSERT_OK(root.MakeDirectory("project/shared", 0777));
  ASSERT_OK(root.MakeFile("project/shared/results"));
  const FileId owned{alice.MakeDirectory("project/shared/alice")->inode};
  ASSERT_OK(alice.Call(
      MakeNodeRequest{.path = {owned, "link"}, .type = FileType::kSymlink, .symlink_target = "../results"}));
  EXPECT_OK(alice.Call(OpenRequest{.path = {owned, "../results"}}));
  ChangeMode(root, "project", 0700);
  EXPECT_ERROR(alice.Call(OpenRequest{.path = {owned, "../results"}}), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(alice.Call(OpenRequest{.path = {owned, "link"}}), ErrorCode::kPermissionDenied);
}

TEST_F(AccessRulesTest, InodeNumberOfAWidelyReadFileNeedsAHandleOnceItsNameIsPrivate) {
  ASSERT_OK(root.MakeDirectory("data"));
  const FileId file{root.MakeFile("data/input")->inode};
  const OpenRequest open{.path = {.path = "data/input"}, .accepts_unlogged_handle = true};
  std::deque<TestClient> readers;
  while (!readers.emplace_back(cluster).Call(open).value().has_shared_handle) ASSERT_LT(readers.size(), 100);
  TestClient bob{cluster, 1002, /*has_cluster_key=*/false};
  for (TestClient* client : {&alice, &bob})
    ASSERT_OK(client->MakeFile(std::to_string(client->context.credentials.uid)));
  const OpenReply unlogged = alice.Call(open).value();
  ASSERT_TRUE(unlogged.is_unlogged && bob.Call(open).value().is_unlogged);
  ChangeMode(root, "data", 0700);
  const auto stat_once = [&](TestClient& client) {
    return client.CallServer(cluster.addresses[0], client.Prepare(StatRequest{.path = {file}}));
  };
  TestClient carol{cluster, 1003, /*has_cluster_key=*/false};
  EXPECT_ERROR(stat_once(carol), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(stat_once(alice), ErrorCode::kUnavailable);

  cluster.executor.RunFor(200ms);
  const HandleRecall recall = alice.Call(KeepAliveRequest()).value().recall.value();
  EXPECT_EQ(recall.files, std::vector{file});
  EXPECT_FALSE(alice.Call(OpenRequest{.path = {file}, .reopen_capability = unlogged.file.capability})
                   .value()
                   .is_unlogged);
  EXPECT_OK(stat_once(alice));
  ASSERT_OK(bob.Call(KeepAliveRequest{.acknowledged_recall = recall.id}));
  EXPECT_ERROR(stat_once(bob), ErrorCode::kPermissionDenied);
}

TEST_F(AccessRulesTest, InodeNumberReachesAFileExactlyWhileOneOfItsNamesDoes) {
  ASSERT_OK(root.MakeDirectory("private", 0700));
  ASSERT_OK(root.MakeDirectory("public"));
  const FileId file{root.MakeFile("private/a")->inode};
  const auto is_reachable = [&] { return alice.Call(OpenRequest{.path = {file}}).has_value(); };
  const auto add_link = [&](const std::string& path) {
    ASSERT_OK(root.Call(LinkRequest{.source = {file}, .destination = {.path = path}}));
  };
  const auto rename_link = [&](const std::string& source, const std::string& destination) {
    ASSERT_OK(root.Call(RenameRequest{.source = {.path = source}, .destination = {.path = destination}}));
  };
  const auto remove_link = [&](const std::string& path) {
    ASSERT_OK(root.Call(RemoveRequest{.path = {.path = path}}));
  };
  // A handle would keep the file reachable.
  const auto expect_reachable = [&](bool expected) {
    EXPECT_EQ(alice.Call(StatRequest{.path = {file}}).has_value(), expected);
  };
  add_link("public/b");
  add_link("public/c");
  add_link("private/d");
  expect_reachable(true);
  remove_link("public/b");
  expect_reachable(true);
  rename_link("public/c", "private/c");
  expect_reachable(false);
  rename_link("private/a", "public/a");
  remove_link("private/d");
  expect_reachable(true);
  add_link("public/e");
  remove_link("public/a");
  expect_reachable(true);
  ASSERT_OK(root.MakeFile("public/other"));
  rename_link("public/other", "public/e");
  EXPECT_FALSE(is_reachable());
  rename_link("private/c", "public/c");
  add_link("private/f");
  remove_link("private/f");
  ASSERT_OK(root.Call(RemoveRequest{.path = {.path = "private"}, .is_directory = true}));
  EXPECT_TRUE(is_reachable());
}

TEST_F(AccessRulesTest, OmittedGroupIsStillDenied) {
  ASSERT_OK(root.MakeFile("file", 0604));
  ASSERT_OK(root.Call(SetAttributesRequest{.path = {.path = "file"}, .gid = 2000}));
  EXPECT_ERROR(alice.Call(OpenRequest{.path = {.path = "file"}}), ErrorCode::kPermissionDenied);
}

TEST_F(AccessRulesTest, ProgramHasNoSetIdBitsWhileAnotherUserCanWriteIt) {
  ASSERT_OK(root.MakeFile("program", 06777));
  const Result<OpenReply> open = alice.OpenForWriting("program");
  ASSERT_OK(open);
  EXPECT_EQ(root.Stat("program")->mode, 0777);
  EXPECT_EQ(ChangeMode(root, "program", 06755), 0755);
  ASSERT_OK(alice.Close(*open));
  EXPECT_EQ(ChangeMode(root, "program", 06755), 06755);
}

// SEC7, expected to fail.
TEST_F(AccessRulesTest, KnownIssueCapabilityOutlivesItsHandle) {
  const FileId file{root.MakeFile("file", 0666)->inode};
  const Result<OpenReply> open = alice.OpenForWriting("file");
  ASSERT_OK(alice.Close(*open));
  ChangeMode(root, "file", 0600);
  const bool is_reopened =
      alice.Call(OpenRequest{.path = {file}, .is_writable = true, .reopen_capability = open->file.capability})
          .has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_reopened), "is_reopened");
}

TEST_F(AccessRulesTest, OwnerSetsSetIdBitsOnItsOpenFile) {
  ASSERT_OK(alice.OpenForWriting("program"));
  EXPECT_EQ(ChangeMode(alice, "program", 06755), 06755);
}

}  // namespace
}  // namespace fairfs
