#include "history/checker.h"

#include <algorithm>
#include <map>

#include "history/size_checker.h"
#include "history/unit_checker.h"

namespace fairfs {
namespace {

using FileOperations = std::vector<const Operation*>;

Violation BuildViolation(ViolationKind kind, std::string_view reason, const Operation& operation) {
  return {kind, fmt::format("{}\n  {}", reason, DescribeOperation(operation))};
}

std::optional<Violation> CheckDataSources(const History& history, const Operation& read) {
  if (read.result_size > read.length || read.result_size % kWordSize != 0) {
    return BuildViolation(ViolationKind::kWrongSize, "the read returned an impossible length", read);
  }
  for (const DataRun& run : read.runs) {
    if (run.source == kNoWrite) continue;
    const Operation* write =
        run.source <= history.operations().size() ? &history.GetOperation(run.source) : nullptr;
    if (write == nullptr || write->kind != OperationKind::kWrite || write->file != read.file ||
        write->start_time > read.end_time || run.begin < write->offset ||
        run.end > write->offset + write->length) {
      return BuildViolation(ViolationKind::kInvalidData,
                            fmt::format("no write stored the bytes at offset {}", run.begin), read);
    }
    if (!write->MayHaveEffect()) {
      return BuildViolation(ViolationKind::kFailedWriteVisible,
                            fmt::format("a read shows a refused write\n  {}", DescribeOperation(*write)),
                            read);
    }
  }
  return std::nullopt;
}

// After a merge, the outcome of a write is unknown if its segment was both moved and truncated during its
// retry (docs/architecture.md). The client says so, and the history must have such a truncation.
bool IsRetryAcrossTruncation(const Operation& write, const FileOperations& operations) {
  return write.kind == OperationKind::kWrite && write.error->code == ErrorCode::kOutcomeUnknown &&
         write.error->message.ends_with("truncated while a write was being retried") &&
         std::ranges::any_of(operations, [&](const Operation* other) {
           return other->kind == OperationKind::kTruncate && other->MayHaveEffect() &&
                  other->start_time < write.end_time && other->GetEffectDeadline() > write.start_time;
         });
}

std::optional<Violation> CheckErrors(const FileOperations& operations, const ErrorFilter& is_expected) {
  TimePoint earliest_unlink = TimePoint::max();
  TimePoint unlink_deadline = TimePoint::max();
  for (const Operation* operation : operations) {
    if (operation->kind != OperationKind::kUnlink || !operation->MayHaveEffect()) continue;
    // An unlink that found no file cannot explain why the file is missing.
    if (operation->error && operation->error->code == ErrorCode::kNotFound) continue;
    earliest_unlink = std::min(earliest_unlink, operation->start_time);
    unlink_deadline = std::min(unlink_deadline, operation->GetEffectDeadline());
  }
  for (const Operation* operation : operations) {
    if (operation->IsSuccessful()) {
      const bool uses_name =
          operation->kind == OperationKind::kOpen || operation->kind == OperationKind::kUnlink;
      if (uses_name && operation->start_time > unlink_deadline) {
        return BuildViolation(ViolationKind::kWrongExistence, "the name outlived its unlink", *operation);
      }
      continue;
    }
    const ErrorCode code = operation->error->code;
    if (code == ErrorCode::kNotFound || code == ErrorCode::kStaleHandle) {
      if (operation->end_time > earliest_unlink) continue;
      return BuildViolation(ViolationKind::kWrongExistence, "the file was missing before any unlink",
                            *operation);
    }
    const bool is_permanent = ClassifyError(code) == ErrorClass::kPermanent;
    if ((is_permanent || IsRetryAcrossTruncation(*operation, operations)) && is_expected &&
        is_expected(*operation->error))
      continue;
    if (is_permanent) {
      return BuildViolation(ViolationKind::kUnexpectedError, "the error is not retryable", *operation);
    }
    if (operation->is_timeout_long && operation->end_time != TimePoint::max()) {
      return BuildViolation(ViolationKind::kUnexpectedError, "the operation was not retried", *operation);
    }
  }
  return std::nullopt;
}

// Returns the reads and writes of each unit, by its offset, with the truncations that reach the unit.
std::map<uint64_t, FileOperations> SplitByUnit(const FileOperations& operations) {
  std::map<uint64_t, FileOperations> units;
  for (const Operation* operation : operations) {
    const bool is_relevant = (operation->kind == OperationKind::kRead && operation->IsSuccessful()) ||
                             (operation->kind == OperationKind::kWrite && operation->MayHaveEffect());
    if (!is_relevant || operation->length == 0) continue;
    for (uint64_t offset = AlignDown(operation->offset, kAtomicUnitSize);
         offset < operation->offset + operation->length; offset += kAtomicUnitSize) {
      units[offset].push_back(operation);
    }
  }
  for (const Operation* operation : operations) {
    if (operation->kind != OperationKind::kTruncate || !operation->MayHaveEffect()) continue;
    for (auto unit = units.lower_bound(AlignDown(operation->offset, kAtomicUnitSize)); unit != units.end();
         ++unit) {
      unit->second.push_back(operation);
    }
  }
  return units;
}

void CheckFile(const History& history, const FileOperations& operations, const ErrorFilter& is_expected,
               std::vector<Violation>& violations) {
  const auto report = [&](std::optional<Violation> violation) {
    if (violation) violations.push_back(std::move(*violation));
    return violation.has_value();
  };
  report(CheckErrors(operations, is_expected));
  for (const Operation* operation : operations) {
    // The later checks assume that all data comes from a known write.
    if (operation->kind == OperationKind::kRead && report(CheckDataSources(history, *operation))) return;
  }
  for (const auto& [offset, unit_operations] : SplitByUnit(operations)) {
    report(CheckUnit(offset, unit_operations));
  }
  report(CheckSizes(operations));
}

}  // namespace

std::vector<Violation> CheckHistory(const History& history, const ErrorFilter& is_expected) {
  std::map<uint32_t, FileOperations> files;
  for (const Operation& operation : history.operations()) files[operation.file].push_back(&operation);
  std::vector<Violation> violations;
  for (const auto& [file, operations] : files) CheckFile(history, operations, is_expected, violations);
  return violations;
}

}  // namespace fairfs
