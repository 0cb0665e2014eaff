#include "metadata/quotas.h"

#include <algorithm>
#include <array>

#include "metadata/inodes.h"

namespace fairfs {
namespace {

bool ExceedsLimit(uint64_t used, uint64_t added, uint64_t limit) {
  return added != 0 && limit != 0 && (used > limit || added > limit - used);
}

Result<void> CheckLimits(QuotaId id, const QuotaRecord& quota, uint64_t byte_count, uint64_t file_count) {
  constexpr std::array kKindNames{"user", "group", "the project of directory inode"};
  const char* kind = kKindNames.at(static_cast<size_t>(id.kind));
  if (ExceedsLimit(quota.GetUsedBytes(), byte_count, quota.byte_limit)) {
    return MakeError(ErrorCode::kQuotaExceeded, "{} {} uses {} bytes of a quota of {} and needs {} more",
                     kind, id.value, quota.GetUsedBytes(), quota.byte_limit, byte_count);
  }
  if (ExceedsLimit(quota.file_count, file_count, quota.file_limit)) {
    return MakeError(ErrorCode::kQuotaExceeded, "{} {} has {} files and a quota of {}", kind, id.value,
                     quota.file_count, quota.file_limit);
  }
  return {};
}

bool IsChargedTo(const QuotaCharge& charge, QuotaId id) {
  return std::ranges::find(charge.quotas, id) != charge.quotas.end();
}

Result<void> ReplaceChargeOfQuota(Transaction& transaction, QuotaId id, const QuotaCharge& removed,
                                  const QuotaCharge& added, QuotaLimits limits) {
  if (removed.byte_count == added.byte_count && removed.file_count == added.file_count) return {};
  QuotaRecord quota = LoadQuota(transaction, id);
  if (limits == QuotaLimits::kEnforce) {
    FAIRFS_RETURN_IF_ERROR(CheckLimits(id, quota,
                                       added.byte_count - std::min(added.byte_count, removed.byte_count),
                                       added.file_count - std::min(added.file_count, removed.file_count)));
  }
  quota.used_bytes_carry +=
      __builtin_add_overflow(quota.used_bytes, added.byte_count, &quota.used_bytes) ? 1 : 0;
  quota.used_bytes_carry -=
      __builtin_sub_overflow(quota.used_bytes, removed.byte_count, &quota.used_bytes) ? 1 : 0;
  quota.file_count += added.file_count - removed.file_count;
  StoreQuota(transaction, id, quota);
  return {};
}

}  // namespace

Table GetQuotaTable(QuotaKind kind) {
  constexpr std::array kTables{Table::kQuota, Table::kGroupQuota, Table::kProjectQuota};
  return kTables.at(static_cast<size_t>(kind));
}

QuotaRecord LoadQuota(Transaction& transaction, QuotaId id) {
  return transaction.Get<QuotaRecord>(MakeKey(GetQuotaTable(id.kind), id.value)).value_or(QuotaRecord());
}

void StoreQuota(Transaction& transaction, QuotaId id, const QuotaRecord& quota) {
  std::string key = MakeKey(GetQuotaTable(id.kind), id.value);
  if ((quota.byte_limit | quota.file_limit | quota.used_bytes | quota.file_count) == 0) {
    return transaction.Erase(std::move(key));
  }
  transaction.Put(std::move(key), quota);
}

void RemoveLimits(Transaction& transaction, QuotaId id) {
  QuotaRecord quota = LoadQuota(transaction, id);
  quota.byte_limit = quota.file_limit = 0;
  StoreQuota(transaction, id, quota);
}

QuotaCharge ComputeCharge(Transaction& transaction, const Inode& inode) {
  if (inode.IsDormant()) return {};
  const FileAttributes& attributes = inode.attributes;
  QuotaCharge charge{{{QuotaKind::kUser, attributes.uid}},
                     inode.charged_bytes + inode.truncated_base_bytes,
                     /*file_count=*/1};
  const Counters counters = LoadCounters(transaction);
  if (attributes.inode >= counters.recount_begin && attributes.inode < counters.recount_end) return charge;
  charge.quotas.push_back({QuotaKind::kGroup, attributes.gid});
  if (inode.project != FileId{}) charge.quotas.push_back({QuotaKind::kProject, inode.project.value});
  charge.byte_count += inode.extended_attribute_bytes + inode.symlink_target.size() +
                       (inode.access_acl.size() + inode.default_acl.size()) * sizeof(AclEntry);
  if (!inode.IsDirectory()) charge.file_count = std::max(attributes.link_count, 1U);
  return charge;
}

Result<void> ReplaceCharge(Transaction& transaction, const QuotaCharge& old_charge,
                           const QuotaCharge& new_charge, QuotaLimits limits) {
  const QuotaCharge no_charge;
  for (const QuotaId id : new_charge.quotas) {
    FAIRFS_RETURN_IF_ERROR(ReplaceChargeOfQuota(
        transaction, id, IsChargedTo(old_charge, id) ? old_charge : no_charge, new_charge, limits));
  }
  for (const QuotaId id : old_charge.quotas) {
    if (IsChargedTo(new_charge, id)) continue;
    FAIRFS_RETURN_IF_ERROR(ReplaceChargeOfQuota(transaction, id, old_charge, no_charge, limits));
  }
  return {};
}

Result<void> CheckQuota(Transaction& transaction, const Inode& inode, uint64_t byte_count) {
  for (const QuotaId id : ComputeCharge(transaction, inode).quotas) {
    FAIRFS_RETURN_IF_ERROR(CheckLimits(id, LoadQuota(transaction, id), byte_count, /*file_count=*/0));
  }
  return {};
}

void SetChargedBytes(Transaction& transaction, Inode& inode, uint64_t charged_bytes) {
  if (charged_bytes == inode.charged_bytes) return;
  std::ignore = ChangeChargedInode(transaction, inode, QuotaLimits::kIgnore,
                                   [&] { inode.charged_bytes = charged_bytes; });
}

}  // namespace fairfs
