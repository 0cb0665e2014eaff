#include "metadata/transaction.h"

#include <algorithm>

namespace fairfs {

const std::string* Transaction::GetValue(std::string_view key) {
  if (is_aborted_) return nullptr;
  const std::optional<std::string>* value = nullptr;
  const auto change =
      std::find_if(writes_.rbegin(), writes_.rend(), [&](const auto& write) { return write.first == key; });
  if (change != writes_.rend()) {
    value = &change->second;
  } else {
    const auto table = static_cast<Table>(key[0]);
    const Result<const CachedValue*> cached =
        state_.Get(key, may_block_ || (table != Table::kInode && table != Table::kEntry));
    if (!cached) {
      AbortOnDamage(cached.error());
      return nullptr;
    }
    if (*cached == nullptr) {
      is_aborted_ = true;
      missing_key_ = key;
      return nullptr;
    }
    required_batch_ = std::max(required_batch_, (*cached)->batch);
    value = &(*cached)->value;
  }
  return value->has_value() ? &**value : nullptr;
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
  constexpr size_t kUsualWriteCount = 12;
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
