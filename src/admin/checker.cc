#include "admin/checker.h"

#include <map>
#include <set>
#include <thread>

#include "admin/chunk_checker.h"
#include "admin/group_contents.h"
#include "admin/health.h"
#include "replication/peer_messages.h"

namespace fairfs {
namespace {

constexpr Duration kConnectTimeout = 15s;  // For the first request to the leader.
// For the repairs that reads have started, which are no writes of the primary.
constexpr Duration kSettleTime = 3s;
constexpr Duration kCommitTimeout = 60s;  // For the writes of all groups.
constexpr Duration kCommitQueryTimeout = 5s;
constexpr Duration kScrubTimeout = 10min;
constexpr int kMaxListFailureCount = 10;
constexpr Duration kDiskRetryTimeout = 30s;  // Longer than the restart of a server.
constexpr Duration kPageRepairTimeout = 30s;
constexpr int kMaxRecheckCount = 3;
// Bounds on one disk's objects in one round. Together, small objects are read in order of address.
constexpr size_t kMaxScrubBatchCount = 128;
constexpr uint64_t kScrubBatchBytes = 32 * kMiB;

struct CopyState {
  uint64_t digest = 0;
  uint64_t generation = 0;
  uint64_t data_bytes = 0;
  ObjectDamage damage = ObjectDamage::kNone;

  bool operator==(const CopyState& other) const {
    return digest == other.digest && generation == other.generation;
  }
};

// The state of each object on each synced member.
using Copies = std::map<ObjectId, std::map<DiskId, CopyState>>;

struct ScrubbedObject {
  ObjectId id;
  uint64_t data_bytes = 0;  // Not verified yet.
  uint64_t offset = 0;
};

// An object with a copy that is damaged, or that was replaced before its scrub.
struct UnverifiedObject {
  Epoch epoch;  // Of the first scrub that found damage, or 0.
  std::set<DiskId> damaged_disks;
};

class Checker {
 public:
  Checker(AdminClient& client, ClusterMap map) : client_(client), map_(std::move(map)) {}

  Result<CheckReport> Run(bool verifies_data) {
    std::map<GroupId, Copies> differences;
    std::map<DiskId, std::vector<ScrubbedObject>> objects_by_disk;
    for (uint32_t index = 0; index < map_.groups.size(); ++index) {
      const Copies group_copies = ListCopies(GroupId{index});
      const GroupInfo& group = map_.groups[index];
      ++report_.group_count;
      if (GetGroupState(map_, group) > GroupState::kMoving) {
        report_.problems.push_back(fmt::format("group {} has fewer than two full copies online", group.id));
      }
      FAIRFS_RETURN_IF_ERROR(refusal_);
      for (const auto& [object, copies] : group_copies) {
        ++report_.object_count;
        if (!AreEqual(group, copies)) differences[group.id][object] = copies;
        for (const auto& [disk, state] : copies) {
          if (verifies_data) {
            objects_by_disk[disk].push_back({object, state.data_bytes});
          } else if (state.damage != ObjectDamage::kNone) {
            AddProblem(object, disk, "damaged");
          }
        }
      }
    }
    if (!differences.empty()) std::this_thread::sleep_for(kSettleTime);
    const TimePoint commit_deadline = std::chrono::steady_clock::now() + kCommitTimeout;
    for (const auto& [group, earlier] : differences) ConfirmDifferences(group, earlier, commit_deadline);
    ScrubObjects(objects_by_disk);
    for (int count = 0; count < kMaxRecheckCount && !unverified_objects_.empty(); ++count) {
      if (!RecheckObjects()) break;
    }
    for (const auto& [object, unverified] : unverified_objects_) {
      for (const DiskId disk : unverified.damaged_disks)
        AddProblem(object, disk, "damaged, and not repaired");
      if (unverified.damaged_disks.empty()) {
        report_.problems.push_back(
            fmt::format("segment {} of inode {} moved during the check, and a copy is not verified",
                        object.segment, object.file));
      }
    }
    return report_;
  }

 private:
  static bool AreEqual(const GroupInfo& group, const Copies::mapped_type& copies) {
    return copies.size() == group.CountSyncedMembers() && std::ranges::all_of(copies, [&](const auto& copy) {
             return copy.second == copies.begin()->second;
           });
  }

  // Returns nothing if a member cannot be listed. May replace `map_`, because groups move during a check.
  Copies ListCopies(GroupId group) {
    for (int failure_count = 1;; ++failure_count) {
      const Epoch epoch = map_.groups[group.value].epoch;
      Result<Copies> copies = ListCopiesInEpoch(map_.groups[group.value]);
      if (copies) return std::move(*copies);
      if (copies.error().code == ErrorCode::kNotPermitted) {
        refusal_ = ForwardError(copies);
        return {};
      }
      RefreshMap();
      if (map_.groups[group.value].epoch != epoch && failure_count < kMaxListFailureCount) continue;
      report_.problems.push_back(copies.error().message);
      return {};
    }
  }

  Result<Copies> ListCopiesInEpoch(const GroupInfo& group) {
    Copies copies;
    for (const GroupMember& member : group.members) {
      if (!member.is_synced) continue;
      const Result<std::vector<ObjectSummary>> objects = ListGroupObjects(client_, map_, group, member.disk);
      if (!objects) {
        return MakeError(objects.error().code, "cannot list group {} on disk {}: {}", group.id, member.disk,
                         objects.error().message);
      }
      for (const ObjectSummary& summary : *objects)
        copies[summary.object][member.disk] = {summary.digest, summary.generation, summary.data_bytes,
                                               summary.damage};
    }
    return copies;
  }

  // Each disk drops the objects of a deleted file by itself, at the latest in its scan for orphans.
  bool IsFileDeleted(FileId file) {
    const auto attributes = client_.CallLeader(StatRequest{.path = {.base = file}});
    return !attributes && attributes.error().code == ErrorCode::kStaleHandle;
  }

  // Waits until all members have the changes that were in progress at the call. Returns false if they lack
  // some at `deadline`. The activation of a later epoch completes those of the earlier ones.
  Result<bool> WaitForCommits(GroupId id, TimePoint deadline) {
    std::optional<std::pair<Epoch, uint64_t>> barrier;
    for (;; RefreshMap()) {
      const GroupInfo& group = map_.groups[id.value];
      const DiskId primary = group.members.front().disk;
      const GetCommitProgressRequest request{{primary, id, group.epoch}};
      const Result<CommitProgress> progress =
          client_
              .CallShards<GetCommitProgressRequest>({{map_.disks[primary.value].address, request}},
                                                    kCommitQueryTimeout)
              .front();
      if (progress && !barrier) barrier.emplace(group.epoch, progress->next_sequence);
      if (progress && std::pair(group.epoch, progress->committed_below) >= *barrier) return true;
      if (std::chrono::steady_clock::now() >= deadline)
        return progress ? Result<bool>(false) : ForwardError(progress);
    }
  }

  // Copies that are the same before and after the commit of all writes in progress differ for good.
  void ConfirmDifferences(GroupId id, const Copies& earlier, TimePoint commit_deadline) {
    const Result<bool> has_committed = WaitForCommits(id, commit_deadline);
    if (!has_committed) {
      return report_.problems.push_back(
          fmt::format("cannot compare the copies of group {}: {}", id, has_committed.error().message));
    }
    const Copies current = ListCopies(id);
    const GroupInfo& group = map_.groups[id.value];
    for (const auto& [object, copies] : current) {
      const auto before = earlier.find(object);
      if (before == earlier.end() || AreEqual(group, copies)) continue;
      if (copies != before->second || !*has_committed) {
        ++report_.changing_object_count;
        continue;
      }
      if (IsFileDeleted(object.file)) continue;
      report_.problems.push_back(fmt::format("the copies of segment {} of inode {} in group {} differ",
                                             object.segment, object.file, group.id));
    }
  }

  // Returns the group's copies once it has two full ones without a lost page. After `deadline`, a page may be
  // lost, and the result is empty unless it has two full copies.
  std::optional<Copies> WaitForPageRepair(GroupId id, TimePoint deadline) {
    const auto has_lost_page = [](const auto& entry) {
      return std::ranges::any_of(
          entry.second, [](const auto& copy) { return copy.second.damage == ObjectDamage::kLostPage; });
    };
    for (;; RefreshMap()) {
      const bool is_last_attempt = std::chrono::steady_clock::now() >= deadline;
      if (const GroupInfo& group = map_.groups[id.value]; GetGroupState(map_, group) <= GroupState::kMoving) {
        Result<Copies> copies = ListCopiesInEpoch(group);
        if (copies && (is_last_attempt || std::ranges::none_of(*copies, has_lost_page)))
          return std::move(*copies);
      }
      if (is_last_attempt) return std::nullopt;
    }
  }

  // A backfill in a later epoch repairs a lost page, but also copies damage to a new member. So an object's
  // result is replaced only by a scrub of all its current copies. Returns false if there was nothing to
  // scrub.
  bool RecheckObjects() {
    RefreshMap();
    const TimePoint deadline = std::chrono::steady_clock::now() + kPageRepairTimeout;
    std::map<GroupId, std::vector<ObjectId>> objects_by_group;
    for (const auto& [object, unverified] : unverified_objects_)
      objects_by_group[object.group].push_back(object);
    std::map<DiskId, std::vector<ScrubbedObject>> objects_by_disk;
    for (const auto& [group, objects] : objects_by_group) {
      std::optional<Copies> copies = WaitForPageRepair(group, deadline);
      if (!copies) continue;
      for (const ObjectId& object : objects) {
        if (unverified_objects_.at(object).epoch == map_.groups[group.value].epoch) continue;
        unverified_objects_.erase(object);
        for (const auto& [disk, state] : (*copies)[object])
          objects_by_disk[disk].push_back({object, state.data_bytes});
      }
    }
    if (objects_by_disk.empty()) return false;
    ScrubObjects(objects_by_disk);
    return true;
  }

  // Each round reads a batch of objects on every disk.
  void ScrubObjects(std::map<DiskId, std::vector<ScrubbedObject>>& objects_by_disk) {
    // The order of inode numbers approximates the order in the log.
    for (auto& [disk, objects] : objects_by_disk) {
      std::ranges::sort(objects, std::greater(), [](const ScrubbedObject& object) {
        return std::pair(object.id.file, object.id.segment);
      });
    }
    while (!objects_by_disk.empty()) {
      std::vector<std::pair<Address, ScrubRequest>> calls;
      std::vector<ScrubbedObject> batch;
      for (auto& [disk, objects] : objects_by_disk) {
        uint64_t batch_bytes = 0;
        for (size_t count = std::min(objects.size(), kMaxScrubBatchCount);
             count > 0 && batch_bytes < kScrubBatchBytes; --count) {
          const ScrubbedObject& object = batch.emplace_back(objects.back());
          objects.pop_back();
          calls.emplace_back(
              map_.disks[disk.value].address,
              ScrubRequest{disk, map_.groups[object.id.group.value].epoch, object.id, object.offset});
          batch_bytes += object.data_bytes;
        }
      }
      std::erase_if(objects_by_disk, [](const auto& entry) { return entry.second.empty(); });
      const std::vector<Result<ScrubReply>> replies = client_.CallShards(calls, kScrubTimeout);
      if (std::ranges::any_of(replies, [](const Result<ScrubReply>& reply) { return !reply; })) RefreshMap();
      for (size_t index = 0; index < calls.size(); ++index) {
        const DiskId disk = calls[index].second.disk;
        if (RecordScrub(batch[index], disk, calls[index].second.epoch, replies[index]))
          objects_by_disk[disk].push_back(batch[index]);
      }
    }
  }

  void RefreshMap() {
    std::this_thread::sleep_for(kHeartbeatInterval);
    if (Result<ClusterStatus> status = client_.CallLeader(GetClusterStatusRequest{}))
      map_ = std::move(status->map);
  }

  // Returns true if part of `object` remains to be verified.
  bool RecordScrub(ScrubbedObject& object, DiskId disk, Epoch epoch, const Result<ScrubReply>& reply) {
    if (!reply) {
      // Groups change their epochs during a long check, and RecheckObjects covers a copy's replacement.
      const GroupInfo& group = map_.groups[object.id.group.value];
      const bool is_member = group.FindMember(disk) != nullptr;
      if (!is_member && GetGroupState(map_, group) <= GroupState::kMoving) {
        unverified_objects_.try_emplace(object.id);
        return false;
      }
      // A scrub may be repeated, so an unknown outcome is retried too.
      const TimePoint now = std::chrono::steady_clock::now();
      const TimePoint first_failure_time = first_failure_times_.try_emplace(disk, now).first->second;
      if ((!is_member || ClassifyError(reply.error().code) != ErrorClass::kPermanent) &&
          now - first_failure_time < kDiskRetryTimeout)
        return true;
      AddProblem(object.id, disk, reply.error().message);
      return false;
    }
    first_failure_times_.erase(disk);
    report_.verified_bytes += reply->verified_bytes;
    report_.repaired_count += reply->repaired_count;
    if (reply->unrepaired_count != 0) {
      unverified_objects_.try_emplace(object.id, UnverifiedObject{epoch})
          .first->second.damaged_disks.insert(disk);
    }
    object.data_bytes -= std::min(object.data_bytes, reply->verified_bytes);
    object.offset = reply->end;
    return object.offset < kMaxFileSize;
  }

  void AddProblem(const ObjectId& object, DiskId disk, std::string_view problem) {
    report_.problems.push_back(
        fmt::format("segment {} of inode {} on disk {}: {}", object.segment, object.file, disk, problem));
  }

  AdminClient& client_;
  ClusterMap map_;
  CheckReport report_;
  std::map<ObjectId, UnverifiedObject> unverified_objects_;
  std::map<DiskId, TimePoint> first_failure_times_;  // Since the disk's last successful scrub.
  Result<void> refusal_;  // A caller that may not list objects learns nothing about them.
};

}  // namespace

Result<CheckReport> CheckCluster(AdminClient& client, bool verifies_data) {
  Result<ClusterStatus> status = client.CallLeader(GetClusterStatusRequest{}, kConnectTimeout);
  FAIRFS_RETURN_IF_ERROR(status);
  Result<CheckReport> report = Checker(client, std::move(status->map)).Run(verifies_data);
  if (report) CheckChunks(client, verifies_data, *report);
  return report;
}

}  // namespace fairfs
