// etcd and metadata servers as child processes on loopback, for tests and the benchmark.
#pragma once

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <map>
#include <random>

#include "metadata/metadata_server.h"
#include "metadata/test_peers.h"
#include "rpc/event_loop.h"

namespace fairfs {

// The children are forked without exec, so this process must not use gRPC or RocksDB itself.
class ProcessCluster {
 public:
  static constexpr uint32_t kMemberCount = 3;

  // With `is_persistent`, uses the data in `directory` and leaves it there. Otherwise creates a subdirectory,
  // and removes it at destruction.
  explicit ProcessCluster(const std::string& directory, bool is_persistent = false)
      : is_persistent_(is_persistent),
        directory_(is_persistent ? directory : directory + "/metadata-XXXXXX") {
    FAIRFS_CHECK(is_persistent || mkdtemp(directory_.data()) != nullptr);
    // etcd records its members' addresses, so a directory always gets the same ones.
    std::mt19937_64 random(std::filesystem::hash_value(std::filesystem::canonical(directory_)));
    host_ = fmt::format("127.{}.{}.{}", 1 + random() % 250, random() % 250, 1 + random() % 250);
    for (uint32_t index = 0; index < kMemberCount; ++index) {
      config_.etcd_members.push_back({fmt::format("{}:{}", host_, 9100 + index),
                                      fmt::format("{}:{}", host_, 9200 + index),
                                      fmt::format("{}/etcd{}", directory_, index)});
      config_.metadata_servers.push_back(
          {fmt::format("{}:{}", host_, 9300 + index), fmt::format("{}/metadata{}", directory_, index)});
    }
    for (uint32_t index = 0; index < kMemberCount; ++index) {
      StartEtcd(index);
      StartServer(index);
    }
  }

  ~ProcessCluster() {
    KillAll();
    if (!is_persistent_) std::filesystem::remove_all(directory_);
  }

  const ClusterConfig& config() const { return config_; }
  const std::string& directory() const { return directory_; }
  const std::string& host() const { return host_; }

  void StartEtcd(uint32_t index) {
    std::string members;
    for (uint32_t other = 0; other < kMemberCount; ++other) {
      members += fmt::format("{}etcd{}=http://{}", other == 0 ? "" : ",", other,
                             config_.etcd_members[other].peer_address);
    }
    const EtcdMemberConfig& member = config_.etcd_members[index];
    const std::string name = fmt::format("etcd{}", index);
    const std::string client_url = "http://" + member.client_address;
    const std::string peer_url = "http://" + member.peer_address;
    children_[name] = Fork(name, [&]() -> Result<void> {
      execlp("etcd", "etcd", "--name", name.c_str(), "--data-dir", member.directory.c_str(),
             "--listen-client-urls", client_url.c_str(), "--advertise-client-urls", client_url.c_str(),
             "--listen-peer-urls", peer_url.c_str(), "--initial-advertise-peer-urls", peer_url.c_str(),
             "--initial-cluster", members.c_str(), "--heartbeat-interval=50", "--election-timeout=400",
             "--pre-vote", "--snapshot-count=10000", nullptr);
      return MakeSystemError(errno, "cannot execute etcd");
    });
  }

  void StartServer(uint32_t index) {
    const std::string name = fmt::format("metadata{}", index);
    children_[name] = Fork(name, [&] { return RunMetadataServer(config_, index); });
  }

  // `kind` is "etcd" or "metadata".
  pid_t GetPid(std::string_view kind, uint32_t index) const {
    return children_.at(fmt::format("{}{}", kind, index));
  }
  void Kill(std::string_view kind, uint32_t index) {
    KillChild(children_.extract(fmt::format("{}{}", kind, index)).mapped());
  }
  void KillAll() {
    for (const auto& [name, pid] : std::exchange(children_, {})) KillChild(pid);
  }

  // Returns whether `function` succeeded in a child process.
  bool RunInChild(const std::function<Result<void>()>& function) const {
    int status = 0;
    FAIRFS_CHECK(waitpid(Fork("command", function), &status, 0) > 0);
    // A crash or a sanitizer's report must not pass for an error of `function`.
    const bool has_returned = WIFEXITED(status) && WEXITSTATUS(status) <= 1;
    if (!has_returned) std::cerr << std::ifstream(directory_ + "/command.log").rdbuf();
    FAIRFS_CHECK(has_returned);
    return status == 0;
  }

 private:
  pid_t Fork(const std::string& name, const std::function<Result<void>()>& function) const {
    fflush(nullptr);
    const pid_t pid = fork();
    FAIRFS_CHECK(pid >= 0);
    if (pid != 0) return pid;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    const int log =
        open(fmt::format("{}/{}.log", directory_, name).c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
    dup2(log, STDOUT_FILENO);
    dup2(log, STDERR_FILENO);
    closefrom(STDERR_FILENO + 1);
    const Result<void> result = function();
    if (!result) fmt::print(stderr, "{}\n", result.error().message);
    _exit(result ? 0 : 1);
  }

  static void KillChild(pid_t pid) {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  }

  const bool is_persistent_;
  std::string directory_;
  std::string host_;
  ClusterConfig config_;
  std::map<std::string, pid_t> children_;
};

// Runs `loop`, which is the client's executor, until `request` has a definite outcome. Aborts after 2
// minutes.
template <typename Request>
Result<typename Request::Reply> CallAndWait(EventLoop& loop, RetryingClient& client, Request request) {
  Result<typename Request::Reply> result;
  const TimerId timer =
      loop.ScheduleAfter(2min, [] { AbortOnFailedCheck("a reply arrives", __FILE__, __LINE__); });
  client.Send(client.Prepare(std::move(request)), [&](Result<typename Request::Reply> reply) {
    result = std::move(reply);
    loop.Stop();
  });
  loop.Run();
  loop.CancelTimer(timer);
  return result;
}

inline uint32_t FindLeaderIndex(EventLoop& loop, RetryingClient& client) {
  const auto servers = CallAndWait(loop, client, GetClusterStatusRequest()).value().metadata_servers;
  return std::ranges::find(servers, true, &MetadataServerStatus::is_leader) - servers.begin();
}

}  // namespace fairfs
