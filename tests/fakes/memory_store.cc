#include "fakes/memory_store.h"

namespace fairfs {
namespace {

class MemorySnapshot final : public StoreSnapshot {
 public:
  MemorySnapshot(Executor& executor, MemoryStoreImage entries)
      : executor_(executor), entries_(std::move(entries)) {}

  void ReadPage(std::string first_key, size_t max_bytes, Callback<std::vector<KeyValue>> done) override {
    std::vector<KeyValue> page;
    size_t byte_count = 0;
    for (auto entry = entries_.lower_bound(first_key); entry != entries_.end() && byte_count < max_bytes;
         ++entry) {
      page.push_back({entry->first, entry->second});
      byte_count += entry->first.size() + entry->second.size();
    }
    executor_.Post([page = std::move(page), done = std::move(done)]() mutable { done(std::move(page)); });
  }

 private:
  Executor& executor_;
  const MemoryStoreImage entries_;
};

}  // namespace

Result<std::optional<std::string>> MemoryStore::Get(std::string_view key) {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->second);
}

Result<std::vector<KeyValue>> MemoryStore::Scan(const KeyRange& range, size_t max_count, ScanOrder order) {
  std::vector<KeyValue> result;
  if (range.begin >= range.end) return result;
  auto first = entries_.lower_bound(range.begin);
  auto last = entries_.lower_bound(range.end);
  while (first != last && result.size() < max_count) {
    const auto entry = order == ScanOrder::kAscending ? first++ : --last;
    result.push_back({entry->first, entry->second});
  }
  largest_scan_count_ = std::max(largest_scan_count_, result.size());
  return result;
}

void MemoryStore::Load(std::vector<std::string> keys, LinkFinder find_link,
                       Callback<std::vector<LoadedValue>> done) {
  Result<std::vector<LoadedValue>> values = LoadNow(std::move(keys), find_link);
  // An occasional long delay lets writes overtake the load, as they do in production.
  const Duration delay = has_slow_loads_ && executor_.GenerateRandom() % 16 == 0 ? 5ms : 100us;
  executor_.ScheduleAfter(
      delay, [values = std::move(values), done = std::move(done)]() mutable { done(std::move(values)); });
}

std::shared_ptr<StoreSnapshot> MemoryStore::CreateSnapshot() {
  return std::make_shared<MemorySnapshot>(executor_, entries_);
}

void MemoryStore::Write(std::string changes, Callback<void> done) {
  executor_.Post([this, changes = std::move(changes), done = std::move(done)]() mutable {
    const Result<std::vector<Change>> parsed = ParseChanges(changes);
    if (!parsed) return done(ForwardError(parsed));
    for (const auto& [key, value] : *parsed) {
      if (value) {
        entries_.insert_or_assign(std::string(key), *value);
      } else {
        entries_.erase(std::string(key));
      }
    }
    done({});
  });
}

void MemoryStore::Clear(Callback<void> done) {
  executor_.Post([this, done = std::move(done)]() mutable {
    entries_.clear();
    done({});
  });
}

void MemoryStore::Flush(Callback<void> done) {
  executor_.Post([this, done = std::move(done)]() mutable {
    image_ = entries_;
    done({});
  });
}

}  // namespace fairfs
