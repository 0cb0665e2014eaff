#include "metadata/transaction.h"

#include <algorithm>

namespace fairfs {

std::optional<std::string_view> Transaction::GetValue(std::string_view key) {
  if (is_aborted_) return std::nullopt;
  const auto change =
      std::find_if(writes_.rbegin(), writes_.rend(), [&](const auto& write) { return write.first == key; });
  if (change != writes_.rend()) return change->second;
  const Table table = GetTable(key);
  const Result<std::optional<ValueView>> found =
      state_.Get(key, may_block_ || (table != Table::kInode && table != Table::kEntry));
  if (!found) {
    AbortOnDamage(found.error());
    return std::nullopt;
  }
  const std::optional<ValueView>& view = *found;
  if (!view) {
    is_aborted_ = true;
    missing_key_ = key;
    return std::nullopt;
  }
  required_batch_ = std::max(required_batch_, view->batch);
  return view->value;
}

std::vector<KeyValue> Transaction::ScanValues(KeyRange range, size_t max_count, ScanOrder order) {
  if (is_aborted_) return {};
  Result<std::vector<KeyValue>> entries =
      state_.Scan(std::move(range), max_count, order, writes_, required_batch_);
  if (entries) return std::move(*entries);
  AbortOnDamage(entries.error());
  return {};
}

void Transaction::AddWrite(std::string key, std::optional<std::string> value) {
  if (writes_.empty()) writes_.reserve(kUsualWriteCount);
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
