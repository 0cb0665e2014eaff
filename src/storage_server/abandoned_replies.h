// Answers the requests that were in progress on a disk when it was closed. A connection counts each request
// against its limits until the reply.
#pragma once

#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "rpc/transport.h"

namespace fairfs {

class AbandonedReplies {
 public:
  // Returns a callback that forwards to `done`. It may be destroyed without running on any thread, also after
  // this object.
  Callback<Message> TrackReply(Callback<Message> done) const { return TrackedReply(state_, std::move(done)); }

  // Fails the replies whose callbacks have been destroyed without running, as a lost connection would.
  void SendErrors() const {
    std::unique_lock lock(state_->mutex);
    std::vector<Callback<Message>> replies = std::exchange(state_->replies, {});
    lock.unlock();
    for (Callback<Message>& done : replies)
      done(MakeError(ErrorCode::kOutcomeUnknown, "the disk was closed during the request"));
  }

 private:
  struct State {
    std::mutex mutex;
    std::vector<Callback<Message>> replies;
  };

  class TrackedReply {
   public:
    TrackedReply(std::shared_ptr<State> state, Callback<Message> done)
        : state_(std::move(state)), done_(std::move(done)) {}
    TrackedReply(TrackedReply&&) = default;
    ~TrackedReply() {
      if (!state_) return;
      const std::lock_guard lock(state_->mutex);
      state_->replies.push_back(std::move(done_));
    }

    void operator()(Result<Message> reply) {
      state_.reset();
      done_(std::move(reply));
    }

   private:
    std::shared_ptr<State> state_;  // Null after a move or the reply.
    Callback<Message> done_;
  };

  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace fairfs
