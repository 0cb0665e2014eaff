// Metadata servers and their peers in virtual time, for tests.
#pragma once

#include <spdlog/spdlog.h>

#include <cstring>

#include "common/checksum.h"
#include "common/test_support.h"
#include "fakes/memory_log.h"
#include "fakes/memory_store.h"
#include "fakes/memory_transport.h"
#include "metadata/metadata_service.h"
#include "metadata/test_peers.h"

namespace fairfs {

// Runs tasks on another executor until it is killed, and holds them back while it is paused.
class PausableExecutor final : public Executor {
 public:
  explicit PausableExecutor(Executor& parent) : parent_(parent) {}

  TimePoint GetTime() const override { return parent_.GetTime(); }
  WallTime GetWallTime() const override { return parent_.GetWallTime() + clock_lead_; }
  uint64_t GenerateRandom() override { return parent_.GenerateRandom(); }
  void Post(Task task) override { ScheduleAt(GetTime(), std::move(task)); }
  void CancelTimer(TimerId timer) override { parent_.CancelTimer(timer); }
  TimerId ScheduleAt(TimePoint time, Task task) override {
    return parent_.ScheduleAt(time, [this, task = std::move(task)]() mutable {
      if (is_killed_) return;
      if (is_paused_) return held_tasks_.push_back(std::move(task));
      task();
    });
  }

  void StepWallClock(Duration step) { clock_lead_ += step; }
  void Kill() { is_killed_ = true; }
  void Pause() { is_paused_ = true; }
  void Resume() {
    is_paused_ = false;
    for (Task& task : std::exchange(held_tasks_, {})) {
      if (!is_killed_) task();
    }
  }

 private:
  Executor& parent_;
  Duration clock_lead_{};
  bool is_killed_ = false;
  bool is_paused_ = false;
  std::vector<Task> held_tasks_;
};

inline void SignForTest(Capability& capability) {
  capability.signature = {};
  const uint32_t checksum = ComputeChecksum(Encode(capability));
  std::memcpy(capability.signature.data(), &checksum, sizeof(checksum));
}

class TestCluster {
 public:
  static constexpr uint32_t kDiskCount = 4;

  struct Server {
    Server(TestCluster& cluster, PausableExecutor& executor, size_t index)
        : executor(executor),
          transport(cluster.network.CreateTransport(executor, fmt::format("metadata{}", index))),
          log(executor, cluster.log_state),
          store(executor, cluster.images[index]),
          service(executor, *transport, log, store,
                  {.addresses = cluster.addresses,
                   .index = index,
                   .cache_bytes = 8 * kKiB,
                   .sign_capability = SignForTest,
                   .are_peers_authenticated = true,
                   .on_failure = [this](const Error& error) { failure = error; }}) {}

    PausableExecutor& executor;
    std::unique_ptr<Transport> transport;
    MemoryLog log;
    MemoryStore store;
    MetadataService service;
    std::optional<Error> failure;
  };

  explicit TestCluster(size_t server_count = 3, uint64_t seed = 1, FakeStorage::Shape shape = {kDiskCount})
      : executor(seed), images(server_count), servers(server_count) {
    spdlog::set_level(spdlog::level::err);
    for (size_t index = 0; index < server_count; ++index)
      addresses.push_back(fmt::format("metadata{}:1", index));
    for (size_t index = 0; index < server_count; ++index) Start(index);
    storage.emplace(executor, *storage_transport, "storage:1", addresses, shape);
    executor.RunFor(1s);
  }

  void Start(size_t index) {
    servers[index] = std::make_unique<Server>(*this, process_executors_.emplace_back(executor), index);
    FAIRFS_CHECK(servers[index]->service.Start().has_value());
  }

  // Loses everything that the server has not flushed.
  void Kill(size_t index) {
    servers[index]->executor.Kill();
    servers[index].reset();
  }

  size_t WaitForLeader() {
    const auto find_leader = [&] {
      return std::ranges::find_if(servers,
                                  [](const auto& server) { return server && server->service.IsLeader(); });
    };
    FAIRFS_CHECK(executor.RunUntil([&] { return find_leader() != servers.end(); }));
    return find_leader() - servers.begin();
  }

  ManualExecutor executor;

 private:
  std::deque<PausableExecutor> process_executors_;

 public:
  MemoryNetwork network;
  MemoryLogState log_state;
  std::vector<Address> addresses;
  std::vector<MemoryStoreImage> images;
  std::vector<std::unique_ptr<Server>> servers;

  std::unique_ptr<Transport> storage_transport = network.CreateTransport(executor, "storage");
  std::optional<FakeStorage> storage;
};

class TestClient : public RetryingClient {
 public:
  explicit TestClient(TestCluster& cluster, uint32_t uid = 0, bool has_cluster_key = true,
                      std::vector<uint32_t> groups = {})
      : RetryingClient(
            cluster.executor,
            cluster.network.CreateTransport(cluster.executor, "client",
                                            {has_cluster_key, uid, /*gid=*/uid, std::move(groups)}),
            cluster.addresses),
        executor_(cluster.executor) {
    context.credentials = {.uid = uid, .gid = uid};
  }

  template <typename Request>
  Result<typename Request::Reply> CallPrepared(const Request& request, Duration timeout = 60s) {
    return WaitForResult<typename Request::Reply>(
        executor_, [&](auto done) { Send(request, std::move(done)); }, timeout);
  }

  template <typename Request>
  Result<typename Request::Reply> Call(Request request) {
    return CallPrepared(Prepare(std::move(request)));
  }

  // Makes one attempt at one server.
  template <typename Request>
  Result<typename Request::Reply> CallServer(const Address& address, const Request& request) {
    return WaitForResult<typename Request::Reply>(
        executor_, [&](auto done) { SendRequest(transport(), address, request, 10s, std::move(done)); });
  }

  Result<FileAttributes> Stat(const std::string& path) { return Call(StatRequest{.path = {.path = path}}); }
  Result<FileAttributes> MakeDirectory(const std::string& path, uint32_t mode = 0755) {
    return Call(MakeNodeRequest{.path = {.path = path}, .mode = mode});
  }
  Result<FileAttributes> MakeFile(const std::string& path, uint32_t mode = 0644) {
    return Call(MakeNodeRequest{.path = {.path = path}, .type = FileType::kRegular, .mode = mode});
  }
  Result<RemoveReply> Unlink(const std::string& path) { return Call(RemoveRequest{.path = {.path = path}}); }
  Result<OpenReply> OpenForWriting(const std::string& path) {
    return Call(OpenRequest{.path = {.path = path}, .is_writable = true, .create = true});
  }
  Result<EmptyReply> Close(const OpenReply& open, WriteReport report = {}) {
    return Call(CloseRequest{.file = open.file.capability.file, .handle = open.handle, .report = report});
  }
  Result<FileView> Allocate(const OpenReply& open, uint32_t first_index, uint32_t count) {
    return Call(GetSegmentsRequest{.file = open.file.capability.file,
                                   .handle = open.handle,
                                   .first_index = first_index,
                                   .count = count,
                                   .allocate = true});
  }

 private:
  ManualExecutor& executor_;
};

}  // namespace fairfs
