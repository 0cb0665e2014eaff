#include "rpc/incoming_connection.h"

#include <algorithm>

namespace fairfs {

std::shared_ptr<IncomingConnection> IncomingConnectionSet::AddConnection(std::shared_ptr<RequestSink> sink,
                                                                         const RequestCheck& check) {
  auto connection = std::make_shared<IncomingConnection>(reactor_, options_, *this, std::move(sink), check);
  connections_.emplace(connection.get(), connection);
  return connection;
}

void IncomingConnectionSet::RemoveConnection(const IncomingConnection& connection) {
  buffered_bytes_ -= connection.buffered_bytes();
  connections_.erase(&connection);
}

void IncomingConnectionSet::AdjustBufferedBytes(int64_t difference) {
  buffered_bytes_ += difference;
  if (buffered_bytes_ <= options_.max_buffered_bytes) return;
  // Closes the peers that have stalled for longest, and enough of them to make this scan rare.
  std::vector<std::shared_ptr<IncomingConnection>> candidates;
  for (const auto& [key, connection] : connections_) {
    if (connection->buffered_bytes() != 0) candidates.push_back(connection);
  }
  std::ranges::sort(candidates, {}, &IncomingConnection::progress_time);
  for (const auto& connection : candidates) {
    if (buffered_bytes_ <= options_.max_buffered_bytes / 8 * 7) break;
    connection->Close(MakeError(ErrorCode::kLimitExceeded,
                                "it holds {} bytes, and the limit for all peers is {}",
                                connection->buffered_bytes(), options_.max_buffered_bytes)
                          .value());
  }
}

IncomingConnection::IncomingConnection(Reactor& reactor, const TransportOptions& options,
                                       IncomingConnectionSet& owner, std::shared_ptr<RequestSink> sink,
                                       const RequestCheck& check)
    : Connection(reactor, options, /*is_client=*/false),
      owner_(owner),
      sink_(std::move(sink)),
      check_(check) {}

IncomingConnection::~IncomingConnection() { reactor().CancelTimer(stall_timer_); }

IncomingConnection::SuspendedState IncomingConnection::Suspend() {
  SuspendedState state{ReleaseStream(), request_count_, request_bytes_};
  reactor().CancelTimer(stall_timer_);
  owner_.RemoveConnection(*this);
  return state;
}

void IncomingConnection::Resume(SuspendedState state) {
  request_count_ = state.request_count;
  request_bytes_ = state.request_bytes;
  AdoptStream(std::move(state.stream));
  if (!is_closed()) ApplyLimits();
}

void IncomingConnection::HandleEstablishment(Peer peer) {
  if (const Result<void> admitted = sink_->AdmitPeer(std::move(peer)); !admitted) Close(admitted.error());
}

void IncomingConnection::HandleFrame(Frame frame) {
  if (frame.kind != FrameKind::kRequest) {
    return Close(
        {ErrorCode::kProtocolError, fmt::format("unexpected frame kind {}", static_cast<int>(frame.kind))});
  }
  const size_t size = GetRequestSize(frame.message);
  ++request_count_;
  request_bytes_ += size;
  if (const Result<void> checked = check_ ? check_(frame.message) : Result<void>(); checked) {
    sink_->HandleRequest(frame.call_id, std::move(frame.message));
  } else {
    SendReply(frame.call_id, size, ForwardError(checked));
  }
  SetReceiving(IsWithinLimits());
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
  reactor().CancelTimer(stall_timer_);
  owner_.RemoveConnection(*this);
  sink_->HandleClose(reason);
}

}  // namespace fairfs
