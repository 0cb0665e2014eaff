#include "metadata/issued_numbers.h"
#include "metadata/schema.h"
#include "metadata/test_cluster.h"

namespace fairfs {
namespace {

class RestoreAuditorTest : public testing::Test {
 protected:
  void SetUp() override {
    const OpenReply open = client.OpenForWriting("f").value();
    ASSERT_OK(client.Allocate(open, 0, 1));
    key = MakeKey(Table::kInode, open.file.capability.file);
    cluster.executor.RunFor(6s);  // Flushes the store.
    open_inode = Decode<Inode>(cluster.images[0].at(key)).value();
    ASSERT_OK(client.Close(open, {.generation = open.file.generation, .data_end = 100}));
    cluster.executor.RunFor(20s);
    inode = Decode<Inode>(cluster.images[0].at(key)).value();
    ASSERT_EQ(inode.attributes.size, 100);
  }

  // Replaces the file's record with `inode`, as a restore does.
  void RestoreInode() {
    cluster.Kill(0);
    const WallTime now = std::chrono::sys_days(std::chrono::year(2026) / 1 / 1);
    cluster.images[0][key] = SkipIssuedNumbers(key, Encode(inode), now).value();
    cluster.Start(0);
    cluster.executor.RunFor(20s);
  }

  Result<size_t> CountLostRanges() {
    const Result<OpenReply> open = client.CallServer(cluster.addresses[cluster.WaitForLeader()],
                                                     client.Prepare(OpenRequest{.path = {.path = "f"}}));
    if (!open) return ForwardError(open);
    return open->file.lost_ranges.size();
  }

  TestCluster cluster{/*server_count=*/1};
  TestClient client{cluster};
  std::string key;
  Inode open_inode;  // Before the write report.
  Inode inode;
};

TEST_F(RestoreAuditorTest, AuditWaitsForTheStorageServer) {
  RestoreInode();
  EXPECT_FALSE(CountLostRanges().has_value());
  cluster.storage->data_end_reply = {.generation = inode.GetNextGeneration()};
  EXPECT_EQ(CountLostRanges().value(), 1);
}

TEST_F(RestoreAuditorTest, ModificationAgeMatchesOnlyAfterTheAudit) {
  const auto count_matches = [this] {
    const PreviewScanRequest request{.parameters = {.top = kRootDirectory,
                                                    .ranges = {{kRootDirectory}},
                                                    .filter = {.min_modification_age = 5s}}};
    return client.Call(request).value().ranges.at(0).matches.size();
  };
  RestoreInode();
  EXPECT_EQ(count_matches(), 0);
  cluster.storage->data_end_reply = DataEndReply();
  ASSERT_OK(CountLostRanges());
  cluster.executor.RunFor(6s);
  EXPECT_EQ(count_matches(), 1);
}

// The restored truncation keeps its generation, so it does not remove what was written after the backup.
TEST_F(RestoreAuditorTest, TruncationDoesNotShareARestoredOne) {
  const auto send_truncation = [this](const TruncateRequest& request) {
    return client.CallServer(cluster.addresses[cluster.WaitForLeader()], request);
  };
  cluster.storage->is_refusing = true;
  ASSERT_FALSE(send_truncation(client.Prepare(TruncateRequest{.path = {.path = "f"}})).has_value());
  cluster.executor.RunFor(20s);
  inode = Decode<Inode>(cluster.images[0].at(key)).value();
  ASSERT_TRUE(inode.is_truncating);
  RestoreInode();

  const TruncateRequest request = client.Prepare(TruncateRequest{.path = {.path = "f"}});
  ASSERT_FALSE(send_truncation(request).has_value());
  cluster.storage->is_refusing = false;
  ASSERT_OK(send_truncation(request));
  ASSERT_FALSE(cluster.storage->truncations.empty());
  EXPECT_GT(cluster.storage->truncations.back().second.generation, inode.generation);
}

TEST_F(RestoreAuditorTest, AuditKeepsAnExplicitModificationTime) {
  RestoreInode();
  const WallTime time(1000s);
  const SetAttributesRequest request = client.Prepare(
      SetAttributesRequest{.path = {.path = "f"}, .modification_time = TimeUpdate{.time = time}});
  std::ignore = client.CallServer(cluster.addresses[cluster.WaitForLeader()], request);
  cluster.storage->data_end_reply = {.data_end = 200};
  ASSERT_OK(client.CallServer(cluster.addresses[cluster.WaitForLeader()], request));
  ASSERT_OK(CountLostRanges());
  EXPECT_EQ(client.Call(StatRequest{.path = {.path = "f"}}).value().modification_time, time);
}

// Stored metadata can have a stale Inode::is_unwritten.
TEST_F(RestoreAuditorTest, BackupDigestOverridesIsUnwritten) {
  inode.is_unwritten = true;
  inode.backup_digest = 7;
  cluster.storage->data_end_reply = {.is_absent = true};
  RestoreInode();
  EXPECT_EQ(CountLostRanges().value(), 1);
}

TEST_F(RestoreAuditorTest, TombstoneOverridesIsUnwrittenWithoutABackupDigest) {
  inode.is_unwritten = true;
  cluster.storage->data_end_reply = {.is_absent = true, .undeletion_stamp = 1};
  RestoreInode();
  EXPECT_EQ(CountLostRanges().value(), 1);
}

TEST_F(RestoreAuditorTest, StaleIsUnwrittenHidesNoDeletionWithoutDigestAndTombstone) {
  ASSERT_TRUE(open_inode.is_unwritten);
  inode.is_unwritten = true;
  inode.unwritten_checksum = open_inode.ComputeUnwrittenChecksum();
  cluster.storage->data_end_reply = {.is_absent = true};
  RestoreInode();
  EXPECT_EQ(CountLostRanges().value(), 1);
}

TEST_F(RestoreAuditorTest, UnwrittenFileHasNoLostRangeWithoutABackupDigest) {
  ASSERT_OK(client.Call(TruncateRequest{.path = {.path = "f"}, .size = 0}));
  ASSERT_OK(client.Call(TruncateRequest{.path = {.path = "f"}, .size = 100}));
  cluster.executor.RunFor(20s);
  inode = Decode<Inode>(cluster.images[0].at(key)).value();
  cluster.storage->data_end_reply = {.is_absent = true};
  RestoreInode();
  EXPECT_EQ(CountLostRanges().value(), 0);
}

TEST_F(RestoreAuditorTest, LookUpAndListingShowNoSetIdBitsBeforeTheAudit) {
  inode.attributes.mode = 04775;
  RestoreInode();
  const Address& leader = cluster.addresses[cluster.WaitForLeader()];
  const LookUpRequest look_up{.base = inode.parent, .name = "f"};
  const ListRequest list{.path = {inode.parent}, .max_entry_count = 10};
  EXPECT_FALSE(client.CallServer(leader, client.Prepare(look_up)).has_value());
  EXPECT_FALSE(client.CallServer(leader, client.Prepare(list)).has_value());
  cluster.storage->data_end_reply = {.data_end = 200};
  EXPECT_EQ(client.Call(look_up).value().entry.value().mode, 0775);
  EXPECT_EQ(client.Call(list).value().entries.at(0).attributes.mode, 0775);
}

struct SetIdCase {
  uint32_t mode = 0;
  std::optional<uint64_t> backup_digest;  // The object's digest is 7.
  uint64_t data_end = 0;                  // The size in the backup is 100.
  uint32_t expected_mode = 0;
};

void PrintTo(const SetIdCase& test_case, std::ostream* stream) {
  *stream << fmt::format("mode_{:o}_digest_{}_end_{}", test_case.mode, test_case.backup_digest.value_or(0),
                         test_case.data_end);
}

class SetIdAuditTest : public RestoreAuditorTest, public testing::WithParamInterface<SetIdCase> {};

TEST_P(SetIdAuditTest, ChangedFileLosesItsSetIdBits) {
  inode.attributes.mode = GetParam().mode;
  inode.backup_digest = GetParam().backup_digest;
  RestoreInode();
  DataEndReply& reply = cluster.storage->data_end_reply.emplace();
  reply.data_end = GetParam().data_end;
  reply.digest = 7;
  EXPECT_EQ(client.Call(StatRequest{.path = {.path = "f"}}).value().mode, GetParam().expected_mode);
}

INSTANTIATE_TEST_SUITE_P(RestoreAuditorTest, SetIdAuditTest,
                         testing::Values(SetIdCase{06775, 7, 100, 06775}, SetIdCase{06755, 8, 100, 0755},
                                         SetIdCase{02664, 8, 100, 02664},
                                         SetIdCase{06755, std::nullopt, 100, 06755},
                                         SetIdCase{06755, std::nullopt, 200, 0755},
                                         SetIdCase{06775, std::nullopt, 100, 0775}));

}  // namespace
}  // namespace fairfs
