// The appends that a shard has accepted and not answered. An append that reserves its range waits for them,
// because one of them could take its head.
#pragma once

#include <memory>
#include <set>
#include <utility>

#include "common/ids.h"

namespace fairfs {

class PendingAppends {
 public:
  // The append is pending until the result is destroyed, which may follow the end of this object.
  std::shared_ptr<void> Add(FileId file, uint64_t end) {
    return {nullptr, [ends = ends_, entry = ends_->emplace(file, end)](void*) { ends->erase(entry); }};
  }

  // Returns zero if `file` has none.
  uint64_t GetMaxEnd(FileId file) const {
    auto entry = ends_->upper_bound({file, UINT64_MAX});
    return entry != ends_->begin() && (--entry)->first == file ? entry->second : 0;
  }

 private:
  using EndSet = std::multiset<std::pair<FileId, uint64_t>>;

  const std::shared_ptr<EndSet> ends_ = std::make_shared<EndSet>();
};

}  // namespace fairfs
