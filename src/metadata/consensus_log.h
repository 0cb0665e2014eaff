// The replicated log that orders all metadata changes.
#pragma once

#include <string>
#include <vector>

#include "common/result.h"
#include "common/units.h"
#include "rpc/transport.h"

namespace fairfs {

inline constexpr size_t kMaxLogEntrySize = kMiB + 64;  // etcd refuses requests above 1.5 MiB.

// Describes the last entry. The default value describes an empty log.
struct LogHead {
  uint64_t log_id = 0;  // Random; identifies the file system.
  uint64_t index = 0;   // The first entry has index 1.
  uint64_t term = 0;    // Random for each attempt to become leader.
  Address leader;

  friend bool operator==(const LogHead&, const LogHead&) = default;
};

struct LogPage {
  LogHead head;
  uint64_t trimmed_index = 0;        // Entries up to this index have been removed.
  std::vector<std::string> entries;  // Consecutive, from the requested index; empty if that one is trimmed.
};

// Linearizable. Callbacks run on the caller's executor, never before the call returns, and within a bounded
// time. After an error the call may still take effect.
class ConsensusLog {
 public:
  virtual ~ConsensusLog() = default;

  // If the head is `expected`, appends `entry` and sets the head to `next`, whose index is one higher.
  // Returns whether the head is `next` afterwards, so a call can be repeated.
  virtual void Append(const LogHead& expected, const LogHead& next, std::string entry,
                      Callback<bool> done) = 0;
  // Returns a bounded number of entries from `first_index` on.
  virtual void Read(uint64_t first_index, Callback<LogPage> done) = 0;
  // Removes the entries up to `index`, which must not exceed the head's.
  virtual void Trim(uint64_t index, Callback<void> done) = 0;
};

}  // namespace fairfs
