// Writes a sequence of asynchronous calls as straight-line code.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include "common/executor.h"

namespace fairfs {

// The return type of a function that uses co_await. Its caller sees an ordinary asynchronous function: it
// starts at once and reports its result through a callback parameter. Parameters that are references must
// outlive that callback.
struct Coroutine {
  // NOLINTBEGIN(readability-identifier-naming)
  struct promise_type {
    Coroutine get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };
  // NOLINTEND(readability-identifier-naming)
};

template <typename T, typename Start>
class CallbackAwaiter {
 public:
  explicit CallbackAwaiter(Start start) : start_(start) {}

  bool await_ready() const { return false; }
  bool await_suspend(std::coroutine_handle<> handle) {
    start_(Callback<T>(Resumer(this)));
    if (result_) return false;
    handle_ = handle;
    if (is_abandoned_) handle.destroy();
    return true;
  }
  Result<T> await_resume() { return std::move(*result_); }

 private:
  // Owns the suspended coroutine.
  class Resumer {
   public:
    explicit Resumer(CallbackAwaiter* awaiter) : awaiter_(awaiter) {}
    Resumer(Resumer&& other) noexcept : awaiter_(std::exchange(other.awaiter_, nullptr)) {}
    ~Resumer() {
      if (awaiter_ == nullptr) return;
      awaiter_->is_abandoned_ = true;
      if (const std::coroutine_handle<> handle = awaiter_->handle_) handle.destroy();
    }

    void operator()(Result<T> result) {
      CallbackAwaiter* awaiter = std::exchange(awaiter_, nullptr);
      awaiter->result_.emplace(std::move(result));
      if (const std::coroutine_handle<> handle = awaiter->handle_) handle.resume();
    }

   private:
    CallbackAwaiter* awaiter_;
  };

  Start start_;
  std::optional<Result<T>> result_;
  std::coroutine_handle<> handle_;  // Set once `start_` has returned.
  bool is_abandoned_ = false;
};

// Passes a Callback<T> to `start`. The coroutine continues inside that callback, with its result. If the
// callback is destroyed without running, as at shutdown, so is the coroutine.
//
// `start` must capture by reference: GCC 12 destroys aggregate temporaries in a co_await expression twice.
template <typename T, typename Start>
CallbackAwaiter<T, Start> AwaitCallback(Start start) {
  static_assert(std::is_trivially_copyable_v<Start>);
  return CallbackAwaiter<T, Start>(start);
}

// Calls `start` with a Task, and continues when that runs.
template <typename Start>
auto AwaitTask(Start start) {
  const auto start_with_callback = [start](Callback<void> resume) {
    start(Task([resume = std::move(resume)]() mutable { resume({}); }));
  };
  struct Awaiter : CallbackAwaiter<void, std::remove_const_t<decltype(start_with_callback)>> {
    explicit Awaiter(decltype(start_with_callback) function) : Awaiter::CallbackAwaiter(function) {}
    void await_resume() {}
  };
  return Awaiter(start_with_callback);
}

// Lets the other tasks of `executor` run before the coroutine continues.
inline auto YieldTo(Executor& executor) {
  return AwaitTask([&executor](Task resume) { executor.Post(std::move(resume)); });
}

}  // namespace fairfs
