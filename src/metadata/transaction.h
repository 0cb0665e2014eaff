// Typed reads and buffered writes on the leader's state.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "metadata/speculative_state.h"

namespace fairfs {

template <typename Record>
struct Row {
  std::string key;
  Record record;
};

// Lives within one task, so transactions are serial. A read that cannot be completed reports an absent
// record and aborts the transaction, whose writes and result are then discarded.
class Transaction {
 public:
  static constexpr size_t kLargeReadByteCount = 8 * kMiB;

  // With `may_block` false, a read of an inode or directory entry that is not in memory aborts.
  explicit Transaction(SpeculativeState& state, bool may_block = true)
      : state_(state), may_block_(may_block), time_(state.executor().GetWallTime()) {}

  WallTime time() const { return time_; }
  bool IsAborted() const { return is_aborted_; }
  // The keys to prefetch before the next attempt. Empty if the transaction was aborted by damage.
  const std::vector<std::string>& missing_keys() const { return missing_keys_; }
  // The number of records that have been read or written.
  size_t access_count() const { return access_count_; }
  // Whether this has held the leader for so long that it should leave further files to another transaction.
  bool IsLarge() const { return read_byte_count_ > kLargeReadByteCount; }
  size_t read_byte_count() const { return read_byte_count_; }
  // The last batch that this transaction depends on.
  uint64_t required_batch() const { return required_batch_; }
  void DependOnOpenBatch() { required_batch_ = state_.GetOpenBatch(); }
  void DependOnBatch(uint64_t batch) { required_batch_ = std::max(required_batch_, batch); }
  void AllowBlocking() { may_block_ = true; }
  // For a transaction that neither scans nor writes. It then sees no uncommitted write, which no client has
  // seen either, and so waits for no commit.
  void SetReadsCommittedState(bool is_enabled) {
    reads_committed_state_ = is_enabled;
    has_skipped_write_ = false;
  }
  bool has_skipped_write() const { return has_skipped_write_; }
  // Aborts unless all `keys` are in memory or blocking is allowed, so that they are prefetched in parallel.
  void Require(std::vector<std::string> keys);

  template <typename Record>
  std::optional<Record> Get(std::string_view key) {
    const std::optional<std::string_view> value = GetValue(key);
    return value ? DecodeRecord<Record>(key, *value) : std::nullopt;
  }

  // As Get, but decodes into the default-constructed `record`, which spares a large one a move.
  template <typename Record>
  bool Load(std::string_view key, Record& record) {
    const std::optional<std::string_view> value = GetValue(key);
    return value && DecodeRecord(key, *value, record);
  }

  template <typename Record>
  std::vector<Row<Record>> Scan(KeyRange range, size_t max_count = SIZE_MAX,
                                ScanOrder order = ScanOrder::kAscending) {
    std::vector<Row<Record>> rows;
    for (KeyValue& entry : ScanValues(std::move(range), max_count, order)) {
      std::optional<Record> record = DecodeRecord<Record>(entry.key, entry.value);
      if (record) rows.push_back({std::move(entry.key), std::move(*record)});
    }
    return rows;
  }

  std::vector<KeyValue> ScanValues(KeyRange range, size_t max_count = SIZE_MAX,
                                   ScanOrder order = ScanOrder::kAscending);

  template <typename Record>
  void Put(std::string key, const Record& record) {
    std::string value = Encode(record);
    if (const auto fields = unknown_fields_.find(key); fields != unknown_fields_.end())
      value += fields->second;
    AddWrite(std::move(key), std::move(value));
  }
  void Erase(std::string key) { AddWrite(std::move(key), std::nullopt); }
  void DiscardWrites() { writes_.clear(); }

  // Makes the writes visible to later transactions and queues them for the log. Returns their size.
  size_t Submit();

 private:
  std::optional<std::string_view> GetValue(std::string_view key);
  void AddWrite(std::string key, std::optional<std::string> value);
  void AbortOnDamage(const Error& error);

  template <typename Record>
  bool DecodeRecord(std::string_view key, std::string_view value, Record& record) {
    if (ConsumeKnownFields(value, record)) {
      if (!value.empty()) unknown_fields_.emplace(key, value);
      return true;
    }
    AbortOnDamage({ErrorCode::kCorrupt, fmt::format("a record of metadata table '{}' is malformed", key[0])});
    return false;
  }

  template <typename Record>
  std::optional<Record> DecodeRecord(std::string_view key, std::string_view value) {
    std::optional<Record> record(std::in_place);
    if (!DecodeRecord(key, value, *record)) record.reset();
    return record;
  }

  SpeculativeState& state_;
  bool may_block_;
  bool reads_committed_state_ = false;
  bool has_skipped_write_ = false;
  const WallTime time_;
  WriteSet writes_;
  // Has the hashes of the keys of all but the last few writes, so that a read seldom searches a long
  // `writes_`.
  absl::flat_hash_set<uint64_t> older_key_hashes_;
  // By key: the fields that a leader of a later release appended. Put preserves them.
  std::map<std::string, std::string, std::less<>> unknown_fields_;
  uint64_t required_batch_ = 0;
  bool is_aborted_ = false;
  std::vector<std::string> missing_keys_;
  size_t access_count_ = 0;
  size_t read_byte_count_ = 0;
};

// Calls `visit(key, optional<Record>)` for each change of `table` among a batch's observed writes.
template <typename Record, typename Visitor>
void ForEachWrite(const WriteSet& writes, Table table, Visitor visit) {
  for (const auto& [key, value] : writes) {
    if (GetTable(key) != table) continue;
    visit(key, value ? std::optional(Decode<Record>(*value, UnknownFields::kSkip).value()) : std::nullopt);
  }
}

}  // namespace fairfs
