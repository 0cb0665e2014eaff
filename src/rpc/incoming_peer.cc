#include "rpc/incoming_peer.h"

#include <algorithm>
#include <iterator>

namespace fairfs {
namespace {

constexpr Duration kMinGroupLookupInterval = 5s;
constexpr Duration kMaxGroupLookupInterval = 10min;

}  // namespace

// The peer is removed only after its connection has closed.
class IncomingPeer::LocalSink final : public RequestSink {
 public:
  explicit LocalSink(IncomingPeer& peer) : peer_(peer) {}

  Result<void> AdmitPeer(Peer peer) override { return peer_.AdmitPeer(std::move(peer)); }
  void HandleRequest(uint64_t call_id, Message request) override {
    peer_.HandleRequest(call_id, std::move(request));
  }
  void HandleClose(const Error& reason) override { peer_.HandleClose(reason); }

 private:
  IncomingPeer& peer_;
};

// Used only on an I/O thread.
class IncomingPeer::RemoteSink final : public RequestSink {
 public:
  explicit RemoteSink(IncomingPeer& peer) : home_(peer.context_.reactor), peer_(peer.weak_from_this()) {}

  void HandleRequest(uint64_t call_id, Message request) override {
    PostToPeer([call_id, request = std::move(request)](IncomingPeer& peer) mutable {
      peer.HandleRequest(call_id, std::move(request));
    });
  }

  void HandleClose(const Error& reason) override {
    PostToPeer([reason](IncomingPeer& peer) { peer.HandleClose(reason); });
  }

  template <typename Function>
  void PostToPeer(Function function) {
    home_.PostFromAnyThread([weak_peer = peer_, function = std::move(function)]() mutable {
      if (const std::shared_ptr<IncomingPeer> peer = weak_peer.lock()) function(*peer);
    });
  }

  std::weak_ptr<IncomingConnection> connection;

 private:
  EventLoop& home_;
  const std::weak_ptr<IncomingPeer> peer_;
};

void IncomingPeer::Start(FileDescriptor socket) {
  const auto connection =
      context_.connections.AddConnection(std::make_shared<LocalSink>(*this), context_.check);
  local_connection_ = connection;
  connection->Start(std::move(socket));
}

Result<void> IncomingPeer::AdmitPeer(Peer peer) {
  peer_ = std::move(peer);
  const std::shared_ptr<const Authenticator>& authenticator = context_.options.authenticator;
  if (!peer_.IsTrusted() && authenticator && authenticator->HasGroupLookup()) {
    group_lookup_time_ = context_.reactor.GetTime();
    group_lookup_interval_ = kMinGroupLookupInterval;
  }
  return context_.owner.AdmitPeer(*this);
}

void IncomingPeer::HandleRequest(uint64_t call_id, Message request) {
  const auto self = shared_from_this();  // A reply may close the connection.
  if (group_lookup_time_ && context_.reactor.GetTime() - *group_lookup_time_ >= group_lookup_interval_)
    RefreshGroups();
  MoveIfMisplaced(request.payload.size());
  const size_t size = IncomingConnection::GetRequestSize(request);
  context_.handler(peer_, std::move(request),
                   [weak_peer = weak_from_this(), call_id, size](Result<Message> reply) {
                     if (const auto peer = weak_peer.lock())
                       peer->SendReply({call_id, size, std::move(reply)});
                   });
}

void IncomingPeer::HandleClose(const Error& reason) {
  if (reason.code != ErrorCode::kUnavailable && reason.code != ErrorCode::kIoError)
    context_.owner.LogRejection(fmt::format("closed the connection from {}: {}", address_, reason.message));
  context_.owner.RemovePeer(*this);
}

void IncomingPeer::SendReply(Reply reply) {
  if (reply.message) MoveIfMisplaced(reply.message->payload.size());
  if (is_moving_) return held_replies_.push_back(std::move(reply));
  const auto send = [](const std::weak_ptr<IncomingConnection>& target, Reply& sent) {
    if (const auto connection = target.lock())
      connection->SendReply(sent.call_id, sent.request_size, std::move(sent.message));
  };
  if (thread_ == nullptr) return send(local_connection_, reply);
  thread_->loop->PostFromAnyThread(
      [send, sink = remote_sink_, reply = std::move(reply)]() mutable { send(sink->connection, reply); });
}

// A lookup during an outage of the group database omits groups without an error. So this only adds groups.
void IncomingPeer::RefreshGroups() {
  group_lookup_time_.reset();
  group_lookup_interval_ = std::min(2 * group_lookup_interval_, kMaxGroupLookupInterval);
  context_.reactor.RunInBackground([this, weak_peer = weak_from_this(),
                                    authenticator = context_.options.authenticator,
                                    uid = peer_.uid]() -> Task {
    if (weak_peer.expired()) return [] {};
    return [this, weak_peer, groups = authenticator->LookUpPeerGroups(uid)] {
      if (weak_peer.expired()) return;
      group_lookup_time_ = context_.reactor.GetTime();
      if (groups)
        std::ranges::set_union(std::exchange(peer_.groups, {}), *groups, std::back_inserter(peer_.groups));
    };
  });
}

IoThread* IncomingPeer::ChooseThread() {
  const auto threads = context_.io_threads->GetActiveThreads();
  return threads.empty() ? nullptr : threads[*bulk_index_ % threads.size()].get();
}

void IncomingPeer::MoveIfMisplaced(size_t payload_size) {
  if (context_.io_threads == nullptr || is_moving_ || (thread_ == nullptr && payload_size < kMinBulkSize))
    return;
  if (!bulk_index_) bulk_index_ = context_.bulk_peer_count++;
  if (ChooseThread() != thread_) SuspendConnection();
}

// The task follows the replies that have been posted. If the connection has closed, this object is removed.
void IncomingPeer::SuspendConnection() {
  is_moving_ = true;
  if (thread_ == nullptr) {
    remote_sink_ = std::make_shared<RemoteSink>(*this);
    remote_sink_->connection = std::exchange(local_connection_, {});
  }
  EventLoop& loop = thread_ == nullptr ? context_.reactor : *thread_->loop;
  loop.PostFromAnyThread([sink = std::exchange(remote_sink_, nullptr)] {
    const auto connection = sink->connection.lock();
    if (!connection || connection->is_closed()) return;
    sink->PostToPeer([state = connection->Suspend()](IncomingPeer& peer) mutable {
      peer.ResumeConnection(std::move(state));
    });
  });
}

void IncomingPeer::ResumeConnection(IncomingConnection::SuspendedState state) {
  is_moving_ = false;
  thread_ = ChooseThread();
  if (thread_ == nullptr) {
    const auto connection =
        context_.connections.AddConnection(std::make_shared<LocalSink>(*this), context_.check);
    local_connection_ = connection;
    connection->Resume(std::move(state));
  } else {
    remote_sink_ = std::make_shared<RemoteSink>(*this);
    thread_->loop->PostFromAnyThread([&connections = thread_->incoming, &check = context_.check,
                                      sink = remote_sink_, state = std::move(state)]() mutable {
      const auto connection = connections.AddConnection(sink, check);
      sink->connection = connection;
      connection->Resume(std::move(state));
    });
  }
  for (Reply& reply : std::exchange(held_replies_, {})) SendReply(std::move(reply));
}

}  // namespace fairfs
