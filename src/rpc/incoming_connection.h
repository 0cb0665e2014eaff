// The serving side of a TCP connection.
#pragma once

#include "rpc/connection.h"

namespace fairfs {

class IncomingConnection;

// Owns incoming connections and accounts for their memory.
class ConnectionOwner {
 public:
  virtual ~ConnectionOwner() = default;

  // Runs once the peer is authenticated. An error closes the connection.
  virtual Result<void> AdmitPeer(const IncomingConnection& connection) = 0;
  virtual void RemoveConnection(IncomingConnection& connection) = 0;
  // May close any connection.
  virtual void AdjustBufferedBytes(int64_t difference) = 0;
  // Rate-limited, because peers decide how often it is called.
  virtual void LogRejection(const std::string& message) = 0;
};

// Passes requests to a handler and sends its replies. Stops receiving while the peer exceeds a limit of
// TransportOptions, so that TCP pushes back on that peer alone.
class IncomingConnection final : public Connection {
 public:
  // All references must outlive the connection.
  IncomingConnection(Reactor& reactor, const TransportOptions& options, ConnectionOwner& owner,
                     RequestHandler& handler, Address peer_address);
  ~IncomingConnection() override;

  void Start(FileDescriptor socket);
  const Peer& peer() const { return peer_; }
  // The memory that waits for the peer: an incomplete request and unsent replies.
  size_t buffered_bytes() const { return buffered_bytes_; }
  // The last time at which the peer sent or accepted a byte, or had nothing buffered.
  TimePoint progress_time() const { return progress_time_; }

 private:
  void HandleEstablishment(Peer peer) override;
  void HandleFrame(Frame frame) override;
  void HandleClose(const Error& reason) override;
  void HandleProgress() override;

  void SendReply(uint64_t call_id, size_t request_size, Result<Message> reply);
  bool IsWithinLimits() const;
  void ApplyLimits();
  void CheckForStall();
  void RefreshGroups();

  ConnectionOwner& owner_;
  RequestHandler& handler_;
  Address peer_address_;
  Peer peer_;
  std::optional<TimePoint>
      group_lookup_time_;  // Of the last one. Empty while one runs, or if there are none.
  Duration group_lookup_interval_{};
  size_t request_count_ = 0;  // Requests that the handler has not answered.
  size_t request_bytes_ = 0;
  size_t buffered_bytes_ = 0;
  TimePoint progress_time_;
  TimerId stall_timer_ = 0;
};

}  // namespace fairfs
