#include "storage_server/write_queue.h"

#include <gtest/gtest.h>

namespace fairfs {
namespace {

TEST(WriteQueueTest, SortingOfALaterFileDoesNotDelayAnEarlierFile) {
  WriteQueue queue;
  WallTime key;
  // The second write to arrive is the second to be served, although all later ones precede the first.
  for (const auto& [file, offset] : {std::pair{2U, 9U}, {1U, 50U}, {2U, 3U}, {2U, 2U}, {2U, 1U}}) {
    const WriteRecord record{.object = {GroupId{0}, FileId{file}, 0}, .pieces = {{{offset, 1}}}};
    queue.Push(std::make_unique<QueuedWrite>(QueuedWrite{.ordering_key = key += 1ms, .record = record}));
  }
  for (const uint64_t expected_offset : {1, 50, 2, 3, 9}) {
    const auto write = queue.Remove(queue.ChooseNext({}, /*is_sorted=*/true), {});
    EXPECT_EQ(std::get<WriteRecord>(write->record).pieces.front().extent.offset, expected_offset);
  }
}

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
