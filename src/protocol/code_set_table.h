// The disks that hold the chunks of erasure-coded data. See journal/chunk-formats.md.
#pragma once

#include <optional>
#include <vector>

#include "common/ids.h"
#include "protocol/erasure_code.h"

namespace fairfs {

// Identifies a named set of disks. Pool 0 has every disk that was never assigned to another.
using PoolId = StrongId<struct PoolIdTag, uint16_t>;
// Identifies the table of one pool and one code. Never reused.
using CodeTableId = StrongId<struct CodeTableIdTag, uint8_t>;

inline constexpr uint32_t kMaxCodeSetCount = 1 << 23;  // In one table.

struct CodeSetId {
  CodeTableId table;
  uint32_t index = 0;  // In CodeSetTable::sets.

  friend auto operator<=>(const CodeSetId&, const CodeSetId&) = default;
};

struct CodeSetMember {
  DiskId disk;
  // Present until `disk` has every committed chunk of this member. New chunks go to `disk` at once, and a
  // reader of a chunk that `disk` lacks tries this one, if it is up, before it decodes.
  std::optional<DiskId> previous_disk;

  friend bool operator==(const CodeSetMember&, const CodeSetMember&) = default;
};

// Disks in different failure domains. Member i holds chunk i of each base that uses the set, so the first
// ErasureCode::data_count members hold data. Repair and rebalancing replace a member and change no base.
struct CodeSet {
  static constexpr size_t kRequiredFieldCount = 2;

  std::vector<CodeSetMember> members;
  uint64_t modified_version = 0;  // The table's version at the last change of `members`.

  friend bool operator==(const CodeSet&, const CodeSet&) = default;
};

// Sets are appended and never removed. They form a ring in which neighbours share as few disks as possible,
// so a base that takes consecutive sets loads their disks evenly.
struct CodeSetTable {
  static constexpr size_t kRequiredFieldCount = 5;

  CodeTableId id;
  PoolId pool;
  ErasureCode code;
  uint64_t version = 0;  // Increases with each change.
  std::vector<CodeSet> sets;

  friend bool operator==(const CodeSetTable&, const CodeSetTable&) = default;
};

// Checks the code, the counts and the versions, and that no set has a disk twice.
Result<void> ValidateCodeSetTable(const CodeSetTable& table);

}  // namespace fairfs
