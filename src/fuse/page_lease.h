// The state of a mount's right to cache the pages of one file. Performs no I/O.
//
// | State      | Pages                | Leaves it at                                                  |
// | kNone      | None, or being dropped | BeginRequest                                                |
// | kRequested | The same             | HandleGrant                                                   |
// | kGranted   | May be read          | RecordUse, when the reads that waited for the grant are served |
// | kUsed      | May be read          | A recall                                                      |
//
// A recall waits in kGranted. Otherwise two mounts could pass the lease back and forth without progress.
#pragma once

#include <vector>

#include "common/executor.h"

namespace fairfs {

class PageLease {
 public:
  bool IsHeld(bool is_exclusive) const {
    return (state_ == State::kGranted || state_ == State::kUsed) && (is_exclusive_ || !is_exclusive);
  }
  bool IsUnused() const { return state_ == State::kGranted; }
  bool MayRequest() const { return state_ == State::kNone || state_ == State::kUsed; }

  // Returns the number that the outcome must name.
  uint64_t BeginRequest(bool is_exclusive) {
    state_ = State::kRequested;
    is_exclusive_ = is_exclusive;
    return ++request_number_;
  }
  // Returns false if the request has been refused, or End has overtaken it.
  bool HandleGrant(uint64_t request_number, bool is_granted) {
    if (request_number != request_number_ || state_ != State::kRequested) return false;
    state_ = is_granted ? State::kGranted : State::kNone;
    return is_granted;
  }
  uint64_t request_number() const { return request_number_; }
  void RecordUse() {
    if (state_ != State::kGranted) return;
    state_ = recalls_.empty() ? State::kUsed : State::kNone;
    RunRecalls();
  }

  // Runs `drop_pages` once no further page may be read. A recall in kRequested is that of an earlier grant.
  void HandleRecall(Task drop_pages) {
    recalls_.push_back(std::move(drop_pages));
    if (state_ == State::kGranted) return;
    if (state_ == State::kUsed) state_ = State::kNone;
    RunRecalls();
  }
  // The kContents lease has ended, and this one with it.
  void End() {
    state_ = State::kNone;
    RunRecalls();
  }

 private:
  enum class State : uint8_t { kNone, kRequested, kGranted, kUsed };

  void RunRecalls() {
    for (Task& drop_pages : std::exchange(recalls_, {})) drop_pages();
  }

  State state_ = State::kNone;
  bool is_exclusive_ = false;
  uint64_t request_number_ = 0;
  std::vector<Task> recalls_;
};

}  // namespace fairfs
