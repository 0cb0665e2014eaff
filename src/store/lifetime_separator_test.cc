#include "store/lifetime_separator.h"

#include <set>

#include "store/store_harness.h"

namespace fairfs::store {
namespace {

constexpr uint64_t kDiskSize = 64 * kMiB;
constexpr uint64_t kPieceSize = 32 * kKiB;
constexpr uint64_t kPiecesPerCheckpoint = 256;
constexpr uint64_t kCheckpointsPerLap = kDiskSize / (kPiecesPerCheckpoint * kPieceSize);
constexpr JobId kCheckpointJob{1};
// Each of these also has the file of the same number, which is never deleted.
constexpr std::array kOutputJobs = {JobId{2}, JobId{3}};
// Not a multiple of the block size, so moves are unaligned and are split at the ends of zones.
constexpr uint64_t kOutputPieceSize = 9000;
// More than the survivors of one zone, which the cleaner writes.
constexpr uint64_t kMinMoveBytes = 128 * kKiB;

ObjectId MakeObject(uint64_t file) { return {GroupId{1}, FileId{file}}; }

class LifetimeSeparatorTest : public testing::Test, protected StoreHarness {
 protected:
  LifetimeSeparatorTest() : StoreHarness(kDiskSize) {}
  void SetUp() override { ASSERT_OK(Open()); }

  void WritePiece(JobId writer, uint64_t file, uint64_t offset, uint64_t length) {
    job = has_jobs_ ? std::optional(writer) : std::nullopt;
    ASSERT_OK(Write(MakeObject(file), {offset, length, {Epoch{1}, ++sequence_}}));
  }

  // Writes one piece of a checkpoint, and after every eighth one piece of each output file.
  void WriteStep() {
    const uint64_t file = 100 + step_ / kPiecesPerCheckpoint;
    WritePiece(kCheckpointJob, file, step_ % kPiecesPerCheckpoint * kPieceSize, kPieceSize);
    if (++step_ % kPiecesPerCheckpoint == 0) {
      ASSERT_OK(Append(DeleteFilesRecord{{FileId{file - 1}}}));
    }
    if (step_ % 8 != 0) return;
    for (const JobId output : kOutputJobs) WritePiece(output, output.value, output_bytes_, kOutputPieceSize);
    output_bytes_ += kOutputPieceSize;
  }

  void WriteCheckpoints(uint64_t count) {
    for (uint64_t index = 0; index < count * kPiecesPerCheckpoint && !HasFailure(); ++index) WriteStep();
  }

  void VerifyOutputs() {
    for (const JobId output : kOutputJobs) {
      const Result<std::vector<Extent>> extents = VerifyPlan(PlanRead(MakeObject(output.value)));
      ASSERT_OK(extents);
      uint64_t byte_count = 0;
      for (const Extent& extent : *extents) byte_count += extent.length;
      ASSERT_EQ(byte_count, output_bytes_);
    }
  }

  std::set<uint32_t> ListZones(uint64_t file, uint64_t offset, uint64_t length) {
    const Geometry geometry = ComputeGeometry(kDiskSize, 0).value();
    const ReadPlan plan = PlanRead(MakeObject(file), offset, length).value();
    std::set<uint32_t> zones;
    for (const PlannedExtent& planned : plan.extents) zones.insert(geometry.GetZone(planned.blocks.address));
    return zones;
  }

  uint64_t CountReadBytes() { return scheduler->read_bytes[kCleanJob] + scheduler->read_bytes[kUrgentJob]; }

  // Returns the bytes that the cleaner reads in the third lap of the log.
  uint64_t MeasureSteadyReadBytes() {
    WriteCheckpoints(2 * kCheckpointsPerLap);
    const uint64_t initial_bytes = CountReadBytes();
    WriteCheckpoints(kCheckpointsPerLap);
    return CountReadBytes() - initial_bytes;
  }

  static constexpr uint64_t kOutputBytesPerLap =
      kCheckpointsPerLap * kPiecesPerCheckpoint / 8 * kOutputPieceSize * kOutputJobs.size();

  bool has_jobs_ = true;
  uint64_t sequence_ = 0;
  uint64_t step_ = 0;
  uint64_t output_bytes_ = 0;  // Of each output file.
};

TEST_F(LifetimeSeparatorTest, WithoutJobsTheCleanerReadsTheLongLivedData) {
  has_jobs_ = false;
  EXPECT_GT(MeasureSteadyReadBytes(), kOutputBytesPerLap * 3 / 4);
}

TEST_F(LifetimeSeparatorTest, LongLivedDataLeavesTheLogWithoutReads) {
  EXPECT_LT(MeasureSteadyReadBytes(), kOutputBytesPerLap / 4);
  VerifyOutputs();
}

TEST_F(LifetimeSeparatorTest, NothingIsWrittenTwiceBeforeTheCleanerIsNeeded) {
  WriteCheckpoints(kCheckpointsPerLap / 2);
  EXPECT_EQ(scheduler->direct_write_bytes, 0);
}

TEST_F(LifetimeSeparatorTest, EachJobFillsZonesOfItsOwn) {
  WriteCheckpoints(2 * kCheckpointsPerLap);
  const uint64_t offset = output_bytes_;
  WriteCheckpoints(kCheckpointsPerLap);
  const uint64_t length = output_bytes_ - offset;
  WriteCheckpoints(2);
  const std::set<uint32_t> zones = ListZones(kOutputJobs[0].value, offset, length);
  EXPECT_LE(zones.size(), length / (kDiskSize / 128) + 2);
  for (const uint32_t zone : ListZones(kOutputJobs[1].value, offset, length))
    EXPECT_FALSE(zones.contains(zone)) << zone;
}

TEST_F(LifetimeSeparatorTest, PowerLossAtAnyStepOfAMoveLosesNothing) {
  WriteCheckpoints(2 * kCheckpointsPerLap);
  max_latency = 2ms;
  for (uint64_t round = 0; round < 20 && !HasFailure(); ++round) {
    for (bool is_moving = false; !is_moving && !HasFailure();) {
      const uint64_t initial_bytes = scheduler->direct_write_bytes;
      WriteStep();
      is_moving = scheduler->direct_write_bytes >= initial_bytes + kMinMoveBytes;
    }
    uint64_t task_count = round;
    executor.RunUntil([&] { return task_count-- == 0; });
    Close();
    image->SimulatePowerLoss(round);
    ASSERT_OK(Open());
    VerifyOutputs();
  }
}

TEST_F(LifetimeSeparatorTest, MovedDataIsDurableBeforeItsAddressIsLogged) {
  WriteCheckpoints(2 * kCheckpointsPerLap);
  device->SetMaxLatency(2ms);
  // The disk after each of its operations, from the start of a move until its entries are durable.
  std::vector<MemoryImage> snapshots;
  while (snapshots.empty() && !HasFailure()) {
    WriteStep();
    const uint64_t initial_bytes = scheduler->direct_write_bytes;
    size_t unflushed_count = 0;
    executor.RunUntil(
        [&] {
          const bool is_moving = scheduler->direct_write_bytes >= initial_bytes + kMinMoveBytes;
          const size_t count = image->CountUnflushedWrites();
          if (is_moving && std::exchange(unflushed_count, count) < count) snapshots.push_back(*image);
          return false;
        },
        30ms);
  }
  for (const MemoryImage& snapshot : snapshots) {
    for (uint64_t seed = 0; seed < 16 && !HasFailure(); ++seed) {
      Close();
      *image = snapshot;
      image->SimulatePowerLoss(seed);
      ASSERT_OK(Open());
      VerifyOutputs();
    }
  }
}

TEST_F(LifetimeSeparatorTest, TheWholeCapacityStaysUsable) {
  WriteCheckpoints(2 * kCheckpointsPerLap);
  for (uint64_t offset = 0; store->GetUsage().free_bytes >= kPieceSize && !HasFailure(); offset += kPieceSize)
    WritePiece(offset / kPieceSize % 8 == 0 ? JobId{4 + offset / kPieceSize % 5} : kCheckpointJob, 9, offset,
               kPieceSize);
  for (uint64_t step = 0; step < 300 && !HasFailure(); ++step)
    WritePiece(JobId{step % 8 == 0 ? 4 + step % 5 : 1}, 9, MixBits(step) % 256 * kPieceSize, kPieceSize);
  VerifyOutputs();
}

class MinorityWritesTest : public testing::Test {
 protected:
  static constexpr Geometry kGeometry{kMiB, 64};
  static constexpr uint32_t kZone = 5;

  MinorityWritesTest() { zones_.CommitCheckpoint(0, {}, zones_.ListEmptyZones()); }

  void Apply(Record record, PayloadRanges ranges = {}, std::optional<JobId> job = {},
             const Buffer& payload = {}) {
    Frame frame{std::move(record), std::move(ranges), {0, ++sequence_}};
    if (job) writes_.AddWrite(*job, frame, payload);
    index_.EnqueueFrame(std::move(frame), nullptr);
    index_.ApplyFrames(sequence_);
  }

  // Each file has its own zone, and each offset its own address.
  void Write(std::optional<JobId> job, uint32_t zone, uint64_t length = kPieceSize) {
    const TestWrite write = MakeTestWrite(MakeObject(zone), {{0, length, {Epoch{1}, sequence_ + 1}}});
    Apply(write.record, {{kGeometry.GetZoneAddress(zone), length}}, job, write.payload);
  }

  ManualExecutor executor_;
  MemoryDevice device_{executor_, kDiskSize};
  Context context_{executor_, device_, kGeometry};
  ZoneTable zones_{Superblock{.geometry = kGeometry}};
  Index index_{context_, zones_, {}, {}, [] {}};
  MinorityWrites writes_{context_, zones_, index_};
  uint64_t sequence_ = 0;
};

TEST_F(MinorityWritesTest, NewDataAtTheSameAddressIsNotReplacedByTheOldPayload) {
  Write(kCheckpointJob, 1, kMiB);
  Write(kOutputJobs[0], kZone);
  const auto stream = writes_.FindStreamInZone(kZone);
  ASSERT_TRUE(stream);
  EXPECT_EQ(writes_.CountLiveBytes(*stream), kPieceSize);

  Apply(DropObjectRecord{MakeObject(kZone)});
  zones_.CommitCheckpoint(0, {}, zones_.ListEmptyZones());
  Write(std::nullopt, kZone);
  EXPECT_EQ(writes_.CountLiveBytes(*stream), 0);
}

TEST_F(MinorityWritesTest, JobsOfSimilarRatesAreNotRetained) {
  for (uint64_t step = 0; step < 200; ++step) Write(JobId{1 + step % 2}, 1);
  for (uint64_t step = 0; step < 200; ++step) Write(JobId{1 + step % 2}, kZone);
  EXPECT_FALSE(writes_.FindStreamInZone(kZone));
}

TEST_F(MinorityWritesTest, ManySmallJobsThatWriteMostOfTheDataAreNotRetained) {
  const auto choose_job = [](uint64_t step) { return JobId{step % 3 == 0 ? 1 : 2 + step % 20}; };
  for (uint64_t step = 0; step < 200; ++step) Write(choose_job(step), 1);
  for (uint64_t step = 0; step < 200; ++step) Write(choose_job(step), kZone);
  EXPECT_FALSE(writes_.FindStreamInZone(kZone));
}

}  // namespace
}  // namespace fairfs::store
