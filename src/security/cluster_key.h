// The one secret of a cluster, and the keys that are derived from it.
#pragma once

#include <array>
#include <string>

#include "common/result.h"

namespace fairfs {

using SecretKey = std::array<uint8_t, 32>;
using PublicKey = std::array<uint8_t, 32>;  // Ed25519.
using Signature = std::array<uint8_t, 64>;
using MessageAuthenticationCode = std::array<uint8_t, 16>;

// The public key lies beside the key file. Every user may read it.
inline constexpr std::string_view kPublicKeySuffix = ".pub";
// The node key lies there too. It is derived from the cluster key, and lets root mount.
inline constexpr std::string_view kNodeKeySuffix = ".node";

// The values select the derived keys, so they must not change.
enum class KeyPurpose : uint8_t {
  kHandshake = 1,
  kServerIdentity = 2,
  kCapability = 3,
  kEtcdAuthority = 4,
  kNode = 5
};

class ClusterKey {
 public:
  static ClusterKey Generate();
  // Returns kPermissionDenied if this process may not read the file, and kNotPermitted if users other than
  // its owner and group may.
  static Result<ClusterKey> Load(const std::string& path);

  // Durably creates the key file with mode 0600, and the public key file. Never replaces a key file.
  Result<void> Save(const std::string& path) const;
  // Creates or replaces the node key file beside the key file `path`.
  Result<void> SaveNodeKey(const std::string& path) const;

  SecretKey DeriveKey(KeyPurpose purpose) const;
  const PublicKey& public_key() const { return public_key_; }
  // Proves to a holder of the public key that the signer has the cluster key.
  Signature SignAsServer(std::string_view message) const;

 private:
  explicit ClusterKey(const SecretKey& secret);

  SecretKey secret_;
  PublicKey public_key_{};
  std::array<uint8_t, 64> signing_key_{};
};

Result<PublicKey> LoadPublicKey(const std::string& key_path);
// Fails as ClusterKey::Load does.
Result<SecretKey> LoadNodeKey(const std::string& key_path);
bool VerifyServerSignature(const PublicKey& key, std::string_view message, const Signature& signature);

// Keyed BLAKE2b. Verification takes constant time.
MessageAuthenticationCode ComputeMac(const SecretKey& key, std::string_view message);
bool VerifyMac(const SecretKey& key, std::string_view message, const MessageAuthenticationCode& mac);

// Returns 32 bytes from the operating system's generator.
std::array<uint8_t, 32> GenerateRandomBytes();

}  // namespace fairfs
