// Requests avoid a silent server, a slow disk and a broken link.
#include "simulation/scenario.h"

namespace fairfs {
namespace {

class ReplicaChoiceTest : public Scenario {
 protected:
  // Returns the number of replies to reads that carry data, by the server that sent them.
  std::map<std::string, int>& CountServedReads() {
    cluster_->network().InterceptIncoming([this](const InterceptedCall& call) {
      if (call.request.type != ReadRequest::kType) return;
      call.done = [this, host = std::string(call.host),
                   done = std::move(call.done)](Result<Message> reply) mutable {
        if (reply && !reply->payload.empty()) ++served_read_counts_[host];
        done(std::move(reply));
      };
    });
    return served_read_counts_;
  }

  bool IsSlow(const StorageHost& host) {
    const ClusterMap map = cluster_->GetStatus().value().map;
    return std::ranges::find(map.disks, host.GetAddress(), &DiskInfo::address)->is_slow;
  }

  void WriteFor(Duration duration) {
    for (const TimePoint end = cluster_->scheduler().GetTime() + duration;
         cluster_->scheduler().GetTime() < end;) {
      Run(0, MakeWrite(kMiB, 4 * kMiB));
    }
  }

 private:
  std::map<std::string, int> served_read_counts_;
};

TEST_F(ReplicaChoiceTest, ReadDoesNotWaitForASilentServer) {
  for (const bool is_primary : {true, false}) {
    StartCluster();
    RunFor(1s);
    for (int count = 0; count < 30; ++count) ExpectData(1, first_write_);
    (is_primary ? primary_ : secondary_)->SetPaused(true);
    for (int count = 0; count < 5; ++count) EXPECT_LT(Run(1, MakeRead()).GetLatency(), 50ms);
  }
}

TEST_F(ReplicaChoiceTest, HealthyServersGetNoExtraReads) {
  StartCluster();
  RunFor(1s);
  std::map<std::string, int>& counts = CountServedReads();
  for (int count = 0; count < 200; ++count) ExpectData(1, first_write_);
  EXPECT_EQ(counts[primary_->name()] + counts[secondary_->name()], 200);
}

TEST_F(ReplicaChoiceTest, SlowDiskServesNoReadsUntilItRecovers) {
  StartCluster({.storage_host_count = 4, .disk = {.size = 64 * kMiB, .is_modelled = true}});
  WriteFor(3s);
  std::map<std::string, int>& counts = CountServedReads();
  ExpectData(1, first_write_);
  StorageHost& slow = counts[primary_->name()] != 0 ? *primary_ : *secondary_;
  EXPECT_FALSE(IsSlow(slow));

  slow.disks().front().SetSlowFactor(6);
  WriteFor(1500ms);
  for (const StorageHost& host : cluster_->storage_hosts()) EXPECT_EQ(IsSlow(host), &host == &slow);
  RunFor(1s);
  counts.clear();
  for (uint32_t client = 0; client < 3; ++client) ExpectData(client, first_write_);
  EXPECT_EQ(counts[slow.name()], 0);

  slow.disks().front().SetSlowFactor(1);
  RunFor(3min);
  EXPECT_FALSE(IsSlow(slow));
}

TEST_F(ReplicaChoiceTest, PartnerRelaysForAClientThatIsCutOffFromOneServer) {
  for (const bool is_primary : {true, false}) {
    StartCluster();
    const SimulatedHost* unreachable = is_primary ? primary_ : secondary_;
    CutLinks(GetClient(0), [&](const SimulatedHost& peer) { return &peer == unreachable; });
    Run(0, MakeWrite(), /*timeout=*/2500ms);
    for (int count = 0; count < 10; ++count) {
      ExpectData(0, Run(0, MakeWrite(), /*timeout=*/100ms).id);
      Run(0, {.kind = OperationKind::kGetSize}, /*timeout=*/100ms);
      RunFor(1s);
    }

    HealNetwork();
    for (int count = 0; count < 3; ++count, RunFor(1s)) Run(0, MakeWrite());
    CutLinks(GetClient(0), [&](const SimulatedHost& peer) { return &peer != primary_; });
    Run(0, MakeWrite(), /*timeout=*/100ms);
    HealNetwork();
  }
}

}  // namespace
}  // namespace fairfs
