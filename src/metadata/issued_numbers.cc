#include "metadata/issued_numbers.h"

#include <algorithm>
#include <limits>

#include "metadata/transaction.h"
#include "replication/attachment.h"

namespace fairfs {
namespace {

constexpr std::chrono::sys_days kNumberingStart = std::chrono::year(2024) / 1 / 1;
constexpr uint64_t kFileIdsPerSecond = 1 << 17;
constexpr uint64_t kMaxFileIdFloor = uint64_t{15} << 44;  // The mount has 48 bits, which last for 68 years.
constexpr uint64_t kMinFileIdSkip = 1 << 24;
constexpr uint64_t kMaxFileIdSkip = 1 << 28;
constexpr uint64_t kBaseIdsPerSecond = 1 << 20;
constexpr uint64_t kGenerationsPerSecond = 1 << 20;
constexpr uint64_t kVersionsPerSecond = 1 << 20;
constexpr uint64_t kEpochsPerSecond = 2;

uint64_t ComputeFloor(WallTime now, uint64_t numbers_per_s) {
  return std::max<int64_t>((now - kNumberingStart) / 1ms, 0) * numbers_per_s / 1000;
}

template <typename Number>
Result<void> RaiseNumber(Number& number, WallTime now, uint64_t numbers_per_s) {
  const uint64_t floor = ComputeFloor(now, numbers_per_s);
  if (floor <= number || floor > std::numeric_limits<Number>::max()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "this host's clock is wrong: it yields {} as the successor of {} in the metadata", floor,
                     number);
  }
  number = floor;
  return {};
}

template <typename Record, typename Update>
Result<std::string> UpdateRecord(std::string_view value, Update update) {
  Record record;
  if (const size_t size = value.size(); !ConsumeKnownFields(value, record))
    return MakeError(ErrorCode::kProtocolError, "a metadata record of {} bytes is malformed", size);
  FAIRFS_RETURN_IF_ERROR(update(record));
  return Encode(record).append(value);  // The rest of `value` is the fields of a later release.
}

}  // namespace

void SkipIssuedIds(Transaction& transaction, Executor& executor) {
  Counters counters = transaction.Get<Counters>(MakeKey(Table::kCounters)).value_or(Counters());
  const bool is_new = counters.next_file_id == kRootInode + 1;
  const uint64_t floor = ComputeFloor(executor.GetWallTime(), kFileIdsPerSecond);
  uint64_t skip_count = 0;
  if (floor > counters.next_file_id && floor < kMaxFileIdFloor) {
    counters.next_file_id = floor;
  } else {
    // This leader's clock or an earlier leader's is wrong. A random skip makes a collision improbable.
    skip_count = kMinFileIdSkip + executor.GenerateRandom() % (kMaxFileIdSkip - kMinFileIdSkip);
    counters.next_file_id += skip_count;
  }
  counters.last_base_id.value = std::max(counters.last_base_id.value + skip_count,
                                         ComputeFloor(executor.GetWallTime(), kBaseIdsPerSecond));
  if (is_new) counters.first_file_id = counters.next_file_id;
  transaction.Put(MakeKey(Table::kCounters), counters);
}

Result<std::string> SkipIssuedNumbers(std::string_view key, std::string_view value, WallTime now) {
  switch (static_cast<Table>(key.empty() ? '\0' : key[0])) {
    case Table::kCounters:
      return UpdateRecord<Counters>(value, [&](Counters& counters) {
        counters.needs_audit = true;
        counters.last_backup_base_id = counters.last_base_id;
        counters.are_code_tables_detached = true;
        return RaiseNumber(counters.first_epoch.value, now, kEpochsPerSecond);
      });
    case Table::kInode:
      return UpdateRecord<Inode>(value, [&](Inode& inode) {
        inode.VerifyUnwrittenChecksum();
        const bool is_unaudited = inode.needs_audit.value_or(false) && !inode.lost_generations.empty();
        inode.has_restored_truncation =
            inode.is_truncating || (is_unaudited && inode.has_restored_truncation);
        inode.is_unwritten &= is_unaudited || (inode.writer_count == 0 && !inode.has_lost_writer);
        inode.is_unwritten &= inode.backup_digest.value_or(0) == 0;  // It can be stale in format 4.
        inode.is_unwritten |= std::exchange(inode.has_no_data_in_backup, false);
        inode.has_lost_writer = inode.first_segment || inode.has_later_segments;  // It may have grown.
        inode.needs_audit = inode.has_lost_writer;
        if (!inode.has_lost_writer) inode.ClearBackupFields();  // No audit will clear them.
        if (inode.has_lost_writer) {
          inode.attributes.change_time =
              now;  // It may have been written, so no purge may take it for unused.
        }
        if (is_unaudited) {  // It has not changed since the last restore, so one audit covers both.
          inode.lost_generations.back().end = ComputeFloor(now, kGenerationsPerSecond);
        } else if (inode.has_lost_writer || inode.segment_size.IsValid()) {
          // A file without segments may have lost the allocation of its first one.
          // With a writer, any move that has a generation may have been unfinished.
          inode.lost_generations.push_back(
              {inode.writer_count == 0 ? inode.GetNextGeneration() : inode.generation + 1,
               ComputeFloor(now, kGenerationsPerSecond)});
        }
        return RaiseNumber(inode.generation, now, kGenerationsPerSecond);
      });
    case Table::kGroup:
      return UpdateRecord<GroupInfo>(value, [&](GroupInfo& group) {
        DetachGroup(group);
        group.modified_version = ComputeFloor(now, kVersionsPerSecond);
        return RaiseNumber(group.epoch.value, now, kEpochsPerSecond);
      });
    case Table::kDisk:
      return UpdateRecord<DiskInfo>(value, [&](DiskInfo& disk) {
        static_assert(kVersionsPerSecond == kGenerationsPerSecond, "restore_stamp is the floor of both");
        disk.restore_stamp = ComputeFloor(now, kVersionsPerSecond);
        return RaiseNumber(disk.modified_version, now, kVersionsPerSecond);
      });
    case Table::kPool:
      return UpdateRecord<PoolInfo>(
          value, [&](PoolInfo& pool) { return RaiseNumber(pool.modified_version, now, kVersionsPerSecond); });
    case Table::kCodeTable:
      return UpdateRecord<CodeSetTable>(value, [&](CodeSetTable& table) {
        // No disk repairs the sets of an unused table, so none acts on the members of the backup.
        table.is_used = false;
        // A base that a restore adopts may name a later version than the backup has.
        return RaiseNumber(table.version, now, kVersionsPerSecond);
      });
    case Table::kCodeSet:
      // A client may hold a later membership.
      return UpdateRecord<CodeSet>(value, [&](CodeSet& set) {
        set.membership_version = ComputeFloor(now, kVersionsPerSecond);
        return RaiseNumber(set.modified_version, now, kVersionsPerSecond);
      });
    case Table::kSession:
      // Its client may hold other locks and handles than the metadata has.
      return UpdateRecord<SessionRecord>(value, [&](SessionRecord& session) {
        if (session.state == SessionState::kActive) session.state = SessionState::kExpiring;
        return RaiseNumber(session.expiry_count, now, kEpochsPerSecond);
      });
    case Table::kJobTableHeader:
      return UpdateRecord<JobTableHeader>(value, [&](JobTableHeader& header) {
        return RaiseNumber(header.version, now, kVersionsPerSecond);
      });
    default:
      // A TruncationRecord keeps its generation, so it changes no object that it has already reached.
      return std::string(value);
  }
}

namespace {

void RewritePages(KeyValueStore& store, const std::shared_ptr<StoreSnapshot>& snapshot, std::string first_key,
                  WallTime now, Callback<void> done) {
  snapshot->ReadPage(
      std::move(first_key), kMiB,
      [&store, snapshot, now, done = std::move(done)](Result<std::vector<KeyValue>> page) mutable {
        if (!page) return done(ForwardError(page));
        if (page->empty()) return done({});
        std::string changes;
        for (const auto& [key, value] : *page) {
          const Result<std::string> raised = SkipIssuedNumbers(key, value, now);
          if (!raised) return done(ForwardError(raised));
          if (*raised != value) AppendChange(key, *raised, changes);
        }
        store.Write(std::move(changes), [&store, snapshot, now, next_key = page->back().key + '\0',
                                         done = std::move(done)](Result<void> written) mutable {
          if (!written) return done(std::move(written));
          RewritePages(store, snapshot, std::move(next_key), now, std::move(done));
        });
      });
}

}  // namespace

void SkipIssuedNumbersInStore(KeyValueStore& store, WallTime now, Callback<void> done) {
  // The empty write waits for earlier ones.
  store.Write({}, [&store, now, done = std::move(done)](Result<void> written) mutable {
    if (!written) return done(std::move(written));
    RewritePages(store, store.CreateSnapshot(), "", now, std::move(done));
  });
}

}  // namespace fairfs
