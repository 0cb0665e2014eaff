// The part of Connection that runs a handshake before any call.
#include <sys/socket.h>

#include "rpc/connection.h"
#include "rpc/socket.h"

namespace fairfs {
namespace {

constexpr size_t kMaxHandshakeSize = 4 * kKiB;

}  // namespace

void Connection::StartHandshake(const Authenticator& authenticator) {
  const Address address =
      GetSocketAddress(watch_->GetDescriptor(), is_client_ ? SocketEnd::kRemote : SocketEnd::kLocal);
  handshake_ =
      is_client_ ? authenticator.StartClientHandshake(address) : authenticator.StartServerHandshake(address);
  decoder_.SetSizeLimits(kMaxHandshakeSize, 0);
  if (is_client_) HandleHandshakeFrame({.kind = FrameKind::kHandshake});
}

void Connection::HandleHandshakeFrame(Frame frame) {
  if (frame.kind == FrameKind::kError && is_client_)
    return HandleHandshakeStep(tl::unexpected(DecodeErrorFrame(std::move(frame))));
  if (frame.kind != FrameKind::kHandshake || !handshake_) {
    return HandleHandshakeStep(MakeError(ErrorCode::kPermissionDenied, "this server {} authentication",
                                         options_.authenticator ? "requires" : "has disabled"));
  }
  if (!handshake_->MayBlock()) return HandleHandshakeStep(handshake_->Advance(frame.message.body));
  // `handshake_` stays empty meanwhile, so a frame that arrives out of turn is refused.
  reactor_.RunInBackground([connection = weak_from_this(), handshake = std::move(handshake_),
                            input = std::move(frame.message.body)]() mutable -> Task {
    if (connection.expired()) return [] {};
    Result<std::string> output = handshake->Advance(input);
    return [connection, handshake = std::move(handshake), output = std::move(output)]() mutable {
      const auto self = connection.lock();
      if (!self || self->is_closed_) return;
      self->handshake_ = std::move(handshake);
      self->HandleHandshakeStep(std::move(output));
    };
  });
}

void Connection::HandleHandshakeStep(Result<std::string> output) {
  if (!output) {
    has_failed_handshake_ = true;
    if (!is_client_ && send_queue_.empty()) SendHandshakeFrame(EncodeErrorFrame(0, output.error()));
    return Close(output.error());
  }
  if (!is_client_ || !handshake_->IsComplete())
    SendHandshakeFrame({FrameKind::kHandshake, 0, {0, std::move(*output)}});
  if (is_closed_ || !handshake_->IsComplete()) return;
  decoder_.SetSizeLimits(kMaxMessageBodySize, kMaxMessagePayloadSize);
  Establish(std::exchange(handshake_, nullptr)->GetPeer());
}

// Bypasses the queue of waiting calls. The socket's buffer is empty, so it takes a small frame whole.
void Connection::SendHandshakeFrame(const Frame& frame) {
  const EncodedFrameHeader header = EncodeFrameHeader(frame);
  const std::string bytes = std::string(header.data(), header.size()) + frame.message.body;
  if (send(watch_->GetDescriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL) != std::ssize(bytes)) {
    Close({ErrorCode::kUnavailable, "cannot send a handshake message"});
  }
}

}  // namespace fairfs
