// An ordered map that is saved incrementally.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <vector>

#include "common/units.h"

namespace fairfs::store {

template <typename Key, typename Value>
struct TableRow {
  Key key;
  std::optional<Value> value;  // Absent if the row was erased.
};

// Each checkpoint saves the changed rows and a fraction of the others. A pass is a series of checkpoints
// that together save every row, so the checkpoints before a complete pass are obsolete.
template <typename Key, typename Value>
class CheckpointedTable {
 public:
  using Map = std::map<Key, Value>;
  using Row = TableRow<Key, Value>;

  // A caller that inserts, changes or erases a row must also call MarkChanged.
  Map& rows() { return rows_; }
  const Map& rows() const { return rows_; }
  void MarkChanged(const Key& key) { changed_keys_.insert(key); }
  size_t GetChangedCount() const { return changed_keys_.size(); }

  // Selects the next of `step_count` fractions for the next TakeChanges, starting at `cursor`, which it
  // advances. Erases the selected rows for which `expire` returns true.
  void AdvancePass(std::optional<Key>& cursor, uint32_t step_count, bool is_last_step,
                   absl::FunctionRef<bool(const Value&)> expire) {
    if (!cursor) return;
    size_t remaining = is_last_step ? rows_.size() : DivideRoundingUp(rows_.size(), step_count);
    auto row = rows_.lower_bound(*cursor);
    for (; row != rows_.end() && remaining != 0; --remaining) {
      MarkChanged(row->first);
      row = expire(row->second) ? rows_.erase(row) : std::next(row);
    }
    cursor = row == rows_.end() ? std::nullopt : std::optional(row->first);
  }

  // Returns the rows to save, in order.
  std::vector<Row> TakeChanges() {
    std::vector<Row> changes;
    changes.reserve(changed_keys_.size());
    for (const Key& key : changed_keys_) {
      const auto row = rows_.find(key);
      changes.push_back({key, row == rows_.end() ? std::nullopt : std::optional(row->second)});
    }
    changed_keys_.clear();
    return changes;
  }

  void RestoreRows(std::vector<Row> changes) {
    auto next = rows_.end();
    for (Row& change : changes) {
      if (change.value) {
        next = std::next(rows_.insert_or_assign(next, change.key, std::move(*change.value)));
      } else {
        rows_.erase(change.key);
        next = rows_.end();
      }
    }
  }

 private:
  Map rows_;
  absl::btree_set<Key> changed_keys_;
};

}  // namespace fairfs::store
