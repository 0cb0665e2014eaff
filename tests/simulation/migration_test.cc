// Scripted migrations by the production workers and leader. journal/migration-protocol.md has the rules.
#include "protocol/backlog_messages.h"
#include "protocol/eviction_messages.h"
#include "simulation/migration_checks.h"
#include "simulation/scenario.h"

namespace fairfs {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::SizeIs;

constexpr uint64_t kSecondSegment = kFirstSegmentSize;
constexpr ErasureCode kCode{2, 2};

class MigrationScenario : public Scenario {
 protected:
  static ClusterOptions BuildOptions(bool is_automatic = false) {
    return {.storage_host_count = 6,
            .disk = {.size = 32 * kMiB},
            .flash_per_host = 1,
            .flash = {.size = 32 * kMiB, .max_latency = 100us},
            .erasure_code = kCode,
            .migration = MigrationOptions{.config = {.is_automatic = is_automatic},
                                          .geometry = {64 * kKiB, 4 * kKiB, 256 * kKiB}}};
  }

  void StartCluster(const ClusterOptions& options = BuildOptions()) {
    Scenario::StartCluster(options);
    cluster_->network().InterceptOutgoing([this](const InterceptedCall& call) {
      if (!call.done || call.request.type != held_type_) return;
      held_type_ = 0;
      held_host_ = call.host;
      held_calls_.push_back({Address(call.address), call.request, std::exchange(call.done, nullptr)});
    });
  }

  void TearDown() override {
    held_calls_.clear();
    Scenario::TearDown();
  }

  // Starts a migration of file 0, and runs until a host has sent a request of `type`, which gets no further.
  void MigrateUntil(MessageType type) {
    held_type_ = type;
    result_.reset();
    cluster_->StartMigration(0, [this](Result<void> result) { result_ = std::move(result); });
    ASSERT_TRUE(cluster_->scheduler().RunUntil([&] { return held_type_ == 0; }, 10s));
  }

  // Delivers the held request, and returns its reply without passing it to its sender.
  template <typename Request>
  Result<typename Request::Reply> DeliverHeldRequest() {
    const HeldCall& call = held_calls_.back();
    return cluster_->CallServer(call.address, Decode<Request>(call.request.body).value());
  }

  void FailHeldRequest() {
    held_calls_.back().done(MakeError(ErrorCode::kOutcomeUnknown, "the request was held"));
  }

  Result<void> WaitForMigration() {
    if (cluster_->scheduler().RunUntil([&] { return result_.has_value(); }, 120s)) return *result_;
    return MakeError(ErrorCode::kDeadlineExceeded, "the migration has not ended");
  }

  SimulatedHost& GetHeldHost() {
    return **std::ranges::find(cluster_->hosts(), held_host_, &SimulatedHost::name);
  }

  std::vector<BaseRecord> ListBases() { return WaitForWholeBases(*cluster_).value(); }
  uint64_t CountObjectBytes() { return fairfs::CountObjectBytes(*cluster_).value(); }

  void ExpectRuns(uint64_t offset, uint64_t length, const std::vector<DataRun>& expected) {
    for (uint32_t client = 0; client < cluster_->client_hosts().size(); ++client)
      EXPECT_EQ(Run(client, MakeRead(offset, length)).runs, expected) << "client " << client;
  }

  void CloseEverywhere(uint32_t file = 0) {
    for (ClientHost& client : cluster_->client_hosts()) client.CloseFile(file);
    RunFor(100ms);
  }

  // Makes every flash drive tell its worker that `fraction` of it is used.
  void ForgeFlashUsage(double fraction) {
    cluster_->network().InterceptOutgoing([fraction](const InterceptedCall& call) {
      if (call.request.type != InspectDiskRequest::kType) return;
      call.done = [fraction, done = std::move(call.done)](Result<Message> message) mutable {
        if (message) {
          InspectDiskReply reply = Decode<InspectDiskReply>(message->body).value();
          reply.used_fraction = fraction;
          message->body = Encode(reply);
        }
        done(std::move(message));
      };
    });
  }

  // Makes every disk tell the leader that a fifth of it is free.
  void ForgeCrowdedDisks() {
    cluster_->network().InterceptOutgoing([](const InterceptedCall& call) {
      if (call.request.type != HeartbeatRequest::kType) return;
      HeartbeatRequest heartbeat = Decode<HeartbeatRequest>(call.request.body).value();
      for (DiskReport& report : heartbeat.disks) report.free_bytes = report.capacity_bytes / 5;
      call.request.body = Encode(heartbeat);
    });
  }

  uint64_t GetChargedBytes() {
    return cluster_->CallServer(cluster_->FindLeader()->GetAddress(), ListQuotasRequest())
        .value()
        .quotas.at(0)
        .used_bytes;
  }

 private:
  struct HeldCall {
    Address address;
    Message request;
    Callback<Message> done;
  };

  MessageType held_type_ = 0;
  std::string held_host_;
  std::vector<HeldCall> held_calls_;
  std::optional<Result<void>> result_;
};

TEST_F(MigrationScenario, SparseFileKeepsItsBytesHolesAndSize) {
  StartCluster();
  const OperationId middle = Run(1, MakeWrite(kSecondSegment + 8, 700 * kKiB)).id;
  const OperationId last = Run(2, MakeWrite(3 * kGiB)).id;
  ASSERT_OK(cluster_->MigrateFile(0));

  EXPECT_EQ(CountObjectBytes(), 0);
  const std::vector<BaseRecord> bases = ListBases();
  ASSERT_THAT(bases, SizeIs(3));
  EXPECT_THAT(bases[1].data_ranges,
              ElementsAre(ByteRange{kSecondSegment + 8, kSecondSegment + 8 + 700 * kKiB}));
  const uint64_t end = kSecondSegment + 8 + 700 * kKiB;
  ExpectRuns(0, end + 8,
             {{0, kLength, first_write_},
              {kLength, kSecondSegment + 8, kNoWrite},
              {kSecondSegment + 8, end, middle},
              {end, end + 8, kNoWrite}});
  ExpectRuns(3 * kGiB, 2 * kLength, {{3 * kGiB, 3 * kGiB + kLength, last}});
  EXPECT_EQ(Run(0, {.kind = OperationKind::kGetSize}).result_size, 3 * kGiB + kLength);
}

// A larger size in the inode would tell readers that the holes below it are settled.
TEST_F(MigrationScenario, ChangesNoAttributeOrQuotaUsage) {
  StartCluster();
  Run(1, MakeWrite(kSecondSegment));
  const auto describe = [&] {
    const Address leader = cluster_->FindLeader()->GetAddress();
    return Encode(cluster_->CallServer(leader, StatRequest{.path = MakeFilePath(0)}).value()) +
           Encode(cluster_->CallServer(leader, ListQuotasRequest()).value());
  };
  const std::string before = describe();
  ASSERT_OK(cluster_->MigrateFile(0));
  EXPECT_EQ(describe(), before);
}

TEST_F(MigrationScenario, CommandIsChargedToItsCaller) {
  StartCluster();
  std::set<JobId> caller_jobs;
  std::set<JobId> jobs;
  bool is_recording = true;
  cluster_->network().InterceptOutgoing([&](const InterceptedCall& call) {
    if (!is_recording) return;
    if (call.request.type == MigrateSegmentRequest::kType)
      caller_jobs.insert(Decode<MigrateSegmentRequest>(call.request.body)->capability.job);
    if (call.request.type == ReadRequest::kType) jobs.insert(Decode<ReadRequest>(call.request.body)->tag.job);
    if (call.request.type == WriteChunkRequest::kType)
      jobs.insert(Decode<WriteChunkRequest>(call.request.body)->tag.job);
  });
  ASSERT_OK(cluster_->MigrateFile(0));
  is_recording = false;
  EXPECT_THAT(caller_jobs, ElementsAre(testing::Ne(JobId())));
  EXPECT_EQ(jobs, caller_jobs);
}

TEST_F(MigrationScenario, RequestsAreChargedToTheWriterAndAtMostOneMebibyte) {
  ClusterOptions options = BuildOptions(/*is_automatic=*/true);
  options.migration->geometry = {};
  StartCluster(options);
  Run(1, MakeWrite(kSecondSegment, 6 * kMiB));
  CloseEverywhere();
  Run(1, MakeWrite());
  std::set<JobId> jobs;
  uint64_t max_length = 0;
  bool is_recording = true;
  cluster_->network().InterceptOutgoing([&](const InterceptedCall& call) {
    if (!is_recording) return;
    if (call.request.type == ReadRequest::kType) jobs.insert(Decode<ReadRequest>(call.request.body)->tag.job);
    if (call.request.type != WriteChunkRequest::kType) return;
    jobs.insert(Decode<WriteChunkRequest>(call.request.body)->tag.job);
    max_length = std::max<uint64_t>(max_length, call.request.payload.size());
  });
  CloseEverywhere();
  RunFor(30s);
  is_recording = false;
  EXPECT_EQ(CountObjectBytes(), 0);
  EXPECT_THAT(jobs, ElementsAre(MakeJobId("job1")));
  EXPECT_EQ(max_length, kMiB);
}

TEST_F(MigrationScenario, OverwriteIsEncodedAgainAndReplacesTheChunks) {
  StartCluster();
  ASSERT_OK(cluster_->MigrateFile(0));
  const BaseId first = ListBases().at(0).id;
  ASSERT_OK(cluster_->MigrateFile(0));
  EXPECT_THAT(ListBases(), ElementsAre(Field(&BaseRecord::id, first)));

  const OperationId overwrite = Run(1, MakeWrite(1024, 512)).id;
  ASSERT_OK(cluster_->MigrateFile(0));
  EXPECT_THAT(ListBases(), ElementsAre(Field(&BaseRecord::id, testing::Gt(first))));
  EXPECT_EQ(CountObjectBytes(), 0);
  ExpectRuns(0, kLength, {{0, 1024, first_write_}, {1024, 1536, overwrite}, {1536, kLength, first_write_}});
}

TEST_F(MigrationScenario, WriteDuringTheAttemptStaysOnTop) {
  StartCluster();
  MigrateUntil(CommitAttemptRequest::kType);
  const OperationId overwrite = Run(1, MakeWrite(0, 512)).id;
  FailHeldRequest();
  ASSERT_OK(WaitForMigration());
  EXPECT_EQ(CountObjectBytes(), 512);
  ExpectRuns(0, kLength, {{0, 512, overwrite}, {512, kLength, first_write_}});
}

TEST_F(MigrationScenario, RetryOfAMigratedWriteTakesEffectOnce) {
  StartCluster();
  DropMessages(WriteRequest::kType, /*is_reply=*/true, GetClient(1));
  const OperationId retried = Submit(1, MakeWrite());
  RunFor(100ms);
  const OperationId later = Run(2, MakeWrite()).id;
  ASSERT_OK(cluster_->MigrateFile(0));
  HealNetwork();
  ExpectSuccess(retried);
  EXPECT_EQ(CountObjectBytes(), 0);
  ExpectRuns(0, kLength, {{0, kLength, later}});
}

TEST_F(MigrationScenario, OldImageOfAMemberDoesNotHideTheBase) {
  StartCluster();
  const MemoryImage old_image = secondary_->disks().back().image();
  const OperationId later = Run(1, MakeWrite()).id;
  ASSERT_OK(cluster_->MigrateFile(0));
  primary_->CutPower();
  secondary_->CutPower();
  secondary_->disks().back().ReplaceImage(old_image);
  secondary_->Start();
  primary_->Start();
  ASSERT_OK(cluster_->WaitUntilSettled());
  ExpectRuns(0, kLength, {{0, kLength, later}});
}

TEST_F(MigrationScenario, TruncatedDataDoesNotReturn) {
  StartCluster();
  Run(1, MakeWrite(kSecondSegment));
  ASSERT_OK(cluster_->MigrateFile(0));
  Run(1, MakeTruncation(512));
  EXPECT_THAT(ListBases(), SizeIs(1));

  const OperationId last = Run(2, MakeWrite(kSecondSegment + 1024, 8)).id;
  const std::vector<DataRun> expected{{0, 512, first_write_},
                                      {512, kSecondSegment + 1024, kNoWrite},
                                      {kSecondSegment + 1024, kSecondSegment + 1032, last}};
  ExpectRuns(0, kSecondSegment + kLength, expected);
  Run(2, MakeWrite(kSecondSegment + 1024, 8));
  Run(2, MakeTruncation(0));
  EXPECT_THAT(ListBases(), IsEmpty());
  const OperationId rewrite = Run(0, MakeWrite(1024, 8)).id;
  ExpectRuns(0, kLength, {{0, 1024, kNoWrite}, {1024, 1032, rewrite}});
}

TEST_F(MigrationScenario, TruncationRefusesTheCommit) {
  StartCluster();
  MigrateUntil(CommitAttemptRequest::kType);
  Run(1, MakeTruncation(512));
  Run(1, MakeTruncation(kLength));
  EXPECT_ERROR(DeliverHeldRequest<CommitAttemptRequest>(), ErrorCode::kWouldBlock);
  FailHeldRequest();
  ASSERT_OK(WaitForMigration());
  EXPECT_THAT(ListBases(), SizeIs(1));
  ExpectRuns(0, kLength, {{0, 512, first_write_}, {512, kLength, kNoWrite}});
}

TEST_F(MigrationScenario, RestartOfAChunkDiskRefusesTheCommit) {
  StartCluster();
  MigrateUntil(CommitAttemptRequest::kType);
  const ClusterMap map = cluster_->GetStatus().value().map;
  const auto chunks = ListStoredChunks(*cluster_).value();
  for (const auto& [location, description] : chunks) {
    StorageHost& host = cluster_->storage_hosts().at(map.FindDisk(location.second)->server.value);
    if (&host == &GetHeldHost()) continue;
    host.Kill();
    host.Start();
    break;
  }
  RunFor(2s);
  EXPECT_ERROR(DeliverHeldRequest<CommitAttemptRequest>(), ErrorCode::kWouldBlock);
  FailHeldRequest();
  ASSERT_OK(WaitForMigration());
  ExpectData(0, first_write_);
}

// The first attempt has listed a hole that only the second one's base has data for.
TEST_F(MigrationScenario, AttemptThatListedBeforeAnotherCommitIsRefused) {
  for (const MessageType type : {BeginAttemptRequest::kType, CommitAttemptRequest::kType}) {
    TearDown();
    StartCluster();
    MigrateUntil(type);
    GetHeldHost().SetPaused(true);
    const OperationId filling = Run(1, MakeWrite(kLength)).id;
    ASSERT_OK(WaitForMigration());  // By another server, once the claim has expired.
    if (type == BeginAttemptRequest::kType) {
      EXPECT_ERROR(DeliverHeldRequest<BeginAttemptRequest>(), ErrorCode::kWouldBlock);
    } else {
      EXPECT_ERROR(DeliverHeldRequest<CommitAttemptRequest>(), ErrorCode::kWouldBlock);
    }
    GetHeldHost().SetPaused(false);
    ExpectRuns(0, 2 * kLength, {{0, kLength, first_write_}, {kLength, 2 * kLength, filling}});
  }
}

TEST_F(MigrationScenario, AttemptOfADeadWorkerIsAbortedAndItsChunksAreDeleted) {
  StartCluster();
  MigrateUntil(CommitAttemptRequest::kType);
  const BaseId abandoned = ListStoredChunks(*cluster_).value().begin()->second.base.id;
  GetHeldHost().Kill();
  GetHeldHost().Start();
  ASSERT_OK(WaitForMigration());
  EXPECT_THAT(ListBases(), ElementsAre(Field(&BaseRecord::id, testing::Gt(abandoned))));
}

TEST_F(MigrationScenario, NextLeaderFinishesEvictionsAndDeletions) {
  StartCluster();
  MigrateUntil(EvictExtentsRequest::kType);
  GetHeldHost().CutPower();
  ASSERT_OK(WaitForMigration());
  EXPECT_EQ(CountObjectBytes(), 0);
  GetHeldHost().Start();

  Run(1, MakeWrite());
  MigrateUntil(DeleteChunksRequest::kType);
  GetHeldHost().CutPower();
  ASSERT_OK(WaitForMigration());
  RunFor(3s);
  EXPECT_EQ(ListStoredChunks(*cluster_).value().size(), 4);
}

TEST_F(MigrationScenario, DeletionRemovesTheChunksOnceTheFileIsClosed) {
  StartCluster();
  Run(1, MakeWrite(kSecondSegment));
  ASSERT_OK(cluster_->MigrateFile(0));
  Run(1, {.kind = OperationKind::kUnlink});
  RunFor(1s);
  ExpectData(0, first_write_);
  CloseEverywhere();
  RunFor(1s);
  EXPECT_THAT(ListStoredChunks(*cluster_).value(), IsEmpty());
}

TEST_F(MigrationScenario, MigratedDataSurvivesTheLossOfBothServersOfItsGroup) {
  StartCluster();
  ASSERT_OK(cluster_->MigrateFile(0));
  WipeDisks(*primary_);
  WipeDisks(*secondary_);
  ExpectRuns(0, kLength, {{0, kLength, first_write_}});
}

TEST_F(MigrationScenario, BitFlipInTheWorkerDoesNotReachAChunk) {
  Buffer received;
  bool is_flipped = false;
  ProcessExecutor* executor = nullptr;
  ClusterOptions options = BuildOptions();
  options.migration->offload = [&](Task work, Task done) {
    if (!received.empty() && !std::exchange(is_flipped, true)) received.data()[100] ^= 1;
    work();
    executor->Post(std::move(done));
  };
  StartCluster(options);
  ProcessExecutor thread(cluster_->scheduler(), "thread");
  executor = &thread;
  cluster_->network().InterceptOutgoing([&](const InterceptedCall& call) {
    if (call.request.type != ReadRequest::kType || is_flipped) return;
    call.done = [&, done = std::move(call.done)](Result<Message> reply) mutable {
      if (reply) received = reply->payload = Buffer::CopyFrom(reply->payload.view());
      done(std::move(reply));
    };
  });
  ASSERT_OK(cluster_->MigrateFile(0));
  EXPECT_TRUE(is_flipped);
  EXPECT_EQ(CountObjectBytes(), 0);
  ExpectData(0, first_write_);
}

TEST_F(MigrationScenario, BitFlipInASourceOfADecodingDoesNotReachAChunk) {
  StartCluster();
  ASSERT_OK(cluster_->MigrateFile(0));
  Run(0, MakeWrite(kLength));
  bool has_failed = false;
  bool is_flipped = false;
  Buffer received;
  cluster_->network().InterceptOutgoing([&](const InterceptedCall& call) {
    if (call.request.type != ReadChunkRequest::kType || is_flipped) return;
    call.done = [&, done = std::move(call.done)](Result<Message> reply) mutable {
      if (!std::exchange(has_failed, true)) return done(MakeError(ErrorCode::kCorrupt, "injected"));
      // The first source has been verified, and waits for this one.
      if (!received.empty() && !std::exchange(is_flipped, true)) received.data()[100] ^= 1;
      if (reply) received = reply->payload = Buffer::CopyFrom(reply->payload.view());
      done(std::move(reply));
    };
  });
  ASSERT_OK(cluster_->MigrateFile(0));
  ASSERT_TRUE(is_flipped);
  ExpectData(1, first_write_);
}

TEST_F(MigrationScenario, FileWhosePolicyNamesServersIsRefused) {
  StartCluster();
  ASSERT_OK(cluster_->CreateFile(1, LayoutPolicy{.servers = {ServerId{0}, ServerId{1}}}));
  EXPECT_ERROR(cluster_->MigrateFile(1), ErrorCode::kUnsupported);
}

TEST_F(MigrationScenario, ClosedFileLeavesFlashWithItsFirstSegmentAndASmallOneStays) {
  StartCluster(BuildOptions(/*is_automatic=*/true));
  Run(1, MakeWrite(kSecondSegment));
  ASSERT_OK(cluster_->CreateFile(1));
  Run(0, {.kind = OperationKind::kWrite, .file = 1, .length = 512});
  CloseEverywhere(1);
  RunFor(30s);
  const MigrationStatus waiting = cluster_->GetStatus().value().migration;
  EXPECT_EQ(waiting.unencoded_bytes, 2 * kLength + 512);
  EXPECT_GT(waiting.backlog_age, 25s);

  CloseEverywhere();
  RunFor(30s);
  EXPECT_THAT(ListBases(), SizeIs(2));
  const MigrationStatus finished = cluster_->GetStatus().value().migration;
  EXPECT_EQ(finished.unencoded_bytes, 512);
  EXPECT_EQ(finished.backlog_age, std::nullopt);
  ExpectData(0, first_write_);
}

TEST_F(MigrationScenario, HeaderThatIsWrittenAfterTheMigrationLeavesFlash) {
  StartCluster(BuildOptions(/*is_automatic=*/true));
  CloseEverywhere();
  ASSERT_OK(cluster_->CreateFile(1));
  Run(0, {.kind = OperationKind::kWrite, .file = 1, .offset = kSecondSegment, .length = kLength});
  CloseEverywhere(1);
  RunFor(30s);
  const uint64_t old_bytes = cluster_->GetStatus().value().migration.unencoded_bytes;
  Run(0, {.kind = OperationKind::kWrite, .file = 1, .length = 512});
  CloseEverywhere(1);
  RunFor(15s);
  EXPECT_EQ(cluster_->GetStatus().value().migration.unencoded_bytes, old_bytes);
}

TEST_F(MigrationScenario, ShortFlashLosesOpenAndSmallFilesToo) {
  StartCluster(BuildOptions(/*is_automatic=*/true));
  Run(1, MakeWrite(kSecondSegment));
  ASSERT_OK(cluster_->CreateFile(1));
  Run(0, {.kind = OperationKind::kWrite, .file = 1, .length = 512});
  CloseEverywhere(1);
  ForgeFlashUsage(0.65);
  RunFor(20s);
  EXPECT_THAT(ListBases(), SizeIs(3));
  EXPECT_EQ(CountObjectBytes(), 0);
}

TEST_F(MigrationScenario, ClusterWithoutFlashEncodesOnlyColdData) {
  ClusterOptions options = BuildOptions(/*is_automatic=*/true);
  options.flash_per_host = 0;
  options.migration->config.cold_age = 30s;
  StartCluster(options);
  CloseEverywhere();
  RunFor(20s);
  EXPECT_EQ(CountObjectBytes(), kLength);
  RunFor(20s);
  EXPECT_EQ(CountObjectBytes(), 0);
  ExpectData(0, first_write_);
}

TEST_F(MigrationScenario, NothingMigratesAutomaticallyIfThatIsOff) {
  ClusterOptions options = BuildOptions();
  options.migration->config.cold_age = 1s;
  StartCluster(options);
  CloseEverywhere();
  ForgeFlashUsage(0.65);
  RunFor(20s);
  EXPECT_EQ(CountObjectBytes(), kLength);
}

TEST_F(MigrationScenario, ColdDataThatWouldGrowStaysOnCrowdedDisks) {
  ClusterOptions options = BuildOptions(/*is_automatic=*/true);
  options.flash_per_host = 0;
  options.migration->geometry = {};
  options.migration->config.cold_age = 10s;
  StartCluster(options);
  ForgeCrowdedDisks();
  // By its size, the second segment would fill a stripe.
  Run(1, MakeWrite(kSecondSegment));
  Run(1, MakeWrite(3 * kMiB - kLength));
  CloseEverywhere();
  RunFor(30s);
  EXPECT_EQ(CountObjectBytes(), 3 * kLength);

  // Two full data chunks take as much as two copies.
  Run(1, MakeWrite(kSecondSegment, 2 * kMiB));
  CloseEverywhere();
  RunFor(120s);
  EXPECT_EQ(CountObjectBytes(), kLength);
  ASSERT_OK(cluster_->MigrateFile(0));
  EXPECT_EQ(CountObjectBytes(), 0);
}

TEST_F(MigrationScenario, SegmentWithTooManyHolesMigratesOnlyIfFewAreStored) {
  constexpr uint64_t kStride = 200;
  constexpr uint64_t kCount = kMaxDataRangeCount + 200;
  StartCluster();
  for (uint64_t index = 0; index < kCount; ++index) Run(1, MakeWrite(kSecondSegment + index * kStride, 8));
  CloseEverywhere();
  EXPECT_ERROR(cluster_->MigrateFile(0), ErrorCode::kUnsupported);
  EXPECT_THAT(ListBases(), SizeIs(1));
  EXPECT_EQ(CountObjectBytes(), 8 * kCount);

  Run(1, MakeWrite(kSecondSegment, 199 * kStride));
  CloseEverywhere();
  ASSERT_OK(cluster_->MigrateFile(0));
  EXPECT_THAT(ListBases().at(1).data_ranges, SizeIs(kMaxDataRangeCount));
}

TEST_F(MigrationScenario, OpenSegmentWithTooManyHolesMigratesSoonAfterTheyAreFilled) {
  constexpr uint64_t kStride = 200;
  constexpr uint64_t kCount = kMaxDataRangeCount + 200;
  StartCluster(BuildOptions(/*is_automatic=*/true));
  for (uint64_t index = 0; index < kCount; ++index) Run(1, MakeWrite(kSecondSegment + index * kStride, 192));
  ForgeFlashUsage(0.7);
  RunFor(150s);
  EXPECT_GE(CountObjectBytes(), 192 * kCount);

  Run(1, MakeWrite(kSecondSegment, kCount * kStride));
  RunFor(15s);
  EXPECT_EQ(CountObjectBytes(), 0);
}

TEST_F(MigrationScenario, TruncatedBytesAreChargedUntilACommandRewritesTheirBase) {
  StartCluster();
  ASSERT_OK(cluster_->MigrateFile(0));
  Run(1, MakeTruncation(kLength - 8));
  EXPECT_EQ(GetChargedBytes(), kLength);
  Run(1, MakeTruncation(kLength - 16));
  CloseEverywhere();
  EXPECT_EQ(GetChargedBytes(), kLength);
  ASSERT_OK(cluster_->MigrateFile(0));
  EXPECT_EQ(GetChargedBytes(), kLength - 16);
  Run(1, MakeTruncation(8));
  Run(1, MakeTruncation(0));
  EXPECT_EQ(GetChargedBytes(), 0);
}

TEST_F(MigrationScenario, NextLeaderRewritesATruncatedBase) {
  StartCluster(BuildOptions(/*is_automatic=*/true));
  ASSERT_OK(cluster_->MigrateFile(0));
  Run(1, MakeTruncation(512));
  CloseEverywhere();
  EXPECT_EQ(GetChargedBytes(), kLength);
  MetadataHost& leader = *cluster_->FindLeader();
  leader.CutPower();
  leader.Start();
  RunFor(30s);
  EXPECT_THAT(ListBases(), ElementsAre(Field(&BaseRecord::data_ranges, ElementsAre(ByteRange{0, 512}))));
  EXPECT_EQ(GetChargedBytes(), 512);
  ExpectRuns(0, kLength, {{0, 512, first_write_}});
}

TEST_F(MigrationScenario, TruncationRemovesABaseWithoutRemainingData) {
  StartCluster();
  Run(1, MakeWrite(kSecondSegment + kLength));
  ASSERT_OK(cluster_->MigrateFile(0));
  Run(1, MakeTruncation(kSecondSegment + 8));
  EXPECT_THAT(ListBases(), SizeIs(1));
  EXPECT_EQ(GetChargedBytes(), kSecondSegment + 8);
  ExpectRuns(kSecondSegment, 3 * kLength, {{kSecondSegment, kSecondSegment + 8, kNoWrite}});
}

}  // namespace
}  // namespace fairfs
