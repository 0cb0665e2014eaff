// Finds the metadata leader and sends requests to it.
#pragma once

#include <optional>
#include <vector>

#include "common/lifetime.h"
#include "rpc/typed_rpc.h"

namespace fairfs {

// Makes one attempt for each call. After a failed attempt the next call goes to the server that the reply
// named as leader, or else to the next server. The caller decides whether and when to retry.
//
// If a follower names a leader that has just failed to answer, that follower relays the following calls until
// the leader answers a ping or changes. Requests that only servers may send are never relayed, because the
// leader must notice that storage servers cannot reach it.
//
// It adds the `metadata_addresses` of a reply to its own, because servers may have moved since it started.
class LeaderClient {
 public:
  LeaderClient(Transport& transport, std::vector<Address> addresses);

  // Returns the encoded size of `request`.
  template <typename Request>
  size_t Send(const Request& request, Duration timeout, Callback<typename Request::Reply> done) {
    std::string body = Encode(request);
    const size_t request_size = body.size();
    SendMessage({Request::kType, std::move(body)}, Request::kAccess, timeout,
                [this, done = std::move(done)](Result<Message> reply) mutable {
                  if (!reply) return done(ForwardError(reply));
                  last_reply_size_ = reply->body.size();
                  Result<typename Request::Reply> decoded =
                      DecodeMessage<typename Request::Reply>(reply->body);
                  if constexpr (requires { decoded->metadata_addresses; }) {
                    if (decoded) AddAddresses(decoded->metadata_addresses);
                  }
                  done(std::move(decoded));
                });
    return request_size;
  }
  // For the callback of a successful Send.
  size_t last_reply_size() const { return last_reply_size_; }

  // Identifies the server that the next call goes to, and whether that one relays it.
  using Route = std::pair<size_t, bool>;
  Route GetRoute() const { return {relay_index_.value_or(leader_index_), relay_index_.has_value()}; }

  // Includes those that it has learned.
  const std::vector<Address>& addresses() const { return addresses_; }
  void AddAddresses(const std::vector<Address>& addresses);
  // `address` has just answered, as the leader, a request that did not pass this object.
  void SetLeader(const Address& address) { leader_index_ = FindOrAddAddress(address); }

 private:
  void SendMessage(Message request, Access access, Duration timeout, Callback<Message> done);
  void SendThroughRelay(size_t relay_index, Message request, Duration timeout, Callback<Message> done);
  void HandleFailure(size_t index, const Error& error);
  void PingLeader();
  size_t FindOrAddAddress(const Address& address);

  Transport& transport_;
  std::vector<Address> addresses_;
  size_t leader_index_ = 0;
  std::vector<size_t> silent_indexes_;  // The servers whose last direct call got no reply.
  std::optional<size_t> relay_index_;
  size_t relayed_leader_index_ = 0;  // Valid with `relay_index_`.
  bool is_pinging_ = false;
  size_t last_reply_size_ = 0;
  uint64_t call_count_ = 0;
  uint64_t last_successful_number_ = 0;  // The failure of an earlier call says nothing about the leader.
  Lifetime lifetime_;
};

}  // namespace fairfs
