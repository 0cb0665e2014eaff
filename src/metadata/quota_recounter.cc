#include "metadata/quota_recounter.h"

#include "metadata/inodes.h"

namespace fairfs {
namespace {

constexpr size_t kPageSize = 64;
constexpr Duration kPageInterval = 1ms;

uint64_t MeasureExtendedAttributes(Transaction& transaction, FileId file) {
  uint64_t byte_count = 0;
  for (const auto& [key, value] :
       transaction.Scan<std::string>(MakePrefixRange(MakeKey(Table::kExtendedAttribute, file)))) {
    byte_count += GetKeyText(key, 1).size() + value.size();
  }
  return byte_count;
}

}  // namespace

QuotaRecounter::QuotaRecounter(SpeculativeState& state) : state_(state) { RecountPage(); }

void QuotaRecounter::RecountPage() {
  Transaction transaction(state_);
  std::optional<Counters> counters = transaction.Get<Counters>(MakeKey(Table::kCounters));
  if (!counters || counters->recount_begin >= counters->recount_end) return;
  counters->recount_end = std::min(counters->recount_end, counters->next_file_id);
  // The scan reads only the store, which has every id of the range. Each inode is then read again.
  const std::vector<KeyValue> page = transaction.ScanValues(
      {MakeKey(Table::kInode, counters->recount_begin), MakeKey(Table::kInode, counters->recount_end)},
      kPageSize);
  std::vector<std::pair<Inode, QuotaCharge>> inodes;
  for (const KeyValue& entry : page) {
    if (const auto inode = transaction.Get<Inode>(entry.key))
      inodes.emplace_back(*inode, ComputeCharge(transaction, *inode));
  }
  counters->recount_begin = page.empty() ? counters->recount_end : GetKeyInteger(page.back().key, 0) + 1;
  transaction.Put(MakeKey(Table::kCounters), *counters);
  for (auto& [inode, old_charge] : inodes) {
    if (inode.extended_attribute_count != 0 || inode.extended_attribute_bytes != 0) {
      inode.extended_attribute_bytes = MeasureExtendedAttributes(transaction, inode.GetId());
      StoreInode(transaction, inode);
    }
    std::ignore =
        ReplaceCharge(transaction, old_charge, ComputeCharge(transaction, inode), QuotaLimits::kIgnore);
  }
  transaction.Submit();
  state_.WaitUntilConfirmed(
      transaction.required_batch(), lifetime_.Guard([this](const Result<void>& confirmed) {
        if (confirmed)
          state_.executor().ScheduleAfter(kPageInterval, lifetime_.Guard([this] { RecountPage(); }));
      }));
}

}  // namespace fairfs
