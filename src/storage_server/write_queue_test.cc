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

TEST(WriteQueueTest, WriterWithLeastProgressGoesFirstAndThenLowestOffset) {
  WriteQueue queue;
  for (const auto& [progress, segment] : {std::pair{7U, 9U}, {8, 1}, {3, 20}, {7, 2}}) {
    const WriteRecord record{.object = {GroupId{0}, FileId{1}, segment}, .pieces = {{{segment * kGiB, 1}}}};
    queue.Push(std::make_unique<QueuedWrite>(QueuedWrite{.writer_progress = progress, .record = record}));
  }
  for (const uint32_t expected_segment : {20, 2, 9, 1}) {
    const auto write = queue.Remove(queue.ChooseNext({}, /*is_sorted=*/true), {});
    EXPECT_EQ(std::get<WriteRecord>(write->record).object.segment, expected_segment);
  }
}

}  // namespace
}  // namespace fairfs
