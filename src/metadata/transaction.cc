#include "metadata/transaction.h"

#include <algorithm>

namespace fairfs {
namespace {

ptrdiff_t CountRecentWrites(const WriteSet& writes) {
  return static_cast<ptrdiff_t>(std::min(writes.size(), kUsualWriteCount));
}

}  // namespace

std::optional<std::string_view> Transaction::GetValue(std::string_view key) {
  if (is_aborted_) return std::nullopt;
  ++access_count_;
  const bool may_be_older = !older_key_hashes_.empty() && older_key_hashes_.contains(HashKey(key).hash);
  const auto end = may_be_older ? writes_.rend() : writes_.rbegin() + CountRecentWrites(writes_);
  const auto change =
      std::find_if(writes_.rbegin(), end, [&](const auto& write) { return write.first == key; });
  if (change != end) return change->second;
  const Table table = GetTable(key);
  Result<std::optional<ValueView>> found =
      state_.Get(key, may_block_ || (table != Table::kInode && table != Table::kEntry));
  if (reads_committed_state_ && found && *found && (*found)->batch > state_.committed_batch()) {
    has_skipped_write_ = true;
    // The writer has usually just read the key into the cache.
    found = state_.Get(key, /*may_block=*/true, state_.committed_batch());
  }
  if (!found) {
    AbortOnDamage(found.error());
    return std::nullopt;
  }
  const std::optional<ValueView>& view = *found;
  if (!view) {
    is_aborted_ = true;
    missing_keys_.emplace_back(key);
    return std::nullopt;
  }
  required_batch_ = std::max(required_batch_, view->batch);
  if (view->value) read_byte_count_ += view->value->size();
  return view->value;
}

void Transaction::Require(std::vector<std::string> keys) {
  if (may_block_ || is_aborted_) return;
  std::erase_if(
      keys, [&](const std::string& key) { return state_.Get(key, /*may_block=*/false).value().has_value(); });
  is_aborted_ = !keys.empty();
  missing_keys_ = std::move(keys);
}

std::vector<KeyValue> Transaction::ScanValues(KeyRange range, size_t max_count, ScanOrder order) {
  if (is_aborted_) return {};
  Result<std::vector<KeyValue>> entries =
      state_.Scan(std::move(range), max_count, order, writes_, required_batch_);
  access_count_ += 1 + (entries ? entries->size() : 0);
  if (!entries) {
    AbortOnDamage(entries.error());
    return {};
  }
  for (const KeyValue& entry : *entries) read_byte_count_ += entry.value.size();
  return std::move(*entries);
}

void Transaction::AddWrite(std::string key, std::optional<std::string> value) {
  ++access_count_;
  if (writes_.empty()) writes_.reserve(kUsualWriteCount);
  // A transaction on many files writes the same directory, quotas and counters for each.
  const auto recent = writes_.end() - CountRecentWrites(writes_);
  const auto earlier = std::ranges::find(recent, writes_.end(), key, &WriteSet::value_type::first);
  if (earlier != writes_.end()) {
    writes_.erase(earlier);
  } else if (writes_.size() >= kUsualWriteCount) {
    older_key_hashes_.insert(HashKey(recent->first).hash);
  }
  writes_.emplace_back(std::move(key), std::move(value));
}

size_t Transaction::Submit() {
  if (is_aborted_ || writes_.empty()) return 0;
  DependOnOpenBatch();
  return state_.Merge(writes_);
}

void Transaction::AbortOnDamage(const Error& error) {
  is_aborted_ = true;
  state_.ReportDamage(error);
}

}  // namespace fairfs
