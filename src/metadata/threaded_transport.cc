#include "metadata/threaded_transport.h"

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <thread>

namespace fairfs {
namespace {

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

class ThreadedTransport final : public Transport {
 public:
  ThreadedTransport(EventLoop& loop, const TransportOptions& options)
      : outgoing_(loop.CreateTransport(options)),
        incoming_(network_loop_->CreateTransport(options)),
        requests_(*network_loop_, loop,
                  [this](std::vector<Request>& requests) { DeliverRequests(requests); }),
        replies_(loop, *network_loop_, [this](std::vector<Reply>& replies) { SendReplies(replies); }) {}

  ~ThreadedTransport() override {
    network_loop_->Stop();
    if (network_thread_.joinable()) network_thread_.join();
  }

  void Call(const Address& address, Lane lane, Message request, Duration timeout,
            Callback<Message> done) override {
    outgoing_->Call(address, lane, std::move(request), timeout, std::move(done));
  }

  void DetachPayloads() override { outgoing_->DetachPayloads(); }

  Result<Address> Listen(const Address& address, RequestHandler handler) override {
    FAIRFS_CHECK(!network_thread_.joinable());
    handler_ = std::move(handler);
    Result<Address> bound_address =
        incoming_->Listen(address, [this](const Peer& peer, Message message, Callback<Message> done) {
          ForwardRequest({++last_request_id_, peer, std::move(message)}, std::move(done));
        });
    if (bound_address) network_thread_ = std::thread([this] { network_loop_->Run(); });
    return bound_address;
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
    const size_t undelivered_bytes = forwarded_bytes_ - delivered_bytes_.load(std::memory_order_relaxed);
    if (undelivered_bytes >= kMaxUndeliveredRequestBytes) {
      return done(MakeError(ErrorCode::kUnavailable, "the server has {} bytes of unread requests",
                            undelivered_bytes));
    }
    forwarded_bytes_ += request.GetSize();
    reply_callbacks_.emplace(request.id, std::move(done));
    requests_.Send(std::move(request));
  }

  void DeliverRequests(std::vector<Request>& requests) {
    size_t byte_count = 0;
    for (const Request& request : requests) {
      __builtin_prefetch(request.message.body.data());
      byte_count += request.GetSize();
    }
    delivered_bytes_.fetch_add(byte_count, std::memory_order_relaxed);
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

  const std::unique_ptr<Transport> outgoing_;
  RequestHandler handler_;
  std::atomic<size_t> delivered_bytes_ = 0;

  const std::unique_ptr<EventLoop> network_loop_ = EventLoop::Create();
  const std::unique_ptr<Transport> incoming_;
  BatchChannel<Request> requests_;
  BatchChannel<Reply> replies_;

  // Used only by the network thread.
  absl::flat_hash_map<uint64_t, Callback<Message>> reply_callbacks_;
  uint64_t last_request_id_ = 0;
  size_t forwarded_bytes_ = 0;
  std::thread network_thread_;
};

}  // namespace

std::unique_ptr<Transport> CreateThreadedTransport(EventLoop& loop, const TransportOptions& options) {
  return std::make_unique<ThreadedTransport>(loop, options);
}

}  // namespace fairfs
