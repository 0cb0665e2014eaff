// Gives a restored segment the bases that its objects rely on. See journal/migration-restore.md.
#pragma once

#include "metadata/inodes.h"
#include "metadata/restored_chunks.h"
#include "metadata/vanished_bases.h"
#include "protocol/migration.h"

namespace fairfs {

inline constexpr size_t kMaxLostRangeCount = 64;  // Of one file.

struct SegmentAudit {
  FileId file;
  uint32_t index = 0;
  uint64_t generation = 0;           // Of the file. Nothing is changed in another.
  bool has_lost_generation = false;  // An object was sealed or truncated after the backup.
  bool is_migrated = true;           // The backup has a base, or an object has an eviction record.
  // An object has less data than at the backup, and no tombstone shows a deletion.
  bool may_have_lost_object = false;
  bool has_tombstone = false;
  std::set<GroupId> unchanged_groups;  // Their objects are the same as in the backup's snapshot.
  bool has_byte_counts =
      false;  // With `may_have_lost_object`: the backup shows how much data each object had.
};

struct AuditedBases {
  uint64_t data_end = 0;
  bool have_chunks = false;  // There is a base, and the disks have a chunk of each. A deletion removes those.
};

// Gives a restored file the modification time and mode that a write since the backup has given it.
void MarkModified(Inode& inode);
void ClearSetIdBitsAsWrite(Inode& inode);

class BaseAuditor {
 public:
  // Starts to list the disks' chunks.
  BaseAuditor(SpeculativeState& state, Transport& transport, ClusterState& cluster)
      : state_(state), transport_(transport), cluster_(cluster), chunks_(state, transport, cluster) {}

  // Until then, a new attempt could use the id of a code table that the backup lacks for another code.
  bool has_adopted_tables() const { return chunks_.has_bases(); }

  // Submits the segment's bases, and adds the evicted ranges that have none to the lost ranges of the inode.
  // Fails without a change if a base has another code than its table. Idempotent. Requires that the segment's
  // groups are active.
  Coroutine AuditSegment(SegmentAudit audit, Callback<AuditedBases> done);

  VanishedBases& vanished_bases() { return vanished_bases_; }

  // For a file that was deleted after the backup, possibly with writes on top of the bases of `layout`.
  static void DistrustBases(Transaction& transaction, Inode& inode, SegmentLayout layout);

 private:
  // The extents of one object that are from before an accepted loss.
  struct OldCopy {
    std::vector<ByteRange> extents;  // Cover them.
    Epoch last_epoch;
  };

  struct ObjectFindings {
    uint64_t generation = 0;                // The highest of the layout's objects.
    std::vector<EvictionRecord> evictions;  // Of all objects.
    std::map<GroupId, OldCopy> old_copies;  // Of the layout's objects.
    std::vector<ByteRange> extents;         // Cover the others of the layout's objects, holes included.
    std::vector<ByteRange> moved_extents;   // Cover the data in groups to which the layout does not map it.
    std::map<GroupId, uint64_t> data_bytes;
  };

  Coroutine InspectObject(ObjectId object, const StripeMap& map, ObjectFindings& findings,
                          Callback<void> done);
  bool HasCodeOfTable(const BaseRecord& base) const;
  // True if the base may have been committed although no surviving object has its eviction record.
  bool MayHaveLostRecords(const SegmentLayout& layout, const SegmentAudit& audit,
                          const ObjectFindings& findings, const ChunkDescription& description,
                          bool is_attempt_in_backup) const;
  Result<AuditedBases> ApplyFindings(Transaction& transaction, Inode& inode, SegmentLayout layout,
                                     const SegmentAudit& audit, const ObjectFindings& findings);

  SpeculativeState& state_;
  Transport& transport_;
  ClusterState& cluster_;
  RestoredChunks chunks_;
  VanishedBases vanished_bases_{state_, cluster_, chunks_};
  Lifetime lifetime_;
};

}  // namespace fairfs
