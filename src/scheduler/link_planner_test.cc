#include "scheduler/link_planner.h"

#include <gtest/gtest.h>

namespace fairfs {
namespace {

constexpr float kRate = 50e6;
constexpr uint32_t kServerCount = 12;

// Starts with equal servers whose links are nearly full.
class LinkPlannerTest : public testing::Test {
 protected:
  void SetUp() override {
    for (uint32_t index = 0; index < kServerCount; ++index)
      map_.disks.push_back({.id = {index}, .server = {index}, .is_up = true});
    statuses_.resize(kServerCount);
    SetAllLoads({kRate, 0.02F, true});
    RunFor(1s);
  }

  void SetAllLoads(const LinkLoad& load) {
    for (PlacementDisk& status : statuses_) status.load.link = load;
  }
  // Server 0 has a tenth of the rate, and holds the writers back.
  void ReportSlowServer() {
    SetAllLoads({kRate / 10, 0.002F, false});
    statuses_[0].load.link = {kRate / 10, 2, true};
  }
  // Returns how often UpdatePlan has returned true.
  int RunFor(Duration duration) {
    int announcement_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 50ms)
      announcement_count += planner_.UpdatePlan(map_, statuses_, now_) ? 1 : 0;
    return announcement_count;
  }
  const LinkPlan& GetPlan(size_t server = 0) const { return statuses_[server].link; }

  ClusterMap map_;
  std::vector<PlacementDisk> statuses_;
  LinkPlanner planner_;
  TimePoint now_;
};

TEST_F(LinkPlannerTest, CongestedServerGetsLessThanItsCapacity) {
  ReportSlowServer();
  EXPECT_EQ(RunFor(500ms), 1);
  EXPECT_TRUE(GetPlan().IsCongested());
  EXPECT_NEAR(GetPlan().factor, 0.085, 0.01);
  EXPECT_EQ(GetPlan(1).factor, 1);
}

TEST_F(LinkPlannerTest, FactorStaysLowWhileTheServerIsBusyAndReturnsWhenItsWaitIsShort) {
  ReportSlowServer();
  RunFor(500ms);
  SetAllLoads({kRate, 0.02F, true});
  statuses_[0].load.link = {0.085F * kRate, 0.08F, true};
  EXPECT_EQ(RunFor(60s), 0);
  EXPECT_FALSE(GetPlan().IsCongested());
  EXPECT_LT(GetPlan().factor, 0.1);

  statuses_[0].load.link = {0.085F * kRate, 0.001F, false};
  RunFor(8s);
  EXPECT_EQ(GetPlan().factor, 1);
}

TEST_F(LinkPlannerTest, ServerWithoutWritesIsTriedAgain) {
  statuses_[0].load.link = {0, 30, true};
  RunFor(500ms);
  EXPECT_LT(GetPlan().factor, 0.01);
  statuses_[0].load.link = {};
  RunFor(30s);
  EXPECT_GT(GetPlan().factor, 0.03);
}

TEST_F(LinkPlannerTest, OneReportChangesNothing) {
  ReportSlowServer();
  EXPECT_EQ(RunFor(200ms), 0);
  EXPECT_EQ(GetPlan().factor, 1);
}

TEST_F(LinkPlannerTest, QueueAmongEquallySaturatedServersChangesNothing) {
  statuses_[0].load.link.wait_s = 0.5;
  RunFor(5s);
  EXPECT_EQ(GetPlan().factor, 1);
}

TEST_F(LinkPlannerTest, LongerQueuesAtTheDisksChangeNothing) {
  SetAllLoads({kRate, 0.001F, false});
  statuses_[0].load.link = {kRate, 0.1F, true};
  for (PlacementDisk& status : statuses_) status.load.jobs = {{.write_backlog_s = 0.5}};
  RunFor(5s);
  EXPECT_EQ(GetPlan().factor, 1);
}

TEST_F(LinkPlannerTest, InvalidReportsCountAsIdle) {
  statuses_[0].load.link = {std::numeric_limits<float>::quiet_NaN(), -1, true};
  statuses_[1].load.link = {kRate, std::numeric_limits<float>::infinity(), true};
  RunFor(5s);
  for (size_t server = 0; server < kServerCount; ++server) EXPECT_EQ(GetPlan(server).factor, 1);
}

}  // namespace
}  // namespace fairfs
