#include "client/leader_witness.h"

#include <map>

#include "common/concurrent_loop.h"
#include "protocol/cluster_messages.h"

namespace fairfs {
namespace {

// One server alone may have been paused or cut off too.
constexpr size_t kWitnessCount = 3;
constexpr Duration kMinSilence = 4 * kHeartbeatInterval;
constexpr Duration kQuestionTimeout = 400ms;
constexpr Duration kAnswerLifetime = 1s;

}  // namespace

std::optional<LeaderWitness::Outage> LeaderWitness::FindOutage() {
  const TimePoint now = executor_.GetTime();
  if (now >= answer_time_ + kHeartbeatInterval) AskWitnesses();
  return now < answer_time_ + kAnswerLifetime ? outage_ : std::nullopt;
}

void LeaderWitness::AskWitnesses() {
  const std::vector<DiskInfo>& disks = map_cache_.map().disks;
  if (disks.empty() || std::exchange(is_asking_, true)) return;
  std::map<ServerId, Address> witnesses;
  const size_t first_index = executor_.GenerateRandom() % disks.size();
  for (size_t step = 0; step < disks.size() && witnesses.size() < kWitnessCount; ++step) {
    const DiskInfo& disk = disks[(first_index + step) % disks.size()];
    if (disk.is_up) witnesses.emplace(disk.server, disk.address);
  }
  const auto min_silence = std::make_shared<std::optional<Duration>>();
  RunConcurrentLoop(
      witnesses.size(), witnesses.size(),
      [this, witnesses, min_silence](size_t index, Callback<void> done) {
        SendRequest(transport_, std::next(witnesses.begin(), static_cast<ptrdiff_t>(index))->second,
                    GetLeaderSilenceRequest(), kQuestionTimeout,
                    [min_silence, done = std::move(done)](Result<LeaderSilence> reply) mutable {
                      if (reply)
                        *min_silence = std::min(min_silence->value_or(Duration::max()), reply->duration);
                      done({});
                    });
      },
      [this, min_silence, send_time = executor_.GetTime()](const Result<void>&) {
        is_asking_ = false;
        answer_time_ = send_time;
        const Duration silence = min_silence->value_or(0s);
        outage_.reset();
        if (silence >= kMinSilence) outage_ = {send_time - silence, silence};
      });
}

}  // namespace fairfs
