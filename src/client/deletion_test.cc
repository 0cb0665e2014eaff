// After a restore without digests, only a tombstone shows that a deletion has reached some of a file's disks.
#include "client/test_fixture.h"

namespace fairfs {
namespace {

class DeletionTest : public ClientTest {
 protected:
  DeletionTest() { disk_sizes.assign(kServerCount, 64 * kMiB); }

  // Writes one segment of "file" to servers 0 and 1, and another to servers 2 and 3.
  void SetUp() override {
    ClientTest::SetUp();
    SetServers("", {ServerId{0}, ServerId{1}});
    other_file = Open(first, "other");
    ForceCheckpoints();
    const auto file = Open(second);
    file_id = FileId{file->GetAttributes().inode};
    ASSERT_OK(Write(*file, 0, "data"));
    SetServers("file", {ServerId{2}, ServerId{3}});
    ASSERT_OK(Write(*file, 2 * kMiB, "data"));
    ASSERT_OK(Close(*file));
    ASSERT_OK(Call(second, CloseSessionRequest()));
  }

  void SetServers(const std::string& path, const std::vector<ServerId>& ids) {
    ASSERT_OK(Call(first, SetLayoutPolicyRequest{.path = {.path = path}, .policy = {.servers = ids}}));
  }

  // On servers 0 and 1. Needs no leader.
  void ForceCheckpoints() {
    const std::string data = GenerateBytes(kMiB);
    for (int count = 0; count < 64; ++count) ASSERT_OK(Write(*other_file, 0, data));
  }

  void RemoveFileWithTwoServersIsolated() {
    isolated_hosts = {"storage2", "storage3"};
    ASSERT_OK(Call(first, RemoveRequest{.path = {.path = "file"}}));
    ASSERT_TRUE(executor.RunUntil([this] { return HasTombstone(); }, 10s));
  }

  bool HasTombstone() {
    return servers[0].shard.disks().front()->engine()->GetStore().IsFileDeleted(file_id);
  }

  std::shared_ptr<FileHandle> other_file;
  FileId file_id;
};

TEST_F(DeletionTest, TombstoneStaysWithoutALeader) {
  RemoveFileWithTwoServersIsolated();
  isolated_hosts = {"metadata"};
  executor.RunFor(61min);
  ForceCheckpoints();
  EXPECT_TRUE(HasTombstone());
}

TEST_F(DeletionTest, TombstoneStaysUntilItsDeletionIsComplete) {
  RemoveFileWithTwoServersIsolated();
  executor.RunFor(61min);
  ForceCheckpoints();
  EXPECT_TRUE(HasTombstone());

  isolated_hosts.clear();
  executor.RunFor(61min);
  ForceCheckpoints();
  EXPECT_FALSE(HasTombstone());
}

}  // namespace
}  // namespace fairfs
