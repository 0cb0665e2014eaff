// The metadata leader's part of the migration protocol. Each method is one logged transaction.
#pragma once

#include <map>
#include <span>

#include "migration_model/chunk_disks.h"
#include "migration_model/group.h"

namespace fairfs::migration_model {

class Leader {
 public:
  Leader(Rule omitted_rule, const ChunkDisks& disks) : omitted_rule_(omitted_rule), disks_(disks) {}

  // While a truncation is in progress, no layout is handed out.
  bool is_truncating() const { return is_truncating_; }
  const Layout& layout() const { return layout_; }
  uint64_t inode_size() const { return inode_size_; }
  const std::map<BaseId, AttemptRecord>& attempts() const { return attempts_; }
  bool IsCommitted(BaseId id) const;

  // `attempt` has the snapshots and the data ranges that the worker found under the layout `listed`.
  std::optional<BaseRecord> BeginAttempt(const Layout& listed, AttemptRecord attempt);
  bool CommitAttempt(BaseId id);
  void AbortAttempt(BaseId id);
  // Removes the record if it still has `state`, whose work is done.
  void EndAttempt(BaseId id, AttemptState state);
  bool MayDeleteChunks(BaseId id) const;

  void BeginTruncation(uint64_t size);
  void EndTruncation() { is_truncating_ = false; }
  // The last writer has closed the file.
  void RaiseSize(uint64_t size) { inode_size_ = std::max(inode_size_, size); }
  // Returns the floor under which an object with `data_end` may be forgotten.
  std::optional<LogPosition> PermitExpiry(uint64_t data_end);

  // Replaces the segment with `backup`, and audits it. Returns the number of bases that the backup lacked.
  uint64_t Restore(const SegmentBases& backup, std::span<const Group> groups);

 private:
  bool HasRule(Rule rule) const { return omitted_rule_ != rule; }
  void LogDeletion(const BaseRecord& base);

  Rule omitted_rule_;
  const ChunkDisks& disks_;
  Layout layout_;
  uint64_t inode_size_ = 0;
  bool is_truncating_ = false;
  BaseId last_id_;
  std::map<BaseId, AttemptRecord> attempts_;
  std::map<BaseId, uint64_t> incarnation_sums_;  // At the beginning of each attempt.
};

}  // namespace fairfs::migration_model
