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

// Whether some group has all its members on `servers`. No leader can move that group without them, so they
// cannot all have been drained, after which a leader would take them for stopped.
bool HoldWholeGroup(const ClusterMap& map, const std::set<ServerId>& servers) {
  const auto is_included = [&](const GroupMember& member) {
    return servers.contains(map.disks[member.disk.value].server);
  };
  return std::ranges::any_of(map.groups, [&](const GroupInfo& group) {
    return !group.members.empty() && std::ranges::all_of(group.members, is_included);
  });
}

}  // namespace

struct LeaderWitness::Round {
  uint64_t map_version = 0;
  // A server with an earlier map has missed a restore or an accepted loss, and the leader may not wait for
  // it.
  uint64_t min_map_version = 0;
  std::vector<DiskInfo> disks;
  std::vector<std::pair<ServerId, Relay>> relays;

  std::vector<Duration> silences;
  std::set<std::string> answering_domains;
  std::set<ServerId> answering_servers;
  std::set<ServerId> relayed_servers;  // They are silent, but count toward no quorum.
  bool is_map_stale = false;
};

std::optional<LeaderWitness::Outage> LeaderWitness::FindOutage(TimePoint reply_time,
                                                               uint64_t loss_map_version) {
  const TimePoint now = executor_.GetTime();
  if (now >= answer_time_ + kHeartbeatInterval) AskWitnesses(loss_map_version);
  if (now >= answer_time_ + kSilenceAnswerLifetime) return std::nullopt;
  const TimePoint start_time = std::max(answer_time_ - silence_, reply_time);
  if (answer_time_ - start_time < kMinSilence) return std::nullopt;
  return Outage{start_time, answer_time_ - start_time};
}

void LeaderWitness::AskWitnesses(uint64_t loss_map_version) {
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
  const size_t min_domain_count = domains.size() > 1 ? 2 : 1;
  const auto round = std::make_shared<Round>();
  round->map_version = map_cache_.map().version;
  round->min_map_version = std::max(map_cache_.map().GetIdentity().restore_stamp, loss_map_version);
  for (auto& [server, disk] : witnesses) round->disks.push_back(std::move(disk));
  round->relays.assign(relays_.begin(), relays_.end());
  const size_t question_count = round->disks.size() + round->relays.size();
  RunConcurrentLoop(
      question_count, question_count,
      [this, round](size_t index, Callback<void> done) {
        if (index < round->disks.size()) return AskDirectly(round, round->disks[index], std::move(done));
        const auto& [server, relay] = round->relays[index - round->disks.size()];
        AskThroughRelay(round, server, relay, std::move(done));
      },
      [this, round, quorum_size, min_domain_count, send_time = executor_.GetTime()](const Result<void>&) {
        is_asking_ = false;
        answer_time_ = send_time;
        is_outage_suspected_ =
            !round->silences.empty() && std::ranges::min(round->silences) >= kMinSilence - kHeartbeatInterval;
        const bool has_quorum = round->answering_servers.size() >= quorum_size &&
                                round->answering_domains.size() >= min_domain_count;
        // A majority of a stale map can be a minority of the cluster.
        silence_ = has_quorum && !round->is_map_stale ? std::ranges::min(round->silences) : 0s;
        relays_.clear();
        if (silence_ < kMaxDrainableSilence / 2 || HoldWholeGroup(map_cache_.map(), round->answering_servers))
          return;
        ChooseRelays(*round);
        round->answering_servers.merge(round->relayed_servers);
        if (silence_ + kSilenceAnswerLifetime > kMaxDrainableSilence &&
            !HoldWholeGroup(map_cache_.map(), round->answering_servers))
          silence_ = 0s;
      });
}

void LeaderWitness::AskDirectly(const std::shared_ptr<Round>& round, const DiskInfo& disk,
                                Callback<void> done) {
  SendRequest(transport_, disk.address, GetLeaderSilenceRequest(), kQuestionTimeout,
              [this, round, disk, done = std::move(done)](Result<LeaderSilence> reply) mutable {
                if (!reply) return done({});
                round->silences.push_back(reply->duration);
                if (reply->map_version >= round->min_map_version) {
                  round->answering_domains.insert(disk.failure_domain);
                  round->answering_servers.insert(disk.server);
                }
                if (reply->map_version > round->map_version) round->is_map_stale = true;
                if (reply->map_version > map_cache_.map().version) map_cache_.PollShard(disk.address);
                done({});
              });
}

void LeaderWitness::AskThroughRelay(const std::shared_ptr<Round>& round, ServerId server, const Relay& relay,
                                    Callback<void> done) {
  SendRequest(transport_, relay.address, RelayLeaderSilenceRequest{relay.disk}, kQuestionTimeout,
              [round, server, done = std::move(done)](Result<LeaderSilence> reply) mutable {
                if (reply && reply->duration >= kMinSilence && reply->map_version >= round->min_map_version &&
                    reply->map_version <= round->map_version) {
                  round->relayed_servers.insert(server);
                }
                done({});
              });
}

void LeaderWitness::ChooseRelays(const Round& round) {
  const ClusterMap& map = map_cache_.map();
  const auto has_answered = [&](const GroupMember& member) {
    return round.answering_servers.contains(map.disks[member.disk.value].server);
  };
  for (const GroupInfo& group : map.groups) {
    const auto partner = std::ranges::find_if(group.members, has_answered);
    if (partner == group.members.end()) continue;
    for (const GroupMember& member : group.members) {
      if (has_answered(member)) continue;
      relays_.try_emplace(map.disks[member.disk.value].server,
                          Relay{member.disk, map.disks[partner->disk.value].address});
    }
  }
}

}  // namespace fairfs
