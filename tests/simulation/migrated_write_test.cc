// Conditional writes and sizes on migrated data, and the loss of both disks of its former group.
#include <gtest/gtest-spi.h>

#include "common/coroutine.h"
#include "protocol/eviction_messages.h"
#include "replication/group_recovery.h"
#include "replication/peer_messages.h"
#include "simulation/fault_schedule.h"
#include "simulation/migrated_file_fixture.h"

namespace fairfs {
namespace {

class MigratedWriteTest : public MigratedFileFixture {
 protected:
  Result<void> WriteIfEmpty(const File& file, uint64_t offset, const std::string& data) {
    const WriteExtent extent{offset, data};
    return Wait<void>([&](auto done) {
      file->WriteBack({&extent, 1}, WriteCondition(), {}, std::move(done));
    });
  }
};

TEST_F(MigratedWriteTest, WriteThatNeedsAHoleSeesTheDataAndTheHolesOfTheBase) {
  StartCluster();
  const File stale = Open(AddUser());
  const File writer = Open(AddUser());
  ASSERT_OK(Write(writer, 0, "head"));
  ASSERT_OK(Write(writer, 100, std::string(10, '\0')));
  Migrate();
  ASSERT_EQ(CountReplicatedBytes(), 0);
  EXPECT_ERROR(WriteIfEmpty(stale, 2, "xxxx"), ErrorCode::kAlreadyExists);
  EXPECT_ERROR(WriteIfEmpty(stale, 105, "xxxxxxxxxx"), ErrorCode::kAlreadyExists);
  EXPECT_OK(WriteIfEmpty(stale, 4, "hole"));
  ExpectContents(writer, "headhole" + std::string(102, '\0'));
  // The cached base has data there, but the file no longer does.
  Truncate(writer, 2);
  EXPECT_OK(WriteIfEmpty(stale, 2, "llo"));
  ExpectContents(writer, "hello");
}

TEST_F(MigratedWriteTest, FencedWritesSurviveAMigrationAfterTheirVersionQuery) {
  for (const bool is_locked : {true, false}) {
    StartCluster();
    const File file = Open(AddUser());
    ASSERT_OK(Write(file, 0, "old data"));
    std::optional<WriteCondition> condition = WriteCondition{[] { return true; }};
    if (is_locked) {
      condition.reset();
      ASSERT_OK(Wait<void>(
          [&](auto done) { file->SetLock({.mode = LockMode::kExclusive}, true, {}, std::move(done)); }));
    }
    dropped_type_ = WriteRequest::kType;
    const std::string data = "new";
    const WriteExtent extent{0, data};
    EXPECT_OK(Wait<void>([&](auto done) {
      file->WriteBack({&extent, 1}, condition, {}, std::move(done));
      RunFor(100ms);
      Migrate();
      dropped_type_.reset();
    }));
    ExpectContents(file, "new data");
  }
}

TEST_F(MigratedWriteTest, DelayedWriteOfAnOldCacheDoesNotReplaceMigratedData) {
  StartCluster();
  const File file = Open(AddUser());
  const std::string late_host = "user0";
  bool is_cache_current = true;
  cluster_->network().AddDeliveryFilter([&](const Envelope& envelope, Delivery& delivery) {
    delivery.is_dropped |=
        is_cache_current && envelope.type == WriteRequest::kType && envelope.source == late_host;
  });
  const std::string data = "old";
  const WriteExtent extent{0, data};
  EXPECT_ERROR(
      Wait<void>([&](auto done) {
        file->WriteBack({&extent, 1}, WriteCondition{[&] { return is_cache_current; }}, {}, std::move(done));
        RunFor(100ms);
        const File other = Open(AddUser());
        EXPECT_OK(Write(other, 0, "new"));
        Migrate();
        is_cache_current = false;
      }),
      ErrorCode::kAlreadyExists);
  ExpectContents(file, "new");
}

TEST_F(MigratedWriteTest, SizeOfAnOpenFileFollowsEvictionsAndTruncations) {
  StartCluster();
  const File writer = Open(AddUser());
  const File reader = Open(AddUser(), /*is_writable=*/false);
  std::string data = MakeData(2 * kMiB + 123, 1);
  ASSERT_OK(Write(writer, 0, data));
  Migrate();
  EXPECT_EQ(GetSize(reader), data.size());
  data.resize(kMiB + 7);
  Truncate(writer, data.size());
  EXPECT_EQ(GetSize(reader), data.size());
  EXPECT_EQ(Wait<uint64_t>([&](auto done) {
              writer->Append(std::string_view("tail"), {}, std::move(done));
            }).value(),
            data.size());
  data += "tail";
  data.resize(data.size() + 10);
  ASSERT_OK(Wait<FileAttributes>(
      [&](auto done) { writer->Truncate(data.size(), /*grow_only=*/true, {}, std::move(done)); }));
  Migrate();
  ExpectContents(reader, data);
}

TEST_F(MigratedWriteTest, AppendAfterATruncatingOpenOfAReopenedBaseStartsAtZero) {
  StartCluster();
  PutFile("migrated");
  Migrate();
  PutFile("reopened");
  User& user = AddUser();
  const OpenRequest request{.path = {.path = "file"}, .is_writable = true, .truncate = true};
  const File file = user.files.emplace_back(
      Wait<File>([&](auto done) { user.core.Open(request, 0, {}, std::move(done)); }).value());
  EXPECT_OK(Wait<uint64_t>(
      [&](auto done) { file->Append(std::string_view("new"), {.timeout = 10s}, std::move(done)); }));
  ExpectContents(file, "new");
}

TEST_F(MigratedWriteTest, ZeroBesideMigratedDataDoesNotWaitForADeadWriter) {
  StartCluster();
  const File dead_writer = Open(AddUser());
  const File writer = Open(AddUser());
  ASSERT_OK(Write(dead_writer, 0, "x"));
  ASSERT_OK(Write(writer, 0, "migrated"));
  Migrate();
  cluster_->network().AddDeliveryFilter([](const Envelope& envelope, Delivery& delivery) {
    delivery.is_dropped |= envelope.source == "user0";
  });
  const std::string zeros(2, '\0');
  ASSERT_OK(Write(writer, 0, zeros));
  const TimePoint start_time = cluster_->scheduler().GetTime();
  EXPECT_EQ(Read(Open(AddUser(), /*is_writable=*/false), 0, 8).value(), zeros + "grated");
  const int64_t latency_ms = (cluster_->scheduler().GetTime() - start_time) / 1ms;
  EXPECT_LT(latency_ms, 2000);
}

// Appenders and workers run beside the faults.
class AppendRun {
 public:
  Coroutine RunAppender(Executor& executor, FileHandle& file,
                        std::function<std::string(uint64_t)> make_record) {
    for (++actor_count; !is_stopping;) {
      co_await Sleep(executor, 800ms);
      const std::string record = make_record(1 + executor.GenerateRandom() %
                                                     (executor.GenerateRandom() % 8 == 0 ? 100 * kKiB : 500));
      const Result<uint64_t> offset =
          co_await AwaitCallback<uint64_t>([&](auto resume) { file.Append(record, {}, std::move(resume)); });
      // Only the expiry of a session interrupts an append.
      EXPECT_TRUE(offset || offset.error().code == ErrorCode::kOutcomeUnknown) << offset.error().message;
      has_unknown_outcome |= !offset;
      if (offset) EXPECT_TRUE(records.emplace(*offset, record).second);
    }
    --actor_count;
  }

  Coroutine RunMigrations(Executor& executor, Transport& transport, Address address, Capability capability) {
    for (++actor_count; !is_stopping;) {
      co_await Sleep(executor, 300ms);
      const MigrateSegmentRequest request{
          {capability.file, static_cast<uint32_t>(executor.GenerateRandom() % 2)},
          executor.GenerateRandom(),
          capability};
      const Result<MigrateSegmentReply> reply = co_await AwaitCallback<MigrateSegmentReply>(
          [&](auto resume) { SendRequest(transport, address, request, 2s, std::move(resume)); });
      migration_count += reply && reply->encoded_bytes != 0;
    }
    --actor_count;
  }

  std::map<uint64_t, std::string> records;  // By offset.
  bool has_unknown_outcome = false;
  bool is_stopping = false;
  uint32_t actor_count = 0;
  uint64_t migration_count = 0;

 private:
  struct SleepStart {
    Executor* executor;
    Duration duration;

    void operator()(Callback<void> resume) const {
      executor->ScheduleAfter(duration, [resume = std::move(resume)]() mutable { resume({}); });
    }
  };

  static CallbackAwaiter<void, SleepStart> Sleep(Executor& executor, Duration longest) {
    return AwaitCallback<void>(SleepStart{&executor, Duration(executor.GenerateRandom() % longest.count())});
  }
};

TEST_F(MigratedWriteTest, AppendsUnderConstantMigrationAndFaultsKeepEachRecordOnce) {
  constexpr std::array kFaults = {FaultKind::kKill, FaultKind::kPowerLoss, FaultKind::kPause,
                                  FaultKind::kNetworkNoise, FaultKind::kLostMessageType};
  const char* seed_count = std::getenv("FAIRFS_EVICTION_SEED_COUNT");
  uint64_t migration_count = 0;
  for (uint64_t seed = 1; seed <= (seed_count == nullptr ? 10 : std::stoull(seed_count)) && !HasFailure();
       ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    StartCluster(seed);
    AppendRun run;
    run.records[0] = MakeData(seed % 2 == 0 ? 1 : kMiB - 5000, 0);
    PutFile(run.records[0]);
    const Capability capability = ListSegments("file").value().capability;
    uint64_t record_count = 0;
    for (uint32_t index = 0; index < 2; ++index) {
      User& user = AddUser();
      run.RunAppender(user.executor, *Open(user),
                      [&](uint64_t length) { return MakeData(length, ++record_count); });
      run.RunMigrations(user.executor, *user.transport, cluster_->storage_hosts()[index].GetAddress(),
                        capability);
    }
    FaultSchedule faults(*cluster_);
    faults.RestrictTo(kFaults[seed % kFaults.size()]);
    for (int round = 0; round < 2; ++round) EXPECT_OK(faults.RunRound());
    RunFor(3s);
    run.is_stopping = true;
    EXPECT_TRUE(cluster_->scheduler().RunUntil([&] { return run.actor_count == 0; }, 2min));
    const std::string contents = Read(Open(AddUser(), /*is_writable=*/false), 0, 16 * kMiB).value();
    uint64_t total_length = 0;
    for (const auto& [offset, record] : run.records) {
      EXPECT_TRUE(offset <= contents.size() && contents.substr(offset, record.size()) == record)
          << "offset " << offset;
      total_length += record.size();
    }
    if (!run.has_unknown_outcome) EXPECT_EQ(contents.size(), total_length);
    migration_count += run.migration_count;
    users_.clear();
    cluster_.reset();  // Its network refers to `faults`.
  }
  EXPECT_GT(migration_count, 30);
}

class LostGroupTest : public MigratedFileFixture {
 protected:
  void SetUp() override {
    StartCluster();
    cluster_->network().InterceptOutgoing([this](const InterceptedCall& call) {
      if (call.request.type != WriteRequest::kType) return;
      const WriteRequest request = Decode<WriteRequest>(call.request.body).value();
      groups_[AlignDown(request.offset, kMiB)] = request.target.object.group;
    });
    PutFile(data_);
  }

  // Both servers of the group of the unit at `offset` return with blank disks.
  void DestroyGroup(uint64_t offset) {
    const ClusterMap map = cluster_->WaitUntilSettled().value().map;
    for (const GroupMember& member : map.groups[groups_.at(offset).value].members) {
      StorageHost& host = cluster_->storage_hosts()[map.disks[member.disk.value].server.value];
      host.CutPower();
      for (SimulatedDisk& disk : host.disks()) disk.Wipe();
      host.Start();
    }
  }

  // Placement is random, and may give several units the group of the last one.
  uint64_t FindUnitOutsideLastGroup() const {
    uint64_t offset = 2 * kMiB;
    while (groups_.at(offset) == groups_.at(6 * kMiB)) offset += kMiB;
    return offset;
  }

  void AcceptLoss() {
    RunFor(5s);
    const ClusterMap map = cluster_->GetStatus().value().map;
    for (const GroupInfo& group : map.groups) {
      if (IsWaiting(map.disks, group)) EXPECT_OK(cluster_->AcceptLoss(map, group.id));
    }
    RunFor(10s);
  }

  // Returns the host of a present member of the group of the unit at `offset`.
  StorageHost& GetMemberHost(uint64_t offset, size_t member_index) {
    const ClusterMap map = cluster_->GetStatus().value().map;
    const DiskId disk = map.groups[groups_.at(offset).value].members.at(member_index).disk;
    return cluster_->storage_hosts()[map.disks[disk.value].server.value];
  }

  // Leaves a former member of the group at `offset` with the present data, while `update` replaces that. Both
  // present members then lose their flash drives, and the former one returns.
  void LoseGroupExceptForOldCopy(const std::function<void()>& update, uint64_t offset = 0) {
    LeaveOnlyOldCopy(update, offset);
    AcceptLoss();
  }

  void LeaveOnlyOldCopy(const std::function<void()>& update, uint64_t offset = 0) {
    StorageHost& former_host = GetMemberHost(offset, 1);
    former_host.Kill();
    RunFor(30s);
    update();
    const std::array hosts{&GetMemberHost(offset, 0), &GetMemberHost(offset, 1)};
    for (StorageHost* host : hosts) {
      host->CutPower();
      host->disks().back().Wipe();
      host->Start();
    }
    RunFor(3s);
    former_host.Start();
  }

  void AppendAndTruncate() {
    const File writer = Open(AddUser());
    ASSERT_OK(Write(writer, data_.size(), "removed"));
    Truncate(writer, data_.size());
    Close(writer);
  }

  std::string data_ = MakeData(6 * kMiB + 1000, 1);
  std::map<uint64_t, GroupId> groups_;  // By offset.
};

TEST_F(LostGroupTest, MigratedDataIsReadableAtOnceWithAnyCachedLayout) {
  const File stale = Open(AddUser(), /*is_writable=*/false);
  const File idle_writer = Open(AddUser());
  Migrate();
  const File current = Open(AddUser(), /*is_writable=*/false);
  DestroyGroup(0);
  for (const File& file : {stale, idle_writer, current, Open(AddUser(), /*is_writable=*/false)})
    EXPECT_TRUE(Read(file, 0, data_.size(), 5s).value() == data_);
}

TEST_F(LostGroupTest, FileIsWritableAndOldLayoutsAreRefusedAfterTheLossIsAccepted) {
  const File stale_reader = Open(AddUser(), /*is_writable=*/false);
  const File stale_writer = Open(AddUser());
  Migrate();
  DestroyGroup(2 * kMiB);
  RunFor(5s);
  // A write to another group of the segment leaves the lost one's units retired.
  const ClusterMap map = cluster_->GetStatus().value().map;
  const auto other = std::ranges::find_if(groups_, [&](const auto& entry) {
    return entry.first != 0 && !IsWaiting(map.disks, map.groups[entry.second.value]);
  });
  ASSERT_NE(other, groups_.end());
  const File writer = Open(AddUser());
  ASSERT_OK(Write(writer, other->first, "before"));
  data_.replace(other->first, 6, "before");
  EXPECT_TRUE(Read(writer, 0, data_.size()).value() == data_);
  AcceptLoss();
  ExpectContents(stale_reader, data_);
  ASSERT_OK(Write(stale_writer, 2 * kMiB + 10, "after"));
  data_.replace(2 * kMiB + 10, 5, "after");
  ExpectContents(stale_reader, data_);
  Migrate();
  EXPECT_EQ(CountReplicatedBytes(), 0);
  ExpectContents(writer, data_);
}

TEST_F(LostGroupTest, LostWriteGivesAnErrorAndNeverTheBytesOfTheBase) {
  Migrate();
  const File reader = Open(AddUser(), /*is_writable=*/false);
  const File writer = Open(AddUser());
  ASSERT_OK(Write(writer, 4 * kMiB, "lost"));
  Close(writer);
  DestroyGroup(4 * kMiB);
  EXPECT_FALSE(Read(reader, 4 * kMiB, 4, 10s).has_value());
  AcceptLoss();
  EXPECT_ERROR(Read(reader, 4 * kMiB, 4), ErrorCode::kCorrupt);
  EXPECT_TRUE(Read(reader, 0, 4 * kMiB).value() == data_.substr(0, 4 * kMiB));

  // A new base must not adopt the old bytes either.
  const File rewriter = Open(AddUser());
  ASSERT_OK(Write(rewriter, 4 * kMiB + 4, "new"));
  const Capability capability = ListSegments("file").value().capability;
  for (uint64_t command_id = 1; command_id < 4; ++command_id) {
    std::ignore = cluster_->CallServer(cluster_->storage_hosts()[0].GetAddress(),
                                       MigrateSegmentRequest{{capability.file, 1}, command_id, capability});
    RunFor(2s);
  }
  EXPECT_ERROR(Read(reader, 4 * kMiB, 4), ErrorCode::kCorrupt);
  EXPECT_EQ(Read(reader, 4 * kMiB + 4, 3).value(), "new");
}

TEST_F(LostGroupTest, AcceptedLossOfOneMemberKeepsReopenedBaseIfEveryWriteIsOnline) {
  Migrate();
  const File writer = Open(AddUser());
  const auto write = [&](uint64_t offset, const std::string& data) {
    ASSERT_OK(Write(writer, offset, data));
    data_.replace(offset, data.size(), data);
  };
  write(10, "before");
  StorageHost& survivor = GetMemberHost(0, 0);
  StorageHost& destroyed = GetMemberHost(0, 1);
  dropped_type_ = ListObjectsRequest::kType;  // The replacement gets only the new write.
  survivor.Kill();
  RunFor(3s);
  write(100, "during");
  destroyed.CutPower();
  destroyed.disks().back().Wipe();
  destroyed.Start();
  RunFor(3s);
  survivor.Start();
  dropped_type_.reset();
  AcceptLoss();
  ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
}

TEST_F(LostGroupTest, OldCopyDoesNotHideARetiredBase) {
  const File stale_reader = Open(AddUser(), /*is_writable=*/false);
  LoseGroupExceptForOldCopy([&] {
    data_ = MakeData(data_.size(), 2);
    PutFile(data_);
    Migrate();
  });
  ExpectContents(stale_reader, data_);
  ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
  PutFile("later");
  data_.replace(0, 5, "later");
  ExpectContents(stale_reader, data_);
  Migrate();
  EXPECT_EQ(CountReplicatedBytes(), 0);
  ExpectContents(stale_reader, data_);
}

TEST_F(LostGroupTest, OldCopyNeitherLengthensNorTruncatesARetiredBase) {
  const auto replace_file = [&](uint64_t size) {
    const File writer = Open(AddUser());
    Truncate(writer, 0);
    data_ = MakeData(size, size);
    ASSERT_OK(Write(writer, 0, data_));
    Close(writer);
  };
  for (const auto& [old_size, new_size] : {std::pair(kMiB, 100 * kKiB), std::pair(kKiB, kMiB)}) {
    replace_file(old_size);
    LoseGroupExceptForOldCopy([&, size = new_size] {
      replace_file(size);
      Migrate();
    });
    const File reader = Open(AddUser(), /*is_writable=*/false);
    ExpectContents(reader, data_);
    Migrate();
    ExpectContents(reader, data_);
    ASSERT_OK(cluster_->WaitUntilSettled());
  }
}

TEST_F(LostGroupTest, OldCopyOfAReopenedBaseGivesAnErrorAndDoesNotMigrate) {
  LoseGroupExceptForOldCopy([&] {
    PutFile(MakeData(data_.size(), 2));
    Migrate();
    PutFile("lost");
  });
  const File reader = Open(AddUser(), /*is_writable=*/false);
  EXPECT_ERROR(Read(reader, 100, 4), ErrorCode::kCorrupt);
  const Capability capability = ListSegments("file").value().capability;
  for (uint64_t command_id = 1; command_id < 4; ++command_id) {
    std::ignore = cluster_->CallServer(cluster_->storage_hosts()[0].GetAddress(),
                                       MigrateSegmentRequest{{capability.file, 0}, command_id, capability});
    RunFor(2s);
  }
  EXPECT_ERROR(Read(reader, 100, 4), ErrorCode::kCorrupt);
}

TEST_F(LostGroupTest, OldCopyDoesNotUndoTheTruncationOfAClosedFile) {
  constexpr uint64_t kSize = kMiB + 100;
  for (const bool grows_by_path : {false, true}) {
    SCOPED_TRACE(fmt::format("grows_by_path = {}", grows_by_path));
    SetUp();
    LoseGroupExceptForOldCopy(
        [&] {
          const File writer = Open(AddUser());
          Truncate(writer, kSize);
          Close(writer);
          Migrate();
        },
        2 * kMiB);
    std::string expected = data_.substr(0, kSize);
    if (grows_by_path) {
      expected.resize(data_.size());
      ASSERT_OK(Wait<TruncateReply>([&](auto done) {
        AddUser().core.CallMetadata(TruncateRequest{.path = {.path = "file"}, .size = expected.size()}, {},
                                    std::move(done));
      }));
    }
    const File writer = Open(AddUser());
    EXPECT_EQ(GetSize(writer), expected.size());
    ASSERT_OK(Write(writer, data_.size(), "end"));
    expected.resize(data_.size());
    ExpectContents(writer, expected + "end");
  }
}

TEST_F(LostGroupTest, OldCopyDoesNotUndoTheTruncationOfAFileWithAWriter) {
  for (const bool is_migrated : {false, true}) {
    SCOPED_TRACE(fmt::format("is_migrated = {}", is_migrated));
    SetUp();
    if (is_migrated) Migrate();  // The old copy then has only the data end of an eviction record.
    const File writer = Open(AddUser());
    LoseGroupExceptForOldCopy([&] { Truncate(writer, 0); });
    EXPECT_EQ(GetSize(writer), 0);
    ASSERT_OK(Write(writer, 2 * kMiB, "end"));
    ExpectContents(writer, std::string(2 * kMiB, '\0') + "end");
  }
}

TEST_F(LostGroupTest, OldCopyDoesNotFillTheHoleOfAFileThatHasGrownAgain) {
  for (const uint64_t offset : {uint64_t{0}, 2 * kMiB}) {
    SCOPED_TRACE(fmt::format("offset = {}", offset));
    SetUp();
    std::string expected = data_.substr(0, offset + 100);
    LoseGroupExceptForOldCopy(
        [&] {
          const File writer = Open(AddUser());
          Truncate(writer, expected.size());
          // More truncations than the history keeps.
          for (uint64_t count = 1; count <= 20; ++count) Truncate(writer, data_.size() + count);
          Close(writer);
        },
        offset);
    expected.resize(data_.size() + 20);
    ExpectContents(Open(AddUser(), /*is_writable=*/false), expected);
  }
}

TEST_F(LostGroupTest, OldCopyKeepsTheWritesThatFollowedATruncation) {
  const File writer = Open(AddUser());
  Truncate(writer, 10);
  ASSERT_OK(Write(writer, 100, "after the first truncation"));
  LoseGroupExceptForOldCopy([&] { Truncate(writer, 105); });
  ExpectContents(writer, data_.substr(0, 10) + std::string(90, '\0') + "after");
}

TEST_F(LostGroupTest, OldCopyServesNothingUntilANewLeaderHasReplayedTheTruncations) {
  const File writer = Open(AddUser());
  dropped_type_ = ReplayTruncationsRequest::kType;
  LoseGroupExceptForOldCopy([&] {
    Truncate(writer, 10);
    Truncate(writer, 100);
  });
  EXPECT_FALSE(Read(writer, 0, 100, 5s).has_value());
  MetadataHost* leader = cluster_->FindLeader();
  leader->Kill();
  dropped_type_.reset();
  ExpectContents(writer, data_.substr(0, 10) + std::string(90, '\0'));
  // The new member has not copied the truncated data meanwhile.
  leader->Start();
  ASSERT_OK(cluster_->CheckReplicasAreEqual(cluster_->WaitUntilSettled().value().map));
}

TEST_F(LostGroupTest, ReaderGetsNoOldDataPastTheSizeOfAClosedFile) {
  for (const uint64_t size : {0, 100}) {
    SCOPED_TRACE(fmt::format("size = {}", size));
    SetUp();
    const File stale_reader = Open(AddUser(), /*is_writable=*/false);
    LoseGroupExceptForOldCopy([&] {
      const File writer = Open(AddUser());
      Truncate(writer, size);
      Close(writer);
    });
    for (const File& reader : {Open(AddUser(), /*is_writable=*/false), stale_reader}) {
      for (const uint64_t length : {size + 1, 4 * kKiB, 2 * kMiB})
        EXPECT_TRUE(Read(reader, 0, length) == data_.substr(0, size)) << "length = " << length;
    }
  }
}

TEST_F(LostGroupTest, NewSegmentDoesNotInheritTheOldCopyOfARemovedOne) {
  LoseGroupExceptForOldCopy(
      [&] {
        const File writer = Open(AddUser());
        Truncate(writer, 0);
        Close(writer);
      },
      2 * kMiB);
  const GroupId lost_group = groups_.at(2 * kMiB);
  const File writer = Open(AddUser());
  for (int count = 0; count < 20; ++count) {
    Truncate(writer, 0);
    ASSERT_OK(Write(writer, kMiB, data_));
    for (const auto& [offset, group] : groups_) ASSERT_TRUE(offset == 0 || group != lost_group) << offset;
  }
}

class LostGroupRestoreTest : public LostGroupTest {
 protected:
  void MigrateNewVersion() {
    data_ = MakeData(data_.size(), 2);
    PutFile(data_);
    Migrate();
  }

  void BackUp() {
    RunFor(6s);  // Flushes the store.
    backup_ = cluster_->FindLeader()->image();
  }

  void Restore() {
    users_.clear();
    ASSERT_OK(cluster_->RestoreMetadata(backup_));
    RunFor(30s);
  }

  MemoryStoreImage backup_;
};

TEST_F(LostGroupRestoreTest, RestoreKeepsALossThatWasAcceptedAfterTheBackup) {
  LoseGroupExceptForOldCopy([&] {
    MigrateNewVersion();
    BackUp();
  });
  for (int count = 0; count < 2; ++count) {
    Restore();
    ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
  }
}

TEST_F(LostGroupRestoreTest, AttachmentRecordsTheLossOfTheMembersInTheBackup) {
  LeaveOnlyOldCopy([&] {
    MigrateNewVersion();
    BackUp();
  });
  Restore();
  ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
}

TEST_F(LostGroupRestoreTest, OldCopyDoesNotHideABaseFromAfterTheBackup) {
  BackUp();
  const uint64_t offset = FindUnitOutsideLastGroup();
  LoseGroupExceptForOldCopy([&] { MigrateNewVersion(); }, offset);
  Restore();
  const File reader = Open(AddUser(), /*is_writable=*/false);
  EXPECT_ERROR(Read(reader, offset, 4), ErrorCode::kCorrupt);
  EXPECT_EQ(Read(reader, 6 * kMiB, 4).value(), data_.substr(6 * kMiB, 4));
}

TEST_F(LostGroupRestoreTest, BaseFromAfterTheBackupOutlivesAnOldCopyOfTheSameSize) {
  for (const bool has_writer : {false, true}) {
    SCOPED_TRACE(fmt::format("has_writer = {}", has_writer));
    SetUp();
    LoseGroupExceptForOldCopy([&] {
      data_ = MakeData(data_.size(), has_writer ? 3 : 2);
      PutFile(data_);
      backup_ = BackUpWithDigests(/*must_settle=*/false);
      if (has_writer) Open(AddUser());
      Migrate();
    });
    Restore();
    RunFor(3min);  // Unadopted chunks are collected.
    ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
  }
}

TEST_F(LostGroupRestoreTest, OpenForWritingAfterTheBackupKeepsHolesAndTheModificationTime) {
  data_.resize(data_.size() + kMiB);
  const File writer = Open(AddUser());
  Truncate(writer, data_.size());
  Close(writer);
  Migrate();
  DestroyGroup(6 * kMiB);
  AcceptLoss();
  backup_ = BackUpWithDigests(/*must_settle=*/false);
  Close(Open(AddUser()));
  RunFor(6s);  // Flushes the store.
  const std::string key = MakeKey(Table::kInode, ListSegments("file").value().capability.file);
  const auto load_inode = [&] { return Decode<Inode>(cluster_->FindLeader()->image().at(key)).value(); };
  const Inode old_inode = load_inode();
  Restore();
  ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
  EXPECT_TRUE(load_inode().lost_ranges.empty());
  EXPECT_EQ(load_inode().attributes.modification_time, old_inode.attributes.modification_time);
}

TEST_F(LostGroupRestoreTest, OldCopyDoesNotUndoATruncationOfTheBackup) {
  for (const bool is_loss_accepted : {false, true}) {
    SCOPED_TRACE(fmt::format("is_loss_accepted = {}", is_loss_accepted));
    SetUp();
    LeaveOnlyOldCopy([&] {
      const File writer = Open(AddUser());
      Truncate(writer, 100);
      Close(writer);
      backup_ = BackUpWithDigests(/*must_settle=*/false);
    });
    if (is_loss_accepted) AcceptLoss();
    Restore();
    ExpectContents(Open(AddUser(), /*is_writable=*/false), data_.substr(0, 100));
  }
}

TEST_F(LostGroupRestoreTest, OpenForWritingAfterTheBackupKeepsAFileThatHadAnOldCopy) {
  std::string expected = data_.substr(0, 100);
  expected.resize(1000);
  LoseGroupExceptForOldCopy([&] {
    const File writer = Open(AddUser());
    Truncate(writer, 100);
    Truncate(writer, expected.size());
    Close(writer);
  });
  backup_ = BackUpWithDigests(/*must_settle=*/false);
  Close(Open(AddUser()));
  Restore();
  ExpectContents(Open(AddUser(), /*is_writable=*/false), expected);
}

// The backup has an attempt for segment 0 that is either uncommitted or yet to evict.
class BackupDuringMigrationTest : public LostGroupRestoreTest,
                                  public testing::WithParamInterface<MessageType> {
 protected:
  // `update` runs between the attempt's snapshot and the backup.
  void RestoreAfterLoss(const std::function<void()>& update) {
    dropped_type_ = GetParam();
    const Capability capability = ListSegments("file").value().capability;
    std::ignore = cluster_->CallServer(cluster_->storage_hosts()[0].GetAddress(),
                                       MigrateSegmentRequest{{capability.file, 0}, 1, capability});
    RunFor(2s);
    update();
    backup_ = BackUpWithDigests(/*must_settle=*/false);
    const auto attempt = backup_.lower_bound(MakeKey(Table::kAttempt));
    ASSERT_EQ(GetTable(attempt->first), Table::kAttempt);
    dropped_type_.reset();
    RunFor(20s);
    ASSERT_FALSE(cluster_->FindLeader()->image().contains(attempt->first));
    DestroyGroup(0);
    AcceptLoss();
    Restore();
  }
};

TEST_P(BackupDuringMigrationTest, LostOverwriteGivesAnError) {
  RestoreAfterLoss([&] { PutFile("overwrite"); });
  EXPECT_ERROR(Read(Open(AddUser(), /*is_writable=*/false), 0, 4), ErrorCode::kCorrupt);
}

TEST_P(BackupDuringMigrationTest, BaseWithoutOverwriteIsReadable) {
  RestoreAfterLoss([] {});
  EXPECT_TRUE(Read(Open(AddUser(), /*is_writable=*/false), 0, kMiB) == data_.substr(0, kMiB));
}

INSTANTIATE_TEST_SUITE_P(DroppedType, BackupDuringMigrationTest,
                         testing::Values(CommitAttemptRequest::kType, EvictExtentsRequest::kType));

class LostGroupExpiryTest : public LostGroupTest {
 protected:
  static constexpr Duration kExpiryInterval = 5min;

  LostGroupExpiryTest() { expiry_interval_ = kExpiryInterval; }
};

TEST_F(LostGroupExpiryTest, SurvivingOverwriteOutlastsTheExpiryOfEvictionRecords) {
  Migrate();
  data_ = MakeData(data_.size(), 2);
  PutFile(data_);
  // The record of the group with the base's last unit never expires.
  const uint64_t offset = FindUnitOutsideLastGroup();
  const GroupId lost_group = groups_.at(offset);
  LoseGroupExceptForOldCopy([] {}, offset);
  ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
  RunFor(3 * kExpiryInterval);
  ASSERT_NE(cluster_->GetStatus().value().map.groups[lost_group.value].expiry_version, 0);
  ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
}

TEST_F(LostGroupTest, BaseWhoseEvictionNeverEndsKeepsTheRetiredUnitsOfItsPredecessor) {
  Migrate();
  const File writer = Open(AddUser());
  ASSERT_OK(Write(writer, data_.size(), "appended"));
  Close(writer);
  dropped_type_ = EvictExtentsRequest::kType;
  const Capability capability = ListSegments("file").value().capability;
  std::ignore = cluster_->CallServer(cluster_->storage_hosts()[0].GetAddress(),
                                     MigrateSegmentRequest{{capability.file, 1}, 1, capability});
  RunFor(5s);
  DestroyGroup(2 * kMiB);
  AcceptLoss();
  const Result<std::string> contents = Read(Open(AddUser(), /*is_writable=*/false), 0, 6 * kMiB, 10s);
  ASSERT_OK(contents);
  EXPECT_TRUE(*contents == data_.substr(0, 6 * kMiB));
}

TEST_F(LostGroupTest, BaseMigratesAgainOnceItsDoubtfulDataIsOverwritten) {
  Migrate();
  const File writer = Open(AddUser());
  ASSERT_OK(Write(writer, 4 * kMiB, "lost"));
  Close(writer);
  DestroyGroup(4 * kMiB);
  AcceptLoss();
  data_ = MakeData(data_.size(), 2);
  PutFile(data_);
  Migrate();
  EXPECT_EQ(CountReplicatedBytes(), 0);
  ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
}

TEST_F(LostGroupTest, HolesBeforeAndAfterTheDataAreReadable) {
  const File writer = Open(AddUser());
  Truncate(writer, kMiB);
  ASSERT_OK(Write(writer, 4 * kMiB, "data"));
  Truncate(writer, 8 * kMiB);
  Close(writer);
  data_.resize(kMiB);
  data_.resize(8 * kMiB);
  data_.replace(4 * kMiB, 4, "data");
  Migrate();
  DestroyGroup(4 * kMiB);
  const Result<std::string> contents = Read(Open(AddUser(), /*is_writable=*/false), 0, 32 * kMiB, 10s);
  ASSERT_OK(contents);
  EXPECT_TRUE(*contents == data_);
}

TEST_F(LostGroupTest, MigrationRetiresABaseWhoseOnlyLaterWriteWasTruncated) {
  Migrate();
  AppendAndTruncate();
  Migrate();
  DestroyGroup(6 * kMiB);
  AcceptLoss();
  ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
}

class AutomaticRetirementTest : public LostGroupTest {
 protected:
  AutomaticRetirementTest() { is_migration_automatic_ = true; }

  uint64_t GetLastBaseId() {
    RunFor(6s);  // Flushes the store.
    return Decode<Counters>(cluster_->FindLeader()->image().at(MakeKey(Table::kCounters)))
        .value()
        .last_base_id.value;
  }

  void ExpectIndependenceOfTheLastGroup() {
    ASSERT_EQ(CountReplicatedBytes(), 0);  // So no storage server starts a migration.
    RunFor(40s);
    EXPECT_FALSE(cluster_->FindLeader()->image().contains(
        MakeKey(Table::kRewrite, ListSegments("file").value().capability.file)));
    DestroyGroup(6 * kMiB);
    AcceptLoss();
    ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
  }
};

TEST_F(AutomaticRetirementTest, BaseIsRetiredAfterItsOnlyLaterWriteWasTruncated) {
  Migrate();
  AppendAndTruncate();
  ExpectIndependenceOfTheLastGroup();
}

TEST_F(AutomaticRetirementTest, BaseIsRetiredAfterItsOnlyLaterWriteHasFailed) {
  Migrate();
  dropped_type_ = WriteRequest::kType;
  EXPECT_FALSE(Write(Open(AddUser()), 6 * kMiB, "failed", 1s).has_value());
  RunFor(5s);
  dropped_type_.reset();
  ExpectIndependenceOfTheLastGroup();
}

TEST_F(AutomaticRetirementTest, BaseWithALaterWriteIsEncodedAgainOnlyAfterItsTruncation) {
  Migrate();
  const uint64_t base_id = GetLastBaseId();
  const File writer = Open(AddUser());
  ASSERT_OK(Write(writer, data_.size(), "removed"));
  RunFor(25s);
  EXPECT_EQ(GetLastBaseId(), base_id);
  Truncate(writer, data_.size());
  ExpectIndependenceOfTheLastGroup();
}

TEST_F(LostGroupTest, MigrationCoversAHoleThatWasAddedAfterTheLastBase) {
  data_.resize(8 * kMiB);
  PutFile(data_);  // Records the group of the last unit.
  data_.resize(6 * kMiB);
  const File writer = Open(AddUser());
  Truncate(writer, data_.size());
  Close(writer);
  Migrate();
  data_.resize(8 * kMiB);
  const File extender = Open(AddUser());
  Truncate(extender, data_.size());
  Close(extender);
  Migrate();
  DestroyGroup(7 * kMiB);
  const Result<std::string> contents = Read(Open(AddUser(), /*is_writable=*/false), 0, data_.size(), 10s);
  ASSERT_OK(contents);
  EXPECT_TRUE(*contents == data_);
}

// LOSS721, expected to fail.
TEST_F(LostGroupTest, KnownIssueWriteToAnotherGroupExposesTheUnitsOfALostOne) {
  Migrate();
  const auto other = std::ranges::find_if(
      groups_, [&](const auto& entry) { return entry.first > kMiB && entry.second != groups_.at(6 * kMiB); });
  ASSERT_NE(other, groups_.end());
  const File writer = Open(AddUser());
  ASSERT_OK(Write(writer, other->first, "write"));
  Close(writer);
  DestroyGroup(6 * kMiB);
  AcceptLoss();
  const Result<std::string> contents = Read(Open(AddUser(), /*is_writable=*/false), 6 * kMiB, 4);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(contents.has_value()), "contents");
}

// HANG290, expected to fail.
TEST_F(LostGroupTest, KnownIssueReadAtTheEndOfAFileWithAWriterWaits) {
  Migrate();
  Open(AddUser());
  const File reader = Open(AddUser(), /*is_writable=*/false);
  DestroyGroup(6 * kMiB);
  const Result<std::string> contents = Read(reader, 0, data_.size() + 1, 10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(contents.has_value()), "contents");
}

TEST_F(LostGroupTest, SizeOfAnOpenFileOutlivesItsObjects) {
  const File writer = Open(AddUser());
  const uint64_t offset = data_.size();
  ASSERT_OK(Write(writer, offset, "unreported"));
  Migrate();
  DestroyGroup(6 * kMiB);
  AcceptLoss();
  ExpectContents(Open(AddUser(), /*is_writable=*/false), data_ + "unreported");
}

}  // namespace
}  // namespace fairfs
