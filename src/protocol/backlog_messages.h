// The requests with which a storage server finds the data that it should migrate. See journal/migration.md.
#pragma once

#include "protocol/migration_messages.h"
#include "protocol/storage_messages.h"

namespace fairfs {

inline constexpr size_t kMaxInspectedObjectCount = 512;

// The lists have only objects with data, in groups whose primary is the disk.
struct InspectDiskReply {
  double used_fraction = 0;
  std::vector<ObjectSummary> objects;  // Of the request's, and those that are growing.
  std::vector<ObjectSummary> scanned_objects;
  std::optional<ObjectId> next_object;  // Absent at the end of the disk.
};

// Uses only the shard's memory. The reply is a hint.
struct InspectDiskRequest {
  static constexpr MessageType kType = 721;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = InspectDiskReply;

  DiskId disk;
  std::vector<ObjectId> objects;         // At most kMaxInspectedObjectCount.
  std::optional<ObjectId> first_object;  // Of a page to scan.
  // The scan omits the first segments that are short and have never migrated.
  bool omits_small_files = false;
};

struct ObjectState {
  bool may_migrate = false;  // Otherwise the rest is empty.
  bool is_claimed = false;
  bool has_writer = false;
  uint64_t file_size = 0;
  Duration change_age{};  // Of the file.
  JobId job;
  uint64_t segment_length = 0;
  uint64_t share_bytes = 0;  // With a writer: the object's part of the bytes that are in no base.
};

struct DescribeObjectsReply {
  std::vector<ObjectState> objects;  // Parallel to the request's.
};

// Sent to the leader. The reply is a hint.
struct DescribeObjectsRequest {
  static constexpr size_t kRequiredFieldCount = 3;
  static constexpr MessageType kType = 706;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = DescribeObjectsReply;

  ServerId server;
  std::optional<Duration> backlog_age;  // Of the oldest data that the server means to migrate.
  std::vector<ObjectId> objects;        // At most kMaxInspectedObjectCount.
  std::string failure;  // Unless it is empty, names a segment whose migration keeps failing, and the cause.
};

// A server with a backlog reports its age this often.
inline constexpr Duration kBacklogReportInterval = 2s;

inline constexpr size_t kMaxMigratingJobCount = 4096;
// A server repeats GetMigrationLimitsRequest this often while it migrates.
inline constexpr Duration kLimitRefreshInterval = 500ms;

struct MigrationLimits {
  // Parallel to the request's jobs: each one's limit, divided by the servers that migrate for it. 0 is none.
  std::vector<uint64_t> bytes_per_s;
};

// Sent to the leader. The reply decides only speed.
struct GetMigrationLimitsRequest {
  static constexpr MessageType kType = 1320;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = MigrationLimits;

  ServerId server;
  std::vector<JobId> jobs;  // For which the server is migrating. At most kMaxMigratingJobCount.
};

}  // namespace fairfs
