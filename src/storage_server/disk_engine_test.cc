#include "storage_server/disk_engine.h"

#include <cstring>

#include "common/test_support.h"
#include "fakes/forwarding_executor.h"
#include "fakes/memory_device.h"
#include "replication/streaming_replica.h"
#include "storage_server/engine_fixture.h"

namespace fairfs {
namespace {

constexpr JobId kWriterJob = MakeJobId("writer");
constexpr JobId kReaderJob = MakeJobId("reader");
constexpr ObjectId kObject{GroupId{0}, FileId{7}, 1};
constexpr uint64_t kUnit = kMinStripeUnit;

// Returns bytes that depend on their offset and on `salt`.
Buffer BuildData(uint64_t offset, uint64_t length, uint64_t salt = 0) {
  Buffer data = Buffer::Allocate(length);
  for (uint64_t index = 0; index < length; ++index) {
    const uint64_t position = offset + index;
    data.data()[index] = static_cast<char>(position * 31 + (position >> 8) * 7 + (position >> 16) + salt);
  }
  return data;
}

class DiskEngineTest : public testing::Test {
 protected:
  void SetUp() override { Open({}); }

  void Open(const DiskEngineOptions& options, const DiskModel& model = {}, uint64_t disk_size = kGiB) {
    disk_.reset();
    memory_.reset();
    executor_ = std::make_unique<ManualExecutor>();
    memory_ = std::make_shared<MemoryDevice>(*executor_, disk_size);
    disk_ = std::make_unique<EngineFixture>(*executor_, memory_, model, options);
  }

  DiskEngine& engine() { return disk_->engine(); }
  RequestTag BuildTag(JobId job, uint32_t fragment_count = 1) {
    return {job, executor_->GetWallTime(), fragment_count};
  }

  void StartWrite(const RequestTag& tag, const ObjectId& object, uint64_t offset, const Buffer& payload,
                  Callback<ServiceReceipt> done) {
    engine().SubmitWrite(tag, false, EngineFixture::BuildRecord(object, offset, payload, sequence_), payload,
                         std::move(done));
    sequence_ += ComputeSequenceStep(payload.size());
  }

  // Writes `count` units, `stride` apart from `offset` on, and waits for them.
  void WriteUnits(const ObjectId& object, uint64_t offset, uint64_t count, uint64_t stride = kUnit) {
    uint64_t completed_count = 0;
    for (uint64_t index = 0; index < count; ++index, offset += stride) {
      StartWrite(BuildTag(kWriterJob), object, offset, BuildData(offset, kUnit), [&](auto receipt) {
        EXPECT_OK(receipt);
        ++completed_count;
      });
    }
    ASSERT_TRUE(executor_->RunUntil([&] { return completed_count == count; }));
  }

  Result<ServedRead> Read(const ObjectId& object, uint64_t offset, uint64_t length, JobId job = kReaderJob,
                          uint32_t streaming_unit = 0) {
    return WaitForResult<ServedRead>(*executor_, [&](Callback<ServedRead> done) {
      disk_->Read(BuildTag(job), object, offset, length, streaming_unit, std::move(done));
    });
  }

  void ExpectData(const ObjectId& object, uint64_t offset, uint64_t length, uint32_t streaming_unit = 0) {
    const Result<ServedRead> read = Read(object, offset, length, kReaderJob, streaming_unit);
    ASSERT_OK(read);
    EXPECT_TRUE(read->data.view() == BuildData(offset, length).view()) << "offset " << offset;
  }

  uint64_t GetAddress(const ObjectId& object, uint64_t offset) {
    return engine().GetStore().PlanRead(object, offset, 1).value().extents.at(0).blocks.address;
  }

  uint32_t GetStreamingReplica(const ObjectId& object, uint64_t offset) {
    Store& store = engine().GetStore();
    return FindStreamingReplica(store, object, store.PlanRead(object, offset, 1).value().extents.at(0).extent,
                                kUnit);
  }

  // Opens a small disk and pins each version of one range, until a write blocks for lack of free zones.
  // Returns the plans that hold the pins. Sets `is_written` when that write completes.
  std::vector<ReadPlan> BlockWrite(bool& is_written) {
    Open({.cache_bytes = 256 * kKiB}, {}, /*disk_size=*/128 * kMiB);
    std::vector<ReadPlan> plans;
    const Buffer payload = BuildData(0, kMiB);
    do {
      is_written = false;
      plans.push_back(engine().GetStore().PlanRead(kObject, 0, kMiB).value());
      StartWrite(BuildTag(kWriterJob), kObject, 0, payload, [&is_written](auto receipt) {
        EXPECT_OK(receipt);
        is_written = true;
      });
      executor_->RunFor(500ms);
    } while (is_written && plans.size() < 256);
    EXPECT_FALSE(is_written);
    return plans;
  }

  std::unique_ptr<ManualExecutor> executor_;
  std::shared_ptr<MemoryDevice> memory_;
  std::unique_ptr<EngineFixture> disk_;
  uint64_t sequence_ = 1;
};

// Keeps one read in flight for `job`, and avoids the cache by advancing `address`.
void ReadRepeatedly(DiskEngine& engine, JobId job, uint64_t address) {
  engine.ScheduleRead(job, {address % (64 * kMiB), kMiB}, [&engine, job, address](const Result<Buffer>&) {
    ReadRepeatedly(engine, job, address + kMiB);
  });
}

TEST_F(DiskEngineTest, BackgroundWorkIsExpeditedWhileWritesWaitForItsZones) {
  for (const JobId job : {kScrubJob, kCleanJob, kRepairJob}) {
    bool is_written = false;
    auto plans = std::make_shared<std::vector<ReadPlan>>(BlockWrite(is_written));
    for (uint64_t index = 0; index < 64; ++index)
      engine().ScheduleRead(job, {64 * kMiB + index * kMiB, kMiB}, [plans](const Result<Buffer>&) {});
    plans.reset();
    for (uint64_t index = 0; index < 2; ++index) ReadRepeatedly(engine(), kUrgentJob, index * 32 * kMiB);
    // At 3% of the disk's time, the reads of `job` would take over 15 s.
    executor_->RunFor(5s);
    EXPECT_TRUE(is_written);
  }
}

TEST_F(DiskEngineTest, QueuedCleaningPrecedesClientReadsWhileAWriteIsBlocked) {
  bool is_written = false;
  const std::vector<ReadPlan> plans = BlockWrite(is_written);
  for (uint64_t index = 0; index < 32; ++index)
    ReadRepeatedly(engine(), MakeJobId("reader-" + std::to_string(index)), index * 2 * kMiB);
  executor_->RunFor(1s);
  uint64_t completed_count = 0;
  for (uint64_t index = 0; index < 8; ++index) {
    engine().ScheduleRead(kCleanJob, {64 * kMiB + index * kMiB, kMiB},
                          [&](const Result<Buffer>&) { ++completed_count; });
  }
  executor_->RunFor(250ms);
  EXPECT_EQ(completed_count, 8);
}

TEST_F(DiskEngineTest, ConcurrentRandomRequestsMatchReferenceInEveryMode) {
  constexpr uint64_t kFileSize = 4 * kMiB;
  for (const DiskEngineOptions& options : std::vector<DiskEngineOptions>{
           {},
           {.is_in_place_baseline = true},
           {.is_sorting_enabled = false, .is_merging_enabled = false, .waiting_mode = WaitingMode::kFixed},
           {.cache_bytes = 256 * kKiB}}) {
    Open(options);
    memory_->SetMaxLatency(2ms);
    std::mt19937_64 random(1);
    std::string expected(kFileSize, '\0');
    uint64_t pending_count = 0;
    for (uint64_t round = 0; round < 30; ++round) {
      for (int index = 0; index < 8; ++index, ++pending_count) {
        const uint64_t length = 1 + random() % (index == 0 ? kMiB : 50'000);
        const uint64_t offset = random() % (kFileSize - length);
        const Buffer payload = BuildData(offset, length, round + index);
        expected.replace(offset, length, payload.view());
        StartWrite(BuildTag(JobId{random() % 3}), kObject, offset, payload, [&](auto receipt) {
          EXPECT_OK(receipt);
          --pending_count;
        });
      }
      ASSERT_TRUE(executor_->RunUntil([&] { return pending_count == 0; }));
      // Most reads continue their predecessor. They are still in flight during the next round's writes.
      for (uint64_t index = 0, offset = 0; index < 16; ++index, ++pending_count) {
        const uint64_t length = 1 + random() % 100'000;
        if (random() % 8 == 0 || offset + length > kFileSize) offset = random() % (kFileSize - length);
        disk_->Read(BuildTag(JobId{round % 3}), kObject, offset, length, 0,
                    [&, snapshot = expected.substr(offset, length)](Result<ServedRead> read) {
                      EXPECT_TRUE(read && read->data.view() == snapshot);
                      --pending_count;
                    });
        offset += length;
      }
    }
    ASSERT_TRUE(executor_->RunUntil([&] { return pending_count == 0; }));
    EXPECT_EQ(engine().GetDiskCounters().pending_request_count, 0);
    EXPECT_LE(engine().GetDiskCounters().cached_bytes, options.cache_bytes);
  }
}

TEST_F(DiskEngineTest, QueuedWritesAreSortedMergedAndShareFlushes) {
  WriteUnits(kObject, 100 * kMiB, 256);  // Lets the engine learn the disk.
  const DiskCounters before = engine().GetDiskCounters();
  WriteUnits(kObject, 31 * kUnit, 32, -kUnit);

  for (uint64_t index = 1; index < 31; ++index) {
    EXPECT_LT(GetAddress(kObject, (index - 1) * kUnit), GetAddress(kObject, index * kUnit));
  }
  const DiskCounters after = engine().GetDiskCounters();
  EXPECT_LE(after.device_write_count - before.device_write_count, 12);
  EXPECT_LE(after.flush_count - before.flush_count, 2);
  EXPECT_EQ(engine().GetJobCounters().at(kWriterJob).write_bytes, (256 + 32) * kUnit);
}

TEST_F(DiskEngineTest, WideOperationsFollowTheirOrderingKey) {
  WriteUnits(kObject, 100 * kMiB, 64);
  uint64_t completed_count = 0;
  for (uint64_t index = 0; index < 8; ++index) {
    RequestTag tag = BuildTag(kWriterJob, /*fragment_count=*/16);
    tag.ordering_key -= index * 1ms;
    StartWrite(tag, kObject, index * kUnit, BuildData(0, kUnit), [&](auto) { ++completed_count; });
  }
  ASSERT_TRUE(executor_->RunUntil([&] { return completed_count == 8; }));
  for (uint64_t index = 2; index < 8; ++index) {
    EXPECT_LT(GetAddress(kObject, index * kUnit), GetAddress(kObject, (index - 1) * kUnit));
  }
}

TEST_F(DiskEngineTest, LowOffsetsDoNotStarveAHighOffset) {
  const Buffer payload = BuildData(0, kUnit);
  uint64_t next_offset = 0;
  std::function<void()> write_next = [&] {
    StartWrite(BuildTag(kWriterJob), kObject, (next_offset += kUnit), payload, [&](auto) { write_next(); });
  };
  for (int rank = 0; rank < 200; ++rank) write_next();
  EXPECT_OK(WaitForResult<ServiceReceipt>(
      *executor_,
      [&](auto done) { StartWrite(BuildTag(kWriterJob), kObject, kTiB, payload, std::move(done)); }, 700ms));
}

TEST_F(DiskEngineTest, SmallReadWaitsForOneSliceOfALargeBacklog) {
  WriteUnits(kObject, 0, 256);
  for (uint64_t index = 0; index < 64; ++index) {
    StartWrite(BuildTag(kWriterJob), kObject, (100 + index) * kMiB, BuildData(0, kMiB), [](auto) {});
  }
  executor_->RunFor(200ms);
  for (uint64_t index = 0; index < 5; ++index) {
    executor_->RunFor(23ms);
    const TimePoint start_time = executor_->GetTime();
    ExpectData(kObject, index * kMiB, 4 * kKiB);
    EXPECT_LT(executor_->GetTime() - start_time, DiskModel{}.seek_time + 3ms) << index;
  }
  EXPECT_GT(engine().GetDiskCounters().pending_request_count, 0);
}

TEST_F(DiskEngineTest, SmallReadPreemptsTheBulkReadsOfTheCleaner) {
  WriteUnits(kObject, 0, 256);
  executor_->RunFor(2s);
  size_t pending_count = 0;
  for (; pending_count < 16; ++pending_count) {
    engine().ScheduleRead(kUrgentJob, {pending_count * kMiB, kMiB},
                          [&](const Result<Buffer>&) { --pending_count; });
  }
  executor_->RunFor(20ms);
  const TimePoint start_time = executor_->GetTime();
  ExpectData(kObject, 15 * kMiB, 4 * kKiB);
  EXPECT_LT(executor_->GetTime() - start_time, DiskModel{}.seek_time + 4ms);
  EXPECT_GT(pending_count, 0);
  EXPECT_TRUE(executor_->RunUntil([&] { return pending_count == 0; }));
}

TEST_F(DiskEngineTest, IndexCheckpointAfterTinyUrgentRecordsDoesNotFillTheQueue) {
  WriteUnits(kObject, 0, 256);
  for (uint64_t index = 0; index < 10; ++index) {
    ExpectData(kObject, index * kMiB, 4 * kKiB);  // So each record costs a seek.
    engine().SubmitWrite({.job = kUrgentJob}, /*is_replica=*/false, AcknowledgeLossRecord{}, Buffer(),
                         [](const Result<ServiceReceipt>& receipt) { EXPECT_TRUE(receipt); });
    executor_->RunFor(200ms);
  }
  engine().ScheduleAppend(kUrgentJob, kMiB, [] {});
  EXPECT_LT(disk_->fair_queue().GetQueuedSeconds(), 0.05);
}

TEST_F(DiskEngineTest, SmallReadBehindReturnSeekWaitsForNoWholeSlice) {
  WriteUnits(kObject, 0, 256);
  for (uint64_t index = 0; index < 64; ++index) {
    StartWrite(BuildTag(kWriterJob), kObject, (100 + index) * kMiB, BuildData(0, kMiB), [](auto) {});
  }
  for (uint64_t index = 0; index < 5; ++index) {
    executor_->RunFor(47ms);
    ExpectData(kObject, (14 - index) * kMiB, 4 * kKiB);
    const TimePoint start_time = executor_->GetTime();
    ExpectData(kObject, (5 - index) * kMiB, 4 * kKiB);
    EXPECT_TRUE(index < 2 || executor_->GetTime() - start_time < 2 * DiskModel{}.seek_time + 500us) << index;
  }
}

TEST_F(DiskEngineTest, LoneWriterIsNotDelayedByWaiting) {
  for (uint64_t index = 0; index < 100; ++index) {
    const TimePoint start_time = executor_->GetTime();
    WriteUnits(kObject, index * kUnit, 1);
    if (index > 0) {
      EXPECT_LT(executor_->GetTime() - start_time, 1600us);
    }
  }
}

TEST_F(DiskEngineTest, WaitingJoinsTwoAlternatingGroupsOfWriters) {
  const auto count_writes = [&](WaitingMode mode) {
    Open({.waiting_mode = mode}, {.flush_time = 8ms});
    const Buffer payload = BuildData(0, 4 * kKiB);
    uint64_t write_count = 0;
    std::function<void()> write_next = [&] {
      StartWrite(BuildTag(kWriterJob), kObject, ++write_count * payload.size(), payload,
                 [&](auto) { executor_->ScheduleAfter(200us, write_next); });
    };
    write_next();
    executor_->RunFor(4ms);
    write_next();
    executor_->RunFor(3s);
    return write_count;
  };
  EXPECT_GT(count_writes(WaitingMode::kAdaptive), count_writes(WaitingMode::kNone) * 3 / 2);
}

TEST_F(DiskEngineTest, BaselinePaysOneSeekForEachScatteredWrite) {
  Open({.is_in_place_baseline = true});
  const uint64_t seek_count = disk_->device().seek_count();
  WriteUnits(kObject, 0, 50, kMiB);
  EXPECT_NEAR(disk_->device().seek_count() - seek_count, 50, 1);
  ExpectData(kObject, 49 * kMiB, kUnit);
}

TEST_F(DiskEngineTest, BadChecksumGivesCorruptAndIsNotCached) {
  WriteUnits(kObject, 0, 1);
  memory_->image()->Corrupt(GetAddress(kObject, 0) + 10);
  EXPECT_ERROR(Read(kObject, 0, kUnit), ErrorCode::kCorrupt);
  EXPECT_EQ(engine().GetDiskCounters().cached_bytes, 0);
  memory_->image()->Corrupt(GetAddress(kObject, 0) + 10);  // Inverts the byte again.
  ExpectData(kObject, 0, kUnit);
}

TEST_F(DiskEngineTest, DeviceErrorGivesCorruptAndIsNotCached) {
  WriteUnits(kObject, 0, 1);
  memory_->SetFaultInjector([](DiskOperation, uint64_t, uint64_t) { return true; });
  EXPECT_ERROR(Read(kObject, 0, kUnit), ErrorCode::kCorrupt);
  memory_->SetFaultInjector(nullptr);
  ExpectData(kObject, 0, kUnit);
  EXPECT_EQ(engine().GetDiskCounters().read_error_count, 1);
}

TEST_F(DiskEngineTest, ScrubBypassesTheCache) {
  WriteUnits(kObject, 0, 1);
  ExpectData(kObject, 0, kUnit);
  memory_->image()->Corrupt(GetAddress(kObject, 0));
  ExpectData(kObject, 0, kUnit);
  EXPECT_ERROR(Read(kObject, 0, kUnit, kScrubJob), ErrorCode::kCorrupt);
}

TEST_F(DiskEngineTest, FailedFlushFailsAppendedAndQueuedWrites) {
  memory_->SetFaultInjector(
      [](DiskOperation operation, uint64_t, uint64_t) { return operation == DiskOperation::kFlush; });
  uint64_t failed_count = 0;
  for (uint64_t index = 0; index < 200; ++index) {
    StartWrite(BuildTag(kWriterJob), kObject, index * kUnit, BuildData(0, kUnit),
               [&](auto receipt) { failed_count += receipt ? 0 : 1; });
  }
  EXPECT_TRUE(executor_->RunUntil([&] { return failed_count == 200; }));
}

TEST_F(DiskEngineTest, DirectWriteIsSlicedAndDurableOrReportsItsError) {
  const Buffer data = BuildData(0, 4 * kMiB);
  const auto write_data = [&] {
    return WaitForResult<void>(*executor_, [&](auto done) {
      engine().ScheduleWrite(kCleanJob, 900 * kMiB, data, Durability::kFlushed, std::move(done));
    });
  };
  ASSERT_OK(write_data());
  EXPECT_GE(engine().GetDiskCounters().device_write_count, 4);
  memory_->image()->SimulatePowerLoss(1);
  EXPECT_TRUE(memory_->image()->Read(900 * kMiB, data.size()).view() == data.view());

  memory_->SetFaultInjector([](DiskOperation, uint64_t offset, uint64_t) { return offset == 900 * kMiB; });
  EXPECT_ERROR(write_data(), ErrorCode::kIoError);
}

TEST_F(DiskEngineTest, FenceCancelsQueuedRecordsAndWaitsForAppendedOnes) {
  const ObjectId other_object{GroupId{1}, FileId{7}, 1};
  uint64_t completed_count = 0;
  uint64_t cancelled_count = 0;
  uint64_t other_count = 0;
  for (uint64_t index = 0; index < 100; ++index) {
    StartWrite(BuildTag(kWriterJob), kObject, index * kUnit, BuildData(0, kUnit), [&](auto receipt) {
      EXPECT_TRUE(receipt || receipt.error().code == ErrorCode::kCancelled);
      ++(receipt ? completed_count : cancelled_count);
    });
    StartWrite(BuildTag(kWriterJob), other_object, index * kUnit, BuildData(0, kUnit),
               [&](auto receipt) { other_count += receipt ? 1 : 0; });
  }
  executor_->RunFor(10ms);
  bool is_fenced = false;
  engine().FenceGroup(kObject.group, [&] {
    is_fenced = true;
    EXPECT_EQ(completed_count + cancelled_count, 100);
  });
  ASSERT_TRUE(executor_->RunUntil([&] { return is_fenced && other_count == 100; }));
  EXPECT_GT(completed_count, 0);
  EXPECT_GT(cancelled_count, 0);
  EXPECT_EQ(engine().GetStore().FindObject(kObject).value().data_bytes, completed_count * kUnit);
}

TEST_F(DiskEngineTest, ReadAheadCrossesObjectsAndFetchesOnlyThisReplicasRuns) {
  // Four segments of 32 MiB in two groups. This disk has every fourth unit, and streams half of those.
  constexpr uint64_t kSegmentSize = 32 * kMiB;
  const auto get_object = [](uint64_t offset) {
    const auto segment = static_cast<uint32_t>(offset / kSegmentSize);
    return ObjectId{GroupId{segment % 2}, FileId{7}, segment + 1};
  };
  for (uint64_t offset = 0; offset < 4 * kSegmentSize; offset += kSegmentSize) {
    WriteUnits(get_object(offset), offset, 128, 4 * kUnit);
  }
  engine().SetReplicaIndex(GroupId{0}, 0);
  engine().SetReplicaIndex(GroupId{1}, 1);

  uint64_t read_count = 0;
  for (uint64_t unit = 0; unit < 512; ++unit) {
    const uint64_t offset = (unit ^ 1) * 4 * kUnit;  // Neighbours arrive out of order.
    if (GetStreamingReplica(get_object(offset), offset) != get_object(offset).group.value) continue;
    ExpectData(get_object(offset), offset, kUnit, kUnit);
    ++read_count;
    executor_->RunFor(20ms);
  }
  const DiskCounters counters = engine().GetDiskCounters();
  EXPECT_NEAR(read_count, 256, 16);
  EXPECT_GE(counters.cache_hit_count, read_count - 4);
  EXPECT_LT(counters.device_read_bytes, read_count * kUnit * 11 / 10);
}

TEST_F(DiskEngineTest, ReplicaRunsAreContiguousInTheLogForAnyOrderOfOffsets) {
  constexpr uint64_t kUnitCount = 601;
  for (uint64_t index = 0; index < kUnitCount; ++index)
    WriteUnits(kObject, index * 97 % kUnitCount * kUnit, 1);
  std::map<uint64_t, uint32_t> replicas_by_address;
  for (uint64_t offset = 0; offset < kUnitCount * kUnit; offset += kUnit) {
    replicas_by_address[GetAddress(kObject, offset)] = GetStreamingReplica(kObject, offset);
  }
  std::vector<uint32_t> runs;
  for (const auto& [address, replica] : replicas_by_address) {
    if (runs.empty() || runs.back() != replica) runs.push_back(replica);
  }
  EXPECT_EQ(runs, (std::vector<uint32_t>{0, 1, 0}));
}

TEST_F(DiskEngineTest, ExtentsOfOneUnitHaveOneStreamingReplica) {
  WriteUnits(kObject, 0, 300);
  ASSERT_NE(GetStreamingReplica(kObject, 0), GetStreamingReplica(kObject, 299 * kUnit));
  ASSERT_OK(WaitForResult<ServiceReceipt>(*executor_, [&](auto done) {
    StartWrite(BuildTag(kWriterJob), kObject, 100, BuildData(100, 100), std::move(done));
  }));
  EXPECT_EQ(GetStreamingReplica(kObject, 100), GetStreamingReplica(kObject, 0));
}

TEST_F(DiskEngineTest, RandomReadsDoNotTriggerReadAhead) {
  WriteUnits(kObject, 0, 512);
  std::mt19937_64 random(1);
  for (int index = 0; index < 300; ++index) ExpectData(kObject, random() % 8192 * 4 * kKiB, 4 * kKiB);
  EXPECT_LT(engine().GetDiskCounters().prefetched_bytes, 64 * kKiB);
}

TEST_F(DiskEngineTest, StreamStaysInsideTheCacheLimitAndKeepsSmallBlocks) {
  constexpr uint64_t kCacheBytes = 4 * kMiB;
  const ObjectId small_object{GroupId{0}, FileId{8}, 0};
  Open({.cache_bytes = kCacheBytes});
  WriteUnits(small_object, 0, 1);
  WriteUnits(kObject, 0, 256);
  EXPECT_EQ(engine().GetDiskCounters().cached_bytes, 0);
  ExpectData(small_object, 0, 4 * kKiB);
  for (uint64_t index = 0; index < 512; ++index) {
    ExpectData(kObject, index % 256 * kUnit, kUnit);
    ASSERT_LE(engine().GetDiskCounters().cached_bytes, kCacheBytes);
  }
  const DiskCounters counters = engine().GetDiskCounters();
  EXPECT_GT(counters.prefetched_bytes, 500 * kUnit);
  ExpectData(small_object, 0, 4 * kKiB);
  EXPECT_EQ(engine().GetDiskCounters().cache_hit_count, counters.cache_hit_count + 1);
}

TEST_F(DiskEngineTest, CacheHitsCountTowardsAJobsShare) {
  WriteUnits(kObject, 0, 16);
  const Buffer payload = BuildData(0, kUnit);
  uint64_t write_count = 0;
  uint64_t read_count = 0;
  std::function<void()> write_next = [&] {
    StartWrite(BuildTag(kWriterJob), kObject, (16 + write_count++) * kUnit, payload,
               [&](auto) { write_next(); });
  };
  std::function<void()> read_next = [&] {
    disk_->Read(BuildTag(kReaderJob), kObject, read_count++ % 16 * kUnit, kUnit, 0,
                [&](auto) { executor_->ScheduleAfter(10ms, read_next); });
  };
  for (int rank = 0; rank < 100; ++rank) write_next();
  for (int rank = 0; rank < 100; ++rank) read_next();
  executor_->RunFor(3s);
  // This disk has one of each write's two copies.
  EXPECT_NEAR(static_cast<double>(read_count) / static_cast<double>(write_count), 0.5, 0.15);
}

TEST_F(DiskEngineTest, StallTimeReportsAnOperationThatDoesNotComplete) {
  WriteUnits(kObject, 0, 1);
  EXPECT_EQ(engine().GetStallTime(), 0s);
  disk_->device().SetSlowFactor(1e6);
  StartWrite(BuildTag(kWriterJob), kObject, 0, BuildData(0, kUnit), [](auto) {});
  executor_->RunFor(5s);
  EXPECT_EQ(engine().GetStallTime(), 5s);
}

// As on a real clock, no two calls of GetTime return the same time.
class AdvancingClockExecutor final : public ForwardingExecutor {
 public:
  using ForwardingExecutor::ForwardingExecutor;

  TimePoint GetTime() const override { return time_ = std::max(time_ + 1ns, ForwardingExecutor::GetTime()); }

 private:
  mutable TimePoint time_;
};

TEST(DiskEngineClockTest, ClientWaitOfAReadCountsOnAnAdvancingClock) {
  ManualExecutor executor;
  AdvancingClockExecutor advancing_executor(executor);
  ModelledDevice device(executor, std::make_shared<MemoryDevice>(executor, kGiB), {});
  const auto store = WaitForResult<std::unique_ptr<Store>>(
      executor,
      [&](Callback<std::unique_ptr<Store>> done) { Store::Open(executor, device, {}, std::move(done)); });
  ASSERT_TRUE(store.has_value());
  FairQueue queue(advancing_executor);
  DiskEngine engine(advancing_executor, device, **store, queue, {});
  const Buffer payload = BuildData(0, kUnit);
  ASSERT_OK(WaitForResult<ServiceReceipt>(executor, [&](Callback<ServiceReceipt> done) {
    engine.SubmitWrite({kWriterJob}, /*is_replica=*/false, EngineFixture::BuildRecord(kObject, 0, payload, 1),
                       payload, std::move(done));
  }));
  queue.CloseRound();

  ASSERT_OK(WaitForResult<ServedRead>(executor, [&](Callback<ServedRead> done) {
    engine.SubmitRead({.job = kReaderJob, .client_wait = 1s}, (*store)->PlanRead(kObject, 0, kUnit).value(),
                      /*streaming_unit=*/0, std::move(done));
  }));
  const UsageList usage = queue.CloseRound();
  const JobUsage* reader_usage = FindUsage(usage, kReaderJob);
  ASSERT_NE(reader_usage, nullptr);
  EXPECT_NEAR(reader_usage->wait_cost_per_s / reader_usage->cost_per_s, 1, 0.05);
}

}  // namespace
}  // namespace fairfs
