#include "protocol/leader_client.h"

#include <algorithm>

#include "protocol/consensus_messages.h"

namespace fairfs {
namespace {

constexpr Duration kPingTimeout = 1s;

bool IsUnanswered(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kOutcomeUnknown;
}

}  // namespace

LeaderClient::LeaderClient(Transport& transport, std::vector<Address> addresses)
    : transport_(transport), addresses_(std::move(addresses)) {
  FAIRFS_CHECK(!addresses_.empty());
}

void LeaderClient::SendMessage(Message request, Access access, Duration timeout, Callback<Message> done) {
  if (relay_index_ && access == Access::kAnyPeer)
    return SendThroughRelay(*relay_index_, std::move(request), timeout, std::move(done));
  transport_.Call(addresses_[leader_index_], Lane::kControl, std::move(request), timeout,
                  [this, index = leader_index_, number = ++call_count_,
                   done = std::move(done)](Result<Message> reply) mutable {
                    if (reply) {
                      last_successful_number_ = std::max(last_successful_number_, number);
                      silent_indexes_.clear();
                      relay_index_.reset();
                    } else if (index == leader_index_ && number > last_successful_number_) {
                      HandleFailure(index, reply.error());
                    }
                    done(std::move(reply));
                  });
}

void LeaderClient::HandleFailure(size_t index, const Error& error) {
  std::erase(silent_indexes_, index);
  if (IsUnanswered(error)) silent_indexes_.push_back(index);
  if (error.code == ErrorCode::kNotLeader && !error.message.empty()) {
    leader_index_ = FindOrAddAddress(error.message);
    if (std::ranges::count(silent_indexes_, leader_index_) == 0) return;
    relay_index_ = index;
    relayed_leader_index_ = leader_index_;
  } else if (error.code == ErrorCode::kNotLeader || IsUnanswered(error)) {
    leader_index_ = (index + 1) % addresses_.size();
  }
}

void LeaderClient::SendThroughRelay(size_t relay_index, Message request, Duration timeout,
                                    Callback<Message> done) {
  PingLeader();
  SendRequest(
      transport_, addresses_[relay_index], RelayRequest{request.type, std::move(request.body), timeout},
      timeout,
      [this, relay_index, type = request.type, done = std::move(done)](Result<RelayReply> reply) mutable {
        const bool is_current = relay_index_ == relay_index;
        if (reply && is_current && reply->leader != addresses_[relayed_leader_index_]) {
          relay_index_.reset();
          leader_index_ = FindOrAddAddress(reply->leader);
        } else if (!reply && is_current &&
                   (IsUnanswered(reply.error()) || reply.error().code == ErrorCode::kNotLeader)) {
          relay_index_.reset();
          leader_index_ = (relay_index + 1) % addresses_.size();
          if (leader_index_ == relayed_leader_index_) leader_index_ = (leader_index_ + 1) % addresses_.size();
        }
        if (!reply) return done(ForwardError(reply));
        done(Message{type, std::move(reply->body)});
      });
}

void LeaderClient::PingLeader() {
  if (std::exchange(is_pinging_, true)) return;
  SendRequest(transport_, addresses_[relayed_leader_index_], PingMetadataServerRequest(), kPingTimeout,
              lifetime_.Guard([this, index = relayed_leader_index_](const Result<EmptyReply>& reply) {
                is_pinging_ = false;
                if (!reply) return;
                std::erase(silent_indexes_, index);
                if (!relay_index_ || index != relayed_leader_index_) return;
                relay_index_.reset();
                leader_index_ = index;
              }));
}

void LeaderClient::AddAddresses(const std::vector<Address>& addresses) {
  for (const Address& address : addresses) FindOrAddAddress(address);
}

size_t LeaderClient::FindOrAddAddress(const Address& address) {
  const size_t index = std::ranges::find(addresses_, address) - addresses_.begin();
  if (index == addresses_.size()) addresses_.push_back(address);
  return index;
}

}  // namespace fairfs
