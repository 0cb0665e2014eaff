// Lets reads see a prefix of a sequential writer's data, never a gap in it.
//
// The pieces of a write land in any order, so for a while the file's size covers holes that are about to be
// filled. A read that finds a hole past the settled size raises that first, and reads the hole again. The
// storage servers know it up to the last write; beyond that the read waits for the writes in flight.
#pragma once

#include <absl/container/btree_map.h>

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
  // Tries to raise the settled size to `size`. `done` runs when the caller should read its hole again, which
  // is also the case from time to time while a writer does not answer.
  void Advance(const HandleAccess& access, uint64_t size, const Deadline& deadline, Callback<void> done);

  // These bracket each of this client's writes, with its lowest offset.
  void BeginWrite(uint64_t offset) { ++write_counts_[offset]; }
  void EndWrite(uint64_t offset);
  // Requires a write in flight.
  uint64_t GetLowestWriteOffset() const { return write_counts_.begin()->first; }

  void DiscardWaiters() { waiters_.clear(); }

 private:
  // Settles `size` once a round has ended and has covered the appends that were resumed during it.
  struct Attempt {
    DrainWritesRequest request;
    uint64_t generation = 0;
    uint64_t size = 0;
    uint64_t resumption_digest = 0;  // Before the round. See SettleAppendsReply.
  };

  void DrainWrites(Attempt attempt);
  void SettleAppends(Attempt attempt);
  void EndAttempt(const Result<void>& result);
  void RunWaiters(const Result<void>& result);

  ClientContext& context_;
  uint64_t generation_ = 0;
  uint64_t size_ = 0;
  bool is_running_ = false;
  std::vector<Callback<void>> waiters_;
  absl::btree_map<uint64_t, uint32_t> write_counts_;  // By offset.
};

}  // namespace fairfs
