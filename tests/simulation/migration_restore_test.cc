// Restores of metadata backups from before, during and between migrations.
#include "admin/stripe_health.h"
#include "erasure/set_health.h"
#include "protocol/chunk_messages.h"
#include "protocol/eviction_messages.h"
#include "simulation/migrated_file_fixture.h"

namespace fairfs {
namespace {

class MigrationRestoreTest : public MigratedFileFixture {
 protected:
  MemoryStoreImage BackUp() {
    RunFor(6s);  // Flushes the store.
    return cluster_->FindLeader()->image();
  }

  void Restore(const MemoryStoreImage& backup) {
    users_.clear();
    ++restore_count_;
    RunFor(3s);  // A restore assumes at most two epochs for each second since the last one.
    ASSERT_OK(cluster_->RestoreMetadata(backup));
    dropped_type_.reset();
    ASSERT_OK(cluster_->WaitUntilSettled());
  }

  // The data must also outlast the audit's end and the collection that follows it.
  void ExpectLastingContents(const std::string& expected) {
    const File file = Open(AddUser(), /*is_writable=*/false);
    ExpectContents(file, expected);
    RunFor(3min);
    ExpectContents(file, expected);
  }

  void Overwrite(uint64_t offset, uint64_t length, uint64_t seed) {
    const File file = Open(AddUser());
    const std::string part = MakeData(length, seed);
    ASSERT_OK(Write(file, offset, part));
    Close(file);
    data_.resize(std::max<uint64_t>(data_.size(), offset + length));
    data_.replace(offset, length, part);
  }

  // Starts a migration of segment 1, and returns when it can go no further without messages of `type`.
  void MigrateUntil(MessageType type) {
    dropped_type_ = type;
    const Capability capability = ListSegments("file").value().capability;
    std::ignore = cluster_->CallServer(
        cluster_->storage_hosts()[0].GetAddress(),
        MigrateSegmentRequest{{capability.file, 1}, cluster_->random().DrawBits(), capability});
  }

  void SetCode(ErasureCode code) {
    ASSERT_OK(cluster_->SetPoolCode("capacity", code));
    RunFor(5s);
  }

  // Returns the disk in the capacity pool.
  DiskInfo GetDisk(uint32_t host) {
    const ClusterMap map = cluster_->GetStatus().value().map;
    return *std::ranges::find_if(
        map.disks, [&](const DiskInfo& disk) { return disk.server.value == host && disk.slot == 0; });
  }

  // Disconnects the disk once the leader has removed it.
  void TakeOutDrainedDisk(uint32_t host) {
    for (int count = 0; GetDisk(host).mode != DiskMode::kRemoved; ++count) {
      ASSERT_LT(count, 600) << "the disk of host " << host << " is not removed";
      RunFor(100ms);
    }
    cluster_->storage_hosts()[host].disks().front().Disconnect();
  }

  // Returns after the attachment of the groups. The chunks are listed once `dropped_type_` is reset.
  void RestoreWithoutListing(const MemoryStoreImage& backup) {
    users_.clear();
    dropped_type_ = ListChunksRequest::kType;
    RunFor(3s);
    ASSERT_OK(cluster_->RestoreMetadata(backup));
  }

  // Restores `backup` with a forced attachment, while the hard disks of the first hosts are dead.
  void RestoreWithDeadDisks(const MemoryStoreImage& backup, uint32_t dead_count) {
    for (uint32_t host = 0; host < dead_count; ++host)
      cluster_->storage_hosts()[host].disks().front().Disconnect();
    RestoreWithoutListing(backup);
    dropped_type_.reset();
    while (cluster_->GetStatus().value().are_code_tables_detached) RunFor(10ms);
  }

  std::vector<DiskInfo> ListUsedChunkDisks() {
    ClusterMap map = cluster_->GetStatus().value().map;
    const std::vector<uint32_t> member_counts = CountHeldMembers(map);
    std::erase_if(map.disks, [&](const DiskInfo& disk) { return member_counts[disk.id.value] == 0; });
    return map.disks;
  }

  std::string data_ = MakeData(4 * kMiB + 1000, 1);
  int restore_count_ = 0;
};

TEST_F(MigrationRestoreTest, BackupFromBeforeTheMigrationGivesTheDataBackTwice) {
  StartCluster();
  PutFile(data_);
  const MemoryStoreImage backup = BackUp();
  Migrate();
  ASSERT_EQ(CountReplicatedBytes(), 0);
  Restore(backup);
  ExpectLastingContents(data_);
  Overwrite(2 * kMiB, 5000, 2);
  Migrate();
  Restore(backup);
  ExpectLastingContents(data_);
}

TEST_F(MigrationRestoreTest, BackupLacksTheCodeTable) {
  StartCluster();
  PutFile(data_);
  const MemoryStoreImage backup = BackUp();
  ASSERT_OK(Wait<EmptyReply>([&](auto done) {
    users_.front().core.CallMetadata(SetPoolCodeRequest{.pool = "capacity", .code = {3, 2}}, {},
                                     std::move(done));
  }));
  RunFor(5s);
  Migrate();
  Restore(backup);
  // The adopted base is retired, and its sets are right, so it survives any two servers.
  const File file = Open(AddUser(), /*is_writable=*/false);
  for (size_t first = 0; first < 6; ++first) {
    for (const size_t index : {first, (first + 1 + first / 3) % 6})
      cluster_->storage_hosts()[index].CutPower();
    ExpectContents(file, data_);
    for (StorageHost& host : cluster_->storage_hosts()) host.Start();
    RunFor(5s);
  }
}

TEST_F(MigrationRestoreTest, NoCodeTableIsCreatedBeforeTheChunksAreListed) {
  StartCluster();
  PutFile(data_);
  const MemoryStoreImage backup = BackUp();
  SetCode({3, 2});
  Migrate();
  RestoreWithoutListing(backup);
  EXPECT_FALSE(cluster_->SetPoolCode("capacity", {2, 1}).has_value());
  RunFor(5s);
  dropped_type_.reset();
  ExpectLastingContents(data_);
}

TEST_F(MigrationRestoreTest, TableIdOfLaterBackupServesAnotherCode) {
  for (const bool are_chunks_kept : {false, true}) {
    SCOPED_TRACE(fmt::format("are_chunks_kept = {}", are_chunks_kept));
    StartCluster();
    PutFile(data_);
    const MemoryStoreImage early_backup = BackUp();
    SetCode({3, 2});
    PutFile(data_, "later");
    Migrate("later");
    const MemoryStoreImage late_backup = BackUp();
    if (!are_chunks_kept) {
      Truncate(Open(AddUser(), /*is_writable=*/true, "later"), 0);
      RunFor(10s);
    }
    Restore(early_backup);
    SetCode({2, 1});
    Migrate();
    Restore(late_backup);
    ExpectLastingContents(data_);
    const Result<std::string> later = Read(Open(AddUser(), /*is_writable=*/false, "later"), 0, data_.size());
    EXPECT_TRUE(later ? *later == data_ : IsError(later, ErrorCode::kCorrupt));
  }
}

TEST_F(MigrationRestoreTest, DiskWithChunksIsNotRemovedBeforeTheyAreListed) {
  StartCluster();
  PutFile(data_);
  Migrate();
  Overwrite(0, data_.size(), 2);
  const MemoryStoreImage backup = BackUp();
  SetCode({1, 1});
  Migrate();
  RestoreWithoutListing(backup);
  for (uint32_t host = 0; host < 4; ++host)
    ASSERT_OK(cluster_->SetDiskMode(GetDisk(host).id, DiskMode::kDraining));
  RunFor(10s);
  for (uint32_t host = 0; host < 4; ++host) EXPECT_EQ(GetDisk(host).mode, DiskMode::kDraining);
  dropped_type_.reset();
  for (uint32_t host = 0; host < 4; ++host) TakeOutDrainedDisk(host);
  ExpectLastingContents(data_);
}

TEST_F(MigrationRestoreTest, ChunksHaveLeftTheDisksOfTheBackup) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    StartCluster(seed, ErasureCode{static_cast<uint8_t>(1 + seed % 2), 1});
    PutFile(data_);
    Migrate();
    const MemoryStoreImage backup = BackUp();
    for (uint32_t host = 0; host < 3; ++host) {
      ASSERT_OK(cluster_->SetDiskMode(GetDisk(host).id, DiskMode::kDraining));
      TakeOutDrainedDisk(host);
    }
    RestoreWithoutListing(backup);
    dropped_type_.reset();
    ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
    RunFor(10s);
    const StripeHealth stripes = cluster_->GetStatus().value().stripes;
    EXPECT_EQ(stripes.incomplete_member_count + stripes.degraded_count + stripes.lost_count, 0);
    for (uint32_t host = 0; host < 3; ++host) EXPECT_EQ(GetDisk(host).mode, DiskMode::kRemoved);
    Overwrite(0, data_.size(), seed + 1);
    Migrate();
    cluster_->storage_hosts()[3 + seed % 3].CutPower();
    ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
  }
}

TEST_F(MigrationRestoreTest, ChunksThatAForcedAttachmentGivesUpGiveAnError) {
  StartCluster();
  PutFile(data_);
  Migrate();
  RestoreWithDeadDisks(BackUp(), /*dead_count=*/5);
  EXPECT_ERROR(Read(Open(AddUser(), /*is_writable=*/false), 0, data_.size()), ErrorCode::kCorrupt);
  EXPECT_THAT(ListAwaitedDisks(cluster_->GetStatus().value().map), testing::IsEmpty());
}

TEST_F(MigrationRestoreTest, ChunksOfDeadHardDisksAreNotRebuiltOnFlash) {
  StartCluster(/*seed=*/1, ErasureCode{4, 2});
  PutFile(data_);
  Migrate();
  RestoreWithDeadDisks(BackUp(), /*dead_count=*/1);
  RunFor(1min);
  EXPECT_TRUE(std::ranges::none_of(ListUsedChunkDisks(), &DiskInfo::is_flash));
  ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
}

TEST_F(MigrationRestoreTest, TableWithOnlyOrphansIsRebuiltBeforeItIsUsed) {
  StartCluster(/*seed=*/1, ErasureCode{1, 1});
  const MemoryStoreImage backup = BackUp();
  PutFile(data_);
  Migrate();
  for (uint32_t host = 0; host < 3; ++host) {
    ASSERT_OK(cluster_->SetDiskMode(GetDisk(host).id, DiskMode::kDraining));
    TakeOutDrainedDisk(host);
  }
  RestoreWithDeadDisks(backup, /*dead_count=*/0);
  for (int count = 0; count < 200; ++count, RunFor(50ms)) {
    ASSERT_TRUE(std::ranges::none_of(ListUsedChunkDisks(), IsAbandoned));
    ASSERT_EQ(cluster_->GetStatus().value().stripes.lost_count, 0);
  }
}

TEST_F(MigrationRestoreTest, TableThatIsTooWideForTheRemainingDisksIsReleased) {
  StartCluster(/*seed=*/1, ErasureCode{4, 2});
  PutFile(data_);
  Migrate();
  RestoreWithDeadDisks(BackUp(), /*dead_count=*/1);
  SetCode({2, 1});
  Migrate();
  RunFor(3min);
  std::vector<std::string> problems;
  DescribeStripes(cluster_->GetStatus().value(), problems);
  EXPECT_THAT(problems, testing::IsEmpty());
  ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
}

TEST_F(MigrationRestoreTest, PoolKeepsItsCodeIfADiskWithLaterChunksHasLeftIt) {
  data_.resize(5000);
  for (uint32_t host = 0; host < 6; ++host) {
    SCOPED_TRACE(fmt::format("host {}", host));
    StartCluster();
    PutFile(data_);
    const MemoryStoreImage backup = BackUp();
    const PoolId pool = GetDisk(host).pool;
    const std::optional<CodeTableId> table = cluster_->GetStatus().value().map.FindPool(pool)->code_table;
    Migrate();
    cluster_->storage_hosts()[host].SetPool("other");
    RestoreWithDeadDisks(backup, /*dead_count=*/0);
    const ClusterMap map = cluster_->GetStatus().value().map;
    EXPECT_EQ(map.FindPool(pool)->code_table, table);
    EXPECT_EQ(map.FindCodeTable(table.value())->pool, pool);
    ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
  }
}

TEST_F(MigrationRestoreTest, BaseOfTheBackupWasReplacedAndWrittenOver) {
  StartCluster();
  PutFile(data_);
  Migrate();
  const MemoryStoreImage backup = BackUp();
  Overwrite(kMiB + 10, 2 * kMiB, 2);
  Migrate();
  Overwrite(3 * kMiB, 100, 3);
  Overwrite(data_.size() + 500, 100, 4);
  RunFor(10s);
  Restore(backup);
  ExpectLastingContents(data_);
}

TEST_F(MigrationRestoreTest, MigrationWasInterruptedAtEachStep) {
  for (const MessageType type :
       {SealChunkRequest::kType, CommitAttemptRequest::kType, EvictExtentsRequest::kType}) {
    for (const bool is_backup_later : {false, true}) {
      SCOPED_TRACE(fmt::format("type {}, is_backup_later = {}", type, is_backup_later));
      StartCluster();
      PutFile(data_);
      Migrate();
      Overwrite(2 * kMiB, kMiB, type);
      MemoryStoreImage backup = BackUp();
      MigrateUntil(type);
      if (is_backup_later) {
        backup = BackUp();
        dropped_type_.reset();
      }
      RunFor(5s);
      Restore(backup);
      ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
      Migrate();
      EXPECT_EQ(CountReplicatedBytes(), 0);
      ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
    }
  }
}

TEST_F(MigrationRestoreTest, TruncatedAndDeletedDataGivesAnErrorAndTheFileIsWritable) {
  for (const bool is_deleted : {false, true}) {
    for (const bool are_chunks_kept : {false, true}) {
      SCOPED_TRACE(fmt::format("is_deleted = {}, are_chunks_kept = {}", is_deleted, are_chunks_kept));
      StartCluster();
      PutFile(data_);
      MemoryStoreImage backup = BackUp();
      Migrate();
      if (are_chunks_kept) {
        backup = BackUp();
        dropped_type_ = DeleteChunksRequest::kType;
      }
      Overwrite(3 * kMiB, 100, 2);
      if (is_deleted) {
        ASSERT_OK(Wait<RemoveReply>([&](auto done) {
          users_.front().core.CallMetadata(RemoveRequest{.path = {.path = "file"}}, {}, std::move(done));
        }));
      } else {
        Truncate(Open(AddUser()), 2 * kMiB);
      }
      RunFor(10s);
      Restore(backup);
      const File file = Open(AddUser());
      EXPECT_ERROR(Read(file, 3 * kMiB, 100), ErrorCode::kCorrupt);
      if (!is_deleted) EXPECT_TRUE(Read(file, 0, 2 * kMiB).value() == data_.substr(0, 2 * kMiB));
      EXPECT_EQ(Wait<uint64_t>([&](auto done) {
                  file->Append(std::string_view("tail"), {}, std::move(done));
                }).value(),
                data_.size());
      ASSERT_OK(Write(file, 0, data_));
      ExpectContents(file, data_ + "tail");
    }
  }
}

TEST_F(MigrationRestoreTest, TruncatedDataStillGivesAnErrorAfterAnotherMigration) {
  StartCluster();
  PutFile(data_);
  const MemoryStoreImage backup = BackUp();
  Migrate();
  const uint64_t size = 2 * kMiB + 5000;
  Truncate(Open(AddUser()), size);
  RunFor(10s);
  Restore(backup);
  for (int migration_count = 0; migration_count < 2; ++migration_count) {
    Overwrite(kMiB, 100, migration_count);
    Overwrite(3 * kMiB + 100, 100, migration_count);
    Migrate();
    EXPECT_EQ(CountReplicatedBytes(), 0);
    const File file = Open(AddUser(), /*is_writable=*/false);
    for (const uint64_t offset : {size, 3 * kMiB, 3 * kMiB + 200, 4 * kMiB})
      EXPECT_ERROR(Read(file, offset, 4), ErrorCode::kCorrupt);
    EXPECT_TRUE(Read(file, 0, size).value() == data_.substr(0, size));
    EXPECT_EQ(Read(file, 3 * kMiB + 100, 100).value(), data_.substr(3 * kMiB + 100, 100));
  }
}

TEST_F(MigrationRestoreTest, MigratedDataBelowALaterTruncationIsReadable) {
  for (const uint64_t size : {0, 4900}) {
    StartCluster();
    data_.resize(5000);
    PutFile(data_);
    Migrate();
    const MemoryStoreImage backup = BackUp();
    Truncate(Open(AddUser()), size);
    RunFor(10s);
    Restore(backup);
    const File file = Open(AddUser(), /*is_writable=*/false);
    const Result<std::string> prefix = Read(file, 0, size);
    ASSERT_OK(prefix);
    EXPECT_TRUE(*prefix == data_.substr(0, size));
    EXPECT_ERROR(Read(file, size, 100), ErrorCode::kCorrupt);
  }
}

TEST_F(MigrationRestoreTest, RandomCodesAndDrainsBetweenTheBackupAndTheRestore) {
  constexpr std::array<ErasureCode, 4> kCodes{{{1, 1}, {2, 1}, {1, 2}, {2, 2}}};
  const char* seed_count = std::getenv("FAIRFS_EVICTION_SEED_COUNT");
  for (uint64_t seed = 1; seed <= (seed_count == nullptr ? 5 : std::stoull(seed_count)) && !HasFailure();
       ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    StartCluster(seed);
    Random& random = cluster_->random();
    data_ = MakeData(3 * kMiB, seed);
    PutFile(data_);
    std::vector<MemoryStoreImage> backups{BackUp()};
    uint32_t drained_count = 0;
    for (int step = 0; step <= 16 && !HasFailure(); ++step) {
      const uint64_t action = step == 16 ? 5 : random.DrawBelow(6);
      if (action < 2) {
        Overwrite(random.DrawBelow(2 * kMiB), random.DrawLogarithmic(1, kMiB), random.DrawBits());
        Migrate();
      }
      if (action == 2) SetCode(kCodes.at(random.DrawBelow(kCodes.size())));
      if (action == 3 && drained_count < 2) {
        ASSERT_OK(cluster_->SetDiskMode(GetDisk(drained_count).id, DiskMode::kDraining));
        TakeOutDrainedDisk(drained_count++);
      }
      if (action == 4) backups.push_back(BackUp());
      if (action == 5) {
        RestoreWithoutListing(backups[random.DrawBelow(backups.size())]);
        dropped_type_.reset();
        ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
        RunFor(random.DrawChance(0.5) ? 5s : 60s);
      }
    }
    RunFor(60s);
    cluster_->storage_hosts()[2 + random.DrawBelow(4)].CutPower();
    ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
  }
}

TEST_F(MigrationRestoreTest, RandomChangesBetweenTheBackupAndTheRestore) {
  const char* seed_count = std::getenv("FAIRFS_EVICTION_SEED_COUNT");
  for (uint64_t seed = 1; seed <= (seed_count == nullptr ? 5 : std::stoull(seed_count)) && !HasFailure();
       ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    StartCluster(seed);
    restore_count_ = 0;
    Random& random = cluster_->random();
    data_ = MakeData(kMiB + 1, seed);
    PutFile(data_);
    std::vector<MemoryStoreImage> backups{BackUp()};
    for (int step = 0; step < 16; ++step) {
      const uint64_t action = random.DrawBelow(8);
      if (action < 3)
        Overwrite(random.DrawBelow(4 * kMiB), random.DrawLogarithmic(1, kMiB), random.DrawBits());
      if (action == 3 || action == 4) Migrate();
      if (action == 5) {
        MigrateUntil(random.DrawChance(0.5) ? CommitAttemptRequest::kType : EvictExtentsRequest::kType);
        if (random.DrawChance(0.5)) Restore(backups[random.DrawBelow(backups.size())]);
        dropped_type_.reset();
      }
      if (action == 6) backups.push_back(BackUp());
      if (action == 7) Restore(backups[random.DrawBelow(backups.size())]);
    }
    Restore(backups[random.DrawBelow(backups.size())]);
    const File file = Open(AddUser(), /*is_writable=*/false);
    EXPECT_EQ(GetSize(file), data_.size());
    for (size_t begin = 0, end = 0; begin < data_.size(); begin = end) {
      const bool is_hole = data_[begin] == '\0';
      end = std::min(is_hole ? data_.find_first_not_of('\0', begin) : data_.find('\0', begin), data_.size());
      const Result<std::string> part = Read(file, begin, end - begin);
      // These backups have no digests, so a hole can give an error after a second restore (OTHER11).
      EXPECT_TRUE(part ? *part == data_.substr(begin, end - begin)
                       : is_hole && restore_count_ > 1 && IsError(part, ErrorCode::kCorrupt))
          << "offset " << begin;
    }
  }
}

}  // namespace
}  // namespace fairfs
