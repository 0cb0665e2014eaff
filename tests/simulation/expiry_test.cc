// The expiry of eviction records, and each request that such a record had fenced. See journal/expiry.md.
#include <gtest/gtest-spi.h>

#include "protocol/eviction_messages.h"
#include "replication/peer_messages.h"
#include "simulation/migrated_file_fixture.h"

namespace fairfs {
namespace {

constexpr Duration kExpiryInterval = 2s;
constexpr size_t kSegmentCount = 2;
constexpr uint64_t kUnitCount = 12;  // Of the second segment, which is on 6 groups.

class ExpiryTest : public MigratedFileFixture {
 protected:
  void SetUp() override {
    expiry_interval_ = kExpiryInterval;
    StartCluster();
    // The first write chooses the stripe unit.
    const File file = Open(AddUser());
    ASSERT_OK(Write(file, kMiB, data_.substr(kMiB, kMinStripeUnit)));
    ASSERT_OK(Write(file, 0, data_));
    Close(file);
    ASSERT_GE(CountObjects(), 2 * (kSegmentCount + 2));
  }

  // Of all members.
  size_t CountObjects() {
    const ClusterMap map = cluster_->WaitUntilSettled().value().map;
    size_t object_count = 0;
    for (const GroupInfo& group : map.groups) {
      for (const GroupMember& member : group.members)
        object_count += cluster_->ListObjects(map, group, member.disk).value().size();
    }
    return object_count;
  }

  void MigrateAndExpire() {
    Migrate();
    RunFor(3 * kExpiryInterval);
    ASSERT_EQ(CountObjects(), 2 * kSegmentCount);
  }

  // Writes 100 bytes to each stripe unit of the second segment.
  void OverwriteUnits(const File& file, uint64_t seed) {
    for (uint64_t offset = kMiB; offset < data_.size(); offset += kMinStripeUnit) {
      ASSERT_OK(Write(file, offset, MakeData(100, seed)));
      data_.replace(offset, 100, MakeData(100, seed));
    }
  }

  void WipeMembers(const ClusterMap& map, const GroupInfo& group) {
    for (const GroupMember& member : group.members) {
      const DiskInfo& disk = map.disks[member.disk.value];
      cluster_->storage_hosts()[disk.server.value].Kill();
      cluster_->storage_hosts()[disk.server.value].disks()[disk.slot].Wipe();
    }
  }

  void WipeGroupsWithObjects() {
    const ClusterMap map = cluster_->GetStatus().value().map;
    std::vector<GroupInfo> groups = map.groups;
    std::erase_if(groups, [&](const GroupInfo& group) {
      return cluster_->ListObjects(map, group, group.members.front().disk).value().empty();
    });
    for (const GroupInfo& group : groups) WipeMembers(map, group);
  }

  // Its object records have only the fields of release 0.4.0.
  MemoryStoreImage BackUpInFormat5() {
    MemoryStoreImage backup = BackUpWithDigests();
    for (auto& [key, value] : backup) {
      if (GetTable(key) != Table::kBackupObject) continue;
      const BackupObjectRecord record = Decode<BackupObjectRecord>(value).value();
      value = Encode(BackupObjectRecord{record.data_end, record.digest});
    }
    return backup;
  }

  WallTime GetModificationTime() {
    const File file = Open(AddUser(), /*is_writable=*/false);
    return Wait<FileAttributes>([&](auto done) { file->Stat({}, std::move(done)); })
        .value()
        .modification_time;
  }

  void RestoreAndExpectContents(const MemoryStoreImage& backup) {
    users_.clear();
    ASSERT_OK(cluster_->RestoreMetadata(backup));
    ASSERT_OK(cluster_->WaitUntilSettled());
    const File file = Open(AddUser(), /*is_writable=*/false);
    ExpectContents(file, data_);
    RunFor(3min);  // Unadopted chunks are collected.
    ExpectContents(file, data_);
  }

  std::string data_ = MakeData(kMiB + kUnitCount * kMinStripeUnit, 1);
};

TEST_F(ExpiryTest, OneObjectRemainsForEachBaseAndTheFloorStopsRising) {
  MigrateAndExpire();
  ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
  const ClusterMap map = cluster_->GetStatus().value().map;
  RunFor(5 * kExpiryInterval);
  const ClusterMap later_map = cluster_->GetStatus().value().map;
  for (const GroupInfo& group : map.groups) EXPECT_EQ(later_map.FindGroup(group.id)->epoch, group.epoch);

  for (StorageHost& host : cluster_->storage_hosts()) host.CutPower();
  for (StorageHost& host : cluster_->storage_hosts()) host.Start();
  EXPECT_EQ(CountObjects(), 2 * kSegmentCount);
}

TEST_F(ExpiryTest, OldLayoutReadsNoHoleFromAnAbsentOrRecreatedObject) {
  const File first_reader = Open(AddUser(), /*is_writable=*/false);
  const File second_reader = Open(AddUser(), /*is_writable=*/false);
  const File writer = Open(AddUser());
  for (const File& reader : {first_reader, second_reader}) ExpectContents(reader, data_);
  MigrateAndExpire();
  // The object that keeps its record, and would refuse the layout, has the last unit.
  EXPECT_TRUE(Read(first_reader, kMiB, 1000).value() == data_.substr(kMiB, 1000));
  OverwriteUnits(writer, 2);
  EXPECT_TRUE(Read(second_reader, kMiB, 1000).value() == data_.substr(kMiB, 1000));
  ExpectContents(second_reader, data_);
}

TEST_F(ExpiryTest, OldLayoutDoesNotWriteIntoARetiredRange) {
  const File writer = Open(AddUser());
  OverwriteUnits(writer, 2);
  MigrateAndExpire();
  const std::string data = "new";
  const WriteExtent extent{kMiB, data};
  EXPECT_ERROR(Wait<void>([&](auto done) {
                 writer->WriteBack({&extent, 1}, WriteCondition(), {}, std::move(done));
               }),
               ErrorCode::kAlreadyExists);
  OverwriteUnits(writer, 3);
  ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
}

TEST_F(ExpiryTest, RefusedWriteStaysRefusedOnceItsRangeHasData) {
  const auto captured = std::make_shared<std::optional<Message>>();
  cluster_->network().InterceptOutgoing([captured](const InterceptedCall& call) {
    if (call.request.type == WriteRequest::kType && !*captured) *captured = call.request;
  });
  const File writer = Open(AddUser());
  OverwriteUnits(writer, 2);
  MigrateAndExpire();
  // An attempt with the old layout, of a client that has not completed the write.
  WriteRequest request = Decode<WriteRequest>(captured->value().body).value();
  request.id = {.client = ClientId{12345}, .sequence = 1, .completed_below = 1};
  const ClusterMap map = cluster_->WaitUntilSettled().value().map;
  const GroupInfo& group = *map.FindGroup(request.target.object.group);
  request.target.epoch = group.epoch;
  ProcessExecutor executor(cluster_->scheduler(), "router");
  const auto transport = cluster_->network().CreateTransport(executor, "router", {.is_server = true});
  const auto send_attempt = [&] {
    return cluster_->WaitForCallback<WithPayload<WriteReply>>([&](auto done) {
      SendRequest(*transport, map.FindDisk(group.members.front().disk)->address, Lane::kData, request,
                  captured->value().payload, 10s, std::move(done));
    });
  };
  EXPECT_ERROR(send_attempt(), ErrorCode::kStaleGeneration);
  OverwriteUnits(writer, 3);
  EXPECT_ERROR(send_attempt(), ErrorCode::kStaleGeneration);
  ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
}

TEST_F(ExpiryTest, OverwritesOfStoredDataNeedNoLeaderAfterTheFloorHasRisen) {
  const std::string other_data = data_;
  const File other = Open(AddUser(), /*is_writable=*/true, "other");
  ASSERT_OK(Write(other, kMiB, "first"));
  ASSERT_OK(Write(other, 0, other_data));
  Migrate();
  RunFor(3 * kExpiryInterval);
  for (MetadataHost& host : cluster_->metadata_hosts()) host.Kill();
  EXPECT_OK(Write(other, 0, other_data, /*timeout=*/3s));
  EXPECT_TRUE(Read(other, 0, other_data.size(), /*timeout=*/3s).value() == other_data);
}

TEST_F(ExpiryTest, OpenFileKeepsItsSize) {
  const File writer = Open(AddUser());
  const std::string tail = MakeData(3 * kMinStripeUnit + 7, 2);
  ASSERT_OK(Write(writer, data_.size(), tail));
  MigrateAndExpire();
  EXPECT_EQ(GetSize(Open(AddUser(), /*is_writable=*/false)), data_.size() + tail.size());
  // The writer need not have reported that size to the leader.
  const ClusterMap map = cluster_->WaitUntilSettled().value().map;
  uint64_t data_end = 0;
  for (const GroupInfo& group : map.groups) {
    const auto objects = cluster_->ListObjects(map, group, group.members.front().disk);
    for (const ObjectSummary& summary : objects.value()) data_end = std::max(data_end, summary.data_end);
  }
  EXPECT_EQ(data_end, data_.size() + tail.size());
}

TEST_F(ExpiryTest, RetryOfAnExpiredWriteIsNotStoredAgain) {
  const File late_writer = Open(AddUser());
  const std::string late_host = fmt::format("user{}", users_.size() - 1);
  bool is_reply_lost = true;
  bool is_request_lost = false;
  cluster_->network().AddDeliveryFilter([&](const Envelope& envelope, Delivery& delivery) {
    if (envelope.type != WriteRequest::kType) return;
    delivery.is_dropped |= envelope.is_reply ? is_reply_lost && envelope.destination == late_host
                                             : is_request_lost && envelope.source == late_host;
  });
  const std::string old_data = "old";
  EXPECT_OK(Wait<void>([&](auto done) {
    late_writer->Write(kMiB, old_data, {}, std::move(done));
    RunFor(100ms);
    is_request_lost = true;
    OverwriteUnits(Open(AddUser()), 2);
    MigrateAndExpire();
    is_reply_lost = is_request_lost = false;
  }));
  ExpectContents(late_writer, data_);
}

TEST_F(ExpiryTest, DelayedWriteOfAnOldCacheDoesNotReplaceExpiredData) {
  const File file = Open(AddUser());
  const std::string late_host = fmt::format("user{}", users_.size() - 1);
  bool is_cache_current = true;
  cluster_->network().AddDeliveryFilter([&](const Envelope& envelope, Delivery& delivery) {
    delivery.is_dropped |=
        is_cache_current && envelope.type == WriteRequest::kType && envelope.source == late_host;
  });
  const std::string old_data = "old";
  const WriteExtent extent{kMiB, old_data};
  EXPECT_ERROR(
      Wait<void>([&](auto done) {
        file->WriteBack({&extent, 1}, WriteCondition{[&] { return is_cache_current; }}, {}, std::move(done));
        RunFor(100ms);
        OverwriteUnits(Open(AddUser()), 2);
        MigrateAndExpire();
        is_cache_current = false;
      }),
      ErrorCode::kAlreadyExists);
  ExpectContents(file, data_);
}

TEST_F(ExpiryTest, OldImageOfOneServerBringsNoExtentBack) {
  RunFor(1s);
  std::vector<MemoryImage> old_images;
  for (StorageHost& host : cluster_->storage_hosts()) old_images.push_back(host.disks().back().image());
  OverwriteUnits(Open(AddUser()), 2);
  MigrateAndExpire();
  for (size_t index = 0; index < old_images.size(); ++index) {
    for (StorageHost& host : cluster_->storage_hosts()) host.CutPower();
    cluster_->storage_hosts()[index].disks().back().ReplaceImage(old_images[index]);
    for (StorageHost& host : cluster_->storage_hosts()) host.Start();
    EXPECT_EQ(CountObjects(), 2 * kSegmentCount);
    ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
  }
}

TEST_F(ExpiryTest, InterruptedExpiryIsRepeated) {
  for (const MessageType type : {ExpireEvictionsRequest::kType, ReplicateExpiryRequest::kType}) {
    OverwriteUnits(Open(AddUser()), type);
    dropped_type_ = type;
    Migrate();
    RunFor(3 * kExpiryInterval);
    EXPECT_GT(CountObjects(), 2 * kSegmentCount);
    for (SimulatedHost* host : cluster_->hosts()) host->CutPower();
    dropped_type_.reset();
    for (SimulatedHost* host : cluster_->hosts()) host->Start();
    RunFor(10 * kExpiryInterval);
    EXPECT_EQ(CountObjects(), 2 * kSegmentCount);
    ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
  }
}

TEST_F(ExpiryTest, BackupsFromBeforeAndAfterTheExpiryGiveTheDataBack) {
  const MemoryStoreImage early_backup = BackUpWithDigests();
  MigrateAndExpire();
  const MemoryStoreImage late_backup = BackUpWithDigests();
  const WallTime modification_time = GetModificationTime();
  for (const MemoryStoreImage* backup : {&late_backup, &early_backup}) {
    RestoreAndExpectContents(*backup);
    EXPECT_EQ(GetModificationTime(), modification_time);
  }
  OverwriteUnits(Open(AddUser()), 2);
  RestoreAndExpectContents(early_backup);
}

// WRONG620, expected to fail. The expiry stands for one by release 0.4.0.
TEST_F(ExpiryTest, KnownIssueExpiryAfterABackupOfFormat5ChangesTheModificationTime) {
  dropped_type_ = ExpireEvictionsRequest::kType;
  Migrate();
  const File file = Open(AddUser());
  OverwriteUnits(file, 2);
  Close(file);
  const MemoryStoreImage backup = BackUpInFormat5();
  const WallTime modification_time = GetModificationTime();
  dropped_type_.reset();
  RunFor(5 * kExpiryInterval);
  RestoreAndExpectContents(backup);
  const WallTime restored_time = GetModificationTime();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(restored_time, modification_time), "restored_time");
}

TEST_F(ExpiryTest, BackupOfFormat5FindsBasesWithoutTheGroupsThatKeepTheirRecords) {
  const MemoryStoreImage backup = BackUpInFormat5();
  MigrateAndExpire();
  WipeGroupsWithObjects();
  users_.clear();
  ASSERT_OK(cluster_->RestoreMetadata(backup));
  ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
}

TEST_F(ExpiryTest, BackupOfFormat5GivesAnErrorForALostOverwriteAndALostAppend) {
  MigrateAndExpire();
  const File writer = Open(AddUser());
  const std::array<uint64_t, 2> offsets{kMiB, data_.size() + 8 * kMiB};
  for (const uint64_t offset : offsets) ASSERT_OK(Write(writer, offset, "lost"));
  Close(writer);
  const MemoryStoreImage backup = BackUpInFormat5();
  WipeGroupsWithObjects();
  users_.clear();
  ASSERT_OK(cluster_->RestoreMetadata(backup));
  const File reader = Open(AddUser(), /*is_writable=*/false);
  for (const uint64_t offset : offsets) EXPECT_ERROR(Read(reader, offset, 4), ErrorCode::kCorrupt);
}

// LOSS722, expected to fail.
TEST_F(ExpiryTest, KnownIssueBackupWithoutDigestsNeedsTheGroupsThatKeepTheRecords) {
  RunFor(6s);  // Flushes the store.
  const MemoryStoreImage backup = cluster_->FindLeader()->image();
  MigrateAndExpire();
  WipeGroupsWithObjects();
  users_.clear();
  ASSERT_OK(cluster_->RestoreMetadata(backup));
  const Result<std::string> contents = Read(Open(AddUser(), /*is_writable=*/false), 0, data_.size());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(contents.has_value()), "contents");
}

TEST_F(ExpiryTest, ExpiryAfterTheBackupKeepsTheModificationTime) {
  dropped_type_ = ExpireEvictionsRequest::kType;
  Migrate();
  const File file = Open(AddUser());
  OverwriteUnits(file, 2);
  Close(file);
  const MemoryStoreImage backup = BackUpWithDigests();
  const WallTime modification_time = GetModificationTime();
  dropped_type_.reset();
  RunFor(5 * kExpiryInterval);
  RestoreAndExpectContents(backup);
  EXPECT_EQ(GetModificationTime(), modification_time);
}

TEST_F(ExpiryTest, MigrationOfAnAppendAfterTheBackupKeepsTheModificationTime) {
  data_.resize(3 * kMiB, 'a');
  PutFile(data_);
  Migrate();
  const File file = Open(AddUser());
  ASSERT_OK(Write(file, data_.size(), MakeData(2 * kMiB, 2)));
  data_ += MakeData(2 * kMiB, 2);
  Close(file);
  const MemoryStoreImage backup = BackUpWithDigests();
  const WallTime modification_time = GetModificationTime();
  Migrate();
  RestoreAndExpectContents(backup);
  EXPECT_EQ(GetModificationTime(), modification_time);
}

// One of the objects keeps its record, so two units are tried.
TEST_F(ExpiryTest, MigratedWriteBelowABaseChangesTheModificationTime) {
  for (const uint64_t base_offset : {12 * kMiB, 12 * kMiB + kMinStripeUnit}) {
    StartCluster();
    const File file = Open(AddUser());
    const std::string unit = MakeData(kMinStripeUnit, 2);
    // The first write chooses the stripe unit. The base of an open file begins at its data.
    ASSERT_OK(Write(file, base_offset, unit));
    Migrate();
    Close(file);
    const MemoryStoreImage backup = BackUpWithDigests();
    const WallTime modification_time = GetModificationTime();
    const std::string key =
        MakeKey(Table::kSegment, ListSegments("file").value().capability.file, uint64_t{1});
    const StripeMap stripes(Decode<SegmentLayout>(backup.at(key)).value());
    uint64_t offset = 3 * kMiB;
    while (stripes.GetGroup(offset) != stripes.GetGroup(base_offset)) offset += kMinStripeUnit;
    const File writer = Open(AddUser());
    ASSERT_OK(Write(writer, offset, unit));
    Migrate();
    Close(writer);
    RunFor(5 * kExpiryInterval);
    users_.clear();
    ASSERT_OK(cluster_->RestoreMetadata(backup));
    EXPECT_GT(GetModificationTime(), modification_time);
    EXPECT_TRUE(Read(Open(AddUser(), /*is_writable=*/false), offset, unit.size()).value() == unit);
  }
}

TEST_F(ExpiryTest, OverwriteThatWasLostWithItsGroupGivesAnError) {
  dropped_type_ = ExpireEvictionsRequest::kType;
  Migrate();
  const File writer = Open(AddUser());
  OverwriteUnits(writer, 2);
  Close(writer);
  const MemoryStoreImage backup = BackUpWithDigests();
  const ClusterMap map = cluster_->GetStatus().value().map;
  const auto group = std::ranges::find_if(map.groups, [&](const GroupInfo& info) {
    const std::vector<ObjectSummary> objects =
        cluster_->ListObjects(map, info, info.members.front().disk).value();
    return objects.size() == 1 && objects.front().object.segment == 1;
  });
  ASSERT_NE(group, map.groups.end());
  WipeMembers(map, *group);
  users_.clear();
  ASSERT_OK(cluster_->RestoreMetadata(backup));
  const File file = Open(AddUser(), /*is_writable=*/false);
  size_t lost_count = 0;
  for (uint64_t offset = kMiB; offset < data_.size(); offset += kMinStripeUnit) {
    const Result<std::string> part = Read(file, offset, 100);
    lost_count += !part;
    EXPECT_TRUE(part ? *part == data_.substr(offset, 100) : IsError(part, ErrorCode::kCorrupt)) << offset;
  }
  EXPECT_GT(lost_count, 0);
  EXPECT_LT(lost_count, kUnitCount);
}

TEST_F(ExpiryTest, FileThatWasDeletedAfterTheBackupGivesAnError) {
  MigrateAndExpire();
  const MemoryStoreImage backup = BackUpWithDigests();
  ASSERT_OK(Wait<RemoveReply>([&](auto done) {
    AddUser().core.CallMetadata(RemoveRequest{.path = {.path = "file"}}, {}, std::move(done));
  }));
  RunFor(10s);
  users_.clear();
  ASSERT_OK(cluster_->RestoreMetadata(backup));
  ASSERT_OK(cluster_->WaitUntilSettled());
  EXPECT_ERROR(Read(Open(AddUser(), /*is_writable=*/false), kMiB, 1000), ErrorCode::kCorrupt);
}

TEST_F(ExpiryTest, RestoredBaseWithoutAnyChunkCountsAsLostUntilItsFileIsDeleted) {
  const auto remove_file = [&] {
    ASSERT_OK(Wait<RemoveReply>([&](auto done) {
      AddUser().core.CallMetadata(RemoveRequest{.path = {.path = "file"}}, {}, std::move(done));
    }));
    RunFor(30s);
  };
  Migrate();
  const MemoryStoreImage backup = BackUpWithDigests();
  remove_file();
  users_.clear();
  ASSERT_OK(cluster_->RestoreMetadata(backup));
  for (int count = 0; count < 200; ++count, RunFor(100ms)) {
    const ClusterStatus status = cluster_->GetStatus().value();
    ASSERT_TRUE(status.may_have_vanished_bases || status.stripes.lost_count != 0) << count;
  }
  RunFor(2min);
  EXPECT_FALSE(cluster_->GetStatus().value().may_have_vanished_bases);
  EXPECT_GE(cluster_->GetStatus().value().stripes.lost_count, kSegmentCount);
  remove_file();
  RunFor(2min);
  EXPECT_EQ(cluster_->GetStatus().value().stripes.lost_count, 0);
}

TEST_F(ExpiryTest, RestoreFindsBasesWithoutTheGroupsThatKeepTheirRecords) {
  for (const bool is_backup_later : {false, true}) {
    SCOPED_TRACE(fmt::format("is_backup_later = {}", is_backup_later));
    SetUp();
    MemoryStoreImage backup = BackUpWithDigests();
    MigrateAndExpire();
    if (is_backup_later) backup = BackUpWithDigests();
    const WallTime modification_time = GetModificationTime();
    WipeGroupsWithObjects();
    users_.clear();
    ASSERT_OK(cluster_->RestoreMetadata(backup));
    const File file = Open(AddUser(), /*is_writable=*/false);
    ExpectContents(file, data_);
    RunFor(3min);  // Unadopted chunks are collected.
    ExpectContents(file, data_);
    EXPECT_EQ(GetModificationTime(), modification_time);
  }
}

// OTHER360, expected to fail.
TEST_F(ExpiryTest, KnownIssueTruncatedObjectsNeverExpire) {
  const File file = Open(AddUser());
  Truncate(file, kMiB + 1);
  ASSERT_OK(Write(file, 0, data_));
  Close(file);
  Migrate();
  RunFor(3 * kExpiryInterval);
  ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
  const size_t object_count = CountObjects();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(object_count, 2 * kSegmentCount), "object_count");
}

}  // namespace
}  // namespace fairfs
