#include "metadata/restore_auditor.h"

#include <sys/stat.h>

#include "common/concurrent_loop.h"
#include "metadata/base_auditor.h"
#include "metadata/data_end_query.h"
#include "metadata/deletion_witnesses.h"
#include "metadata/inodes.h"

namespace fairfs {
namespace {

constexpr Duration kStepInterval = 10ms;
constexpr Duration kPassDelay = 10s;
constexpr size_t kMaxBackgroundAuditCount = 128;
constexpr size_t kSegmentsPerStep = 32;
constexpr size_t kQueryConcurrency = 32;
constexpr size_t kSegmentConcurrency = 4;
constexpr Duration kRetryDelay = 200ms;
constexpr size_t kErasuresPerStep = 1024;
// A restore raises a generation by 2^20 for each second since the last one, and a truncation or move by one.
constexpr uint64_t kMinRestoreGenerationGap = 1 << 19;

using BackupObjects = std::map<std::pair<uint64_t, uint64_t>, BackupObjectRecord>;  // By segment and group.

BackupObjects LoadBackupObjects(Transaction& transaction, const Inode& inode, uint64_t first_index,
                                uint64_t end_index) {
  BackupObjects objects;
  if (!inode.backup_id) return objects;
  const auto make_key = [&](uint64_t index) {
    return MakeKey(Table::kBackupObject, inode.GetId(), *inode.backup_id, index);
  };
  for (const auto& row : transaction.Scan<BackupObjectRecord>({make_key(first_index), make_key(end_index)}))
    objects[{GetKeyInteger(row.key, 2), GetKeyInteger(row.key, 3)}] = row.record;
  return objects;
}

// Whether a stripe unit of `layout` that begins below the size of the file lies on `group`.
bool HasUnitBelowSize(const Inode& inode, const SegmentLayout& layout, GroupId group) {
  const StripeMap stripes(layout);
  const ByteRange range = GetSegmentRange(layout.index, inode.segment_size);
  for (uint64_t offset = range.begin; offset < std::min(range.end, inode.attributes.size);
       offset += layout.stripe_unit) {
    if (stripes.GetGroup(offset) == group) return true;
  }
  return false;
}

}  // namespace

RestoreAuditor::RestoreAuditor(SpeculativeState& state, Transport& transport, ClusterState& cluster,
                               const LogTrimmer& trimmer, ObjectReclaimer& reclaimer, Observer on_finished)
    : state_(state),
      transport_(transport),
      cluster_(cluster),
      trimmer_(trimmer),
      reclaimer_(reclaimer),
      on_finished_(std::move(on_finished)) {
  Transaction transaction(state_);
  if (!LoadCounters(transaction).needs_audit) return;
  bases_ = std::make_unique<BaseAuditor>(state, transport, cluster);
  unscanned_inodes_ = MakePrefixRange(MakeKey(Table::kInode));
  lifetime_.SchedulePeriodically(state_.executor(), kStepInterval, [this] { RunStep(); });
}

RestoreAuditor::~RestoreAuditor() = default;

bool RestoreAuditor::MayBeginAttempts() const { return !bases_ || bases_->has_adopted_tables(); }

bool RestoreAuditor::MayHaveVanishedBases() const { return bases_ && !bases_->vanished_bases().IsComplete(); }

void RestoreAuditor::RunStep() {
  VanishedBases& vanished_bases = bases_->vanished_bases();
  vanished_bases.AdvanceScan();
  if (!unerased_backup_objects_) return AdvancePass();
  if (trimmer_.IsLogFull()) return;
  vanished_bases.IsComplete() ? EraseBackupObjects() : vanished_bases.AdvanceRecording();
}

void RestoreAuditor::AdvancePass() {
  const TimePoint now = state_.executor().GetTime();
  if (!unscanned_inodes_ || now < pass_start_time_ || audits_.size() >= kMaxBackgroundAuditCount ||
      cluster_.is_awaiting_attachment() || trimmer_.IsLogFull()) {
    return;
  }
  Transaction transaction(state_);
  const std::vector<Row<Inode>> page =
      transaction.Scan<Inode>(*unscanned_inodes_, kMaxBackgroundAuditCount - audits_.size());
  for (const Row<Inode>& row : page) {
    if (!row.record.NeedsAudit()) continue;
    has_found_file_ = true;
    StartAudit(row.record.GetId());
  }
  if (!page.empty()) {
    unscanned_inodes_->begin = page.back().key + '\0';
  } else if (std::exchange(has_found_file_, false)) {
    // An audit fails while a group is unavailable, so only a pass that finds nothing is the last.
    unscanned_inodes_ = MakePrefixRange(MakeKey(Table::kInode));
    pass_start_time_ = now + (std::exchange(is_first_pass_, false) ? 5 * kRetryDelay : kPassDelay);
  } else {
    unscanned_inodes_.reset();
    unerased_backup_objects_ = MakePrefixRange(MakeKey(Table::kBackupObject));
  }
}

void RestoreAuditor::EraseBackupObjects() {
  Transaction transaction(state_);
  const std::vector<KeyValue> page = transaction.ScanValues(*unerased_backup_objects_, kErasuresPerStep);
  for (const KeyValue& entry : page) transaction.Erase(entry.key);
  if (page.size() == kErasuresPerStep) {
    unerased_backup_objects_->begin = page.back().key + '\0';
  } else {
    unerased_backup_objects_.reset();
    Counters counters = LoadCounters(transaction);
    counters.needs_audit = false;
    transaction.Put(MakeKey(Table::kCounters), counters);
  }
  transaction.Submit();
}

void RestoreAuditor::StartAudit(FileId file) {
  if (!audits_.try_emplace(file).second) return;
  state_.executor().Post(lifetime_.Guard([this, file] { ContinueAudit(file); }));
}

void RestoreAuditor::ContinueAudit(FileId file) {
  Audit& audit = audits_.at(file);
  Transaction transaction(state_);
  Result<Inode> inode = LoadInode(transaction, file);
  if (!inode || !inode->NeedsAudit() || inode->is_truncating ||
      audit.generation.value_or(inode->generation) != inode->generation) {
    return EndAudit(file);
  }
  audit.generation = inode->generation;
  std::vector<SegmentLayout> segments = LoadSegments(transaction, *inode, audit.next_index, uint64_t{1} << 32,
                                                     kSegmentsPerStep, ScanOrder::kAscending);
  // A stored `is_unwritten` can be stale (Inode::unwritten_checksum), so only a backup's digest confirms it.
  const bool is_unwritten = inode->is_unwritten && (inode->backup_digest.has_value() || !audit.has_tombstone);
  // Only a deletion removes an object, and its tombstone may have expired.
  const bool may_have_had_data = audit.data_end != 0 || (!is_unwritten && inode->attributes.size != 0);
  if (segments.empty() && !audit.was_deleted &&
      (audit.has_deleted_object || (may_have_had_data && (audit.has_tombstone || !audit.has_object)))) {
    audit.was_deleted = true;
    audit.next_index = 0;
    return ContinueAudit(file);
  }
  if (segments.empty()) {
    ApplyAudit(transaction, *inode, std::move(audit));
    transaction.Submit();
    return EndAudit(file);
  }
  audit.next_index = uint64_t{segments.back().index} + 1;
  BackupObjects backup_objects =
      LoadBackupObjects(transaction, *inode, segments.front().index, audit.next_index);
  std::vector<std::pair<size_t, GroupId>> objects;  // The first is an index into `segments`.
  for (size_t index = 0; index < segments.size(); ++index) {
    audit.allocated_ranges.push_back(GetSegmentRange(segments[index].index, inode->segment_size));
    for (const GroupId group : ListLayoutGroups(segments[index])) objects.emplace_back(index, group);
    if (segments[index].bases.bases.empty()) continue;
    if (audit.was_deleted) {
      BaseAuditor::DistrustBases(transaction, *inode, segments[index]);
    } else {
      audit.step_segments[segments[index].index].has_bases = true;
    }
  }
  std::map<GroupId, std::vector<DiskId>> witnesses;  // Empty unless an absent object needs one.
  for (const auto& [index, group] : objects) {
    if (!inode->backup_digest && !inode->is_unwritten && !witnesses.contains(group))
      witnesses[group] = LoadDeletionWitnesses(transaction, group);
  }
  if (transaction.IsAborted()) return EndAudit(file);
  transaction.Submit();
  for (std::vector<ByteRange>* ranges : {&audit.allocated_ranges, &audit.lost_ranges})
    *ranges = MergeRanges(std::move(*ranges), 0, kMaxLostRangeCount);

  const size_t object_count = objects.size();
  const auto shared =
      std::make_shared<std::pair<Inode, std::vector<SegmentLayout>>>(std::move(*inode), std::move(segments));
  auto query = [this, file, shared, objects = std::move(objects), backup_objects = std::move(backup_objects),
                witnesses = std::move(witnesses)](size_t index, Callback<void> done) {
    const SegmentLayout& layout = shared->second[objects[index].first];
    const ObjectId object{objects[index].second, file, layout.index};
    if (audits_.at(file).was_deleted) {
      // This size cuts no data, even if a deposed leader's request arrives late.
      return reclaimer_.truncation_sender().TruncateObjects(
          JobId{}, {object}, shared->first.generation, kMaxFileSize - 1,
          [done = std::move(done)](const GroupVersions&) mutable { done({}); });
    }
    const auto entry = backup_objects.find({layout.index, object.group.value});
    const BackupObjectRecord backup = entry == backup_objects.end() ? BackupObjectRecord() : entry->second;
    const GroupInfo* group = cluster_.committed_map().FindGroup(object.group);
    const bool lacks_witness =
        !witnesses.empty() && group != nullptr &&
        std::ranges::count(witnesses.at(object.group), group->members.front().disk) == 0;
    auto record = [this, file, shared, &layout, backup, object, lacks_witness,
                   done = std::move(done)](Result<DataEndReply> reply) mutable {
      if (!reply) return done(ForwardError(reply));
      if (lacks_witness && reply->is_absent && HasUnitBelowSize(shared->first, layout, object.group))
        audits_.at(file).lost_ranges.push_back(GetSegmentRange(layout.index, shared->first.segment_size));
      RecordObject(shared->first, layout, object.group, *reply, backup, audits_.at(file));
      done({});
    };
    QueryObject(object, std::max(shared->first.generation, layout.generation),
                lifetime_.Guard(std::move(record)));
  };
  const auto end_step = [this, file](const Result<void>& result) {
    state_.executor().ScheduleAfter(result ? 0s : kRetryDelay,
                                    lifetime_.Guard([this, file, has_failed = !result] {
                                      has_failed ? EndAudit(file) : ContinueAudit(file);
                                    }));
  };
  RunConcurrentLoop(object_count, kQueryConcurrency, lifetime_.Guard(std::move(query)),
                    lifetime_.Guard([this, file, end_step](const Result<void>& result) {
                      result ? AuditBases(file, end_step) : end_step(result);
                    }));
}

void RestoreAuditor::AuditBases(FileId file, Callback<void> done) {
  std::vector<std::pair<uint32_t, MigratedSegment>> segments;
  for (const auto& [index, segment] : std::exchange(audits_.at(file).step_segments, {})) {
    if (!bases_) {
      audits_.at(file).has_deleted_object |= segment.missing_data_end != 0;
    } else if (segment.has_bases || segment.has_evictions || segment.has_lost_epoch ||
               segment.missing_data_end != 0) {
      segments.emplace_back(index, segment);
    }
  }
  const size_t count = segments.size();
  auto audit_segment = [this, file, segments = std::move(segments)](size_t position, Callback<void> next) {
    const auto& [index, segment] = segments[position];
    // Without byte counts, a lost overwrite cannot be told from an expiry, which leaves one eviction record.
    const bool may_have_lost_object = segment.has_unexplained_loss &&
                                      (segment.has_byte_counts || !segment.has_evictions) &&
                                      !segment.has_lost_generation && !audits_.at(file).has_tombstone;
    bases_->AuditSegment({file, index, audits_.at(file).generation.value_or(0), segment.has_lost_generation,
                          segment.has_bases || segment.has_evictions, may_have_lost_object,
                          audits_.at(file).has_tombstone, segment.unchanged_groups, segment.has_byte_counts},
                         [this, file, segment = segment, may_have_lost_object,
                          next = std::move(next)](const Result<AuditedBases>& bases) mutable {
                           if (!bases) return next(ForwardError(bases));
                           Audit& audit = audits_.at(file);
                           audit.base_data_end = std::max(audit.base_data_end, bases->data_end);
                           audit.has_deleted_object |= bases->data_end < segment.missing_data_end;
                           // One object of each base never expires, but its group may be lost.
                           const bool has_lost_object = may_have_lost_object && bases->have_chunks;
                           audit.has_object |= has_lost_object;
                           audit.has_deleted_object |=
                               segment.missing_data_end != 0 && !segment.has_evictions && !has_lost_object;
                           if (segment.has_bases || segment.has_evictions || has_lost_object)
                             audit.digest += segment.digest_correction;
                           next({});
                         });
  };
  RunConcurrentLoop(count, kSegmentConcurrency, std::move(audit_segment), std::move(done));
}

void RestoreAuditor::QueryObject(const ObjectId& object, uint64_t generation, Callback<DataEndReply> done) {
  const ClusterMap& map = cluster_.committed_map();
  const GroupInfo* group = map.FindGroup(object.group);
  if (group == nullptr || cluster_.is_awaiting_attachment())
    return done(MakeError(ErrorCode::kUnavailable, "group {} is not attached", object.group));
  QueryDataEnd(transport_, lifetime_, map, object, generation, std::move(done));
}

void RestoreAuditor::RecordObject(const Inode& inode, const SegmentLayout& layout, GroupId group,
                                  const DataEndReply& reply, const BackupObjectRecord& backup,
                                  Audit& audit) const {
  const std::vector<GenerationRange>& restores = inode.lost_generations;
  const bool is_lost = IsGenerationLost(reply.generation, layout, restores);
  // The backup's unfinished truncation may have removed all of its data, or a deletion the remainder.
  const bool was_truncated = inode.has_restored_truncation && backup.data_end > inode.attributes.size;
  MigratedSegment& segment = audit.step_segments[layout.index];
  if (reply.data_end < backup.data_end && !is_lost && !was_truncated) {
    segment.missing_data_end = std::max(segment.missing_data_end, backup.data_end);
    segment.has_unexplained_loss = !inode.has_restored_truncation;
    segment.has_byte_counts = backup.extent_digest.has_value();
  }
  const uint64_t digest = reply.data_end != 0 ? reply.digest : 0;
  const bool has_no_new_data = reply.data_bytes == 0 || backup.extent_digest == reply.extent_digest;
  if (has_no_new_data && reply.data_end <= backup.data_end && !is_lost &&
      (!was_truncated || reply.data_end == backup.data_end))
    segment.digest_correction += backup.digest - digest;
  // The mark of a deletion from the restore of an older backup, or a truncation that may have replaced it.
  audit.has_deleted_object |=
      !inode.backup_id && is_lost && reply.generation >= restores.back().begin + kMinRestoreGenerationGap;
  audit.backup_digest += backup.digest;
  if (is_lost || (was_truncated && reply.data_end == 0))
    audit.lost_ranges.push_back(GetSegmentRange(layout.index, inode.segment_size));
  audit.data_end = std::max(audit.data_end, reply.data_end);
  audit.digest += digest;
  segment.has_lost_generation |= is_lost;
  segment.has_evictions |= reply.has_evictions;
  segment.has_lost_epoch |= cluster_.committed_map().groups[group.value].lost_version != 0;
  // Without the inode's digest, the record may include writes that followed the snapshot.
  if (inode.backup_digest.value_or(0) != 0 && backup.digest == reply.digest)
    segment.unchanged_groups.insert(group);
  // A later truncation or mark creates objects too. A truncation resets the data end of evicted data.
  audit.has_object |= reply.data_end != 0 || reply.has_evictions ||
                      (!reply.is_absent && !is_lost && !inode.has_restored_truncation);
  // The backup already reflects a deletion that an earlier restore has undone.
  audit.has_tombstone |=
      reply.undeletion_stamp > (restores.size() < 2 ? 0 : restores[restores.size() - 2].end);
  // No truncation has the stamp as its generation, so this is the mark of an interrupted audit.
  audit.has_tombstone |= !restores.empty() && reply.generation == restores.back().end;
}

void RestoreAuditor::ApplyAudit(Transaction& transaction, Inode& inode, Audit audit) {
  FileAttributes& attributes = inode.attributes;
  // An adopted base does not know a later truncation, and an append must not find data past the size.
  audit.data_end = std::max(audit.data_end, audit.base_data_end);
  // The inode's sum includes the objects that an earlier restore has left outside the layout.
  if (inode.backup_id && inode.backup_digest != 0) inode.backup_digest = audit.backup_digest;
  if (inode.backup_digest.value_or(audit.digest) != audit.digest || audit.data_end > attributes.size)
    MarkModified(inode);
  if (!inode.backup_digest && (!audit.lost_ranges.empty() || (attributes.mode & (S_IWGRP | S_IWOTH)) != 0))
    ClearSetIdBitsAsWrite(inode);
  inode.ClearBackupFields();
  if (audit.data_end > attributes.size) {
    attributes.size = audit.data_end;
    SetChargedBytes(transaction, inode, std::max(inode.charged_bytes, attributes.size));
  }
  inode.is_unwritten &= audit.data_end == 0;
  inode.has_restored_truncation = false;
  // Objects keep their lost generations, which a later audit must not apply to a larger size.
  for (GenerationRange& range : inode.lost_generations) range.begin = range.end;
  const std::vector<ByteRange>& found = audit.was_deleted ? audit.allocated_ranges : audit.lost_ranges;
  inode.lost_ranges.insert(inode.lost_ranges.end(), found.begin(), found.end());
  inode.lost_ranges = MergeRanges(std::move(inode.lost_ranges), 0, kMaxLostRangeCount);
  inode.ClipLostRanges(attributes.size);
  // The disks refuse the writers from before the restore, and no other has opened the file yet.
  if (inode.needs_audit.has_value() && inode.writer_count == 0) inode.has_lost_writer = false;
  inode.needs_audit = false;
  StoreInode(transaction, inode);
}

void RestoreAuditor::EndAudit(FileId file) {
  audits_.erase(file);
  on_finished_(file);
}

}  // namespace fairfs
