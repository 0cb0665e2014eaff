// The mount's connection to the kernel: reads requests, passes them to libfuse, and writes the replies.
#pragma once

#include <fuse_lowlevel.h>

#include <deque>
#include <functional>

#include "common/buffer.h"
#include "fuse/inode_lock_tracker.h"
#include "fuse/kernel_agent.h"
#include "fuse/large_requests.h"
#include "fuse/reply_writer.h"
#include "fuse/request_gate.h"
#include "fuse/request_reader.h"
#include "rpc/parallel_transport.h"

namespace fairfs {

class KernelChannel {
 public:
  // Returns true if it has taken over the request, whose reply it then sends with SendRawReply.
  using Interceptor = std::function<bool(std::string_view request)>;

  KernelChannel(Executor& executor, const KernelAgent& agent, InodeLockTracker& inode_locks);

  // `session` must write its replies with WriteReply. `transport` must outlive this object.
  void Attach(fuse_session* session, ParallelTransport& transport, Interceptor interceptor);
  // For a connection that an earlier process has initialized with `init_request`.
  void Resume(const std::string& init_request, const std::vector<std::string>& held_requests);
  int GetDevice() const { return fuse_session_fd(session_); }
  const std::string& init_request() const { return init_request_; }

  // Returns the number of requests, which is zero only if none is waiting. Ends the session if the file
  // system has been unmounted.
  size_t ReceiveRequests();

  // Runs `done` once the requests that the kernel has queued so far have been passed to their handlers.
  void WaitForQueuedRequests(Task done);
  // The same for its write-backs and page reads, which then pass a closed gate.
  void WaitForQueuedWriteBacks(Task done);
  // Returns the node of the current request, which for a link is its source, or zero.
  NodeId GetCurrentNode() const;
  // Returns `bytes`, which are part of the current request, in a buffer that outlives it.
  Buffer RetainBytes(std::string_view bytes) const;
  // With `may_reorder`, another thread may write the reply, so that later replies and notifications precede
  // it. That suits only a direct read whose buffer is not a cached page of this mount.
  void ReplyData(fuse_req_t request, BufferList data, bool may_reorder);
  // With `may_reorder`, a busy mount leaves the reply, and so the wake-up of the caller, to an I/O thread.
  // That suits only a direct write whose reply no ReplyTracker records.
  void ReplyWrittenSize(fuse_req_t request, size_t size, bool may_reorder);
  ssize_t WriteReply(iovec* parts, int part_count);
  void SendRawReply(uint64_t unique, std::string_view body) const;
  // Replies ENOTCONN to the running and the held requests. The kernel refuses their later replies.
  void FailPendingRequests() const;

  bool IsTestingKernel() const { return self_test_file_.HasHeldRequest(); }
  InodeLockTracker& inode_locks() const { return inode_locks_; }
  const RequestGate& gate() const { return gate_; }
  void CloseGate();
  void OpenGate();
  // Processes those that may now pass the gate.
  void ProcessHeldRequests();

 private:
  void HandleRequest(const Buffer& request);
  void ProcessRequest(const Buffer& request);
  bool HasOtherCallers() const;
  void RunQueueWaiters();
  bool IsAgentWaiting() const { return agent_.IsWaiting() || !write_back_waiters_.empty(); }

  Executor& executor_;
  const KernelAgent& agent_;
  InodeLockTracker& inode_locks_;
  fuse_session* session_ = nullptr;
  ParallelTransport* transport_ = nullptr;
  Interceptor interceptor_;
  SelfTestFile self_test_file_;
  RequestGate gate_;
  uint64_t received_count_ = 0;
  std::deque<std::pair<uint64_t, Task>> queue_waiters_;  // With `received_count_` at the start of each wait.
  std::deque<std::pair<uint64_t, Task>> write_back_waiters_;
  RequestReader reader_;        // The buffer of libfuse 3.14 has room for only 1 MiB.
  size_t unhandled_count_ = 0;  // Of the requests that have been read.
  Buffer current_request_;
  ReplyWriter reply_writer_;
  std::optional<BufferList> unordered_data_;  // Of the reply that libfuse is about to write.
  EventLoop* reply_loop_ = nullptr;           // Writes that reply, if it is a write's.
  std::string init_request_;
  bool is_resumed_ = false;
  bool is_initialized_ = false;  // libfuse has answered FUSE_INIT.
};

}  // namespace fairfs
