#include "scheduler/note_tracker.h"

#include <gtest/gtest.h>

namespace fairfs {
namespace {

TEST(NoteTrackerTest, NoteCountsOnlyTheServiceOfItsPool) {
  NoteTracker notes(ClientId{1}, TimePoint());
  notes.RecordReceipt(PoolId{1}, {.cost = 700});
  notes.RecordReceipt(PoolId{0}, {.cost = 20});
  notes.RecordReceipt(PoolId{1}, {.cost = 300});
  EXPECT_EQ(notes.BuildNote(PoolId{0}, TimePoint()).total_cost, 20);
  EXPECT_EQ(notes.BuildNote(PoolId{1}, TimePoint()).total_cost, 1000);
  EXPECT_EQ(notes.BuildNote(PoolId{2}, TimePoint()).total_cost, 0);
}

}  // namespace
}  // namespace fairfs
