// Sends and receives frames on one TCP socket.
#pragma once

#include <deque>
#include <memory>

#include "rpc/frame.h"
#include "rpc/reactor.h"

namespace fairfs {

// Must be owned by a shared_ptr. An idle connection holds no receive or send buffer.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // `options` must outlive the connection.
  Connection(Reactor& reactor, const TransportOptions& options, bool is_client);
  virtual ~Connection();

  // Closes the socket and calls HandleClose, once.
  void Close(const Error& reason);
  // Replaces the payloads of the queued frames with copies.
  void DetachPayloads();
  bool is_closed() const { return is_closed_; }
  // The last time at which a byte was received.
  TimePoint receive_time() const { return receive_time_; }

 protected:
  bool has_failed_handshake() const { return has_failed_handshake_; }
  bool is_established() const { return is_established_; }
  // Runs once the peer is authenticated. Frames are sent and handled only from then on.
  virtual void HandleEstablishment(Peer /*peer*/) {}
  virtual void HandleFrame(Frame frame) = 0;
  // Runs while the frames that were not sent are still queued.
  virtual void HandleClose(const Error& reason) = 0;
  // Runs after each batch of received or sent bytes.
  virtual void HandleProgress() {}

  // Starts to use the connected `socket`.
  void Attach(FileDescriptor socket);
  bool is_attached() const { return watch_ != nullptr; }
  void SetReceiving(bool is_receiving);
  FrameDecoder& decoder() { return decoder_; }
  Reactor& reactor() const { return reactor_; }
  const TransportOptions& options() const { return options_; }
  size_t unsent_bytes() const { return unsent_bytes_; }

  // Queues `frame`. Everything that is queued in one turn of the loop is sent with one system call.
  void SendFrame(Frame frame);
  // Releases the payload of the frame with `call_id`, by removing the frame or copying what remains of it.
  // Returns true if no byte of it was sent. Requires that frames were queued in order of call id.
  bool WithdrawFrame(uint64_t call_id);

 private:
  struct QueuedFrame {
    EncodedFrameHeader header;
    Frame frame;
    bool is_detached = false;

    size_t GetSize() const {
      return header.size() + frame.message.body.size() + frame.message.payload.size();
    }
  };

  void StartHandshake(const Authenticator& authenticator);
  void HandleHandshakeFrame(Frame frame);
  void HandleHandshakeStep(Result<std::string> output);
  void SendHandshakeFrame(const Frame& frame);
  void Establish(Peer peer);

  void ReceiveFrames();
  // Receives once, and returns the byte count, or 0 if the socket is drained or closed.
  size_t ReceiveOnce();
  void DecodeFrames(std::string_view input);
  void ScheduleSend();
  void SendQueuedFrames();
  // Sends once, and returns the byte count, or 0 if the socket is full or closed.
  size_t SendOnce();

  Reactor& reactor_;
  const TransportOptions& options_;
  TimerId connect_timer_;
  std::unique_ptr<Handshake> handshake_;
  std::unique_ptr<DescriptorWatch> watch_;
  FrameDecoder decoder_;
  std::deque<QueuedFrame> send_queue_;
  size_t send_position_ = 0;  // The sent bytes of the first queued frame.
  size_t unsent_bytes_ = 0;
  TimePoint receive_time_;
  bool is_client_;
  bool is_established_ = false;
  bool has_failed_handshake_ = false;
  bool expects_large_payload_ = false;
  bool is_receiving_ = true;
  bool is_send_scheduled_ = false;
  bool is_closed_ = false;
};

}  // namespace fairfs
