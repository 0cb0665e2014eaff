// Advisory locks. All locks of a file are one record.
#include <algorithm>

#include "metadata/append_leases.h"
#include "metadata/append_state.h"
#include "metadata/cluster_state.h"
#include "metadata/expired_locks.h"
#include "metadata/operations.h"

namespace fairfs {
namespace {

constexpr size_t kMaxLocksPerFile = 8192;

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

// Takes the append lock from a silent holder. The caller stores `locks`.
void BreakExpiredAppendLock(Operation& operation, const AppendLeases& leases, FileId file,
                            const HeldLock& requested, LockList& locks) {
  const std::optional<HeldLock> conflict = FindConflict(locks, requested);
  Transaction& transaction = operation.transaction;
  if (!conflict || !MayDetachAppend(transaction, leases, file)) return;
  DetachAppend(transaction, file, conflict->client);
  std::erase_if(locks, [&](const HeldLock& held) {
    return held.client == conflict->client && held.lock.kind == LockKind::kAppend;
  });
  StoreLocks(transaction, conflict->client, file, locks);
}

}  // namespace

Result<EmptyReply> Execute(Operation& operation, const SetLockRequest& request, AppendLeases& leases) {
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
  LockList old_locks = LoadLocks(operation.transaction, request.file);
  if (request.lock.kind == LockKind::kAppend)
    BreakExpiredAppendLock(operation, leases, request.file, requested, old_locks);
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
  if (request.lock.kind == LockKind::kAppend && request.lock.mode == LockMode::kExclusive) {
    FAIRFS_RETURN_IF_ERROR(
        BeginAppend(operation.transaction, request.file, requested.client, request.write_offset));
    if (!operation.transaction.IsAborted()) leases.Renew(request.file);
  } else if (request.lock.kind == LockKind::kAppend) {
    EndAppend(operation.transaction, request.file, requested.client);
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

bool HoldsAppendLock(Transaction& transaction, FileId file, ClientId client) {
  return HoldsAppendLock(LoadLocks(transaction, file), client);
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
  std::vector<SessionHandle> handles = context.other_lock_handles;
  if (context.lock_handle != 0) handles.push_back({context.id.client, context.lock_handle});
  if (handles.size() > kMaxLockHandleCount)
    return MakeError(ErrorCode::kLimitExceeded, "lock handle count {} exceeds {}", handles.size(),
                     kMaxLockHandleCount);
  for (const auto& [client, handle] : handles) {
    if (operation.transaction.Get<HandleRecord>(MakeKey(Table::kHandle, client, handle))) continue;
    return MakeError(ErrorCode::kUnavailable,
                     "handle {} of the caller's locks is closed or its session has expired", handle);
  }
  return {};
}

void ReleaseLocks(Transaction& transaction, ClientId client, FileId file, bool is_expiry) {
  LockList locks = LoadLocks(transaction, file);
  if (HoldsAppendLock(locks, client)) DetachAppend(transaction, file, client);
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
