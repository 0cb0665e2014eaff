// Finds the metadata leader and sends requests to it.
#pragma once

#include <algorithm>
#include <vector>

#include "rpc/typed_rpc.h"

namespace fairfs {

// Makes one attempt for each call. After a failed attempt the next call goes to the server that the reply
// named as leader, or else to the next server. The caller decides whether and when to retry.
class LeaderClient {
 public:
  LeaderClient(Transport& transport, std::vector<Address> addresses)
      : transport_(transport), addresses_(std::move(addresses)) {
    FAIRFS_CHECK(!addresses_.empty());
  }

  template <typename Request>
  void Send(const Request& request, Duration timeout, Callback<typename Request::Reply> done) {
    SendRequest(transport_, addresses_[leader_index_], request, timeout,
                [this, index = leader_index_, number = ++call_count_,
                 done = std::move(done)](Result<typename Request::Reply> reply) mutable {
                  if (reply) last_successful_number_ = std::max(last_successful_number_, number);
                  if (!reply && index == leader_index_ && number > last_successful_number_)
                    HandleFailure(reply.error());
                  done(std::move(reply));
                });
  }

 private:
  void HandleFailure(const Error& error) {
    if (error.code == ErrorCode::kNotLeader && !error.message.empty()) {
      const size_t index = std::ranges::find(addresses_, error.message) - addresses_.begin();
      if (index == addresses_.size()) addresses_.push_back(error.message);
      leader_index_ = index;
    } else if (error.code == ErrorCode::kNotLeader || error.code == ErrorCode::kUnavailable ||
               error.code == ErrorCode::kOutcomeUnknown) {
      leader_index_ = (leader_index_ + 1) % addresses_.size();
    }
  }

  Transport& transport_;
  std::vector<Address> addresses_;
  size_t leader_index_ = 0;
  uint64_t call_count_ = 0;
  uint64_t last_successful_number_ = 0;  // The failure of an earlier call says nothing about the leader.
};

}  // namespace fairfs
