// The ConsensusLog in etcd.
#pragma once

#include <memory>
#include <optional>

#include "metadata/consensus_log.h"
#include "rpc/event_loop.h"
#include "security/cluster_key.h"

namespace fairfs {

// `endpoints` are the members' client addresses. The log uses the keys below "/fairfs/<cluster_name>/", and
// compacts etcd's history when it is trimmed. The result must be destroyed after `loop` stops running and
// before `loop` is destroyed. With `key`, it uses mutual TLS.
std::unique_ptr<ConsensusLog> CreateEtcdLog(EventLoop& loop, const std::vector<Address>& endpoints,
                                            std::string_view cluster_name,
                                            const std::optional<ClusterKey>& key = {});

}  // namespace fairfs
