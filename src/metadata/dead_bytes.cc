#include "metadata/dead_bytes.h"

#include <sys/stat.h>

#include "erasure/base_planner.h"
#include "metadata/bases.h"
#include "metadata/quotas.h"
#include "protocol/retirement.h"

namespace fairfs {
namespace {

constexpr size_t kMaxScannedAttemptCount = 64;

uint64_t SumTruncatedBytes(std::span<const BaseRecord> bases) {
  uint64_t byte_count = 0;
  for (const BaseRecord& base : bases) byte_count += CountTruncatedBytes(base);
  return byte_count;
}

// A truncation removes a base without remaining data, but those of earlier releases did not.
bool CanBeRewritten(const BaseRecord& base) { return GetBaseDataEnd(base) != 0; }

void LogRewrite(Transaction& transaction, const Inode& inode, uint32_t first_index) {
  std::string key = MakeKey(Table::kRewrite, inode.GetId());
  if (const auto record = transaction.Get<RewriteRecord>(key))
    first_index = std::min(first_index, record->first_index);
  transaction.Put(std::move(key), RewriteRecord{first_index, inode.exposure.has_value()});
}

bool MayHaveDeadBytes(Transaction& transaction, const Inode& inode, BaseId last_base) {
  if (MayHaveAttempt(transaction, inode.GetId(), last_base) || inode.NeedsAudit()) return true;
  if (!inode.has_bases) return false;
  const std::vector<SegmentLayout> segments =
      LoadSegments(transaction, inode, 0, uint64_t{1} << 32, kRewritePageSegmentCount, ScanOrder::kAscending);
  return inode.is_truncating || segments.size() == kRewritePageSegmentCount ||
         std::ranges::any_of(segments,
                             [&](const SegmentLayout& layout) { return HasExposedBase(layout, last_base); });
}

}  // namespace

void AccountForTruncatedBases(Transaction& transaction, Inode& inode, std::span<const BaseRecord> old_bases,
                              const SegmentLayout& layout) {
  const uint64_t old_bytes = SumTruncatedBytes(old_bases);
  const uint64_t new_bytes = SumTruncatedBytes(layout.bases.bases);
  if (old_bytes == new_bytes) return;
  std::ignore = ChangeChargedInode(transaction, inode, QuotaLimits::kIgnore, [&] {
    // Earlier releases have not charged `old_bytes`.
    inode.truncated_base_bytes -= std::min(inode.truncated_base_bytes, old_bytes);
    inode.truncated_base_bytes += new_bytes;
  });
  if (HasHeavilyTruncatedBase(layout)) LogRewrite(transaction, inode, layout.index);
}

bool MayHaveNewReaders(const FileAttributes& old_attributes, const Inode& inode) {
  const FileAttributes& attributes = inode.attributes;
  // An empty mask disables the entries of an ACL, also those that deny access.
  return attributes.uid != old_attributes.uid || attributes.gid != old_attributes.gid ||
         (attributes.mode & ~old_attributes.mode & (S_IRGRP | S_IROTH)) != 0 ||
         (attributes.mode != old_attributes.mode && !inode.access_acl.empty());
}

void RecordExposure(Transaction& transaction, Inode& inode, uint32_t old_owner_uid) {
  if (inode.attributes.type != FileType::kRegular) return;
  const BaseId last_base = GetLastBaseId(transaction);
  if (last_base == BaseId() || !MayHaveDeadBytes(transaction, inode, last_base)) return;
  inode.exposure = BaseExposure{last_base, inode.exposure ? inode.exposure->owner_uid : old_owner_uid};
  LogRewrite(transaction, inode, /*first_index=*/0);
}

Result<void> WaitForExposedBases(Operation& operation, const Inode& inode) {
  const uint32_t uid = operation.credentials().uid;
  // A holder of the cluster key needs no capability, and returns only the file's bytes to its users.
  if (!inode.exposure || operation.peer.IsTrusted() || uid == 0 || uid == inode.exposure->owner_uid)
    return {};
  operation.blocking_file = inode.GetId();
  return MakeError(
      ErrorCode::kUnavailable,
      "the chunks of file {} may still hold bytes that were removed before its permissions changed",
      inode.GetId());
}

bool HasExposedBase(const SegmentLayout& layout, BaseId last_base) {
  return std::ranges::any_of(layout.bases.bases, [&](const BaseRecord& base) {
    return base.id <= last_base && CanBeRewritten(base) &&
           (CountTruncatedBytes(base) != 0 || !IsFullyRetired(base));
  });
}

bool HasHeavilyTruncatedBase(const SegmentLayout& layout) {
  return std::ranges::any_of(layout.bases.bases, [](const BaseRecord& base) {
    return CanBeRewritten(base) && IsHeavilyTruncated(base);
  });
}

bool MayHaveAttempt(Transaction& transaction, FileId file, BaseId last_base) {
  const std::vector<KeyValue> attempts =
      transaction.ScanValues(MakePrefixRange(MakeKey(Table::kAttempt, file)), kMaxScannedAttemptCount);
  return attempts.size() == kMaxScannedAttemptCount ||
         std::ranges::any_of(
             attempts, [&](const KeyValue& entry) { return ParseAttemptKey(entry.key).base <= last_base; });
}

}  // namespace fairfs
