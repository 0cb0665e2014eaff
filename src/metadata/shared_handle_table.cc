#include "metadata/shared_handle_table.h"

#include <bit>

#include "metadata/inodes.h"

namespace fairfs {
namespace {

// A recall delays the deletion of a file by seconds, so a file with few readers gets no shared handle.
constexpr int kMinReaderCount = 16;
constexpr Duration kReaderCountPeriod = 30s;
constexpr size_t kMaxCountedFileCount = 1 << 16;
constexpr size_t kMaxSharedHandleCount = 1 << 18;
// Longer than a mount keeps an unused handle, because a recall logs each handle that is still open.
constexpr Duration kMaxIdleTime = 30min;
constexpr Duration kStepInterval = 100ms;
constexpr size_t kFilesPerStep = 1024;
constexpr size_t kMaxRecalledFileCount = 16384;
// Otherwise one client could keep the space of other users' removed files in use.
constexpr Duration kMaxAcknowledgementTime = 10min;

}  // namespace

SharedHandleTable::SharedHandleTable(SpeculativeState& state, SessionTable& sessions)
    : state_(state), executor_(state.executor()), sessions_(sessions) {
  lifetime_.SchedulePeriodically(executor_, kStepInterval, [this] {
    if (unloaded_range_) LoadPage();
    AdvanceRecall();
  });
  lifetime_.SchedulePeriodically(executor_, kReaderCountPeriod, [this] {
    reader_masks_.clear();
    RecallIdleFiles();
  });
}

bool SharedHandleTable::IsWidelyRead(ClientId client, FileId file) {
  if (reader_masks_.size() >= kMaxCountedFileCount) reader_masks_.clear();
  return std::popcount(reader_masks_[file] |= uint64_t{1} << (MixBits(client.value) % 64)) >= kMinReaderCount;
}

bool SharedHandleTable::ShareHandle(Transaction& transaction, ClientId client, Inode& inode) {
  const FileId file = inode.GetId();
  if (inode.attributes.link_count == 0 || IsRecalled(file)) return false;
  if (inode.has_shared_handle) {
    if (const auto entry = open_times_.find(file); entry != open_times_.end())
      entry->second = executor_.GetTime();
    return true;
  }
  if (open_times_.size() < kMaxSharedHandleCount && IsWidelyRead(client, file)) {
    inode.has_shared_handle = true;
    ++inode.handle_count;
    transaction.Put(MakeKey(Table::kSharedHandle, file), SharedHandleRecord());
  }
  return false;
}

bool SharedHandleTable::RecallIfPossiblyOpen(ClientId client, const Inode& inode) {
  if (!inode.has_shared_handle || !sessions_.HasUnloggedHandles(client)) return false;
  if (IsRecalled(inode.GetId())) return awaited_clients_.contains(client);
  queued_files_.insert(inode.GetId());
  return true;
}

std::optional<HandleRecall> SharedHandleTable::HandleKeepAlive(ClientId client,
                                                               const KeepAliveRequest& request) {
  if (request.acknowledged_recall == recall_.id) awaited_clients_.erase(client);
  return awaited_clients_.contains(client) ? std::optional(recall_) : std::nullopt;
}

void SharedHandleTable::HandleCommit(const WriteSet& writes) {
  ForEachWrite<SharedHandleRecord>(writes, Table::kSharedHandle,
                                   [&](std::string_view key, const auto& record) {
                                     const FileId file{GetKeyInteger(key, 0)};
                                     if (record) return RecordSharedHandle(file, *record);
                                     open_times_.erase(file);
                                     queued_files_.erase(file);
                                   });
}

void SharedHandleTable::RecordSharedHandle(FileId file, const SharedHandleRecord& record) {
  open_times_.try_emplace(file, executor_.GetTime());
  if (record.is_file_removed && !IsRecalled(file)) queued_files_.insert(file);
}

void SharedHandleTable::LoadPage() {
  const auto rows = Transaction(state_).Scan<SharedHandleRecord>(*unloaded_range_, kFilesPerStep);
  for (const auto& [key, record] : rows) RecordSharedHandle(FileId{GetKeyInteger(key, 0)}, record);
  if (rows.size() < kFilesPerStep) return unloaded_range_.reset();
  unloaded_range_->begin = rows.back().key + '\0';
}

void SharedHandleTable::RecallIdleFiles() {
  const TimePoint oldest_time = executor_.GetTime() - kMaxIdleTime;
  for (const auto& [file, open_time] : open_times_) {
    if (open_time < oldest_time && !IsRecalled(file)) queued_files_.insert(file);
  }
}

void SharedHandleTable::AdvanceRecall() {
  if (recall_.files.empty()) {
    if (queued_files_.empty() || !sessions_.is_loaded()) return;
    StartRecall();
  }
  // A session that has ended is removed once it comes first, which is before the recall can end.
  while (!awaited_clients_.empty() && !sessions_.HasUnloggedHandles(*awaited_clients_.begin()))
    awaited_clients_.erase(awaited_clients_.begin());
  if (awaited_clients_.empty()) return CloseSharedHandles();
  if (executor_.GetTime() - recall_time_ < kMaxAcknowledgementTime) return;
  recall_time_ = executor_.GetTime();
  // That fails for a session which has ended, or which must outlast a partition.
  for (const ClientId client : awaited_clients_)
    std::ignore = sessions_.Evict(client, /*is_powered_off=*/false);
}

void SharedHandleTable::StartRecall() {
  recall_.id = executor_.GenerateRandom() | 1;
  recall_time_ = executor_.GetTime();
  while (!queued_files_.empty() && recall_.files.size() < kMaxRecalledFileCount)
    recall_.files.push_back(queued_files_.extract(queued_files_.begin()).value());
  for (const ClientId client : sessions_.ListUnloggedHandleOwners()) awaited_clients_.insert(client);
}

void SharedHandleTable::CloseSharedHandles() {
  Transaction transaction(state_);
  for (size_t count = 0; count < kFilesPerStep && !recall_.files.empty() && !transaction.IsLarge(); ++count) {
    const FileId file = recall_.files.back();
    recall_.files.pop_back();
    Result<Inode> inode = LoadInode(transaction, file);
    if (!inode || !std::exchange(inode->has_shared_handle, false)) continue;
    --inode->handle_count;
    transaction.Erase(MakeKey(Table::kSharedHandle, file));
    StoreOrDeleteInode(transaction, *inode);
  }
  transaction.Submit();
}

}  // namespace fairfs
