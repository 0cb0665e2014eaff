// Jobs on flash behind links that are the limit. See journal/link-scheduling.md.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "fakes/manual_executor.h"
#include "model_cluster.h"
#include "simulation/scenario.h"

namespace fairfs {
namespace {

constexpr uint32_t kServerCount = 4;
constexpr double kLinkBytesPerSecond = 8 * kMiB;
constexpr double kClusterBytesPerSecond = kServerCount * kLinkBytesPerSecond;
constexpr uint64_t kInputSize = 64 * kMiB;

// Its ranks make blocking requests.
struct LinkJob {
  std::string name;
  bool is_writer = false;
  double weight = 1;
  uint32_t rank_count = 32;
  uint32_t client_count = 4;
  uint64_t request_size = 64 * kKiB;
  Duration think_time{};
  uint64_t reservation_bytes_per_s = 0;
  uint64_t limit_bytes_per_s = 0;
  std::string host;  // Of all its clients. By default, each has its own.

  std::vector<std::shared_ptr<FileHandle>> handles;
  std::string buffer;
  uint64_t next_offset = kFirstSegmentSize;
  uint64_t byte_count = 0;  // These two cover the time since the last measurement began.
  Duration max_latency{};
};

class LinkScenario {
 public:
  explicit LinkScenario(uint64_t seed = 1) : executor_(seed) {
    spdlog::set_level(spdlog::level::off);
    for (uint32_t index = 0; index < kServerCount; ++index) {
      cluster_.AddServer(/*shard_count=*/2, /*disks_per_shard=*/1, 16 * kGiB,
                         {3000 * kMiB, 20us, 20us, {}, /*read_concurrency=*/64});
    }
    executor_.RunFor(5s);
  }

  LinkJob& AddJob(LinkJob settings) {
    LinkJob& job = jobs_.emplace_back(std::move(settings));
    job.buffer.resize(job.request_size);
    for (uint32_t index = 0; index < job.client_count; ++index) {
      ClientCore& client = job.host.empty() ? cluster_.AddClient() : cluster_.AddClient(job.host);
      if (index == 0) {
        EXPECT_OK(WaitForResult<JobSettings>(executor_, [&](auto done) {
          client.CallMetadata(SetJobRequest{.name = job.name,
                                            .weight = job.weight,
                                            .reservation_bytes_per_s = job.reservation_bytes_per_s,
                                            .limit_bytes_per_s = job.limit_bytes_per_s},
                              {}, std::move(done));
        }));
      }
      const OpenRequest request{
          .context = {.job = job.name}, .path = {.path = job.name}, .is_writable = true, .create = true};
      job.handles.push_back(WaitForResult<std::shared_ptr<FileHandle>>(executor_, [&](auto done) {
                              client.Open(request, 0, {}, std::move(done));
                            }).value());
    }
    for (uint64_t offset = 0; !job.is_writer && offset < kInputSize; offset += zeros_.size()) {
      EXPECT_OK(WaitForResult<void>(
          executor_, [&](auto done) { job.handles[0]->Write(offset, zeros_, {}, std::move(done)); }));
    }
    return job;
  }

  void StartJobs(double link_bytes_per_s = kLinkBytesPerSecond) {
    executor_.RunFor(5s);
    for (uint32_t index = 0; index < kServerCount; ++index)
      cluster_.SetLinkRate(ServerId{index}, link_bytes_per_s);
    for (LinkJob& job : jobs_) {
      for (uint32_t rank = 0; rank < job.rank_count; ++rank)
        SendRequest(job, *job.handles[rank % job.client_count]);
    }
  }

  void Measure(Duration duration) {
    for (LinkJob& job : jobs_) {
      job.byte_count = 0;
      job.max_latency = {};
    }
    executor_.RunFor(duration);
    measured_time_ = duration;
  }

  double GetRate(const LinkJob& job) const { return job.byte_count / ConvertToSeconds(measured_time_); }

  ManualExecutor executor_;
  ModelCluster cluster_{executor_, executor_, {.link_buffer_time = 1s}};

 private:
  void SendRequest(LinkJob& job, FileHandle& handle) {
    auto done = [this, &job, &handle, start_time = executor_.GetTime()](const auto& result) {
      EXPECT_OK(result);
      job.byte_count += job.request_size;
      job.max_latency = std::max(job.max_latency, executor_.GetTime() - start_time);
      executor_.ScheduleAfter(job.think_time, [this, &job, &handle] { SendRequest(job, handle); });
    };
    if (job.is_writer)
      return handle.Write(std::exchange(job.next_offset, job.next_offset + job.request_size), job.buffer, {},
                          done);
    const uint64_t offset = executor_.GenerateRandom() % (kInputSize / job.request_size) * job.request_size;
    handle.Read(offset, job.buffer, {}, done);
  }

  const std::string zeros_ = std::string(256 * kKiB, '\0');
  std::deque<LinkJob> jobs_;
  Duration measured_time_{};
};

class LinkSchedulingTest : public testing::Test, protected LinkScenario {};

// Where writes gather at single servers, one seed says little.
constexpr uint64_t kSeedCount = 8;

TEST_F(LinkSchedulingTest, WritersShareFullLinksByWeight) {
  const LinkJob& light = AddJob({.name = "light", .is_writer = true, .rank_count = 96});
  const LinkJob& heavy = AddJob({.name = "heavy", .is_writer = true, .weight = 4, .rank_count = 48});
  StartJobs();
  executor_.RunFor(2s);
  Measure(5s);
  EXPECT_GT(GetRate(heavy), 0.8 * 0.8 * kClusterBytesPerSecond / 2);
  EXPECT_GT(GetRate(light), 0.8 * 0.2 * kClusterBytesPerSecond / 2);
}

TEST_F(LinkSchedulingTest, ReadersShareFullLinksByWeight) {
  const LinkJob& light = AddJob({.name = "light", .rank_count = 128});
  const LinkJob& heavy = AddJob({.name = "heavy", .weight = 4, .rank_count = 64});
  StartJobs();
  executor_.RunFor(2s);
  Measure(5s);
  EXPECT_GT(GetRate(heavy), 0.8 * 0.8 * kClusterBytesPerSecond);
  EXPECT_GT(GetRate(light), 0.8 * 0.2 * kClusterBytesPerSecond);
}

// The writer's lowest rate is SHARE741, expected to fail.
TEST(LinkSeedsTest, KnownIssueLightWriterBesideAReaderMissesItsShareInSomeRuns) {
  double mean_writer_rate = 0, min_writer_rate = kClusterBytesPerSecond;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    LinkScenario scenario(seed);
    const LinkJob& writer = scenario.AddJob({.name = "writer", .is_writer = true, .rank_count = 96});
    const LinkJob& reader = scenario.AddJob({.name = "reader", .weight = 4, .rank_count = 64});
    scenario.StartJobs();
    scenario.Measure(2s);
    scenario.Measure(5s);
    EXPECT_GT(scenario.GetRate(reader), 0.8 * 0.8 * kClusterBytesPerSecond) << seed;
    mean_writer_rate += scenario.GetRate(writer) / kSeedCount;
    min_writer_rate = std::min(min_writer_rate, scenario.GetRate(writer));
  }
  EXPECT_GT(min_writer_rate, 0.6 * 0.2 * kClusterBytesPerSecond);
  EXPECT_GT(mean_writer_rate, 0.75 * 0.2 * kClusterBytesPerSecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(min_writer_rate, 0.8 * 0.2 * kClusterBytesPerSecond), "min_writer_rate");
}

TEST_F(LinkSchedulingTest, ReservationPrecedesWeight) {
  const LinkJob& reserved =
      AddJob({.name = "reserved", .is_writer = true, .rank_count = 64, .reservation_bytes_per_s = 8 * kMiB});
  AddJob({.name = "heavy", .is_writer = true, .weight = 20, .rank_count = 64});
  StartJobs();
  executor_.RunFor(3s);
  Measure(5s);
  EXPECT_GT(GetRate(reserved), 0.8 * 8 * kMiB);
}

TEST_F(LinkSchedulingTest, ReaderKeepsItsReservationBesideAFarHeavierOne) {
  const LinkJob& reserved = AddJob({.name = "reserved",
                                    .rank_count = 16,
                                    .request_size = 256 * kKiB,
                                    .reservation_bytes_per_s = 16 * kMiB});
  AddJob({.name = "heavy", .weight = 100, .rank_count = 32, .request_size = 256 * kKiB});
  StartJobs();
  executor_.RunFor(3s);
  Measure(10s);
  EXPECT_GT(GetRate(reserved), 0.9 * 16 * kMiB);
}

TEST_F(LinkSchedulingTest, ClientOnAServersHostLeavesTheWeightsInForce) {
  AddJob({.name = "light", .rank_count = 128});
  const LinkJob& heavy = AddJob({.name = "heavy", .weight = 9, .rank_count = 64});
  for (const char* host : {"storage0", "storage1", "storage2", "storage3"})
    AddJob({.name = host, .rank_count = 4, .client_count = 1, .think_time = 1s, .host = host});
  StartJobs();
  executor_.RunFor(2s);
  Measure(5s);
  EXPECT_GT(GetRate(heavy), 0.8 * 0.9 * (kClusterBytesPerSecond - kMiB));
}

// SHARE741, expected to fail.
TEST_F(LinkSchedulingTest, KnownIssueLightReaderTakesTheShareOfAWritersCopies) {
  const LinkJob& writer = AddJob({.name = "writer", .is_writer = true, .weight = 9, .rank_count = 128});
  const LinkJob& reader = AddJob({.name = "reader", .rank_count = 64, .request_size = 256 * kKiB});
  StartJobs();
  executor_.RunFor(2s);
  Measure(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(GetRate(writer), 0.8 * kClusterBytesPerSecond / 2), "writer");
  EXPECT_GT(GetRate(reader), 0.3 * kClusterBytesPerSecond);
}

// SHARE742, expected to fail.
TEST_F(LinkSchedulingTest, KnownIssueWritesBeyondALimitTakeTheLinks) {
  AddJob({.name = "limited",
          .is_writer = true,
          .weight = 9,
          .rank_count = 48,
          .client_count = 1,
          .request_size = 256 * kKiB,
          .limit_bytes_per_s = 3 * kMiB});
  const LinkJob& other = AddJob({.name = "other", .is_writer = true, .rank_count = 96});
  StartJobs();
  executor_.RunFor(3s);
  Measure(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(GetRate(other), 0.8 * (kClusterBytesPerSecond / 2 - 3 * kMiB)), "other");
}

TEST_F(LinkSchedulingTest, SlowClientDivertsNoReadsOfOthers) {
  AddJob({.name = "slow", .rank_count = 16, .client_count = 1, .request_size = 256 * kKiB, .host = "slow"});
  const LinkJob& fast = AddJob({.name = "fast", .client_count = 1});
  cluster_.SetHostLinkRate("slow", kLinkBytesPerSecond / 10);
  StartJobs();
  executor_.RunFor(10s);
  Measure(10s);
  EXPECT_GT(GetRate(fast), 0.85 * 20 * kMiB);  // It reads 20 MiB/s alone.
}

// The checkpoint's lowest rate is SHARE706, expected to fail.
TEST(LinkSeedsTest, KnownIssueCheckpointBesidePromptSmallReadsIdlesSlowLinks) {
  double mean_rate = 0, min_rate = kClusterBytesPerSecond;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    LinkScenario scenario(seed);
    const LinkJob& checkpoint = scenario.AddJob({.name = "checkpoint", .is_writer = true, .rank_count = 256});
    const LinkJob& reader =
        scenario.AddJob({.name = "reader", .rank_count = 4, .request_size = 4 * kKiB, .think_time = 20ms});
    scenario.StartJobs();
    scenario.Measure(2s);
    scenario.Measure(5s);
    mean_rate += scenario.GetRate(checkpoint) / kSeedCount;
    min_rate = std::min(min_rate, scenario.GetRate(checkpoint));
    EXPECT_LT(reader.max_latency, 250ms) << seed;  // The checkpoint has 1 s in flight.
  }
  EXPECT_GT(mean_rate, 0.8 * kClusterBytesPerSecond / 2);
  EXPECT_GT(min_rate, 0.6 * kClusterBytesPerSecond / 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(min_rate, 0.8 * kClusterBytesPerSecond / 2), "min_rate");
}

TEST_F(LinkSchedulingTest, WritesThatWaitLongerThanATimeoutAreSentOnce) {
  const LinkJob& job =
      AddJob({.name = "checkpoint", .is_writer = true, .rank_count = 1600, .client_count = 100});
  StartJobs();
  Measure(15s);
  uint64_t received_bytes = 0;
  for (uint32_t index = 0; index < kServerCount; ++index)
    received_bytes += cluster_.GetReceivedBytes(ServerId{index});
  EXPECT_GT(job.max_latency, 5s);
  EXPECT_GT(2.0 * job.byte_count, 0.9 * received_bytes);
  EXPECT_GT(GetRate(job), 0.8 * kClusterBytesPerSecond / 2);
}

TEST_F(LinkSchedulingTest, ReadsLeaveAServerWhoseLinkBecomesSlow) {
  const LinkJob& job = AddJob({.name = "reader", .rank_count = 64});
  StartJobs();
  executor_.RunFor(2s);
  cluster_.SetLinkRate(ServerId{1}, kLinkBytesPerSecond / 10);
  Measure(4s);
  EXPECT_LT(job.max_latency, 3s);
  Measure(6s);
  EXPECT_LT(job.max_latency, 2s);
  // Its partners may hold the only other copy of all its data.
  EXPECT_GT(GetRate(job), 0.8 * 2 * kLinkBytesPerSecond);
}

}  // namespace
}  // namespace fairfs
