// The serving side of a TCP connection: the part that runs on the thread of its socket.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "rpc/connection.h"

namespace fairfs {

class IncomingConnection;

// The callbacks of an IncomingConnection, which run on the thread of its socket.
class RequestSink {
 public:
  virtual ~RequestSink() = default;

  // Runs once the peer is authenticated. An error closes the connection.
  virtual Result<void> AdmitPeer(Peer /*peer*/) { return {}; }
  // Must lead to one call of SendReply.
  virtual void HandleRequest(uint64_t call_id, Message request) = 0;
  virtual void HandleClose(const Error& reason) = 0;
};

// Owns the incoming connections of one thread, and limits their memory.
class IncomingConnectionSet {
 public:
  // `options` must outlive the set.
  IncomingConnectionSet(Reactor& reactor, const TransportOptions& options)
      : reactor_(reactor), options_(options) {}

  // `check` may be empty, and must outlive the connection.
  std::shared_ptr<IncomingConnection> AddConnection(std::shared_ptr<RequestSink> sink,
                                                    const RequestCheck& check);
  void RemoveConnection(const IncomingConnection& connection);
  // May close any connection.
  void AdjustBufferedBytes(int64_t difference);

 private:
  Reactor& reactor_;
  const TransportOptions& options_;
  absl::flat_hash_map<const IncomingConnection*, std::shared_ptr<IncomingConnection>> connections_;
  uint64_t buffered_bytes_ = 0;
};

// Passes requests to a sink and sends their replies. Stops receiving while the peer exceeds a limit of
// TransportOptions, so that TCP pushes back on that peer alone.
class IncomingConnection final : public Connection {
 public:
  // An established connection between two threads.
  struct SuspendedState {
    Stream stream;
    size_t request_count = 0;
    size_t request_bytes = 0;
  };

  // All references must outlive the connection.
  IncomingConnection(Reactor& reactor, const TransportOptions& options, IncomingConnectionSet& owner,
                     std::shared_ptr<RequestSink> sink, const RequestCheck& check);
  ~IncomingConnection() override;

  void Start(FileDescriptor socket) { Attach(std::move(socket)); }
  // Ends this object's use of the socket, without a callback. Must not be called from one.
  SuspendedState Suspend();
  void Resume(SuspendedState state);

  static size_t GetRequestSize(const Message& request) {
    return request.body.size() + request.payload.size();
  }
  void SendReply(uint64_t call_id, size_t request_size, Result<Message> reply);

  // The memory that waits for the peer: an incomplete request and unsent replies.
  size_t buffered_bytes() const { return buffered_bytes_; }
  // The last time at which the peer sent or accepted a byte, or had nothing buffered.
  TimePoint progress_time() const { return progress_time_; }

 private:
  void HandleEstablishment(Peer peer) override;
  void HandleFrame(Frame frame) override;
  void HandleClose(const Error& reason) override;
  void HandleProgress() override;

  bool IsWithinLimits() const;
  void ApplyLimits();
  void CheckForStall();

  IncomingConnectionSet& owner_;
  const std::shared_ptr<RequestSink> sink_;
  const RequestCheck& check_;
  size_t request_count_ = 0;  // Requests that have no reply yet.
  size_t request_bytes_ = 0;
  size_t buffered_bytes_ = 0;
  TimePoint progress_time_;
  TimerId stall_timer_ = 0;
};

}  // namespace fairfs
