#include "storage_server/write_queue.h"

#include <gtest/gtest.h>

namespace fairfs {
namespace {

TEST(WriteQueueTest, StoreWorkOvertakesRecordsThatMayWaitForIt) {
  WriteQueue queue;
  queue.Push(std::make_unique<QueuedWrite>());
  queue.Push(std::make_unique<QueuedWrite>(QueuedWrite{.ordering_key = WallTime(1s), .append = [] {}}));
  const TimePoint now(1h);
  EXPECT_TRUE(queue.Remove(queue.ChooseNext(now, /*is_sorted=*/true), now)->append);
  EXPECT_FALSE(queue.Remove(queue.ChooseNext(now, /*is_sorted=*/true), now)->append);
}

TEST(WriteQueueTest, LowOffsetsOvertakeOnlyFromThePrecedingSegment) {
  WriteQueue queue;
  for (const uint32_t segment : {9, 2, 8}) {
    const WriteRecord record{.object = {GroupId{0}, FileId{1}, segment}, .pieces = {{{segment * kGiB, 1}}}};
    queue.Push(std::make_unique<QueuedWrite>(QueuedWrite{.record = record}));
  }
  for (const uint32_t expected_segment : {8, 9, 2}) {
    const auto write = queue.Remove(queue.ChooseNext({}, /*is_sorted=*/true), {});
    EXPECT_EQ(std::get<WriteRecord>(write->record).object.segment, expected_segment);
  }
}

}  // namespace
}  // namespace fairfs
