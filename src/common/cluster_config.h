// The cluster file, which daemons and clients share. See docs/configuration.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/result.h"
#include "common/units.h"

namespace fairfs {

class TomlTable;

inline constexpr uint32_t kMaxServerCount = 4096;
inline constexpr uint32_t kMaxDisksPerServer = 256;
inline constexpr uint32_t kMaxPartitionCount = 8;  // Of one disk.
inline constexpr const char* kDefaultKeyFileName = "cluster.key";
inline constexpr uint32_t kMaxReplicatedServerCount = 9;  // Of etcd members, and of metadata servers.
// A weekly scrub would read more of a large hard disk in a year than it is rated for.
inline constexpr int kDefaultScrubPeriodDays = 30;
inline constexpr uint64_t kMinDiskSize = 64 * kMiB;

// One thread keeps six hard disks streaming.
constexpr uint32_t GetDefaultShardCount(size_t disk_count) { return DivideRoundingUp(disk_count, 6); }

struct EtcdMemberConfig {
  std::string client_address;  // "host:port"
  std::string peer_address;
  std::string directory;
};

struct MetadataServerConfig {
  std::string address;
  std::string directory;
};

// The defaults are the reference disk.
struct DiskModelConfig {
  double bandwidth_mib_s = 128;
  double seek_ms = 4.5;
  double flush_ms = 1;
  double rotation_ms = 0;         // See DiskModel::rotation_time.
  uint32_t read_concurrency = 1;  // See DiskModel.

  bool operator==(const DiskModelConfig&) const = default;
};

inline constexpr DiskModelConfig kReferenceFlashModel{
    .bandwidth_mib_s = 3000, .seek_ms = 0.02, .flush_ms = 0.02, .read_concurrency = 64};

struct DiskConfig {
  std::string path;        // A file or block device.
  uint64_t size = 0;       // If nonzero, a missing file is created with this size.
  bool is_sparse = false;  // Whether that file allocates its space only as it is written.
  std::optional<DiskModelConfig> model;
  std::string pool;  // If empty, a new disk joins the first pool of its kind, and a known one keeps its pool.
  uint32_t partition_count = 0;  // For a blank disk. 0 means the default; see GetPartitionCount.
};

struct StorageServerConfig {
  std::string host;
  uint16_t port = 0;  // Shard i listens on `port` + i.
  std::string rack;
  uint32_t shard_count = 1;  // At most the number of partitions.
  std::vector<DiskConfig> disks;
  std::vector<std::string>
      shard_hosts;  // Unless it is empty, the shards take these in turn in place of `host`.

  std::string GetShardAddress(uint32_t shard_index) const;
  const std::string& GetFailureDomain() const { return rack.empty() ? host : rack; }
};

enum class PolicyName : uint8_t {
  kFair,       // Cluster-wide weighted fairness.
  kPerServer,  // Baseline: each disk is fair by itself.
  kArrival,    // Baseline: arrival order.
  kInPlace,    // Baseline: arrival order, and a seek for each write.
};

enum class WaitingName : uint8_t { kNone, kFixed, kAdaptive };

// The switches exist to measure each mechanism alone. A new one needs a line in kSwitches.
struct SchedulerConfig {
  PolicyName policy = PolicyName::kFair;
  double seek_discount = 4;
  WaitingName waiting = WaitingName::kAdaptive;
  bool use_service_notes = true;
  bool use_job_counters = true;
  bool use_burst_credit = true;
  bool use_ordering_keys = true;
  bool use_load_aware_placement = true;
  bool use_sorting = true;
  bool use_merging = true;
  bool use_read_ahead = true;

  bool operator==(const SchedulerConfig&) const = default;
};

// See docs/pools.md.
struct MigrationConfig {
  bool is_automatic = true;  // Otherwise only `fairfs migrate` encodes data.
  Duration cold_age = 10min;

  bool operator==(const MigrationConfig&) const = default;
};

// See docs/security.md. A cluster file enables security unless it says `enabled = false`.
struct SecurityConfig {
  std::string key_file;      // Empty if security is disabled.
  std::string munge_socket;  // Empty: MUNGE's default.
  std::string cluster_name;  // A copy of ClusterConfig::name.

  bool is_enabled() const { return !key_file.empty(); }
  // Returns a copy whose relative paths start at `directory`.
  SecurityConfig ResolvePaths(const std::string& directory) const;
};

// Paths are absolute; the file may give them relative to its own directory.
struct ClusterConfig {
  std::string name = "fairfs";  // Safe in etcd keys and file names.
  std::vector<EtcdMemberConfig> etcd_members;
  std::vector<MetadataServerConfig> metadata_servers;  // Never empty.
  std::vector<StorageServerConfig> storage_servers;    // Indexed by ServerId.
  SchedulerConfig scheduler;
  MigrationConfig migration;
  SecurityConfig security;
  double scrub_period_days = kDefaultScrubPeriodDays;

  std::vector<std::string> ListEtcdAddresses() const;
  std::vector<std::string> ListMetadataAddresses() const;
};

// Errors name the file, line, key and value.
Result<ClusterConfig> LoadClusterConfig(const std::string& path);
// `path` is used only for error messages and relative paths.
Result<ClusterConfig> ParseClusterConfig(std::string_view text, const std::string& path);
// The inverse of ParseClusterConfig. Paths below `directory` are written relative to it.
std::string FormatClusterConfig(const ClusterConfig& config, const std::string& directory);

// Workload files have the same keys.
void ReadSchedulerConfig(const TomlTable& table, SchedulerConfig& config);
SecurityConfig ReadSecurityConfig(const TomlTable& table);
DiskModelConfig ReadDiskModelConfig(const TomlTable& table, DiskModelConfig defaults = {});

}  // namespace fairfs
