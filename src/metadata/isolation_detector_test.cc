#include "metadata/isolation_detector.h"

#include <gtest/gtest.h>

namespace fairfs {
namespace {

// Returns how long a leader without followers stays while `reporting_count` of five storage servers reach it.
Duration MeasureTerm(IsolationDetector& detector, uint32_t reporting_count) {
  const std::vector<MetadataServerStatus> servers = {{.is_leader = true, .is_up = true}, {}, {}};
  TimePoint now;
  detector.DetectIsolation({}, 0, now);
  do {
    now += kIsolationCheckInterval;
    for (uint32_t index = 0; index < reporting_count; ++index) detector.RecordHeartbeat(ServerId{index}, now);
  } while (!detector.DetectIsolation(servers, 5, now) && now - TimePoint() < 1h);
  return now - TimePoint();
}

TEST(IsolationDetectorTest, LeaderWithAMinorityOfStorageServersResignsLessOftenEachTime) {
  IsolationDetector detector;
  EXPECT_EQ(MeasureTerm(detector, 1), 3s);
  EXPECT_EQ(MeasureTerm(detector, 2), 6s);
  EXPECT_EQ(MeasureTerm(detector, 3), 1h);
}

}  // namespace
}  // namespace fairfs
