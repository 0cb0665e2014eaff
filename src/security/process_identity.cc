#include "security/process_identity.h"

#include "security/handshake.h"
#include "security/munge.h"

namespace fairfs {
namespace {

bool IsKeyUnavailable(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kPermissionDenied;
}

}  // namespace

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
  if (!key && !IsKeyUnavailable(key.error())) return ForwardError(key);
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
  const Result<SecretKey> node_key = LoadNodeKey(config.key_file);
  if (node_key) return TransportOptions{CreateNodeAuthenticator(*node_key, *server_key, options)};
  if (!IsKeyUnavailable(node_key.error())) return ForwardError(node_key);
  // Later failures of munged are retried, so a host without one must be told now.
  if (const auto credential = EncodeMungeCredential(config.munge_socket, ""); !credential) {
    return MakeError(ErrorCode::kPermissionDenied, "cannot authenticate: {}; {}", key.error().message,
                     credential.error().message);
  }
  return TransportOptions{CreateUserAuthenticator(*server_key, options)};
}

}  // namespace fairfs
