// Many separately connected clients of one job read the same small files, through the caches that a mount
// uses:
//   shared_load CLUSTER_FILE CLIENTS FILES PROCESSES
// Each client also reads the first file again after every 20 others, and another job replaces that file once,
// when a quarter of the reads have ended. A third job opens a file of its own every 10 ms.
// Prints the time until all have read everything, the number of stale reads, and the third job's latency.
#include <absl/strings/numbers.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <deque>
#include <thread>

#include "common/cluster_config.h"
#include "fuse/metadata_cache.h"
#include "fuse/read_cache.h"
#include "rpc/blocking_call.h"
#include "rpc/socket.h"
#include "security/process_identity.h"

namespace fairfs {
namespace {

constexpr size_t kFileSize = kKiB;
constexpr uint32_t kRereadInterval = 20;  // In files.
constexpr Duration kOpenInterval = 10ms;

// In memory that the processes share. One process would need too many descriptors.
struct Experiment {
  ClusterConfig config;
  TransportOptions transport_options;
  uint32_t client_count = 0;
  uint32_t file_count = 0;
  FileId directory;
  std::atomic<bool> is_installed = false;
  std::atomic<uint32_t> registered_count = 0;
  std::atomic<uint32_t> finished_count = 0;
  std::atomic<uint64_t> loaded_count = 0;
  std::atomic<uint64_t> request_count = 0;
  std::atomic<uint64_t> stale_count = 0;
  std::atomic<uint64_t> expiry_count = 0;
  std::atomic<bool> is_replaced = false;
};

RequestContext BuildContext(std::string job) { return {{geteuid(), getegid()}, std::move(job)}; }

std::string BuildContents(uint32_t index, bool is_replacement) {
  return fmt::format("{:{}}", fmt::format("{} {}", index, is_replacement), kFileSize);
}

// A client on the calling thread, whose calls block.
class BlockingClient {
 public:
  BlockingClient(const Experiment& experiment, std::string job)
      : transport_(loop_->CreateTransport(experiment.transport_options)),
        core_(*loop_, *transport_, {experiment.config.ListMetadataAddresses()}),
        context_(BuildContext(std::move(job))) {}

  template <typename Request>
  typename Request::Reply Call(Request request) {
    request.context = context_;
    return RunUntilComplete<typename Request::Reply>(
               *loop_, [&](auto done) { core_.CallMetadata(request, {}, std::move(done)); })
        .value();
  }

  FileId MakeDirectory() {
    const std::string name = fmt::format("shared_load.{:x}", loop_->GenerateRandom());
    return FileId{
        Call(MakeNodeRequest{.path = {.path = name}, .type = FileType::kDirectory, .mode = 0755}).inode};
  }

  std::shared_ptr<FileHandle> Open(const PathReference& path, bool create) {
    const OpenRequest open{.context = context_, .path = path, .is_writable = create, .create = create};
    return RunUntilComplete<std::shared_ptr<FileHandle>>(
               *loop_, [&](auto done) { core_.Open(open, 0, {}, std::move(done)); })
        .value();
  }

  void Close(FileHandle& file) {
    FAIRFS_CHECK(RunUntilComplete<void>(*loop_, [&](auto done) { file.Close({}, std::move(done)); }));
  }

  void WriteFile(const PathReference& path, std::string_view data) {
    const std::shared_ptr<FileHandle> file = Open(path, /*create=*/true);
    FAIRFS_CHECK(
        RunUntilComplete<void>(*loop_, [&](auto done) { file->Write(0, data, {}, std::move(done)); }));
    Close(*file);
  }

  void Sleep(Duration duration) {
    loop_->ScheduleAfter(duration, [this] { loop_->Stop(); });
    loop_->Run();
  }

  TimePoint GetTime() const { return loop_->GetTime(); }

 private:
  const std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
  const std::unique_ptr<Transport> transport_;
  ClientCore core_;
  const RequestContext context_;
};

// Sends the requests of a mount whose process opens and reads each file in turn.
class Loader final : public LeaseCache {
 public:
  Loader(Experiment& experiment, EventLoop& loop)
      : experiment_(experiment),
        loop_(loop),
        transport_(loop.CreateTransport(experiment.transport_options)),
        core_(loop, *transport_, {experiment.config.ListMetadataAddresses(), kNoTimeout}) {
    data_.SetOpenPredicate([](FileId) { return false; });
    core_.GetLeaseClient().StartCaching(*this);
  }

  void WaitForRegistration(Task done) { core_.GetLeaseClient().WaitForRegistration(std::move(done)); }

  void LoadFiles(uint32_t index) {
    if (index == experiment_.file_count) {
      experiment_.request_count += core_.GetMetadataCallCount();
      ++experiment_.finished_count;
      return;
    }
    LoadFile(index, [this, index] {
      ++experiment_.loaded_count;
      const auto load_next = [this, index] { LoadFiles(index + 1); };
      (index + 1) % kRereadInterval == 0 ? LoadFile(0, load_next) : loop_.Post(load_next);
    });
  }

  void HandleNotice(const LeaseNotice& notice, NoticeCallback done) override {
    notice.kind == NoticeKind::kRevokeInode ? names_.Erase(notice.file) : data_.Erase(notice.file);
    done(false);
  }
  void HandleRenewal(TimePoint) override {}
  void HandleExpiry(Task done) override {
    ++experiment_.expiry_count;
    names_.Clear();
    data_.Clear();
    done();
  }

 private:
  void OpenFile(FileId file, Callback<std::shared_ptr<FileHandle>> done) {
    const OpenRequest open{.context = BuildContext("load"), .path = {file}};
    if (std::shared_ptr<FileHandle> kept = names_.Find(file) ? data_.FindHandle(open) : nullptr)
      return done(std::move(kept));
    core_.Open(open, 0, {},
               [this, open, erasure_count = data_.GetErasureCount(file),
                done = std::move(done)](Result<std::shared_ptr<FileHandle>> opened) mutable {
                 if (!opened) return done(std::move(opened));
                 std::shared_ptr<FileHandle> handle = data_.CloseWithLastOwner(std::move(*opened));
                 data_.Insert(open, erasure_count, handle);
                 done(std::move(handle));
               });
  }

  void LoadFile(uint32_t index, const std::function<void()>& done) {
    const auto check = [this, index, done,
                        was_replaced = experiment_.is_replaced.load()](const Buffer& data) {
      if (index != 0 || data.view() != BuildContents(0, /*is_replacement=*/true)) {
        FAIRFS_CHECK(data.view() == BuildContents(index, /*is_replacement=*/false));
        if (index == 0 && was_replaced) ++experiment_.stale_count;
      }
      done();
    };
    const auto read = [this, index, done, check](Result<std::shared_ptr<FileHandle>> file) {
      // After ESTALE the kernel repeats the lookup.
      if (!file && file.error().code == ErrorCode::kStaleHandle) {
        names_.Erase(experiment_.directory);
        return LoadFile(index, done);
      }
      data_.Read(*file.value(), 0, kFileSize, nullptr, {},
                 [file, check](Result<BufferList> data) { check(data.value().Concatenate()); });
    };
    names_.LookUp(
        {[] { return BuildContext("load"); }}, experiment_.directory, std::to_string(index),
        [this, read](Result<FileAttributes> found) { OpenFile(FileId{found.value().inode}, read); });
  }

  Experiment& experiment_;
  EventLoop& loop_;
  const std::unique_ptr<Transport> transport_;
  ClientCore core_;
  MetadataCache names_{loop_, core_};
  MountReadCache data_{loop_, core_.GetLeaseClient()};
};

// Serves the clients' leases until the parent process exits.
[[noreturn]] void RunLoaders(Experiment& experiment, uint32_t client_count) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  while (!experiment.is_installed) std::this_thread::sleep_for(10ms);
  const std::unique_ptr<EventLoop> loop = EventLoop::Create();
  std::deque<Loader> loaders;
  for (uint32_t index = 0; index < client_count; ++index)
    loaders.emplace_back(experiment, *loop).WaitForRegistration([&] { ++experiment.registered_count; });
  bool has_started = false;
  loop->SchedulePeriodically(1ms, [&] {
    if (experiment.registered_count < experiment.client_count || std::exchange(has_started, true)) return;
    for (Loader& loader : loaders) loader.LoadFiles(0);
  });
  loop->Run();
  std::_Exit(1);
}

bool HasChildExited() { return waitpid(-1, nullptr, WNOHANG) != 0; }

int RunExperiment(Experiment& experiment, uint32_t process_count) {
  const uint32_t client_count = experiment.client_count;
  for (uint32_t index = 0; index < process_count; ++index) {
    const pid_t child = fork();
    FAIRFS_CHECK(child >= 0);
    if (child == 0) RunLoaders(experiment, (client_count + index) / process_count);
  }
  BlockingClient installer(experiment, "install");
  experiment.directory = installer.MakeDirectory();
  for (uint32_t index = 0; index < experiment.file_count; ++index)
    installer.WriteFile({experiment.directory, std::to_string(index)}, BuildContents(index, false));
  const PathReference replacement{installer.MakeDirectory(), "replacement"};
  const PathReference other_file{installer.MakeDirectory(), "other"};
  installer.WriteFile(replacement, BuildContents(0, /*is_replacement=*/true));
  installer.WriteFile(other_file, "other");

  experiment.is_installed = true;
  while (experiment.registered_count < client_count) {
    FAIRFS_CHECK(!HasChildExited());
    installer.Sleep(1ms);
  }
  const TimePoint start_time = installer.GetTime();
  const uint64_t load_count = uint64_t{client_count} * experiment.file_count;
  Duration replacement_time{};
  std::thread replacer([&] {
    BlockingClient client(experiment, "install");
    while (experiment.loaded_count < load_count / 4) client.Sleep(1ms);
    const TimePoint rename_time = client.GetTime();
    client.Call(RenameRequest{.source = replacement, .destination = {experiment.directory, "0"}});
    experiment.is_replaced = true;
    replacement_time = client.GetTime() - rename_time;
  });
  BlockingClient other(experiment, "other");
  std::vector<Duration> latencies;
  do {
    const TimePoint open_time = other.GetTime();
    const std::shared_ptr<FileHandle> file = other.Open(other_file, /*create=*/false);
    latencies.push_back(other.GetTime() - open_time);
    other.Close(*file);
    other.Sleep(kOpenInterval);
    FAIRFS_CHECK(!HasChildExited());
  } while (experiment.finished_count < client_count);
  const Duration total_time = other.GetTime() - start_time;
  replacer.join();
  std::ranges::sort(latencies);
  fmt::print(
      "{} clients loaded {} files in {:.1f} s with {} metadata requests; {} stale reads; {} lease expiries\n"
      "the replacement took {:.0f} ms; another job's {} opens: median {:.1f} ms, p99 {:.1f} ms\n",
      client_count, experiment.file_count, ConvertToSeconds(total_time), experiment.request_count.load(),
      experiment.stale_count.load(), experiment.expiry_count.load(), 1e3 * ConvertToSeconds(replacement_time),
      latencies.size(), 1e3 * ConvertToSeconds(latencies[latencies.size() / 2]),
      1e3 * ConvertToSeconds(latencies[latencies.size() * 99 / 100]));
  return experiment.stale_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace fairfs

int main(int argument_count, char** arguments) {
  using namespace fairfs;
  std::array<uint32_t, 3> counts{};
  for (size_t index = 0; index < counts.size(); ++index) {
    if (argument_count != 5 || !absl::SimpleAtoi(arguments[index + 2], &counts[index]) ||
        counts[index] == 0) {
      fmt::print(stderr, "usage: shared_load CLUSTER_FILE CLIENTS FILES PROCESSES, with positive counts\n");
      return 2;
    }
  }
  const Result<ClusterConfig> config = LoadClusterConfig(arguments[1]);
  if (!config) {
    fmt::print(stderr, "{}\n", config.error().message);
    return 2;
  }
  RaiseDescriptorLimit();
  void* memory = mmap(nullptr, sizeof(Experiment), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  FAIRFS_CHECK(memory != MAP_FAILED);
  return RunExperiment(*new (memory) Experiment{*config, LoadClientTransportOptions(config->security).value(),
                                                counts[0], counts[1]},
                       counts[2]);
}
