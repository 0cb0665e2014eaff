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

}  // namespace
}  // namespace fairfs
