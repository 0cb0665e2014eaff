// Reads that see a prefix of a sequential writer's data, never a gap in it.
//
// The pieces of a write land in any order, so for a moment the file's size covers bytes that read as zeros.
// A read that finds a zero past the settled size waits for the writer's pieces in flight, and reads again.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "client/client_context.h"

namespace fairfs {

struct HandleAccess;

// A size below which no gap is due to a write that is still in flight.
class SettledSize : public std::enable_shared_from_this<SettledSize> {
 public:
  explicit SettledSize(ClientContext& context) : context_(context) {}

  uint64_t Get(uint64_t generation) const { return generation == generation_ ? size_ : 0; }
  void Record(uint64_t generation, uint64_t size);
  // True while the metadata servers do not answer; reads then go on without them.
  bool IsOverdue() const { return is_overdue_; }
  // Runs `done` after a round that raises the size, or once that round is overdue. Callers share a round.
  void Advance(const HandleAccess& access, Callback<void> done);
  void DiscardWaiters() { waiters_.clear(); }

 private:
  void StartRound(const HandleAccess& access);
  void FinishRound(const Result<void>& result);

  ClientContext& context_;
  uint64_t generation_ = 0;
  uint64_t size_ = 0;
  bool is_running_ = false;
  bool is_overdue_ = false;
  TimerId overdue_timer_{};
  std::vector<Callback<void>> waiters_;
};

// As StartRead.
void StartPrefixRead(HandleAccess access, std::span<const ReadExtent> extents, bool is_streaming,
                     Deadline deadline, Callback<std::vector<size_t>> done);

}  // namespace fairfs
