#include "metadata/speculative_state.h"

#include <ranges>

namespace fairfs {
namespace {

constexpr size_t kMaxPrefetchKeyCount = 32;

// These records are written with every mutation and almost never read.
bool IsCacheable(std::string_view key) {
  const auto table = static_cast<Table>(key[0]);
  return table != Table::kReply && table != Table::kSession;
}

// Copies the changes of `writes` in `range` to `merged`. Returns whether there were any.
bool OverlayWrites(const WriteSet& writes, const KeyRange& range, WriteSet& merged) {
  const auto first = writes.lower_bound(range.begin);
  const auto last = writes.lower_bound(range.end);
  for (auto change = first; change != last; ++change) merged.insert_or_assign(change->first, change->second);
  return first != last;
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

const CachedValue* SpeculativeState::Remember(std::string_view key, std::optional<std::string_view> value,
                                              uint64_t batch) {
  if (IsCacheable(key)) return cache_.Insert(key, value, batch);
  uncached_value_ = {std::optional<std::string>(value), batch};
  return &uncached_value_;
}

Result<const CachedValue*> SpeculativeState::Get(std::string_view key, bool may_block) {
  if (const CachedValue* cached = cache_.Find(key)) return cached;
  for (const Batch& batch : std::views::reverse(batches_)) {
    const auto change = batch.writes.find(key);
    if (change != batch.writes.end()) return Remember(key, change->second, batch.number);
  }
  if (!may_block) return nullptr;
  const Result<std::optional<std::string>> value = store_.Get(key);
  if (!value) return ForwardError(value);
  return Remember(key, *value, 0);
}

void SpeculativeState::Prefetch(std::string key, Task done) {
  if (next_prefetch_.keys.empty()) executor_.Post(lifetime_.Guard([this] { StartPrefetch(); }));
  next_prefetch_.stamps.push_back(cache_.GetStamp(key));
  next_prefetch_.keys.push_back(std::move(key));
  next_prefetch_.callbacks.push_back(std::move(done));
  if (next_prefetch_.keys.size() == kMaxPrefetchKeyCount) StartPrefetch();
}

void SpeculativeState::StartPrefetch() {
  if (next_prefetch_.keys.empty()) return;
  std::vector<std::string> keys = next_prefetch_.keys;
  store_.Load(std::move(keys),
              lifetime_.Guard([this, prefetch = std::exchange(next_prefetch_, {})](
                                  Result<std::vector<std::optional<std::string>>> values) mutable {
                if (!values) return ReportDamage(values.error());
                for (size_t index = 0; index < prefetch.keys.size(); ++index) {
                  const std::string& key = prefetch.keys[index];
                  if (cache_.GetStamp(key) == prefetch.stamps[index]) cache_.Insert(key, (*values)[index], 0);
                  prefetch.callbacks[index]();
                }
              }));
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
    WriteSet merged;
    for (KeyValue& entry : *page) merged.emplace(std::move(entry.key), std::move(entry.value));
    for (const Batch& batch : batches_) {
      if (OverlayWrites(batch.writes, covered, merged))
        required_batch = std::max(required_batch, batch.number);
    }
    OverlayWrites(writes, covered, merged);
    while (!merged.empty() && result.size() < max_count) {
      auto node = merged.extract(is_ascending ? merged.begin() : std::prev(merged.end()));
      std::optional<std::string>& value = node.mapped();
      if (value) result.push_back({std::move(node.key()), std::move(*value)});
    }
  }
  return result;
}

size_t SpeculativeState::Merge(WriteSet writes) {
  if (writes.empty() || is_damaged_) return 0;
  Batch& batch = batches_.back();
  size_t byte_count = 0;
  while (!writes.empty()) {
    auto node = writes.extract(writes.begin());
    const std::optional<std::string>& value = node.mapped();
    byte_count += node.key().size() + (value ? value->size() : 0);
    if (IsCacheable(node.key())) cache_.Insert(node.key(), value, batch.number);
    auto inserted = batch.writes.insert(std::move(node));
    if (!inserted.inserted) inserted.position->second = std::move(inserted.node.mapped());
  }
  batch.byte_count += byte_count;
  pending_bytes_ += byte_count;
  ScheduleAppend();
  return byte_count;
}

void SpeculativeState::WaitUntilConfirmed(uint64_t required_batch, Callback<void> done) {
  if (IsConfirmed(required_batch)) return done({});
  // Without a lease, only an append that is sent from now on proves that this server is still the leader.
  const uint64_t number = replica_.HasLease() ? required_batch : GetOpenBatch();
  GetBatch(number).waiters.push_back(std::move(done));
  ScheduleAppend();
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

void SpeculativeState::ScheduleAppend() {
  if (std::exchange(is_appending_, true)) return;
  executor_.Post(lifetime_.Guard([this] { AppendOpenBatch(); }));
}

void SpeculativeState::AppendOpenBatch() {
  if (is_damaged_) return;
  std::string changes;
  changes.reserve(batches_.back().byte_count * 5 / 4);
  for (const auto& [key, value] : batches_.back().writes) AppendChange(key, value, changes);
  const uint64_t next_number = GetOpenBatch() + 1;
  batches_.emplace_back().number = next_number;
  replica_.Append(std::move(changes), lifetime_.Guard([this] { HandleCommit(); }), lifetime_.Guard([this] {
    pending_bytes_ -= batches_.front().byte_count;
    batches_.pop_front();
  }));
}

void SpeculativeState::HandleCommit() {
  Batch& batch = GetBatch(++committed_batch_);
  // The next append starts before the replies are encoded and sent.
  is_appending_ = !batches_.back().writes.empty() || !batches_.back().waiters.empty();
  if (is_appending_) AppendOpenBatch();
  observer_(batch.writes);
  for (Callback<void>& waiter : std::exchange(batch.waiters, {})) waiter({});
}

}  // namespace fairfs
