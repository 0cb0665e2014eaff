// The replicated log that orders all metadata changes.
#pragma once

#include <string>
#include <vector>

#include "common/result.h"
#include "common/units.h"
#include "protocol/consensus_messages.h"

namespace fairfs {

inline constexpr size_t kMaxLogEntrySize = kMiB + 64;  // etcd refuses requests above 1.5 MiB.

// Describes the last entry. The default value describes an empty log.
// Not extensible: an append compares the stored head with this encoding.
struct LogHead {
  uint64_t log_id = 0;  // Random; identifies the file system.
  uint64_t index = 0;   // The first entry has index 1.
  uint64_t term = 0;    // Random for each attempt to become leader.
  Address leader;

  LogMark GetMark() const { return {log_id, index}; }
  friend bool operator==(const LogHead&, const LogHead&) = default;
};

// One server appends all entries of a term, so an index and a term identify a whole prefix of the log.
struct LogEntry {
  std::string bytes;
  uint64_t term = 0;           // Zero in metadata format 2.
  uint64_t previous_term = 0;  // That of the preceding entry.
};

struct LogPage {
  LogHead head;
  uint64_t trimmed_index = 0;     // If the requested entry has been removed, the last removed one; else zero.
  std::vector<LogEntry> entries;  // Consecutive, from the requested index; empty if that one is trimmed.
};

struct LogHealth {
  std::vector<std::string> member_failures;  // As in ConsensusStatus.
  double used_fraction = 0;                  // Of the space that the log may occupy.
  bool is_out_of_space = false;              // Appends fail until ReclaimSpace succeeds.
  uint32_t member_count = 0;                 // Zero if unknown.
};

// Linearizable. Callbacks run on the caller's executor, never before the call returns, and within a bounded
// time. After an error the call may still take effect. Only Append needs free space.
class ConsensusLog {
 public:
  virtual ~ConsensusLog() = default;

  // If the head is `expected`, appends `entry` and sets the head to `next`. If that raises the index by more
  // than one, it removes all entries instead of appending. Returns whether the head is `next` afterwards, so
  // a call can be repeated.
  virtual void Append(const LogHead& expected, const LogHead& next, std::string entry,
                      Callback<bool> done) = 0;
  // Returns a bounded number of entries from `first_index` on.
  virtual void Read(uint64_t first_index, Callback<LogPage> done) = 0;
  // Removes the entries up to `index`, which must not exceed the head's.
  virtual void Trim(uint64_t index, Callback<void> done) = 0;
  // The result is no older than the call.
  virtual void Inspect(Callback<LogHealth> done) = 0;
  // Makes the space of removed entries usable after the log has run out of it.
  virtual void ReclaimSpace(Callback<void> done) = 0;
  // Returns the latest head that this server has seen, also before it restarted.
  virtual LogMark GetWitnessedMark() const = 0;
  // Durably records a head of the same log that another server has seen.
  virtual void StoreWitnessedMark(LogMark mark, Callback<void> done) = 0;
};

}  // namespace fairfs
