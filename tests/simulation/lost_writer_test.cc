// The size and the charge of a file whose writer has died, was cut off or has abandoned a write.
#include "metadata/schema.h"
#include "replication/peer_messages.h"
#include "simulation/fault_schedule.h"
#include "simulation/migrated_file_fixture.h"

namespace fairfs {
namespace {

constexpr Duration kSettlingTime = kSessionTimeout + kAbandonedWriteLifetime + 30s;

class LostWriterTest : public MigratedFileFixture {
 protected:
  // Opens "file" in a client that `is_cut_off_` isolates, and writes `data_` without a report.
  void StartWriter(uint64_t seed = 1) {
    StartCluster(seed);
    is_cut_off_ = false;
    write_delay_ = 0s;
    observer_ = &AddUser();
    User& user = users_.emplace_back(*cluster_, "writer");
    cluster_->network().AddDeliveryFilter([this](const Envelope& envelope, Delivery& delivery) {
      if (envelope.source != "writer") return;
      if (envelope.type == WriteRequest::kType && write_delay_ != 0s) {
        delivery.delay = std::exchange(write_delay_, 0s);
        is_cut_off_ = true;
      } else {
        delivery.is_dropped |= is_cut_off_;
      }
    });
    writer_ = Open(user);
    ASSERT_OK(Write(writer_, 0, data_));
  }

  void TearDown() override {
    writer_.reset();
    MigratedFileFixture::TearDown();
  }

  // The writer's last message is a write of `tail_` after `data_`, which travels for `delay`.
  void CutOffAfterWrite(Duration delay) {
    write_delay_ = delay;
    writer_->Write(data_.size(), tail_, {}, [](const Result<void>&) {});
    ASSERT_TRUE(cluster_->scheduler().RunUntil([&] { return is_cut_off_; }, 10s));
  }

  template <typename Request>
  Request::Reply CallLeader(Request request) {
    return Wait<typename Request::Reply>(
               [&](auto done) { observer_->core.CallMetadata(std::move(request), {}, std::move(done)); })
        .value();
  }

  FileAttributes GetLeaderAttributes() { return CallLeader(StatRequest{.path = {.path = "file"}}); }

  FileAttributes WaitForExactSize(Duration timeout = kSettlingTime) {
    const TimePoint deadline = cluster_->scheduler().GetTime() + timeout;
    while (!GetLeaderAttributes().is_size_exact && cluster_->scheduler().GetTime() < deadline) RunFor(1s);
    const FileAttributes attributes = GetLeaderAttributes();
    EXPECT_TRUE(attributes.is_size_exact);
    return attributes;
  }

  uint64_t GetUsedBytes() {
    return CallLeader(SetQuotaRequest{.id = {.value = GetLeaderAttributes().uid}}).used_bytes;
  }

  // An extension shows any data that the objects have past the size.
  void ExpectFinalContents(const std::string& expected) {
    const File file = Open(*observer_);
    ExpectContents(file, expected);
    const uint64_t size = expected.size() + kMiB;
    ASSERT_OK(Wait<FileAttributes>(
        [&](auto done) { file->Truncate(size, /*grow_only=*/true, {}, std::move(done)); }));
    ExpectContents(file, expected + std::string(kMiB, '\0'));
  }

  const std::string data_ = MakeData(2 * kMiB + 100, 1);
  const std::string tail_ = MakeData(1000, 2);
  File writer_;
  User* observer_ = nullptr;
  bool is_cut_off_ = false;
  Duration write_delay_{};
};

TEST_F(LostWriterTest, SizeAndChargeBecomeExact) {
  StartWriter();
  is_cut_off_ = true;
  RunFor(kSessionTimeout + 5s);
  const FileAttributes expired = GetLeaderAttributes();
  const FileAttributes settled = WaitForExactSize();
  EXPECT_EQ(settled.size, data_.size());
  EXPECT_EQ(GetUsedBytes(), data_.size());
  EXPECT_EQ(settled.modification_time, expired.modification_time + 1ns);
  ExpectFinalContents(data_);
}

TEST_F(LostWriterTest, AbandonedWriteCountsIfItArrivesInTime) {
  StartWriter();
  write_delay_ = 80s;
  EXPECT_ERROR(Write(writer_, data_.size(), tail_, 100ms), ErrorCode::kOutcomeUnknown);
  is_cut_off_ = false;
  Close(writer_);
  EXPECT_EQ(WaitForExactSize().size, data_.size() + tail_.size());
}

TEST_F(LostWriterTest, SecondLossRestartsTheWait) {
  StartWriter();
  is_cut_off_ = true;
  RunFor(kAbandonedWriteLifetime - 10s);
  is_cut_off_ = false;
  ASSERT_OK(Write(writer_, 0, data_.substr(0, 1)));
  CutOffAfterWrite(80s);
  EXPECT_EQ(WaitForExactSize().size, data_.size() + tail_.size());
}

TEST_F(LostWriterTest, WriterContinuesAfterTheSizeIsExact) {
  StartWriter();
  is_cut_off_ = true;
  WaitForExactSize();
  is_cut_off_ = false;
  ASSERT_OK(Write(writer_, data_.size(), tail_));
  EXPECT_FALSE(GetLeaderAttributes().is_size_exact);
  Close(writer_);
  EXPECT_EQ(WaitForExactSize(0s).size, data_.size() + tail_.size());
  ExpectFinalContents(data_ + tail_);
}

TEST_F(LostWriterTest, SettlingWaitsForAnotherWriterAndKeepsItsTime) {
  StartWriter();
  is_cut_off_ = true;
  const File other = Open(AddUser());
  RunFor(kSettlingTime);
  ASSERT_OK(Write(other, 0, data_.substr(0, 1)));
  Close(other);
  const FileTime modification_time = GetLeaderAttributes().modification_time;
  const FileAttributes settled = WaitForExactSize(15s);
  EXPECT_EQ(settled.size, data_.size());
  EXPECT_EQ(settled.modification_time, modification_time);
}

TEST_F(LostWriterTest, SettlingWaitsForAWriteThatAPrimaryHasAccepted) {
  StartWriter();
  dropped_type_ = ReplicateRequest::kType;
  CutOffAfterWrite(1ms);
  RunFor(kSettlingTime);
  dropped_type_.reset();
  const uint64_t size = WaitForExactSize().size;
  RunFor(1min);
  ExpectFinalContents((data_ + tail_).substr(0, size));
}

TEST_F(LostWriterTest, FileFromBeforeTheIndexIsFound) {
  StartWriter();
  is_cut_off_ = true;
  RunFor(kSessionTimeout + 70s);
  for (MetadataHost& host : cluster_->metadata_hosts()) host.Kill();
  for (MetadataHost& host : cluster_->metadata_hosts()) {
    ASSERT_EQ(std::erase_if(host.image(),
                            [](const auto& entry) { return GetTable(entry.first) == Table::kLostWriter; }),
              1);
    std::string& value = host.image().at(MakeKey(Table::kCounters));
    Counters counters = Decode<Counters>(value).value();
    counters.lost_writer_cursor = Counters().lost_writer_cursor;
    value = Encode(counters);
    host.Start();
  }
  EXPECT_EQ(WaitForExactSize().size, data_.size());
}

TEST_F(LostWriterTest, MigratedFileIsReadableWithoutItsFormerGroup) {
  StartWriter();
  is_cut_off_ = true;
  RunFor(kSessionTimeout + 5s);
  Migrate();
  WaitForExactSize();
  dropped_type_ = DataEndRequest::kType;
  const File reader = Open(*observer_, /*is_writable=*/false);
  EXPECT_EQ(GetSize(reader), data_.size());
  ExpectContents(reader, data_);
}

TEST_F(LostWriterTest, NoWriteFollowsAnExactSizeUnderFaults) {
  constexpr std::array kFaults = {FaultKind::kKill,         FaultKind::kPowerLoss,
                                  FaultKind::kPause,        FaultKind::kLostMessageType,
                                  FaultKind::kNetworkNoise, FaultKind::kBrokenLink};
  std::set<uint64_t> sizes;
  for (uint64_t seed = 1; seed <= 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    StartWriter(seed);
    CutOffAfterWrite(15s * seed);
    // The faults begin before the expiry, during the wait or around its end.
    RunFor(1s * cluster_->random().DrawBelow(150));
    FaultSchedule faults(*cluster_);
    faults.RestrictTo(kFaults[seed % kFaults.size()]);
    EXPECT_OK(faults.RunRound());
    const uint64_t size = WaitForExactSize().size;
    sizes.insert(size);
    EXPECT_EQ(GetUsedBytes(), size);
    RunFor(1min);
    ExpectFinalContents((data_ + tail_).substr(0, size));
    writer_.reset();
    users_.clear();
    cluster_.reset();  // Its network refers to `faults`.
  }
  EXPECT_THAT(sizes, testing::ElementsAre(data_.size(), data_.size() + tail_.size()));
}

}  // namespace
}  // namespace fairfs
