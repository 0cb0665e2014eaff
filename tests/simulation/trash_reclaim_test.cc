// The space of removed files, on disks with the production store.
#include "protocol/trash_messages.h"
#include "simulation/migrated_file_fixture.h"
#include "simulation/migration_checks.h"

namespace fairfs {
namespace {

class TrashReclaimScenario : public MigratedFileFixture {
 protected:
  template <typename Request>
  Result<typename Request::Reply> Call(const Request& request) {
    return Wait<typename Request::Reply>(
        [&](auto done) { users_.front().core.CallMetadata(request, {}, std::move(done)); });
  }

  void RemoveFile(const std::string& path) { ASSERT_OK(Call(RemoveRequest{.path = {.path = path}})); }

  std::set<std::string> ListTrash() {
    const ListTrashReply reply = Call(ListTrashRequest{.first = {kRootDirectory}}).value();
    std::set<std::string> names;
    for (const TrashEntry& entry : reply.entries) names.insert(entry.key.name);
    return names;
  }
};

TEST_F(TrashReclaimScenario, FullLayoutDeletesExactlyTheMigratedTrashOnItsDisks) {
  for (uint64_t seed = 1; seed <= 2; ++seed) {
    SCOPED_TRACE(seed);
    StartCluster(seed, ErasureCode{1, 1});
    AddUser();
    ASSERT_OK(Call(SetTrashPolicyRequest{.path = {kRootDirectory}, .policy = {1h, 0s}}));
    std::map<FileId, std::string> names;
    for (int index = 0; index < 12; ++index) {
      const std::string name = fmt::format("old{}", index);
      PutFile(MakeData(256 * kKiB, index), name);
      Migrate(name);
      names[ListSegments(name)->capability.file] = name;
      RemoveFile(name);
    }
    const ClusterMap map = cluster_->GetStatus()->map;
    std::set<std::string> expected = ListTrash();
    const auto chunks = ListStoredChunks(*cluster_).value();
    for (const auto& [location, chunk] : chunks) {
      if (map.disks[location.second.value].server.value < 2) expected.erase(names.at(chunk.file));
    }
    ASSERT_THAT(expected.size(), testing::AllOf(testing::Gt(0), testing::Lt(names.size())));

    ASSERT_OK(Call(SetLayoutPolicyRequest{.path = {kRootDirectory}, .policy = {.servers = {{0}, {1}}}}));
    const File file = Open(users_.front());
    const std::string data = MakeData(kMiB, seed);
    Result<void> written;
    for (uint64_t offset = 0; written; offset += kMiB) written = Write(file, offset, data, 100s);
    EXPECT_ERROR(written, ErrorCode::kNoSpace);
    EXPECT_EQ(ListTrash(), expected);
  }
}

TEST_F(TrashReclaimScenario, GroupThatIsDownKeepsNoChunkOfADeletedFile) {
  StartCluster();
  PutFile(MakeData(kMiB, 1));
  Migrate();
  const ClusterMap map = cluster_->GetStatus()->map;
  for (const GroupMember& member : map.groups.front().members)
    cluster_->storage_hosts()[map.disks[member.disk.value].server.value].Kill();
  RunFor(5s);
  RemoveFile("file");
  RunFor(5s);
  EXPECT_THAT(ListStoredChunks(*cluster_).value(), testing::IsEmpty());
  EXPECT_EQ(cluster_->GetStatus()->pending_deletion_count, 1);
  for (StorageHost& host : cluster_->storage_hosts()) host.Start();
  ASSERT_OK(cluster_->WaitUntilSettled());
  RunFor(5s);
  EXPECT_EQ(cluster_->GetStatus()->pending_deletion_count, 0);
}

}  // namespace
}  // namespace fairfs
