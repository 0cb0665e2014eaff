// When the holder of each append lock was last heard. Exists for one term. See kAppendLockTimeout.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/executor.h"
#include "protocol/file_messages.h"

namespace fairfs {

class AppendLeases {
 public:
  explicit AppendLeases(Executor& executor) : executor_(executor) {}

  void Renew(FileId file) {
    const TimePoint now = executor_.GetTime();
    if (now - sweep_time_ >= kSessionTimeout) {
      sweep_time_ = now;
      absl::erase_if(renewal_times_,
                     [now](const auto& entry) { return now - entry.second >= kSessionTimeout; });
    }
    renewal_times_[file] = now;
  }

  // `timeout` is at most kSessionTimeout. An earlier leader may have renewed any lease just before this term.
  bool HasExpired(FileId file, Duration timeout = kAppendLockTimeout) const {
    const auto entry = renewal_times_.find(file);
    return executor_.GetTime() - (entry == renewal_times_.end() ? start_time_ : entry->second) >= timeout;
  }

 private:
  Executor& executor_;
  const TimePoint start_time_ = executor_.GetTime();
  TimePoint sweep_time_ = start_time_;
  absl::flat_hash_map<FileId, TimePoint> renewal_times_;
};

}  // namespace fairfs
