// Passes the requests of clients that cannot reach the leader through a follower.
#pragma once

#include "protocol/consensus_messages.h"

namespace fairfs {

// The follower has authenticated the client, and the leader trusts that only from a holder of the cluster
// key.
class RequestRelay {
 public:
  // `handle_locally` serves a request on this server, whose address is `address`. It names another leader in
  // a kNotLeader error.
  RequestRelay(Transport& transport, Address address, RequestHandler handle_locally)
      : transport_(transport), address_(std::move(address)), handle_locally_(std::move(handle_locally)) {}

  void RegisterHandlers(Dispatcher& dispatcher);

 private:
  void Execute(const ForwardRequest& request, Callback<RelayReply> done);
  void Forward(const Address& leader, const ForwardRequest& request, Duration timeout,
               Callback<RelayReply> done);

  Transport& transport_;
  const Address address_;
  RequestHandler handle_locally_;
  size_t forwarded_bytes_ = 0;  // Of the requests that await the leader's reply.
};

}  // namespace fairfs
