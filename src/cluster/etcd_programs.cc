#include "cluster/etcd_programs.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/ports.h"
#include "cluster/process.h"
#include "common/parse.h"

namespace fairfs {

Result<EtcdPrograms> EtcdPrograms::Create(const ClusterConfig& config, uint32_t index,
                                          const std::optional<ClusterKey>& key) {
  EtcdPrograms programs(config, index);
  if (!key) return programs;
  const EtcdMemberConfig& member = config.etcd_members[index];
  const Result<HostPort> client = ParseAddress(member.client_address);
  const Result<HostPort> peer = ParseAddress(member.peer_address);
  if (!client || !peer) return ForwardError(client ? peer : client);
  Result<EtcdTlsArguments> tls = PrepareEtcdTls(*key, {client->host, peer->host}, member.directory + "/tls");
  if (!tls) return ForwardError(tls);
  programs.tls_ = std::move(*tls);
  return programs;
}

std::string EtcdPrograms::FormatUrl(const std::string& address) const {
  return (config_.security.is_enabled() ? "https://" : "http://") + address;
}

ListedEtcdMember EtcdPrograms::DescribeMember(size_t index) const {
  return {.name = fmt::format("{}-{}", config_.name, index),
          .peer_url = FormatUrl(config_.etcd_members[index].peer_address)};
}

Result<std::string> EtcdPrograms::RunEtcdctl(const std::string& endpoint,
                                             std::vector<std::string> arguments) const {
  arguments.insert(arguments.begin(),
                   {"etcdctl", "--dial-timeout=1s", "--command-timeout=2s", "--endpoints=" + endpoint});
  arguments.insert(arguments.end(), tls_.etcdctl.begin(), tls_.etcdctl.end());
  return RunProgram(arguments);
}

Result<std::vector<ListedEtcdMember>> EtcdPrograms::ListMembers(const std::string& endpoint) const {
  const Result<std::string> output = RunEtcdctl(endpoint, {"member", "list"});
  if (!output) return ForwardError(output);
  std::vector<ListedEtcdMember> members;
  for (const absl::string_view line : absl::StrSplit(*output, '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, ", ");
    uint64_t id = 0;
    if (fields.size() >= 5 && fields[1].ends_with("started") && absl::SimpleHexAtoi(fields[0], &id))
      members.push_back({id, fields[2], fields[3]});
  }
  const auto is_ours = [&](const ListedEtcdMember& member) {
    return member.name.starts_with(config_.name + "-");
  };
  if (std::ranges::none_of(members, is_ours)) {
    return MakeError(ErrorCode::kInvalidArgument, "the etcd member at {} does not belong to cluster '{}'",
                     endpoint, config_.name);
  }
  return members;
}

Result<void> EtcdPrograms::RemoveMember(const std::string& endpoint, uint64_t id) const {
  FAIRFS_RETURN_IF_ERROR(RunEtcdctl(endpoint, {"member", "remove", fmt::format("{:x}", id)}));
  return {};
}

Result<void> EtcdPrograms::AddOwnMember(const std::string& endpoint) const {
  const ListedEtcdMember member = DescribeMember(index_);
  FAIRFS_RETURN_IF_ERROR(
      RunEtcdctl(endpoint, {"member", "add", member.name, "--peer-urls=" + member.peer_url}));
  return {};
}

std::vector<std::string> EtcdPrograms::BuildCommand(const std::string& client_address,
                                                    bool may_campaign) const {
  const EtcdMemberConfig& member = config_.etcd_members[index_];
  std::vector<std::string> arguments = {
      "etcd",
      "--name=" + DescribeMember(index_).name,
      "--data-dir=" + member.directory,
      "--listen-client-urls=" + FormatUrl(ResolveListenAddress(client_address)),
      "--advertise-client-urls=" + FormatUrl(member.client_address),
      "--listen-peer-urls=" + FormatUrl(ResolveListenAddress(member.peer_address)),
      "--initial-advertise-peer-urls=" + DescribeMember(index_).peer_url,
      "--initial-cluster-token=" + config_.name,
      "--heartbeat-interval=50",
      fmt::format("--election-timeout={}", may_campaign ? 400 : 50'000),  // The latter is etcd's maximum.
      fmt::format("--initial-election-tick-advance={}", may_campaign),
      "--pre-vote",
      // The check refuses changes for five seconds after any peer connects. The launcher checks the quorum.
      "--strict-reconfig-check=false",
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=1m",
      "--snapshot-count=10000",
      fmt::format("--quota-backend-bytes={}", 8 * kGiB),
      "--logger=zap",
      "--log-level=warn",
  };
  arguments.insert(arguments.end(), tls_.etcd.begin(), tls_.etcd.end());
  return arguments;
}

std::vector<std::string> EtcdPrograms::BuildInitialCommand(
    const std::string& state, const std::vector<ListedEtcdMember>& members) const {
  std::vector<std::string> entries(members.size());
  std::ranges::transform(members, entries.begin(), [](const ListedEtcdMember& member) {
    return (member.name.empty() ? std::to_string(member.id) : member.name) + "=" + member.peer_url;
  });
  std::vector<std::string> arguments = BuildCommand(config_.etcd_members[index_].client_address);
  arguments.push_back(fmt::format("--initial-cluster={}", fmt::join(entries, ",")));
  arguments.push_back("--initial-cluster-state=" + state);
  return arguments;
}

}  // namespace fairfs
