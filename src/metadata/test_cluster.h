// Metadata servers, a recording stand-in for the storage servers, and clients, in virtual time. For tests.
#pragma once

#include <set>

#include "common/test_support.h"
#include "metadata/memory_log.h"
#include "metadata/memory_store.h"
#include "metadata/metadata_service.h"
#include "protocol/leader_client.h"
#include "protocol/metadata_messages.h"
#include "protocol/storage_messages.h"
#include "rpc/memory_transport.h"

namespace fairfs {

// Runs tasks on another executor until it is killed, and holds them back while it is paused.
class ProcessExecutor final : public Executor {
 public:
  explicit ProcessExecutor(Executor& parent) : parent_(parent) {}

  TimePoint GetTime() const override { return parent_.GetTime(); }
  WallTime GetWallTime() const override { return parent_.GetWallTime(); }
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
  bool is_killed_ = false;
  bool is_paused_ = false;
  std::vector<Task> held_tasks_;
};

class TestCluster {
 public:
  static constexpr uint32_t kDiskCount = 4;

  struct Server {
    Server(TestCluster& cluster, ProcessExecutor& executor, size_t index)
        : executor(executor),
          transport(cluster.network.CreateTransport(executor, fmt::format("metadata{}", index))),
          log(executor, cluster.log_state),
          store(executor, cluster.images[index]),
          service(executor, *transport, log, store,
                  {.addresses = cluster.addresses,
                   .index = index,
                   .cache_bytes = 8 * kKiB,
                   .on_failure = [this](const Error& error) { failure = error; }}) {}

    ProcessExecutor& executor;
    std::unique_ptr<Transport> transport;
    MemoryLog log;
    MemoryStore store;
    MetadataService service;
    std::optional<Error> failure;
  };

  explicit TestCluster(size_t server_count = 3, uint64_t seed = 1)
      : executor(seed), images(server_count), servers(server_count) {
    for (size_t index = 0; index < server_count; ++index)
      addresses.push_back(fmt::format("metadata{}:1", index));
    for (size_t index = 0; index < server_count; ++index) Start(index);
    StartStorage();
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
  std::deque<ProcessExecutor> process_executors_;

 public:
  MemoryNetwork network;
  MemoryLogState log_state;
  std::vector<Address> addresses;
  std::vector<MemoryStoreImage> images;
  std::vector<std::unique_ptr<Server>> servers;

  bool is_storage_refusing = false;
  std::vector<TruncateObjectRequest> truncations;
  std::set<std::pair<FileId, DiskId>> deletions;
  ClusterMap storage_map;
  JobTable storage_job_table;

 private:
  void StartStorage() {
    storage_transport_ = network.CreateTransport(executor, "storage");
    storage_leader_.emplace(*storage_transport_, addresses);
    storage_dispatcher_.Register<TruncateObjectRequest>(
        [this](const Peer&, const TruncateObjectRequest& request, Callback<EmptyReply> done) {
          if (is_storage_refusing) return done(MakeError(ErrorCode::kUnavailable, "refused"));
          truncations.push_back(request);
          done(EmptyReply());
        });
    storage_dispatcher_.Register<DeleteFilesRequest>(
        [this](const Peer&, const DeleteFilesRequest& request, Callback<EmptyReply> done) {
          if (is_storage_refusing) return done(MakeError(ErrorCode::kUnavailable, "refused"));
          for (const FileId file : request.files) deletions.emplace(file, request.disk);
          done(EmptyReply());
        });
    FAIRFS_CHECK(storage_dispatcher_.Listen(*storage_transport_, "storage:1").has_value());
    executor.SchedulePeriodically(kHeartbeatInterval, [this] {
      for (uint32_t index = 0; index < kDiskCount; ++index) SendHeartbeat(index);
    });
  }

  void SendHeartbeat(uint32_t index) {
    const HeartbeatRequest heartbeat{
        .server = ServerId{index},
        .failure_domain = fmt::format("rack{}", index),
        .address = "storage:1",
        .map_version = storage_map.version,
        .job_table_version = storage_job_table.version,
        .disks = {{.uuid = index + 1U, .incarnation = 1, .capacity_bytes = kTiB, .free_bytes = kTiB}}};
    storage_leader_->Send(heartbeat, kHeartbeatInterval, [this](Result<HeartbeatReply> reply) {
      if (!reply) return;
      storage_map.ApplyUpdate(reply->map_update);
      storage_job_table = reply->job_table.value_or(storage_job_table);
    });
  }

  std::unique_ptr<Transport> storage_transport_;
  std::optional<LeaderClient> storage_leader_;
  Dispatcher storage_dispatcher_;
};

class TestClient {
 public:
  explicit TestClient(TestCluster& cluster, uint32_t uid = 0, bool has_cluster_key = true)
      : context{.credentials = {.uid = uid, .gid = uid},
                .id = {.client = {cluster.executor.GenerateRandom()}}},
        executor_(cluster.executor),
        transport_(
            cluster.network.CreateTransport(executor_, "client", {.is_server = has_cluster_key, .uid = uid})),
        leader_(*transport_, cluster.addresses) {}

  // Gives `request` a context with the next sequence.
  template <typename Request>
  Request Prepare(Request request) {
    request.context = context;
    request.context.id.sequence = ++context.id.sequence;
    pending_sequences_.insert(context.id.sequence);
    request.context.id.completed_below = *pending_sequences_.begin();
    return request;
  }

  // Repeats a prepared request until it has a definite outcome.
  template <typename Request>
  void Send(const Request& request, Callback<typename Request::Reply> done) {
    leader_.Send(request, 500ms,
                 [this, request, done = std::move(done)](Result<typename Request::Reply> reply) mutable {
                   if (reply || reply.error().code == ErrorCode::kWouldBlock ||
                       ClassifyError(reply.error().code) == ErrorClass::kPermanent) {
                     pending_sequences_.erase(request.context.id.sequence);
                     return done(std::move(reply));
                   }
                   executor_.ScheduleAfter(20ms, [this, request, done = std::move(done)]() mutable {
                     Send(request, std::move(done));
                   });
                 });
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
        executor_, [&](auto done) { SendRequest(*transport_, address, request, 10s, std::move(done)); });
  }

  Result<FileAttributes> Stat(const std::string& path) { return Call(StatRequest{.path = {.path = path}}); }
  Result<FileAttributes> MakeDirectory(const std::string& path, uint32_t mode = 0755) {
    return Call(MakeNodeRequest{.path = {.path = path}, .mode = mode});
  }
  Result<FileAttributes> MakeFile(const std::string& path, uint32_t mode = 0644) {
    return Call(MakeNodeRequest{.path = {.path = path}, .type = FileType::kRegular, .mode = mode});
  }
  Result<EmptyReply> Unlink(const std::string& path) { return Call(RemoveRequest{.path = {.path = path}}); }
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

  RequestContext context;

 private:
  ManualExecutor& executor_;
  std::unique_ptr<Transport> transport_;
  LeaderClient leader_;
  std::set<uint64_t> pending_sequences_;
};

}  // namespace fairfs
