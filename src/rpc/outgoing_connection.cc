#include "rpc/outgoing_connection.h"

#include <algorithm>

namespace fairfs {
namespace {

constexpr size_t kMaxPendingCallCount = 65536;
// A sleep and a wake-up take about 50 us, which matters only for fast replies. Rotating disks are slower.
constexpr Duration kMaxPolledReplyLatency = 2ms;
constexpr Duration kReplyPollTime = 400us;

}  // namespace

OutgoingConnection::OutgoingConnection(Reactor& reactor, const TransportOptions& options,
                                       AddressResolver& resolver, Address address,
                                       DescriptorReclaimer reclaim_descriptors, Task on_closed,
                                       absl::AnyInvocable<bool()> try_reuse)
    : Connection(reactor, options, /*is_client=*/true),
      resolver_(resolver),
      address_(std::move(address)),
      reclaim_descriptors_(std::move(reclaim_descriptors)),
      on_closed_(std::move(on_closed)),
      try_reuse_(std::move(try_reuse)) {}

OutgoingConnection::~OutgoingConnection() {
  for (const auto& [call_id, call] : calls_) reactor().CancelTimer(call.timer);
}

std::weak_ptr<OutgoingConnection> OutgoingConnection::GetWeakPointer() {
  return std::static_pointer_cast<OutgoingConnection>(shared_from_this());
}

void OutgoingConnection::Start() {
  resolver_.Resolve(address_, [connection = GetWeakPointer()](Result<std::vector<SocketAddress>> addresses) {
    if (const auto self = connection.lock()) self->HandleResolution(std::move(addresses));
  });
}

void OutgoingConnection::HandleResolution(Result<std::vector<SocketAddress>> addresses) {
  if (is_closed()) return;
  if (!addresses && addresses.error().code == ErrorCode::kTooManyOpenFiles) {
    const Result<void> reclaimed = reclaim_descriptors_(addresses.error());
    return reclaimed ? Start() : Close(reclaimed.error());
  }
  if (!addresses) return Close(addresses.error());
  untried_addresses_.assign(addresses->rbegin(), addresses->rend());
  ConnectToNextAddress({});
}

void OutgoingConnection::ReportFailedAddress() {
  const std::optional<SocketAddress> failed = std::exchange(unconfirmed_address_, std::nullopt);
  if (failed && !is_established()) resolver_.ReportFailure(address_, *failed);
}

void OutgoingConnection::ConnectToNextAddress(Error last_error) {
  ReportFailedAddress();
  if (untried_addresses_.empty()) return Close(last_error);
  Result<FileDescriptor> socket = StartConnecting(untried_addresses_.back());
  while (!socket && socket.error().code == ErrorCode::kTooManyOpenFiles) {
    if (const Result<void> reclaimed = reclaim_descriptors_(socket.error()); !reclaimed)
      return Close(reclaimed.error());
    socket = StartConnecting(untried_addresses_.back());
  }
  unconfirmed_address_ = untried_addresses_.back();
  untried_addresses_.pop_back();
  if (!socket) return ConnectToNextAddress(socket.error());
  auto watch = reactor().CreateWatch(std::move(*socket), [this](Readiness) {
    const auto self = shared_from_this();
    FileDescriptor connected = connect_watch_->ReleaseDescriptor();
    connect_watch_.reset();
    if (const int error_number = GetSocketError(connected.get()); error_number != 0) {
      return ConnectToNextAddress(MakeSystemError(error_number, "connect").value());
    }
    untried_addresses_ = {};
    Attach(std::move(connected));
  });
  if (!watch) return Close(watch.error());
  connect_watch_ = std::move(*watch);
  connect_watch_->SetInterest(Readiness::kWritable, true);
}

void OutgoingConnection::Call(Message request, Duration timeout, Callback<Message> done) {
  Result<void> checked = CheckMessageSize(request);
  if (calls_.size() >= kMaxPendingCallCount) {
    checked =
        MakeError(ErrorCode::kUnavailable, "{} calls to {} are already pending", calls_.size(), address_);
  }
  if (!checked) {
    return reactor().Post([checked, done = std::move(done)]() mutable { done(ForwardError(checked)); });
  }
  const uint64_t call_id = ++last_call_id_;
  const TimePoint now = reactor().GetTime();
  const TimerId timer = reactor().ScheduleAt(now + std::min(timeout, TimePoint::max() - now),
                                             [this, call_id] { HandleTimeout(call_id); });
  calls_.emplace_hint(calls_.end(), call_id, PendingCall{now, timeout, timer, std::move(done)});
  if (options().polls_for_replies && reply_latency_ < kMaxPolledReplyLatency)
    reactor().PollUntil(now + kReplyPollTime);
  SendFrame({FrameKind::kRequest, call_id, std::move(request)});
}

void OutgoingConnection::HandleFrame(Frame frame) {
  if (frame.kind != FrameKind::kReply && frame.kind != FrameKind::kError) {
    return Close(
        {ErrorCode::kProtocolError, fmt::format("unexpected frame kind {}", static_cast<int>(frame.kind))});
  }
  auto node = calls_.extract(frame.call_id);
  if (!node) return;  // The call has timed out.
  reactor().CancelTimer(node.mapped().timer);
  reply_latency_ = receive_time() - node.mapped().start_time;
  WithdrawFrame(frame.call_id);
  ReuseIfReceiving();
  CloseIfDrained();
  if (frame.kind == FrameKind::kReply) return node.mapped().done(std::move(frame.message));
  node.mapped().done(tl::unexpected(DecodeErrorFrame(std::move(frame))));
}

void OutgoingConnection::HandleProgress() {
  ReuseIfReceiving();
  if (overdue_call_ids_.empty() || decoder().IsInsideBody()) return;
  for (const uint64_t call_id : std::exchange(overdue_call_ids_, {})) {
    if (calls_.contains(call_id)) ExpireCall(call_id);
  }
}

void OutgoingConnection::ReuseIfReceiving() {
  if (is_retired_ && receive_time() > retirement_time_ && try_reuse_()) is_retired_ = false;
}

void OutgoingConnection::Retire() {
  is_retired_ = true;
  retirement_time_ = reactor().GetTime();
  CloseIfDrained();
}

void OutgoingConnection::RetireIfSilent(Duration duration) {
  if (calls_.empty() || is_retired_ ||
      reactor().GetTime() - std::max(calls_.begin()->second.start_time, receive_time()) < duration) {
    return;
  }
  ReportFailedAddress();
  Retire();
}

void OutgoingConnection::HandleTimeout(uint64_t call_id) {
  PendingCall& call = calls_.at(call_id);
  const TimePoint end_time = receive_time() + call.timeout;
  if (!decoder().IsInsideBody() || end_time <= reactor().GetTime()) return ExpireCall(call_id);
  overdue_call_ids_.insert(call_id);
  call.timer = reactor().ScheduleAt(end_time, [this, call_id] { HandleTimeout(call_id); });
}

void OutgoingConnection::ExpireCall(uint64_t call_id) {
  const auto self = shared_from_this();
  PendingCall call = std::move(calls_.extract(call_id).mapped());
  reactor().CancelTimer(call.timer);
  const ErrorCode code = WithdrawFrame(call_id) ? ErrorCode::kUnavailable : ErrorCode::kOutcomeUnknown;
  if (receive_time() < call.start_time) {
    ReportFailedAddress();
    Retire();
  }
  CloseIfDrained();
  call.done(MakeError(code, "no reply from {} within {:.3f} s", address_,
                      ConvertToSeconds(reactor().GetTime() - call.start_time)));
}

void OutgoingConnection::CloseIfDrained() {
  if (is_retired_ && calls_.empty()) Close({ErrorCode::kUnavailable, "the connection was retired"});
}

void OutgoingConnection::HandleClose(const Error& reason) {
  connect_watch_.reset();
  ReportFailedAddress();
  on_closed_();
  // A firewall's rejection also gives kPermissionDenied, but it may end, and another route may work.
  const bool is_final = (reason.code == ErrorCode::kPermissionDenied && has_failed_handshake()) ||
                        reason.code == ErrorCode::kTooManyOpenFiles;
  const ErrorCode unsent_code = is_final ? reason.code : ErrorCode::kUnavailable;
  for (auto& [call_id, call] : std::exchange(calls_, {})) {
    reactor().CancelTimer(call.timer);
    const ErrorCode code = WithdrawFrame(call_id) ? unsent_code : ErrorCode::kOutcomeUnknown;
    call.done(MakeError(code, "connection to {}: {}", address_, reason.message));
  }
}

}  // namespace fairfs
