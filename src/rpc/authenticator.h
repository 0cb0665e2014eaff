// The hook through which the TCP transport authenticates connections.
#pragma once

#include <memory>

#include "rpc/transport.h"

namespace fairfs {

// One side of one connection's handshake. The sides alternate; the client sends the first message and the
// server the last.
class Handshake {
 public:
  virtual ~Handshake() = default;

  // Consumes the other side's message (empty for the client's first step), and returns the next one.
  // kPermissionDenied is a final refusal; any other error is retryable.
  virtual Result<std::string> Advance(std::string_view input) = 0;
  // Whether the next Advance may block, in which case it runs on a background thread.
  virtual bool MayBlock() const = 0;
  virtual bool IsComplete() const = 0;
  // The authenticated client, on the server's side of a complete handshake.
  virtual Peer GetPeer() const { return {}; }
};

// Thread-safe. `server_address` is the numeric address of the server's end of the socket. A handshake must
// fail unless both sides give the same one, so that it cannot be relayed to another server.
class Authenticator {
 public:
  virtual ~Authenticator() = default;

  virtual std::unique_ptr<Handshake> StartClientHandshake(const Address& server_address) const = 0;
  virtual std::unique_ptr<Handshake> StartServerHandshake(const Address& server_address) const = 0;
  // Whether a handshake fills in Peer::groups for a user without the cluster key.
  virtual bool HasGroupLookup() const { return false; }
  // Repeats that lookup. May block.
  virtual Result<std::vector<uint32_t>> LookUpPeerGroups(uint32_t /*uid*/) const { return {}; }
};

}  // namespace fairfs
