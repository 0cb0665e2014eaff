// Verifies a history against the promises in docs/guarantees.md.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "history/history.h"

namespace fairfs {

// Aligned ranges of this size are linearizable. Every stripe unit is a multiple of it.
inline constexpr uint64_t kAtomicUnitSize = 64 * kKiB;

enum class ViolationKind : uint8_t {
  kInvalidData,         // A read returned bytes that no earlier write stored at that offset.
  kFailedWriteVisible,  // A read returned the data of a write that failed with a retryable error.
  kNotLinearizable,     // No order of the operations on one unit explains its reads.
  kWrongSize,           // A file size or the length of a read is too small or too large.
  kWrongExistence,      // A file was opened after its unlink, or was reported missing before it.
  kUnexpectedError,     // An operation failed with a permanent error, or before its long timeout.
};

struct Violation {
  ViolationKind kind = ViolationKind::kInvalidData;
  std::string description;
};

// Returns true for an error that the test's faults explain. It can excuse only a permanent error, or the
// unknown outcome of a write that was retried across a truncation.
using ErrorFilter = std::function<bool(const Error&)>;

// Returns the violations in `history`: at most one for each unit, and a few for each file.
std::vector<Violation> CheckHistory(const History& history, const ErrorFilter& is_expected = {});

}  // namespace fairfs
