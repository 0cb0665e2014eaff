#include "rpc/socket.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include <array>
#include <cstring>
#include <memory>

namespace fairfs {
namespace {

constexpr int kListenBacklog = 65535;  // The kernel caps it at net.core.somaxconn.

// Accepted sockets inherit these options from the listening socket.
FileDescriptor CreateSocket(int family) {
  FileDescriptor descriptor(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor) return descriptor;
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(descriptor.get(), level, name, &value, sizeof(value));
  };
  // Also on outgoing sockets: one that happens to take the port of a stopped server must not block its
  // restart.
  set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  // An idle connection to a machine that has lost power closes after 90 s.
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 60);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 3);
  return descriptor;
}

}  // namespace

Result<std::vector<SocketAddress>> ResolveAddress(const Address& address, NameLookup lookup) {
  const size_t colon = address.rfind(':');
  uint32_t port = 0;
  if (colon == 0 || colon == Address::npos || !absl::SimpleAtoi(address.substr(colon + 1), &port) ||
      port > UINT16_MAX) {
    return MakeError(ErrorCode::kInvalidArgument, "address \"{}\" is not host:port with a port up to 65535",
                     address);
  }
  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);

  const addrinfo hints{.ai_flags = AI_NUMERICSERV | (lookup == NameLookup::kNumericOnly ? AI_NUMERICHOST : 0),
                       .ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  errno = 0;
  if (const int error = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &first); error != 0) {
    if (const int error_number = errno; error_number == EMFILE || error_number == ENFILE)
      return MakeSystemError(error_number, fmt::format("cannot resolve host \"{}\"", host));
    return MakeError(ErrorCode::kNotFound, "cannot resolve host \"{}\": {}", host, gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(first, freeaddrinfo);
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& resolved = addresses.emplace_back(SocketAddress{.size = entry->ai_addrlen});
    std::memcpy(&resolved.storage, entry->ai_addr, entry->ai_addrlen);
  }
  return addresses;
}

Address FormatAddress(SocketAddress address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(address.get(), address.size, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  const std::string_view numeric_host = host.data();
  if (numeric_host.find('.') == std::string_view::npos)
    return fmt::format("[{}]:{}", numeric_host, port.data());
  return fmt::format("{}:{}", numeric_host.substr(numeric_host.rfind(':') + 1), port.data());
}

Result<ListeningSocket> OpenListeningSocket(const Address& address) {
  Result<std::vector<SocketAddress>> candidates = ResolveAddress(address, NameLookup::kBlocking);
  if (!candidates) return ForwardError(candidates);
  int error_number = 0;
  for (SocketAddress& candidate : *candidates) {
    FileDescriptor descriptor = CreateSocket(candidate.storage.ss_family);
    if (descriptor && bind(descriptor.get(), candidate.get(), candidate.size) == 0 &&
        listen(descriptor.get(), kListenBacklog) == 0 &&
        getsockname(descriptor.get(), candidate.get(), &candidate.size) == 0) {
      const Address bound = FormatAddress(candidate);
      return ListeningSocket{std::move(descriptor),
                             address.substr(0, address.rfind(':')) + bound.substr(bound.rfind(':'))};
    }
    error_number = errno;
    if (error_number == EADDRINUSE) break;
  }
  return MakeSystemError(error_number, "cannot listen on " + address);
}

Result<ListeningSocket> ShareListeningSocket(int descriptor, const Address& address) {
  FileDescriptor duplicate(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  if (!duplicate) return MakeSystemError(errno, "cannot listen on " + address);
  return ListeningSocket{std::move(duplicate), address};
}

Result<FileDescriptor> StartConnecting(SocketAddress address) {
  FileDescriptor descriptor = CreateSocket(address.storage.ss_family);
  // Name resolution and MUNGE each need a descriptor briefly, so a connection never takes the last one.
  if (!descriptor || !FileDescriptor(fcntl(descriptor.get(), F_DUPFD_CLOEXEC, 0)) ||
      (connect(descriptor.get(), address.get(), address.size) != 0 && errno != EINPROGRESS)) {
    return MakeSystemError(errno, "connect");
  }
  return descriptor;
}

void RaiseDescriptorLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

Address GetSocketAddress(int descriptor, SocketEnd end) {
  SocketAddress address;
  const auto get_name = end == SocketEnd::kLocal ? getsockname : getpeername;
  if (get_name(descriptor, address.get(), &address.size) != 0) return "unknown";
  // The scope is an interface index, which differs between the two machines.
  if (address.storage.ss_family == AF_INET6)
    reinterpret_cast<sockaddr_in6&>(address.storage).sin6_scope_id = 0;
  return FormatAddress(address);
}

int GetSocketError(int descriptor) {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  return getsockopt(descriptor, SOL_SOCKET, SO_ERROR, &error_number, &size) == 0 ? error_number : errno;
}

}  // namespace fairfs
