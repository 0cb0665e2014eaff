// The disks that hold the chunks of erasure-coded data. See journal/chunk-formats.md.
#pragma once

#include <algorithm>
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
  DiskId disk;  // Gets the new chunks.
  // Earlier disks that may have chunks that `disk` lacks, the latest first. A reader tries those that are up
  // before it decodes. Empty unless `is_incomplete`.
  std::vector<DiskId> previous_disks;
  bool is_incomplete = false;    // `disk` may lack committed chunks, and fetches them.
  bool has_lost_chunks = false;  // Even `previous_disks` may lack them.

  // The previous disks come first, because a listing in this order misses no chunk that is being moved.
  std::vector<DiskId> ListHolders() const;
  bool IsHeldBy(DiskId id) const { return disk == id || std::ranges::count(previous_disks, id) != 0; }

  friend bool operator==(const CodeSetMember&, const CodeSetMember&) = default;
};

// Disks in different failure domains. Member i holds chunk i of each base that uses the set, so the first
// ErasureCode::data_count members hold data. Repair and rebalancing replace a member and change no base.
struct CodeSet {
  static constexpr size_t kRequiredFieldCount = 2;

  std::vector<CodeSetMember> members;
  uint64_t modified_version = 0;  // The table's version at the last change of `members`.
  // The same for the last change after which a member may lack chunks. A base commits only if it was planned
  // with this version or a later one, so it has all its chunks however far a repair has come.
  uint64_t membership_version = 0;

  friend bool operator==(const CodeSet&, const CodeSet&) = default;
};

// Sets are appended and never removed. They form a ring in which neighbours share as few disks as possible,
// so a base that takes consecutive sets loads their disks evenly.
struct CodeSetTable {
  static constexpr size_t kRequiredFieldCount = 5;

  CodeTableId id;
  PoolId pool;
  ErasureCode code;
  uint64_t version = 0;  // Of the cluster map, at the last change.
  std::vector<CodeSet> sets;
  // It may have chunks. Otherwise it holds no disk in use, and is built again when the disks change.
  bool is_used = false;
  bool is_default = false;   // No administrator has chosen it, so its pool may get a wider code as it grows.
  uint64_t disk_digest = 0;  // Of the disks for which it was last balanced.

  friend bool operator==(const CodeSetTable&, const CodeSetTable&) = default;
};

// A table with only some of its sets.
struct CodeTableUpdate {
  CodeSetTable table;
  std::vector<uint32_t> set_indexes;  // Parallel to `table.sets`, and increasing.

  // Returns an update of `table` without sets.
  static CodeTableUpdate CopyHeader(const CodeSetTable& table);
  void AddSet(uint32_t index, CodeSet set);
  // Appended sets must leave no gap.
  void ApplyTo(CodeSetTable& target) const;
};

// Checks the code, the counts and the versions, and that no set has a disk twice.
Result<void> ValidateCodeSetTable(const CodeSetTable& table);

}  // namespace fairfs
