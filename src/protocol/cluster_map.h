// The replicated description of disks and replica groups.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/ids.h"
#include "protocol/code_set_table.h"
#include "rpc/transport.h"

namespace fairfs {

enum class DiskMode : uint8_t {
  kActive,
  kDraining,  // Takes no new groups or segments; its groups move to other disks.
  kRemoved,   // Drained, or see DiskInfo::is_replaced.
};

struct DiskInfo {
  static constexpr size_t kRequiredFieldCount = 13;

  DiskId id;
  uint64_t uuid = 0;  // Random; chosen at format time.
  ServerId server;
  uint32_t slot = 0;           // The index in the server's list of disks.
  std::string failure_domain;  // The rack, else the host. Members of a group never share one.
  Address address;
  uint64_t capacity_bytes = 0;
  uint64_t incarnation = 0;     // Random for each time that the disk is opened.
  uint64_t sequence_floor = 0;  // A disk that opens with a lower log sequence is an old image.
  bool is_up = false;
  DiskMode mode = DiskMode::kActive;
  uint64_t modified_version = 0;
  uint64_t recorded_free_bytes = 0;  // A new leader uses this until the disk's first report.
  bool is_slow = false;              // Much slower than its peers; see SlowDiskDetector.
  // It is kRemoved only because it is down, unused, and a newer disk has its slot or an attachment has given
  // it up. It is active again if it returns, because slots shift when the list of disks is edited.
  bool is_replaced = false;
  uint64_t restore_stamp = 0;  // See FileSystemIdentity. Only that of disk 0 is used.
  // It has opened an old or damaged image at some time, so a copy on it may lack writes that it had received.
  bool has_lost_records = false;
  PoolId pool;
  bool is_flash = false;
  // While this is set, the disk's old data is not copied elsewhere if it is down. The leader clears it.
  std::optional<WallTime> maintenance_end_time;
  bool is_given_up = false;  // `disk accept-loss` has named it since it was last up, so no read waits for it.
  // It has reported a failure, and a group that it has left since may still lack a second full copy.
  bool has_failed = false;

  bool IsPlaceable() const { return is_up && mode == DiskMode::kActive; }
  // Outside the leader, `sequence_floor` and `recorded_free_bytes` can be of any age, but this is current.
  bool HasRecordedSpace() const { return recorded_free_bytes > capacity_bytes / 100; }
};

// A named set of disks. The members of a replica group or a code set are in one pool.
struct PoolInfo {
  static constexpr size_t kRequiredFieldCount = 5;

  PoolId id;
  std::string name;
  bool is_flash = false;  // Each of its disks is.
  uint64_t modified_version = 0;
  std::optional<CodeTableId> code_table;  // For new bases. Without one, no data migrates to the pool.
};

struct GroupMember {
  DiskId disk;
  uint64_t incarnation = 0;  // Only this incarnation of the disk may take part in the epoch.
  bool is_synced = false;    // Holds every committed write; otherwise it is being backfilled.
  bool is_leaving = false;   // Is removed from the group as soon as a replacement is synced.
};

// Disks that each received every write that a group committed in one or more earlier epochs.
struct PastMembership {
  Epoch last_epoch;
  std::vector<GroupMember> members;
};

// Two disks, or three while data moves, that hold the same objects. A write commits on all members.
struct GroupInfo {
  static constexpr size_t kRequiredFieldCount = 6;

  GroupId id;
  Epoch epoch;
  std::vector<GroupMember> members;  // Never empty. The first is the primary.
  uint64_t modified_version = 0;
  // Only the members together are known to hold every write, so none is relied on before the epoch is active.
  bool is_merging = false;
  // After a restore: may hold objects that no layout names, so no new segment may use the group.
  bool is_sealed = false;
  // Locates the second copies of all writes while the group is merging or has fewer than two synced members.
  std::vector<PastMembership> past_memberships;
  std::vector<DiskId> incomplete_disks;  // Present or past members that opened an old or damaged image.
  // Replacements that take new writes but copy no old data yet, because the failed member may return.
  std::vector<DiskId> deferred_disks;
  bool is_pinned = false;  // Holds the segments of files whose layout policy names their servers.
  // The servers that those policies name, sorted. Empty for a group from before metadata format 4.
  std::vector<ServerId> allowed_servers;
  // A merge may have added writes of up to this epoch that a seal did not report, so their units have moved.
  Epoch uncertain_epoch;
  PoolId pool;  // A member in another pool leaves as soon as a disk of this one can take its copy.
  // Unless zero, the loss of every copy of an epoch was accepted just after this version of the map. The
  // objects may lack earlier writes and eviction records, so layouts of this version or an earlier one are
  // refused.
  uint64_t lost_version = 0;
  // The floor: eviction records from before this version of the map, which began `expiry_epoch`, may have
  // expired. So an older layout can access only ranges that its object stores. See journal/expiry.md.
  uint64_t expiry_version = 0;
  Epoch expiry_epoch;
  // That loss concerns only the epochs below this one. See MayPrecedeBase.
  Epoch first_intact_epoch;
  // The `lost_version` for which the leader has finished its ReplayTruncationsRequests.
  uint64_t replayed_lost_version = 0;

  // The objects may have data from before a truncation, so they serve no read or write.
  bool NeedsTruncationReplay() const { return replayed_lost_version < lost_version; }
  const GroupMember* FindMember(DiskId disk) const;
  bool IsServerAllowed(ServerId server) const;
  size_t CountSyncedMembers() const;
};

// The entries that changed after some version of the map, in order of id.
struct ClusterMapUpdate {
  static constexpr size_t kRequiredFieldCount = 3;

  uint64_t version = 0;
  std::vector<DiskInfo> disks;
  std::vector<GroupInfo> groups;
  std::vector<PoolInfo> pools;
  std::vector<CodeTableUpdate> code_tables;

  bool empty() const { return disks.empty() && groups.empty() && pools.empty() && code_tables.empty(); }
};

struct FileSystemIdentity {
  // The uuid of disk 0, which every cluster map and backup of any release has. Zero if there is no disk yet.
  uint64_t id = 0;
  // Zero until the metadata is restored or a loss of it is accepted. It then exceeds every earlier map
  // version and file generation, and no later one is below it.
  uint64_t restore_stamp = 0;

  friend bool operator==(const FileSystemIdentity&, const FileSystemIdentity&) = default;
};

// Entries are never deleted, and an id is the index of its entry.
struct ClusterMap {
  static constexpr size_t kRequiredFieldCount = 3;

  uint64_t version = 0;
  std::vector<DiskInfo> disks;
  std::vector<GroupInfo> groups;
  std::vector<PoolInfo> pools;
  std::vector<CodeSetTable> code_tables;

  const PoolInfo* FindPool(PoolId id) const { return id.value < pools.size() ? &pools[id.value] : nullptr; }
  const CodeSetTable* FindCodeTable(CodeTableId id) const {
    return id.value < code_tables.size() ? &code_tables[id.value] : nullptr;
  }
  const DiskInfo* FindDisk(DiskId id) const { return id.value < disks.size() ? &disks[id.value] : nullptr; }
  // In a client's map, a group outside its MapSelection has no members.
  const GroupInfo* FindGroup(GroupId id) const {
    return id.value < groups.size() && !groups[id.value].members.empty() ? &groups[id.value] : nullptr;
  }

  FileSystemIdentity GetIdentity() const {
    return disks.empty() ? FileSystemIdentity() : FileSystemIdentity{disks[0].uuid, disks[0].restore_stamp};
  }

  ClusterMapUpdate GetChangesSince(uint64_t known_version) const;
  // Applies the result of GetChangesSince(v), where v <= version. Returns false if `update` is not newer.
  bool ApplyUpdate(const ClusterMapUpdate& update);
  // The same, whatever the version of `update`.
  void ApplyEntries(const ClusterMapUpdate& update);
  // Applies new or changed entries as the next version. Used on the authoritative copy.
  void CommitChanges(ClusterMapUpdate changes);
  // Returns a new group with the id `id` on the current incarnations of two disks.
  GroupInfo BuildGroup(GroupId id, DiskId primary, DiskId secondary) const;
};

}  // namespace fairfs
