#include "migration_model/leader.h"

namespace fairfs::migration_model {
namespace {

bool HasLaterEviction(const BaseRecord& base, std::span<const Group> groups) {
  for (const Group& group : groups) {
    for (const EvictionRecord& record : group.GetObject().evictions) {
      if (AreOverlapping(record.range, base.range) && record.base > base.id) return true;
    }
  }
  return false;
}

}  // namespace

bool Leader::IsCommitted(BaseId id) const {
  return std::ranges::count(layout_.segment.bases, id, &BaseRecord::id) != 0;
}

std::optional<BaseRecord> Leader::BeginAttempt(const Layout& listed, AttemptRecord attempt) {
  BaseRecord& base = attempt.base;
  if (is_truncating_ || listed.generation != layout_.generation) return std::nullopt;
  // A base that has committed since the listing may be the only copy of a range that was then a hole.
  if (HasRule(Rule::kAttemptNamesListedBases) &&
      ListOverlappingBases(listed.segment, base.range) != ListOverlappingBases(layout_.segment, base.range)) {
    return std::nullopt;
  }
  base.id = BaseId{++last_id_.value};
  if (SegmentBases trial = layout_.segment; !CommitBase(trial, base)) return std::nullopt;
  // So may one that commits before this attempt does.
  for (const auto& [id, other] : attempts_) {
    if (AreOverlapping(other.base.range, base.range) && HasRule(Rule::kAttemptAbortsOverlappingOnes))
      AbortAttempt(id);
  }
  ++layout_.position;
  incarnation_sums_[base.id] = disks_.incarnation_sum;
  return (attempts_[base.id] = attempt).base;
}

bool Leader::CommitAttempt(BaseId id) {
  const auto attempt = attempts_.find(id);
  if (attempt == attempts_.end() || attempt->second.state != AttemptState::kWriting) return false;
  if (incarnation_sums_.at(id) != disks_.incarnation_sum && HasRule(Rule::kCommitChecksIncarnations)) {
    AbortAttempt(id);
    return false;
  }
  const Result<std::vector<BaseRecord>> replaced = CommitBase(layout_.segment, attempt->second.base);
  if (!replaced) {
    AbortAttempt(id);
    return false;
  }
  ++layout_.position;
  attempt->second.state = AttemptState::kEvicting;
  for (const BaseRecord& base : *replaced) LogDeletion(base);
  return true;
}

void Leader::AbortAttempt(BaseId id) {
  const auto attempt = attempts_.find(id);
  if (attempt != attempts_.end() && attempt->second.state == AttemptState::kWriting)
    attempt->second.state = AttemptState::kDeleting;
}

void Leader::EndAttempt(BaseId id, AttemptState state) {
  const auto attempt = attempts_.find(id);
  if (attempt != attempts_.end() && attempt->second.state == state) attempts_.erase(attempt);
}

void Leader::LogDeletion(const BaseRecord& base) {
  attempts_[base.id] = {.state = AttemptState::kDeleting, .base = base};
}

bool Leader::MayDeleteChunks(BaseId id) const {
  const auto attempt = attempts_.find(id);
  if (attempt != attempts_.end() && HasRule(Rule::kCollectionNeedsLoggedDecision))
    return attempt->second.state == AttemptState::kDeleting;
  return !IsCommitted(id);  // A worker wrote the chunk after its attempt had been deleted.
}

void Leader::BeginTruncation(uint64_t size) {
  ++layout_.position;
  ++layout_.generation;
  is_truncating_ = true;
  inode_size_ = size;
  for (const BaseRecord& base : TruncateBases(layout_.segment, size, last_id_)) LogDeletion(base);
}

std::optional<LogPosition> Leader::PermitExpiry(uint64_t data_end) {
  if (is_truncating_ || !attempts_.empty()) return std::nullopt;
  if (data_end > inode_size_ && HasRule(Rule::kExpiryNeedsExactSize)) return std::nullopt;
  return ++layout_.position;
}

uint64_t Leader::Restore(const SegmentBases& backup, std::span<const Group> groups) {
  std::map<BaseId, BaseRecord> known_bases;
  for (const BaseRecord& base : backup.bases) known_bases.emplace(base.id, base);
  for (const auto& disk : disks_.chunks) {
    for (const auto& [id, chunk] : disk) {
      if (HasRule(Rule::kRestoreAdoptsBases)) known_bases.emplace(id, chunk.base);
    }
  }
  std::vector<BaseRecord> candidates;
  for (const auto& [id, base] : known_bases) {
    if (disks_.Decode(id) && !(HasLaterEviction(base, groups) && HasRule(Rule::kAdoptionRespectsEvictions)))
      candidates.push_back(base);
  }
  // An aborted attempt is as good as the bases that it covers, but it must not displace them unless it stays.
  SegmentBases adopted;
  if (HasRule(Rule::kAdoptionPrefersNewestBase)) {
    std::ranges::reverse(candidates);
    for (const BaseRecord& base : candidates) {
      if (ListOverlappingBases(adopted, base.range).empty()) std::ignore = CommitBase(adopted, base);
    }
  } else {
    for (const BaseRecord& base : candidates) {
      std::erase_if(adopted.bases,
                    [&](const BaseRecord& old) { return AreOverlapping(old.range, base.range); });
      std::ignore = CommitBase(adopted, base);
    }
  }
  adopted.floor = last_id_;
  layout_.segment = adopted;
  ++layout_.position;
  attempts_.clear();
  inode_size_ = 0;
  return std::ranges::count_if(
      adopted.bases, [&](const BaseRecord& base) { return std::ranges::count(backup.bases, base) == 0; });
}

}  // namespace fairfs::migration_model
