// Lets the readers of a migrated file skip its replica groups.
#pragma once

#include "client/layout_cache.h"

namespace fairfs {

// While a kContents lease lasts, the file has no writer and is not truncated. So if a layout that was
// requested under it says that a stripe unit is retired, that remains true.
class BaseLease {
 public:
  BaseLease(ClientContext& context, std::shared_ptr<LayoutCache> layouts, FileId file)
      : context_(context), layouts_(std::move(layouts)), file_(file) {}

  // Records a read at `offset`. Returns true if its group has no data of that stripe unit, according to the
  // cached layout. Otherwise it may work towards that answer in the background.
  bool MaySkipGroup(const std::shared_ptr<HandleState>& handle, uint64_t offset);
  void Release();

 private:
  void Acquire(const HandleState& handle);
  void ReleaseWhenIdle();

  ClientContext& context_;
  const std::shared_ptr<LayoutCache> layouts_;
  const FileId file_;
  std::unique_ptr<ContentsLeases::Lease> lease_;
  uint64_t layout_request_count_ = 0;  // When `lease_` was granted.
  uint32_t unleased_read_count_ = 0;
  bool is_waiting_ = false;  // For the lease or for a layout.
  TimePoint retry_time_;
  TimePoint read_time_;
  Lifetime lifetime_;  // Replaced at each release.
};

}  // namespace fairfs
