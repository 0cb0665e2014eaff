// The state that all of a client's handles of one file share.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "client/base_lease.h"
#include "client/chunk_prefetcher.h"
#include "client/layout_cache.h"
#include "client/log_order_reader.h"
#include "client/settled_size.h"
#include "client/size_query.h"
#include "client/write_behind.h"
#include "client/write_lease.h"

namespace fairfs {

// The lock requests of one owner that wait for its request in flight, which owns this object.
struct LockQueue {
  std::deque<absl::AnyInvocable<void(std::shared_ptr<LockQueue>)>> attempts;
};

struct SharedFile {
  SharedFile(ClientContext& context, FileId file, SegmentSize segment_size)
      : context(context),
        layouts(std::make_shared<LayoutCache>(context, segment_size)),
        sizes(std::make_shared<SizeQueryBatcher>(context, file)),
        settled_size(std::make_shared<SettledSize>(context)),
        access_lease(std::make_shared<AccessLease>(context, file)),
        write_lease(std::make_shared<WriteLease>(context, file, access_lease)),
        log_order_reader(std::make_shared<LogOrderReader>(context, layouts, file)),
        base_lease(context, layouts, file),
        chunk_prefetcher(context, *layouts) {}

  ClientContext& context;
  const std::shared_ptr<LayoutCache> layouts;
  const std::shared_ptr<SizeQueryBatcher> sizes;
  const std::shared_ptr<SettledSize> settled_size;
  const std::shared_ptr<AccessLease> access_lease;
  const std::shared_ptr<WriteLease> write_lease;
  const std::shared_ptr<LogOrderReader> log_order_reader;
  BaseLease base_lease;
  ChunkPrefetcher chunk_prefetcher;
  WriteBehindBuffer write_behind;
  std::vector<std::shared_ptr<HandleState>> lock_holders;  // An unlock through any handle affects these.
  std::deque<Task> append_queue;                           // Starts each waiting append.
  std::map<std::pair<LockKind, uint64_t>, std::weak_ptr<LockQueue>> lock_queues;  // By kind and owner.
  uint64_t lock_change_count = 0;
  uint64_t written_end = 0;  // Of the pieces that this client has sent.
  // `written_end` at the last write that held no lock or met data. A write under a lock expects data below
  // it.
  uint64_t expected_data_end = 0;
  bool is_appending = false;
  uint32_t handle_count = 0;
};

// Segment indexes have 32 bits, which must also hold the end of a requested range of segments.
inline uint64_t GetMaxFileSize(const SharedFile& file) {
  return file.layouts->segment_size().GetMaxFileSize(uint64_t{UINT32_MAX} - kMaxSegmentsPerRequest);
}

inline Result<void> CheckWriteRange(const SharedFile& file, uint64_t offset, uint64_t length) {
  const uint64_t max_size = GetMaxFileSize(file);
  if (offset <= max_size && length <= max_size - offset) return {};
  return MakeError(ErrorCode::kFileTooLarge, "offset {} and length {} exceed the maximum file size {}",
                   offset, length, max_size);
}

// Runs `done` once the writes that are buffered now have been acknowledged or have failed.
inline void WaitForBufferedWrites(const std::shared_ptr<SharedFile>& file, const Deadline& deadline,
                                  Callback<void> done) {
  if (file->write_behind.IsEmpty()) return done({});
  done = file->context.deadlines.Guard(deadline, false, "waiting for buffered writes", std::move(done));
  file->write_behind.Flush(file, [done = std::move(done)]() mutable { done({}); });
}

// A handle and its file.
struct HandleAccess {
  std::shared_ptr<SharedFile> file;
  std::shared_ptr<HandleState> handle;
};

}  // namespace fairfs
