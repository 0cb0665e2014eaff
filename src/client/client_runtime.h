// Runs client cores on event-loop threads, and lets other threads call them.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <memory>
#include <thread>
#include <vector>

#include "client/client_core.h"
#include "client/completion_event.h"
#include "rpc/event_loop.h"

namespace fairfs {

class ClientRuntime;

// One thread with its event loop, connections and core.
class ClientThread {
 public:
  // Throws std::system_error if the thread cannot be started.
  ClientThread(std::unique_ptr<EventLoop> loop, const TransportOptions& transport_options,
               const ClientCoreOptions& options);
  // Must not run on this thread.
  ~ClientThread();

  // Only for use on this thread. An I/O thread counts as this one, since it runs turns of the loop.
  ClientCore& core() { return core_; }
  Transport& transport() { return *transport_; }
  EventLoop& loop() { return *loop_; }
  bool IsCurrent() const { return current_thread == this; }
  static bool IsAnyCurrent() { return current_thread != nullptr; }
  // The thread does not exist in a child of the process that created it.
  bool IsInChildProcess() const;

  // Runs `start(Callback<T>)` on this thread: at once if that is the calling thread. `runtime` lives until
  // that callback is invoked, which passes its result to `done`. In a child process, `done` fails at once.
  template <typename T, typename Start>
  void StartAsync(std::shared_ptr<ClientRuntime> runtime, Completion<T> done, Start start) {
    if (const Result<void> checked = CheckProcess(); !checked) return done(ForwardError(checked));
    Run([runtime = std::move(runtime), done = std::move(done), start = std::move(start)]() mutable {
      start(Callback<T>([runtime = std::move(runtime), done = std::move(done)](Result<T> result) mutable {
        runtime.reset();  // So that the application's own reference is normally the last.
        done(std::move(result));
      }));
    });
  }

  // Runs `task` on this thread: at once if that is the calling thread.
  template <typename Function>
  void Run(Function task) {
    IsCurrent() ? task() : loop_->PostFromAnyThread(std::move(task));
  }

  // Runs `start(Callback<T>)` on this thread, and blocks until that callback is invoked.
  template <typename T, typename Start>
  Result<T> Wait(Start start) {
    FAIRFS_RETURN_IF_ERROR(CheckMayBlock());
    CompletionEvent completed;
    std::optional<Result<T>> result;
    loop_->PostFromAnyThread([&] {
      start(Callback<T>([&](Result<T> value) {
        result.emplace(std::move(value));
        completed.Set();
      }));
    });
    completed.Wait();
    return std::move(*result);
  }

 private:
  Result<void> CheckProcess() const;
  Result<void> CheckMayBlock() const;

  static inline thread_local ClientThread* current_thread = nullptr;

  const pid_t process_id_;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<Transport> transport_;
  ClientCore core_;
  std::thread thread_;
};

// Thread-safe. The last reference may be dropped on any thread.
class ClientRuntime {
 public:
  static Result<std::shared_ptr<ClientRuntime>> Create(const ClientOptions& options);

  // The credentials of this process and the default job.
  const RequestContext& caller() const { return caller_; }
  // `index` wraps around.
  ClientThread& GetThread(size_t index) { return *threads_[index % threads_.size()]; }
  // Returns each thread in turn.
  ClientThread& SelectThread() { return GetThread(next_index_++); }

  // Sends any request that ClientCore::CallMetadata accepts, as this process, and waits for the reply.
  template <typename Request>
  Result<typename Request::Reply> CallMetadata(Request request, const CallOptions& options = {}) {
    request.context = caller_;
    ClientThread& thread = SelectThread();
    return thread.Wait<typename Request::Reply>(
        [&](auto done) { thread.core().CallMetadata(std::move(request), options, std::move(done)); });
  }

 private:
  static void Destroy(ClientRuntime* runtime);

  RequestContext caller_;
  std::vector<std::unique_ptr<ClientThread>> threads_;
  std::atomic<size_t> next_index_ = 0;
};

}  // namespace fairfs
