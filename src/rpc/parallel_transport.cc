#include "rpc/parallel_transport.h"

#include <future>
#include <list>

#include "rpc/io_threads.h"
#include "rpc/tcp_transport.h"

namespace fairfs {
namespace {

class ParallelTransport final : public Transport {
 public:
  ParallelTransport(Reactor& reactor, const TransportOptions& options)
      : loop_(reactor), threads_(reactor, options), local_(CreateTcpTransport(reactor, options, &threads_)) {}

  ~ParallelTransport() override { threads_.Stop(); }

  void Call(const Address& address, Lane lane, Message request, Duration timeout,
            Callback<Message> done) override {
    CallWithHooks(address, lane, std::move(request), timeout, {}, std::move(done));
  }

  void CallWithHooks(const Address& address, Lane lane, Message request, Duration timeout, CallHooks hooks,
                     Callback<Message> done) override {
    const size_t size = request.payload.size() + hooks.reply_payload_size;
    IoThread* thread =
        lane == Lane::kData && size >= kMinBulkSize ? threads_.SelectThread(address, size) : nullptr;
    if (thread == nullptr)
      return local_->CallWithHooks(address, lane, std::move(request), timeout, std::move(hooks),
                                   std::move(done));
    thread->pending_bytes += size;
    if (!request.payload.empty()) {
      ++thread->pending_payload_count;
      thread->has_attached_payloads = true;
    }
    const auto position = calls_.emplace(calls_.end(), std::make_shared<RemoteCall>());
    RemoteCall& call = **position;
    call = {.owner = this,
            .position = position,
            .self = *position,
            .thread = thread,
            .size = size,
            .payload = request.payload,
            .done = std::move(done),
            .address = address,
            .request = std::move(request),
            .timeout = timeout,
            .hooks = std::move(hooks)};
    thread->loop->PostFromAnyThread([&call] { StartCall(call); });
  }

  void Connect(const Address& address, Lane lane) override { local_->Connect(address, lane); }

  void DetachPayloads() override {
    local_->DetachPayloads();
    std::vector<std::future<void>> completions;
    for (const std::unique_ptr<IoThread>& thread : threads_.threads()) {
      if (!std::exchange(thread->has_attached_payloads, false) || thread->pending_payload_count == 0)
        continue;
      // It follows the tasks that start the calls.
      std::packaged_task<void()> detach([&transport = *thread->transport] { transport.DetachPayloads(); });
      completions.push_back(detach.get_future());
      thread->loop->PostFromAnyThread(std::move(detach));
    }
    for (const std::future<void>& completion : completions) completion.wait();
  }

  Result<Address> Listen(const Address& address, RequestHandler handler) override {
    return local_->Listen(address, std::move(handler));
  }

  Result<Address> ListenWithCheck(const Address& address, RequestCheck check,
                                  RequestHandler handler) override {
    return local_->ListenWithCheck(address, std::move(check), std::move(handler));
  }

 private:
  struct RemoteCall {
    ParallelTransport* owner = nullptr;
    std::list<std::shared_ptr<RemoteCall>>::iterator position;
    std::weak_ptr<RemoteCall> self;
    IoThread* thread = nullptr;
    size_t size = 0;
    Buffer payload;  // Keeps the deleter of the request's payload off the I/O thread.
    Callback<Message> done;
    // The I/O thread has the following until it posts the result.
    Address address;
    Message request;
    Duration timeout{};
    CallHooks hooks;
    Result<Message> result;
  };

  // Runs on the call's I/O thread.
  static void StartCall(RemoteCall& call) {
    call.thread->transport->CallWithHooks(call.address, Lane::kData, std::move(call.request), call.timeout,
                                          std::move(call.hooks), [&call](Result<Message> result) {
                                            call.result = std::move(result);
                                            call.owner->loop_.PostFromAnyThread([weak_call = call.self] {
                                              if (const std::shared_ptr<RemoteCall> ended = weak_call.lock())
                                                ended->owner->EndCall(*ended);
                                            });
                                          });
  }

  void EndCall(RemoteCall& call) {
    calls_.erase(call.position);
    call.thread->pending_bytes -= call.size;
    if (!std::exchange(call.payload, {}).empty()) --call.thread->pending_payload_count;
    // No byte was sent, and only the local transport can close idle connections to free a descriptor.
    if (!call.result && call.result.error().code == ErrorCode::kTooManyOpenFiles) {
      call.result.error().code = ErrorCode::kUnavailable;
      threads_.Deactivate();
    }
    call.done(std::move(call.result));
  }

  EventLoop& loop_;
  IoThreads threads_;
  const std::unique_ptr<Transport> local_;
  std::list<std::shared_ptr<RemoteCall>> calls_;
};

}  // namespace

std::unique_ptr<Transport> CreateParallelTransport(Reactor& reactor, const TransportOptions& options) {
  return std::make_unique<ParallelTransport>(reactor, options);
}

}  // namespace fairfs
