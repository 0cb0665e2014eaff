// Records, snapshots and log entries that a later release has written.
#include <gmock/gmock.h>

#include "metadata/log_format.h"
#include "metadata/schema.h"
#include "metadata/snapshot_transfer.h"
#include "metadata/test_cluster.h"

namespace fairfs {
namespace {

using testing::EndsWith;

constexpr std::string_view kUnknownFields = "\xff\xff\xff\xff\xff";
constexpr std::string_view kUnknownTableKey = "~key";

class LaterReleaseTest : public testing::Test {
 protected:
  void SetUp() override {
    file = FileId{client.MakeFile("f").value().inode};
    cluster.executor.RunFor(10s);  // Flushes the stores.
  }

  void RestartWithUnknownFieldsAndTable() {
    for (size_t index = 0; index < 3; ++index) {
      cluster.Kill(index);
      for (auto& [key, value] : cluster.images[index]) value += kUnknownFields;
      cluster.images[index].emplace(kUnknownTableKey, "value");
    }
    for (size_t index = 0; index < 3; ++index) cluster.Start(index);
  }

  void ExpectUnknownDataInEveryStore() {
    cluster.executor.RunFor(20s);
    for (const MemoryStoreImage& image : cluster.images) {
      EXPECT_THAT(image.at(MakeKey(Table::kInode, file)), EndsWith(std::string(kUnknownFields)));
      EXPECT_EQ(image.at(std::string(kUnknownTableKey)), "value");
    }
  }

  TestCluster cluster;
  TestClient client{cluster};
  FileId file;
};

TEST_F(LaterReleaseTest, UpdateOfALeasedInodeKeepsItsUnknownFields) {
  RestartWithUnknownFieldsAndTable();
  const LeaseEpoch epoch = client.Call(PollLeasesRequest{.incarnation = 1, .is_caching = true}).value().epoch;
  const LookUpReply leased =
      client.Call(LookUpRequest{.epoch = epoch, .base = kRootDirectory, .name = "f"}).value();
  ASSERT_THAT(leased.leases.files, testing::Contains(testing::Field(&InodeLease::file, file)));
  EXPECT_EQ(client.Call(SetAttributesRequest{.path = {.path = "f"}, .mode = 0600}).value().mode, 0600);
  ExpectUnknownDataInEveryStore();
}

TEST_F(LaterReleaseTest, SnapshotKeepsUnknownFieldsAndTables) {
  RestartWithUnknownFieldsAndTable();
  cluster.Kill(0);
  cluster.images[0].clear();
  cluster.Start(0);
  ExpectUnknownDataInEveryStore();
}

TEST_F(LaterReleaseTest, RestartOfTheLogKeepsUnknownFields) {
  RestartWithUnknownFieldsAndTable();
  cluster.log_state = {};
  cluster.executor.RunFor(10s);
  for (const Address& address : cluster.addresses)
    ASSERT_OK(client.CallServer(address, AcceptMetadataLossRequest{.restart_index = uint64_t{1} << 32}));
  EXPECT_OK(client.Stat("f"));
  ExpectUnknownDataInEveryStore();
}

TEST_F(LaterReleaseTest, UnknownKindOfLogEntryStopsTheServerBeforeItIsApplied) {
  for (size_t index = 0; index < 3; ++index) cluster.Kill(index);
  MemoryLogState& log = cluster.log_state;
  std::string entry = "?";
  AppendChange(kUnknownTableKey, "value", entry);
  log.entries.push_back({entry, log.head.term, log.head.term});
  const uint64_t unknown_index = ++log.head.index;
  cluster.Start(0);
  cluster.executor.RunFor(10s);
  const Error failure = cluster.servers[0]->failure.value_or(Error());
  EXPECT_EQ(failure.code, ErrorCode::kUnsupported);
  EXPECT_THAT(failure.message, testing::HasSubstr("later release"));
  EXPECT_EQ(log.head.index, unknown_index);
  EXPECT_LT(DecodeAppliedPosition(cluster.images[0].at("!")).value().index, unknown_index);
  EXPECT_FALSE(cluster.images[0].contains(std::string(kUnknownTableKey)));
}

TEST_F(LaterReleaseTest, StoreOfALaterFormatIsRefusedUnchanged) {
  cluster.Kill(0);
  cluster.images[0].at("!") = Encode(AppliedPosition{.format_version = kMetadataFormatVersion + 1});
  const MemoryStoreImage image = cluster.images[0];
  PausableExecutor executor(cluster.executor);
  EXPECT_ERROR(TestCluster::Server(cluster, executor, 0).service.Start(), ErrorCode::kUnsupported);
  EXPECT_TRUE(cluster.images[0] == image);
}

TEST(StoredEntryTest, UnknownFieldsAreSkipped) {
  const std::string value = CompressEntry("entry", /*term=*/2, /*previous_term=*/1).append(kUnknownFields);
  const Result<LogEntry> entry = DecompressEntry("key", value);
  ASSERT_OK(entry);
  EXPECT_EQ(entry->bytes, "entry");
  EXPECT_EQ(entry->previous_term, 1);
}

}  // namespace
}  // namespace fairfs
