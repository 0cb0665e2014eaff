#include "fuse/kernel_channel.h"

#include <linux/fuse.h>
#include <poll.h>
#include <sys/uio.h>

#include <cerrno>

#include "fuse/kernel_features.h"

namespace fairfs {
namespace {

constexpr uint32_t kMaxReaderHelperCount = 3;
// A smaller reply is written in less time than another thread takes to wake.
constexpr size_t kMinBackgroundReplySize = 64 * kKiB;
// The kernel's queue is taken to be no longer: it admits 65,535 background requests, and one for each thread.
constexpr uint64_t kMaxQueuedRequestCount = 1 << 17;

// Adds what libfuse 3.14 does not know. An older kernel ignores the flags that it lacks.
void ExtendInitReply(fuse_init_out& reply) {
  // The metadata leader clears set-id bits. libfuse 3.14 ignores the FUSE_CAP_ forms of these two flags.
  reply.flags |= FUSE_INIT_EXT | FUSE_HANDLE_KILLPRIV | FUSE_PARALLEL_DIROPS;
  reply.flags2 |= kAllowMmapFlag2;
  // libfuse would limit these to its own buffer. The kernel lowers `max_pages` to its limit.
  reply.max_write = kMaxRequestDataSize;
  reply.max_pages = kMaxRequestDataSize / getpagesize();
}

}  // namespace

KernelChannel::KernelChannel(Executor& executor, const KernelAgent& agent, InodeLockTracker& inode_locks)
    : executor_(executor),
      agent_(agent),
      inode_locks_(inode_locks),
      reader_(std::min(ChooseMaxIoThreadCount(), kMaxReaderHelperCount)),
      reply_writer_(ChooseMaxIoThreadCount()) {}

void KernelChannel::Attach(fuse_session* session, ParallelTransport& transport, Interceptor interceptor) {
  transport_ = &transport;
  session_ = session;
  interceptor_ = std::move(interceptor);
}

void KernelChannel::Resume(const std::string& init_request, const std::vector<std::string>& held_requests) {
  is_resumed_ = true;
  init_request_ = init_request;
  ProcessRequest(Buffer::CopyFrom(init_request_));
  gate_.Close();
  for (const std::string& request : held_requests) gate_.AdmitRequest(request, /*is_agent_waiting=*/false);
}

size_t KernelChannel::ReceiveRequests() {
  const ReceivedRequests received = reader_.ReadRequests(GetDevice());
  unhandled_count_ = received.requests.size();
  for (const Buffer& request : received.requests) {
    --unhandled_count_;
    HandleRequest(request);
    ++received_count_;
  }
  if (received.has_ended) fuse_session_exit(session_);
  RunQueueWaiters();
  return received.requests.size();
}

void KernelChannel::HandleRequest(const Buffer& bytes) {
  const std::string_view request = bytes.view();
  if (init_request_.empty()) {
    init_request_ = request;
    WarnOfMissingKernelFeatures(request);
  }
  if (const auto replies = self_test_file_.HandleRequest(request)) {
    for (const std::string& reply : *replies) std::ignore = write(GetDevice(), reply.data(), reply.size());
  } else if (!interceptor_(request) && gate_.AdmitRequest(request, IsAgentWaiting())) {
    ProcessRequest(bytes);
  }
}

void KernelChannel::WaitForQueuedRequests(Task done) {
  queue_waiters_.emplace_back(received_count_, std::move(done));
  RunQueueWaiters();
}

void KernelChannel::WaitForQueuedWriteBacks(Task done) {
  write_back_waiters_.emplace_back(received_count_, std::move(done));
  RunQueueWaiters();
}

void KernelChannel::RunQueueWaiters() {
  if (queue_waiters_.empty() && write_back_waiters_.empty()) return;
  pollfd device{GetDevice(), POLLIN};
  const bool is_queue_empty = unhandled_count_ == 0 && poll(&device, 1, 0) == 0;
  const auto run_waiters = [&](std::deque<std::pair<uint64_t, Task>>& waiters) {
    while (!waiters.empty() &&
           (is_queue_empty || received_count_ - waiters.front().first >= kMaxQueuedRequestCount)) {
      executor_.Post(std::move(waiters.front().second));
      waiters.pop_front();
    }
  };
  run_waiters(write_back_waiters_);
  if (gate_.held_requests().empty()) run_waiters(queue_waiters_);
}

void KernelChannel::ProcessRequest(const Buffer& request) {
  current_request_ = request;
  inode_locks_.RecordRequest(request.view());
  const fuse_buf buffer{.size = request.size(), .mem = request.data()};
  fuse_session_process_buf(session_, &buffer);
  current_request_ = {};
}

NodeId KernelChannel::GetCurrentNode() const {
  if (current_request_.empty()) return 0;
  const auto header = ReadFuseStruct<fuse_in_header>(current_request_.view());
  if (header.opcode != FUSE_LINK) return header.nodeid;
  return ReadFuseStruct<fuse_link_in>(current_request_.view().substr(sizeof(header))).oldnodeid;
}

Buffer KernelChannel::RetainBytes(std::string_view bytes) const {
  return current_request_.Slice(bytes.data() - current_request_.data(), bytes.size());
}

// A restart follows once a closed gate has seen all replies. A lone caller would only wait for the wake-up.
void KernelChannel::ReplyData(fuse_req_t request, BufferList data, bool may_reorder) {
  const std::vector<iovec> segments = data.ListSegments();
  if (may_reorder && data.GetSize() >= kMinBackgroundReplySize && !gate_.IsClosed() && HasOtherCallers())
    unordered_data_ = std::move(data);
  fuse_reply_iov(request, segments.data(), static_cast<int>(segments.size()));
  unordered_data_.reset();
}

void KernelChannel::ReplyWrittenSize(fuse_req_t request, size_t size, bool may_reorder) {
  if (may_reorder && !gate_.IsClosed() && gate_.GetRunningCount() > 1)
    reply_loop_ = transport_->SelectActiveIoLoop();
  fuse_reply_write(request, size);
  reply_loop_ = nullptr;
}

bool KernelChannel::HasOtherCallers() const {
  pollfd device{GetDevice(), POLLIN};
  return gate_.GetRunningCount() > 1 || !reply_writer_.IsIdle() || poll(&device, 1, 0) != 0;
}

ssize_t KernelChannel::WriteReply(iovec* parts, int part_count) {
  const auto& header = *static_cast<const fuse_out_header*>(parts[0].iov_base);
  if (!gate_.AdmitReply(header.unique, header.error)) {
    if (!gate_.IsClosed()) executor_.Post([this] { ProcessHeldRequests(); });
    return header.len;
  }
  if (!std::exchange(is_initialized_, true)) {
    if (is_resumed_) return header.len;
    if (part_count == 2 && parts[1].iov_len == sizeof(fuse_init_out))
      ExtendInitReply(*static_cast<fuse_init_out*>(parts[1].iov_base));
  }
  inode_locks_.RecordReply(
      header.unique, header.error,
      part_count < 2 ? "" : std::string_view(static_cast<const char*>(parts[1].iov_base), parts[1].iov_len));
  if (reply_loop_ != nullptr) {
    reply_writer_.StartWriteReply(*reply_loop_, GetDevice(), header.unique,
                                  static_cast<const fuse_write_out*>(parts[1].iov_base)->size);
  } else if (unordered_data_) {
    reply_writer_.StartReply(GetDevice(), header.unique, std::move(*unordered_data_));
  } else {
    return writev(GetDevice(), parts, part_count);
  }
  return header.len;
}

void KernelChannel::SendRawReply(uint64_t unique, std::string_view body) const {
  const fuse_out_header header{.len = static_cast<uint32_t>(sizeof(fuse_out_header) + body.size()),
                               .unique = unique};
  const std::string reply = BuildFuseMessage(header).append(body);
  std::ignore = write(GetDevice(), reply.data(), reply.size());
}

void KernelChannel::FailPendingRequests() const {
  reply_writer_.WaitUntilWritten();
  for (const uint64_t unique : gate_.ListPendingRequests()) {
    const fuse_out_header reply{sizeof(fuse_out_header), -ENOTCONN, unique};
    std::ignore = write(GetDevice(), &reply, sizeof(reply));
  }
}

void KernelChannel::CloseGate() {
  reply_writer_.WaitUntilWritten();
  for (const std::string& interrupt : gate_.Close()) ProcessRequest(Buffer::CopyFrom(interrupt));
}

void KernelChannel::OpenGate() {
  gate_.Open();
  ProcessHeldRequests();
}

void KernelChannel::ProcessHeldRequests() {
  for (const std::string& request : gate_.ReadmitHeldRequests(IsAgentWaiting()))
    ProcessRequest(Buffer::CopyFrom(request));
  RunQueueWaiters();
}

}  // namespace fairfs
