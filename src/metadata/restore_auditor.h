// Compares each restored file with its objects, once and before anything changes them. Runs on the leader.
//
// The disks show what a restore has undone only until the next truncation, move or repair. So the result is
// stored in the inode: the real size, and the ranges in which a hole may stand for acknowledged data.
//
// The same backup may be restored again, after a write has given a deleted file an object. So each object of
// such a file gets the restore's stamp as its generation, which a later restore of that backup finds lost.
#pragma once

#include <map>
#include <set>

#include "metadata/cluster_state.h"
#include "metadata/log_trimmer.h"
#include "metadata/object_reclaimer.h"
#include "protocol/storage_messages.h"

namespace fairfs {

class BaseAuditor;

class RestoreAuditor {
 public:
  using Observer = absl::AnyInvocable<void(FileId)>;

  // `on_finished` runs when an audit has been submitted or has failed.
  RestoreAuditor(SpeculativeState& state, Transport& transport, ClusterState& cluster,
                 const LogTrimmer& trimmer, ObjectReclaimer& reclaimer, Observer on_finished);
  ~RestoreAuditor();

  // False until the code tables have the sets of the chunks that the backup lacks.
  bool MayBeginAttempts() const;
  // True while the code sets may not show a restored base that has lost all of its chunks.
  bool MayHaveVanishedBases() const;
  // Has no effect if the audit of `file` is in progress.
  void StartAudit(FileId file);

 private:
  struct MigratedSegment {
    bool has_lost_generation = false;
    bool has_bases = false;  // In the backup.
    bool has_evictions = false;
    bool has_lost_epoch = false;  // A group has an accepted loss, which may have included eviction records.
    std::set<GroupId> unchanged_groups;  // See SegmentAudit.
    // The highest data end in the backup of an object that now has a lower one. It was deleted, unless its
    // eviction records have expired or were lost with their group.
    uint64_t missing_data_end = 0;
    bool has_unexplained_loss = false;  // No unfinished truncation of the backup may have removed that data.
    bool has_byte_counts = false;       // BaseAuditor can tell which overwrites such an object has lost.
    // Gives the objects that only evictions have changed their digests from the backup. BaseAuditor finds
    // the writes that have migrated.
    uint64_t digest_correction = 0;
  };

  struct Audit {
    std::optional<uint64_t> generation;  // Of the inode, at the first step.
    uint64_t next_index = 0;             // Of the first segment that has not been queried.
    uint64_t data_end = 0;               // Of the objects.
    uint64_t base_data_end = 0;
    uint64_t digest = 0;         // See DataDigests.
    uint64_t backup_digest = 0;  // The same sum over the BackupObjectRecords of the queried objects.
    bool has_object = false;     // One that may be from before the backup.
    bool has_tombstone = false;
    bool has_deleted_object = false;  // One has less data than in the backup, and was not truncated.
    bool was_deleted = false;  // The second pass over the segments, which marks the objects, has begun.
    std::vector<ByteRange> allocated_ranges;
    std::vector<ByteRange> lost_ranges;
    std::map<uint32_t, MigratedSegment> step_segments;  // By index. Those whose bases are yet to be audited.
  };

  void RunStep();
  // Starts the audits of one page of inodes.
  void AdvancePass();
  // Erases one page of Table::kBackupObject. After the last, clears Counters::needs_audit.
  void EraseBackupObjects();
  void ContinueAudit(FileId file);
  void AuditBases(FileId file, Callback<void> done);
  void QueryObject(const ObjectId& object, uint64_t generation, Callback<DataEndReply> done);
  void RecordObject(const Inode& inode, const SegmentLayout& layout, GroupId group, const DataEndReply& reply,
                    const BackupObjectRecord& backup, Audit& audit) const;
  static void ApplyAudit(Transaction& transaction, Inode& inode, Audit audit);
  void EndAudit(FileId file);

  SpeculativeState& state_;
  Transport& transport_;
  const ClusterState& cluster_;
  const LogTrimmer& trimmer_;
  ObjectReclaimer& reclaimer_;
  Observer on_finished_;
  std::unique_ptr<BaseAuditor> bases_;  // Present if the term began with unaudited files.
  std::map<FileId, Audit> audits_;
  std::optional<KeyRange> unscanned_inodes_;         // Absent unless Counters::needs_audit is set.
  std::optional<KeyRange> unerased_backup_objects_;  // Absent until the last pass has ended.
  bool has_found_file_ = false;                      // In the current pass.
  bool is_first_pass_ = true;
  TimePoint pass_start_time_;
  Lifetime lifetime_;
};

}  // namespace fairfs
