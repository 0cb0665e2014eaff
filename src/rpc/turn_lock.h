// Lets other threads run turns of an event loop while its own thread waits. See journal/client-data-path.md.
#pragma once

#include <atomic>
#include <cstdint>

namespace fairfs {

inline void PauseInSpinLoop() {
#ifdef __x86_64__
  __builtin_ia32_pause();
#endif
}

// The *owner* is the loop's thread, and holds the lock initially. It precedes all other threads, the
// *guests*, which never block on the lock.
class TurnLock {
 public:
  void UnlockAsOwner() { state_.store(State::kFree, std::memory_order_release); }

  void LockAsOwner() {
    State state = State::kFree;
    while (!state_.compare_exchange_weak(
        state, state == State::kFree ? State::kHeldByOwner : State::kAwaitedByOwner)) {
    }
    if (state == State::kFree) return;
    for (int count = 0; count < kOwnerSpinCount && state_ == State::kAwaitedByOwner; ++count)
      PauseInSpinLoop();
    state_.wait(State::kAwaitedByOwner);
  }

  bool TryLockAsGuest() {
    State state = state_.load(std::memory_order_relaxed);
    return state == State::kFree && state_.compare_exchange_strong(state, State::kHeldByGuest);
  }

  void UnlockAsGuest() {
    if (State state = State::kHeldByGuest; state_.compare_exchange_strong(state, State::kFree)) return;
    state_ = State::kHeldByOwner;
    state_.notify_one();
  }

 private:
  enum class State : uint32_t { kHeldByOwner, kFree, kHeldByGuest, kAwaitedByOwner };

  static constexpr int kOwnerSpinCount = 1000;  // About 40 us, which is what a sleep and a wake-up cost.

  alignas(64) std::atomic<State> state_ = State::kHeldByOwner;
};

}  // namespace fairfs
