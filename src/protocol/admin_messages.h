// Metadata requests about jobs, quotas, disks and the state of the cluster. Types 600 to 649.
// Mutations need the cluster key (kNotPermitted).
#pragma once

#include <optional>

#include "protocol/cluster_messages.h"
#include "protocol/metadata_context.h"

namespace fairfs {

// Creates the job or changes the given settings.
struct SetJobRequest {
  FAIRFS_METADATA_REQUEST(600, JobSettings, true, kOther);

  RequestContext context;
  std::string name;
  std::optional<double> weight;
  std::optional<uint64_t> reservation_bytes_per_s;
  std::optional<uint64_t> limit_bytes_per_s;
  std::optional<std::string> account;
  std::optional<uint32_t> owner_uid;  // Only this user and administrators may charge the job.
};

struct RemoveJobRequest {
  FAIRFS_METADATA_REQUEST(601, EmptyReply, true, kOther);

  RequestContext context;
  std::string name;
};

struct SetAccountRequest {
  FAIRFS_METADATA_REQUEST(602, EmptyReply, true, kOther);

  RequestContext context;
  std::string name;
  std::optional<double> weight;  // Absent: remove the account.
};

struct JobInfo {
  static constexpr size_t kRequiredFieldCount = 4;

  JobSettings settings;
  bool is_configured = false;  // False if the job is known only from its requests and has the defaults.
  std::optional<uint32_t> owner_uid;
  Duration idle_time{};  // Since its last metadata request, or since the leader was elected.
};

struct ListJobsReply {
  uint64_t job_table_version = 0;
  std::vector<JobInfo> jobs;  // In order of name.
  std::vector<AccountSettings> accounts;
};

struct ListJobsRequest {
  FAIRFS_METADATA_REQUEST(603, ListJobsReply, false, kOther);

  RequestContext context;
};

struct GetUsageRequest {
  FAIRFS_METADATA_REQUEST(604, FileSystemUsage, false, kOther);

  RequestContext context;
};

struct PathUsage {
  FileSystemUsage usage;
  uint64_t file_limit = 0;  // 0 is unlimited.
};

// Serves statfs: returns the usage as limited by the quota of the path's project, and by the group quota of a
// set-group-id directory.
struct GetPathUsageRequest {
  FAIRFS_METADATA_REQUEST(640, PathUsage, false, kNamespace);

  RequestContext context;
  PathReference path;
};

struct DiskHealth {
  static constexpr size_t kRequiredFieldCount = 7;

  DiskId disk;
  uint64_t free_bytes = 0;
  DiskLoad load;
  std::string failure;
  std::optional<Duration> heartbeat_age;  // Absent if this leader has had no report.
  uint64_t job_table_version = 0;         // The version that the disk's shard has.
  bool is_retired = false;                // See DiskReport.
  std::vector<JobId> spilling_jobs;       // The same.
  uint32_t partition_count = 1;           // The same.
};

struct MetadataServerStatus {
  static constexpr size_t kRequiredFieldCount = 5;

  Address address;
  bool is_leader = false;
  bool is_up = false;
  uint64_t applied_index = 0;
  uint32_t reporting_server_count = 0;  // The storage servers that have recently sent it a heartbeat.
};

struct MigrationStatus {
  uint64_t unencoded_bytes = 0;         // In replica groups, without the second copy.
  std::optional<Duration> backlog_age;  // Of the oldest of those that are due to migrate at some time.
  uint64_t attempt_count = 0;           // That are being written, evicted or deleted.
};

struct MigrationFailure {
  ServerId server;
  std::string message;  // See DescribeObjectsRequest::failure.
};

struct ClusterStatus {
  static constexpr size_t kRequiredFieldCount = 12;

  ClusterMap map;
  std::vector<DiskHealth> disks;  // Parallel to `map.disks`.
  std::vector<MetadataServerStatus> metadata_servers;
  FileSystemUsage usage;
  uint64_t job_table_version = 0;
  uint64_t session_count = 0;
  uint64_t pending_truncation_count = 0;
  uint64_t pending_deletion_count = 0;  // Deleted files whose objects may still occupy disks.
  uint64_t segment_move_count = 0;      // Since this leader was elected.
  StripeHealth stripes;
  MigrationStatus migration;
  // A restore has not listed the disks' chunks yet, so the code tables and `stripes` omit them.
  bool are_code_tables_detached = false;
  // Restored bases may have lost all of their chunks, which `stripes` omits until the restore's audit has
  // ended.
  bool may_have_vanished_bases = false;
  std::vector<MigrationFailure> migration_failures;
};

struct GetClusterStatusRequest {
  FAIRFS_METADATA_REQUEST(605, ClusterStatus, false, kOther);

  RequestContext context;
};

struct SetDiskModeRequest {
  FAIRFS_METADATA_REQUEST(606, EmptyReply, true, kOther);

  RequestContext context;
  DiskId disk;
  DiskMode mode = DiskMode::kActive;
};

// Sets the code of the pool's new bases. Fails with kInvalidArgument if its failure domains are too few.
struct SetPoolCodeRequest {
  FAIRFS_METADATA_REQUEST(740, EmptyReply, true, kOther);

  RequestContext context;
  std::string pool;
  ErasureCode code;
};

// Gives up the chunks on `lost_disks`, which must be down, so that the repairs that wait for them can end.
struct AcceptChunkLossRequest {
  FAIRFS_METADATA_REQUEST(741, EmptyReply, true, kOther);

  RequestContext context;
  std::vector<DiskId> lost_disks;
};

// Starts the next epoch of a group with other members. Fails with kAlreadyExists if `epoch` has ended.
struct ChangeGroupRequest {
  FAIRFS_METADATA_REQUEST(620, EmptyReply, true, kOther);

  RequestContext context;
  GroupId group;
  Epoch epoch;
  DiskId member;
  // If present, this disk joins, and `member` leaves once it is synced. Otherwise `member` is unused, and a
  // group that waits for a disk continues with the copies that are online; whatever they lack is lost.
  std::optional<DiskId> replacement;
  std::vector<DiskId> lost_disks;  // Without `replacement`: the only disks that may be given up.
};

// Gives each group that a restore has detached the disks that now hold its data as members. The leader then
// attaches the code tables; until it has, a repeated request gives up further offline disks.
struct AttachGroupsRequest {
  static constexpr size_t kRequiredFieldCount = 1;
  FAIRFS_METADATA_REQUEST(621, EmptyReply, true, kOther);

  RequestContext context;
  // If not empty, no data is given up: the request fails with kUnavailable unless these disks are up, and
  // also all former members of each group that no disk holds.
  std::vector<DiskId> required_disks;
  std::vector<ServerId> drained_servers;  // They are switched off, and the restored map may lack them.
  bool keeps_offline_disks = false;       // Otherwise those that hold no group are removed.
};

// Lets this leader register a disk that the restored backup lacks and that names no file system.
struct AdoptDiskRequest {
  FAIRFS_METADATA_REQUEST(629, EmptyReply, false, kOther);

  RequestContext context;
  uint64_t uuid = 0;
};

enum class QuotaKind : uint8_t { kUser, kGroup, kProject };

struct QuotaId {
  QuotaKind kind = QuotaKind::kUser;
  uint64_t value = 0;  // A uid, a gid, or the inode of the project's top directory.

  bool operator==(const QuotaId&) const = default;
};

// Bytes are file sizes, holes included, and the sizes of attributes. Each name counts as a file.
struct QuotaStatus {
  static constexpr size_t kRequiredFieldCount = 5;

  QuotaId id;
  uint64_t byte_limit = 0;  // 0 is unlimited.
  uint64_t file_limit = 0;  // 0 is unlimited.
  uint64_t used_bytes = 0;
  uint64_t file_count = 0;
};

// Setting a project's quota makes its directory the top of a project. The entries that already exist join it
// through ScanAction::kAssignProject.
struct SetQuotaRequest {
  FAIRFS_METADATA_REQUEST(607, QuotaStatus, true, kOther);

  RequestContext context;
  QuotaId id;
  std::optional<uint64_t> byte_limit;
  std::optional<uint64_t> file_limit;
};

// Removes the limits. A project's directory returns to the project of its parent.
struct RemoveQuotaRequest {
  FAIRFS_METADATA_REQUEST(641, EmptyReply, true, kOther);

  RequestContext context;
  QuotaId id;
};

struct ListQuotasReply {
  std::vector<QuotaStatus> quotas;
  bool is_recounting = false;  // The usage still lacks some files that an earlier release created.
};

// A peer without the cluster key gets its own entry, and those of its groups and of the projects it can
// reach.
struct ListQuotasRequest {
  FAIRFS_METADATA_REQUEST(608, ListQuotasReply, false, kOther);

  RequestContext context;
};

}  // namespace fairfs
