#include "metadata/issued_numbers.h"

#include "metadata/schema.h"
#include "metadata/test_cluster.h"

namespace fairfs {
namespace {

class IssuedNumbersTest : public testing::Test {
 protected:
  // Returns the log and every store to an earlier state, so that no server can detect the rollback.
  void RollBack(const MemoryLogState& log_state, const std::vector<MemoryStoreImage>& images) {
    for (size_t index = 0; index < 3; ++index) cluster.Kill(index);
    cluster.log_state = log_state;
    for (size_t index = 0; index < 3; ++index) cluster.images[index] = images[index];
    for (size_t index = 0; index < 3; ++index) cluster.Start(index);
  }

  TestCluster cluster;
  TestClient client{cluster};
};

TEST_F(IssuedNumbersTest, FileIdIsNotReusedAfterAnUndetectedRollback) {
  ASSERT_OK(client.MakeFile("kept"));
  const MemoryLogState log_state = cluster.log_state;
  const std::vector<MemoryStoreImage> images = cluster.images;
  const uint64_t lost_inode = client.MakeFile("lost").value().inode;
  RollBack(log_state, images);
  EXPECT_GT(client.MakeFile("new").value().inode, lost_inode);
}

TEST_F(IssuedNumbersTest, NewFileSystemNeitherReusesNorDeletesTheFilesOfAnEarlierOne) {
  const FileId old_file{client.MakeFile("old").value().inode};
  RollBack({}, std::vector<MemoryStoreImage>(3));
  const FileId new_file{client.MakeFile("new").value().inode};
  EXPECT_GT(new_file, old_file);
  ASSERT_OK(client.Unlink("new"));
  const FindDeletedFilesRequest request{.files = {old_file, new_file}};
  EXPECT_EQ(client.CallServer(cluster.addresses[cluster.WaitForLeader()], request).value().files,
            std::vector{new_file});
}

TEST_F(IssuedNumbersTest, MetadataFromBeforeARestoreServesNothing) {
  ASSERT_OK(client.MakeFile("old"));
  const Address leader = cluster.addresses[cluster.WaitForLeader()];
  const FileSystemIdentity restored{cluster.storage->map.GetIdentity().id, /*restore_stamp=*/5};
  EXPECT_FALSE(client.CallServer(leader, FindDeletedFilesRequest{.file_system = restored}));
  EXPECT_FALSE(client.CallServer(leader, HeartbeatRequest{.disks = {{.file_system = restored}}}));
  EXPECT_ERROR(client.CallServer(leader, client.Prepare(StatRequest())), ErrorCode::kUnavailable);
  EXPECT_TRUE(client.CallServer(leader, GetConsensusStatusRequest()).value().is_superseded);
}

TEST(SkipIssuedNumbersTest, FileWithDataCountsAsChanged) {
  const WallTime now = std::chrono::sys_days(std::chrono::year(2026) / 1 / 1);
  const std::string record = Encode(Inode{.first_segment = FirstSegmentLayout()});
  const auto inode = Decode<Inode>(SkipIssuedNumbers(MakeKey(Table::kInode, FileId{2}), record, now).value());
  EXPECT_EQ(inode.value().attributes.change_time, now);
}

TEST(SkipIssuedNumbersTest, SessionExpires) {
  const WallTime now = std::chrono::sys_days(std::chrono::year(2026) / 1 / 1);
  const std::string key = MakeKey(Table::kSession, ClientId{2});
  const auto session = Decode<SessionRecord>(SkipIssuedNumbers(key, Encode(SessionRecord()), now).value());
  EXPECT_EQ(session.value().state, SessionState::kExpiring);
  EXPECT_NE(session.value().expiry_count, 0);
}

TEST(SkipIssuedNumbersTest, PendingTruncationKeepsItsGeneration) {
  const std::string record = Encode(TruncationRecord{.size = 0, .generation = 7});
  const WallTime now = std::chrono::sys_days(std::chrono::year(2026) / 1 / 1);
  EXPECT_EQ(SkipIssuedNumbers(MakeKey(Table::kTruncation, FileId{2}), record, now).value(), record);
}

}  // namespace
}  // namespace fairfs
