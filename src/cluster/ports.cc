#include "cluster/ports.h"

#include <absl/random/random.h>
#include <netdb.h>
#include <sys/socket.h>

#include <array>
#include <memory>

#include "common/file_descriptor.h"
#include "common/parse.h"

namespace fairfs {
namespace {

constexpr uint32_t kFirstPort = 12'000;
constexpr uint32_t kFirstEphemeralPort = 32'768;

using AddressList = std::unique_ptr<addrinfo, void (*)(addrinfo*)>;

AddressList ResolveHost(const std::string& host, uint32_t port) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  const int error = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &first);
  return {error == 0 ? first : nullptr, freeaddrinfo};
}

// Returns whether `operation`, which is bind or connect, succeeds on a new socket.
bool TrySocketOperation(const std::string& host, uint32_t port,
                        int (*operation)(int, const sockaddr*, socklen_t)) {
  const AddressList entries = ResolveHost(host, port);
  for (const addrinfo* entry = entries.get(); entry != nullptr; entry = entry->ai_next) {
    const FileDescriptor probe(socket(entry->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const timeval timeout{.tv_usec = 500'000};
    setsockopt(probe.get(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof(timeout));
    if (operation(probe.get(), entry->ai_addr, entry->ai_addrlen) == 0) return true;
  }
  return false;
}

}  // namespace

bool IsListening(const std::string& address) {
  const Result<HostPort> parsed = ParseAddress(address);
  return parsed && TrySocketOperation(parsed->host, parsed->port, connect);
}

std::string ResolveListenAddress(const std::string& address) {
  const Result<HostPort> parsed = ParseAddress(address);
  if (!parsed) return address;
  const AddressList entries = ResolveHost(parsed->host, parsed->port);
  std::array<char, NI_MAXHOST> host{};
  if (!entries || getnameinfo(entries->ai_addr, entries->ai_addrlen, host.data(), host.size(), nullptr, 0,
                              NI_NUMERICHOST) != 0) {
    return address;
  }
  return FormatAddress(host.data(), parsed->port);
}

Result<std::string> FindFreeAddress(const std::string& address) {
  const Result<HostPort> parsed = ParseAddress(address);
  if (!parsed) return ForwardError(parsed);
  absl::BitGen random;
  for (int attempt = 0; attempt < 100; ++attempt) {
    const uint16_t port = absl::Uniform<uint32_t>(random, kFirstPort, kFirstEphemeralPort);
    if (TrySocketOperation(parsed->host, port, bind)) return FormatAddress(parsed->host, port);
  }
  return MakeError(ErrorCode::kInvalidArgument, "cannot bind a port on {}", parsed->host);
}

LoopbackPortAllocator::LoopbackPortAllocator() : next_port_(kFirstPort) {
  absl::BitGen random;
  host_ = fmt::format("127.{}.{}.{}", absl::Uniform(random, 1, 255), absl::Uniform(random, 0, 256),
                      absl::Uniform(random, 1, 255));
}

Result<uint16_t> LoopbackPortAllocator::AllocatePorts(uint32_t count) {
  for (uint32_t free_count = 0; next_port_ < kFirstEphemeralPort;) {
    free_count = TrySocketOperation(host_, next_port_++, bind) ? free_count + 1 : 0;
    if (free_count == count) return next_port_ - count;
  }
  return MakeError(ErrorCode::kLimitExceeded, "{} has no {} free ports from {} to {}", host_, count,
                   kFirstPort, kFirstEphemeralPort - 1);
}

}  // namespace fairfs
