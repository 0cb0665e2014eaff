// Mutual authentication of connections, by the cluster key or by MUNGE. See docs/security.md.
#pragma once

#include "rpc/authenticator.h"
#include "security/cluster_key.h"

namespace fairfs {

struct AuthenticationOptions {
  std::string munge_socket;  // Empty: MUNGE's default.
  // Fills Peer::groups of MUNGE clients from the user database. Only metadata servers need them.
  bool looks_up_groups = false;
  std::string cluster_name;  // A server refuses a client that has another.
};

// For daemons and administrators. As a server, it also admits MUNGE clients.
std::shared_ptr<const Authenticator> CreateKeyAuthenticator(const ClusterKey& key,
                                                            const AuthenticationOptions& options = {});

// For root on compute nodes. It accepts only a server's signature, so one node cannot pose as a server to
// another.
std::shared_ptr<const Authenticator> CreateNodeAuthenticator(const SecretKey& node_key,
                                                             const PublicKey& server_key,
                                                             const AuthenticationOptions& options = {});

// For ordinary users. Cannot serve.
std::shared_ptr<const Authenticator> CreateUserAuthenticator(const PublicKey& server_key,
                                                             const AuthenticationOptions& options = {});

// Returns why MUNGE or the user database has failed on the latest user that connected to this process, or an
// empty string. Thread-safe.
std::string GetUserVerificationFailure();

}  // namespace fairfs
