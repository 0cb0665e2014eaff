// Messages about membership, which the metadata leader serves. Types 400 to 449.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "protocol/chunk_report.h"
#include "protocol/clock_reading.h"
#include "protocol/cluster_map.h"
#include "protocol/consensus_messages.h"
#include "protocol/map_page.h"
#include "protocol/map_selection.h"
#include "protocol/object.h"
#include "protocol/scheduling_messages.h"
#include "protocol/timings.h"
#include "protocol/writer_stamp.h"
#include "rpc/typed_rpc.h"

namespace fairfs {

struct GroupEpoch {
  GroupId group;
  Epoch epoch;
};

struct StoredGroup {
  static constexpr size_t kRequiredFieldCount = 3;

  GroupId group;
  Epoch complete_epoch;      // See CompleteEpochRecord.
  uint64_t byte_count = 0;   // Of its data on this disk; may be a few seconds old.
  Epoch first_intact_epoch;  // See LostEpochsRecord, also for the next field.
  uint64_t lost_version = 0;
};

struct SilentPeer {
  static constexpr size_t kRequiredFieldCount = 3;

  DiskId disk;
  Duration silence{};
  bool is_refused = false;  // The last request failed at once, as it does when a process has died.
};

// A member that has just refused an overwrite of `group` for lack of space.
struct FullMember {
  static constexpr size_t kRequiredFieldCount = 2;

  GroupId group;
  DiskId disk;
};

struct DiskReport {
  static constexpr size_t kRequiredFieldCount = 20;

  uint64_t uuid = 0;
  uint32_t slot = 0;
  uint64_t incarnation = 0;
  uint64_t number = 0;  // Increases with each report of the incarnation.
  // The incarnation that the sender's map has for `uuid`, or 0. A new incarnation is registered only if
  // this is current, so a delayed report of a dead process cannot replace a live one.
  uint64_t replaced_incarnation = 0;
  uint64_t opened_sequence = 0;   // Store::GetRecordSequence when this incarnation began.
  uint64_t log_sequence = 0;      // Store::GetRecordSequence now.
  bool has_lost_records = false;  // Recovery found damage, so acknowledged writes may be missing.
  std::string failure;            // If not empty, the disk is offline for this reason.
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
  DiskLoad load;
  std::vector<GroupEpoch> backfilled_groups;  // This disk has caught up in these groups.
  std::vector<GroupEpoch> damaged_groups;     // This disk has lost index entries of these groups.
  std::vector<GroupId> retained_groups;       // This disk is not a member of these but has an old copy.
  std::vector<SilentPeer> silent_peers;       // Members of this disk's groups that do not answer it.
  Duration seek_time{};                       // Learned from completions; zero until there have been enough.
  Duration stall_time{};                      // The age of the oldest device operation in progress.
  std::vector<StoredGroup> stored_groups;     // In order of id.
  bool is_retired = false;                    // It has seen a cluster map in which it was DiskMode::kRemoved.
  uint64_t remainder_bytes = 0;    // The part of `free_bytes` that is kept for partly written stripe units.
  FileSystemIdentity file_system;  // See JoinFileSystemRecord.
  std::vector<FullMember> full_members;  // Of the groups in which this disk is the primary.
  LogMark log_mark;                      // See WitnessLogRecord.
  std::string pool;                      // From the cluster file. If empty, the leader chooses.
  bool is_flash = false;
  ChunkReport chunks;
  std::vector<JobId> spilling_jobs;  // Sorted. See FlashShares.
  uint32_t partition_count = 1;      // Of the drive; see MakeSlot.
};

// Storage shards refuse the client's writes of the file with kUnavailable. See metadata/writer_fences.h.
struct FencedWriter {
  static constexpr size_t kRequiredFieldCount = 2;

  ClientId client;
  FileId file;

  auto operator<=>(const FencedWriter&) const = default;
};

// The timeout of heartbeats and lease requests. A late reply still proves that its sender is reachable.
inline constexpr Duration kLateReplyTimeout = 6s;

// Returns how much longer than usual a working connection can be silent while its round trip takes `latency`.
// A full queue also drops packets, and TCP delivers nothing until it has sent them again.
constexpr Duration ComputeLatencyAllowance(Duration latency) {
  return 4 * std::clamp<Duration>(latency, Duration::zero(), kLateReplyTimeout / 2);
}

// What the leader has.
struct MapAnnouncement {
  uint64_t map_version = 0;
  uint64_t job_table_version = 0;
  FileSystemIdentity file_system;
};

// Its size does not depend on that of the cluster.
struct HeartbeatReply {
  static constexpr size_t kRequiredFieldCount = 2;

  MapAnnouncement announcement;
  SuspensionList suspensions;
  std::vector<Address> metadata_addresses;  // See LeaderClient.
  LogMark log_mark;           // For the disks to store. Empty while all metadata servers read the log.
  ClockReading leader_clock;  // See WriteRequest::send_time.
  std::vector<FencedWriter> fenced_writers;  // Sorted. As of `leader_clock`.
};

// Sent by each storage shard every kHeartbeatInterval. Also registers its disks.
struct HeartbeatRequest {
  static constexpr size_t kRequiredFieldCount = 7;
  static constexpr MessageType kType = 400;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = HeartbeatReply;

  ServerId server;
  std::string failure_domain;
  Address address;
  uint64_t map_version = 0;
  uint64_t job_table_version = 0;
  std::vector<DiskReport> disks;
  uint64_t suspension_version = 0;
  // From the last reply. The silence that the shard tells clients of has not begun before this time.
  ClockReading leader_clock;
  // That of an earlier reply. The shard has applied its fenced writers, and has answered all writes that it
  // accepted before that reply.
  ClockReading fence_clock;
  Duration latency{};  // Of the last heartbeat that the leader has answered.
};

struct FetchMapReply {
  static constexpr size_t kRequiredFieldCount = 2;

  MapPage page;
  std::optional<JobTable> job_table;  // Present if newer than `job_table_version`.
};

// Served by the leader and by storage shards. See MapFetcher.
struct FetchMapRequest {
  static constexpr size_t kRequiredFieldCount = 4;
  static constexpr MessageType kType = 403;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = FetchMapReply;

  uint64_t known_version = 0;
  MapCursor cursor;
  uint64_t job_table_version = 0;
  MapAnnouncement expected;  // A shard that has lower versions asks the leader before it answers.
};

// Answered once `disk` has flushed `mark`. See metadata/disk_witness.h.
struct StoreLogMarkRequest {
  static constexpr MessageType kType = 125;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = EmptyReply;

  DiskId disk;
  LogMark mark;
  FileSystemIdentity file_system;  // Of the sender's map. A shard with another refuses the request.
};

// Storage shards answer this too, from their copy.
struct GetClusterMapRequest {
  static constexpr size_t kRequiredFieldCount = 2;
  static constexpr MessageType kType = 401;
  static constexpr Access kAccess = Access::kAnyPeer;
  using Reply = ClusterMapUpdate;

  uint64_t known_version = 0;
  std::optional<MapSelection> selection;  // If absent, the whole map.
  // In place of a large update, the leader may send one of version 0 with a disk whose shard has the map.
  bool accepts_referral = false;

  ClusterMapUpdate GetChanges(const ClusterMap& map) const {
    return selection ? SelectChanges(map, known_version, *selection) : map.GetChangesSince(known_version);
  }
};

struct FindDeletedFilesReply {
  std::vector<FileId> files;
};

// Returns those of `files` that once existed and have been deleted. Used to collect orphaned objects.
struct FindDeletedFilesRequest {
  static constexpr size_t kRequiredFieldCount = 1;
  static constexpr MessageType kType = 402;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = FindDeletedFilesReply;

  std::vector<FileId> files;
  FileSystemIdentity file_system;  // Unless its id is zero, a leader with another one refuses the request.
  // Objects with data in groups that a restore has sealed. The leader empties those that no layout names.
  std::vector<ObjectId> restored_objects;
};

struct LeaderSilence {
  static constexpr size_t kRequiredFieldCount = 1;

  Duration duration{};
  uint64_t map_version = 0;  // The silence does not count toward a majority of an older cluster map.
};

// Asks a storage shard how long ago a leader last answered its heartbeat, or else the shard started.
struct GetLeaderSilenceRequest {
  static constexpr MessageType kType = 120;
  static constexpr Access kAccess = Access::kAnyPeer;
  using Reply = LeaderSilence;
};

// Makes a storage shard send a GetLeaderSilenceRequest to the shard of `disk`, which the client cannot reach.
struct RelayLeaderSilenceRequest {
  static constexpr MessageType kType = 129;
  static constexpr Access kAccess = Access::kAnyPeer;
  using Reply = LeaderSilence;

  DiskId disk;
};

}  // namespace fairfs
