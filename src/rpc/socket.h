// Creation of non-blocking TCP sockets.
#pragma once

#include <sys/socket.h>

#include <vector>

#include "common/file_descriptor.h"
#include "rpc/transport.h"

namespace fairfs {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(sockaddr_storage);

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
};

enum class NameLookup : uint8_t {
  kNumericOnly,  // Never blocks; a host name gives kNotFound.
  kBlocking,
};

// `address` is "host:port" or "[IPv6 address]:port". The result is not empty.
Result<std::vector<SocketAddress>> ResolveAddress(const Address& address, NameLookup lookup);
Address FormatAddress(SocketAddress address);

struct ListeningSocket {
  FileDescriptor descriptor;
  Address address;  // With the chosen port.
};

Result<ListeningSocket> OpenListeningSocket(const Address& address);
// Returns another descriptor of the socket `descriptor`, which listens on `address`.
Result<ListeningSocket> ShareListeningSocket(int descriptor, const Address& address);
// The socket becomes writable when the attempt ends; GetSocketError then gives its result.
Result<FileDescriptor> StartConnecting(SocketAddress address);
int GetSocketError(int descriptor);

enum class SocketEnd : uint8_t { kLocal, kRemote };

// Returns the numeric address of one end of a connected socket. IPv4-mapped addresses are given as IPv4.
Address GetSocketAddress(int descriptor, SocketEnd end);

// Raises the process's limit on open descriptors, usually 1,024, to its hard limit.
void RaiseDescriptorLimit();

}  // namespace fairfs
