#include "client/leader_witness.h"

#include <map>
#include <set>

#include "common/concurrent_loop.h"
#include "protocol/cluster_messages.h"

namespace fairfs {
namespace {

// More than half of the servers must be silent, or this many of a random sample if that is fewer.
constexpr size_t kMaxQuorumSize = 5;
constexpr size_t kWitnessCount = 7;
constexpr Duration kMinSilence = 4 * kHeartbeatInterval;
constexpr Duration kQuestionTimeout = 400ms;
constexpr Duration kAnswerLifetime = 1s;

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
  std::map<ServerId, Address> witnesses;
  std::set<ServerId> servers;
  const size_t first_index = executor_.GenerateRandom() % disks.size();
  for (size_t step = 0; step < disks.size(); ++step) {
    const DiskInfo& disk = disks[(first_index + step) % disks.size()];
    if (disk.mode == DiskMode::kRemoved) continue;
    servers.insert(disk.server);
    if (disk.is_up && witnesses.size() < kWitnessCount) witnesses.emplace(disk.server, disk.address);
    if (witnesses.size() == kWitnessCount && servers.size() / 2 >= kMaxQuorumSize) break;
  }
  const size_t quorum_size = std::min(servers.size() / 2 + 1, kMaxQuorumSize);
  const auto silences = std::make_shared<std::vector<Duration>>();
  RunConcurrentLoop(
      witnesses.size(), witnesses.size(),
      [this, witnesses, silences](size_t index, Callback<void> done) {
        SendRequest(transport_, std::next(witnesses.begin(), static_cast<ptrdiff_t>(index))->second,
                    GetLeaderSilenceRequest(), kQuestionTimeout,
                    [silences, done = std::move(done)](Result<LeaderSilence> reply) mutable {
                      if (reply) silences->push_back(reply->duration);
                      done({});
                    });
      },
      [this, silences, quorum_size, send_time = executor_.GetTime()](const Result<void>&) {
        is_asking_ = false;
        answer_time_ = send_time;
        silence_ = silences->size() < quorum_size ? 0s : std::ranges::min(*silences);
      });
}

}  // namespace fairfs
