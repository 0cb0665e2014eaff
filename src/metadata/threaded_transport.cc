#include "metadata/threaded_transport.h"

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <thread>

#include "rpc/socket.h"

namespace fairfs {
namespace {

// The system calls for a request take longer than the leader needs for a read. If they were the bottleneck,
// requests would wait in the sockets, where no job has a share. See journal/unlogged-opens.md.
constexpr uint32_t kNetworkThreadCount = 3;

// Passes items from one loop to another, with one lock and at most one wakeup for all that a turn produces.
template <typename Item>
class BatchChannel {
 public:
  using Consumer = absl::AnyInvocable<void(std::vector<Item>&)>;

  BatchChannel(EventLoop& source, EventLoop& destination, Consumer consume)
      : source_(source), destination_(destination), consume_(std::move(consume)) {}

  void Send(Item item) {
    if (items_.empty()) source_.Post([this] { Flush(); });
    items_.push_back(std::move(item));
  }

 private:
  void Flush() {
    const size_t item_count = items_.size();
    destination_.PostFromAnyThread([this, items = std::exchange(items_, {})]() mutable { consume_(items); });
    items_.reserve(item_count);
  }

  EventLoop& source_;
  EventLoop& destination_;
  Consumer consume_;
  alignas(64) std::vector<Item> items_;  // Shares no cache line with the other thread's data.
};

// Accepts connections from a shared socket, and passes their requests to `handler` on `loop`.
class NetworkThread {
 public:
  // `handler` and `undelivered_bytes` are shared, and must outlive this object.
  NetworkThread(EventLoop& loop, const TransportOptions& options, RequestHandler& handler,
                std::atomic<size_t>& undelivered_bytes)
      : handler_(handler),
        undelivered_bytes_(undelivered_bytes),
        incoming_(network_loop_->CreateTransport(options)),
        requests_(*network_loop_, loop,
                  [this](std::vector<Request>& requests) { DeliverRequests(requests); }),
        replies_(loop, *network_loop_, [this](std::vector<Reply>& replies) { SendReplies(replies); }) {}

  ~NetworkThread() {
    network_loop_->Stop();
    if (network_thread_.joinable()) network_thread_.join();
  }

  Result<void> Start(const Address& address) {
    FAIRFS_RETURN_IF_ERROR(
        incoming_->Listen(address, [this](const Peer& peer, Message message, Callback<Message> done) {
          ForwardRequest({++last_request_id_, peer, std::move(message)}, std::move(done));
        }));
    network_thread_ = std::thread([this] { network_loop_->Run(); });
    return {};
  }

 private:
  struct Request {
    uint64_t id = 0;
    Peer peer;
    Message message;

    size_t GetSize() const { return sizeof(Request) + message.body.size() + message.payload.size(); }
  };

  struct Reply {
    uint64_t request_id = 0;
    Result<Message> message;
  };

  // Runs on the network thread.
  void ForwardRequest(Request request, Callback<Message> done) {
    const size_t undelivered_bytes = undelivered_bytes_.load(std::memory_order_relaxed);
    if (undelivered_bytes >= kMaxUndeliveredRequestBytes) {
      return done(MakeError(ErrorCode::kUnavailable, "the server has {} bytes of unread requests",
                            undelivered_bytes));
    }
    undelivered_bytes_.fetch_add(request.GetSize(), std::memory_order_relaxed);
    reply_callbacks_.emplace(request.id, std::move(done));
    requests_.Send(std::move(request));
  }

  void DeliverRequests(std::vector<Request>& requests) {
    size_t byte_count = 0;
    for (const Request& request : requests) {
      __builtin_prefetch(request.message.body.data());
      byte_count += request.GetSize();
    }
    undelivered_bytes_.fetch_sub(byte_count, std::memory_order_relaxed);
    for (Request& request : requests) {
      handler_(request.peer, std::move(request.message), [this, id = request.id](Result<Message> reply) {
        replies_.Send({id, std::move(reply)});
      });
    }
  }

  // Runs on the network thread.
  void SendReplies(std::vector<Reply>& replies) {
    for (Reply& reply : replies)
      reply_callbacks_.extract(reply.request_id).mapped()(std::move(reply.message));
  }

  RequestHandler& handler_;
  std::atomic<size_t>& undelivered_bytes_;

  const std::unique_ptr<EventLoop> network_loop_ = EventLoop::Create();
  const std::unique_ptr<Transport> incoming_;
  BatchChannel<Request> requests_;
  BatchChannel<Reply> replies_;

  // Used only by the network thread.
  absl::flat_hash_map<uint64_t, Callback<Message>> reply_callbacks_;
  uint64_t last_request_id_ = 0;
  std::thread network_thread_;
};

class ThreadedTransport final : public Transport {
 public:
  ThreadedTransport(EventLoop& loop, const TransportOptions& options)
      : loop_(loop), options_(options), outgoing_(loop.CreateTransport(options)) {}

  void Call(const Address& address, Lane lane, Message request, Duration timeout,
            Callback<Message> done) override {
    outgoing_->Call(address, lane, std::move(request), timeout, std::move(done));
  }

  void DetachPayloads() override { outgoing_->DetachPayloads(); }

  Result<Address> Listen(const Address& address, RequestHandler handler) override {
    FAIRFS_CHECK(threads_.empty());
    handler_ = std::move(handler);
    const Result<ListeningSocket> socket = OpenListeningSocket(address);
    if (!socket) return ForwardError(socket);
    TransportOptions options = options_;
    options.listening_descriptor = socket->descriptor.get();
    options.max_buffered_bytes /= kNetworkThreadCount;
    while (threads_.size() < kNetworkThreadCount)
      FAIRFS_RETURN_IF_ERROR(
          threads_.emplace_back(loop_, options, handler_, undelivered_bytes_).Start(socket->address));
    return socket->address;
  }

 private:
  EventLoop& loop_;
  const TransportOptions options_;
  const std::unique_ptr<Transport> outgoing_;
  RequestHandler handler_;
  alignas(64) std::atomic<size_t> undelivered_bytes_ = 0;
  std::deque<NetworkThread> threads_;
};

}  // namespace

std::unique_ptr<Transport> CreateThreadedTransport(EventLoop& loop, const TransportOptions& options) {
  return std::make_unique<ThreadedTransport>(loop, options);
}

}  // namespace fairfs
