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
  StartCluster();
  InjectFailure(*primary_);
  ExpectServiceWithin(3s);
}

TEST_P(FailoverTest, Secondary) {
  StartCluster();
  InjectFailure(*secondary_);
  ExpectServiceWithin(3s);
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

INSTANTIATE_TEST_SUITE_P(EachFailure, FailoverTest,
                         testing::Values(Failure::kKill, Failure::kPowerLoss, Failure::kPause,
                                         Failure::kIsolation));

}  // namespace
}  // namespace fairfs
