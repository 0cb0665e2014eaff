// The ConsensusLog in etcd.
#pragma once

#include <memory>
#include <optional>

#include "metadata/consensus_log.h"
#include "rpc/event_loop.h"
#include "security/cluster_key.h"

namespace fairfs {

class LogWitness;

// `endpoints` are the members' client addresses. The log uses the keys below "/fairfs/<cluster_name>/", and
// compacts etcd's history when it is trimmed. The result must be destroyed after `loop` stops running and
// before `loop` is destroyed. With `key`, it uses mutual TLS. `witness` records each head before a callback
// reports it.
std::unique_ptr<ConsensusLog> CreateEtcdLog(EventLoop& loop, const std::vector<Address>& endpoints,
                                            std::string_view cluster_name,
                                            const std::optional<ClusterKey>& key = {},
                                            LogWitness* witness = nullptr);

enum class EtcdRead : uint8_t {
  kLinearizable,  // Succeeds only if the member is part of a quorum and has caught up.
  kLocal,         // Returns what the member has applied.
};

// Blocks for at most 2 s to read the head from the member at `endpoint`, and the `revision` of its database.
Result<LogHead> ReadEtcdHead(const Address& endpoint, std::string_view cluster_name,
                             const std::optional<ClusterKey>& key, EtcdRead read,
                             int64_t* revision = nullptr);

}  // namespace fairfs
