// Typed calls and dispatch on top of Transport.
//
// A request struct declares `static constexpr MessageType kType`, `static constexpr Access kAccess` and
// `using Reply`.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/codec.h"
#include "rpc/transport.h"

namespace fairfs {

using MessageType = uint16_t;

enum class Access : uint8_t { kAnyPeer, kServerOnly };

struct EmptyReply {};

template <typename Body>
struct WithPayload {
  Body body;
  Buffer payload;
};

template <typename Request>
using ReplyCallback = Callback<WithPayload<typename Request::Reply>>;

template <typename Request>
Callback<Message> DecodeReplyFor(ReplyCallback<Request> done) {
  using Reply = typename Request::Reply;
  return [done = std::move(done)](Result<Message> message) mutable {
    if (!message) return done(ForwardError(message));
    Result<Reply> reply = DecodeMessage<Reply>(message->body);
    if (!reply) return done(ForwardError(reply));
    done(WithPayload<Reply>{std::move(*reply), std::move(message->payload)});
  };
}

template <typename Request>
void SendRequest(Transport& transport, const Address& address, Lane lane, const Request& request,
                 Buffer payload, Duration timeout, ReplyCallback<Request> done) {
  transport.Call(address, lane, Message{Request::kType, Encode(request), std::move(payload)}, timeout,
                 DecodeReplyFor<Request>(std::move(done)));
}

// Sends a request without a payload on the control lane.
template <typename Request>
void SendRequest(Transport& transport, const Address& address, const Request& request, Duration timeout,
                 Callback<typename Request::Reply> done) {
  SendRequest(transport, address, Lane::kControl, request, Buffer(), timeout,
              [done = std::move(done)](Result<WithPayload<typename Request::Reply>> reply) mutable {
                if (!reply) return done(ForwardError(reply));
                done(std::move(reply->body));
              });
}

// Decodes requests, enforces Request::kAccess and routes them by type.
class Dispatcher {
 public:
  // `handler` is called as (const Peer&, Request, Buffer payload, ReplyCallback<Request>).
  template <typename Request, typename Handler>
  void RegisterWithPayload(Handler handler) {
    auto route = [handler = std::move(handler)](const Peer& peer, Message message,
                                                Callback<Message> done) mutable {
      if (Request::kAccess == Access::kServerOnly && !peer.is_server) {
        return done(
            MakeError(ErrorCode::kNotPermitted, "message type {} requires the cluster key", message.type));
      }
      Result<Request> request = DecodeMessage<Request>(message.body);
      if (!request) return done(ForwardError(request));
      handler(peer, std::move(*request), std::move(message.payload),
              ReplyCallback<Request>(
                  [done = std::move(done)](Result<WithPayload<typename Request::Reply>> reply) mutable {
                    if (!reply) return done(ForwardError(reply));
                    done(Message{Request::kType, Encode(reply->body), std::move(reply->payload)});
                  }));
    };
    FAIRFS_CHECK(routes_.emplace(Request::kType, std::move(route)).second);
  }

  // `handler` is called as (const Peer&, Request, Callback<Request::Reply>).
  template <typename Request, typename Handler>
  void Register(Handler handler) {
    using Reply = typename Request::Reply;
    RegisterWithPayload<Request>([handler = std::move(handler)](const Peer& peer, Request request,
                                                                const Buffer&,
                                                                ReplyCallback<Request> done) mutable {
      handler(peer, std::move(request),
              Callback<Reply>([done = std::move(done)](Result<Reply> reply) mutable {
                if (!reply) return done(ForwardError(reply));
                done(WithPayload<Reply>{std::move(*reply), Buffer()});
              }));
    });
  }

  // Serves the registered types on `address`. This object must outlive the transport's executor run.
  Result<Address> Listen(Transport& transport, const Address& address) {
    return transport.Listen(address, [this](const Peer& peer, Message message, Callback<Message> done) {
      Dispatch(peer, std::move(message), std::move(done));
    });
  }

  void Dispatch(const Peer& peer, Message message, Callback<Message> done) {
    const auto route = routes_.find(message.type);
    if (route == routes_.end()) {
      return done(MakeError(ErrorCode::kProtocolError, "unknown message type {}", message.type));
    }
    route->second(peer, std::move(message), std::move(done));
  }

 private:
  absl::flat_hash_map<MessageType, RequestHandler> routes_;
};

}  // namespace fairfs
