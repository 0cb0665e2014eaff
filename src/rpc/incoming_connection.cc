#include "rpc/incoming_connection.h"

#include <algorithm>
#include <iterator>

#include "rpc/socket.h"

namespace fairfs {
namespace {

constexpr Duration kMinGroupLookupInterval = 5s;
constexpr Duration kMaxGroupLookupInterval = 10min;

}  // namespace

IncomingConnection::IncomingConnection(Reactor& reactor, const TransportOptions& options,
                                       ConnectionOwner& owner, RequestHandler& handler, Address peer_address)
    : Connection(reactor, options, /*is_client=*/false),
      owner_(owner),
      handler_(handler),
      peer_address_(std::move(peer_address)) {}

IncomingConnection::~IncomingConnection() { reactor().CancelTimer(stall_timer_); }

void IncomingConnection::Start(FileDescriptor socket) {
  const auto get_host = [](const Address& address) { return address.substr(0, address.rfind(':')); };
  peer_.is_local = get_host(peer_address_) == get_host(GetSocketAddress(socket.get(), SocketEnd::kLocal));
  Attach(std::move(socket));
}

void IncomingConnection::HandleEstablishment(Peer peer) {
  peer.is_local = peer_.is_local;
  peer_ = std::move(peer);
  if (!peer_.IsTrusted() && options().authenticator && options().authenticator->HasGroupLookup()) {
    group_lookup_time_ = reactor().GetTime();
    group_lookup_interval_ = kMinGroupLookupInterval;
  }
  if (const Result<void> admitted = owner_.AdmitPeer(*this); !admitted) Close(admitted.error());
}

void IncomingConnection::HandleFrame(Frame frame) {
  if (frame.kind != FrameKind::kRequest) {
    return Close(
        {ErrorCode::kProtocolError, fmt::format("unexpected frame kind {}", static_cast<int>(frame.kind))});
  }
  if (group_lookup_time_ && reactor().GetTime() - *group_lookup_time_ >= group_lookup_interval_)
    RefreshGroups();
  const size_t size = frame.message.body.size() + frame.message.payload.size();
  ++request_count_;
  request_bytes_ += size;
  handler_(peer_, std::move(frame.message),
           [connection = weak_from_this(), call_id = frame.call_id, size](Result<Message> reply) {
             if (const auto self = connection.lock()) {
               static_cast<IncomingConnection&>(*self).SendReply(call_id, size, std::move(reply));
             }
           });
  SetReceiving(IsWithinLimits());
}

// A lookup during an outage of the group database omits groups without an error. So this only adds groups.
void IncomingConnection::RefreshGroups() {
  group_lookup_time_.reset();
  group_lookup_interval_ = std::min(2 * group_lookup_interval_, kMaxGroupLookupInterval);
  reactor().RunInBackground([this, connection = weak_from_this(), authenticator = options().authenticator,
                             uid = peer_.uid]() -> Task {
    if (connection.expired()) return [] {};
    return [this, connection, groups = authenticator->LookUpPeerGroups(uid)] {
      if (connection.expired()) return;
      group_lookup_time_ = reactor().GetTime();
      if (groups)
        std::ranges::set_union(std::exchange(peer_.groups, {}), *groups, std::back_inserter(peer_.groups));
    };
  });
}

void IncomingConnection::SendReply(uint64_t call_id, size_t request_size, Result<Message> reply) {
  if (is_closed()) return;
  --request_count_;
  request_bytes_ -= request_size;
  if (const Result<void> checked = reply ? CheckMessageSize(*reply) : Result<void>(); !checked) {
    reply = ForwardError(checked);
  }
  SendFrame(reply ? Frame{FrameKind::kReply, call_id, std::move(*reply)}
                  : EncodeErrorFrame(call_id, reply.error()));
  // A backlog grows without any progress on the socket.
  if (unsent_bytes() > kMiB) ApplyLimits();
}

bool IncomingConnection::IsWithinLimits() const {
  return request_count_ < options().max_request_count && request_bytes_ < options().max_request_bytes &&
         unsent_bytes() < options().max_unsent_reply_bytes;
}

void IncomingConnection::HandleProgress() {
  progress_time_ = reactor().GetTime();
  ApplyLimits();
}

void IncomingConnection::ApplyLimits() {
  SetReceiving(IsWithinLimits());
  const size_t new_size = decoder().GetBufferedBytes() + unsent_bytes();
  const size_t old_size = std::exchange(buffered_bytes_, new_size);
  if (new_size == old_size) return;
  if (old_size == 0) progress_time_ = reactor().GetTime();
  if (stall_timer_ == 0) CheckForStall();
  owner_.AdjustBufferedBytes(static_cast<int64_t>(new_size - old_size));
}

void IncomingConnection::CheckForStall() {
  stall_timer_ = 0;
  if (buffered_bytes_ == 0) return;
  stall_timer_ =
      reactor().ScheduleAt(progress_time_ + options().stall_timeout, [this, since = progress_time_] {
        // While this side has stopped receiving, an incomplete request is not the peer's fault.
        if (unsent_bytes() == 0 && !IsWithinLimits()) progress_time_ = reactor().GetTime();
        if (progress_time_ != since) return CheckForStall();
        Close(MakeError(ErrorCode::kLimitExceeded, "no progress on {} buffered bytes for {} s",
                        buffered_bytes_, ConvertToSeconds(options().stall_timeout))
                  .value());
      });
}

void IncomingConnection::HandleClose(const Error& reason) {
  if (reason.code != ErrorCode::kUnavailable && reason.code != ErrorCode::kIoError) {
    owner_.LogRejection(fmt::format("closed the connection from {}: {}", peer_address_, reason.message));
  }
  reactor().CancelTimer(stall_timer_);
  owner_.RemoveConnection(*this);
}

}  // namespace fairfs
