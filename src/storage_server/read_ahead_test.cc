#include <string>

#include "common/test_support.h"
#include "fakes/memory_device.h"
#include "replication/streaming_replica.h"
#include "storage_server/engine_fixture.h"

namespace fairfs {
namespace {

constexpr JobId kJob = MakeJobId("restart");
constexpr uint64_t kUnit = kMinStripeUnit;

class ReadAheadTest : public testing::Test {
 protected:
  static ObjectId GetObject(uint64_t file) { return {GroupId{0}, FileId{file + 1}, 1}; }

  // Waits for the write, so the log is in the order of the calls. The payload repeats the byte `value`.
  void Write(uint64_t file, uint64_t offset, uint64_t length, char value = 1) {
    const Buffer payload = Buffer::CopyFrom(std::string(length, value));
    ASSERT_OK(WaitForResult<ServiceReceipt>(executor_, [&](auto done) {
      disk_.engine().SubmitWrite({kJob}, false,
                                 EngineFixture::BuildRecord(GetObject(file), offset, payload, sequence_),
                                 payload, std::move(done));
    }));
    sequence_ += ComputeSequenceStep(length);
  }

  void Read(uint64_t file, uint64_t offset, uint64_t length, char expected = 1) {
    const Result<ServedRead> read = WaitForResult<ServedRead>(executor_, [&](auto done) {
      disk_.Read({kJob}, GetObject(file), offset, length, kUnit, std::move(done));
    });
    ASSERT_OK(read);
    EXPECT_TRUE(read->data.view() == std::string(length, expected)) << "offset " << offset;
  }

  uint64_t GetHitCount() { return disk_.engine().GetDiskCounters().cache_hit_count; }

  ManualExecutor executor_;
  EngineFixture disk_{
      executor_, std::make_shared<MemoryDevice>(executor_, kGiB), {}, {.cache_bytes = 8 * kMiB}};
  uint64_t sequence_ = 1;
};

TEST_F(ReadAheadTest, FilesThatShareTheLogAreFetchedBeyondAnEqualShareOfMemory) {
  constexpr uint64_t kFileCount = 100;
  constexpr uint64_t kUnitCount = 12;
  for (uint64_t index = 0; index < kFileCount * kUnitCount; ++index)
    Write(index % kFileCount, index / kFileCount * kUnit, kUnit);
  uint64_t hit_count = 0;
  for (uint64_t index = 0; index < kFileCount * kUnitCount; ++index) {
    if (index == 4 * kFileCount) hit_count = GetHitCount();
    Read(index % kFileCount, index / kFileCount * kUnit, kUnit);
    executor_.RunFor(1ms);
    ASSERT_LE(disk_.engine().GetDiskCounters().cached_bytes, 8 * kMiB);
  }
  EXPECT_GE(GetHitCount() - hit_count, kFileCount * (kUnitCount - 4) * 9 / 10);
}

TEST_F(ReadAheadTest, OverwriteOfPlannedAndFetchedExtentsIsVisible) {
  constexpr uint64_t kUnitCount = 400;
  for (uint64_t index = 0; index < kUnitCount; ++index) Write(0, index * kUnit, kUnit);
  for (uint64_t index = 0; index < 100; ++index) Read(0, index * kUnit, kUnit);
  for (uint64_t index = 100; index < kUnitCount; index += 2) Write(0, index * kUnit, kUnit, 2);
  for (uint64_t index = 100; index < kUnitCount; ++index)
    Read(0, index * kUnit, kUnit, index % 2 == 0 ? 2 : 1);
}

TEST_F(ReadAheadTest, SecondPassIsReadAheadDespiteUnreadExtentsOfTheFirst) {
  constexpr uint64_t kUnitCount = 600;
  for (uint64_t index = 0; index < kUnitCount; ++index) Write(0, index * kUnit, kUnit);
  for (uint64_t index = 0; index < kUnitCount; ++index) {
    if (index != 300) Read(0, index * kUnit, kUnit);
  }
  executor_.RunFor(1500ms);
  const uint64_t hit_count = GetHitCount();
  for (uint64_t index = 0; index < kUnitCount; ++index) {
    Read(0, index * kUnit, kUnit);
    executor_.RunFor(1ms);
  }
  EXPECT_GE(GetHitCount() - hit_count, kUnitCount * 9 / 10);
}

TEST_F(ReadAheadTest, UnalignedRecordsAreFetchedByTheReplicaThatStreamsTheirWrite) {
  // The first and second halves of the units lie in different replica runs.
  constexpr uint64_t kUnitCount = 490;
  disk_.engine().SetReplicaIndex(GroupId{0}, 1);
  for (uint64_t index = 0; index < kUnitCount; ++index) Write(0, index * kUnit, kUnit / 2);
  sequence_ = ComputeSequenceStep(16 * kMiB);
  for (uint64_t index = 0; index < kUnitCount; ++index) Write(0, index * kUnit + kUnit / 2, kUnit / 2);
  for (uint64_t index = 0; index < kUnitCount; ++index) {
    Read(0, index * kUnit + kUnit / 2, kUnit / 2);
    executor_.RunFor(1ms);
  }
  EXPECT_GE(GetHitCount(), kUnitCount * 9 / 10);
}

}  // namespace
}  // namespace fairfs
