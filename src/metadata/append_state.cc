#include "metadata/append_state.h"

#include <algorithm>

#include "metadata/operations.h"
#include "metadata/quotas.h"

namespace fairfs {
namespace {

// Of Inode::appending_clients and of Inode::detached_appends.
constexpr size_t kMaxAppendCount = 64;

// Erases the reservation that the client has under the lock, and returns it.
std::optional<AppendRecord> RemoveReservation(Transaction& transaction, FileId file, ClientId client) {
  const auto record = transaction.Get<AppendRecord>(MakeKey(Table::kAppend, file));
  if (!record || record->client != client) return std::nullopt;
  transaction.Erase(MakeKey(Table::kAppend, file));
  return record;
}

void ExtendFile(Transaction& transaction, Inode& inode, uint64_t size) {
  if (inode.attributes.size >= size) return;
  inode.attributes.size = size;
  SetChargedBytes(transaction, inode, std::max(inode.charged_bytes, size));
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

// Cancels the reservation of an append whose head is another write's, so that it can write nothing.
void CancelDisplacedAppend(Inode& inode, ClientId client) {
  RemoveDetachedAppend(inode, client);
  std::erase(inode.appending_clients, client);
}

// Whether an append that has lost its lock may still write its head at `offset`, the end of the file.
bool HasCompetingAppend(Inode& inode, ClientId holder, std::optional<uint64_t> offset) {
  if (offset && std::ranges::count(inode.detached_appends, offset, &DetachedAppend::begin) != 0) return true;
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
  if (write_offset) CoverTentativeAppends(transaction, *inode);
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
  const std::optional<AppendRecord> record = RemoveReservation(transaction, file, client);
  if (!record) return;
  Result<Inode> inode = LoadInode(transaction, file);
  if (!inode) return;
  std::vector<DetachedAppend>& appends = inode->detached_appends;
  if (const auto oldest = std::ranges::find(appends, true, &DetachedAppend::is_expired);
      appends.size() == kMaxAppendCount && oldest != appends.end()) {
    appends.erase(oldest);
  }
  const bool is_recorded = appends.size() < kMaxAppendCount;
  if (is_recorded) appends.push_back({.client = client, .end = record->end, .begin = record->begin});
  if (!is_recorded || !record->begin) ExtendFile(transaction, *inode, record->end);
  StoreInode(transaction, *inode);
}

void ExpireAppend(Inode& inode, ClientId client) {
  if (DetachedAppend* append = FindDetachedAppend(inode, client)) append->is_expired = true;
  if (std::erase(inode.appending_clients, client) != 0) ClearUnusedFloor(inode);
}

void CoverTentativeAppends(Transaction& transaction, Inode& inode) {
  for (DetachedAppend& append : inode.detached_appends) {
    if (std::exchange(append.begin, std::nullopt)) ExtendFile(transaction, inode, append.end);
  }
}

void CancelTentativeAppends(Inode& inode, uint64_t offset) {
  const auto is_cancelled = [=](const DetachedAppend& append) {
    return append.begin && *append.begin >= offset;
  };
  if (std::erase_if(inode.detached_appends, is_cancelled) != 0) ClearUnusedFloor(inode);
}

void ClipAppends(Transaction& transaction, Inode& inode, uint64_t size) {
  for (DetachedAppend& append : inode.detached_appends) {
    append.end = std::min(append.end, size);
    append.begin.reset();
  }
  if (inode.handle_count == 0) return;
  std::string key = MakeKey(Table::kAppend, inode.GetId());
  if (auto record = transaction.Get<AppendRecord>(key); record) {
    record->end = std::min(record->end, size);
    record->begin.reset();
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
    if (request.begin && *request.begin > request.end)
      return MakeError(ErrorCode::kInvalidArgument, "begin {} exceeds end {}", *request.begin, request.end);
    if (!is_held || request.generation != inode->generation) return reply;
    FAIRFS_RETURN_IF_ERROR(ChargeReservation(transaction, *inode, request.end));
    transaction.Put(
        std::move(key),
        AppendRecord{client, request.end, HasCompetingAppend(*inode, client, request.begin), request.begin});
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

Result<LocateAppendReply> Execute(Operation& operation, const LocateAppendRequest& request) {
  Transaction& transaction = operation.transaction;
  FAIRFS_RETURN_IF_ERROR(LoadHandle(operation, request.file, request.handle));
  Result<Inode> inode = LoadInode(transaction, request.file);
  if (!inode) return ForwardError(inode);
  if (!HoldsAppendLock(transaction, request.file, operation.context.id.client) ||
      request.generation != inode->generation)
    return LocateAppendReply();
  const uint64_t size = request.size;
  uint64_t offset = size;
  for (const DetachedAppend& append : std::vector(inode->detached_appends)) {
    if (!append.begin) continue;
    if (size <= *append.begin) {
      offset = std::max(offset, *append.begin);
    } else if (size < append.end && size % kMinStripeUnit == 0) {
      offset = std::max(offset, append.end);  // Each of its writes but the last ends at such a size.
    } else if (size >= append.end) {
      FindDetachedAppend(*inode, append.client)->begin.reset();
    } else if (size / kMinStripeUnit == *append.begin / kMinStripeUnit) {
      CancelDisplacedAppend(*inode, append.client);
    } else {
      RemoveDetachedAppend(*inode, append.client);  // It fails at the other write, which ends at `size`.
    }
  }
  StoreInode(transaction, *inode);
  return LocateAppendReply{offset, inode->HasTentativeAppend()};
}

Result<EmptyReply> Execute(Operation& operation, const ReportAppendHeadRequest& request) {
  Transaction& transaction = operation.transaction;
  const ClientId client = operation.context.id.client;
  FAIRFS_RETURN_IF_ERROR(LoadHandle(operation, request.file, request.handle));
  Result<Inode> inode = LoadInode(transaction, request.file);
  if (!inode) return ForwardError(inode);
  std::string key = MakeKey(Table::kAppend, request.file);
  std::optional<AppendRecord> record = transaction.Get<AppendRecord>(key);
  const bool is_held = record && record->client == client;
  // Only a client with a reservation has had the lock, and so may write.
  if (request.generation != inode->generation || (!is_held && FindDetachedAppend(*inode, client) == nullptr))
    return EmptyReply();
  for (const DetachedAppend& append : std::vector(inode->detached_appends)) {
    if (append.client != client && append.begin == request.offset)
      CancelDisplacedAppend(*inode, append.client);
  }
  StoreInode(transaction, *inode);
  if (is_held && record->begin == request.offset) {
    record->is_contested = false;
    transaction.Put(std::move(key), *record);
  }
  return EmptyReply();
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
