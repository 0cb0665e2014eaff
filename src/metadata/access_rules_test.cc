// What a client that does not follow the library's rules can reach.
#include <gtest/gtest-spi.h>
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
