// The command lines of etcd and etcdctl for one member.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/cluster_config.h"
#include "security/etcd_certificates.h"

namespace fairfs {

struct ListedEtcdMember {
  uint64_t id = 0;
  std::string name;  // Empty until the member has started.
  std::string peer_url;
};

class EtcdPrograms {
 public:
  // With `key`, issues the member's certificate and stores it in the member's directory.
  static Result<EtcdPrograms> Create(const ClusterConfig& config, uint32_t index,
                                     const std::optional<ClusterKey>& key);

  // Returns the entry of member `index` of the cluster file, without an id.
  ListedEtcdMember DescribeMember(size_t index) const;

  // `endpoint` is the client address of another member.
  Result<std::vector<ListedEtcdMember>> ListMembers(const std::string& endpoint) const;
  Result<void> RemoveMember(const std::string& endpoint, uint64_t id) const;
  Result<void> AddOwnMember(const std::string& endpoint) const;

  // Returns the command that runs the member from its log and serves clients at `client_address`.
  std::vector<std::string> BuildCommand(const std::string& client_address, bool may_campaign = true) const;
  // Returns the command for an empty directory. `state` is "new" or "existing".
  std::vector<std::string> BuildInitialCommand(const std::string& state,
                                               const std::vector<ListedEtcdMember>& members) const;

 private:
  EtcdPrograms(const ClusterConfig& config, uint32_t index) : config_(config), index_(index) {}

  std::string FormatUrl(const std::string& address) const;
  Result<std::string> RunEtcdctl(const std::string& endpoint, std::vector<std::string> arguments) const;

  const ClusterConfig& config_;
  const uint32_t index_;
  EtcdTlsArguments tls_;
};

}  // namespace fairfs
