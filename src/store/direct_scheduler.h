// A StoreScheduler for a store that has its disk to itself: during recovery, and in tools and tests.
#pragma once

#include "store/context.h"

namespace fairfs {

// Runs all work at once, and commits the log whenever it has unflushed bytes.
class DirectScheduler : public StoreScheduler {
 public:
  DirectScheduler(Executor& executor, BlockDevice& device, Store& store)
      : executor_(executor), device_(device), store_(store) {}

  void ScheduleRead(JobId job, DiskRange range, Callback<Buffer> done) override;
  void ScheduleWrite(JobId job, uint64_t address, Buffer data, Durability durability,
                     Callback<void> done) override;
  void ScheduleAppend(JobId job, uint64_t size, Task append) override;
  void InvalidateRange(DiskRange /*range*/) override {}
  // Must also be called after Store::Append.
  void NotifyLogChanged() override;

 private:
  void CommitLog();

  Executor& executor_;
  BlockDevice& device_;
  Store& store_;
  bool is_committing_ = false;
  Lifetime lifetime_;
};

}  // namespace fairfs
