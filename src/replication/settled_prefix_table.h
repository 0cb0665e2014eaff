// The highest SettledPrefix that the writes of each file have brought to one disk.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "protocol/storage_messages.h"

namespace fairfs {

// Only in memory, and only for recently written files. A reader that gets no answer asks the writers.
class SettledPrefixTable {
 public:
  void Record(FileId file, const SettledPrefix& prefix) {
    if (prefix.size == 0) return;
    if (prefixes_[0].size() >= kMaxFileCount) prefixes_[1] = std::exchange(prefixes_[0], {});
    SettledPrefix& highest = prefixes_[0][file];
    highest = std::max(highest, prefix);
  }

  SettledPrefix Find(FileId file) const {
    SettledPrefix highest;
    for (const auto& prefixes : prefixes_) {
      if (const auto entry = prefixes.find(file); entry != prefixes.end())
        highest = std::max(highest, entry->second);
    }
    return highest;
  }

 private:
  static constexpr size_t kMaxFileCount = 14'000;

  std::array<absl::flat_hash_map<FileId, SettledPrefix>, 2> prefixes_;  // The first is the newer.
};

}  // namespace fairfs
