// The storage servers' rules of journal/migration-protocol.md. The test is the clients, the worker and the
// leader of one object, which no layout names.
#include "protocol/extent_messages.h"
#include "replication/peer_messages.h"
#include "simulation/fault_schedule.h"
#include "simulation/object_driver.h"
#include "simulation/scenario.h"

namespace fairfs {
namespace {

using testing::ElementsAre;

constexpr uint32_t kCell = ObjectDriver::kCellLength;
constexpr uint32_t kSegment = 9;
constexpr ByteRange kRange{0, 4 * kMiB};
constexpr BaseId kBase{5};

class EvictionTest : public Scenario {
 protected:
  void Start(ClusterOptions options = {.storage_host_count = 4}, uint64_t seed = 1) {
    driver_.reset();
    options.checks_durability = false;
    StartCluster(options, PlantedBug::kNone, seed);
    object_ = Decode<WriteRequest>(last_write_request_.body).value().target.object;
    object_.segment = kSegment;
    driver_.emplace(*cluster_, object_);
  }

  Result<WithPayload<WriteReply>> Write(uint64_t offset, uint64_t value, BaseId base = {},
                                        std::optional<Version> limit = {}) {
    last_write_ = driver_->MakeWrite(offset, value, base);
    last_write_.version_limit = limit;
    return driver_->Run(last_write_, ObjectDriver::MakeCell(value));
  }
  Result<WithPayload<ReadReply>> Read(ByteRange range, BaseId base, size_t member_index = 0) {
    const auto length = static_cast<uint32_t>(range.end - range.begin);
    return driver_->Run(ReadRequest{driver_->MakeTarget(base, generation_), {}, range.begin, length}, {},
                        member_index);
  }
  SnapshotObjectReply TakeSnapshot() {
    return driver_->Run(SnapshotObjectRequest{driver_->MakeTarget({}, generation_), kRange}).value().body;
  }
  EvictExtentsRequest MakeEviction(const ObjectSnapshot& snapshot, BaseId base = kBase) const {
    return driver_->MakeEviction({kRange, snapshot.version, base, snapshot.data_end});
  }
  // Returns the retired end.
  uint64_t Evict(const ObjectSnapshot& snapshot, BaseId base = kBase) {
    return driver_->Run(MakeEviction(snapshot, base)).value().body.retired_ends.at(0);
  }
  DataEndReply QueryObject() {
    return driver_->Run(DataEndRequest{driver_->MakeTarget({}, generation_)}).value().body;
  }
  void Truncate(uint64_t size) {
    ASSERT_OK(driver_->Run(
        TruncateObjectsRequest{.group = group_, .objects = {{object_.file, kSegment, ++generation_, size}}}));
  }

  // Both members have the record of `kBase`, and not the first cell.
  void ExpectFirstCellIsEvicted() {
    const ClusterMap map = cluster_->WaitUntilSettled().value().map;
    EXPECT_OK(cluster_->CheckReplicasAreEqual(map));
    EXPECT_OK(cluster_->ScrubObjects(map));
    for (const size_t member_index : {0, 1}) {
      EXPECT_ERROR(Read({0, kCell}, {}, member_index), ErrorCode::kStaleGeneration);
      EXPECT_THAT(Read({0, kCell}, kBase, member_index).value().body.unwritten_ranges,
                  ElementsAre(ByteRange{0, kCell}));
    }
  }

  ObjectId object_;
  uint64_t generation_ = 0;
  WriteRequest last_write_;
  std::optional<ObjectDriver> driver_;
};

TEST_F(EvictionTest, EveryMemberRefusesAGapUnderAnOlderBaseAndServesStoredData) {
  Start();
  ASSERT_OK(Write(0, 1));
  ASSERT_OK(Write(2 * kCell, 2));
  const SnapshotObjectReply listed = TakeSnapshot();
  EXPECT_THAT(listed.data_ranges, ElementsAre(ByteRange{0, kCell}, ByteRange{2 * kCell, 3 * kCell}));
  ASSERT_OK(Write(kCell, 3));
  ASSERT_OK(Read({0, 3 * kCell}, {}));  // Fills the cache.
  EXPECT_EQ(Evict(listed.snapshot), kCell);
  ExpectFirstCellIsEvicted();
  EXPECT_EQ(QueryObject().data_end, 3 * kCell);
  EXPECT_EQ(QueryObject().data_bytes, kCell);
  for (const size_t member_index : {0, 1}) {
    EXPECT_ERROR(Read({0, 2 * kCell}, BaseId{kBase.value - 1}, member_index), ErrorCode::kStaleGeneration);
    EXPECT_EQ(ObjectDriver::ParseCell(Read({kCell, 2 * kCell}, {}, member_index).value().payload), 3);
    const ReadReply reply = Read({0, 4 * kCell}, kBase, member_index).value().body;
    EXPECT_THAT(reply.unwritten_ranges, ElementsAre(ByteRange{0, kCell}, ByteRange{2 * kCell, 4 * kCell}));
    EXPECT_EQ(reply.valid_length, 3 * kCell);
    bool has_failed = false;
    driver_->Send(ReadExtentsRequest{driver_->MakeTarget(), {}, {{0, kCell}}}, {}, member_index,
                  [&](const auto& read) { has_failed = IsError(read, ErrorCode::kUnavailable); });
    RunFor(1s);
    EXPECT_TRUE(has_failed);
  }
  ReadRequest relayed{driver_->MakeTarget(), {}, 0, kCell};
  relayed.target.is_relayed = true;
  EXPECT_ERROR(driver_->Run(relayed), ErrorCode::kStaleGeneration);
}

TEST_F(EvictionTest, TruncationIsNotUnwrittenAndCancelsTheDataEndOfALateEviction) {
  Start();
  for (const uint64_t offset : {0U, kCell, 2 * kCell}) ASSERT_OK(Write(offset, 1));
  const ObjectSnapshot snapshot = TakeSnapshot().snapshot;
  Truncate(kCell);
  EXPECT_EQ(Evict(snapshot), kRange.end);
  EXPECT_THAT(Read({0, 3 * kCell}, kBase).value().body.unwritten_ranges, ElementsAre(ByteRange{0, kCell}));
  EXPECT_LE(QueryObject().data_end, kCell);
}

TEST_F(EvictionTest, SnapshotWaitsForAPendingWrite) {
  Start();
  DropMessages(ReplicateRequest::kType, /*is_reply=*/false, *secondary_);
  bool is_written = false;
  driver_->Call(driver_->MakeWrite(0, 1, {}), ObjectDriver::MakeCell(1), 0,
                [&](const auto& reply) { is_written = reply.has_value(); });
  RunFor(300ms);
  std::optional<SnapshotObjectReply> listed;
  driver_->Call(SnapshotObjectRequest{driver_->MakeTarget(), kRange}, {}, 0,
                [&](auto reply) { listed = reply.value().body; });
  RunFor(1s);
  EXPECT_FALSE(listed || is_written);
  HealNetwork();
  ASSERT_TRUE(cluster_->scheduler().RunUntil([&] { return listed && is_written; }, 30s));
  EXPECT_THAT(listed->data_ranges, ElementsAre(ByteRange{0, kCell}));
}

TEST_F(EvictionTest, SnapshotWaitsForTwoFullCopies) {
  Start({.storage_host_count = 2});
  ASSERT_OK(Write(0, 1));
  secondary_->Kill();
  RunFor(3s);
  bool has_ended = false;
  driver_->Call(SnapshotObjectRequest{driver_->MakeTarget(), kRange}, {}, 0,
                [&](const auto& reply) { has_ended = reply.has_value(); });
  RunFor(10s);
  EXPECT_FALSE(has_ended);
  secondary_->Start();
  EXPECT_TRUE(cluster_->scheduler().RunUntil([&] { return has_ended; }, 30s));
}

TEST_F(EvictionTest, RetryIsAcknowledgedAndNotStoredAgain) {
  Start();
  ASSERT_OK(Write(0, 1, {}, Version()));
  const WriteRequest retry = last_write_;
  Evict(TakeSnapshot().snapshot);
  // The request table must also reach new members.
  for (StorageHost* host : {primary_, secondary_}) {
    WipeDisks(*host);
    host->Start();
    ASSERT_OK(cluster_->WaitUntilSettled());
  }
  size_t copy_count = 0;
  cluster_->network().InterceptOutgoing(
      [&](const InterceptedCall& call) { copy_count += call.request.type == ReplicateRequest::kType; });
  EXPECT_EQ(driver_->Run(retry, ObjectDriver::MakeCell(1)).value().body.data_end, kCell);
  EXPECT_EQ(copy_count, 0);
  ExpectFirstCellIsEvicted();
}

TEST_F(EvictionTest, WriteNeedsTheBaseAndALimitThatFollowsTheSnapshot) {
  Start();
  const Version old_limit = QueryObject().next_version;
  ASSERT_OK(Write(0, 1));
  Evict(TakeSnapshot().snapshot);
  EXPECT_ERROR(Write(0, 2), ErrorCode::kStaleGeneration);
  EXPECT_ERROR(Write(0, 2, {}, Version()), ErrorCode::kStaleGeneration);
  EXPECT_ERROR(Write(0, 2, kBase, old_limit), ErrorCode::kStaleGeneration);
  EXPECT_EQ(QueryObject().data_bytes, 0);
  EXPECT_OK(Write(0, 2, kBase, QueryObject().next_version));
  EXPECT_OK(Write(kCell, 3, kBase, Version()));
  EXPECT_OK(Write(kRange.end, 4));
}

TEST_F(EvictionTest, SealHoldsTheEvictedUnits) {
  Start();
  const auto seal = [&] {
    return driver_->Run(SealObjectRequest{driver_->MakeTarget({}, ++generation_)}).value().body.held_ranges;
  };
  ASSERT_OK(Write(kMiB, 1));
  ASSERT_OK(Write(2 * kMiB, 1));
  Evict(TakeSnapshot().snapshot);
  EXPECT_THAT(seal(), ElementsAre(ByteRange{0, 2 * kMiB + kMinStripeUnit}));
  Truncate(2 * kMiB);
  EXPECT_THAT(seal(), ElementsAre(kRange));
}

// The primary alone has the record when the epoch ends, or the secondary alone when the other is lost.
TEST_F(EvictionTest, InterruptedEvictionReachesBothMembers) {
  for (const bool is_primary_wiped : {false, true}) {
    Start();
    ASSERT_OK(Write(0, 1));
    const ObjectSnapshot snapshot = TakeSnapshot().snapshot;
    DropMessages(ReplicateEvictionRequest::kType, /*is_reply=*/is_primary_wiped,
                 is_primary_wiped ? *primary_ : *secondary_);
    driver_->Send(MakeEviction(snapshot), {}, 0, [](const auto& reply) { EXPECT_FALSE(reply.has_value()); });
    RunFor(1s);
    if (is_primary_wiped) {
      WipeDisks(*primary_);
      primary_->Start();
    } else {
      RestartServersAfterPowerLoss(PowerLossMode::kDropAll);
    }
    HealNetwork();
    ExpectFirstCellIsEvicted();
  }
}

TEST_F(EvictionTest, ReturningMemberDropsARecordThatOnlyItHas) {
  Start({.storage_host_count = 2});
  ASSERT_OK(Write(0, 1));
  DropMessages(ReplicateEvictionRequest::kType, /*is_reply=*/false, *secondary_);
  driver_->Send(MakeEviction(TakeSnapshot().snapshot), {}, 0, [](const auto&) {});
  RunFor(1s);
  primary_->Kill();
  RunFor(5s);
  HealNetwork();
  primary_->Start();
  EXPECT_OK(cluster_->CheckReplicasAreEqual(cluster_->WaitUntilSettled().value().map));
  for (const size_t member_index : {0, 1})
    EXPECT_EQ(ObjectDriver::ParseCell(Read({0, kCell}, {}, member_index).value().payload), 1);
}

TEST_F(EvictionTest, OldImageDoesNotBringEvictedDataBack) {
  for (const bool is_merged : {false, true}) {
    Start({.storage_host_count = 2});
    ASSERT_OK(Write(0, 1));
    const MemoryImage old_image = secondary_->disks().front().image();
    ASSERT_OK(Write(0, 2));
    Evict(TakeSnapshot().snapshot);
    secondary_->CutPower();
    secondary_->disks().front().image() = old_image;
    is_merged ? RestartServersAfterPowerLoss(PowerLossMode::kDropAll) : secondary_->Start();
    ExpectFirstCellIsEvicted();
  }
}

// The new member has listed the extent, finds it gone, and has not got the record.
TEST_F(EvictionTest, BackfillWaitsForAnEvictionInProgress) {
  Start({.storage_host_count = 2});
  ASSERT_OK(Write(0, 1));
  const ObjectSnapshot snapshot = TakeSnapshot().snapshot;
  WipeDisks(*secondary_);
  DropMessages(FetchRequest::kType, /*is_reply=*/false, *primary_);
  secondary_->Start();
  RunFor(5s);
  DropMessages(ReplicateEvictionRequest::kType, /*is_reply=*/false, *secondary_);
  driver_->Send(MakeEviction(snapshot), {}, 0, [](const auto&) {});
  RunFor(30s);
  EXPECT_EQ(cluster_->GetStatus().value().map.FindGroup(group_)->CountSyncedMembers(), 1);
  HealNetwork();
  ExpectFirstCellIsEvicted();
}

// The former member fills the gaps of the lost page with holes, which must not hide the base.
TEST_F(EvictionTest, RestoredIndexPageKeepsTheGapsAndTheDataEnd) {
  Start({.storage_host_count = 3});
  for (const uint64_t offset : {0U, 7 * kCell}) ASSERT_OK(Write(offset, 1));
  Evict(TakeSnapshot().snapshot);
  for (const uint64_t offset : {kCell, 3 * kCell, 5 * kCell}) ASSERT_OK(Write(offset, 2, kBase));
  RunFor(1s);
  secondary_->Kill();
  DropMessages(ListExtentsRequest::kType, /*is_reply=*/false, *primary_);
  for (int restart = 0; restart < 2; ++restart) {
    RunFor(2s);
    primary_->Kill();
    if (restart == 1) {
      const std::string header = Encode(uint64_t{0}) + Encode(kMaxFileSize) + Encode(uint64_t{3});
      MemoryImage& image = primary_->disks().front().image();
      const Buffer contents = image.Read(0, image.GetSize());
      ASSERT_NE(contents.view().find(header), std::string::npos);
      for (size_t address = 0; (address = contents.view().find(header, address + 1)) != std::string::npos;)
        image.Corrupt(address);
    }
    primary_->Start();
  }
  RunFor(2s);
  HealNetwork();
  RunFor(60s);
  secondary_->Start();
  RunFor(10s);
  ExpectFirstCellIsEvicted();
  EXPECT_EQ(ObjectDriver::ParseCell(Read({kCell, 2 * kCell}, kBase).value().payload), 2);
  EXPECT_EQ(QueryObject().data_end, 8 * kCell);
}

// Writers, readers with old bases and a worker run beside the faults. The values of a cell only increase.
class EvictionRun {
 public:
  explicit EvictionRun(ObjectDriver& driver) : driver_(driver) {
    for (size_t cell = 0; cell < kCellCount; ++cell) RunWriter(cell);
    for (size_t member_index = 0; member_index < 3; ++member_index) RunReader(member_index);
    RunWorker();
  }

  void Stop() { is_stopping_ = true; }
  bool HasEnded() const { return actor_count_ == 0; }
  uint64_t base_count() const { return bases_.size(); }

 private:
  static constexpr size_t kCellCount = 4;  // One in each MiB.
  using KnownBases = std::array<BaseId, kCellCount>;

  uint64_t Draw(uint64_t limit) { return driver_.executor().GenerateRandom() % limit; }
  auto Pause(Duration longest) { return driver_.Sleep(Duration(Draw(longest.count()))); }

  Coroutine RunWriter(size_t cell) {
    for (KnownBases known; !is_stopping_;) {
      co_await Pause(1500ms);
      const Buffer payload = ObjectDriver::MakeCell(++issued_[cell]);
      const WriteRequest request = driver_.MakeWrite(cell * kMiB, issued_[cell], known[cell]);
      const auto reply = co_await driver_.Await(request, payload, 0);
      if (reply) acknowledged_[cell] = issued_[cell];
      if (reply) continue;
      EXPECT_ERROR(reply, ErrorCode::kStaleGeneration);
      refused_.emplace(cell, issued_[cell]);
      known = current_;
    }
    --actor_count_;
  }

  Coroutine ReadCell(size_t cell, BaseId base, size_t member_index, Callback<uint64_t> done) {
    const uint64_t min_value = acknowledged_[cell];
    const ReadRequest request{driver_.MakeTarget(base), {}, cell * kMiB, kCell};
    const auto reply = co_await driver_.Await(request, no_payload_, member_index);
    if (!reply) co_return done(ForwardError(reply));
    const uint64_t value = reply->body.unwritten_ranges.empty() ? ObjectDriver::ParseCell(reply->payload)
                                                                : bases_.at(base)[cell];
    EXPECT_GE(value, min_value) << "cell " << cell << " under base " << base.value;
    EXPECT_FALSE(refused_.contains({cell, value}));
    if (min_value != 0) {
      EXPECT_EQ(reply->body.valid_length, kCell);
    }
    done(value);
  }

  Coroutine RunReader(size_t member_index) {
    for (KnownBases known; !is_stopping_;) {
      co_await Pause(200ms);
      const size_t cell = Draw(kCellCount);
      const Result<uint64_t> value = co_await AwaitCallback<uint64_t>(
          [&](auto resume) { ReadCell(cell, known[cell], member_index, std::move(resume)); });
      if (value) continue;
      EXPECT_ERROR(value, ErrorCode::kStaleGeneration);
      if (Draw(4) == 0) known = current_;
    }
    --actor_count_;
  }

  Coroutine RunWorker() {
    while (!is_stopping_) {
      co_await Pause(500ms);
      const size_t first = Draw(kCellCount);
      const size_t end = first + 1 + Draw(kCellCount - first);
      const SnapshotObjectRequest request{driver_.MakeTarget(), {first * kMiB, end * kMiB}};
      const auto listed = co_await driver_.Await(request, no_payload_, 0);
      EXPECT_OK(listed);
      if (!listed) break;
      std::array<uint64_t, kCellCount> values{};
      for (size_t cell = first; cell < end; ++cell) {
        if (current_[cell] == BaseId{} && !ContainsOffset(listed->body.data_ranges, cell * kMiB)) continue;
        const Result<uint64_t> value = co_await AwaitCallback<uint64_t>(
            [&](auto resume) { ReadCell(cell, current_[cell], Draw(2), std::move(resume)); });
        EXPECT_OK(value);
        values[cell] = value.value_or(0);
      }
      co_await Pause(Draw(4) == 0 ? 3s : 10ms);
      const BaseId base{bases_.size() + 1};
      bases_[base] = values;
      std::fill(current_.begin() + first, current_.begin() + end, base);
      const ObjectSnapshot& snapshot = listed->body.snapshot;
      const EvictExtentsRequest eviction =
          driver_.MakeEviction({request.range, snapshot.version, base, snapshot.data_end});
      // A leader does not repeat the eviction of a base that has been replaced.
      if (Draw(3) == 0) {
        driver_.Send(eviction, {}, 0, [](const auto&) {});
      } else {
        const auto evicted = co_await driver_.Await(eviction, no_payload_, 0);
        EXPECT_OK(evicted);
      }
    }
    --actor_count_;
  }

  ObjectDriver& driver_;
  const Buffer no_payload_;
  std::array<uint64_t, kCellCount> issued_{};
  std::array<uint64_t, kCellCount> acknowledged_{};
  std::set<std::pair<size_t, uint64_t>> refused_;
  std::map<BaseId, std::array<uint64_t, kCellCount>> bases_;
  KnownBases current_;
  size_t actor_count_ = kCellCount + 4;
  bool is_stopping_ = false;
};

TEST_F(EvictionTest, SeededFaultsChangeNoValueAndLeaveEqualCopies) {
  const char* seed_count = std::getenv("FAIRFS_EVICTION_SEED_COUNT");
  uint64_t base_count = 0;
  for (uint64_t seed = 1; seed <= (seed_count == nullptr ? 20 : std::stoull(seed_count)) && !HasFailure();
       ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Start({.storage_host_count = static_cast<uint32_t>(3 + seed % 2),
           .client_host_count = 1,
           .store = {.index_cache_bytes = seed % 3 == 0 ? 1 : kMiB, .checkpoint_interval_bytes = 64 * kKiB},
           .accepts_loss_of_destroyed_disks = true},
          seed);
    EvictionRun run(*driver_);
    FaultSchedule faults(*cluster_);
    for (int round = 0; round < 3; ++round) EXPECT_OK(faults.RunRound());
    EXPECT_OK(cluster_->WaitUntilSettled());
    run.Stop();
    EXPECT_TRUE(cluster_->scheduler().RunUntil([&] { return run.HasEnded(); }, 60s));
    RunFor(5s);
    EXPECT_OK(cluster_->CheckReplicasAreEqual(cluster_->WaitUntilSettled().value().map));
    base_count += run.base_count();
    driver_.reset();
    TearDown();
    cluster_.reset();  // Its network refers to `faults`.
  }
  EXPECT_GT(base_count, 100);
}

}  // namespace
}  // namespace fairfs
