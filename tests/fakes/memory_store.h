// A KeyValueStore in memory, for tests and the simulator.
#pragma once

#include <map>

#include "common/executor.h"
#include "metadata/key_value_store.h"

namespace fairfs {

// The flushed contents, which survive a crash. Copy it to make an old directory; clear it for an empty one.
using MemoryStoreImage = std::map<std::string, std::string, std::less<>>;

class MemoryStore final : public KeyValueStore {
 public:
  MemoryStore(Executor& executor, MemoryStoreImage& image)
      : executor_(executor), image_(image), entries_(image) {}

  Result<std::optional<std::string>> Get(std::string_view key) override;
  Result<std::vector<KeyValue>> Scan(const KeyRange& range, size_t max_count, ScanOrder order) override;
  void Load(std::vector<std::string> keys, LinkFinder find_link,
            Callback<std::vector<LoadedValue>> done) override;
  std::shared_ptr<StoreSnapshot> CreateSnapshot() override;
  void Write(std::string changes, Callback<void> done) override;
  void Clear(Callback<void> done) override;
  void Flush(Callback<void> done) override;
  void ExportFiles(Callback<std::shared_ptr<StoreExport>> done) override;
  void DiscardImport(Callback<void> done) override;
  void AppendToImport(std::string file_name, std::string data, Callback<void> done) override;
  void VerifyImport(std::string key, Callback<std::string> done) override;
  void CommitImport(Callback<void> done) override;

  // By default, one Load in 16 takes as long as several commits.
  void DisableSlowLoads() { has_slow_loads_ = false; }

  size_t largest_scan_count() const { return largest_scan_count_; }

 private:
  size_t largest_scan_count_ = 0;
  Executor& executor_;
  MemoryStoreImage& image_;
  MemoryStoreImage entries_;
  std::map<std::string, std::string> imported_files_;
  MemoryStoreImage verified_entries_;
  bool has_slow_loads_ = true;
};

}  // namespace fairfs
