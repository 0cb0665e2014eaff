// The serving side of a TCP connection: the part that stays on the transport's own loop.
#pragma once

#include "rpc/io_threads.h"

namespace fairfs {

class IncomingPeer;

class PeerOwner {
 public:
  virtual ~PeerOwner() = default;

  // Runs once the peer is authenticated. An error closes the connection.
  virtual Result<void> AdmitPeer(const IncomingPeer& peer) = 0;
  virtual void RemovePeer(const IncomingPeer& peer) = 0;
  // Rate-limited, because peers decide how often it is called.
  virtual void LogRejection(const std::string& message) = 0;
};

// What the peers of one listening socket share.
struct ListenerContext {
  Reactor& reactor;
  const TransportOptions& options;
  PeerOwner& owner;
  IncomingConnectionSet& connections;  // Those on `reactor`.
  IoThreads* io_threads = nullptr;     // May be null.
  RequestCheck check;
  RequestHandler handler;
  uint32_t bulk_peer_count = 0;
};

// Passes requests to the handler, and replies to wherever the socket is. While I/O threads are active, a
// connection with bulk traffic moves to one of them. Must be owned by a shared_ptr.
class IncomingPeer : public std::enable_shared_from_this<IncomingPeer> {
 public:
  // `context` must outlive this object.
  IncomingPeer(ListenerContext& context, Address address) : context_(context), address_(std::move(address)) {}

  void Start(FileDescriptor socket);
  const Peer& peer() const { return peer_; }

 private:
  class LocalSink;
  class RemoteSink;

  struct Reply {
    uint64_t call_id = 0;
    size_t request_size = 0;
    Result<Message> message;
  };

  Result<void> AdmitPeer(Peer peer);
  void HandleRequest(uint64_t call_id, Message request);
  void HandleClose(const Error& reason);
  void SendReply(Reply reply);
  void RefreshGroups();

  // Returns null for the transport's own loop.
  IoThread* ChooseThread();
  void MoveIfMisplaced(size_t payload_size);
  void SuspendConnection();
  void ResumeConnection(IncomingConnection::SuspendedState state);

  ListenerContext& context_;
  const Address address_;
  Peer peer_;
  std::optional<TimePoint>
      group_lookup_time_;  // Of the last one. Empty while one runs, or if there are none.
  Duration group_lookup_interval_{};
  std::optional<uint32_t> bulk_index_;  // Among the peers that have had bulk traffic.
  IoThread* thread_ = nullptr;
  std::weak_ptr<IncomingConnection> local_connection_;  // If `thread_` is null.
  std::shared_ptr<RemoteSink> remote_sink_;             // Otherwise.
  bool is_moving_ = false;
  std::vector<Reply> held_replies_;  // Until the move ends.
};

}  // namespace fairfs
