#include "metadata/bases.h"

#include "metadata/dead_bytes.h"

namespace fairfs {

BaseState GetBaseState(Transaction& transaction, BaseId id) {
  const auto location = transaction.Get<BaseLocation>(MakeKey(Table::kBase, id));
  if (!location) return BaseState::kAbsent;
  const auto attempt =
      transaction.Get<AttemptRecord>(MakeAttemptKey({{location->file, location->segment}, id}));
  if (!attempt || attempt->state == AttemptState::kEvicting) return BaseState::kCommitted;
  return attempt->state == AttemptState::kWriting ? BaseState::kWriting : BaseState::kDeleting;
}

BaseId GetLastBaseId(Transaction& transaction) { return LoadCounters(transaction).last_base_id; }

BaseId IssueBaseId(Transaction& transaction) {
  Counters counters = LoadCounters(transaction);
  ++counters.last_base_id.value;
  transaction.Put(MakeKey(Table::kCounters), counters);
  return counters.last_base_id;
}

std::string MakeAttemptKey(const AttemptId& id) {
  return MakeKey(Table::kAttempt, id.segment.file, id.segment.index, id.base);
}

AttemptId ParseAttemptKey(std::string_view key) {
  return {{FileId{GetKeyInteger(key, 0)}, static_cast<uint32_t>(GetKeyInteger(key, 1))},
          BaseId{GetKeyInteger(key, 2)}};
}

std::vector<AttemptRecord> LoadAttempts(Transaction& transaction, SegmentId segment) {
  std::vector<AttemptRecord> attempts;
  for (Row<AttemptRecord>& row : transaction.Scan<AttemptRecord>(
           MakePrefixRange(MakeKey(Table::kAttempt, segment.file, segment.index)))) {
    attempts.push_back(std::move(row.record));
  }
  return attempts;
}

void StoreAttempt(Transaction& transaction, const AttemptRecord& attempt) {
  transaction.Put(MakeAttemptKey({{attempt.file, attempt.segment}, attempt.base.id}), attempt);
  transaction.Put(MakeKey(Table::kBase, attempt.base.id), BaseLocation{attempt.file, attempt.segment});
}

void AbortAttempt(Transaction& transaction, const AttemptId& id) {
  std::optional<AttemptRecord> attempt = transaction.Get<AttemptRecord>(MakeAttemptKey(id));
  if (attempt && attempt->state == AttemptState::kWriting)
    RetireBase(transaction, attempt->file, attempt->segment, std::move(attempt->base));
}

void AdoptBase(Transaction& transaction, FileId file, uint32_t segment, BaseId id) {
  transaction.Erase(MakeAttemptKey({{file, segment}, id}));
  transaction.Put(MakeKey(Table::kBase, id), BaseLocation{file, segment});
}

void RetireBase(Transaction& transaction, FileId file, uint32_t segment, BaseRecord base) {
  StoreAttempt(transaction,
               {.state = AttemptState::kDeleting, .file = file, .segment = segment, .base = std::move(base)});
}

void TruncateSegmentBases(Transaction& transaction, Inode& inode, uint32_t index, uint64_t size) {
  if (!inode.MayHaveEvictions()) return;
  std::optional<SegmentLayout> layout = LoadSegment(transaction, inode, index);
  if (!layout) return;
  const SegmentBases old_bases = layout->bases;
  // A base without remaining data cannot be encoded again.
  const BaseRecord* last = FindBase(old_bases, size);
  if (last != nullptr && !last->data_ranges.empty() && size <= last->data_ranges.front().begin)
    size = last->range.begin;
  for (BaseRecord& base : TruncateBases(layout->bases, size, GetLastBaseId(transaction)))
    RetireBase(transaction, inode.GetId(), index, std::move(base));
  AccountForTruncatedBases(transaction, inode, old_bases.bases, *layout);
  if (HasReopenedBase(*layout)) LogRewrite(transaction, inode.GetId(), index);
  StoreSegment(transaction, inode, *layout);
}

bool MayEndAttempts(Transaction& transaction, FileId file) {
  const Result<Inode> inode = LoadInode(transaction, file);
  return !transaction.IsAborted() && (!inode || !inode->NeedsAudit());
}

}  // namespace fairfs
