// Lets reads see a prefix of a sequential writer's data, never a gap in it.
//
// The pieces of a write land in any order, so for a while the file's size covers holes that are about to be
// filled. A read that finds a hole past the settled size waits for the writes in flight, and reads it again.
#pragma once

#include <memory>
#include <vector>

#include "client/client_context.h"

namespace fairfs {

struct HandleAccess;

// A size that the file has had, and below which no hole is due to a write that is still in flight.
class SettledSize : public std::enable_shared_from_this<SettledSize> {
 public:
  explicit SettledSize(ClientContext& context) : context_(context) {}

  uint64_t Get(uint64_t generation) const { return generation == generation_ ? size_ : 0; }
  void Record(uint64_t generation, uint64_t size);
  // Runs `done` after a round that raises the settled size to the file's size. Callers share a round.
  void Advance(const HandleAccess& access, const Deadline& deadline, Callback<void> done);
  void DiscardWaiters() { waiters_.clear(); }

 private:
  void DrainWrites(const DrainWritesRequest& request, uint64_t generation, uint64_t size);
  void FinishRound(const Result<void>& result);

  ClientContext& context_;
  uint64_t generation_ = 0;
  uint64_t size_ = 0;
  bool is_running_ = false;
  std::vector<Callback<void>> waiters_;
};

}  // namespace fairfs
