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

  // True if the groups have no data in `range`, which lies in one segment, as long as the cached layout
  // lasts.
  bool Covers(ByteRange range);
  // For a read that the lease does not cover. Works towards covering later ones, in the background.
  void RecordMiss(const std::shared_ptr<HandleState>& handle, ByteRange range);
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
