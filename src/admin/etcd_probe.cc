#include "admin/etcd_probe.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include "rpc/socket.h"

namespace fairfs {
namespace {

constexpr int kConnectTimeoutMs = 500;
constexpr int kKeepAliveIntervalS = 1;
constexpr int kKeepAliveProbeCount = 3;

bool WaitForEvent(const FileDescriptor& connection, int16_t events, int timeout_ms) {
  pollfd entry{.fd = connection.get(), .events = events};
  return poll(&entry, 1, timeout_ms) > 0;
}

// Returns an invalid descriptor on failure.
FileDescriptor ConnectToMember(const Address& address) {
  for (const SocketAddress& candidate :
       ResolveAddress(address, NameLookup::kBlocking).value_or(std::vector<SocketAddress>())) {
    Result<FileDescriptor> connection = StartConnecting(candidate);
    if (!connection || !WaitForEvent(*connection, POLLOUT, kConnectTimeoutMs) ||
        GetSocketError(connection->get()) != 0) {
      continue;
    }
    // Keep-alive probes end the connection if the member's machine fails.
    const auto set_option = [&](int level, int name, int value) {
      setsockopt(connection->get(), level, name, &value, sizeof(value));
    };
    set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
    set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIntervalS);
    set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveIntervalS);
    set_option(IPPROTO_TCP, TCP_KEEPCNT, kKeepAliveProbeCount);
    return std::move(*connection);
  }
  return {};
}

}  // namespace

std::vector<uint32_t> EtcdProbe::ListUnreachableMembers(const std::vector<EtcdMemberConfig>& members) {
  connections_.resize(members.size());
  std::vector<uint32_t> unreachable_members;
  for (uint32_t index = 0; index < members.size(); ++index) {
    FileDescriptor& connection = connections_[index];
    if (!connection || WaitForEvent(connection, POLLRDHUP, 0))
      connection = ConnectToMember(members[index].client_address);
    if (!connection) unreachable_members.push_back(index);
  }
  return unreachable_members;
}

}  // namespace fairfs
