// Reads of an open file that has migrated since its layouts were cached, while there is no metadata leader.
#include <gtest/gtest-spi.h>

#include "protocol/base_lookup_messages.h"
#include "protocol/eviction_messages.h"
#include "simulation/migrated_file_fixture.h"

namespace fairfs {
namespace {

constexpr Duration kExpiryInterval = 2s;
constexpr Duration kReadTimeout = 8s;

class LayoutRecoveryTest : public MigratedFileFixture {
 protected:
  // The second segment has many stripe units, on several groups.
  void StartWithFile() {
    StartCluster();
    const File file = Open(AddUser());
    ASSERT_OK(Write(file, kMiB, data_.substr(kMiB, kMinStripeUnit)));
    ASSERT_OK(Write(file, 0, data_));
    Close(file);
  }

  File OpenReader() {
    File reader = Open(AddUser(), /*is_writable=*/false);
    ExpectContents(reader, data_);
    return reader;
  }

  void Overwrite(uint64_t offset, uint64_t length, uint64_t seed) {
    const File file = Open(AddUser());
    data_.replace(offset, length, MakeData(length, seed));
    ASSERT_OK(Write(file, offset, data_.substr(offset, length)));
    Close(file);
  }

  void KillMetadataServers() {
    for (MetadataHost& host : cluster_->metadata_hosts()) host.Kill();
  }

  void ExpectData(const File& reader) {
    const Result<std::string> bytes = Read(reader, 0, data_.size(), kReadTimeout);
    ASSERT_OK(bytes);
    EXPECT_TRUE(*bytes == data_);
  }

  std::string data_ = MakeData(2 * kMiB + 1234, 1);
};

TEST_F(LayoutRecoveryTest, ReadsMigratedDataAndLaterWritesWithOneRecovery) {
  StartWithFile();
  const File reader = OpenReader();
  Migrate();
  Overwrite(kMiB + 100, 100, /*seed=*/2);
  RunFor(1s);
  KillMetadataServers();
  ExpectData(reader);
  dropped_type_ = ListEvictionsRequest::kType;
  ExpectData(reader);
}

TEST_F(LayoutRecoveryTest, ReadsTheSuccessorOfACachedBase) {
  StartWithFile();
  Migrate();
  const File reader = OpenReader();
  for (const uint64_t seed : {2, 3}) {
    Overwrite(0, data_.size(), seed);
    Migrate();
  }
  RunFor(1s);
  KillMetadataServers();
  ExpectData(reader);
}

TEST_F(LayoutRecoveryTest, ReadsAfterTheEvictionRecordsHaveExpired) {
  expiry_interval_ = kExpiryInterval;
  StartWithFile();
  const File reader = OpenReader();
  Migrate();
  RunFor(3 * kExpiryInterval);
  KillMetadataServers();
  ExpectData(reader);
}

// Most groups then have neither the data nor a record, as in a hole.
TEST_F(LayoutRecoveryTest, IncompleteRecoveryAfterAnExpiryReturnsNoHole) {
  expiry_interval_ = kExpiryInterval;
  StartWithFile();
  const File reader = OpenReader();
  Migrate();
  RunFor(3 * kExpiryInterval);
  KillMetadataServers();
  for (const MessageType type : {ListEvictionsRequest::kType, DescribeBaseRequest::kType}) {
    dropped_type_ = type;
    for (uint64_t offset = kMiB; offset < kMiB + 4 * kMinStripeUnit; offset += kMinStripeUnit)
      EXPECT_ERROR(Read(reader, offset, 100, kReadTimeout), ErrorCode::kDeadlineExceeded);
    RunFor(5s);
  }
  dropped_type_.reset();
  ExpectData(reader);
}

TEST_F(LayoutRecoveryTest, TruncatedBytesOfABaseDoNotReturn) {
  StartWithFile();
  const File reader = OpenReader();
  Migrate();
  const File writer = Open(AddUser());
  Truncate(writer, kMiB + 10);
  Truncate(writer, data_.size());
  Close(writer);
  KillMetadataServers();
  EXPECT_ERROR(Read(reader, kMiB, 100, kReadTimeout), ErrorCode::kDeadlineExceeded);
  for (MetadataHost& host : cluster_->metadata_hosts()) host.Start();
  EXPECT_EQ(Read(reader, kMiB, 100).value(), data_.substr(kMiB, 10) + std::string(90, '\0'));
}

TEST_F(LayoutRecoveryTest, KnownIssueReadAfterATruncationWaitsForALeader) {
  StartWithFile();
  const File reader = OpenReader();
  Migrate();
  const File writer = Open(AddUser());
  Truncate(writer, kMiB + 1000);
  Close(writer);
  KillMetadataServers();
  const bool is_read = Read(reader, kMiB, 100, kReadTimeout).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_read), "is_read");
}

TEST_F(LayoutRecoveryTest, ClientThatIsCutOffFollowsEachMigration) {
  StartWithFile();
  const File reader = OpenReader();
  cluster_->network().AddDeliveryFilter([](const Envelope& envelope, Delivery& delivery) {
    delivery.is_dropped |= envelope.source == "user1" && envelope.destination.starts_with("metadata");
  });
  for (const uint64_t seed : {2, 3, 4}) {
    Overwrite(0, data_.size(), seed);
    Migrate();
    RunFor(1s);
    ExpectData(reader);
  }
}

// The chunks of the replaced base are the only way to read the range until a group names its successor.
TEST_F(LayoutRecoveryTest, LeaderFailsBetweenACommitAndItsEvictions) {
  StartWithFile();
  Migrate();
  const File reader = OpenReader();
  Overwrite(0, kMiB / 2, /*seed=*/2);
  dropped_type_ = EvictExtentsRequest::kType;
  const Capability capability = ListSegments("file").value().capability;
  ASSERT_OK(cluster_->CallServer(cluster_->storage_hosts()[0].GetAddress(),
                                 MigrateSegmentRequest{{capability.file, 0}, 1, capability}));
  RunFor(5s);
  KillMetadataServers();
  ExpectData(reader);
}

}  // namespace
}  // namespace fairfs
