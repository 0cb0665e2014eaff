#include "metadata/dead_bytes.h"

#include "erasure/base_planner.h"
#include "metadata/bases.h"
#include "metadata/quotas.h"
#include "protocol/retirement.h"

namespace fairfs {
namespace {

uint64_t SumTruncatedBytes(std::span<const BaseRecord> bases) {
  uint64_t byte_count = 0;
  for (const BaseRecord& base : bases) byte_count += CountTruncatedBytes(base);
  return byte_count;
}

// A truncation removes a base without remaining data, but those of earlier releases did not.
bool CanBeRewritten(const BaseRecord& base) { return GetBaseDataEnd(base) != 0; }

}  // namespace

void LogRewrite(Transaction& transaction, FileId file, uint32_t index) {
  std::string key = MakeKey(Table::kRewrite, file);
  RewriteRecord record = transaction.Get<RewriteRecord>(key).value_or(RewriteRecord{index});
  record.first_index = std::min(index, record.first_index);
  ++record.revision;
  transaction.Put(std::move(key), record);
}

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
  if (HasHeavilyTruncatedBase(layout)) LogRewrite(transaction, inode.GetId(), layout.index);
}

void LogUnmigratedHeader(Transaction& transaction, const Inode& inode) {
  if (!inode.has_bases || inode.attributes.size <= kFirstSegmentSize) return;
  const std::optional<SegmentLayout> layout = LoadSegment(transaction, inode, 0);
  if (!layout || !layout->bases.bases.empty()) return;
  std::string key = MakeKey(Table::kRewrite, inode.GetId());
  RewriteRecord record = transaction.Get<RewriteRecord>(key).value_or(RewriteRecord{UINT32_MAX});
  ++record.header_close_count;
  transaction.Put(std::move(key), record);
}

std::vector<BaseGrant> ListBaseGrants(Transaction& transaction, const Inode& inode, uint32_t uid,
                                      std::span<const SegmentLayout> layouts) {
  // An attempt reads its data after it has got its id. An owner can give itself any permission.
  const BaseId last_excluded =
      uid == inode.attributes.uid ? inode.last_base_of_former_owner : GetLastBaseId(transaction);
  std::vector<BaseGrant> grants{{BaseId{last_excluded.value + 1}, BaseId{UINT64_MAX}}};
  for (const SegmentLayout& layout : layouts) {
    for (const BaseRecord& base : layout.bases.bases) {
      if (base.id <= last_excluded && IsFullyRetired(base) && CountTruncatedBytes(base) == 0)
        grants.push_back({base.id, base.id});
    }
  }
  return grants;
}

bool HasHeavilyTruncatedBase(const SegmentLayout& layout) {
  return std::ranges::any_of(layout.bases.bases, [](const BaseRecord& base) {
    return CanBeRewritten(base) && IsHeavilyTruncated(base);
  });
}

bool HasReopenedBase(const SegmentLayout& layout) {
  return std::ranges::any_of(layout.bases.bases, [](const BaseRecord& base) {
    return CanBeRewritten(base) && !base.reopenings.empty();
  });
}

}  // namespace fairfs
