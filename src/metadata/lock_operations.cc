// Advisory locks. All locks of a file are one record.
#include <algorithm>

#include "metadata/cluster_state.h"
#include "metadata/expired_locks.h"
#include "metadata/operations.h"

namespace fairfs {
namespace {

constexpr size_t kMaxLocksPerFile = 8192;
constexpr size_t kMaxAppendingClientCount = 64;

using LockList = std::vector<HeldLock>;

LockList LoadLocks(Transaction& transaction, FileId file) {
  return transaction.Get<LockList>(MakeKey(Table::kLocks, file)).value_or(LockList());
}

void StoreLocks(Transaction& transaction, ClientId client, FileId file, const LockList& locks) {
  if (locks.empty()) {
    transaction.Erase(MakeKey(Table::kLocks, file));
  } else {
    transaction.Put(MakeKey(Table::kLocks, file), locks);
  }
  if (std::ranges::find(locks, client, &HeldLock::client) == locks.end()) {
    transaction.Erase(MakeKey(Table::kLockHolder, client, file));
  } else {
    transaction.Put(MakeKey(Table::kLockHolder, client, file), file);
  }
}

Result<void> ValidateLock(const FileLock& lock) {
  if (lock.kind <= LockKind::kAppend && lock.mode <= LockMode::kExclusive && lock.begin < lock.end) return {};
  return MakeError(ErrorCode::kInvalidArgument, "invalid lock: kind {}, mode {}, range [{}, {})",
                   static_cast<int>(lock.kind), static_cast<int>(lock.mode), lock.begin, lock.end);
}

bool HasSameOwner(const HeldLock& first, const HeldLock& second) {
  return first.client == second.client && first.lock.owner == second.lock.owner &&
         first.lock.kind == second.lock.kind;
}

std::optional<HeldLock> FindConflict(const LockList& locks, const HeldLock& requested) {
  const FileLock& lock = requested.lock;
  if (lock.mode == LockMode::kUnlocked) return std::nullopt;
  for (const HeldLock& held : locks) {
    if (held.lock.kind == lock.kind && held.lock.begin < lock.end && lock.begin < held.lock.end &&
        (held.lock.mode == LockMode::kExclusive || lock.mode == LockMode::kExclusive) &&
        !HasSameOwner(held, requested)) {
      return held;
    }
  }
  return std::nullopt;
}

// Replaces the owner's locks in the requested range, splitting and merging its neighbours.
LockList ApplyLock(const LockList& locks, const HeldLock& requested) {
  const FileLock& range = requested.lock;
  HeldLock merged = requested;
  LockList result;
  for (const HeldLock& held : locks) {
    if (!HasSameOwner(held, requested) || held.lock.end < range.begin || range.end < held.lock.begin) {
      result.push_back(held);
    } else if (held.lock.mode == range.mode) {
      merged.lock.begin = std::min(merged.lock.begin, held.lock.begin);
      merged.lock.end = std::max(merged.lock.end, held.lock.end);
    } else {
      if (held.lock.begin < range.begin) result.emplace_back(held).lock.end = range.begin;
      if (range.end < held.lock.end) result.emplace_back(held).lock.begin = range.end;
    }
  }
  if (range.mode != LockMode::kUnlocked) result.push_back(merged);
  return result;
}

bool HoldsAppendLock(const LockList& locks, ClientId client) {
  return std::ranges::any_of(locks, [&](const HeldLock& held) {
    return held.client == client && held.lock.kind == LockKind::kAppend &&
           held.lock.mode == LockMode::kExclusive;
  });
}

// Erases the client's reservation, and returns its end or zero.
uint64_t RemoveAppendReservation(Transaction& transaction, ClientId client, FileId file) {
  const auto record = transaction.Get<AppendRecord>(MakeKey(Table::kAppend, file));
  if (!record || record->client != client) return 0;
  transaction.Erase(MakeKey(Table::kAppend, file));
  return record->end;
}

Result<void> RecordAppendFloor(Transaction& transaction, FileId file, ClientId client) {
  Result<Inode> inode = LoadInode(transaction, file);
  if (!inode) return ForwardError(inode);
  std::vector<ClientId>& clients = inode->appending_clients;
  if (inode->has_unlocked_append || std::ranges::count(clients, client) != 0) return {};
  inode->has_unlocked_append =
      clients.size() == kMaxAppendingClientCount || (inode->append_floor && clients.empty());
  if (!inode->append_floor) inode->append_floor = inode->attributes.size;
  clients.push_back(client);
  StoreInode(transaction, *inode);
  return {};
}

// Without `has_ended`, the append has failed and may still take effect.
void RecordAppendOutcome(Transaction& transaction, FileId file, ClientId client, bool has_ended) {
  Result<Inode> inode = LoadInode(transaction, file);
  if (!inode || inode->has_unlocked_append || std::erase(inode->appending_clients, client) == 0) return;
  inode->has_unlocked_append = !has_ended;
  if (has_ended && inode->appending_clients.empty()) inode->ClearAppendFloor();
  StoreInode(transaction, *inode);
}

}  // namespace

Result<EmptyReply> Execute(Operation& operation, const SetLockRequest& request) {
  FAIRFS_RETURN_IF_ERROR(ValidateLock(request.lock));
  if (request.lock.mode != LockMode::kUnlocked) {
    const Result<HandleRecord> handle = LoadHandle(operation, request.file, request.handle);
    if (!handle) return ForwardError(handle);
    const bool needs_write_access =
        request.lock.kind == LockKind::kAppend ||
        (request.lock.kind == LockKind::kRange && request.lock.mode == LockMode::kExclusive);
    if (needs_write_access && !handle->is_writable) {
      return MakeError(ErrorCode::kPermissionDenied, "handle {} is not open for writing", request.handle);
    }
  }
  const HeldLock requested{operation.context.id.client, request.lock};
  const LockList old_locks = LoadLocks(operation.transaction, request.file);
  if (const std::optional<HeldLock> conflict = FindConflict(old_locks, requested)) {
    return MakeError(ErrorCode::kWouldBlock, "process {} has locked [{}, {}) of file {}", conflict->lock.pid,
                     conflict->lock.begin, conflict->lock.end, request.file);
  }
  const LockList locks = ApplyLock(old_locks, requested);
  // Append locks have their own limit, so that advisory locks cannot make a write fail.
  const size_t lock_count = std::ranges::count_if(locks, [&](const HeldLock& held) {
    return (held.lock.kind == LockKind::kAppend) == (request.lock.kind == LockKind::kAppend);
  });
  if (lock_count > kMaxLocksPerFile) {
    return MakeError(ErrorCode::kLimitExceeded, "file {} has {} locks", request.file, kMaxLocksPerFile);
  }
  if (request.lock.kind == LockKind::kAppend) {
    const bool is_lock_held = HoldsAppendLock(old_locks, requested.client);
    if (request.lock.mode == LockMode::kExclusive) {
      FAIRFS_RETURN_IF_ERROR(RecordAppendFloor(operation.transaction, request.file, requested.client));
    } else if (request.has_append_ended) {
      RecordAppendOutcome(operation.transaction, request.file, requested.client, *request.has_append_ended);
    }
    if (is_lock_held) RemoveAppendReservation(operation.transaction, requested.client, request.file);
  } else {
    UpdateExpiredLocks(operation.transaction, request.file, [&](LockList& expired_locks) {
      if (request.lock.mode == LockMode::kUnlocked) expired_locks = ApplyLock(expired_locks, requested);
      return !FindConflict(expired_locks, requested);
    });
  }
  if (!locks.empty() || !old_locks.empty())
    StoreLocks(operation.transaction, requested.client, request.file, locks);
  return EmptyReply();
}

Result<AppendReservation> Execute(Operation& operation, const ReserveAppendRequest& request) {
  Transaction& transaction = operation.transaction;
  const ClientId client = operation.context.id.client;
  if (!HoldsAppendLock(LoadLocks(transaction, request.file), client)) return AppendReservation();
  const Result<Inode> inode = LoadInode(transaction, request.file);
  if (!inode) return ForwardError(inode);
  FAIRFS_RETURN_IF_ERROR(operation.WaitForTruncation(*inode));
  std::string key = MakeKey(Table::kAppend, request.file);
  if (request.end == 0) {
    const auto record = transaction.Get<AppendRecord>(key);
    return record ? AppendReservation{true, inode->generation, record->end} : AppendReservation();
  }
  if (request.end > GetMaxSize(*inode))
    return MakeError(ErrorCode::kFileTooLarge, "end {} exceeds {}", request.end, GetMaxSize(*inode));
  if (request.generation != inode->generation) return AppendReservation();
  transaction.Put(std::move(key), AppendRecord{client, request.end});
  return AppendReservation{true, inode->generation, request.end};
}

void ClipAppendReservation(Transaction& transaction, FileId file, uint64_t size) {
  std::string key = MakeKey(Table::kAppend, file);
  const auto record = transaction.Get<AppendRecord>(key);
  if (record && size < record->end) transaction.Put(std::move(key), AppendRecord{record->client, size});
}

Result<std::optional<HeldLock>> FindLockConflict(Operation& operation, const TestLockRequest& request) {
  FAIRFS_RETURN_IF_ERROR(ValidateLock(request.lock));
  FAIRFS_RETURN_IF_ERROR(LoadOpenInode(operation, request.file, request.capability));
  return FindConflict(LoadLocks(operation.transaction, request.file),
                      {operation.context.id.client, request.lock});
}

Result<ListLocksReply> Execute(Operation& operation, const ListLocksRequest& request) {
  FAIRFS_RETURN_IF_ERROR(LoadHandle(operation, request.file, request.handle));
  const HeldLock requester{operation.context.id.client, {.kind = request.kind, .owner = request.owner}};
  ListLocksReply reply;
  for (const HeldLock& held : LoadLocks(operation.transaction, request.file)) {
    if (HasSameOwner(held, requester)) reply.locks.push_back(held.lock);
  }
  return reply;
}

bool RestoreExpiredLocks(Operation& operation, FileId file, const OpenRequest& request) {
  // A restore has undone the record of the grants since its backup.
  if (request.expired_lock_handle == 0 ||
      request.expired_lock_generation < operation.cluster.map().GetIdentity().restore_stamp)
    return false;
  const ClientId client = operation.context.id.client;
  const std::optional<LockList> expired_locks =
      TakeExpiredLocks(operation.transaction, client, file, request.expired_lock_handle);
  if (!expired_locks) return false;
  LockList locks = LoadLocks(operation.transaction, file);
  if (locks.size() + expired_locks->size() > kMaxLocksPerFile) {
    UpdateExpiredLocks(operation.transaction, file, [](const LockList&) { return false; });
    return false;
  }
  locks.insert(locks.end(), expired_locks->begin(), expired_locks->end());
  StoreLocks(operation.transaction, client, file, locks);
  return true;
}

Result<void> CheckLockHandle(Operation& operation) {
  const RequestContext& context = operation.context;
  if (context.lock_handle == 0 || operation.transaction.Get<HandleRecord>(
                                      MakeKey(Table::kHandle, context.id.client, context.lock_handle)))
    return {};
  return MakeError(ErrorCode::kUnavailable,
                   "handle {} of the caller's locks is closed or its session has expired",
                   context.lock_handle);
}

void ReleaseLocks(Transaction& transaction, ClientId client, FileId file, bool is_expiry) {
  LockList locks = LoadLocks(transaction, file);
  // The client may still complete its append, or have written a part of it.
  const uint64_t end =
      HoldsAppendLock(locks, client) ? RemoveAppendReservation(transaction, client, file) : 0;
  if (end != 0) {
    if (Result<Inode> inode = LoadInode(transaction, file); inode && inode->attributes.size < end) {
      inode->attributes.size = end;
      SetChargedBytes(transaction, *inode, std::max(inode->charged_bytes, end));
      StoreInode(transaction, *inode);
    }
  }
  if (is_expiry) {
    LockList expired_locks;
    std::ranges::copy_if(locks, std::back_inserter(expired_locks), [&](const HeldLock& held) {
      return held.client == client && held.lock.kind != LockKind::kAppend;
    });
    RecordExpiredLocks(transaction, client, file, std::move(expired_locks));
  }
  std::erase_if(locks, [&](const HeldLock& held) { return held.client == client; });
  StoreLocks(transaction, client, file, locks);
}

}  // namespace fairfs
