// Certificates for mutual TLS with etcd and between its members.
//
// The certificate authority is derived from the cluster key, so each holder of the key issues its own
// certificate when it starts, and there is nothing else to distribute or renew.
#pragma once

#include <string>
#include <vector>

#include "security/cluster_key.h"

namespace fairfs {

// PEM text.
struct TlsCredentials {
  std::string authority_certificate;
  std::string certificate;
  std::string private_key;
};

// Returns a new certificate for client and server use that is valid for the names or addresses in `hosts`.
Result<TlsCredentials> IssueEtcdCertificate(const ClusterKey& key, const std::vector<std::string>& hosts);

// Command-line arguments.
struct EtcdTlsArguments {
  std::vector<std::string> etcd;  // Require a certificate of the cluster from clients and peers.
  std::vector<std::string> etcdctl;
};

// Issues a certificate for the member on `hosts`, and stores it in `directory`.
Result<EtcdTlsArguments> PrepareEtcdTls(const ClusterKey& key, const std::vector<std::string>& hosts,
                                        const std::string& directory);

}  // namespace fairfs
