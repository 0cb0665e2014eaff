// Measures three metadata servers and three etcd members, which it starts on loopback. The storage servers
// are simulated.
#include <CLI/CLI.hpp>
#include <atomic>
#include <fstream>
#include <iostream>
#include <thread>

#include "metadata/peer_messages.h"
#include "metadata/test_processes.h"
#include "rpc/socket.h"

namespace fairfs {
namespace {

using Clock = std::chrono::steady_clock;

struct BenchmarkOptions {
  std::string directory = "/var/tmp";
  bool is_persistent = false;
  std::vector<std::string> phases = {"populate", "create", "allocate", "mknod",   "stat", "storm",   "herd",
                                     "shared",   "large",  "groups",   "silence", "wipe", "failover"};
  uint64_t file_count = 500'000;
  uint32_t thread_count = 4;
  uint32_t request_count = 1024;  // In flight.
  uint32_t disks_per_server = 1;
  uint32_t flash_per_server = 0;
  uint32_t node_count = 4000;
  uint64_t checkpoint_file_mib = 2;
  double duration_s = 3;
};

constexpr uint32_t kStorageServerCount = 64;
constexpr uint32_t kDirectoryCount = 64;
constexpr uint32_t kProcessCount = 2000;
constexpr uint32_t kCheckpointFileCount = 128'000;
constexpr uint32_t kSharedFileCount = 1000;

// Performs operation number `index` and then runs the task.
using Step = std::function<void(RetryingClient&, uint64_t index, Task done)>;

struct Load {
  std::string name;  // Also the job.
  uint32_t thread_count = 1;
  uint32_t client_count = 1;
  uint32_t request_count = 1;
  uint64_t end_index = UINT64_MAX;
  Duration duration = 24h;
  Step step;
  const std::atomic<bool>* is_stopped = nullptr;  // Ends the load early.
};

template <typename Request, typename Next>
void CallOrAbort(RetryingClient& client, Request request, Next next) {
  client.Send(client.Prepare(std::move(request)), [next = std::move(next)](auto reply) mutable {
    if (!reply) AbortOnFailedCheck(reply.error().message.c_str(), __FILE__, __LINE__);
    next(*reply);
  });
}

void OpenAndClose(RetryingClient& client, OpenRequest request, Task done) {
  request.accepts_unlogged_handle = client.accepts_unlogged_handles;
  CallOrAbort(client, std::move(request), [&client, done = std::move(done)](const OpenReply& open) mutable {
    client.accepts_unlogged_handles |= open.has_shared_handle;
    if (open.is_unlogged) return done();
    CallOrAbort(client, CloseRequest{.file = open.file.capability.file, .handle = open.handle},
                [done = std::move(done)](EmptyReply) mutable { done(); });
  });
}

OpenRequest MakeCreate(std::string path) {
  return {.path = {.path = std::move(path)}, .is_writable = true, .create = true};
}

// Allocates the segments after the first that a file of `size` bytes needs.
GetSegmentsRequest MakeAllocation(const OpenReply& open, uint64_t size = 2 * kMiB) {
  return {.file = open.file.capability.file,
          .handle = open.handle,
          .first_index = 1,
          .count = static_cast<uint32_t>(GetSegmentIndex(size - 1, open.file.segment_size)),
          .allocate = true};
}

void CreateAllocateAndClose(RetryingClient& client, std::string path, uint64_t size, Task done) {
  CallOrAbort(client, MakeCreate(std::move(path)),
              [&client, size, done = std::move(done)](const OpenReply& open) mutable {
                const CloseRequest close{
                    .file = open.file.capability.file, .handle = open.handle, .report = {.data_end = size}};
                CallOrAbort(client, MakeAllocation(open, size),
                            [&client, close, done = std::move(done)](const FileView&) mutable {
                              CallOrAbort(client, close,
                                          [done = std::move(done)](EmptyReply) mutable { done(); });
                            });
              });
}

std::string GetFilePath(uint64_t index) { return fmt::format("d{}/file.{}", index % kDirectoryCount, index); }

// Returns the CPU time of the main thread of process `pid`.
Duration ReadMainThreadTime(pid_t pid) {
  int64_t nanoseconds = 0;
  std::ifstream(fmt::format("/proc/{}/schedstat", pid)) >> nanoseconds;
  return Duration(nanoseconds);
}

class Benchmark {
 public:
  explicit Benchmark(const BenchmarkOptions& options)
      : options_(options), cluster_(options.directory, options.is_persistent) {
    storage_thread_ = std::thread([this] { storage_loop_->Run(); });
    while (Call(GetUsageRequest()).free_bytes * 2 < kStorageServerCount * options.disks_per_server * kTiB) {
      std::this_thread::sleep_for(100ms);
    }
    for (uint32_t index = 0; index < kDirectoryCount; ++index) {
      const PathReference path{.path = fmt::format("d{}", index)};
      std::ignore = CallAndWait(*loop_, client_, MakeNodeRequest{.path = path, .mode = 0755});
      file_count_ += Call(StatRequest{.path = path}).size;
    }
  }

  ~Benchmark() {
    storage_loop_->Stop();
    storage_thread_.join();
  }

  void RunPhase(const std::string& phase) {
    leader_pid_ = cluster_.GetPid("metadata", FindLeaderIndex(*loop_, client_));
    if (phase == "create") RunLoad(MakeCreateLoad("create+close"));
    if (phase == "allocate") MeasureAllocation();
    if (phase == "groups") CreateAllGroups();
    if (phase == "silence") MeasureSilentServer();
    if (phase == "wipe") MeasureWipedFollower();
    if (phase == "mknod") RunLoad(MakeNodeLoad());
    if (phase == "populate") Populate();
    if (phase == "stat") MeasureStats();
    if (phase == "storm") MeasureStorm();
    if (phase == "herd") MeasureHerds();
    if (phase == "shared") MeasureSharedFiles();
    if (phase == "large") MeasureLargeFile();
    if (phase == "failover") MeasureFailover();
    std::atomic<bool> is_printed = false;
    storage_loop_->PostFromAnyThread([&] {
      fmt::print("  slowest heartbeat: {:.1f} ms\n",
                 ConvertToSeconds(std::exchange(storage_.max_heartbeat_time, {})) * 1e3);
      fflush(stdout);
      is_printed = true;
    });
    while (!is_printed) std::this_thread::yield();
  }

 private:
  template <typename Request>
  typename Request::Reply Call(Request request) {
    return CallAndWait(*loop_, client_, std::move(request)).value();
  }

  template <typename Request>
  typename Request::Reply TimeCall(std::string_view name, Request request) {
    const Clock::time_point start_time = Clock::now();
    auto reply = Call(std::move(request));
    fmt::print("{:<24}{:.2f} ms\n", name, ConvertToSeconds(Clock::now() - start_time) * 1e3);
    return reply;
  }

  std::vector<Duration> RunThread(const Load& load, std::atomic<uint64_t>& next_index,
                                  Clock::time_point end_time) {
    const std::unique_ptr<EventLoop> loop = EventLoop::Create();
    std::deque<RetryingClient> clients;
    while (clients.size() < load.client_count / load.thread_count) {
      clients.emplace_back(*loop, loop->CreateTransport({}), addresses_, 1s).context.job = load.name;
    }
    std::vector<Duration> latencies;
    uint32_t active_count = load.request_count / load.thread_count;
    const std::function<void(RetryingClient&)> run_next = [&](RetryingClient& client) {
      const Clock::time_point start_time = Clock::now();
      const bool is_stopped = start_time >= end_time || (load.is_stopped != nullptr && *load.is_stopped);
      const uint64_t index = !is_stopped ? next_index++ : UINT64_MAX;
      if (index >= load.end_index) return --active_count == 0 ? loop->Stop() : void();
      load.step(client, index, [&, start_time] {
        latencies.push_back(Clock::now() - start_time);
        run_next(client);
      });
    };
    for (uint32_t slot = 0, count = active_count; slot < count; ++slot)
      run_next(clients[slot % clients.size()]);
    loop->Run();
    return latencies;
  }

  void RunLoad(const Load& load) {
    std::atomic<uint64_t> next_index = 0;
    const Duration start_cpu_time = ReadMainThreadTime(leader_pid_);
    const Clock::time_point start_time = Clock::now();
    std::vector<std::vector<Duration>> results(load.thread_count);
    std::vector<std::thread> threads;
    threads.reserve(results.size());
    for (std::vector<Duration>& result : results) {
      threads.emplace_back([&] { result = RunThread(load, next_index, start_time + load.duration); });
    }
    for (std::thread& thread : threads) thread.join();
    const double seconds = ConvertToSeconds(Clock::now() - start_time);
    const double cpu_seconds = ConvertToSeconds(ReadMainThreadTime(leader_pid_) - start_cpu_time);
    std::vector<Duration> latencies;
    for (const std::vector<Duration>& result : results)
      latencies.insert(latencies.end(), result.begin(), result.end());
    std::ranges::sort(latencies);
    const auto get_ms = [&](size_t percent) {
      return ConvertToSeconds(latencies.at((latencies.size() - 1) * percent / 100)) * 1e3;
    };
    fmt::print(
        "{:<24}{:>9} in {:6.2f} s = {:>7.0f}/s   p50 {:.1f}  p99 {:.1f}  max {:.1f} ms   leader {:.1f} us "
        "each\n",
        load.name, latencies.size(), seconds, static_cast<double>(latencies.size()) / seconds, get_ms(50),
        get_ms(99), get_ms(100), cpu_seconds * 1e6 / static_cast<double>(latencies.size()));
    fflush(stdout);
  }

  Load MakeSaturatingLoad(std::string name, Step step) const {
    return {.name = std::move(name),
            .thread_count = options_.thread_count,
            .client_count = 4 * options_.thread_count,
            .request_count = options_.request_count,
            .duration = ConvertFromSeconds(options_.duration_s),
            .step = std::move(step)};
  }

  Load MakeCreateLoad(std::string name) {
    return MakeSaturatingLoad(std::move(name), [this](RetryingClient& client, uint64_t, Task done) {
      OpenAndClose(client, MakeCreate(GetFilePath(file_count_++)), std::move(done));
    });
  }

  Load MakeNodeLoad() {
    return MakeSaturatingLoad("mknod", [this](RetryingClient& client, uint64_t, Task done) {
      CallOrAbort(client,
                  MakeNodeRequest{.path = {.path = GetFilePath(file_count_++)}, .type = FileType::kRegular},
                  [done = std::move(done)](const FileAttributes&) mutable { done(); });
    });
  }

  void Populate() {
    Load load = MakeNodeLoad();
    load.duration = 24h;
    load.end_index = options_.file_count;
    RunLoad(load);
  }

  void MeasureStats() {
    for (const uint64_t count : {std::min<uint64_t>(file_count_, 10'000), file_count_.load()}) {
      if (count == 0) return;
      RunLoad(MakeSaturatingLoad(
          fmt::format("stat-of-{}", count), [count](RetryingClient& client, uint64_t index, Task done) {
            CallOrAbort(client, StatRequest{.path = {.path = GetFilePath(MixBits(index) % count)}},
                        [done = std::move(done)](const FileAttributes&) mutable { done(); });
          }));
    }
  }

  // A checkpoint of one file for each rank, each of which is longer than its first segment.
  void MeasureAllocation() {
    Load load =
        MakeSaturatingLoad("create+allocate+close", [this](RetryingClient& client, uint64_t, Task done) {
          CreateAllocateAndClose(client, GetFilePath(file_count_++), options_.checkpoint_file_mib * kMiB,
                                 std::move(done));
        });
    load.end_index = kCheckpointFileCount;
    load.duration = 20s;
    RunLoad(load);
  }

  // Gives each disk a group with each of its partners, as a cluster in use has.
  void CreateAllGroups() {
    const OpenReply open = Call(MakeCreate("all-groups"));
    for (uint32_t matching = 1; matching <= 31; ++matching) {
      Call(GetSegmentsRequest{.file = open.file.capability.file,
                              .handle = open.handle,
                              .first_index = 16 * matching,
                              .allocate = true});
      std::this_thread::sleep_for(100ms);
    }
    const ClusterMap map = Call(GetClusterStatusRequest()).map;
    fmt::print("{} groups; the map has {} bytes, of which a client begins with {}\n", map.groups.size(),
               Encode(map).size(), Encode(SelectChanges(map, 0, {})).size());
    std::this_thread::sleep_for(1s);
  }

  // The maximum latency is the stall. The phase "groups" creates the groups that must be repaired.
  void MeasureSilentServer() {
    RunLoad(MakeOpenLoad("open-before-silence", 2s));
    storage_loop_->PostFromAnyThread([this] { storage_.silent_server_count = 1; });
    RunLoad(MakeOpenLoad("open-with-silent-server", 5s));
    storage_loop_->PostFromAnyThread([this] { storage_.silent_server_count = 0; });
  }

  void MeasureWipedFollower() {
    const uint32_t follower = (FindLeaderIndex(*loop_, client_) + 1) % ProcessCluster::kMemberCount;
    cluster_.Kill("metadata", follower);
    std::filesystem::remove_all(cluster_.config().metadata_servers[follower].directory);
    const Clock::time_point start_time = Clock::now();
    cluster_.StartServer(follower);
    std::thread load_thread([this] { RunLoad(MakeCreateLoad("create-during-copy")); });
    for (bool is_current = false; !is_current; std::this_thread::sleep_for(50ms)) {
      SendRequest(client_.transport(), addresses_[follower], GetReplicaStatusRequest(), 1s,
                  [&](const Result<ReplicaStatus>& status) {
                    is_current = status && status->state == ReplicaState::kCurrent;
                    loop_->Stop();
                  });
      loop_->Run();
    }
    fmt::print("a wiped follower caught up in {:.1f} s\n", ConvertToSeconds(Clock::now() - start_time));
    load_thread.join();
  }

  Load MakeOpenLoad(std::string name, Duration duration) {
    Call(MakeCreate("shared"));
    return {.name = std::move(name),
            .duration = duration,
            .step = [](RetryingClient& client, uint64_t, Task done) {
              CallOrAbort(client, OpenRequest{.path = {.path = "shared"}},
                          [done = std::move(done)](const OpenReply&) mutable { done(); });
            }};
  }

  void MeasureStorm() {
    Load reader = MakeOpenLoad("open-alone", ConvertFromSeconds(options_.duration_s / 3));
    RunLoad(reader);
    Load storm = MakeCreateLoad("create-storm");
    storm.request_count *= 8;
    std::thread storm_thread([&] { RunLoad(storm); });
    reader.name = "open-during-storm";
    reader.duration = storm.duration;
    RunLoad(reader);
    storm_thread.join();
  }

  // Each of kProcessCount new connections performs one operation.
  void MeasureHerds() {
    Load load{.thread_count = 4,
              .client_count = kProcessCount,
              .request_count = kProcessCount,
              .end_index = kProcessCount};
    load.name = "herd-open-and-allocate";
    load.step = [](RetryingClient& client, uint64_t, Task done) {
      CallOrAbort(client, MakeCreate("herd"),
                  [&client, done = std::move(done)](const OpenReply& open) mutable {
                    CallOrAbort(client, MakeAllocation(open),
                                [done = std::move(done)](const FileView&) mutable { done(); });
                  });
    };
    RunLoad(load);
    load.name = "herd-create";
    load.step = MakeCreateLoad("").step;
    RunLoad(load);
  }

  // Each node opens and closes the same files one after another, as at the start of a Python job.
  void MeasureSharedFiles() {
    const auto get_path = [](uint64_t index) {
      return fmt::format("d0/library.{}", index % kSharedFileCount);
    };
    RunLoad({.name = "create-shared-files",
             .request_count = 64,
             .end_index = kSharedFileCount,
             .step = [&](RetryingClient& client, uint64_t index, Task done) {
               OpenAndClose(client, MakeCreate(get_path(index)), std::move(done));
             }});
    std::atomic<bool> is_stopped = false;
    std::thread other_job([&] {
      RunLoad({.name = "other-job-meanwhile",
               .step =
                   [this](RetryingClient& client, uint64_t, Task done) {
                     CreateAllocateAndClose(client, GetFilePath(file_count_++), 2 * kMiB, std::move(done));
                   },
               .is_stopped = &is_stopped});
    });
    RunLoad({.name = "shared-open+close",
             .thread_count = options_.thread_count,
             .client_count = options_.node_count,
             .request_count = options_.node_count,
             .end_index = uint64_t{options_.node_count} * kSharedFileCount,
             .duration = 40s,
             .step = [&](RetryingClient& client, uint64_t index, Task done) {
               OpenAndClose(client, {.path = {.path = get_path(index / options_.node_count)}},
                            std::move(done));
             }});
    is_stopped = true;
    other_job.join();
  }

  void MeasureLargeFile() {
    constexpr uint64_t kSize = 40'000'000'000'000;
    const OpenReply open = Call(MakeCreate("large"));
    const FileId file = open.file.capability.file;
    const uint64_t segment_count = GetSegmentIndex(kSize, open.file.segment_size) + 1;
    const Clock::time_point start_time = Clock::now();
    for (uint32_t index = 1; index < segment_count; index += kMaxSegmentsPerRequest) {
      Call(GetSegmentsRequest{.file = file,
                              .handle = open.handle,
                              .first_index = index,
                              .count = kMaxSegmentsPerRequest,
                              .allocate = true});
    }
    fmt::print("allocated {} segments in {:.2f} s\n", segment_count,
               ConvertToSeconds(Clock::now() - start_time));
    TimeCall("40TB-last-segments", GetLastSegmentsRequest{.file = file});
    Call(CloseRequest{.file = file, .handle = open.handle, .report = {.data_end = kSize}});
    Call(CloseRequest{.file = file,
                      .handle = TimeCall("40TB-open", OpenRequest{.path = {.path = "large"}}).handle});
    FAIRFS_CHECK(TimeCall("40TB-stat", StatRequest{.path = {.path = "large"}}).size == kSize);
    TimeCall("40TB-unlink", RemoveRequest{.path = {.path = "large"}});
    const Clock::time_point unlink_time = Clock::now();
    while (Call(GetClusterStatusRequest()).pending_deletion_count != 0) std::this_thread::sleep_for(20ms);
    fmt::print("purged its records in {:.2f} s\n", ConvertToSeconds(Clock::now() - unlink_time));
  }

  // The maximum latency of each line is the stall.
  void MeasureFailover() {
    const auto run_with_fault = [&](const std::string& name, pid_t pid, int signal_number) {
      std::thread fault([&] {
        std::this_thread::sleep_for(1s);
        kill(pid, signal_number);
      });
      Load load = MakeCreateLoad(name);
      load.duration = 4s;
      RunLoad(load);
      fault.join();
    };
    uint32_t leader = FindLeaderIndex(*loop_, client_);
    run_with_fault("pause-leader", cluster_.GetPid("metadata", leader), SIGSTOP);
    kill(cluster_.GetPid("metadata", leader), SIGCONT);
    for (uint32_t index = 0; index < ProcessCluster::kMemberCount; ++index) {
      run_with_fault(fmt::format("pause-etcd-{}", index), cluster_.GetPid("etcd", index), SIGSTOP);
      kill(cluster_.GetPid("etcd", index), SIGCONT);
      std::this_thread::sleep_for(1s);
    }
    leader = FindLeaderIndex(*loop_, client_);
    run_with_fault("kill-leader", cluster_.GetPid("metadata", leader), SIGKILL);
  }

  const BenchmarkOptions options_;
  ProcessCluster cluster_;
  const std::vector<Address> addresses_ = cluster_.config().ListMetadataAddresses();
  const std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
  RetryingClient client_{*loop_, loop_->CreateTransport({}), addresses_, 2s};
  const std::unique_ptr<EventLoop> storage_loop_ = EventLoop::Create();
  const std::unique_ptr<Transport> storage_transport_ = storage_loop_->CreateTransport({});
  FakeStorage storage_{*storage_loop_,
                       *storage_transport_,
                       cluster_.host() + ":0",
                       addresses_,
                       {kStorageServerCount, options_.disks_per_server, options_.flash_per_server}};
  std::thread storage_thread_;
  pid_t leader_pid_ = 0;  // At the start of the phase.
  std::atomic<uint64_t> file_count_ = 0;
};

}  // namespace
}  // namespace fairfs

int main(int argument_count, char** arguments) {
  fairfs::BenchmarkOptions options;
  CLI::App app("Measures the metadata servers");
  app.add_option("--directory", options.directory, "Holds the servers' data")->check(CLI::ExistingDirectory);
  app.add_flag("--keep", options.is_persistent, "Use the namespace in the directory, and leave it there");
  std::vector<std::string> phases = options.phases;
  phases.emplace_back("stdin");  // Runs the phases that standard input names.
  app.add_option("--phases", options.phases)->check(CLI::IsMember(phases));
  app.add_option("--files", options.file_count, "Files for the populate phase")
      ->check(CLI::Range(10'000, 1'000'000'000));
  app.add_option("--threads", options.thread_count)->check(CLI::Range(1, 64));
  app.add_option("--requests", options.request_count, "Operations in flight")->check(CLI::Range(64, 16384));
  app.add_option("--disks-per-server", options.disks_per_server)->check(CLI::Range(1, 256));
  app.add_option("--flash-per-server", options.flash_per_server)->check(CLI::Range(0, 16));
  app.add_option("--file-mib", options.checkpoint_file_mib, "Size of the files of the allocate phase")
      ->check(CLI::Range(2, 65536));
  app.add_option("--nodes", options.node_count, "Clients of the shared phase")->check(CLI::Range(64, 20'000));
  app.add_option("--seconds", options.duration_s, "Duration of a timed load")->check(CLI::Range(0.1, 3600.0));
  CLI11_PARSE(app, argument_count, arguments);

  fairfs::RaiseDescriptorLimit();
  fairfs::Benchmark benchmark(options);
  for (const std::string& phase : options.phases) {
    if (phase != "stdin") benchmark.RunPhase(phase);
    for (std::string name; phase == "stdin" && std::cin >> name;) benchmark.RunPhase(name);
  }
}
