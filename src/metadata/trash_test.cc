#include "metadata/trash.h"

#include "metadata/test_cluster.h"

namespace fairfs {
namespace {

class TrashTest : public testing::Test {
 protected:
  static FileId GetId(const Result<FileAttributes>& attributes) { return FileId{attributes->inode}; }

  FileId MakeKeepingDirectory(const std::string& path, uint32_t mode = 0777, Duration retention = 1h) {
    const FileId id = GetId(root_.MakeDirectory(path, mode));
    EXPECT_OK(root_.Call(SetTrashPolicyRequest{.path = {id}, .policy = {retention, 0s}}));
    return id;
  }

  static FileId WriteFile(TestClient& client, const std::string& path, uint64_t size) {
    const Result<OpenReply> open = client.OpenForWriting(path);
    EXPECT_OK(client.Close(*open, {.data_end = size}));
    return FileId{open->file.attributes.inode};
  }

  static std::vector<TrashEntry> List(TestClient& client, FileId directory) {
    return client.Call(ListTrashRequest{.first = {directory}}).value_or(ListTrashReply()).entries;
  }

  static Result<FileAttributes> Restore(TestClient& client, const TrashKey& key) {
    return client.Call(RestoreTrashRequest{.key = key, .destination = key.directory});
  }

  bool IsDataDeleted(FileId file) {
    return std::ranges::any_of(cluster_.storage->deletions,
                               [&](const auto& deletion) { return deletion.first == file; });
  }

  uint64_t CountChargedFiles() {
    uint64_t count = 0;
    for (const QuotaStatus& quota : std::vector(root_.Call(ListQuotasRequest())->quotas))
      count += quota.file_count;
    return count / 2;  // Each file is charged to a user and a group.
  }

  TestCluster cluster_;
  TestClient root_{cluster_};
  TestClient alice_{cluster_, 1000, /*has_cluster_key=*/false};
  TestClient bob_{cluster_, 1001, /*has_cluster_key=*/false};
};

TEST_F(TrashTest, DefaultKeepsOnlyFilesOverADayOld) {
  const FileId young = WriteFile(root_, "young", 10);
  const FileId old = WriteFile(root_, "old", 10);
  const TimeUpdate old_time{.time = cluster_.executor.GetWallTime() - 25h};
  ASSERT_OK(root_.Call(SetAttributesRequest{.path = {old}, .modification_time = old_time}));
  ASSERT_OK(root_.Unlink("young"));
  ASSERT_OK(root_.Unlink("old"));
  cluster_.executor.RunFor(5s);
  EXPECT_TRUE(IsDataDeleted(young));
  EXPECT_FALSE(IsDataDeleted(old));
  const std::vector<TrashEntry> entries = List(root_, kRootDirectory);
  ASSERT_EQ(entries.size(), 1);
  EXPECT_EQ(entries[0].expiry_time - entries[0].removal_time, 24h);
  EXPECT_ERROR(root_.Call(OpenRequest{.path = {old}}), ErrorCode::kStaleHandle);
  EXPECT_EQ(root_.Call(GetUsageRequest())->file_count, 1);
  EXPECT_EQ(CountChargedFiles(), 1);

  cluster_.Kill(cluster_.WaitForLeader());
  ASSERT_OK(Restore(root_, entries[0].key));
  EXPECT_EQ(GetId(root_.Stat("old")), old);
  EXPECT_EQ(root_.Stat("old")->modification_time, old_time.time);
  EXPECT_EQ(root_.Call(GetUsageRequest())->file_count, 2);
  EXPECT_EQ(CountChargedFiles(), 2);
  EXPECT_ERROR(Restore(root_, entries[0].key), ErrorCode::kNotFound);
}

TEST_F(TrashTest, ExpiryDeletesTheDataAfterAnElection) {
  const FileId directory = MakeKeepingDirectory("d", 0777, 20s);
  std::vector<FileId> files;
  files.reserve(300);
  for (int index = 0; index < 300; ++index) files.push_back(WriteFile(root_, fmt::format("d/{}", index), 10));
  for (int index = 0; index < 300; ++index) ASSERT_OK(root_.Unlink(fmt::format("d/{}", index)));
  cluster_.Kill(cluster_.WaitForLeader());
  EXPECT_EQ(List(root_, directory).size(), kTrashPageSize);
  EXPECT_FALSE(IsDataDeleted(files.back()));
  cluster_.executor.RunFor(25s);
  EXPECT_TRUE(std::ranges::all_of(files, [&](FileId file) { return IsDataDeleted(file); }));
  EXPECT_EQ(root_.Call(GetUsageRequest())->file_count, 2);
  EXPECT_EQ(CountChargedFiles(), 2);
}

TEST_F(TrashTest, OpenFileOutlastsItsEntryAndIsChargedUntilItsClose) {
  MakeKeepingDirectory("d", 0777, 3s);
  const Result<OpenReply> open = root_.OpenForWriting("d/f");
  const FileId file{open->file.attributes.inode};
  ASSERT_OK(root_.Unlink("d/f"));
  cluster_.executor.RunFor(6s);
  EXPECT_OK(root_.Call(StatRequest{.path = {file}}));
  EXPECT_EQ(CountChargedFiles(), 3);
  ASSERT_OK(root_.Close(*open, {.data_end = 10}));
  cluster_.executor.RunFor(3s);
  EXPECT_TRUE(IsDataDeleted(file));
  EXPECT_EQ(CountChargedFiles(), 2);
}

TEST_F(TrashTest, HardLinksAndReplacedFilesComeBack) {
  const FileId directory = MakeKeepingDirectory("d");
  const FileId file = WriteFile(root_, "d/a", 10);
  ASSERT_OK(root_.Call(LinkRequest{.source = {file}, .destination = {directory, "b"}}));
  ASSERT_OK(root_.MakeFile("d/new"));
  ASSERT_OK(root_.Unlink("d/a"));
  ASSERT_OK(root_.Call(RenameRequest{.source = {directory, "new"}, .destination = {directory, "b"}}));
  const std::vector<TrashEntry> entries = List(root_, directory);
  ASSERT_EQ(entries.size(), 2);
  EXPECT_ERROR(Restore(root_, entries[1].key), ErrorCode::kAlreadyExists);
  ASSERT_OK(root_.Call(RenameRequest{.source = {directory, "b"}, .destination = {directory, "new"}}));
  for (const TrashEntry& entry : entries) EXPECT_EQ(GetId(Restore(root_, entry.key)), file);
  EXPECT_EQ(root_.Stat("d/a")->link_count, 2);
  EXPECT_EQ(CountChargedFiles(), 5);
}

TEST_F(TrashTest, DirectoryLastsAsLongAsItsEntries) {
  const FileId directory = MakeKeepingDirectory("d", 0750);
  const FileId file = WriteFile(root_, "d/f", 10);
  ASSERT_OK(root_.Call(SetExtendedAttributeRequest{.path = {directory}, .name = "user.a", .value = "b"}));
  ASSERT_OK(root_.Unlink("d/f"));
  ASSERT_OK(root_.Call(RemoveRequest{.path = {.path = "d"}, .is_directory = true}));
  EXPECT_ERROR(root_.Call(MakeNodeRequest{.path = {directory, "g"}}), ErrorCode::kStaleHandle);
  const TrashKey directory_key = List(root_, kRootDirectory).at(0).key;
  EXPECT_ERROR(root_.Call(DiscardTrashRequest{.key = directory_key}), ErrorCode::kNotEmpty);
  const Result<FileAttributes> restored = Restore(root_, directory_key);
  EXPECT_EQ(restored->mode, 0750);
  EXPECT_EQ(root_.Call(GetExtendedAttributeRequest{.path = {.path = "d"}, .name = "user.a"})->value, "b");
  ASSERT_OK(root_.Call(
      RestoreTrashRequest{.key = List(root_, directory).at(0).key, .destination = GetId(restored)}));
  EXPECT_EQ(GetId(root_.Stat("d/f")), file);
  EXPECT_EQ(CountChargedFiles(), 3);
}

TEST_F(TrashTest, RestoreNeedsThePermissionsOfThenAndOfNow) {
  MakeKeepingDirectory("d");
  const FileId home = GetId(alice_.MakeDirectory("d/home", 0700));
  const FileId shared = GetId(alice_.MakeDirectory("d/home/shared", 0777));
  const auto set_mode = [&](FileId id, uint32_t mode) {
    return alice_.Call(SetAttributesRequest{.path = {id}, .mode = mode});
  };
  const auto remove_file = [&](const std::string& name) {
    EXPECT_OK(alice_.MakeFile("d/home/shared/" + name));
    EXPECT_OK(alice_.Unlink("d/home/shared/" + name));
    return alice_.Call(ListTrashRequest{.first = {shared, name}, .is_one_name = true})->entries.at(0).key;
  };
  const TrashKey private_key = remove_file("private");
  ASSERT_OK(set_mode(home, 0755));
  const TrashKey public_key = remove_file("public");
  ASSERT_OK(set_mode(shared, 01777));
  const TrashKey sticky_key = remove_file("sticky");
  EXPECT_ERROR(Restore(bob_, public_key), ErrorCode::kNotPermitted);
  ASSERT_OK(set_mode(shared, 0777));
  EXPECT_EQ(List(bob_, shared).size(), 1);
  EXPECT_ERROR(Restore(bob_, private_key), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(bob_.Call(DiscardTrashRequest{.key = sticky_key}), ErrorCode::kNotPermitted);
  ASSERT_OK(set_mode(home, 0700));
  EXPECT_ERROR(Restore(bob_, public_key), ErrorCode::kPermissionDenied);
  EXPECT_TRUE(bob_.Call(FindTrashDirectoriesRequest{.top = kRootDirectory})->directories.empty());
  ASSERT_OK(set_mode(home, 0755));
  EXPECT_EQ(Restore(bob_, public_key)->uid, 1000);
  EXPECT_OK(Restore(alice_, private_key));
}

TEST_F(TrashTest, RestoreIntoAnotherDirectoryWidensNoAccess) {
  const FileId top = MakeKeepingDirectory("d");
  ASSERT_OK(alice_.MakeDirectory("d/private", 0700));
  const FileId inner = GetId(alice_.MakeDirectory("d/private/inner"));
  ASSERT_OK(alice_.MakeFile("d/private/inner/f"));
  ASSERT_OK(alice_.Unlink("d/private/inner/f"));
  const TrashKey key = List(root_, inner).at(0).key;
  int count = 0;
  const auto restore_below = [&](TestClient& owner, uint32_t outer_mode, uint32_t inner_mode) {
    const std::string path = fmt::format("d/{}", ++count);
    EXPECT_OK(owner.MakeDirectory(path, outer_mode));
    return root_.Call(RestoreTrashRequest{
        .key = key, .destination = GetId(owner.MakeDirectory(path + "/inner", inner_mode))});
  };
  EXPECT_ERROR(root_.Call(RestoreTrashRequest{.key = key, .destination = top}), ErrorCode::kNotPermitted);
  EXPECT_ERROR(restore_below(bob_, 0700, 0700), ErrorCode::kNotPermitted);
  EXPECT_ERROR(restore_below(alice_, 0755, 0755), ErrorCode::kNotPermitted);
  EXPECT_ERROR(restore_below(alice_, 0710, 0755), ErrorCode::kNotPermitted);
  EXPECT_OK(restore_below(alice_, 0700, 0755));
}

TEST_F(TrashTest, RestoredDirectoryGuardsItsRemainingEntries) {
  const FileId top = MakeKeepingDirectory("d");
  const FileId work = GetId(alice_.MakeDirectory("d/work", 0777));
  const FileId inner = GetId(alice_.MakeDirectory("d/work/inner", 0777));
  for (const char* path : {"d/work/f", "d/work/inner/f"}) {
    ASSERT_OK(alice_.MakeFile(path));
    ASSERT_OK(alice_.Unlink(path));
  }
  for (const char* path : {"d/work/inner", "d/work"})
    ASSERT_OK(alice_.Call(RemoveRequest{.path = {.path = path}, .is_directory = true}));
  const std::array keys{List(bob_, work).at(0).key, List(bob_, inner).at(0).key};
  ASSERT_OK(Restore(alice_, List(alice_, top).back().key));
  ASSERT_OK(alice_.Call(RemoveRequest{.path = {.path = "d/work"}, .is_directory = true}));
  const FileId copy = GetId(Restore(alice_, List(alice_, top).back().key));
  ASSERT_OK(alice_.Call(SetAttributesRequest{.path = {copy}, .mode = 0700}));
  for (const TrashKey& key : keys) {
    EXPECT_TRUE(List(bob_, key.directory).empty());
    EXPECT_ERROR(bob_.Call(DiscardTrashRequest{.key = key}), ErrorCode::kPermissionDenied);
  }
  EXPECT_OK(alice_.Call(RestoreTrashRequest{.key = keys[0], .destination = copy}));
}

TEST_F(TrashTest, QuotaIgnoresTrashButLimitsARestore) {
  const FileId directory = MakeKeepingDirectory("d");
  ASSERT_OK(root_.Call(SetQuotaRequest{.id = {QuotaKind::kUser, 1000}, .file_limit = 1}));
  ASSERT_OK(alice_.MakeFile("d/first"));
  ASSERT_OK(alice_.Unlink("d/first"));
  ASSERT_OK(alice_.MakeFile("d/second"));
  EXPECT_ERROR(Restore(alice_, List(alice_, directory).at(0).key), ErrorCode::kQuotaExceeded);
  ASSERT_OK(alice_.Unlink("d/second"));
  EXPECT_OK(Restore(alice_, List(alice_, directory).at(0).key));
}

TEST_F(TrashTest, OnlyTheOwnerSetsAPolicyAndOnlyRootALongOne) {
  const FileId directory = GetId(alice_.MakeDirectory("d"));
  const auto set_retention = [&](TestClient& client, Duration retention) {
    return client.Call(SetTrashPolicyRequest{.path = {directory}, .policy = {retention}});
  };
  EXPECT_ERROR(set_retention(bob_, 1h), ErrorCode::kNotPermitted);
  EXPECT_ERROR(set_retention(alice_, 31 * 24h), ErrorCode::kNotPermitted);
  EXPECT_ERROR(set_retention(root_, -1s), ErrorCode::kInvalidArgument);
  ASSERT_OK(set_retention(root_, 31 * 24h));
  ASSERT_OK(alice_.MakeDirectory("d/inner"));
  const Result<TrashPolicy> policy = alice_.Call(GetTrashPolicyRequest{.path = {.path = "d/inner"}});
  EXPECT_EQ(policy->retention, 31 * 24h);
  EXPECT_EQ(policy->min_age, kDefaultTrashMinAge);
}

TEST_F(TrashTest, SilentServersAreNoLackOfSpace) {
  const FileId directory = MakeKeepingDirectory("d");
  WriteFile(root_, "d/f", 10);
  ASSERT_OK(root_.Unlink("d/f"));
  cluster_.storage->silent_server_count = TestCluster::kDiskCount;
  cluster_.Kill(cluster_.WaitForLeader());
  cluster_.executor.RunFor(30s);
  EXPECT_EQ(List(root_, directory).size(), 1);
}

}  // namespace
}  // namespace fairfs
