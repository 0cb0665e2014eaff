#include "client/shard_prober.h"

#include "protocol/cluster_messages.h"

namespace fairfs {
namespace {

constexpr Duration kProbeInterval = 500ms;
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kUnreachableTime = 1800ms;

}  // namespace

void ShardProber::ProbeShard(const Address& address) {
  ShardState& shard = shards_[address];
  if (shard.is_probing || executor_.GetTime() - shard.probe_time < kProbeInterval) return;
  shard.is_probing = true;
  shard.probe_time = executor_.GetTime();
  SendRequest(transport_, address, GetClusterMapRequest{UINT64_MAX}, kProbeTimeout,
              [&shard](const Result<ClusterMapUpdate>& reply) {
                shard.is_probing = false;
                shard.failure_time = shard.failure_time.value_or(shard.probe_time);
                if (reply) shard.failure_time.reset();
              });
}

bool ShardProber::HasFailedProbe(const Address& address) const {
  const auto shard = shards_.find(address);
  return shard != shards_.end() && shard->second.failure_time;
}

bool ShardProber::IsUnreachable(const Address& address) const {
  const auto shard = shards_.find(address);
  if (shard == shards_.end()) return false;
  const TimePoint now = executor_.GetTime();
  return now - shard->second.failure_time.value_or(now) >= kUnreachableTime;
}

}  // namespace fairfs
