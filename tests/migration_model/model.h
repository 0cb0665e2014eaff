// An executable specification of the migration from replica groups to bases; see
// journal/migration-protocol.md.
//
// It models one segment of a few cells, and uses the production records and their transitions. Every message
// can be delayed for long, and those that change a group can be repeated.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>

#include "protocol/migration.h"

namespace fairfs::migration_model {

// A run can omit one of these, to show that the protocol needs it and that the checks detect its absence.
enum class Rule : uint8_t {
  kNone,
  // Attempts.
  kSnapshotExcludesPendingWrites,
  kAttemptNamesListedBases,
  kAttemptAbortsOverlappingOnes,
  kCommitChecksIncarnations,
  kCollectionNeedsLoggedDecision,
  // Requests.
  kReadNamesBase,
  kMissingChunkIsNoHole,
  kConditionalWriteNamesBase,
  kVersionLimitSeesEvictions,
  kRequestTablePrecedesRefusals,
  kRetryIsNotStoredAgain,
  // Eviction records.
  kEvictionKeepsDataEnd,
  kMergeAppliesEvictions,
  kExpiryRaisesFloor,
  kNewObjectInheritsFloor,
  kFloorFencesLeaderRequests,
  kExpiryNeedsExactSize,
  kExpiryAwaitsPastMembers,
  kExpiryKeepsHoles,
  // Restores.
  kRestoreAdoptsBases,
  kAdoptionPrefersNewestBase,
  kAdoptionRespectsEvictions,
  kEnd,
};

inline constexpr uint32_t kGroupCount = 2;
inline constexpr uint32_t kUnitCount = 4;
inline constexpr uint32_t kCellsPerUnit = 2;
inline constexpr uint32_t kCellCount = kUnitCount * kCellsPerUnit;
inline constexpr uint64_t kCellSize = kMaxStripeUnit / kCellsPerUnit;
inline constexpr ErasureCode kCode{2, 1};

using WriteId = uint64_t;  // Also the value that the write stores.
inline constexpr WriteId kHole = 0;
using Contents = std::array<WriteId, kCellCount>;
using LogPosition = uint64_t;

constexpr uint32_t GetGroupIndex(uint32_t cell) { return cell / kCellsPerUnit % kGroupCount; }

constexpr bool ContainsCell(ByteRange range, uint32_t cell) {
  return range.begin <= cell * kCellSize && cell * kCellSize < range.end;
}

// What a client or a worker has cached of the segment.
struct Layout {
  LogPosition position = 0;
  uint64_t generation = 0;
  SegmentBases segment;
};

// The file as it would be without migration. Groups update it at the instant at which a change takes effect.
struct ReferenceFile {
  Contents contents{};
  std::array<uint64_t, kCellCount> sequences{};  // Of the last change of each cell.
  uint64_t truncated_size = 0;
  std::optional<std::string> violation;

  void RecordViolation(std::string description) {
    if (!violation) violation = std::move(description);
  }
};

struct RunResult {
  std::optional<std::string> violation;
  uint64_t read_count = 0;
  uint64_t commit_count = 0;
  uint64_t expiry_count = 0;
  uint64_t adoption_count = 0;
};

RunResult RunModel(uint64_t seed, Rule omitted_rule = Rule::kNone);

}  // namespace fairfs::migration_model
