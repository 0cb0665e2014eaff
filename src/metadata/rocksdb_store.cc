#include "metadata/rocksdb_store.h"

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/table.h>
#include <rocksdb/write_batch.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <mutex>

#include "common/units.h"
#include "metadata/worker_pool.h"

namespace fairfs {
namespace {

constexpr size_t kReadThreadCount = 16;
// Small, because the leader caches hot values and the kernel caches the compressed blocks.
constexpr size_t kBlockCacheBytes = 64 * kMiB;

Result<void> ConvertStatus(const rocksdb::Status& status) {
  if (status.ok()) return {};
  return MakeError(status.IsCorruption() ? ErrorCode::kCorrupt : ErrorCode::kIoError, "RocksDB: {}",
                   status.ToString());
}

// Replaces RocksDB's log file, whose writer fails an assertion once the disk is full.
class ForwardingLogger final : public rocksdb::Logger {
 public:
  ForwardingLogger() : Logger(rocksdb::InfoLogLevel::WARN_LEVEL) {}

  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 1024> text{};
    vsnprintf(text.data(), text.size(), format, arguments);
    spdlog::warn("RocksDB: {}", text.data());
  }
};

rocksdb::Options BuildOptions() {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(kBlockCacheBytes);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));  // Each create looks up a missing name.
  rocksdb::Options options;
  options.create_if_missing = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.compression = rocksdb::kLZ4Compression;
  options.level_compaction_dynamic_level_bytes = true;
  options.max_background_jobs = 6;
  options.max_write_buffer_number = 4;
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.allow_concurrent_memtable_write = false;
  // A skip list insertion then searches from the previous one in the same table.
  options.memtable_insert_with_hint_prefix_extractor.reset(rocksdb::NewFixedPrefixTransform(1));
  options.bytes_per_sync = kMiB;  // Keeps large flushes from delaying etcd's fsync on a shared disk.
  options.info_log = std::make_shared<ForwardingLogger>();
  return options;
}

// The log in etcd is the write-ahead log. One column family flushes its writes in order, so a crash leaves
// a prefix of them.
Result<void> WriteWithoutLog(rocksdb::DB& database, rocksdb::WriteBatch& batch) {
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  return ConvertStatus(database.Write(options, &batch));
}

// Sorted keys are cheaper to insert into RocksDB's skip list.
Result<void> WriteChanges(rocksdb::DB& database, std::string_view changes) {
  Result<std::vector<Change>> parsed = ParseChanges(changes);
  if (!parsed) return ForwardError(parsed);
  std::ranges::stable_sort(*parsed, {}, &Change::key);
  rocksdb::WriteBatch batch(changes.size());
  for (size_t index = 0; index < parsed->size(); ++index) {
    const auto& [key, value] = (*parsed)[index];
    if (index + 1 < parsed->size() && (*parsed)[index + 1].key == key) continue;
    FAIRFS_RETURN_IF_ERROR(ConvertStatus(value ? batch.Put(key, *value) : batch.Delete(key)));
  }
  return WriteWithoutLog(database, batch);
}

class RocksDbSnapshot final : public StoreSnapshot, public std::enable_shared_from_this<RocksDbSnapshot> {
 public:
  RocksDbSnapshot(std::shared_ptr<rocksdb::DB> database, WorkerPool& readers)
      : database_(std::move(database)), readers_(readers), snapshot_(database_->GetSnapshot()) {}
  ~RocksDbSnapshot() override { database_->ReleaseSnapshot(snapshot_); }

  void ReadPage(std::string first_key, size_t max_bytes, Callback<std::vector<KeyValue>> done) override {
    readers_.Run<std::vector<KeyValue>>([self = shared_from_this(), first_key = std::move(first_key),
                                         max_bytes] { return self->ReadPageNow(first_key, max_bytes); },
                                        std::move(done));
  }

 private:
  Result<std::vector<KeyValue>> ReadPageNow(const std::string& first_key, size_t max_bytes) const {
    rocksdb::ReadOptions options;
    options.snapshot = snapshot_;
    options.fill_cache = false;
    const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
    std::vector<KeyValue> page;
    size_t byte_count = 0;
    for (iterator->Seek(first_key); iterator->Valid() && byte_count < max_bytes; iterator->Next()) {
      page.push_back({iterator->key().ToString(), iterator->value().ToString()});
      byte_count += page.back().key.size() + page.back().value.size();
    }
    FAIRFS_RETURN_IF_ERROR(ConvertStatus(iterator->status()));
    return page;
  }

  const std::shared_ptr<rocksdb::DB> database_;
  WorkerPool& readers_;
  const rocksdb::Snapshot* const snapshot_;
};

class RocksDbStore final : public KeyValueStore {
 public:
  RocksDbStore(EventLoop& loop, std::shared_ptr<rocksdb::DB> database)
      : database_(std::move(database)),
        readers_(loop, kReadThreadCount),
        flusher_(loop, 1),
        writer_(loop, 1) {}

  Result<std::optional<std::string>> Get(std::string_view key) override {
    std::string value;
    const rocksdb::Status status = database_->Get(rocksdb::ReadOptions(), key, &value);
    if (status.IsNotFound()) return std::nullopt;
    FAIRFS_RETURN_IF_ERROR(ConvertStatus(status));
    return value;
  }

  Result<std::vector<KeyValue>> Scan(const KeyRange& range, size_t max_count, ScanOrder order) override {
    const rocksdb::Slice lower_bound(range.begin);
    const rocksdb::Slice upper_bound(range.end);
    rocksdb::ReadOptions options;
    options.iterate_lower_bound = &lower_bound;
    options.iterate_upper_bound = &upper_bound;
    const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
    const bool is_ascending = order == ScanOrder::kAscending;
    std::vector<KeyValue> entries;
    is_ascending ? iterator->SeekToFirst() : iterator->SeekToLast();
    while (iterator->Valid() && entries.size() < max_count) {
      entries.push_back({iterator->key().ToString(), iterator->value().ToString()});
      if (entries.size() < max_count) is_ascending ? iterator->Next() : iterator->Prev();
    }
    FAIRFS_RETURN_IF_ERROR(ConvertStatus(iterator->status()));
    return entries;
  }

  void Load(std::vector<std::string> keys, LinkFinder find_link,
            Callback<std::vector<LoadedValue>> done) override {
    readers_.Run<std::vector<LoadedValue>>(
        [this, keys = std::move(keys), find_link]() mutable { return LoadNow(std::move(keys), find_link); },
        std::move(done));
  }

  std::shared_ptr<StoreSnapshot> CreateSnapshot() override {
    return std::make_shared<RocksDbSnapshot>(database_, readers_);
  }

  // Writes that queue up behind a busy writer are applied together, which drops most short-lived records.
  void Write(std::string changes, Callback<void> done) override {
    const std::lock_guard lock(group_mutex_);
    if (open_group_) {
      open_group_->changes += changes;
    } else {
      open_group_ = std::make_shared<WriteGroup>(WriteGroup{std::move(changes)});
    }
    writer_.Run<void>([this, group = open_group_] { return ApplyGroup(*group); }, std::move(done));
  }

  void Clear(Callback<void> done) override {
    const std::lock_guard lock(group_mutex_);
    open_group_.reset();
    writer_.Run<void>(
        [this]() -> Result<void> {
          const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(rocksdb::ReadOptions()));
          iterator->SeekToLast();
          if (!iterator->Valid()) return ConvertStatus(iterator->status());
          rocksdb::WriteBatch batch;
          // The begin key must be empty. With insert hints, another can corrupt the memtable of RocksDB 7.8.
          FAIRFS_RETURN_IF_ERROR(ConvertStatus(batch.DeleteRange("", iterator->key().ToString() + '\0')));
          return WriteWithoutLog(*database_, batch);
        },
        std::move(done));
  }

  // Waits for the earlier writes, but does not delay later ones.
  void Flush(Callback<void> done) override {
    writer_.Run<void>([] { return Result<void>(); },
                      [this, done = std::move(done)](const Result<void>&) mutable {
                        flusher_.Run<void>([this] { return ConvertStatus(database_->Flush({})); },
                                           std::move(done));
                      });
  }

 private:
  struct WriteGroup {
    std::string changes;
    std::optional<Result<void>> result;
  };

  Result<void> ApplyGroup(WriteGroup& group) {
    if (!group.result) {
      std::unique_lock lock(group_mutex_);
      if (open_group_.get() == &group) open_group_.reset();
      lock.unlock();
      // A later group must not record a position that covers a failed one.
      if (write_status_) write_status_ = WriteChanges(*database_, group.changes);
      group.result = write_status_;
    }
    return *group.result;
  }

  const std::shared_ptr<rocksdb::DB> database_;
  std::mutex group_mutex_;
  std::shared_ptr<WriteGroup> open_group_;  // Guarded by group_mutex_.
  Result<void> write_status_;               // Used only by the writer.
  WorkerPool readers_;
  WorkerPool flusher_;
  WorkerPool writer_;
};

}  // namespace

Result<std::unique_ptr<KeyValueStore>> OpenRocksDbStore(EventLoop& loop,
                                                        const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  // RocksDB's files are readable by all, and they hold every user's names and attributes.
  if (!error) std::filesystem::permissions(directory, std::filesystem::perms::owner_all, error);
  if (error) return MakeSystemError(error.value(), fmt::format("cannot create {}", directory.string()));
  rocksdb::DB* database = nullptr;
  FAIRFS_RETURN_IF_ERROR(ConvertStatus(rocksdb::DB::Open(BuildOptions(), directory, &database)));
  return std::make_unique<RocksDbStore>(loop, std::shared_ptr<rocksdb::DB>(database));
}

}  // namespace fairfs
