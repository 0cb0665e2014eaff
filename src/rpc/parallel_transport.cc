#include "rpc/parallel_transport.h"

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <future>
#include <list>
#include <mutex>

#include "rpc/io_threads.h"
#include "rpc/tcp_transport.h"

namespace fairfs {
namespace {

// After this time the loop's own thread, which may be in a long turn or stopped, gets the results.
constexpr Duration kMaxGuestWait = 200us;

class ThreadedTcpTransport final : public ParallelTransport {
 public:
  ThreadedTcpTransport(Reactor& reactor, const TransportOptions& options,
                       std::function<void()> on_guest_start)
      : loop_(reactor),
        runs_guest_turns_(on_guest_start != nullptr),
        threads_(reactor, options, std::move(on_guest_start)),
        local_(CreateTcpTransport(reactor, options)) {}

  ~ThreadedTcpTransport() override { threads_.Stop(); }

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
    CallQueues& queues = queues_.try_emplace(thread, *thread).first->second;
    RemoteCall& call = calls_.emplace_back(RemoteCall{.queues = &queues,
                                                      .size = size,
                                                      .payload = request.payload,
                                                      .done = std::move(done),
                                                      .address = address,
                                                      .request = std::move(request),
                                                      .timeout = timeout,
                                                      .hooks = std::move(hooks)});
    call.position = std::prev(calls_.end());
    if (queues.unstarted.Push(call)) thread->loop->PostFromAnyThread([this, &queues] { StartCalls(queues); });
  }

  EventLoop* SelectActiveIoLoop() override {
    const auto threads = threads_.GetActiveThreads();
    return threads.empty() ? nullptr : threads[selection_count_++ % threads.size()]->loop.get();
  }

  void Connect(const Address& address, Lane lane) override { local_->Connect(address, lane); }

  void DetachPayloads() override {
    local_->DetachPayloads();
    std::vector<std::future<void>> completions;
    for (const std::unique_ptr<IoThread>& thread : threads_.threads()) {
      if (!std::exchange(thread->has_attached_payloads, false) || thread->pending_payload_count == 0)
        continue;
      std::packaged_task<void()> detach([this, &queues = queues_.at(thread.get())] {
        StartCalls(queues);
        queues.thread.transport->DetachPayloads();
      });
      completions.push_back(detach.get_future());
      thread->IsCurrent() ? detach() : thread->loop->PostFromAnyThread(std::move(detach));
    }
    for (const std::future<void>& completion : completions) completion.wait();
  }

  Result<Address> Listen(const Address& address, RequestHandler handler) override {
    return local_->Listen(address, std::move(handler));
  }

 private:
  struct CallQueues;

  struct RemoteCall {
    std::list<RemoteCall>::iterator position;
    CallQueues* queues = nullptr;
    size_t size = 0;
    Buffer payload;  // Keeps the deleter of the request's payload inside a turn of the loop.
    Callback<Message> done;
    // The I/O thread has the following until the call is in `CallQueues::ended`.
    Address address;
    Message request;
    Duration timeout{};
    CallHooks hooks;
    Result<Message> result;
  };

  // Thread-safe.
  class CallQueue {
   public:
    using Calls = absl::InlinedVector<RemoteCall*, 16>;

    // Returns true if the queue was empty.
    bool Push(RemoteCall& call) {
      const std::lock_guard lock(mutex_);
      calls_.push_back(&call);
      return calls_.size() == 1;
    }

    Calls TakeAll() {
      const std::lock_guard lock(mutex_);
      return std::exchange(calls_, {});
    }

   private:
    std::mutex mutex_;
    Calls calls_;
  };

  // Whoever adds the first call to a queue schedules its processing.
  struct CallQueues {
    explicit CallQueues(IoThread& io_thread) : thread(io_thread) {}

    IoThread& thread;
    alignas(64) CallQueue unstarted;
    alignas(64) CallQueue ended;
  };

  // Runs on the I/O thread.
  void StartCalls(CallQueues& queues) {
    for (RemoteCall* call : queues.unstarted.TakeAll()) {
      queues.thread.transport->CallWithHooks(call->address, Lane::kData, std::move(call->request),
                                             call->timeout, std::move(call->hooks),
                                             [this, call](Result<Message> result) {
                                               call->result = std::move(result);
                                               CallQueues& own = *call->queues;
                                               if (own.ended.Push(*call))
                                                 own.thread.loop->Post([this, &own] { DeliverResults(own); });
                                             });
    }
  }

  // Runs on the I/O thread, in a task of its own, because a callback may use that thread's transport.
  void DeliverResults(CallQueues& queues) {
    if (runs_guest_turns_ && loop_.TryRunGuestTurn([&] { EndCalls(queues); }, kMaxGuestWait)) return;
    loop_.PostFromAnyThread(lifetime_.Guard([this, &queues] { EndCalls(queues); }));
  }

  void EndCalls(CallQueues& queues) {
    for (RemoteCall* call : queues.ended.TakeAll()) EndCall(*call);
  }

  void EndCall(RemoteCall& call) {
    std::list<RemoteCall> ended;
    ended.splice(ended.end(), calls_, call.position);
    IoThread& thread = call.queues->thread;
    thread.pending_bytes -= call.size;
    if (!std::exchange(call.payload, {}).empty()) --thread.pending_payload_count;
    // No byte was sent, and only the local transport can close idle connections to free a descriptor.
    if (!call.result && call.result.error().code == ErrorCode::kTooManyOpenFiles) {
      call.result.error().code = ErrorCode::kUnavailable;
      threads_.Deactivate();
    }
    call.done(std::move(call.result));
  }

  Reactor& loop_;
  const bool runs_guest_turns_;
  IoThreads threads_;
  const std::unique_ptr<Transport> local_;
  std::list<RemoteCall> calls_;
  absl::node_hash_map<const IoThread*, CallQueues> queues_;
  size_t selection_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<ParallelTransport> CreateParallelTransport(EventLoop& loop, const TransportOptions& options,
                                                           std::function<void()> on_guest_start) {
  return std::make_unique<ThreadedTcpTransport>(static_cast<Reactor&>(loop), options,
                                                std::move(on_guest_start));
}

}  // namespace fairfs
