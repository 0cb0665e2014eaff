#include "metadata/append_state.h"

#include <algorithm>

#include "metadata/operations.h"
#include "metadata/quotas.h"

namespace fairfs {
namespace {

// Of Inode::appending_clients and of Inode::detached_appends.
constexpr size_t kMaxAppendCount = 64;

// Erases the reservation that the client has under the lock, and returns its end.
std::optional<uint64_t> RemoveReservation(Transaction& transaction, FileId file, ClientId client) {
  const auto record = transaction.Get<AppendRecord>(MakeKey(Table::kAppend, file));
  if (!record || record->client != client) return std::nullopt;
  transaction.Erase(MakeKey(Table::kAppend, file));
  return record->end;
}

DetachedAppend* FindDetachedAppend(Inode& inode, ClientId client) {
  const auto entry = std::ranges::find(inode.detached_appends, client, &DetachedAppend::client);
  return entry == inode.detached_appends.end() ? nullptr : &*entry;
}

void RemoveDetachedAppend(Inode& inode, ClientId client) {
  std::erase_if(inode.detached_appends,
                [&](const DetachedAppend& append) { return append.client == client; });
}

void ClearUnusedFloor(Inode& inode) {
  if (!inode.has_unlocked_append && inode.appending_clients.empty() && inode.detached_appends.empty())
    inode.ClearAppendFloor();
}

// Whether an append without a reservation has lost its lock, and may still write at the end of the file.
bool HasCompetingAppend(Inode& inode, ClientId holder) {
  return inode.has_unlocked_append || std::ranges::any_of(inode.appending_clients, [&](ClientId client) {
           return client != holder && FindDetachedAppend(inode, client) == nullptr;
         });
}

// Charges the file as the allocation of the segment of byte `end - 1` would. DetachAppend cannot fail, so it
// then exceeds a quota by no more than a write to that segment can.
Result<void> ChargeReservation(Transaction& transaction, Inode& inode, uint64_t end) {
  const uint64_t index = GetSegmentIndex(end - 1, inode.segment_size);
  const uint64_t charged_bytes = index <= 1 ? 0 : GetSegmentRange(index, inode.segment_size).begin;
  if (charged_bytes <= inode.charged_bytes) return {};
  FAIRFS_RETURN_IF_ERROR(CheckQuota(transaction, inode, charged_bytes - inode.charged_bytes + 1));
  SetChargedBytes(transaction, inode, charged_bytes);
  StoreInode(transaction, inode);
  return {};
}

}  // namespace

Result<void> BeginAppend(Transaction& transaction, FileId file, ClientId client,
                         std::optional<uint64_t> write_offset) {
  Result<Inode> inode = LoadInode(transaction, file);
  if (!inode) return ForwardError(inode);
  std::vector<ClientId>& clients = inode->appending_clients;
  // Inodes of format 4 can have a floor without its clients.
  inode->has_unlocked_append |= inode->append_floor && clients.empty() && inode->detached_appends.empty();
  RemoveReservation(transaction, file, client);
  RemoveDetachedAppend(*inode, client);
  for (const DetachedAppend& append : inode->detached_appends) {
    if (write_offset && !append.is_expired && *write_offset < append.end) {
      return MakeError(ErrorCode::kAlreadyExists, "another client is appending to file {} up to offset {}",
                       file, append.end);
    }
  }
  if (!inode->append_floor) inode->append_floor = inode->attributes.size;
  if (std::ranges::count(clients, client) == 0) {
    inode->has_unlocked_append |= clients.size() == kMaxAppendCount;
    if (!inode->has_unlocked_append) clients.push_back(client);
  }
  StoreInode(transaction, *inode);
  return {};
}

void EndAppend(Transaction& transaction, FileId file, ClientId client) {
  RemoveReservation(transaction, file, client);
  Result<Inode> inode = LoadInode(transaction, file);
  if (!inode || (std::erase(inode->appending_clients, client) == 0 && !FindDetachedAppend(*inode, client)))
    return;
  RemoveDetachedAppend(*inode, client);
  ClearUnusedFloor(*inode);
  StoreInode(transaction, *inode);
}

bool MayDetachAppend(Transaction& transaction, const AppendLeases& leases, FileId file) {
  if (!leases.HasExpired(file)) return false;
  const auto record = transaction.Get<AppendRecord>(MakeKey(Table::kAppend, file));
  if (!record) return true;
  const Result<Inode> inode = LoadInode(transaction, file);
  return (!record->is_contested || leases.HasExpired(file, kSessionTimeout)) && inode &&
         std::ranges::count(inode->detached_appends, false, &DetachedAppend::is_expired) <
             std::ptrdiff_t{kMaxAppendCount};
}

void DetachAppend(Transaction& transaction, FileId file, ClientId client) {
  const std::optional<uint64_t> end = RemoveReservation(transaction, file, client);
  if (!end) return;
  Result<Inode> inode = LoadInode(transaction, file);
  if (!inode) return;
  if (inode->attributes.size < *end) {
    inode->attributes.size = *end;
    SetChargedBytes(transaction, *inode, std::max(inode->charged_bytes, *end));
  }
  std::vector<DetachedAppend>& appends = inode->detached_appends;
  if (const auto oldest = std::ranges::find(appends, true, &DetachedAppend::is_expired);
      appends.size() == kMaxAppendCount && oldest != appends.end()) {
    appends.erase(oldest);
  }
  if (appends.size() < kMaxAppendCount) appends.push_back({client, *end});
  StoreInode(transaction, *inode);
}

void ExpireAppend(Inode& inode, ClientId client) {
  if (DetachedAppend* append = FindDetachedAppend(inode, client)) append->is_expired = true;
  if (std::erase(inode.appending_clients, client) != 0) ClearUnusedFloor(inode);
}

void ClipAppends(Transaction& transaction, Inode& inode, uint64_t size) {
  for (DetachedAppend& append : inode.detached_appends) append.end = std::min(append.end, size);
  if (inode.handle_count == 0) return;
  std::string key = MakeKey(Table::kAppend, inode.GetId());
  if (auto record = transaction.Get<AppendRecord>(key); record && size < record->end) {
    record->end = size;
    transaction.Put(std::move(key), *record);
  }
}

Result<AppendReservation> Execute(Operation& operation, const ReserveAppendRequest& request,
                                  AppendLeases& leases) {
  Transaction& transaction = operation.transaction;
  const ClientId client = operation.context.id.client;
  // Rounds wait only for the clients that have a handle.
  FAIRFS_RETURN_IF_ERROR(LoadHandle(operation, request.file, request.handle));
  const bool is_held = HoldsAppendLock(transaction, request.file, client);
  if (is_held) leases.Renew(request.file);
  Result<Inode> inode = LoadInode(transaction, request.file);
  if (!inode) return ForwardError(inode);
  FAIRFS_RETURN_IF_ERROR(operation.WaitForTruncation(*inode));
  AppendReservation reply{.is_held = is_held, .generation = inode->generation};
  std::string key = MakeKey(Table::kAppend, request.file);
  if (request.end > GetMaxSize(*inode))
    return MakeError(ErrorCode::kFileTooLarge, "end {} exceeds {}", request.end, GetMaxSize(*inode));
  if (request.end != 0) {
    if (!is_held || request.generation != inode->generation) return reply;
    FAIRFS_RETURN_IF_ERROR(ChargeReservation(transaction, *inode, request.end));
    transaction.Put(std::move(key), AppendRecord{client, request.end, HasCompetingAppend(*inode, client)});
    reply.end = request.end;
  } else if (is_held) {
    if (const auto record = transaction.Get<AppendRecord>(key)) reply.end = record->end;
  } else if (DetachedAppend* append = FindDetachedAppend(*inode, client)) {
    reply.end = append->end;
    if (std::exchange(append->is_expired, false)) {
      append->resuming_handle = request.handle;
      StoreInode(transaction, *inode);
    }
  }
  return reply;
}

Result<SettleAppendsReply> Execute(Operation& operation, const SettleAppendsRequest& request) {
  Result<Inode> inode = LoadOpenInode(operation, request.file, request.capability);
  if (!inode) return ForwardError(inode);
  if (std::erase_if(inode->detached_appends,
                    [](const DetachedAppend& append) { return append.is_expired; }) != 0) {
    ClearUnusedFloor(*inode);
    StoreInode(operation.transaction, *inode);
  }
  SettleAppendsReply reply;
  for (const DetachedAppend& append : inode->detached_appends) {
    if (append.resuming_handle != 0)
      reply.resumption_digest ^= MixBits(append.client.value ^ MixBits(append.resuming_handle));
  }
  return reply;
}

}  // namespace fairfs
