#include "metadata/request_relay.h"

#include <algorithm>

namespace fairfs {
namespace {

constexpr Duration kMaxForwardTimeout = 60s;
constexpr size_t kMaxForwardedBytes = 64 * kMiB;
constexpr size_t kRequestOverheadBytes = 512;

}  // namespace

void RequestRelay::RegisterHandlers(Dispatcher& dispatcher) {
  dispatcher.Register<RelayRequest>(
      [this](const Peer& peer, RelayRequest relayed, Callback<RelayReply> done) {
        const ForwardRequest request{peer, relayed.type, std::move(relayed.body)};
        const Duration timeout = std::clamp<Duration>(relayed.timeout, 1ms, kMaxForwardTimeout);
        Execute(request, [this, request, timeout, done = std::move(done)](Result<RelayReply> reply) mutable {
          if (reply || reply.error().code != ErrorCode::kNotLeader || reply.error().message.empty())
            return done(std::move(reply));
          Forward(reply.error().message, request, timeout, std::move(done));
        });
      });
  dispatcher.Register<ForwardRequest>(
      [this](const Peer&, const ForwardRequest& request, Callback<RelayReply> done) {
        Execute(request, std::move(done));
      });
  dispatcher.Register<PingMetadataServerRequest>(
      [](const Peer&, const PingMetadataServerRequest&, Callback<EmptyReply> done) { done(EmptyReply()); });
}

void RequestRelay::Execute(const ForwardRequest& request, Callback<RelayReply> done) {
  if (request.type == RelayRequest::kType || request.type == ForwardRequest::kType)
    return done(MakeError(ErrorCode::kProtocolError, "message type {} cannot be relayed", request.type));
  handle_locally_(request.sender, {request.type, request.body},
                  [this, done = std::move(done)](Result<Message> reply) mutable {
                    if (!reply) return done(ForwardError(reply));
                    done(RelayReply{address_, std::move(reply->body)});
                  });
}

void RequestRelay::Forward(const Address& leader, const ForwardRequest& request, Duration timeout,
                           Callback<RelayReply> done) {
  const size_t size = request.body.size() + kRequestOverheadBytes;
  if (forwarded_bytes_ >= kMaxForwardedBytes) {
    return done(MakeError(ErrorCode::kUnavailable, "metadata server {} already relays {} bytes of requests",
                          address_, forwarded_bytes_));
  }
  forwarded_bytes_ += size;
  SendRequest(transport_, leader, request, timeout,
              [this, size, done = std::move(done)](Result<RelayReply> reply) mutable {
                forwarded_bytes_ -= size;
                done(std::move(reply));
              });
}

}  // namespace fairfs
