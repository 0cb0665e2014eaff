// Writes replies with data to the kernel on other threads, because the write copies the data to the caller.
#pragma once

#include <atomic>

#include "common/thread_pool.h"
#include "fuse/buffer_list.h"

namespace fairfs {

class ReplyWriter {
 public:
  explicit ReplyWriter(size_t max_thread_count) : threads_(max_thread_count) {}
  ~ReplyWriter() { WaitUntilWritten(); }

  void StartReply(int device, uint64_t unique, BufferList data);
  // Blocks only for as long as the copies take, because the kernel has pinned their destinations.
  void WaitUntilWritten() const;
  bool IsIdle() const { return pending_count_ == 0; }

 private:
  std::atomic<uint32_t> pending_count_ = 0;
  ThreadPool threads_;
};

}  // namespace fairfs
