// Request and reply messaging between processes.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/result.h"
#include "common/units.h"

namespace fairfs {

using Address = std::string;  // "host:port"

inline constexpr size_t kMaxMessageBodySize = 16 * kMiB;
inline constexpr size_t kMaxMessagePayloadSize = 4 * kMiB;

struct Message {
  uint16_t type = 0;
  std::string body;  // An encoded struct (common/codec.h).
  Buffer payload;    // File data, which is never copied into `body`.
};

inline Result<void> CheckMessageSize(const Message& message) {
  if (message.body.size() <= kMaxMessageBodySize && message.payload.size() <= kMaxMessagePayloadSize)
    return {};
  return MakeError(ErrorCode::kLimitExceeded,
                   "message type {} has body size {} (limit {}) and payload size {} (limit {})", message.type,
                   message.body.size(), kMaxMessageBodySize, message.payload.size(), kMaxMessagePayloadSize);
}

// Each lane has its own connection, so that control messages and small reads do not queue behind data.
enum class Lane : uint8_t { kControl, kData };

// The authenticated sender of a request.
struct Peer {
  bool is_server = false;  // Holds the cluster key: a fairfs daemon or an administrator.
  uint32_t uid = 0;
  uint32_t gid = 0;
  std::vector<uint32_t> groups;  // Supplementary groups, sorted, on servers that look them up.
  bool is_node = false;          // Holds the node key, as root on a compute node does.
  bool is_local = false;         // Runs on this host.

  // Whether it may act for any user and reach any file, as root's mount must.
  bool IsTrusted() const { return is_server || is_node; }
};

using RequestHandler = absl::AnyInvocable<void(const Peer&, Message, Callback<Message>)>;

// The work on the payloads of one call. A transport may run and destroy the hooks on another thread, so that
// the bytes are touched only where the socket copies them. Each may be null.
struct CallHooks {
  absl::AnyInvocable<void(Message&)> prepare_request;  // Runs before any byte is sent.
  absl::AnyInvocable<void(Message&)> inspect_reply;  // Runs before the callback, unless the call has failed.
  size_t reply_payload_size = 0;                     // The expected one.
};

// Bound to one executor; not thread-safe. Messages may be lost, duplicated or reordered. A retryable error
// promises that the call had no effect, so a transport that may have delivered a request twice reports
// kOutcomeUnknown in its place.
class Transport {
 public:
  virtual ~Transport() = default;

  // Invokes `done` once, never before Call returns. The error is the handler's own, kUnavailable if no
  // byte of the request was sent, or kOutcomeUnknown after a timeout or a lost connection. While a reply
  // without a payload is arriving, this one or one before it, `timeout` only limits the silence.
  virtual void Call(const Address& address, Lane lane, Message request, Duration timeout,
                    Callback<Message> done) = 0;

  virtual void CallWithHooks(const Address& address, Lane lane, Message request, Duration timeout,
                             CallHooks hooks, Callback<Message> done) {
    if (hooks.prepare_request) hooks.prepare_request(request);
    if (!hooks.inspect_reply) return Call(address, lane, std::move(request), timeout, std::move(done));
    Call(address, lane, std::move(request), timeout,
         [inspect_reply = std::move(hooks.inspect_reply),
          done = std::move(done)](Result<Message> reply) mutable {
           if (reply) inspect_reply(*reply);
           done(std::move(reply));
         });
  }

  // Starts to connect, so that a later call does not wait for that. A failure is ignored.
  virtual void Connect(const Address& /*address*/, Lane /*lane*/) {}

  // Lets later calls try a new connection if a call has been pending for `duration` without a byte arriving.
  // After a partition, TCP can take much longer to resume. The pending calls continue.
  virtual void ReconnectIfSilent(const Address& /*address*/, Lane /*lane*/, Duration /*duration*/) {}

  // Copies every request payload that is not yet sent, so that the caller may free its memory before the
  // call completes.
  virtual void DetachPayloads() {}

  // Accepts requests on `address` and returns it with the chosen port if its port was 0.
  virtual Result<Address> Listen(const Address& address, RequestHandler handler) = 0;
};

}  // namespace fairfs
