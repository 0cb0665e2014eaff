#include "store/direct_scheduler.h"

namespace fairfs {

void DirectScheduler::ScheduleRead(JobId /*job*/, DiskRange range, Callback<Buffer> done) {
  const uint64_t begin = AlignDown(range.address, store::kBlockSize);
  const uint64_t end = AlignUp(range.address + range.length, store::kBlockSize);
  device_.Read(begin, end - begin, [range, begin, done = std::move(done)](Result<Buffer> blocks) mutable {
    if (!blocks) return done(std::move(blocks));
    done(blocks->Slice(range.address - begin, range.length));
  });
}

void DirectScheduler::ScheduleWrite(JobId /*job*/, uint64_t address, Buffer data, Durability durability,
                                    Callback<void> done) {
  if (data.empty()) return device_.Flush(std::move(done));
  device_.Write(address, std::move(data),
                lifetime_.Guard([this, durability, done = std::move(done)](Result<void> result) mutable {
                  if (!result || durability == Durability::kVolatile) return done(std::move(result));
                  device_.Flush(std::move(done));
                }));
}

void DirectScheduler::ScheduleAppend(JobId /*job*/, uint64_t /*size*/, Task append) {
  executor_.Post(lifetime_.Guard([this, append = std::move(append)]() mutable {
    append();
    NotifyLogChanged();
  }));
}

void DirectScheduler::NotifyLogChanged() {
  if (is_committing_) return;
  is_committing_ = true;
  executor_.Post(lifetime_.Guard([this] { CommitLog(); }));
}

void DirectScheduler::CommitLog() {
  if (store_.GetUnflushedBytes() == 0) {
    is_committing_ = false;
    return;
  }
  while (store_.GetUnwrittenBytes() != 0) store_.WriteSlice(2 * kMiB, /*is_last=*/true, [] {});
  // The records' callbacks may append more, which then share the next commit.
  store_.Flush(lifetime_.Guard([this] { CommitLog(); }));
}

}  // namespace fairfs
