#include "replication/space_ledger.h"

#include "common/test_support.h"

namespace fairfs {
namespace {

class SpaceLedgerTest : public testing::Test {
 protected:
  static constexpr uint64_t kFreeBytes = 3 * kMiB;

  SpaceLedgerTest() {
    for (const uint32_t group : {0, 1}) ledger.AddGroup(GroupId{group});
  }

  Result<ReserveSpaceReply> ReserveSpace(uint32_t group, ReserveSpaceRequest request) {
    request.target.group = GroupId{group};
    return ledger.ReserveSpace(request, {.capacity_bytes = 8 * kMiB, .free_bytes = kFreeBytes});
  }

  SpaceLedger ledger;
};

TEST_F(SpaceLedgerTest, RemaindersAreKeptForImmovableWritesUpToALimit) {
  EXPECT_EQ(ReserveSpace(0, {.number = 1, .remainder_bytes = kMiB})->free_bytes, 2 * kMiB);
  EXPECT_EQ(ReserveSpace(0, {.number = 2, .remainder_bytes = kGiB})->free_bytes, kMiB);
  EXPECT_EQ(ReserveSpace(1, {.number = 1, .waiting_bytes = kGiB})->budget_bytes, kMiB);
  EXPECT_EQ(ReserveSpace(1, {.number = 2, .waiting_bytes = kGiB, .immovable_bytes = kGiB})->budget_bytes,
            kFreeBytes);
  ledger.RemoveGroup(GroupId{0});
  EXPECT_EQ(ReserveSpace(1, {.number = 3})->free_bytes, kFreeBytes);
}

TEST_F(SpaceLedgerTest, GroupsTogetherGetAtMostTheFreeSpace) {
  EXPECT_EQ(ReserveSpace(0, {.number = 1, .waiting_bytes = 2 * kMiB})->budget_bytes, 2 * kMiB);
  EXPECT_EQ(ReserveSpace(1, {.number = 1, .waiting_bytes = 2 * kMiB})->budget_bytes, kMiB);
  EXPECT_EQ(ReserveSpace(0, {.number = 2, .pending_bytes = 2 * kMiB, .waiting_bytes = 1})->budget_bytes, 0);
  ledger.RemoveGroup(GroupId{0});
  EXPECT_EQ(ReserveSpace(1, {.number = 2, .waiting_bytes = kGiB})->budget_bytes, kFreeBytes);
}

TEST_F(SpaceLedgerTest, ReorderedRequestReleasesNothing) {
  ASSERT_OK(ReserveSpace(0, {.number = 2, .waiting_bytes = kFreeBytes}));
  EXPECT_ERROR(ReserveSpace(0, {.number = 1}), ErrorCode::kUnavailable);
  EXPECT_EQ(ReserveSpace(1, {.number = 1, .waiting_bytes = 1})->budget_bytes, 0);
}

TEST_F(SpaceLedgerTest, RepairDoesNotTakeReservedSpace) {
  ASSERT_OK(ReserveSpace(0, {.number = 1, .waiting_bytes = 2 * kMiB}));
  EXPECT_OK(ledger.AcquireRepairSpace(kMiB, kFreeBytes));
  EXPECT_ERROR(ledger.AcquireRepairSpace(kMiB, kFreeBytes), ErrorCode::kUnavailable);
  ASSERT_OK(ReserveSpace(0, {.number = 2}));
  EXPECT_OK(ledger.AcquireRepairSpace(kMiB, /*free_bytes=*/0));
}

}  // namespace
}  // namespace fairfs
