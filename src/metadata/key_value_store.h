// One metadata server's ordered copy of the state.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace fairfs {

struct KeyValue {
  std::string key;
  std::string value;
};

struct HashedKey {
  std::string_view bytes;
  uint64_t hash = 0;
};

// Unlike absl::Hash, this hash is the same in every process, so simulations are repeatable.
inline HashedKey HashKey(std::string_view key) { return {key, std::hash<std::string_view>()(key)}; }

struct KeyRange {
  std::string begin;
  std::string end;  // Exclusive.
};

enum class ScanOrder : uint8_t { kAscending, kDescending };

// A change set is a concatenation of encoded puts and deletions; a later one overrides an earlier one.
void AppendChange(std::string_view key, std::optional<std::string_view> value, std::string& changes);

struct Change {
  std::string_view key;
  std::optional<std::string_view> value;  // Absent for a deletion.
};

// Returns views of `changes`, or kCorrupt.
Result<std::vector<Change>> ParseChanges(std::string_view changes);

struct LoadedValue {
  std::string key;
  std::optional<std::string> value;
};

// Returns the key that a record refers to, or an empty string. May run on any thread.
using LinkFinder = std::string (*)(std::string_view key, std::string_view value);

// The contents of a store at one moment.
class StoreSnapshot {
 public:
  virtual ~StoreSnapshot() = default;

  // Returns about `max_bytes` of entries from `first_key` on, in order; none at the end.
  virtual void ReadPage(std::string first_key, size_t max_bytes, Callback<std::vector<KeyValue>> done) = 0;
};

struct StoreFile {
  std::string name;
  uint64_t size = 0;
};

// The contents of a store at one moment, as files that another store of the same kind can import.
class StoreExport {
 public:
  virtual ~StoreExport() = default;

  virtual const std::vector<StoreFile>& files() const = 0;
  // The range lies inside the file. The result may be shorter.
  virtual void ReadFile(size_t file_index, uint64_t offset, size_t length, Callback<std::string> done) = 0;
};

// Write, Clear and Flush take effect in the order of the calls. A crash preserves a prefix of them that
// includes everything before the last completed Flush. Callbacks run on the caller's executor, those of Write
// and Clear in order, and never before the call returns.
class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;

  // These see every completed write, and may see later ones.
  virtual Result<std::optional<std::string>> Get(std::string_view key) = 0;
  virtual Result<std::vector<KeyValue>> Scan(const KeyRange& range, size_t max_count, ScanOrder order) = 0;
  // Runs LoadNow without blocking the executor. Calls may complete in any order.
  virtual void Load(std::vector<std::string> keys, LinkFinder find_link,
                    Callback<std::vector<LoadedValue>> done) = 0;
  // The snapshot must not outlive this store.
  virtual std::shared_ptr<StoreSnapshot> CreateSnapshot() = 0;

  // Applies a change set atomically.
  virtual void Write(std::string changes, Callback<void> done) = 0;
  virtual void Clear(Callback<void> done) = 0;
  virtual void Flush(Callback<void> done) = 0;

  // Exports what the last completed Flush has preserved, or more. The result must not outlive this store.
  virtual void ExportFiles(Callback<std::shared_ptr<StoreExport>> done) = 0;
  // The steps of an import, one at a time. The contents do not change before CommitImport.
  virtual void DiscardImport(Callback<void> done) = 0;
  virtual void AppendToImport(std::string file_name, std::string data, Callback<void> done) = 0;
  // Checks all imported files, and returns their value of `key`, which must exist.
  virtual void VerifyImport(std::string key, Callback<std::string> done) = 0;
  // Replaces the contents atomically and durably, after all earlier writes. Open snapshots may then fail.
  virtual void CommitImport(Callback<void> done) = 0;

 protected:
  // Reads `keys` and the keys that their records refer to.
  Result<std::vector<LoadedValue>> LoadNow(std::vector<std::string> keys, LinkFinder find_link);
};

}  // namespace fairfs
