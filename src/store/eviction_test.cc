#include <random>
#include <set>

#include "store/extent_map.h"
#include "store/store_harness.h"

namespace fairfs {
namespace {

constexpr ObjectId kObject{GroupId{1}, FileId{1}, 1};

Version MakeVersion(uint64_t sequence) { return {Epoch{1}, sequence}; }

EvictExtentsRecord MakeEviction(uint64_t sequence, uint64_t base, uint64_t data_end = 0) {
  return {kObject, {{kMiB, 2 * kMiB}, MakeVersion(sequence), BaseId{base}, data_end}};
}

class StoreEvictionTest : public testing::Test, protected StoreHarness {
 protected:
  StoreEvictionTest() : StoreHarness(16 * kMiB) {}

  void SetUp() override { ASSERT_OK(Open()); }

  ObjectSummary GetSummary() { return store->FindObject(kObject).value(); }
};

TEST_F(StoreEvictionTest, DropsOnlyOlderExtentsOfItsRangeAndIgnoresTheirReturn) {
  const Extent old_extent{kMiB - 100, 300, MakeVersion(5)};
  ASSERT_OK(Write(kObject, old_extent));
  ASSERT_OK(Write(kObject, {kMiB + 50, 10, MakeVersion(6)}));
  ASSERT_OK(Append(MakeEviction(5, 7, kMiB + 200)));
  for (int restart = 0; restart < 3; ++restart) {
    EXPECT_EQ(VerifyPlan(PlanRead(kObject)).value().size(), 2);
    EXPECT_EQ(GetSummary().data_bytes, 110);
    EXPECT_EQ(GetSummary().data_end, kMiB + 200);
    EXPECT_EQ(store->ListEvictions(kObject), std::vector{MakeEviction(5, 7, kMiB + 200).eviction});
    EXPECT_EQ(PlanRead(kObject, 0, kMiB)->required_base, BaseId{});
    EXPECT_EQ(PlanRead(kObject, 2 * kMiB - 1, 1)->required_base, BaseId{7});
    ASSERT_OK(Write(kObject, old_extent));
    ASSERT_OK(Open());
  }
}

// Four files share each zone, and migrate one after the other while the next four are written.
TEST(StoreTurnoverTest, EvictedZonesAreReusedWithoutCleaning) {
  constexpr uint64_t kFileCount = 4;
  constexpr uint64_t kFileSize = 4 * kMiB;
  constexpr uint64_t kLength = 64 * kKiB;
  StoreHarness harness(64 * kMiB);
  ASSERT_OK(harness.Open());
  harness.store->SetSpareTime(true);
  uint64_t sequence = 0;
  for (uint64_t round = 1; round <= 20; ++round) {
    for (uint64_t offset = 0; offset < kFileSize; offset += kLength) {
      for (uint64_t file = 0; file < kFileCount; ++file)
        ASSERT_OK(harness.Write({GroupId{1}, FileId{round * kFileCount + file}},
                                {offset, kLength, MakeVersion(++sequence)}));
      if (offset % (kFileSize / kFileCount) != 0) continue;
      const ObjectId object{GroupId{1}, FileId{(round - 1) * kFileCount + offset / (kFileSize / kFileCount)}};
      ASSERT_OK(harness.Append(
          EvictExtentsRecord{object, {{0, kFileSize}, MakeVersion(sequence), BaseId{round}, kFileSize}}));
    }
  }
  // Only index pages are left to move.
  EXPECT_LT(harness.scheduler->read_bytes[kCleanJob], sequence * kLength / 100);
}

TEST_F(StoreEvictionTest, LaterTruncationEndsTheRetainedDataEnd) {
  ASSERT_OK(Append(MakeEviction(5, 7, kMiB + 200)));
  ASSERT_OK(Write(kObject, {kMiB + 200, kMaxFileSize - kMiB - 200, MakeVersion(6), true}));
  EXPECT_EQ(GetSummary().data_end, kMiB + 200);
  ASSERT_OK(Write(kObject, {10, kMaxFileSize - 10, MakeVersion(7), true}));
  ASSERT_OK(Append(MakeEviction(5, 7, kMiB + 200)));
  ASSERT_OK(Open());
  EXPECT_EQ(GetSummary().data_end, 0);
}

// Catch-up discards a truncation that never committed, and then copies only objects whose digests differ.
TEST_F(StoreEvictionTest, DigestShowsTheDataEndThatADiscardedTruncationRemoved) {
  ASSERT_OK(Append(MakeEviction(5, 7, kMiB + 200)));
  const ObjectSummary expected = GetSummary();
  const Extent hole{10, kMaxFileSize - 10, MakeVersion(6), true};
  ASSERT_OK(Write(kObject, hole));
  ASSERT_OK(Append(DiscardRecord{kObject, {hole}}));
  ASSERT_EQ(GetSummary().data_end, 0);
  EXPECT_NE(GetSummary().digest, expected.digest);
  ASSERT_OK(Append(MakeEviction(5, 7, kMiB + 200)));
  EXPECT_EQ(GetSummary().data_end, expected.data_end);
  EXPECT_EQ(GetSummary().digest, expected.digest);
}

TEST_F(StoreEvictionTest, RecordsChangeTheDigestAndAreRemovedWithTheObject) {
  for (const Record& removal : std::vector<Record>{DropObjectRecord{kObject}, DropGroupRecord{kObject.group},
                                                   DeleteFilesRecord{{kObject.file}}}) {
    ASSERT_OK(Append(MakeEviction(5, 7)));
    const uint64_t digest = GetSummary().digest;
    ASSERT_OK(Append(MakeEviction(5, 8)));
    EXPECT_NE(GetSummary().digest, digest);
    ASSERT_OK(Open());
    ASSERT_OK(Append(removal));
    ASSERT_OK(Open());
    EXPECT_TRUE(store->ListEvictions(kObject).empty());
  }
  ASSERT_OK(Append(MakeEviction(5, 7)));
  EXPECT_FALSE(store->FindObject(kObject));
  EXPECT_ERROR(Append(MakeEviction(5, 0)), ErrorCode::kInvalidArgument);
}

TEST_F(StoreEvictionTest, LargeEvictionTakesSeveralTasksAndShowsNoHole) {
  std::vector<Extent> extents;
  while (extents.size() < 3 * store::kMaxExtentsPerTask)
    extents.push_back({kMiB + 2 * extents.size(), 1, MakeVersion(1)});
  TestWrite write = MakeTestWrite(kObject, extents);
  ASSERT_OK(Append(std::move(write.record), write.payload));
  ASSERT_OK(StartAppend(MakeEviction(1, 7), {}, [](const Result<void>&) {}));
  ASSERT_TRUE(executor.RunUntil([&] { return GetSummary().data_bytes < extents.size(); }));
  EXPECT_GT(GetSummary().data_bytes, 0);
  EXPECT_EQ(store->PlanRead(kObject, kMiB, 1)->required_base, BaseId{7});
  ASSERT_OK(Open());
  EXPECT_EQ(GetSummary().data_bytes, 0);
}

// The members of a group apply the same records in different orders, and must end with the same object.
TEST(EvictionOrderTest, AnyOrderWithRepeatsAndRestartsGivesTheSameObject) {
  constexpr uint64_t kUnitSize = 256 * kKiB;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<TestWrite> writes;
    std::vector<EvictExtentsRecord> evictions;
    std::set<uint64_t> data_ends;
    for (uint64_t sequence = 1; sequence <= 30; ++sequence) {
      const uint64_t offset = random() % 12 * kUnitSize;
      const uint64_t choice = random() % 10;
      if (choice == 0) {
        writes.push_back(
            MakeTestWrite(kObject, {{offset, kMaxFileSize - offset, MakeVersion(sequence), true}}));
        data_ends.erase(data_ends.upper_bound(offset), data_ends.end());
      } else if (choice < 4) {
        const ByteRange range{AlignDown(offset, kMiB), AlignDown(offset, kMiB) + kMiB * (1 + random() % 2)};
        const auto next = data_ends.upper_bound(range.end);
        const uint64_t data_end =
            next == data_ends.begin() || *std::prev(next) <= range.begin ? 0 : *std::prev(next);
        evictions.push_back({kObject, {range, MakeVersion(sequence), BaseId{sequence}, data_end}});
      } else {
        const uint64_t length = 1 + random() % 5000;
        writes.push_back(MakeTestWrite(kObject, {{offset, length, MakeVersion(sequence)}}));
        data_ends.insert(offset + length);
      }
    }
    std::optional<ObjectSummary> expected;
    for (int member = 0; member < 3; ++member) {
      StoreHarness harness(8 * kMiB, {.index_cache_bytes = 1, .checkpoint_interval_bytes = 32 * kKiB});
      ASSERT_OK(harness.Open());
      std::vector<size_t> order(2 * (writes.size() + evictions.size()));
      for (size_t index = 0; index < order.size(); ++index) order[index] = index / 2;
      std::ranges::shuffle(order, random);
      for (const size_t index : order) {
        ASSERT_OK(index < writes.size() ? harness.Append(writes[index].record, writes[index].payload)
                                        : harness.Append(evictions[index - writes.size()]));
        if (random() % 20 != 0) continue;
        harness.Close();
        harness.image->SimulatePowerLoss(random());
        ASSERT_OK(harness.Open());
      }
      const ObjectSummary summary = harness.store->FindObject(kObject).value();
      if (!expected) expected = summary;
      ASSERT_EQ(std::tie(summary.digest, summary.data_bytes, summary.data_end),
                std::tie(expected->digest, expected->data_bytes, expected->data_end))
          << seed;
      // A truncation may hide the end of the evicted data before it, but then the inode has the size.
      ASSERT_LE(summary.data_end, data_ends.empty() ? 0 : *data_ends.rbegin());
      ASSERT_OK(harness.VerifyPlan(harness.PlanRead(kObject)));
    }
  }
}

}  // namespace
}  // namespace fairfs
