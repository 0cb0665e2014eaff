#include "security/process_identity.h"

#include "security/handshake.h"
#include "security/munge.h"

namespace fairfs {

Result<ServerIdentity> LoadServerIdentity(const SecurityConfig& config, ServerKind kind) {
  if (!config.is_enabled()) return ServerIdentity{};
  const Result<ClusterKey> key = ClusterKey::Load(config.key_file);
  if (!key && key.error().code == ErrorCode::kNotFound) {
    return MakeError(ErrorCode::kNotFound,
                     "{}; copy the cluster's key there, or for a new cluster run "
                     "`fairfs key generate`",
                     key.error().message);
  }
  if (!key) return ForwardError(key);
  const AuthenticationOptions options{config.munge_socket, /*looks_up_groups=*/kind == ServerKind::kMetadata,
                                      config.cluster_name};
  const TransportOptions transport_options{.authenticator = CreateKeyAuthenticator(*key, options)};
  return ServerIdentity{*key, transport_options, CapabilityKey(*key)};
}

Result<TransportOptions> LoadClientTransportOptions(const SecurityConfig& config) {
  if (!config.is_enabled()) return TransportOptions{};
  const Result<ClusterKey> key = ClusterKey::Load(config.key_file);
  if (!key && key.error().code != ErrorCode::kNotFound && key.error().code != ErrorCode::kPermissionDenied) {
    return ForwardError(key);
  }
  const Result<PublicKey> server_key = LoadPublicKey(config.key_file);
  const AuthenticationOptions options{.munge_socket = config.munge_socket,
                                      .cluster_name = config.cluster_name};
  if (key) {
    if (!server_key || *server_key == key->public_key())
      return TransportOptions{CreateKeyAuthenticator(*key, options)};
    return MakeError(ErrorCode::kPermissionDenied, "key file {0} does not match {0}{1}", config.key_file,
                     kPublicKeySuffix);
  }
  if (!server_key) return ForwardError(server_key);
  // Later failures of munged are retried, so a host without one must be told now.
  if (const auto credential = EncodeMungeCredential(config.munge_socket, ""); !credential) {
    return MakeError(ErrorCode::kPermissionDenied, "cannot authenticate: {}; {}", key.error().message,
                     credential.error().message);
  }
  return TransportOptions{CreateUserAuthenticator(*server_key, options)};
}

}  // namespace fairfs
