#include "fuse/kernel_channel.h"

#include <linux/fuse.h>
#include <poll.h>
#include <sys/uio.h>

#include <cerrno>

namespace fairfs {
namespace {

// Smaller writes are copied, so that they do not each hold a whole receive buffer.
constexpr size_t kMinRetainedSize = kMaxRequestDataSize / 4;
constexpr uint32_t kAllowMmapFlag2 = 1U << 4;  // FUSE_DIRECT_IO_ALLOW_MMAP, since Linux 6.6.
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

void KernelChannel::Attach(fuse_session* session, Interceptor interceptor) {
  session_ = session;
  interceptor_ = std::move(interceptor);
}

void KernelChannel::Resume(const std::string& init_request, const std::vector<std::string>& held_requests) {
  is_resumed_ = true;
  init_request_ = init_request;
  ProcessStoredRequest(init_request_);
  gate_.Close();
  for (const std::string& request : held_requests) gate_.AdmitRequest(request, /*is_agent_waiting=*/false);
}

bool KernelChannel::ReceiveRequest() {
  if (buffer_.empty()) buffer_ = Buffer::Allocate(kMaxRequestSize);
  const ssize_t size = read(GetDevice(), buffer_.data(), buffer_.size());
  if (size <= 0) {
    if (size == 0 || errno == ENODEV || errno == ECONNABORTED) fuse_session_exit(session_);
    RunQueueWaiters();
    return false;
  }
  const std::string_view request(buffer_.data(), size);
  if (init_request_.empty()) init_request_ = request;
  if (const auto replies = self_test_file_.HandleRequest(request)) {
    for (const std::string& reply : *replies) std::ignore = write(GetDevice(), reply.data(), reply.size());
  } else if (!interceptor_(request) && gate_.AdmitRequest(request, IsAgentWaiting())) {
    ProcessRequest(size);
  }
  ++received_count_;
  RunQueueWaiters();
  return true;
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
  const bool is_queue_empty = poll(&device, 1, 0) == 0;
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

void KernelChannel::ProcessRequest(size_t size) {
  const Buffer retained = buffer_;  // The handler may call RetainBytes.
  inode_locks_.RecordRequest({retained.data(), size});
  const fuse_buf request{.size = size, .mem = retained.data()};
  fuse_session_process_buf(session_, &request);
}

void KernelChannel::ProcessStoredRequest(std::string_view request) {
  if (buffer_.empty()) buffer_ = Buffer::Allocate(kMaxRequestSize);
  ProcessRequest(request.copy(buffer_.data(), buffer_.size()));
}

Buffer KernelChannel::RetainBytes(std::string_view bytes) {
  if (bytes.size() < kMinRetainedSize) return Buffer::CopyFrom(bytes);
  const Buffer request = std::exchange(buffer_, {});
  return request.Slice(bytes.data() - request.data(), bytes.size());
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
  return writev(GetDevice(), parts, part_count);
}

void KernelChannel::SendRawReply(uint64_t unique, std::string_view body) const {
  const fuse_out_header header{.len = static_cast<uint32_t>(sizeof(fuse_out_header) + body.size()),
                               .unique = unique};
  const std::string reply = BuildFuseMessage(header).append(body);
  std::ignore = write(GetDevice(), reply.data(), reply.size());
}

void KernelChannel::FailPendingRequests() const {
  for (const uint64_t unique : gate_.ListPendingRequests()) {
    const fuse_out_header reply{sizeof(fuse_out_header), -ENOTCONN, unique};
    std::ignore = write(GetDevice(), &reply, sizeof(reply));
  }
}

void KernelChannel::CloseGate() {
  for (const std::string& interrupt : gate_.Close()) ProcessStoredRequest(interrupt);
}

void KernelChannel::OpenGate() {
  gate_.Open();
  ProcessHeldRequests();
}

void KernelChannel::ProcessHeldRequests() {
  for (const std::string& request : gate_.ReadmitHeldRequests(IsAgentWaiting()))
    ProcessStoredRequest(request);
  RunQueueWaiters();
}

}  // namespace fairfs
