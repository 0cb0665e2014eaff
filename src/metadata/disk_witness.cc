#include "metadata/disk_witness.h"

#include <algorithm>

#include "common/concurrent_loop.h"
#include "metadata/peer_messages.h"
#include "protocol/cluster_messages.h"

namespace fairfs {
namespace {

// Two may be on the hosts of the metadata servers that are up.
constexpr size_t kWitnessCount = 3;
constexpr Duration kFlushTimeout = 500ms;
constexpr Duration kRetryDelay = 10s;

}  // namespace

void DiskWitness::DelayReply(Callback<Message>& done) {
  if (poller_.AreAllWitnessing() && poller_.servers().size() == 1) return;
  done = [this, done = std::move(done)](Result<Message> reply) mutable {
    if (!reply) return done(std::move(reply));
    next_waiters_.emplace_back(
        [reply = std::move(reply), done = std::move(done)](Result<void> ended) mutable {
          ended ? done(std::move(reply)) : done(ForwardError(ended));
        });
    StartRound();
  };
}

void DiskWitness::StartRound() {
  if (!round_waiters_.empty() || next_waiters_.empty()) return;
  round_waiters_.swap(next_waiters_);
  const LogMark mark = replica_.GetStatus().witnessed;
  const bool are_servers_usable = poller_.AreAllWitnessing() && executor_.GetTime() >= server_retry_time_;
  are_servers_usable ? StoreOnServers(mark) : StoreOnDisks(mark);
}

// That includes this one, whose etcd member need not have been in the majority.
void DiskWitness::StoreOnServers(LogMark mark) {
  auto store_mark = [this, mark](size_t index, Callback<void> done) {
    SendRequest(transport_, poller_.servers()[index].address, WitnessLogRequest{mark}, kFlushTimeout,
                [done = std::move(done)](const Result<EmptyReply>& reply) mutable {
                  reply ? done({}) : done(ForwardError(reply));
                });
  };
  auto finish = [this, mark](const Result<void>& stored) {
    if (stored) return EndRound();
    server_retry_time_ = executor_.GetTime() + kRetryDelay;
    StoreOnDisks(mark);
  };
  const size_t count = poller_.servers().size();
  RunConcurrentLoop(count, count, lifetime_.Guard(store_mark), lifetime_.Guard(finish));
}

void DiskWitness::StoreOnDisks(LogMark mark) {
  std::erase_if(retry_times_, [this](const auto& entry) { return entry.second <= executor_.GetTime(); });
  std::vector<DiskInfo> disks;
  for (const DiskInfo& disk : map_.disks) {
    if (disks.size() == kWitnessCount) break;
    if (disk.is_up && !disk.is_slow && disk.mode != DiskMode::kRemoved &&
        !retry_times_.contains(disk.server) &&
        std::ranges::count(disks, disk.server, &DiskInfo::server) == 0) {
      disks.push_back(disk);
    }
  }
  auto store_mark = [this, disks, mark](size_t index, Callback<void> done) {
    const DiskInfo& disk = disks[index];
    SendRequest(transport_, disk.address, StoreLogMarkRequest{disk.id, mark, map_.GetIdentity()},
                kFlushTimeout,
                lifetime_.Guard([this, server = disk.server,
                                 done = std::move(done)](const Result<EmptyReply>& reply) mutable {
                  if (!reply) retry_times_[server] = executor_.GetTime() + kRetryDelay;
                  done({});
                }));
  };
  if (disks.empty()) return EndRound();
  RunConcurrentLoop(disks.size(), disks.size(), lifetime_.Guard(std::move(store_mark)),
                    lifetime_.Guard([this](const Result<void>&) { EndRound(); }));
}

void DiskWitness::EndRound() {
  for (Callback<void>& waiter : std::exchange(round_waiters_, {})) waiter({});
  StartRound();
}

void DiskWitness::FailWaiters() {
  for (std::vector<Callback<void>>* waiters : {&round_waiters_, &next_waiters_}) {
    for (Callback<void>& waiter : std::exchange(*waiters, {}))
      waiter(MakeError(ErrorCode::kOutcomeUnknown, "the metadata leader changed during the request"));
  }
}

}  // namespace fairfs
