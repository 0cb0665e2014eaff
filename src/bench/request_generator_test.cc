#include "bench/request_generator.h"

#include <cmath>
#include <map>

#include "bench/benchmark.h"
#include "common/test_support.h"

namespace fairfs {
namespace {

TEST(RequestGeneratorTest, EachPassCoversTheFileExactly) {
  for (const Pattern pattern : {Pattern::kInterleaved, Pattern::kSegmented, Pattern::kRandom}) {
    const JobSpec job{.process_count = 7,
                      .pattern = pattern,
                      .request_size = 100,
                      .file_size = 2950,
                      .is_preparation = true};
    std::multimap<uint64_t, uint64_t> lengths;
    for (uint32_t process = 0; process < job.process_count; ++process) {
      RequestGenerator generator(job, process, 1);
      for (PlannedRequest request; (request = generator.GenerateRequest()).file_index == 0;) {
        if (request.length != 0) lengths.emplace(request.offset, request.length);
      }
    }
    uint64_t end = 0;
    for (const auto& [offset, length] : lengths) EXPECT_EQ(offset, std::exchange(end, offset + length));
    EXPECT_EQ(end, job.file_size);
  }
}

TEST(RequestGeneratorTest, InterleavedReaderStartsOver) {
  const JobSpec job{
      .process_count = 4, .operation = OperationMix::kRead, .request_size = 10, .file_size = 80};
  RequestGenerator generator(job, 1, 1);
  for (const uint64_t expected : {10, 50, 10}) {
    const PlannedRequest request = generator.GenerateRequest();
    EXPECT_EQ(request.offset, expected);
    EXPECT_FALSE(request.is_write || request.file_index != 0);
  }
}

TEST(RequestGeneratorTest, ZipfFrequenciesFollowTheExponent) {
  constexpr int kDrawCount = 200'000;
  for (const double exponent : {0.0, 0.5, 0.99, 1.0, 2.0}) {
    const JobSpec job{
        .pattern = Pattern::kZipf, .request_size = 1, .file_size = 100, .zipf_exponent = exponent};
    RequestGenerator generator(job, 0, 1);
    std::vector<double> frequencies(job.file_size);
    for (int draw = 0; draw < kDrawCount; ++draw)
      frequencies.at(generator.GenerateRequest().offset) += 1.0 / kDrawCount;
    std::ranges::sort(frequencies, std::greater());
    double harmonic_sum = 0;
    for (int rank = 1; rank <= 100; ++rank) harmonic_sum += std::pow(rank, -exponent);
    for (const int rank : {1, 2, 10, 100}) {
      EXPECT_NEAR(frequencies[rank - 1], std::pow(rank, -exponent) / harmonic_sum, 0.004) << exponent;
    }
  }
}

TEST(ActivityScheduleTest, AlternatesBetweenActiveAndIdle) {
  const ActivitySchedule schedule{.start = 1s, .stop = 7s, .on = 2s, .off = 3s};
  EXPECT_EQ(schedule.GetNextActiveTime(0s), 1s);
  EXPECT_EQ(schedule.GetNextActiveTime(2s), 2s);
  EXPECT_EQ(schedule.GetNextActiveTime(3s), 6s);
  EXPECT_EQ(schedule.GetNextActiveTime(7s), Duration::max());
  EXPECT_EQ(schedule.GetActiveDuration(), 3s);
}

TEST(AssignProcessesTest, WorkersPartitionTheProcesses) {
  for (const JobSpec& job : {JobSpec{.process_count = 3}, JobSpec{.process_count = 2000},
                             JobSpec{.process_count = 64, .barrier_every = 1}}) {
    std::map<uint32_t, ProcessRange> ranges;
    for (uint32_t worker = 0; worker < 7; ++worker) {
      if (const ProcessRange range = AssignProcesses(job, 12, {worker, 7}); range.count != 0)
        ranges[range.first] = range;
    }
    uint32_t end = 0;
    for (const auto& [first, range] : ranges) {
      EXPECT_EQ(first, std::exchange(end, first + range.count));
      EXPECT_EQ(range.worker_count, job.barrier_every != 0 ? 1 : ranges.size());
    }
    EXPECT_EQ(end, job.process_count);
  }
}

}  // namespace
}  // namespace fairfs
