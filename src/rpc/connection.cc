#include "rpc/connection.h"

#include <sys/socket.h>

#include <algorithm>

namespace fairfs {
namespace {

// The bytes that one connection may move in each direction before the others get their turn.
constexpr size_t kMaxBytesPerTurn = 512 * kKiB;
constexpr size_t kMaxSendSegmentCount = 384;

// Headers, bodies and small payloads are received in bulk and copied. After a large payload, only enough
// for the next header and body is received that way, so that the next payload goes straight to its Buffer.
constexpr size_t kLargePayloadSize = 16 * kKiB;
constexpr size_t kBulkReceiveSize = 32 * kKiB;
constexpr size_t kHeaderReceiveSize = 2 * kKiB;
constexpr size_t kMaxPredictedPayloadSize = 256 * kKiB;  // A wrong prediction costs a copy of this size.
constexpr size_t kMaxPredictedBodySize = kBulkReceiveSize - kHeaderReceiveSize - kFrameHeaderSize;

bool IsTransientError(int error_number) { return error_number == EAGAIN || error_number == EINTR; }

}  // namespace

Connection::Connection(Reactor& reactor, const TransportOptions& options, bool is_client)
    : reactor_(reactor), options_(options), is_client_(is_client) {
  connect_timer_ = reactor.ScheduleAfter(options.connect_timeout, [this] {
    Close({ErrorCode::kUnavailable,
           fmt::format("not established within {} s", ConvertToSeconds(options_.connect_timeout))});
  });
}

Connection::~Connection() { reactor_.CancelTimer(connect_timer_); }

void Connection::Attach(FileDescriptor socket) {
  auto watch = reactor_.CreateWatch(std::move(socket), [this](Readiness readiness) {
    const auto self = shared_from_this();
    readiness == Readiness::kReadable ? ReceiveFrames() : SendQueuedFrames();
  });
  if (!watch) return Close(watch.error());
  watch_ = std::move(*watch);
  watch_->SetInterest(Readiness::kReadable, true);
  if (options_.authenticator) return StartHandshake(*options_.authenticator);
  Establish({.is_server = true});
}

void Connection::Establish(Peer peer) {
  is_established_ = true;
  reactor_.CancelTimer(connect_timer_);
  HandleEstablishment(std::move(peer));
  if (!send_queue_.empty()) ScheduleSend();
}

void Connection::Close(const Error& reason) {
  if (std::exchange(is_closed_, true)) return;
  const auto self = shared_from_this();
  watch_.reset();
  HandleClose(reason);
  send_queue_.clear();
  unsent_bytes_ = 0;
}

void Connection::SetReceiving(bool is_receiving) {
  if (std::exchange(is_receiving_, is_receiving) == is_receiving || !watch_) return;
  watch_->SetInterest(Readiness::kReadable, is_receiving);
}

void Connection::ReceiveFrames() {
  receive_time_ = reactor_.GetTime();
  for (size_t total_size = 0; total_size < kMaxBytesPerTurn && is_receiving_ && !is_closed_;) {
    const size_t size = ReceiveOnce();
    if (size == 0) break;
    // Counting a minimum for each receive also bounds the number of small frames in a turn.
    total_size += std::max(size, kBulkReceiveSize);
  }
  if (!is_closed_) HandleProgress();
}

size_t Connection::ReceiveOnce() {
  std::array<char, kBulkReceiveSize> scratch;
  // A frame that repeats the sizes of its predecessors takes one system call, not one more for its header.
  std::span<char> prefix;
  Buffer predicted_payload;
  if (const std::optional<FrameSizes> sizes = decoder_.PredictSizes();
      sizes && sizes->payload_size >= kLargePayloadSize && sizes->payload_size <= kMaxPredictedPayloadSize &&
      sizes->body_size <= kMaxPredictedBodySize) {
    prefix = std::span(scratch).last(kFrameHeaderSize + sizes->body_size);
    predicted_payload = Buffer::Allocate(sizes->payload_size);
  }
  const std::span<char> payload = prefix.empty()
                                      ? decoder_.GetMissingPayload()
                                      : std::span(predicted_payload.data(), predicted_payload.size());
  const size_t scratch_size =
      expects_large_payload_ || payload.size() >= kLargePayloadSize ? kHeaderReceiveSize : scratch.size();
  std::array<iovec, 3> segments{
      {{prefix.data(), prefix.size()}, {payload.data(), payload.size()}, {scratch.data(), scratch_size}}};
  msghdr header{.msg_iov = segments.data(), .msg_iovlen = segments.size()};
  const ssize_t result = recvmsg(watch_->GetDescriptor(), &header, 0);
  if (result == 0) Close({ErrorCode::kUnavailable, "the peer closed the connection"});
  if (result < 0 && !IsTransientError(errno)) Close(MakeSystemError(errno, "receive").value());
  if (result <= 0) return 0;

  const auto size = static_cast<size_t>(result);
  const size_t prefix_size = std::min(size, prefix.size());
  const size_t payload_size = std::min(size - prefix_size, payload.size());
  if (prefix.empty()) {
    decoder_.CommitPayloadBytes(payload_size);
  } else {
    decoder_.OfferPayload(predicted_payload);
    DecodeFrames({prefix.data(), prefix_size});
    decoder_.OfferPayload({});
    DecodeFrames({payload.data(), payload_size});
  }
  DecodeFrames({scratch.data(), size - prefix_size - payload_size});
  return size == prefix.size() + payload.size() + scratch_size ? size : 0;
}

void Connection::DecodeFrames(std::string_view input) {
  if (is_closed_) return;
  do {
    Result<std::optional<Frame>> decoded = decoder_.ConsumeBytes(input);
    if (!decoded) {
      Close(decoded.error());
    } else if (std::optional<Frame>& frame = *decoded; frame.has_value()) {
      expects_large_payload_ = frame->message.payload.size() >= kLargePayloadSize;
      is_established_ && frame->call_id != 0 ? HandleFrame(std::move(*frame))
                                             : HandleHandshakeFrame(std::move(*frame));
    }
  } while (!input.empty() && !is_closed_);
}

void Connection::SendFrame(Frame frame) {
  if (is_closed_) return;
  send_queue_.push_back({EncodeFrameHeader(frame), std::move(frame)});
  unsent_bytes_ += send_queue_.back().GetSize();
  if (is_established_) ScheduleSend();
}

bool Connection::WithdrawFrame(uint64_t call_id) {
  const auto queued = std::ranges::lower_bound(send_queue_, call_id, {},
                                               [](const QueuedFrame& entry) { return entry.frame.call_id; });
  if (queued == send_queue_.end() || queued->frame.call_id != call_id) return false;
  if (queued == send_queue_.begin() && send_position_ != 0) {
    Buffer& payload = queued->frame.message.payload;
    payload = Buffer::CopyFrom(payload.view());
    return false;
  }
  unsent_bytes_ -= queued->GetSize();
  send_queue_.erase(queued);
  return true;
}

void Connection::DetachPayloads() {
  for (auto queued = send_queue_.rbegin(); queued != send_queue_.rend() && !queued->is_detached; ++queued) {
    queued->is_detached = true;
    Buffer& payload = queued->frame.message.payload;
    payload = Buffer::CopyFrom(payload.view());
  }
}

void Connection::ScheduleSend() {
  if (std::exchange(is_send_scheduled_, true)) return;
  reactor_.PostAtTurnEnd([connection = weak_from_this()] {
    if (const auto self = connection.lock()) self->SendQueuedFrames();
  });
}

void Connection::SendQueuedFrames() {
  for (size_t total_size = 0; total_size < kMaxBytesPerTurn && !send_queue_.empty() && !is_closed_;) {
    const size_t size = SendOnce();
    if (size == 0) break;
    total_size += size;
  }
  if (is_closed_) return;
  // While the socket's readiness drives sending, new frames need not schedule it.
  is_send_scheduled_ = !send_queue_.empty();
  watch_->SetInterest(Readiness::kWritable, is_send_scheduled_);
  HandleProgress();
}

size_t Connection::SendOnce() {
  std::array<iovec, kMaxSendSegmentCount> segments;
  size_t segment_count = 0;
  size_t offered_size = 0;
  size_t skipped_size = send_position_;
  for (QueuedFrame& queued : send_queue_) {
    if (segment_count + 3 > segments.size() || offered_size >= kMaxBytesPerTurn) break;
    Message& message = queued.frame.message;
    for (const std::span<char> part : {std::span<char>(queued.header), std::span<char>(message.body),
                                       std::span(message.payload.data(), message.payload.size())}) {
      const std::span<char> unsent = part.subspan(std::min(skipped_size, part.size()));
      skipped_size -= part.size() - unsent.size();
      offered_size += unsent.size();
      if (!unsent.empty()) segments[segment_count++] = {unsent.data(), unsent.size()};
    }
  }
  const msghdr header{.msg_iov = segments.data(), .msg_iovlen = segment_count};
  const ssize_t result = sendmsg(watch_->GetDescriptor(), &header, MSG_NOSIGNAL);
  if (result < 0) {
    if (!IsTransientError(errno)) Close(MakeSystemError(errno, "send").value());
    return 0;
  }

  const auto size = static_cast<size_t>(result);
  unsent_bytes_ -= size;
  send_position_ += size;
  while (!send_queue_.empty() && send_position_ >= send_queue_.front().GetSize()) {
    send_position_ -= send_queue_.front().GetSize();
    // The payload's deleter may queue another frame, so it runs after the queue is updated.
    const Buffer payload = std::move(send_queue_.front().frame.message.payload);
    send_queue_.pop_front();
  }
  return size == offered_size ? size : 0;
}

}  // namespace fairfs
