#include "metadata/expired_locks.h"

#include "common/codec.h"

namespace fairfs {
namespace {

// For the locks and handles of one file. Beyond it, those of the earliest expiry are lost.
constexpr size_t kMaxItemCount = 16384;

using RecordList = std::vector<ExpiredLocksRecord>;

RecordList LoadRecords(Transaction& transaction, FileId file) {
  return transaction.Get<RecordList>(MakeKey(Table::kExpiredLocks, file)).value_or(RecordList());
}

void StoreRecords(Transaction& transaction, FileId file, RecordList records) {
  size_t item_count = 0;
  const auto first_excess =
      std::find_if(records.rbegin(), records.rend(), [&](const ExpiredLocksRecord& record) {
        return (item_count += 1 + record.locks.size() + record.handles.size()) > kMaxItemCount;
      });
  records.erase(records.begin(), first_excess.base());
  if (records.empty()) return transaction.Erase(MakeKey(Table::kExpiredLocks, file));
  transaction.Put(MakeKey(Table::kExpiredLocks, file), records);
}

}  // namespace

void RecordExpiredLocks(Transaction& transaction, ClientId client, FileId file, std::vector<HeldLock> locks) {
  Result<Inode> inode = LoadInode(transaction, file);
  if (!inode || locks.empty()) return;
  if (!std::exchange(inode->may_have_expired_locks, true)) StoreInode(transaction, *inode);
  RecordList records = LoadRecords(transaction, file);
  std::erase_if(records, [&](const ExpiredLocksRecord& record) { return record.client == client; });
  records.push_back({client, std::move(locks)});
  StoreRecords(transaction, file, std::move(records));
}

void RecordExpiredHandle(Transaction& transaction, ClientId client, const Inode& inode, HandleId handle) {
  if (!inode.may_have_expired_locks) return;
  RecordList records = LoadRecords(transaction, inode.GetId());
  const auto record = std::ranges::find(records, client, &ExpiredLocksRecord::client);
  if (record == records.end() || record->locks.empty()) return;
  record->handles.push_back(handle);
  StoreRecords(transaction, inode.GetId(), std::move(records));
}

void UpdateExpiredLocks(Transaction& transaction, FileId file,
                        absl::FunctionRef<bool(std::vector<HeldLock>&)> update) {
  const RecordList old_records = LoadRecords(transaction, file);
  RecordList records;
  for (ExpiredLocksRecord record : old_records) {
    if (update(record.locks)) records.push_back(std::move(record));
  }
  if (Encode(records) != Encode(old_records)) StoreRecords(transaction, file, std::move(records));
}

std::optional<std::vector<HeldLock>> TakeExpiredLocks(Transaction& transaction, ClientId client, FileId file,
                                                      HandleId handle) {
  RecordList records = LoadRecords(transaction, file);
  const auto record = std::ranges::find(records, client, &ExpiredLocksRecord::client);
  if (record == records.end() || std::erase(record->handles, handle) == 0) return std::nullopt;
  std::vector<HeldLock> locks = std::exchange(record->locks, {});
  if (record->handles.empty()) records.erase(record);
  StoreRecords(transaction, file, std::move(records));
  return locks;
}

}  // namespace fairfs
