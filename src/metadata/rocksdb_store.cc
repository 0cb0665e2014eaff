#include "metadata/rocksdb_store.h"

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/snapshot.h>
#include <rocksdb/table.h>
#include <rocksdb/write_batch.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <mutex>
#include <shared_mutex>

#include "common/units.h"
#include "metadata/rocksdb_files.h"
#include "metadata/worker_pool.h"

namespace fairfs {
namespace {

constexpr size_t kReadThreadCount = 16;
// Small, because the leader caches hot values and the kernel caches the compressed blocks.
constexpr size_t kBlockCacheBytes = 64 * kMiB;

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

// A database that an import can replace. Thread-safe.
class Database {
 public:
  using SnapshotSlot = std::shared_ptr<std::optional<rocksdb::ManagedSnapshot>>;  // Empty after an import.

  explicit Database(std::filesystem::path directory) : import_(std::move(directory)) {}

  const RocksDbImport& import() const { return import_; }

  // Installs a committed import, if there is one.
  Result<void> Reopen() {
    const std::lock_guard lock(mutex_);
    for (const SnapshotSlot& snapshot : snapshots_) snapshot->reset();
    database_.reset();
    FAIRFS_RETURN_IF_ERROR(import_.Install());
    rocksdb::DB* database = nullptr;
    FAIRFS_RETURN_IF_ERROR(ConvertStatus(rocksdb::DB::Open(BuildOptions(), import_.directory(), &database)));
    database_.reset(database);
    return {};
  }

  // `function` takes a rocksdb::DB& and returns a Result.
  template <typename Function>
  std::invoke_result_t<Function, rocksdb::DB&> Use(Function function) {
    const std::shared_lock lock(mutex_);
    if (!database_) return MakeError(ErrorCode::kIoError, "RocksDB is closed after a failed import");
    return function(*database_);
  }

  SnapshotSlot CreateSnapshot() {
    const std::shared_lock lock(mutex_);
    const std::lock_guard snapshot_lock(snapshot_mutex_);
    SnapshotSlot snapshot = snapshots_.emplace_back(std::make_shared<SnapshotSlot::element_type>());
    if (database_) snapshot->emplace(database_.get());
    return snapshot;
  }

  void ReleaseSnapshot(const SnapshotSlot& snapshot) {
    const std::shared_lock lock(mutex_);
    const std::lock_guard snapshot_lock(snapshot_mutex_);
    snapshot->reset();
    std::erase(snapshots_, snapshot);
  }

 private:
  const RocksDbImport import_;
  std::shared_mutex mutex_;  // Exclusive only in Reopen.
  std::unique_ptr<rocksdb::DB> database_;
  std::mutex snapshot_mutex_;
  std::vector<SnapshotSlot> snapshots_;
};

Result<std::optional<std::string>> GetValue(rocksdb::DB& database, std::string_view key) {
  std::string value;
  const rocksdb::Status status = database.Get(rocksdb::ReadOptions(), key, &value);
  if (status.IsNotFound()) return std::nullopt;
  FAIRFS_RETURN_IF_ERROR(ConvertStatus(status));
  return value;
}

Result<std::vector<KeyValue>> ScanRange(rocksdb::DB& database, const KeyRange& range, size_t max_count,
                                        ScanOrder order) {
  const rocksdb::Slice lower_bound(range.begin);
  const rocksdb::Slice upper_bound(range.end);
  rocksdb::ReadOptions options;
  options.iterate_lower_bound = &lower_bound;
  options.iterate_upper_bound = &upper_bound;
  const std::unique_ptr<rocksdb::Iterator> iterator(database.NewIterator(options));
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

Result<void> DeleteAllKeys(rocksdb::DB& database) {
  const std::unique_ptr<rocksdb::Iterator> iterator(database.NewIterator(rocksdb::ReadOptions()));
  iterator->SeekToLast();
  if (!iterator->Valid()) return ConvertStatus(iterator->status());
  rocksdb::WriteBatch batch;
  // The begin key must be empty. With insert hints, another can corrupt the memtable of RocksDB 7.8.
  FAIRFS_RETURN_IF_ERROR(ConvertStatus(batch.DeleteRange("", iterator->key().ToString() + '\0')));
  return WriteWithoutLog(database, batch);
}

// The source has not checked its files, so damage there would otherwise spread to this server.
Result<std::string> VerifyStagedFiles(const RocksDbImport& import, std::string_view key) {
  FAIRFS_RETURN_IF_ERROR(import.Complete());
  rocksdb::DB* opened = nullptr;
  FAIRFS_RETURN_IF_ERROR(
      ConvertStatus(rocksdb::DB::OpenForReadOnly(BuildOptions(), import.GetStagingDirectory(), &opened)));
  const std::unique_ptr<rocksdb::DB> database(opened);
  FAIRFS_RETURN_IF_ERROR(ConvertStatus(database->VerifyChecksum()));
  const Result<std::optional<std::string>> value = GetValue(*database, key);
  FAIRFS_RETURN_IF_ERROR(value);
  if (const std::optional<std::string>& found = *value; found) return *found;
  return MakeError(ErrorCode::kCorrupt, "the copied files lack the key '{}'", key);
}

class RocksDbExport final : public StoreExport, public std::enable_shared_from_this<RocksDbExport> {
 public:
  RocksDbExport(OpenedFiles opened, WorkerPool& readers) : opened_(std::move(opened)), readers_(readers) {}

  const std::vector<StoreFile>& files() const override { return opened_.files; }

  void ReadFile(size_t file_index, uint64_t offset, size_t length, Callback<std::string> done) override {
    readers_.Run<std::string>(
        [=, self = shared_from_this()] {
          return ReadFilePiece(self->opened_.descriptors[file_index], offset, length);
        },
        std::move(done));
  }

 private:
  const OpenedFiles opened_;
  WorkerPool& readers_;
};

class RocksDbSnapshot final : public StoreSnapshot, public std::enable_shared_from_this<RocksDbSnapshot> {
 public:
  RocksDbSnapshot(std::shared_ptr<Database> database, WorkerPool& readers)
      : database_(std::move(database)), readers_(readers), snapshot_(database_->CreateSnapshot()) {}
  ~RocksDbSnapshot() override { database_->ReleaseSnapshot(snapshot_); }

  void ReadPage(std::string first_key, size_t max_bytes, Callback<std::vector<KeyValue>> done) override {
    readers_.Run<std::vector<KeyValue>>(
        [self = shared_from_this(), first_key = std::move(first_key), max_bytes] {
          return self->database_->Use(
              [&](rocksdb::DB& database) { return self->ReadPageNow(database, first_key, max_bytes); });
        },
        std::move(done));
  }

 private:
  Result<std::vector<KeyValue>> ReadPageNow(rocksdb::DB& database, const std::string& first_key,
                                            size_t max_bytes) const {
    std::optional<rocksdb::ManagedSnapshot>& snapshot = *snapshot_;
    if (!snapshot) return MakeError(ErrorCode::kUnavailable, "an import has replaced the snapshot's store");
    rocksdb::ReadOptions options;
    options.snapshot = snapshot->snapshot();
    options.fill_cache = false;
    const std::unique_ptr<rocksdb::Iterator> iterator(database.NewIterator(options));
    std::vector<KeyValue> page;
    size_t byte_count = 0;
    for (iterator->Seek(first_key); iterator->Valid() && byte_count < max_bytes; iterator->Next()) {
      page.push_back({iterator->key().ToString(), iterator->value().ToString()});
      byte_count += page.back().key.size() + page.back().value.size();
    }
    FAIRFS_RETURN_IF_ERROR(ConvertStatus(iterator->status()));
    return page;
  }

  const std::shared_ptr<Database> database_;
  WorkerPool& readers_;
  const Database::SnapshotSlot snapshot_;
};

class RocksDbStore final : public KeyValueStore {
 public:
  RocksDbStore(EventLoop& loop, std::shared_ptr<Database> database)
      : database_(std::move(database)),
        readers_(loop, kReadThreadCount),
        flusher_(loop, 1),
        writer_(loop, 1) {}

  Result<std::optional<std::string>> Get(std::string_view key) override {
    return database_->Use([&](rocksdb::DB& database) { return GetValue(database, key); });
  }

  Result<std::vector<KeyValue>> Scan(const KeyRange& range, size_t max_count, ScanOrder order) override {
    return database_->Use(
        [&](rocksdb::DB& database) { return ScanRange(database, range, max_count, order); });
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
    writer_.Run<void>([this] { return database_->Use(DeleteAllKeys); }, std::move(done));
  }

  // Waits for the earlier writes, but does not delay later ones.
  void Flush(Callback<void> done) override {
    writer_.Run<void>([] { return Result<void>(); },
                      [this, done = std::move(done)](const Result<void>&) mutable {
                        flusher_.Run<void>(
                            [this] {
                              return database_->Use(
                                  [](rocksdb::DB& database) { return ConvertStatus(database.Flush({})); });
                            },
                            std::move(done));
                      });
  }

  void ExportFiles(Callback<std::shared_ptr<StoreExport>> done) override {
    readers_.Run<std::shared_ptr<StoreExport>>(
        [this]() -> Result<std::shared_ptr<StoreExport>> {
          Result<OpenedFiles> opened = database_->Use(OpenLiveFiles);
          FAIRFS_RETURN_IF_ERROR(opened);
          return std::make_shared<RocksDbExport>(std::move(*opened), readers_);
        },
        std::move(done));
  }

  void DiscardImport(Callback<void> done) override {
    readers_.Run<void>([this] { return database_->import().Discard(); }, std::move(done));
  }

  void AppendToImport(std::string file_name, std::string data, Callback<void> done) override {
    readers_.Run<void>([this, file_name = std::move(file_name),
                        data = std::move(data)] { return database_->import().AppendToFile(file_name, data); },
                       std::move(done));
  }

  void VerifyImport(std::string key, Callback<std::string> done) override {
    readers_.Run<std::string>(
        [this, key = std::move(key)] { return VerifyStagedFiles(database_->import(), key); },
        std::move(done));
  }

  void CommitImport(Callback<void> done) override {
    const std::lock_guard lock(group_mutex_);
    open_group_.reset();
    writer_.Run<void>(
        [this]() -> Result<void> {
          FAIRFS_RETURN_IF_ERROR(database_->import().Commit());
          return database_->Reopen();
        },
        std::move(done));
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
      if (write_status_)
        write_status_ =
            database_->Use([&](rocksdb::DB& database) { return WriteChanges(database, group.changes); });
      group.result = write_status_;
    }
    return *group.result;
  }

  const std::shared_ptr<Database> database_;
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
  auto database = std::make_shared<Database>(directory);
  FAIRFS_RETURN_IF_ERROR(database->Reopen());
  return std::make_unique<RocksDbStore>(loop, std::move(database));
}

}  // namespace fairfs
