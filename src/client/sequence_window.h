// Numbers a client's requests and tracks which of them it may still retry.
#pragma once

#include <deque>

#include "common/result.h"

namespace fairfs {

class SequenceWindow {
 public:
  SequenceWindow() = default;
  explicit SequenceWindow(uint64_t first_sequence) : completed_below_(first_sequence) {}

  uint64_t Allocate() {
    is_complete_.push_back(false);
    return completed_below_ + is_complete_.size() - 1;
  }

  void Complete(uint64_t sequence) {
    is_complete_.at(sequence - completed_below_) = true;
    while (!is_complete_.empty() && is_complete_.front()) {
      is_complete_.pop_front();
      ++completed_below_;
    }
  }

  uint64_t completed_below() const { return completed_below_; }
  uint64_t next_sequence() const { return completed_below_ + is_complete_.size(); }

 private:
  uint64_t completed_below_ = 1;
  std::deque<bool> is_complete_;
};

}  // namespace fairfs
