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

// Has one file for each table, which is a change set.
class MemoryExport final : public StoreExport {
 public:
  MemoryExport(Executor& executor, const MemoryStoreImage& entries) : executor_(executor) {
    for (const auto& [key, value] : entries) {
      if (files_.empty() || files_.back().name != key.substr(0, 1)) {
        files_.push_back({key.substr(0, 1)});
        contents_.emplace_back();
      }
      AppendChange(key, value, contents_.back());
      files_.back().size = contents_.back().size();
    }
  }

  const std::vector<StoreFile>& files() const override { return files_; }

  void ReadFile(size_t file_index, uint64_t offset, size_t length, Callback<std::string> done) override {
    executor_.Post([data = contents_.at(file_index).substr(offset, length),
                    done = std::move(done)]() mutable { done(std::move(data)); });
  }

 private:
  Executor& executor_;
  std::vector<StoreFile> files_;
  std::vector<std::string> contents_;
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

void MemoryStore::ExportFiles(Callback<std::shared_ptr<StoreExport>> done) {
  executor_.Post([this, done = std::move(done)]() mutable {
    done(std::shared_ptr<StoreExport>(std::make_shared<MemoryExport>(executor_, image_)));
  });
}

void MemoryStore::DiscardImport(Callback<void> done) {
  imported_files_.clear();
  executor_.Post([done = std::move(done)]() mutable { done({}); });
}

void MemoryStore::AppendToImport(std::string file_name, std::string data, Callback<void> done) {
  imported_files_[file_name] += data;
  executor_.Post([done = std::move(done)]() mutable { done({}); });
}

void MemoryStore::VerifyImport(std::string key, Callback<std::string> done) {
  executor_.Post([this, key = std::move(key), done = std::move(done)]() mutable {
    verified_entries_.clear();
    for (const auto& [name, contents] : imported_files_) {
      const Result<std::vector<Change>> parsed = ParseChanges(contents);
      if (!parsed) return done(ForwardError(parsed));
      for (const Change& change : *parsed) verified_entries_.emplace(change.key, change.value.value_or(""));
    }
    const auto entry = verified_entries_.find(key);
    if (entry == verified_entries_.end())
      return done(MakeError(ErrorCode::kCorrupt, "key '{}' is missing", key));
    done(entry->second);
  });
}

void MemoryStore::CommitImport(Callback<void> done) {
  executor_.Post([this, done = std::move(done)]() mutable {
    image_ = entries_ = std::exchange(verified_entries_, {});
    imported_files_.clear();
    done({});
  });
}

}  // namespace fairfs
