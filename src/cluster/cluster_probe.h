// Blocking queries about the state of a cluster.
#pragma once

#include <memory>
#include <span>

#include "common/cluster_config.h"
#include "protocol/admin_messages.h"
#include "protocol/leader_client.h"
#include "rpc/event_loop.h"

namespace fairfs {

class ClusterProbe {
 public:
  // `config` must outlive the probe.
  explicit ClusterProbe(const ClusterConfig& config);

  // Makes one attempt at each metadata server.
  Result<ClusterStatus> GetStatus();

  // Succeeds if every disk of `servers` has reported since `start_time`, and is up or has failed for good.
  Result<void> CheckDisksUp(std::span<const ServerId> servers, TimePoint start_time);
  // Succeeds if the leader has had a reply from each of these metadata servers.
  Result<void> CheckMetadataServersUp(std::span<const uint32_t> indexes);

 private:
  const ClusterConfig& config_;
  std::unique_ptr<EventLoop> loop_;
  Result<TransportOptions> transport_options_;
  std::unique_ptr<Transport> transport_;
  LeaderClient leader_;
};

}  // namespace fairfs
