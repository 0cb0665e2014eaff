// Operations on an object with very many extents are split into tasks.
#include "store/extent_map.h"
#include "store/paged_plan.h"
#include "store/store_harness.h"

namespace fairfs {
namespace {

using store::kMaxExtentsPerTask;

constexpr ObjectId kObject{GroupId{1}, FileId{1}, 0};
constexpr uint64_t kExtentCount = 6 * kMaxExtentsPerTask;
constexpr Extent kTruncation{1, kMaxFileSize - 1, {Epoch{2}, 1}, /*is_hole=*/true};

class FragmentedObjectTest : public testing::Test, protected StoreHarness {
 protected:
  FragmentedObjectTest() : StoreHarness(64 * kMiB, {.index_cache_bytes = 4 * kMiB}) {}

  void SetUp() override {
    ASSERT_OK(Open());
    std::vector<Extent> extents;
    for (uint64_t offset = 0; offset < kExtentCount; ++offset) {
      extents.push_back({offset, 1, {Epoch{1}, offset + 1}});
      if (extents.size() < 4096) continue;
      TestWrite write = MakeTestWrite(kObject, std::exchange(extents, {}));
      ASSERT_OK(Append(std::move(write.record), write.payload));
    }
  }

  uint64_t GetDataBytes() const { return store->FindObject(kObject).value_or(ObjectSummary{}).data_bytes; }
  void StartTruncation() {
    ASSERT_OK(StartAppend(MakeTestWrite(kObject, {kTruncation}).record, {}, [](const Result<void>&) {}));
  }
};

TEST_F(FragmentedObjectTest, PlanEndsAtTheExtentLimit) {
  const ReadPlan plan = store->PlanRead(kObject, 10, kMaxFileSize - 10, 100).value_or(ReadPlan{});
  EXPECT_EQ(plan.extents.size(), 100);
  EXPECT_EQ(plan.length, 100);
}

TEST_F(FragmentedObjectTest, PagedPlanLetsOtherTasksRun) {
  std::optional<Result<ReadPlan>> plan;
  PlanReadInPages(executor, *store, kObject, 5, kMiB, 1000,
                  [&](Result<ReadPlan> result) { plan = std::move(result); });
  size_t task_count = 0;
  ASSERT_TRUE(executor.RunUntil([&] { return ++task_count, plan.has_value(); }));
  EXPECT_GT(task_count, kExtentCount / 1000);
  const std::vector<Extent> extents = VerifyPlan(plan.value_or(ReadPlan{})).value();
  ASSERT_EQ(extents.size(), kExtentCount - 5);
  for (uint64_t index = 0; index < extents.size(); ++index) ASSERT_EQ(extents[index].offset, index + 5);
}

TEST_F(FragmentedObjectTest, PagedPlanFailsIfAPlannedExtentIsOverwritten) {
  // The write commits while the pages are collected, or while they are joined.
  for (const uint64_t task_limit : {100, 1500}) {
    std::optional<Result<ReadPlan>> plan;
    PlanReadInPages(executor, *store, kObject, 0, kMiB, kExtentCount / 1000,
                    [&](Result<ReadPlan> result) { plan = std::move(result); });
    uint64_t task_count = 0;
    executor.RunUntil([&] { return ++task_count == task_limit; });
    ASSERT_OK(Write(kObject, {0, 1, {Epoch{2}, task_limit}}));
    ASSERT_TRUE(executor.RunUntil([&] { return plan.has_value(); }));
    EXPECT_ERROR(plan.value_or(ReadPlan{}), ErrorCode::kUnavailable);
  }
}

TEST_F(FragmentedObjectTest, PageLoadLetsOtherTasksRun) {
  ASSERT_OK(Open());
  ASSERT_OK(Open());
  ASSERT_FALSE(store->PlanRead(kObject, 0, 1));
  size_t task_count = 0;
  store->LoadObject(kObject, [](const Result<void>&) {});
  executor.RunUntil([&] {
    task_count += scheduler->read_bytes[kUrgentJob] >= kExtentCount * 44 ? 1 : 0;
    return store->PlanRead(kObject, 0, 1).has_value();
  });
  EXPECT_GT(task_count, kExtentCount / kMaxExtentsPerTask);
  EXPECT_EQ(VerifyPlan(PlanRead(kObject)).value().size(), kExtentCount);
}

TEST_F(FragmentedObjectTest, PageLargerThanTheCacheStaysWhileItIsUsed) {
  constexpr ObjectId kOtherObject{GroupId{1}, FileId{2}, 0};
  ASSERT_OK(Write(kOtherObject, {0, 1, {Epoch{1}, 1}}));
  ASSERT_OK(Open());
  ASSERT_OK(Open());
  ASSERT_OK(PlanRead(kObject, 0, 1));
  ASSERT_OK(PlanRead(kOtherObject));
  EXPECT_TRUE(store->PlanRead(kObject, 0, 1));
  EXPECT_TRUE(store->PlanRead(kOtherObject, 0, 1));
  executor.RunFor(1min);
  ASSERT_OK(Write({GroupId{1}, FileId{3}, 0}, {0, 1, {Epoch{1}, 2}}));
  EXPECT_FALSE(store->PlanRead(kObject, 0, 1));
}

TEST_F(FragmentedObjectTest, TruncationRemovesABoundedPartInEachTask) {
  StartTruncation();
  uint64_t data_bytes = kExtentCount;
  EXPECT_TRUE(executor.RunUntil([&] {
    EXPECT_LE(data_bytes - GetDataBytes(), kMaxExtentsPerTask);
    return (data_bytes = GetDataBytes()) == 1;
  }));
  EXPECT_EQ(VerifyPlan(PlanRead(kObject)).value().size(), 2);
}

TEST_F(FragmentedObjectTest, ReplayCompletesAnInterruptedTruncation) {
  StartTruncation();
  ASSERT_TRUE(executor.RunUntil([&] { return GetDataBytes() < kExtentCount; }));
  ASSERT_OK(Open());
  EXPECT_EQ(VerifyPlan(PlanRead(kObject)).value().size(), 2);
}

TEST_F(FragmentedObjectTest, CleanerMovesEveryExtent) {
  const uint64_t address = PlanRead(kObject, 0, 1).value().extents.at(0).blocks.address;
  // Random overwrites leave every other zone partly live, so the cleaner must empty the object's zones.
  constexpr uint64_t kPieceSize = 64 * kKiB;
  const uint64_t piece_count = store->GetUsage().free_bytes * 3 / 4 / kPieceSize;
  for (uint64_t sequence = 1; sequence < 3 * piece_count; ++sequence) {
    const uint64_t offset = executor.GenerateRandom() % piece_count * kPieceSize;
    ASSERT_OK(Write({GroupId{1}, FileId{2}, 0}, {offset, kPieceSize, {Epoch{1}, sequence}}));
  }
  EXPECT_NE(PlanRead(kObject, 0, 1).value().extents.at(0).blocks.address, address);
  EXPECT_EQ(VerifyPlan(PlanRead(kObject)).value().size(), kExtentCount);
}

}  // namespace
}  // namespace fairfs
