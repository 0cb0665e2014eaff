// Finds the etcd members that accept no connection.
#pragma once

#include "common/cluster_config.h"
#include "common/file_descriptor.h"

namespace fairfs {

// Keeps an idle connection to each member, whose end shows a failure at once. A new connection for each
// probe would fill etcd's log, which records each one that ends before the TLS handshake.
class EtcdProbe {
 public:
  // Returns indexes in `members`, which must be the same in each call.
  std::vector<uint32_t> ListUnreachableMembers(const std::vector<EtcdMemberConfig>& members);

 private:
  std::vector<FileDescriptor> connections_;
};

}  // namespace fairfs
