#include "rpc/tcp_transport.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <list>

#include "rpc/incoming_connection.h"
#include "rpc/outgoing_connection.h"

namespace fairfs {
namespace {

constexpr int kMaxAcceptCountPerTurn = 64;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kMinLogInterval = 1s;
constexpr Duration kMinSilentTimeBeforeReclaim = 250ms;
// One user may have this many connections for each that remains available to others.
constexpr uint64_t kMaxUserConnectionRatio = 7;

class TcpTransport final : public Transport, private ConnectionOwner {
 public:
  TcpTransport(Reactor& reactor, TransportOptions options)
      : reactor_(reactor), options_(std::move(options)) {}

  ~TcpTransport() override {
    for (const Listener& listener : listeners_) reactor_.CancelTimer(listener.retry_timer);
  }

  void Call(const Address& address, Lane lane, Message request, Duration timeout,
            Callback<Message> done) override {
    GetConnection(address, lane).Call(std::move(request), timeout, std::move(done));
  }

  void Connect(const Address& address, Lane lane) override { GetConnection(address, lane); }

  void ReconnectIfSilent(const Address& address, Lane lane, Duration duration) override {
    const auto& routes = routes_[static_cast<size_t>(lane)];
    const auto route = routes.find(address);
    if (route != routes.end() && route->second != nullptr) route->second->RetireIfSilent(duration);
  }

  void DetachPayloads() override {
    for (const auto& connection : outgoing_) connection->DetachPayloads();
  }

  Result<Address> Listen(const Address& address, RequestHandler handler) override {
    RaiseDescriptorLimit();
    Result<ListeningSocket> socket = options_.listening_descriptor < 0
                                         ? OpenListeningSocket(address)
                                         : ShareListeningSocket(options_.listening_descriptor, address);
    if (!socket) return ForwardError(socket);
    Listener& listener = listeners_.emplace_back(Listener{.handler = std::move(handler)});
    auto watch = reactor_.CreateWatch(std::move(socket->descriptor),
                                      [this, &listener](Readiness) { AcceptConnections(listener); });
    if (!watch) return ForwardError(watch);
    listener.watch = std::move(*watch);
    listener.watch->SetInterest(Readiness::kReadable, true);
    return socket->address;
  }

 private:
  struct Listener {
    RequestHandler handler;
    std::unique_ptr<DescriptorWatch> watch;
    TimerId retry_timer = 0;
  };

  struct IncomingEntry {
    std::shared_ptr<IncomingConnection> connection;
    int descriptor = -1;
    bool is_counted_for_user = false;
  };

  OutgoingConnection& GetConnection(const Address& address, Lane lane) {
    OutgoingConnection*& connection = routes_[static_cast<size_t>(lane)][address];
    if (connection == nullptr || !connection->AcceptsCalls()) connection = OpenConnection(address, lane);
    return *connection;
  }

  OutgoingConnection* OpenConnection(const Address& address, Lane lane) {
    const auto entry = outgoing_.emplace(outgoing_.end());
    const auto reclaim = [this](const Error& shortage) { return ReclaimDescriptors(shortage); };
    *entry = std::make_shared<OutgoingConnection>(
        reactor_, options_, resolver_, address, reclaim,
        [this, entry, address, lane] {
          auto& routes = routes_[static_cast<size_t>(lane)];
          const auto route = routes.find(address);
          if (route != routes.end() && route->second == entry->get()) routes.erase(route);
          outgoing_.erase(entry);
        },
        [this, entry, address, lane] { return TryRestoreRoute(address, lane, **entry); });
    (*entry)->Start();
    return entry->get();
  }

  // On a link with a long queue, a successor needs several round trips before it carries a call.
  bool TryRestoreRoute(const Address& address, Lane lane, OutgoingConnection& connection) {
    OutgoingConnection*& route = routes_[static_cast<size_t>(lane)][address];
    if (route != nullptr && route->IsReady()) return false;
    OutgoingConnection* successor = std::exchange(route, &connection);
    if (successor != nullptr && successor != &connection) successor->Retire();
    return true;
  }

  // Closes the half of the idle connections that were used least recently, so that a process with fewer
  // descriptors than peers keeps working. The shortage is final only if no descriptor can become free.
  Result<void> ReclaimDescriptors(const Error& shortage) {
    std::vector<std::shared_ptr<OutgoingConnection>> idle_connections;
    bool is_transient = !incoming_.empty();
    for (const auto& connection : outgoing_) {
      if (!connection->HasDescriptor()) continue;
      is_transient = true;
      if (connection->IsIdle()) idle_connections.push_back(connection);
    }
    if (idle_connections.empty() && CloseSilentControlConnection(shortage)) return {};
    if (idle_connections.empty())
      return tl::unexpected(Error{is_transient ? ErrorCode::kUnavailable : shortage.code, shortage.message});
    std::ranges::stable_sort(idle_connections, {}, &OutgoingConnection::receive_time);
    idle_connections.resize((idle_connections.size() + 1) / 2);
    for (const auto& connection : idle_connections) connection->Close(shortage);
    return {};
  }

  // A connection with a long poll never becomes idle, so it would otherwise keep its descriptor forever.
  // Returns whether a connection was closed. Its calls fail with retryable errors.
  bool CloseSilentControlConnection(const Error& shortage) {
    const TimePoint cutoff_time = reactor_.GetTime() - kMinSilentTimeBeforeReclaim;
    const auto& routes = routes_[static_cast<size_t>(Lane::kControl)];
    const auto route = std::ranges::find_if(routes, [&](const auto& entry) {
      return entry.second != nullptr && entry.second->HasDescriptor() &&
             entry.second->IsSilentSince(cutoff_time);
    });
    if (route == routes.end()) return false;
    route->second->shared_from_this()->Close({ErrorCode::kUnavailable, shortage.message});
    return true;
  }

  void AcceptConnections(Listener& listener) {
    for (int count = 0; count < kMaxAcceptCountPerTurn; ++count) {
      SocketAddress peer;
      FileDescriptor socket(
          accept4(listener.watch->GetDescriptor(), peer.get(), &peer.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket) {
        if (errno != EAGAIN && errno != EINTR && errno != ECONNABORTED) PauseListener(listener, errno);
        return;
      }
      if (incoming_.size() >= options_.max_connection_count) {
        LogRejection(fmt::format("refused a connection from {}: the limit of {} connections is reached",
                                 FormatAddress(peer), options_.max_connection_count));
        continue;
      }
      ConnectionOwner& owner = *this;
      auto connection = std::make_shared<IncomingConnection>(reactor_, options_, owner, listener.handler,
                                                             FormatAddress(peer));
      incoming_.emplace(connection.get(), IncomingEntry{connection, socket.get()});
      connection->Start(std::move(socket));
    }
  }

  // Without a free descriptor the listening socket stays readable, and the loop would spin.
  void PauseListener(Listener& listener, int error_number) {
    LogRejection(MakeSystemError(error_number, "cannot accept a connection").value().message);
    listener.watch->SetInterest(Readiness::kReadable, false);
    listener.retry_timer = reactor_.ScheduleAfter(
        kAcceptRetryDelay, [&listener] { listener.watch->SetInterest(Readiness::kReadable, true); });
  }

  Result<void> AdmitPeer(const IncomingConnection& connection) override {
    const Peer& peer = connection.peer();
    if (peer.IsTrusted()) return {};
    IncomingEntry& entry = incoming_.at(&connection);
    uint64_t available_count = options_.max_connection_count - incoming_.size();
    // A new descriptor has the lowest free number, which accounts for the other transports of this process.
    if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0)
      available_count = std::min<uint64_t>(available_count, limit.rlim_cur - entry.descriptor - 1);
    uint64_t& user_count = user_connection_counts_[peer.uid];
    if (user_count > available_count * kMaxUserConnectionRatio) {
      auto error =
          MakeError(ErrorCode::kLimitExceeded, "uid {} has {} connections, and {} remain for other users",
                    peer.uid, user_count, available_count);
      LogRejection(error.value().message);
      return error;
    }
    ++user_count;
    entry.is_counted_for_user = true;
    return {};
  }

  void RemoveConnection(IncomingConnection& connection) override {
    buffered_bytes_ -= connection.buffered_bytes();
    const auto entry = incoming_.find(&connection);
    if (entry == incoming_.end()) return;
    if (entry->second.is_counted_for_user && --user_connection_counts_[connection.peer().uid] == 0)
      user_connection_counts_.erase(connection.peer().uid);
    incoming_.erase(entry);
  }

  void AdjustBufferedBytes(int64_t difference) override {
    buffered_bytes_ += difference;
    if (buffered_bytes_ <= options_.max_buffered_bytes) return;
    // Closes the peers that have stalled for longest, and enough of them to make this scan rare.
    std::vector<std::shared_ptr<IncomingConnection>> candidates;
    for (const auto& [key, entry] : incoming_) {
      if (entry.connection->buffered_bytes() != 0) candidates.push_back(entry.connection);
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

  void LogRejection(const std::string& message) override {
    if (reactor_.GetTime() < next_log_time_) return;
    next_log_time_ = reactor_.GetTime() + kMinLogInterval;
    spdlog::warn("{}", message);
  }

  Reactor& reactor_;
  const TransportOptions options_;
  AddressResolver resolver_{reactor_};
  std::list<Listener> listeners_;
  absl::flat_hash_map<const IncomingConnection*, IncomingEntry> incoming_;
  absl::flat_hash_map<uint32_t, uint64_t> user_connection_counts_;  // By uid, without the cluster key.
  std::list<std::shared_ptr<OutgoingConnection>> outgoing_;         // Retired connections too.
  std::array<absl::flat_hash_map<Address, OutgoingConnection*>, 2> routes_;  // For each lane.
  uint64_t buffered_bytes_ = 0;
  TimePoint next_log_time_;
};

}  // namespace

std::unique_ptr<Transport> CreateTcpTransport(Reactor& reactor, const TransportOptions& options) {
  return std::make_unique<TcpTransport>(reactor, options);
}

}  // namespace fairfs
