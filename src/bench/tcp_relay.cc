#include "bench/tcp_relay.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <deque>
#include <thread>

#include "cluster/process.h"
#include "common/thread_pool.h"
#include "rpc/socket.h"

namespace fairfs {
namespace {

// About those of a WriteRequest and a WriteReply in their frames.
constexpr size_t kRequestHeaderSize = 320;
constexpr size_t kReplyHeaderSize = 96;
constexpr Duration kWarmUpTime = 250ms;

// One end of a connection. Each message that arrives causes one on `output`.
struct Endpoint {
  FileDescriptor socket;
  std::vector<char>* buffer = nullptr;
  size_t input_size = 0;
  const Endpoint* output = nullptr;
  size_t output_size = 0;
  alignas(64) std::atomic<uint64_t> message_count = 0;

  // A readable socket is inside a message that its peer is sending, so the blocking calls cannot deadlock.
  bool RelayMessage() {
    if (recv(socket.get(), buffer->data(), input_size, MSG_WAITALL) != static_cast<ssize_t>(input_size))
      return false;
    message_count.fetch_add(1, std::memory_order_relaxed);
    return SendMessage();
  }

  bool SendMessage() const {
    return send(output->socket.get(), buffer->data(), output_size, MSG_NOSIGNAL) ==
           static_cast<ssize_t>(output_size);
  }
};

// Returns once a socket has been shut down.
void RelayMessages(int epoll) {
  std::array<epoll_event, 32> events;
  while (true) {
    const int count = epoll_wait(epoll, events.data(), events.size(), -1);
    for (int index = 0; index < count; ++index) {
      if (!static_cast<Endpoint*>(events[index].data.ptr)->RelayMessage()) return;
    }
  }
}

class TcpRelay {
 public:
  explicit TcpRelay(const RelayOptions& options)
      : options_(options),
        request_size_(kRequestHeaderSize + (options.is_write ? options.payload_size : 0)),
        reply_size_(kReplyHeaderSize + (options.is_write ? 0 : options.payload_size)),
        stage_count_(options.is_write ? 3 : 2),
        threads_per_stage_(std::clamp<uint32_t>(std::thread::hardware_concurrency() / stage_count_, 1,
                                                options.stream_count)) {}

  ~TcpRelay() {
    for (const Endpoint& endpoint : endpoints_) shutdown(endpoint.socket.get(), SHUT_RDWR);
  }

  Result<RelayResult> Run() {
    RaiseDescriptorLimit();
    const Result<ListeningSocket> listener = OpenListeningSocket("127.0.0.1:0");
    if (!listener) return ForwardError(listener);
    while (epolls_.size() < size_t{stage_count_} * threads_per_stage_) {
      if (!epolls_.emplace_back(epoll_create1(EPOLL_CLOEXEC))) return MakeSystemError(errno, "epoll_create1");
    }
    for (uint32_t index = 0; index < options_.stream_count; ++index)
      FAIRFS_RETURN_IF_ERROR(AddStream(*listener, index));
    for (const FileDescriptor& epoll : epolls_) threads_.emplace_back(RelayMessages, epoll.get());
    for (const Endpoint* client : clients_) {
      const std::vector<char> request(request_size_);  // The stream's own buffer belongs to its thread.
      if (send(client->socket.get(), request.data(), request.size(), MSG_NOSIGNAL) != std::ssize(request))
        return MakeSystemError(errno, "the relay cannot send");
    }
    std::this_thread::sleep_for(kWarmUpTime);
    const Sample first = TakeSample();
    std::this_thread::sleep_for(options_.duration);
    const Sample second = TakeSample();
    const auto byte_count = static_cast<double>(second.byte_count - first.byte_count);
    if (byte_count == 0) return MakeError(ErrorCode::kIoError, "the relay completed no request");
    return RelayResult{byte_count / kMiB / ConvertToSeconds(second.time - first.time),
                       ConvertToSeconds(second.cpu_time - first.cpu_time) / (byte_count / kGiB)};
  }

 private:
  struct Sample {
    TimePoint time;
    Duration cpu_time{};
    uint64_t byte_count = 0;
  };

  Sample TakeSample() const {
    Sample sample{GetMonotonicTime(), GetProcessCpuTime(getpid())};
    for (const Endpoint* client : clients_)
      sample.byte_count += client->message_count * options_.payload_size;
    return sample;
  }

  Result<void> AddStream(const ListeningSocket& listener, uint32_t stream_index) {
    Endpoint* upstream = nullptr;  // This stage's end of the connection from the previous one.
    for (uint32_t stage = 0; stage < stage_count_; ++stage) {
      Endpoint* downstream = nullptr;
      Endpoint* accepted = nullptr;
      if (stage + 1 < stage_count_) {
        downstream = &endpoints_.emplace_back();
        accepted = &endpoints_.emplace_back();
        FAIRFS_RETURN_IF_ERROR(Connect(listener, *downstream, *accepted));
      }
      if (stage == 0) clients_.push_back(downstream);
      std::vector<char>& buffer = buffers_.emplace_back(std::max(request_size_, reply_size_));
      const FileDescriptor& epoll = epolls_[stage * threads_per_stage_ + stream_index % threads_per_stage_];
      for (const auto& [endpoint, other] :
           {std::pair(upstream, downstream), std::pair(downstream, upstream)}) {
        if (endpoint == nullptr) continue;
        endpoint->buffer = &buffer;
        endpoint->input_size = endpoint == upstream ? request_size_ : reply_size_;
        endpoint->output = other != nullptr ? other : endpoint;
        endpoint->output_size = endpoint->output == upstream ? reply_size_ : request_size_;
        epoll_event event{.events = EPOLLIN, .data = {.ptr = endpoint}};
        if (epoll_ctl(epoll.get(), EPOLL_CTL_ADD, endpoint->socket.get(), &event) != 0)
          return MakeSystemError(errno, "epoll_ctl");
      }
      upstream = accepted;
    }
    return {};
  }

  // Both sockets block.
  static Result<void> Connect(const ListeningSocket& listener, Endpoint& client, Endpoint& server) {
    const Result<std::vector<SocketAddress>> addresses =
        ResolveAddress(listener.address, NameLookup::kNumericOnly);
    Result<FileDescriptor> socket = addresses ? StartConnecting(addresses->front()) : ForwardError(addresses);
    if (!socket) return ForwardError(socket);
    client.socket = std::move(*socket);
    pollfd pending{listener.descriptor.get(), POLLIN};
    poll(&pending, 1, /*timeout=*/5000);
    server.socket = FileDescriptor(accept4(pending.fd, nullptr, nullptr, SOCK_CLOEXEC));
    if (!server.socket || fcntl(client.socket.get(), F_SETFL, 0) != 0)
      return MakeSystemError(errno, "the relay cannot connect");
    return {};
  }

  const RelayOptions options_;
  const size_t request_size_;
  const size_t reply_size_;
  const uint32_t stage_count_;
  const uint32_t threads_per_stage_;
  std::deque<std::vector<char>> buffers_;
  std::deque<Endpoint> endpoints_;
  std::vector<const Endpoint*> clients_;
  std::vector<FileDescriptor> epolls_;
  std::vector<std::jthread> threads_;
};

}  // namespace

Result<RelayResult> RunTcpRelay(const RelayOptions& options) { return TcpRelay(options).Run(); }

}  // namespace fairfs
