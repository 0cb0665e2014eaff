// The first two messages of a handshake. The third is the client's proof, a MessageAuthenticationCode or
// the text of a MUNGE credential. The fourth is empty and accepts the client.
#pragma once

#include <variant>

#include "common/codec.h"
#include "security/cluster_key.h"

namespace fairfs {

using HandshakeNonce = std::array<uint8_t, 32>;

struct ClientHello {
  static constexpr size_t kRequiredFieldCount = 4;

  bool has_cluster_key = false;
  // Believed only with a key. Otherwise the MUNGE credential gives them.
  uint32_t uid = 0;
  uint32_t gid = 0;
  HandshakeNonce nonce{};
  std::string cluster_name;
  bool has_node_key = false;  // Ignored with the cluster key.
};

struct ServerChallenge {
  HandshakeNonce nonce{};
  std::variant<MessageAuthenticationCode, Signature>
      proof;  // A signature for a client without the cluster key.
};

enum class HandshakeRole : uint8_t { kClient, kServer };

// What each proof covers. The nonces prevent replay, the role reflection, and the address relaying.
struct HandshakeTranscript {
  PublicKey server_key{};
  std::string server_address;
  std::string hello;  // As sent, so the proofs also cover the fields that the server does not know.
  HandshakeNonce server_nonce{};

  std::string EncodeFor(HandshakeRole role) const {
    return "fairfs handshake" + Encode(role) + Encode(*this);
  }
};

}  // namespace fairfs
