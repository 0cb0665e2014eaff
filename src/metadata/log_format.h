// The stored metadata keys and structures outside the key-value store. See also LogHead and LogEntryKind.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "metadata/consensus_log.h"
#include "protocol/consensus_messages.h"

namespace fairfs {

class EtcdKeys {
 public:
  explicit EtcdKeys(std::string_view cluster_name) : prefix_(fmt::format("/fairfs/{}/", cluster_name)) {}

  std::string GetHeadKey() const { return prefix_ + "head"; }
  std::string GetEntryKey(uint64_t index) const { return fmt::format("{}log/{:020}", prefix_, index); }

 private:
  std::string prefix_;
};

// The value of a log entry's key in etcd.
struct StoredEntry {
  static constexpr size_t kRequiredFieldCount = 3;

  uint32_t size = 0;
  uint32_t checksum = 0;  // Of the uncompressed entry.
  std::string compressed;
  uint64_t term = 0;
  uint64_t previous_term = 0;
};

// Returns an encoded StoredEntry.
std::string CompressEntry(std::string_view entry, uint64_t term, uint64_t previous_term);
// The inverse of CompressEntry. Fails with kCorrupt, and names `key`, if `value` is damaged.
Result<LogEntry> DecompressEntry(std::string_view key, std::string_view value);

// The contents of the file `witness`.
struct WitnessRecord {
  static constexpr size_t kRequiredFieldCount = 2;

  LogMark mark;
  uint32_t checksum = 0;  // Of the encoded mark.
};

// Precedes each change set in a backup.
struct BackupFrameHeader {
  uint32_t size = 0;
  uint32_t checksum = 0;
};

}  // namespace fairfs
