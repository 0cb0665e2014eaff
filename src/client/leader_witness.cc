#include "client/leader_witness.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "common/concurrent_loop.h"
#include "protocol/cluster_messages.h"

namespace fairfs {
namespace {

// More than half of all servers must be silent. All are asked only once a random sample of this size is.
constexpr size_t kWitnessCount = 7;
// The silent servers must be in two failure domains, if there are two. So the sample is extended until this
// many witnesses are outside the domain of the first.
constexpr size_t kMinOtherDomainCount = 2;
constexpr Duration kMinSilence = 4 * kHeartbeatInterval;
constexpr Duration kQuestionTimeout = 400ms;
constexpr Duration kAnswerLifetime = 1s;

// Whether some group has all its members on `servers`. No leader can move that group without them, so they
// cannot all have been drained, after which a leader would take them for stopped.
bool HoldWholeGroup(const ClusterMap& map, const std::set<ServerId>& servers) {
  const auto is_included = [&](const GroupMember& member) {
    return servers.contains(map.disks[member.disk.value].server);
  };
  return std::ranges::any_of(
      map.groups, [&](const GroupInfo& group) { return std::ranges::all_of(group.members, is_included); });
}

}  // namespace

std::optional<LeaderWitness::Outage> LeaderWitness::FindOutage(TimePoint reply_time) {
  const TimePoint now = executor_.GetTime();
  if (now >= answer_time_ + kHeartbeatInterval) AskWitnesses();
  if (now >= answer_time_ + kAnswerLifetime) return std::nullopt;
  const TimePoint start_time = std::max(answer_time_ - silence_, reply_time);
  if (answer_time_ - start_time < kMinSilence) return std::nullopt;
  return Outage{start_time, answer_time_ - start_time};
}

void LeaderWitness::AskWitnesses() {
  const std::vector<DiskInfo>& disks = map_cache_.map().disks;
  if (disks.empty() || std::exchange(is_asking_, true)) return;
  std::map<ServerId, DiskInfo> witnesses;
  std::set<std::string_view> domains;
  std::string_view first_domain;
  size_t other_domain_count = 0;
  std::set<ServerId> servers;
  const size_t first_index = executor_.GenerateRandom() % disks.size();
  for (size_t step = 0; step < disks.size(); ++step) {
    const DiskInfo& disk = disks[(first_index + step) % disks.size()];
    if (disk.mode == DiskMode::kRemoved) continue;
    servers.insert(disk.server);
    domains.insert(disk.failure_domain);
    if (witnesses.empty()) first_domain = disk.failure_domain;
    const bool is_other_domain = disk.failure_domain != first_domain;
    const bool is_needed = is_outage_suspected_ || witnesses.size() < kWitnessCount ||
                           (is_other_domain && other_domain_count < kMinOtherDomainCount);
    // A server that is down in the cached map may have returned.
    if (is_needed && witnesses.emplace(disk.server, disk).second && is_other_domain) ++other_domain_count;
  }
  const size_t quorum_size = servers.size() / 2 + 1;
  const auto silences = std::make_shared<std::vector<Duration>>();
  const size_t min_domain_count = domains.size() > 1 ? 2 : 1;
  const auto answering_domains = std::make_shared<std::set<std::string>>();
  const auto answering_servers = std::make_shared<std::set<ServerId>>();
  const auto witness_disks = std::make_shared<std::vector<DiskInfo>>();
  for (auto& [server, disk] : witnesses) witness_disks->push_back(std::move(disk));
  const uint64_t map_version = map_cache_.map().version;
  const auto is_map_stale = std::make_shared<bool>(false);
  RunConcurrentLoop(
      witnesses.size(), witnesses.size(),
      [this, witness_disks, silences, answering_domains, answering_servers, map_version, is_map_stale](
          size_t index, Callback<void> done) {
        const DiskInfo& disk = (*witness_disks)[index];
        SendRequest(transport_, disk.address, GetLeaderSilenceRequest(), kQuestionTimeout,
                    [this, silences, answering_domains, answering_servers, map_version, is_map_stale,
                     address = disk.address, server = disk.server, domain = disk.failure_domain,
                     done = std::move(done)](Result<LeaderSilence> reply) mutable {
                      if (reply) {
                        silences->push_back(reply->duration);
                        answering_domains->insert(domain);
                        answering_servers->insert(server);
                        if (reply->map_version > map_version) *is_map_stale = true;
                        if (reply->map_version > map_cache_.map().version) map_cache_.PollShard(address);
                      }
                      done({});
                    });
      },
      [this, silences, answering_domains, answering_servers, quorum_size, min_domain_count, is_map_stale,
       send_time = executor_.GetTime()](const Result<void>&) {
        is_asking_ = false;
        answer_time_ = send_time;
        is_outage_suspected_ =
            !silences->empty() && std::ranges::min(*silences) >= kMinSilence - kHeartbeatInterval;
        const bool has_quorum =
            silences->size() >= quorum_size && answering_domains->size() >= min_domain_count;
        // A majority of a stale map can be a minority of the cluster.
        silence_ = has_quorum && !*is_map_stale ? std::ranges::min(*silences) : 0s;
        if (silence_ + kAnswerLifetime > kMaxDrainableSilence &&
            !HoldWholeGroup(map_cache_.map(), *answering_servers))
          silence_ = 0s;
      });
}

}  // namespace fairfs
