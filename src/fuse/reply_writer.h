// Writes replies to the kernel on other threads, because each copies its data and wakes its caller.
#pragma once

#include <atomic>

#include "common/thread_pool.h"
#include "fuse/buffer_list.h"
#include "rpc/event_loop.h"

namespace fairfs {

class ReplyWriter {
 public:
  explicit ReplyWriter(size_t max_thread_count) : threads_(max_thread_count) {}
  ~ReplyWriter() { WaitUntilWritten(); }

  void StartReply(int device, uint64_t unique, BufferList data);
  // Replies to a write of `size` bytes on `loop`, which must be running.
  void StartWriteReply(EventLoop& loop, int device, uint64_t unique, uint32_t size);
  // Blocks only for as long as the copies take, because the kernel has pinned their destinations.
  void WaitUntilWritten() const;
  bool IsIdle() const { return *pending_count_ == 0; }

 private:
  // A task may still notify after the last wait has ended.
  const std::shared_ptr<std::atomic<uint32_t>> pending_count_ = std::make_shared<std::atomic<uint32_t>>(0);
  ThreadPool threads_;
};

}  // namespace fairfs
