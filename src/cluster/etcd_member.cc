#include "cluster/etcd_member.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <span>
#include <thread>

#include "cluster/ports.h"
#include "cluster/process.h"
#include "common/file_io.h"
#include "common/parse.h"
#include "security/etcd_certificates.h"
#include "security/process_identity.h"

namespace fairfs {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kElectionWait = 10s;  // For reachable members to elect a leader among themselves.
constexpr Duration kRejoinTimeout = 60s;

// A copy or a restore cannot preserve the inode number and the change time of the anchor file.
std::string DescribeAnchor(const std::string& directory) {
  struct stat status {};
  if (stat((directory + "/anchor").c_str(), &status) != 0) return {};
  return fmt::format("{} {}.{:09}\n", status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

Result<void> MarkDirectoryTrusted(const std::string& directory) {
  FAIRFS_RETURN_IF_ERROR(ReplaceFile(directory + "/anchor", ""));
  return ReplaceFile(directory + "/identity", DescribeAnchor(directory));
}

struct ListedMember {
  std::string id;
  std::string name;  // Empty until the member has started.
  std::string peer_url;
};

class EtcdLauncher {
 public:
  EtcdLauncher(const ClusterConfig& config, uint32_t index)
      : config_(config), index_(index), member_(config.etcd_members[index]) {
    peer_addresses_ = config.ListEtcdAddresses();
    peer_addresses_.erase(peer_addresses_.begin() + index);
  }

  Result<void> Run(bool is_bootstrap) {
    if (IsListening(member_.client_address) || IsListening(member_.peer_address)) {
      return MakeError(ErrorCode::kAlreadyExists, "{} or {} is in use; is etcd member {} already running?",
                       member_.client_address, member_.peer_address, index_);
    }
    FAIRFS_RETURN_IF_ERROR(CreateDirectories(member_.directory));
    FAIRFS_RETURN_IF_ERROR(PrepareTls());
    const bool is_trusted = IsEtcdDirectoryTrusted(member_.directory);
    bool may_start_alone = ConsumeBootstrapFile() || is_bootstrap || is_trusted || peer_addresses_.empty();
    if (!may_start_alone) {
      spdlog::warn(
          "{} is empty or a copy: waiting for a quorum of the other members. At the first start of a new "
          "cluster, pass --bootstrap or create {}.",
          member_.directory, GetBootstrapPath());
    }
    while (!WaitForQuorum()) {
      if (!may_start_alone) {
        std::this_thread::sleep_for(kPollInterval);
        may_start_alone = ConsumeBootstrapFile();
        continue;
      }
      if (!is_trusted) FAIRFS_RETURN_IF_ERROR(MarkDirectoryTrusted(member_.directory));
      return ExecuteEtcd("new", ListConfiguredMembers());  // etcd ignores both if it finds a log.
    }
    const auto deadline = std::chrono::steady_clock::now() + kRejoinTimeout;
    Result<std::vector<ListedMember>> members = ReplaceMember();
    while (!members && members.error().code == ErrorCode::kUnavailable &&
           std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(kPollInterval);
      members = ReplaceMember();
    }
    if (!members) return ForwardError(members);
    FAIRFS_RETURN_IF_ERROR(MarkDirectoryTrusted(member_.directory));
    return ExecuteEtcd("existing", *members);
  }

 private:
  std::string GetName(size_t index) const { return fmt::format("{}-{}", config_.name, index); }
  std::string GetPeerUrl(size_t index) const { return FormatUrl(config_.etcd_members[index].peer_address); }

  std::string GetBootstrapPath() const { return member_.directory + ".bootstrap"; }

  // The file stands for --bootstrap under a service manager, whose command line must not keep that option.
  bool ConsumeBootstrapFile() const { return unlink(GetBootstrapPath().c_str()) == 0; }

  std::string FormatUrl(const std::string& address) const {
    return (config_.security.is_enabled() ? "https://" : "http://") + address;
  }

  Result<void> PrepareTls() {
    const Result<ServerIdentity> identity = LoadServerIdentity(config_.security, ServerKind::kMetadata);
    if (!identity) return ForwardError(identity);
    const std::optional<ClusterKey>& key = identity->key;
    if (!key) return {};
    const Result<HostPort> client = ParseAddress(member_.client_address);
    const Result<HostPort> peer = ParseAddress(member_.peer_address);
    if (!client || !peer) return ForwardError(client ? peer : client);
    Result<EtcdTlsArguments> tls =
        PrepareEtcdTls(*key, {client->host, peer->host}, member_.directory + "/tls");
    if (!tls) return ForwardError(tls);
    tls_ = std::move(*tls);
    return {};
  }

  std::vector<ListedMember> ListConfiguredMembers() const {
    std::vector<ListedMember> members(config_.etcd_members.size());
    for (size_t index = 0; index < members.size(); ++index) {
      members[index] = {.name = GetName(index), .peer_url = GetPeerUrl(index)};
    }
    return members;
  }

  Result<std::string> RunEtcdctl(std::vector<std::string> arguments,
                                 std::span<const std::string> endpoints = {}) const {
    arguments.insert(
        arguments.begin(),
        {"etcdctl", "--dial-timeout=1s", "--command-timeout=2s",
         fmt::format("--endpoints={}", fmt::join(endpoints.empty() ? peer_addresses_ : endpoints, ","))});
    arguments.insert(arguments.end(), tls_.etcdctl.begin(), tls_.etcdctl.end());
    return RunProgram(arguments);
  }

  // Returns whether the other members serve a linearizable read without this one.
  bool WaitForQuorum() const {
    const auto deadline = std::chrono::steady_clock::now() + kElectionWait;
    while (std::chrono::steady_clock::now() < deadline) {
      const size_t reachable_count = std::ranges::count_if(peer_addresses_, IsListening);
      if (2 * reachable_count <= config_.etcd_members.size()) return false;
      if (RunEtcdctl({"get", "quorum-probe"})) return true;
      std::this_thread::sleep_for(kPollInterval);
    }
    return false;
  }

  Result<std::vector<ListedMember>> ListMembers() const {
    const Result<std::string> output = RunEtcdctl({"member", "list"});
    if (!output) return ForwardError(output);
    std::vector<ListedMember> members;
    for (const absl::string_view line : absl::StrSplit(*output, '\n')) {
      const std::vector<std::string> fields = absl::StrSplit(line, ", ");
      if (fields.size() >= 5 && fields[1].ends_with("started"))
        members.push_back({fields[0], fields[2], fields[3]});
    }
    const auto is_ours = [&](const ListedMember& member) {
      return member.name.starts_with(config_.name + "-");
    };
    if (std::ranges::none_of(members, is_ours)) {
      return MakeError(ErrorCode::kInvalidArgument, "the etcd members at {} do not belong to cluster '{}'",
                       fmt::join(peer_addresses_, ", "), config_.name);
    }
    return members;
  }

  // Gives this member a new id and no log, and returns the new membership. May be repeated after a failure.
  Result<std::vector<ListedMember>> ReplaceMember() const {
    Result<std::vector<ListedMember>> members = ListMembers();
    if (!members) return members;
    // A crash from here on leaves an untrusted directory, so a removed id is never started.
    FAIRFS_RETURN_IF_ERROR(ReplaceFile(member_.directory + "/identity", ""));
    // The name identifies a member that has moved to another address, and the URL one that never started.
    const auto is_predecessor = [&](const ListedMember& member) {
      return member.name == GetName(index_) || member.peer_url == GetPeerUrl(index_);
    };
    for (const ListedMember& member : *members) {
      if (is_predecessor(member)) FAIRFS_RETURN_IF_ERROR(RunEtcdctl({"member", "remove", member.id}));
    }
    std::erase_if(*members, is_predecessor);
    std::error_code error;
    std::filesystem::remove_all(member_.directory + "/member", error);
    if (error) return MakeSystemError(error.value(), "cannot empty " + member_.directory);
    FAIRFS_RETURN_IF_ERROR(
        RunEtcdctl({"member", "add", GetName(index_), "--peer-urls=" + GetPeerUrl(index_)}));
    // etcd refuses to join if the peer that it asks has not applied the addition. A linearizable read
    // through each peer ensures that it has.
    for (const std::string& address : peer_addresses_) {
      std::ignore = RunEtcdctl({"get", "quorum-probe"}, {&address, 1});
    }
    spdlog::info("etcd member {} rejoins with a new id and an empty directory", index_);
    members->push_back({.name = GetName(index_), .peer_url = GetPeerUrl(index_)});
    return members;
  }

  Result<void> ExecuteEtcd(const std::string& state, const std::vector<ListedMember>& members) const {
    std::vector<std::string> entries(members.size());
    std::ranges::transform(members, entries.begin(), [](const ListedMember& member) {
      return (member.name.empty() ? member.id : member.name) + "=" + member.peer_url;
    });
    chmod(member_.directory.c_str(), 0700);  // etcd expects this mode.
    std::vector<std::string> arguments = {
        "etcd",
        "--name=" + GetName(index_),
        "--data-dir=" + member_.directory,
        "--listen-client-urls=" + FormatUrl(ResolveListenAddress(member_.client_address)),
        "--advertise-client-urls=" + FormatUrl(member_.client_address),
        "--listen-peer-urls=" + FormatUrl(ResolveListenAddress(member_.peer_address)),
        "--initial-advertise-peer-urls=" + GetPeerUrl(index_),
        fmt::format("--initial-cluster={}", fmt::join(entries, ",")),
        "--initial-cluster-state=" + state,
        "--initial-cluster-token=" + config_.name,
        "--heartbeat-interval=50",
        "--election-timeout=400",
        "--pre-vote",
        // The check refuses changes for five seconds after any peer connects; WaitForQuorum replaces it.
        "--strict-reconfig-check=false",
        "--auto-compaction-mode=periodic",
        "--auto-compaction-retention=1m",
        "--snapshot-count=10000",
        fmt::format("--quota-backend-bytes={}", 8 * kGiB),
        "--logger=zap",
        "--log-level=warn",
    };
    arguments.insert(arguments.end(), tls_.etcd.begin(), tls_.etcd.end());
    return ExecuteProgram(arguments);
  }

  const ClusterConfig& config_;
  const uint32_t index_;
  const EtcdMemberConfig& member_;
  std::vector<std::string> peer_addresses_;  // The client addresses of the other members.
  EtcdTlsArguments tls_;
};

}  // namespace

bool IsEtcdDirectoryTrusted(const std::string& directory) {
  const Result<std::string> identity = ReadSmallFile(directory + "/identity", kKiB);
  std::error_code error;
  return identity && !identity->empty() && *identity == DescribeAnchor(directory) &&
         !std::filesystem::is_empty(directory + "/member/wal", error) && !error;
}

Result<void> RunEtcdMember(const ClusterConfig& config, uint32_t index, bool is_bootstrap) {
  FAIRFS_CHECK(index < config.etcd_members.size());
  return EtcdLauncher(config, index).Run(is_bootstrap);
}

}  // namespace fairfs
