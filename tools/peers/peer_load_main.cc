// Runs jobs against Ceph or GlusterFS, one thread for each process, and prints a trace in fairfs's format.
//
// Reads from standard input the JSON plan that compare.py builds from a workload file. The first line of
// the output, before the trace, is the Unix time of the start in microseconds.
#include <atomic>
#include <cstring>
#include <iostream>
#include <mutex>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>
#include <vector>

#include "common/ids.h"
#include "common/result.h"
#include "common/units.h"
#include "peer_files.h"

namespace fairfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t kStampInterval = 4096;

struct Job {
  std::string name;
  bool is_write = false;
  bool is_random = false;
  uint64_t process_count = 0;
  uint64_t request_size = 0;
  uint64_t file_size = 0;
  double think_ms = 0;
  std::vector<Duration> arrivals;  // Empty for a closed loop.
  std::atomic<size_t> next_arrival = 0;
  // For each client instance. A writer moves to the next file after each pass.
  std::vector<std::vector<std::unique_ptr<PeerFile>>> client_files;
};

struct Run {
  Clock::time_point start_time;
  Duration duration{};  // Zero: one pass over each file.
  std::mutex output_mutex;
};

void RunProcess(Run& run, Job& job, uint64_t process) {
  std::mt19937_64 random(MixBits(MakeJobId(job.name).value + process));
  std::vector<char> data(job.request_size);
  for (char& byte : data) byte = static_cast<char>(random());
  const uint64_t request_count = job.file_size / job.request_size;
  const auto& files = job.client_files[process % job.client_files.size()];
  std::string trace;
  for (uint64_t index = process;; index += job.process_count) {
    if (job.think_ms != 0)
      std::this_thread::sleep_for(
          ConvertFromSeconds(std::exponential_distribution(1e3 / job.think_ms)(random)));
    Duration start = Clock::now() - run.start_time;
    if (!job.arrivals.empty()) start = job.arrivals[std::min(job.next_arrival++, job.arrivals.size() - 1)];
    if (run.duration == Duration() ? index >= request_count * files.size() : start >= run.duration) break;
    std::this_thread::sleep_until(run.start_time + start);

    const uint64_t offset = (job.is_random ? random() : index) % request_count * job.request_size;
    PeerFile& file = *files[index / request_count % files.size()];
    if (!job.is_write) file.Read(offset, data);
    bool is_correct = true;
    for (uint64_t skip = 0; skip + sizeof(uint64_t) <= data.size(); skip += kStampInterval) {
      const uint64_t stamp = MixBits(offset + skip + 1);
      if (job.is_write) std::memcpy(&data[skip], &stamp, sizeof(stamp));
      is_correct &= std::memcmp(&data[skip], &stamp, sizeof(stamp)) == 0;
    }
    if (job.is_write) file.Write(offset, data);
    trace += fmt::format("{},{},{},{},{},{},{},{}\n", job.name, process, job.is_write ? "write" : "read",
                         offset, data.size(), start / 1us, (Clock::now() - run.start_time) / 1us,
                         is_correct ? "ok" : "mismatch");
  }
  const std::lock_guard lock(run.output_mutex);
  std::cout << trace;
}

void InitializeJob(const nlohmann::json& plan, const nlohmann::json& settings, Duration duration, Job& job) {
  job.name = settings.at("name");
  job.is_write = settings.at("operation") == "write";
  job.is_random = settings.at("pattern") == "random";
  job.process_count = settings.at("processes");
  job.request_size = settings.at("request_size");
  job.file_size = settings.at("file_size");
  job.think_ms = settings.value("think_ms", 0.0);
  std::mt19937_64 random(1);
  for (Duration time{}; settings.contains("rate_per_s") && time < duration; job.arrivals.push_back(time)) {
    time +=
        ConvertFromSeconds(std::exponential_distribution(settings.at("rate_per_s").get<double>())(random));
  }
  job.client_files.resize(settings.value("client_count", 1));
  for (auto& files : job.client_files) {
    for (const std::string name : settings.at("files")) {
      files.push_back(plan.at("system") == "ceph"
                          ? OpenCephFile(plan.at("target"), settings.at("pool"), name,
                                         settings.at("stripe_unit"), settings.at("stripe_count"))
                          : OpenGlusterFile(plan.at("target"), name, job.file_size));
    }
  }
}

}  // namespace
}  // namespace fairfs

int main() {
  using namespace fairfs;
  const nlohmann::json plan = nlohmann::json::parse(std::cin);
  Run run{.duration = ConvertFromSeconds(plan.at("duration_s"))};
  std::vector<Job> jobs(plan.at("jobs").size());
  for (size_t index = 0; index < jobs.size(); ++index)
    InitializeJob(plan, plan.at("jobs")[index], run.duration, jobs[index]);
  std::cout << std::chrono::system_clock::now().time_since_epoch() / 1us << "\n";
  std::cout << "job,process,operation,offset,bytes,start_us,end_us,status\n";
  run.start_time = Clock::now();
  std::vector<std::jthread> threads;
  for (Job& job : jobs) {
    for (uint64_t process = 0; process < job.process_count; ++process)
      threads.emplace_back(RunProcess, std::ref(run), std::ref(job), process);
  }
}
