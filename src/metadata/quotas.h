// What each inode is charged to its user's, group's and project's quota.
#pragma once

#include <absl/container/inlined_vector.h>

#include "metadata/transaction.h"

namespace fairfs {

struct QuotaCharge {
  absl::InlinedVector<QuotaId, 3> quotas;
  uint64_t byte_count = 0;
  uint64_t file_count = 0;
};

enum class QuotaLimits : uint8_t { kEnforce, kIgnore };

Table GetQuotaTable(QuotaKind kind);
QuotaRecord LoadQuota(Transaction& transaction, QuotaId id);
// Erases a record that has neither limits nor usage.
void StoreQuota(Transaction& transaction, QuotaId id, const QuotaRecord& quota);
void RemoveLimits(Transaction& transaction, QuotaId id);

QuotaCharge ComputeCharge(Transaction& transaction, const Inode& inode);
// Replaces `old_charge` with `new_charge`. Returns kQuotaExceeded, and the transaction must then be
// discarded, if a usage that grows passes an enforced limit.
Result<void> ReplaceCharge(Transaction& transaction, const QuotaCharge& old_charge,
                           const QuotaCharge& new_charge, QuotaLimits limits);

// Calls `change`, which modifies `inode`, and updates the quotas as ReplaceCharge does.
template <typename Change>
Result<void> ChangeChargedInode(Transaction& transaction, const Inode& inode, QuotaLimits limits,
                                Change change) {
  const QuotaCharge old_charge = ComputeCharge(transaction, inode);
  change();
  return ReplaceCharge(transaction, old_charge, ComputeCharge(transaction, inode), limits);
}

// Returns kQuotaExceeded unless each quota of `inode` has room for `byte_count` more bytes.
Result<void> CheckQuota(Transaction& transaction, const Inode& inode, uint64_t byte_count);
// Sets the charge for the inode's data, whatever the limits.
void SetChargedBytes(Transaction& transaction, Inode& inode, uint64_t charged_bytes);

}  // namespace fairfs
