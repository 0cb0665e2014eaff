#include "admin/history.h"

#include <gtest/gtest.h>

#include "admin/metrics.h"

namespace fairfs {
namespace {

constexpr double kStartTime = 1.8e9;

JobInterval MakeJob(const std::string& name, uint64_t bytes, Duration latency, uint64_t request_count = 100) {
  JobInterval job{.name = name, .weight = 1, .bytes = bytes, .delivered_cost = static_cast<double>(bytes)};
  job.latencies.at(GetLatencyBucket(latency)) = request_count;
  return job;
}

Json MakeHealth(const std::string& health) {
  return {{"cluster", "test"},
          {"health", health},
          {"has_leader", false},
          {"problems", health == "healthy" ? Json::array() : Json::array({"cause \x1b"})}};
}

Json FindJob(const Json& table, const std::string& name) {
  for (const Json& job : table["jobs"]) {
    if (job["name"] == name) return job;
  }
  return {};
}

class HistoryTest : public testing::Test {
 protected:
  void AddSamples(int count, const std::vector<JobInterval>& jobs, const std::string& health = "healthy",
                  double duration_s = 1) {
    for (int index = 0; index < count; ++index) {
      Interval interval{.end_time = time_ += duration_s, .duration_s = duration_s};
      for (const JobInterval& job : jobs) {
        interval.jobs[MakeJobId(job.name)] = job;
        interval.total_cost += job.delivered_cost;
      }
      history_.AddSample(MakeHealth(health), std::move(interval));
    }
  }

  double time_ = kStartTime;
  History history_{24h};
};

TEST(HistoryPageTest, SharesInTheChartExcludeBackgroundJobs) {
  Interval interval{.end_time = kStartTime, .duration_s = 1, .total_cost = 100};
  for (const auto& [name, bytes] : {std::pair("system.migrate", 96), {"ocean", 3}, {"analysis", 1}})
    interval.jobs[MakeJobId(name)] = MakeJob(name, bytes, 1ms);
  History history(1h);
  history.AddSample(MakeHealth("healthy"), interval);
  const Json page = history.DescribePage(1min);
  EXPECT_EQ(FindJob(page["series"], "system.migrate")["is_background"], true);
  EXPECT_EQ(FindJob(page["series"], "ocean")["delivered_share"][0], 0.75);
  EXPECT_EQ(FindJob(page["total"], "ocean")["delivered_share"], 0.03);
}

TEST(HistoryPageTest, FaultyDisksAreListedHoweverManyDisksThereAre) {
  Json health = MakeHealth("degraded");
  for (int id = 0; id < 6000; ++id) {
    health["disks"].push_back({{"id", id},
                               {"path", "/dev/\x1b"},
                               {"mode", id == 0 ? "removed" : "active"},
                               {"is_up", id != 0 && id != 5000},
                               {"is_slow", id == 4000},
                               {"read_error_count", id == 7 ? Json() : Json(id == 3000 ? 1 : 0)},
                               {"utilization", id == 2000 ? 0.9 : 0.1}});
  }
  History history(1h);
  history.AddSample(health, {.end_time = kStartTime, .duration_s = 1});
  const Json disks = history.DescribePage(1min)["disks"];
  EXPECT_EQ(disks["disk_count"], 5999);
  ASSERT_EQ(disks["rows"].size(), 200);
  for (int index = 0; index < 4; ++index) EXPECT_EQ(disks["rows"][index]["id"], 5000 - 1000 * index);
  EXPECT_EQ(disks["rows"][0]["path"], "/dev/\\x1b");
}

TEST_F(HistoryTest, MeansIncludeAnOutageAndSharesAddUp) {
  AddSamples(20, {MakeJob("first", 300, 1ms)});
  AddSamples(20, {}, "unavailable");
  AddSamples(20, {MakeJob("second", 900, 1ms)});
  const Json page = history_.DescribePage(10min);
  EXPECT_EQ(FindJob(page["total"], "first")["bytes_per_s"], 100);
  EXPECT_EQ(FindJob(page["total"], "first")["delivered_share"], 0.25);
  EXPECT_EQ(FindJob(page["total"], "second")["delivered_share"], 0.75);
  const Json expected_event = {{"start_time", kStartTime + 20},
                               {"end_time", kStartTime + 40},
                               {"kind", "unavailable"},
                               {"details", {"cause \\x1b"}}};
  EXPECT_EQ(page["events"], Json::array({expected_event}));
}

TEST_F(HistoryTest, EventListsEachKindOfProblemOnce) {
  for (const char* problem :
       {"9 groups have one copy", "server 1 does not answer", "10 groups have one copy"}) {
    Json health = MakeHealth("degraded");
    health["problems"] = Json::array({problem});
    history_.AddSample(std::move(health), {.end_time = ++time_, .duration_s = 1});
  }
  const Json events = history_.DescribePage(10min)["events"];
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0]["details"], Json::array({"9 groups have one copy", "server 1 does not answer"}));
}

TEST_F(HistoryTest, PercentileComesFromTheMergedHistogram) {
  AddSamples(39, {MakeJob("reader", 1, 5ms), MakeJob("writer", 1, 200ms)});
  AddSamples(1, {MakeJob("reader", 1, 21s), MakeJob("writer", 1, 21s, /*request_count=*/4)});
  const Json table = history_.DescribePage(10min)["total"];
  EXPECT_NEAR(FindJob(table, "reader")["p99_ms"], 21'000 * 1.095, 21'000 * 0.095);
  EXPECT_NEAR(FindJob(table, "writer")["p99_ms"], 200 * 1.095, 200 * 0.095);
}

TEST_F(HistoryTest, RecentWindowCountsSecondsAndAGapIsMarked) {
  AddSamples(10, {MakeJob("ended", 420, 1ms)});
  AddSamples(4, {}, "unavailable", /*duration_s=*/3);
  EXPECT_EQ(history_.DescribePage(10min)["recent"]["job_count"], 0);
  AddSamples(1, {}, "healthy", /*duration_s=*/60);
  const Json page = history_.DescribePage(10min);
  EXPECT_EQ(page["recent"]["duration_s"], 60);
  EXPECT_EQ(page["events"].back()["kind"], "unobserved");
  EXPECT_EQ(FindJob(page["series"], "ended")["bytes_per_s"][0], 420);
}

TEST_F(HistoryTest, KeepsTheSlowestAndBusiestOfTooManyJobs) {
  std::vector<JobInterval> jobs = {MakeJob("slow", 1, 1s), MakeJob("busy", 1000, 1ms),
                                   MakeJob("starved", 0, 0s, 0)};
  jobs.back().entitled_cost = 1;
  for (int index = 0; index < 1200; ++index) jobs.push_back(MakeJob(std::to_string(index), 10, 10ms));
  AddSamples(1, jobs);
  const Json page = history_.DescribePage(10min);
  EXPECT_EQ(page["total"]["job_count"], 1203);
  EXPECT_EQ(page["total"]["jobs"].size(), 1000);
  for (const char* part : {"total", "series"}) {
    for (const char* name : {"slow", "busy", "starved"})
      EXPECT_FALSE(FindJob(page[part], name).is_null()) << name;
  }
  const Interval interval = history_.MergeIntervals(1s);
  EXPECT_NE(FormatMetrics(MakeHealth("healthy"), interval, 1s).find("fairfs_omitted_jobs 203"),
            std::string::npos);
  EXPECT_EQ(FormatMetrics(MakeHealth("healthy"), interval, 1min).find("job_name"), std::string::npos);
}

TEST_F(HistoryTest, CompactionLosesNoBytesAndKeepsColors) {
  AddSamples(1, {MakeJob("early", 3000, 1ms)});
  const Json expected_color = FindJob(history_.DescribePage(1h)["total"], "early")["color_index"];
  AddSamples(2999, {MakeJob("late", 3000, 1ms)});
  const Json page = history_.DescribePage(1h);
  EXPECT_LE(page["series"]["times"].size(), 400);
  EXPECT_EQ(page["recent"]["duration_s"], 10);
  EXPECT_EQ(FindJob(page["total"], "early")["bytes_per_s"], 1);
  EXPECT_EQ(FindJob(page["total"], "late")["bytes_per_s"], 2999);
  EXPECT_EQ(FindJob(page["total"], "early")["color_index"], expected_color);
  EXPECT_NE(FindJob(page["total"], "late")["color_index"], expected_color);
}

TEST(IntervalTest, NamesTheCauseOfAShortfall) {
  const auto get_cause = [](JobInterval job) {
    job.weighted_cost = 50;
    const Interval interval{.duration_s = 1, .total_cost = 100, .jobs = {{JobId{1}, std::move(job)}}};
    return DescribeJob(interval, JobId{1})["shortfall_cause"];
  };
  EXPECT_EQ(get_cause({.delivered_cost = 45, .entitled_cost = 50}), "");
  EXPECT_EQ(get_cause({.delivered_cost = 1, .entitled_cost = 2}), "in_flight");
  EXPECT_EQ(get_cause({.delivered_cost = 10, .entitled_cost = 50}), "below_entitlement");
  EXPECT_EQ(
      get_cause({.queue_time_s = 0.5, .server_bytes = {9, 0}, .delivered_cost = 10, .entitled_cost = 10}),
      "in_flight");
  EXPECT_EQ(
      get_cause({.queue_time_s = 20, .server_bytes = {9, 0}, .delivered_cost = 10, .entitled_cost = 10}),
      "layout");
  EXPECT_EQ(get_cause({.limit_bytes_per_s = 10, .bytes = 10, .delivered_cost = 10, .entitled_cost = 10}),
            "limit");
}

TEST(IntervalTest, OneStallIsNoBacklog) {
  const auto get_cause = [](const std::vector<double>& queue_times_s) {
    Interval total;
    for (const double queue_time_s : queue_times_s) {
      const JobInterval job{.queue_time_s = queue_time_s,
                            .server_bytes = {9, 0},
                            .delivered_cost = 10,
                            .entitled_cost = 10,
                            .weighted_cost = 50};
      Interval sample{.duration_s = 1, .total_cost = 100, .jobs = {{JobId{1}, job}}};
      sample.ComputeExcessQueueTimes();
      total.Append(sample);
    }
    return DescribeJob(total, JobId{1})["shortfall_cause"];
  };
  EXPECT_EQ(get_cause({0.1, 20, 0.1, 0.1}), "in_flight");
  EXPECT_EQ(get_cause({5, 5, 5, 5}), "layout");
}

}  // namespace
}  // namespace fairfs
