#include "common/cluster_config.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <limits>
#include <map>
#include <set>

#include "common/parse.h"
#include "common/pool_names.h"
#include "common/shard_assignment.h"
#include "common/toml_table.h"

namespace fairfs {
namespace {

constexpr size_t kMaxClusterNameLength = 64;
constexpr std::array<std::string_view, 4> kPolicyNames = {"fair", "per_server", "arrival", "in_place"};
constexpr std::array<std::string_view, 3> kWaitingNames = {"none", "fixed", "adaptive"};

constexpr std::pair<std::string_view, bool SchedulerConfig::*> kSwitches[] = {
    {"service_notes", &SchedulerConfig::use_service_notes},
    {"job_counters", &SchedulerConfig::use_job_counters},
    {"burst_credit", &SchedulerConfig::use_burst_credit},
    {"ordering_keys", &SchedulerConfig::use_ordering_keys},
    {"load_aware_placement", &SchedulerConfig::use_load_aware_placement},
    {"sorting", &SchedulerConfig::use_sorting},
    {"merging", &SchedulerConfig::use_merging},
    {"read_ahead", &SchedulerConfig::use_read_ahead},
};

// These keys are for comparisons: set one only to measure what the default gains. The baselines are off for
// the following reasons.
// - `policy = "per_server"` needs no service notes or counters, but the median of the worst job's share falls
//   from 0.93 to 0.58 (journal/one-tag-rule.md).
// - `policy = "arrival"` is a plain queue, in which a wide burst takes a narrow job from 61 to 6 MiB/s
//   (journal/policy-scenarios.md, docs/policies.md).
// - `policy = "in_place"` models a store without a log. It writes at 9% of the limit, against 95%
//   (journal/aioli.md).
// - `waiting = "fixed"` gains 1% with slow flushes, but costs a lone blocking writer a fifth. `"none"` gains
//   the same 1%, but costs a few writers on such disks 43% (journal/aioli.md).
void ReadBaselineKeys(const TomlTable& table, SchedulerConfig& config) {
  table.ReadEnum("policy", config.policy, kPolicyNames);
  table.ReadEnum("waiting", config.waiting, kWaitingNames);
  for (const auto& [key, member] : kSwitches) table.ReadBool(key, config.*member);
}

void ReadMigration(const TomlTable& table, MigrationConfig& config) {
  table.ReadBool("automatic", config.is_automatic);
  double cold_age_s = ConvertToSeconds(config.cold_age);
  table.ReadNumber("cold_age_s", cold_age_s, 0, 1e9);
  config.cold_age = ConvertFromSeconds(cold_age_s);
}

std::string FormatMigration(const MigrationConfig& config) {
  if (config == MigrationConfig()) return "";
  return fmt::format("\n[migration]\nautomatic = {}\ncold_age_s = {}\n", config.is_automatic,
                     ConvertToSeconds(config.cold_age));
}

// Returns the [baseline] table, or an empty string if every key has its default.
std::string FormatBaseline(const SchedulerConfig& config) {
  const SchedulerConfig defaults;
  std::string text;
  if (config.policy != defaults.policy)
    text += fmt::format("policy = \"{}\"\n", kPolicyNames.at(static_cast<size_t>(config.policy)));
  if (config.waiting != defaults.waiting)
    text += fmt::format("waiting = \"{}\"\n", kWaitingNames.at(static_cast<size_t>(config.waiting)));
  for (const auto& [key, member] : kSwitches) {
    if (config.*member != defaults.*member) text += fmt::format("{} = {}\n", key, config.*member);
  }
  return text.empty() ? text : "\n[baseline]\n" + text;
}

const std::string& GetShardHost(const StorageServerConfig& server, uint32_t shard_index) {
  return server.shard_hosts.empty() ? server.host
                                    : server.shard_hosts[shard_index % server.shard_hosts.size()];
}

// Reads the sections of one file, and rejects a port or path that two of them use on the same host.
class ConfigReader {
 public:
  explicit ConfigReader(std::filesystem::path directory) : directory_(std::move(directory)) {}

  EtcdMemberConfig ReadEtcdMember(const TomlTable& table, size_t index) {
    owner_ = fmt::format("etcd[{}]", index);
    table.Require({"client_address", "peer_address", "directory"});
    return {ReadAddress(table, "client_address"), ReadAddress(table, "peer_address"),
            ReadPath(table, "directory")};
  }

  MetadataServerConfig ReadMetadataServer(const TomlTable& table, size_t index) {
    owner_ = fmt::format("metadata[{}]", index);
    table.Require({"address", "directory"});
    return {ReadAddress(table, "address"), ReadPath(table, "directory")};
  }

  StorageServerConfig ReadStorageServer(const TomlTable& table, size_t index) {
    owner_ = fmt::format("storage[{}]", index);
    StorageServerConfig server;
    table.Require({"host", "port", "disks"});
    table.ReadString("host", server.host);
    if (!IsReachableHost(server.host)) {
      table.Reject("host", "expected a host name or IP address that clients can reach, without a port");
    }
    host_ = server.host = absl::AsciiStrToLower(server.host);
    table.ReadInteger("port", server.port, 1, UINT16_MAX);
    table.ReadString("rack", server.rack);
    for (const TomlTable& disk : table.GetTableList("disks", kMaxDisksPerServer)) {
      server.disks.push_back(ReadDisk(disk));
    }
    if (server.disks.empty()) table.Reject("disks", "expected at least one disk, also for a drained server");
    server.shard_count = ComputeDefaultShardCount(server.disks);
    table.ReadInteger("shard_count", server.shard_count, 1, std::ssize(ListSlots(server.disks)));
    table.ReadStringList("shard_hosts", server.shard_hosts);
    for (std::string& host : server.shard_hosts) absl::AsciiStrToLower(&host);
    if (server.shard_hosts.size() > server.shard_count ||
        !std::ranges::all_of(server.shard_hosts, IsReachableHost)) {
      table.Reject(
          "shard_hosts",
          fmt::format("expected at most {} host names or IP addresses that clients can reach, without ports",
                      server.shard_count));
    }
    if (server.port + server.shard_count > UINT16_MAX + 1) {
      table.Reject("port", fmt::format("the ports of {} shards would pass 65535", server.shard_count));
    }
    for (uint32_t shard = 0; shard < server.shard_count; ++shard) {
      host_ = GetShardHost(server, shard);
      ClaimResource(table, "port", fmt::format("port {}", server.port + shard));
    }
    return server;
  }

 private:
  static bool IsWildcard(std::string_view host) { return host == "0.0.0.0" || host == "::"; }
  static bool IsReachableHost(const std::string& host) {
    return ParseAddress(FormatAddress(host, 1)) && !IsWildcard(host);
  }

  DiskConfig ReadDisk(const TomlTable& table) {
    table.Require({"path"});
    DiskConfig disk{.path = ReadPath(table, "path")};
    table.ReadSize("size", disk.size, kMinDiskSize, 1024 * kTiB);
    // `sparse` lets disk files exceed the host's free space. It is off because a write then fails once the
    // host is full. `model` makes memory or a fast drive behave as a known disk, and is off because it only
    // adds delay. Both are for trials and benchmarks (journal/local-cluster-and-benchmark.md).
    table.ReadBool("sparse", disk.is_sparse);
    if (table.Contains("model")) disk.model = ReadDiskModelConfig(table.GetTable("model"));
    if (table.Contains("pool")) disk.pool = ReadPoolName(table);
    table.ReadInteger("partition_count", disk.partition_count, 1, kMaxPartitionCount);
    return disk;
  }

  std::string ReadPoolName(const TomlTable& table) {
    std::string name;
    table.ReadString("pool", name);
    absl::AsciiStrToLower(&name);
    if (!IsValidPoolName(name)) {
      table.Reject("pool", fmt::format("expected 1 to {} letters, digits, '-' and '_', other than \"{}\"",
                                       kMaxPoolNameLength, kDefaultPoolKeyword));
    }
    pool_names_.insert(name);
    if (pool_names_.size() > kMaxPoolCount)
      table.Reject("pool", fmt::format("the file names more than {} pools", kMaxPoolCount));
    return name;
  }

  std::string ReadAddress(const TomlTable& table, std::string_view key) {
    std::string text;
    table.ReadString(key, text);
    const Result<HostPort> address = ParseAddress(text);
    if (!address || IsWildcard(address->host)) {
      table.Reject(key, address ? "expected an address that peers can reach" : address.error().message);
      return {};
    }
    host_ = absl::AsciiStrToLower(address->host);
    ClaimResource(table, key, fmt::format("port {}", address->port));
    return FormatAddress(host_, address->port);
  }

  std::string ReadPath(const TomlTable& table, std::string_view key) {
    std::string path;
    table.ReadString(key, path);
    path = (directory_ / path).lexically_normal();
    if (path.size() > 1 && path.back() == '/') path.pop_back();
    ClaimResource(table, key, "path " + path);
    return path;
  }

  void ClaimResource(const TomlTable& table, std::string_view key, const std::string& resource) {
    const auto [entry, is_new] = owners_.try_emplace({host_, resource}, owner_);
    if (is_new) return;
    table.Reject(key, fmt::format("{} on {} is already used by {}", resource, host_, entry->second));
  }

  std::filesystem::path directory_;
  std::string owner_;  // The section being read.
  std::string host_;   // Its host.
  std::map<std::pair<std::string, std::string>, std::string> owners_;
  std::set<std::string> pool_names_;
};

Result<ClusterConfig> ReadClusterConfig(const Result<TomlTable>& root, const std::string& path) {
  if (!root) return ForwardError(root);
  ClusterConfig config;
  root->ReadString("name", config.name);
  root->ReadNumber("scrub_period_days", config.scrub_period_days, 0.0001, 3650);
  const auto is_name_character = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_';
  };
  if (config.name.size() > kMaxClusterNameLength || !std::ranges::all_of(config.name, is_name_character)) {
    root->Reject("name",
                 fmt::format("expected at most {} letters, digits, '-' and '_'", kMaxClusterNameLength));
  }
  ConfigReader reader(std::filesystem::absolute(path).parent_path());
  for (const TomlTable& table : root->GetTableList("etcd", kMaxReplicatedServerCount)) {
    config.etcd_members.push_back(reader.ReadEtcdMember(table, config.etcd_members.size()));
  }
  for (const TomlTable& table : root->GetTableList("metadata", kMaxReplicatedServerCount)) {
    config.metadata_servers.push_back(reader.ReadMetadataServer(table, config.metadata_servers.size()));
  }
  if (config.metadata_servers.empty()) root->Reject("metadata", "expected at least one [[metadata]] table");
  for (const TomlTable& table : root->GetTableList("storage", kMaxServerCount)) {
    config.storage_servers.push_back(reader.ReadStorageServer(table, config.storage_servers.size()));
  }
  // Cluster files of release 0.1.0 have the keys of [baseline] in [scheduler].
  ReadSchedulerConfig(root->GetTable("scheduler"), config.scheduler);
  ReadBaselineKeys(root->GetTable("baseline"), config.scheduler);
  ReadMigration(root->GetTable("migration"), config.migration);
  config.security = ReadSecurityConfig(root->GetTable("security"))
                        .ResolvePaths(std::filesystem::absolute(path).parent_path());
  config.security.cluster_name = config.name;
  FAIRFS_RETURN_IF_ERROR(root->Finish());
  return config;
}

std::string FormatPath(const std::string& path, const std::string& directory) {
  return QuoteTomlString(path.starts_with(directory + "/") ? path.substr(directory.size() + 1) : path);
}

std::string FormatSecurity(const SecurityConfig& security, const std::string& directory) {
  if (!security.is_enabled()) return "\n[security]\nenabled = false\n";
  std::string text = fmt::format("\n[security]\nkey_file = {}\n", FormatPath(security.key_file, directory));
  if (security.munge_socket.empty()) return text;
  return text + fmt::format("munge_socket = {}\n", FormatPath(security.munge_socket, directory));
}

std::string FormatStorageServer(const StorageServerConfig& server, const std::string& directory) {
  std::string text = fmt::format("\n[[storage]]\nhost = {}\nport = {}\nshard_count = {}\n",
                                 QuoteTomlString(server.host), server.port, server.shard_count);
  if (!server.rack.empty()) text += fmt::format("rack = {}\n", QuoteTomlString(server.rack));
  if (!server.shard_hosts.empty()) {
    text += "shard_hosts = [";
    for (const std::string& host : server.shard_hosts) text += QuoteTomlString(host) + ", ";
    text += "]\n";
  }
  text += "disks = [\n";
  for (const DiskConfig& disk : server.disks) {
    text += "  { path = " + FormatPath(disk.path, directory);
    if (disk.size != 0) text += fmt::format(", size = {}", disk.size);
    if (disk.is_sparse) text += ", sparse = true";
    if (!disk.pool.empty()) text += ", pool = " + QuoteTomlString(disk.pool);
    if (disk.partition_count != 0) text += fmt::format(", partition_count = {}", disk.partition_count);
    if (disk.model) {
      text += fmt::format(
          ", model = {{ bandwidth_mib_s = {}, seek_ms = {}, flush_ms = {}, rotation_ms = {}{} }}",
          disk.model->bandwidth_mib_s, disk.model->seek_ms, disk.model->flush_ms, disk.model->rotation_ms,
          disk.model->read_concurrency == 1
              ? ""
              : fmt::format(", read_concurrency = {}", disk.model->read_concurrency));
    }
    text += " },\n";
  }
  return text + "]\n";
}

}  // namespace

std::string StorageServerConfig::GetShardAddress(uint32_t shard_index) const {
  return FormatAddress(GetShardHost(*this, shard_index), port + shard_index);
}

std::vector<std::string> ClusterConfig::ListEtcdAddresses() const {
  std::vector<std::string> addresses(etcd_members.size());
  std::ranges::transform(etcd_members, addresses.begin(), &EtcdMemberConfig::client_address);
  return addresses;
}

std::vector<std::string> ClusterConfig::ListMetadataAddresses() const {
  std::vector<std::string> addresses(metadata_servers.size());
  std::ranges::transform(metadata_servers, addresses.begin(), &MetadataServerConfig::address);
  return addresses;
}

Result<ClusterConfig> LoadClusterConfig(const std::string& path) {
  if (!path.empty()) return ReadClusterConfig(TomlTable::Load(path), path);
  constexpr const char* kDefaultPath = "/etc/fairfs/cluster.toml";
  if (std::error_code error; std::filesystem::exists(kDefaultPath, error))
    return LoadClusterConfig(kDefaultPath);
  return MakeError(ErrorCode::kInvalidArgument,
                   "no cluster file: give its path, set FAIRFS_CONFIG or create {}", kDefaultPath);
}

Result<ClusterConfig> ParseClusterConfig(std::string_view text, const std::string& path) {
  return ReadClusterConfig(TomlTable::Parse(text, path), path);
}

std::string FormatClusterConfig(const ClusterConfig& config, const std::string& directory) {
  const SchedulerConfig& scheduler = config.scheduler;
  std::string text = fmt::format("name = {}\n", QuoteTomlString(config.name));
  if (config.scrub_period_days != kDefaultScrubPeriodDays)
    text += fmt::format("scrub_period_days = {}\n", config.scrub_period_days);
  text += fmt::format("\n[scheduler]\nseek_discount = {}\n", scheduler.seek_discount);
  text += FormatBaseline(scheduler);
  text += FormatMigration(config.migration);
  text += FormatSecurity(config.security, directory);
  for (const EtcdMemberConfig& member : config.etcd_members) {
    text += fmt::format("\n[[etcd]]\nclient_address = {}\npeer_address = {}\ndirectory = {}\n",
                        QuoteTomlString(member.client_address), QuoteTomlString(member.peer_address),
                        FormatPath(member.directory, directory));
  }
  for (const MetadataServerConfig& server : config.metadata_servers) {
    text += fmt::format("\n[[metadata]]\naddress = {}\ndirectory = {}\n", QuoteTomlString(server.address),
                        FormatPath(server.directory, directory));
  }
  for (const StorageServerConfig& server : config.storage_servers) {
    text += FormatStorageServer(server, directory);
  }
  return text;
}

void ReadSchedulerConfig(const TomlTable& table, SchedulerConfig& config) {
  table.ReadNumber("seek_discount", config.seek_discount, 1, std::numeric_limits<double>::infinity());
  ReadBaselineKeys(table, config);
  bool use_pacing = true;  // Released cluster files may have this key, which has no effect.
  table.ReadBool("pacing", use_pacing);
}

SecurityConfig ReadSecurityConfig(const TomlTable& table) {
  bool is_enabled = true;
  SecurityConfig security{.key_file = kDefaultKeyFileName};
  table.ReadBool("enabled", is_enabled);
  table.ReadString("key_file", security.key_file);
  table.ReadString("munge_socket", security.munge_socket);
  if (!security.is_enabled()) table.Reject("key_file", "expected a path");
  return is_enabled ? security : SecurityConfig();
}

SecurityConfig SecurityConfig::ResolvePaths(const std::string& directory) const {
  const auto resolve = [&](const std::string& path) {
    return path.empty() ? path : (std::filesystem::path(directory) / path).lexically_normal().string();
  };
  return {resolve(key_file), resolve(munge_socket)};
}

DiskModelConfig ReadDiskModelConfig(const TomlTable& table, DiskModelConfig defaults) {
  DiskModelConfig model = defaults;
  table.ReadNumber("bandwidth_mib_s", model.bandwidth_mib_s, 1, 1e6);
  table.ReadNumber("seek_ms", model.seek_ms, 0, 1000);
  table.ReadNumber("flush_ms", model.flush_ms, 0, 1000);
  table.ReadNumber("rotation_ms", model.rotation_ms, 0, 1000);
  table.ReadInteger("read_concurrency", model.read_concurrency, 1, 1024);
  return model;
}

}  // namespace fairfs
