// The length of the stall after each kind of failure, in virtual time.
#include "simulation/scenario.h"

namespace fairfs {
namespace {

enum class Failure : uint8_t { kKill, kPowerLoss, kPause, kIsolation };

class FailoverTest : public Scenario, public testing::WithParamInterface<Failure> {
 protected:
  void InjectFailure(SimulatedHost& host) {
    switch (GetParam()) {
      case Failure::kKill:
        return host.Kill();
      case Failure::kPowerLoss:
        return host.CutPower();
      case Failure::kPause:
        return host.SetPaused(true);
      case Failure::kIsolation:
        if (auto* metadata_host = dynamic_cast<MetadataHost*>(&host)) metadata_host->SetLogLossProbability(1);
        return CutLinks(host, [](const SimulatedHost&) { return true; });
    }
  }

  static Duration GetMaxStall() { return GetParam() == Failure::kKill ? 1s : 2s; }

  void ExpectServiceWithin(Duration timeout) {
    const TimePoint deadline = cluster_->scheduler().GetTime() + timeout;
    const std::array ids = {Submit(0, MakeWrite()), Submit(1, MakeRead()), Submit(2, MakeWrite(kGiB)),
                            Submit(2, {.kind = OperationKind::kGetSize})};
    for (const OperationId id : ids) {
      const Operation operation = ExpectSuccess(id);
      EXPECT_LE(operation.end_time, deadline) << DescribeOperation(operation);
    }
  }
};

TEST_P(FailoverTest, Primary) {
  // The failure falls in each phase of the heartbeats and lease renewals.
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    StartCluster({.storage_host_count = 4}, PlantedBug::kNone, seed);
    RunFor(seed * kHeartbeatInterval / 10);
    InjectFailure(*primary_);
    ExpectServiceWithin(GetMaxStall());
    EXPECT_THAT(cluster_->ListViolations(), testing::IsEmpty());
  }
}

TEST_P(FailoverTest, Secondary) {
  StartCluster();
  InjectFailure(*secondary_);
  ExpectServiceWithin(GetMaxStall());
}

TEST_P(FailoverTest, MetadataLeader) {
  StartCluster();
  InjectFailure(*cluster_->FindLeader());
  ExpectServiceWithin(5s);
}

TEST_P(FailoverTest, OpenFilesNeedNoMetadataServer) {
  StartCluster();
  for (MetadataHost& host : cluster_->metadata_hosts()) InjectFailure(host);
  RunFor(10s);
  ExpectData(1, Run(0, MakeWrite(), /*timeout=*/100ms).id);
}

TEST_F(Scenario, ServerThatIsASecondLateKeepsItsGroups) {
  StartCluster();
  const Epoch epoch = cluster_->GetStatus().value().map.FindGroup(group_)->epoch;
  for (StorageHost* host : {primary_, secondary_, primary_, secondary_}) {
    host->SetPaused(true);
    const OperationId write = Submit(0, MakeWrite());
    RunFor(1s);
    host->SetPaused(false);
    ExpectData(1, ExpectSuccess(write).id);
    RunFor(430ms);
  }
  EXPECT_EQ(cluster_->GetStatus().value().map.FindGroup(group_)->epoch, epoch);
}

INSTANTIATE_TEST_SUITE_P(EachFailure, FailoverTest,
                         testing::Values(Failure::kKill, Failure::kPowerLoss, Failure::kPause,
                                         Failure::kIsolation));

}  // namespace
}  // namespace fairfs
