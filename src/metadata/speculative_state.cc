#include "metadata/speculative_state.h"

#include <absl/container/inlined_vector.h>

namespace fairfs {
namespace {

constexpr size_t kMaxPrefetchKeyCount = 32;
constexpr size_t kCpuPrefetchDistance = 16;  // In writes.
constexpr Duration kMaxDeferralTime = 5ms;

// Replies and sessions are written often and seldom read.
bool IsCached(Table table) { return table != Table::kReply && table != Table::kSession; }

std::string FindInodeKey(std::string_view key, std::string_view value) {
  FileId file;
  return GetTable(key) == Table::kEntry && ConsumeEncoded(value, file) ? MakeKey(Table::kInode, file) : "";
}

}  // namespace

SpeculativeState::SpeculativeState(Executor& executor, LogReplica& replica, KeyValueStore& store,
                                   size_t cache_bytes, CommitObserver observer)
    : executor_(executor),
      replica_(replica),
      store_(store),
      observer_(std::move(observer)),
      cache_(cache_bytes) {
  batches_.emplace_back().number = 1;
  lifetime_.SchedulePeriodically(executor_, kLeaderLeaseRenewalInterval, [this] { ScheduleAppend(); });
}

Result<std::optional<ValueView>> SpeculativeState::Get(std::string_view key, bool may_block,
                                                       uint64_t max_batch) {
  if (read_observer_) read_observer_(key);
  const HashedKey hashed_key = HashKey(key);
  if (const PendingWrite* write = pending_writes_.Find(hashed_key, max_batch))
    return ValueView{write->value, write->batch};
  if (std::optional<ValueView> cached = cache_.Find(hashed_key); cached || !may_block) return cached;
  Result<std::optional<std::string>> value = store_.Get(key);
  if (!value) return ForwardError(value);
  last_read_value_ = std::move(*value);
  if (IsCached(GetTable(key))) cache_.Insert(hashed_key, last_read_value_);
  return ValueView{last_read_value_};
}

void SpeculativeState::Prefetch(std::string key, Task done) {
  if (next_prefetch_.keys.empty()) executor_.Post(lifetime_.Guard([this] { StartPrefetch(); }));
  next_prefetch_.keys.push_back(std::move(key));
  next_prefetch_.callbacks.push_back(std::move(done));
  if (next_prefetch_.keys.size() == kMaxPrefetchKeyCount) StartPrefetch();
}

void SpeculativeState::StartPrefetch() {
  if (next_prefetch_.keys.empty()) return;
  PrefetchBatch prefetch = std::exchange(next_prefetch_, {});
  auto finish = [this, callbacks = std::move(prefetch.callbacks),
                 first_batch = batches_.front().number](Result<std::vector<LoadedValue>> values) mutable {
    if (!values) return ReportDamage(values.error());
    for (const auto& [key, value] : *values) {
      cache_.PrefetchBucket(HashKey(key));
      if (value) __builtin_prefetch(value->data());
    }
    for (const auto& [key, value] : *values) {
      const HashedKey hashed_key = HashKey(key);
      // The store may have been read before such a write.
      if (!cache_.MayHaveBeenWrittenSince(hashed_key, first_batch)) cache_.Insert(hashed_key, value);
    }
    for (Task& callback : callbacks) callback();
  };
  store_.Load(std::move(prefetch.keys), FindInodeKey, lifetime_.Guard(std::move(finish)));
}

Result<std::vector<KeyValue>> SpeculativeState::Scan(KeyRange range, size_t max_count, ScanOrder order,
                                                     const WriteSet& writes, uint64_t& required_batch) {
  const bool is_ascending = order == ScanOrder::kAscending;
  std::vector<KeyValue> result;
  // Pending deletions can hide a whole page of the store, so several pages may be needed.
  while (result.size() < max_count && range.begin < range.end) {
    Result<std::vector<KeyValue>> page = store_.Scan(range, max_count, order);
    if (!page) return page;
    KeyRange covered = range;
    if (page->size() < max_count) {
      range.begin = range.end;
    } else if (is_ascending) {
      range.begin = covered.end = page->back().key + '\0';
    } else {
      range.end = covered.begin = page->back().key;
    }
    std::map<std::string, std::optional<std::string>> merged;
    for (KeyValue& entry : *page) merged.emplace(std::move(entry.key), std::move(entry.value));
    for (const PendingWrite* write : pending_writes_.FindRange(covered)) {
      merged.insert_or_assign(std::string(write->key.bytes), write->value);
      required_batch = std::max(required_batch, write->batch);
    }
    for (const auto& [key, value] : writes) {
      if (covered.begin <= key && key < covered.end) merged.insert_or_assign(key, value);
    }
    while (!merged.empty() && result.size() < max_count) {
      auto node = merged.extract(is_ascending ? merged.begin() : std::prev(merged.end()));
      std::optional<std::string>& value = node.mapped();
      if (value) result.push_back({std::move(node.key()), std::move(*value)});
    }
  }
  return result;
}

size_t SpeculativeState::Merge(WriteSet& writes) {
  if (is_damaged_) return 0;
  if (merge_observer_) merge_observer_(writes);
  Batch& batch = batches_.back();
  size_t byte_count = 0;
  absl::InlinedVector<HashedKey, kUsualWriteCount> keys;
  for (const auto& [key, value] : writes) {
    byte_count += key.size() + (value ? value->size() : 0);
    pending_writes_.PrefetchSlot(keys.emplace_back(HashKey(key)));
  }
  for (size_t index = 0; index < writes.size(); ++index)
    pending_writes_.Add(keys[index], writes[index].second);
  writes.clear();
  batch.byte_count += byte_count;
  pending_bytes_ += byte_count;
  RequestAppend();
  return byte_count;
}

void SpeculativeState::WaitUntilConfirmed(uint64_t required_batch, Callback<void> done) {
  if (IsConfirmed(required_batch)) return done({});
  // Without a lease, only an append that is sent from now on proves that this server is still the leader.
  const uint64_t number = replica_.HasLease() ? required_batch : GetOpenBatch();
  GetBatch(number).waiters.push_back(std::move(done));
  if (number == GetOpenBatch()) RequestAppend();
}

void SpeculativeState::FailWaiters() {
  for (Batch& batch : batches_) {
    for (Callback<void>& waiter : std::exchange(batch.waiters, {})) {
      waiter(MakeError(ErrorCode::kOutcomeUnknown, "the metadata leader changed during the request"));
    }
  }
}

void SpeculativeState::ReportDamage(const Error& error) {
  is_damaged_ = true;
  executor_.Post([&replica = replica_, error] { replica.Stop(error); });
}

void SpeculativeState::RequestAppend() {
  Batch& batch = batches_.back();
  if (!is_deferring_) {
    batch.is_due = true;
    return ScheduleAppend();
  }
  if (batch.is_due || std::exchange(batch.has_deferral_timer, true)) return;
  executor_.ScheduleAfter(kMaxDeferralTime, lifetime_.Guard([this, number = batch.number] {
    if (number == GetOpenBatch()) RequestAppend();
  }));
}

void SpeculativeState::ScheduleAppend() {
  if (std::exchange(is_appending_, true)) return;
  executor_.Post(lifetime_.Guard([this] { AppendOpenBatch(); }));
}

void SpeculativeState::AppendOpenBatch() {
  if (is_damaged_) return;
  Batch& batch = batches_.back();
  std::string changes;
  changes.reserve(batch.byte_count * 3 / 2);
  for (const PendingWrite* write : pending_writes_.GetWrites(batch.number)) {
    if (!write->is_latest) continue;
    const std::string_view key = write->key.bytes;
    AppendChange(key, write->value, changes);
    if (IsObserved(GetTable(key))) batch.observed_writes.emplace_back(key, write->value);
  }
  std::ranges::sort(batch.observed_writes);
  const uint64_t next_number = GetOpenBatch() + 1;
  batches_.emplace_back().number = next_number;
  pending_writes_.OpenNextBatch();
  replica_.Append(std::move(changes), lifetime_.Guard([this] { HandleCommit(); }),
                  lifetime_.Guard([this] { RetireBatch(); }));
}

void SpeculativeState::RetireBatch() {
  const Batch& batch = batches_.front();
  const std::vector<PendingWrite*>& writes = pending_writes_.GetWrites(batch.number);
  // A read of the committed state also needs the writes that a later batch replaces.
  const auto is_cached = [](const PendingWrite& write) { return IsCached(GetTable(write.key.bytes)); };
  for (size_t index = 0; index < writes.size(); ++index) {
    const PendingWrite& later_write = *writes[std::min(index + kCpuPrefetchDistance, writes.size() - 1)];
    if (is_cached(later_write)) cache_.PrefetchBucket(later_write.key);
    if (is_cached(*writes[index])) cache_.RecordWrite(writes[index]->key, writes[index]->value, batch.number);
  }
  pending_writes_.RemoveOldestBatch();
  pending_bytes_ -= batch.byte_count;
  batches_.pop_front();
}

void SpeculativeState::HandleCommit() {
  Batch& batch = GetBatch(++committed_batch_);
  // The next append starts before the replies are encoded and sent.
  is_appending_ = batches_.back().is_due;
  if (is_appending_) AppendOpenBatch();
  observer_(batch.observed_writes);
  for (Callback<void>& waiter : std::exchange(batch.waiters, {})) waiter({});
}

}  // namespace fairfs
