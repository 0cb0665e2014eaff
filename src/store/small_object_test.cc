// Disks that are full of small objects, where the index takes more space than the data.
#include "store/store_harness.h"

namespace fairfs {
namespace {

constexpr GroupId kGroup{1};
constexpr uint64_t kRecordsPerCommit = 2;  // The padding of each commit is garbage.

struct SmallObjectCase {
  uint64_t disk_size = 0;
  uint64_t object_size = 0;  // 0 stands for a truncation.
  uint64_t index_cache_bytes = StoreOptions().index_cache_bytes;
};

class SmallObjectTest : public testing::TestWithParam<SmallObjectCase>, protected StoreHarness {
 protected:
  SmallObjectTest()
      : StoreHarness(GetParam().disk_size, {.index_cache_bytes = GetParam().index_cache_bytes}) {}

  // Fails if the store writes half the size of its disk while the record waits.
  void AppendWithBoundedWait(Record record, const Buffer& payload = {}) {
    const uint64_t max_bytes = GetParam().disk_size / 2;
    const uint64_t initial_bytes = device->counters().write_bytes;
    const auto get_written_bytes = [&] { return device->counters().write_bytes - initial_bytes; };
    executor.RunUntil(
        [&] { return store->CanAppend(payload.size()).value_or(true) || get_written_bytes() >= max_bytes; });
    ASSERT_LT(get_written_bytes(), max_bytes)
        << "record " << sequence_ << " with free_bytes " << store->GetUsage().free_bytes;
    if (++sequence_ % kRecordsPerCommit == 0) {
      ASSERT_OK(Append(std::move(record), payload));
    } else {
      ASSERT_OK(
          StartAppend(std::move(record), payload, [](const Result<void>& result) { EXPECT_OK(result); }));
    }
  }

  TestWrite MakeWrite(uint64_t file) const {
    const uint64_t size = GetParam().object_size;
    TestWrite write = MakeTestWrite({kGroup, FileId{file}},
                                    {{0, size == 0 ? kMaxFileSize : size, {Epoch{1}, sequence_}, size == 0}});
    write.record.requests = {{{ClientId{1}, sequence_, sequence_}, {Epoch{1}, sequence_}}};
    return write;
  }

  void WriteObject(uint64_t file) {
    TestWrite write = MakeWrite(file);
    AppendWithBoundedWait(std::move(write.record), write.payload);
  }

  void FillDisk() {
    while (store->GetUsage().free_bytes != 0 && !HasFailure()) WriteObject(file_count_++);
    ASSERT_OK(Append(RequestsRecord{kGroup}));
  }

  uint64_t sequence_ = 1;
  uint64_t file_count_ = 0;
};

TEST_P(SmallObjectTest, AllReportedSpaceIsWritableWithBoundedCleaning) {
  ASSERT_OK(Open());
  ASSERT_NO_FATAL_FAILURE(FillDisk());
  const uint64_t initial_count = file_count_;
  EXPECT_GT(initial_count, GetParam().disk_size / 2 / (GetParam().object_size + 3 * kKiB));

  for (uint64_t step = 0; step < initial_count; ++step)
    ASSERT_NO_FATAL_FAILURE(WriteObject(MixBits(step) % initial_count));
  for (uint64_t file = 0; file < initial_count; file += 2)
    ASSERT_NO_FATAL_FAILURE(AppendWithBoundedWait(DeleteFilesRecord{{FileId{file}}}));
  ASSERT_NO_FATAL_FAILURE(FillDisk());
  EXPECT_GT(file_count_, initial_count * 4 / 3);

  ASSERT_OK(Open());
  const std::vector<ObjectSummary> summaries = store->ListObjects({kGroup}, SIZE_MAX);
  EXPECT_EQ(summaries.size(), file_count_ - DivideRoundingUp(initial_count, 2));
  for (const ObjectSummary& summary : summaries) {
    ASSERT_EQ(summary.data_bytes, GetParam().object_size);
    ASSERT_OK(VerifyPlan(PlanRead(summary.object)));
  }
}

// Earlier releases reported that space as free.
TEST_P(SmallObjectTest, DiskThatIsFilledPastItsReportedSpaceRefusesWritesAndCanBeEmptied) {
  ASSERT_OK(Open());
  ASSERT_NO_FATAL_FAILURE(FillDisk());
  const uint64_t reported_count = file_count_;
  const uint64_t max_write_bytes = device->counters().write_bytes + 20 * GetParam().disk_size;
  // Records without a payload are not subject to the capacity.
  const uint64_t max_count = GetParam().object_size == 0 ? reported_count * 5 / 4 : UINT64_MAX;
  for (; file_count_ < max_count; ++file_count_, ++sequence_) {
    TestWrite write = MakeWrite(file_count_);
    if (const Result<void> result = Append(std::move(write.record), write.payload); !result) {
      EXPECT_ERROR(result, ErrorCode::kNoSpace);
      break;
    }
    ASSERT_LT(device->counters().write_bytes, max_write_bytes) << "file " << file_count_;
  }

  ASSERT_OK(Open());
  for (uint64_t file = 0; file < file_count_; ++file) ASSERT_OK(Append(DeleteFilesRecord{{FileId{file}}}));
  EXPECT_TRUE(store->ListObjects({kGroup}, 1).empty());
  const uint64_t deleted_count = file_count_;
  ASSERT_NO_FATAL_FAILURE(FillDisk());
  EXPECT_GT(file_count_ - deleted_count, reported_count * 3 / 4);
}

// The small cache makes checkpoints as frequent as on a disk with a million objects.
INSTANTIATE_TEST_SUITE_P(Sizes, SmallObjectTest,
                         testing::Values(SmallObjectCase{32 * kMiB, 0, 256 * kKiB},
                                         SmallObjectCase{32 * kMiB, 100},
                                         SmallObjectCase{32 * kMiB, 4 * kKiB},
                                         SmallObjectCase{64 * kMiB, 4 * kKiB, 256 * kKiB}));

}  // namespace
}  // namespace fairfs
