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

// Issues a certificate for the member on `host`, stores it in `directory`, and returns the arguments that
// make etcd require a certificate of the cluster from its clients and peers.
Result<std::vector<std::string>> PrepareEtcdTls(const ClusterKey& key, const std::string& host,
                                                const std::string& directory);

}  // namespace fairfs
