// The record of every application request, and its file trace.csv.
#pragma once

#include <string>
#include <vector>

#include "bench/workload.h"

namespace fairfs {

enum class TraceStatus : uint8_t { kOk, kRetryable, kError, kMismatch };

struct TraceRow {
  uint64_t offset = 0;
  int64_t start_us = 0;
  int64_t end_us = 0;
  uint32_t bytes = 0;
  uint32_t process = 0;
  uint16_t job = 0;  // The index in Workload::jobs.
  bool is_write = false;
  TraceStatus status = TraceStatus::kOk;
};

// Sorts `rows` by start time.
Result<void> WriteTrace(const std::string& path, const Workload& workload, std::vector<TraceRow>& rows);
// Appends the rows of a file that WriteTrace wrote for the same workload.
Result<void> ReadTrace(const std::string& path, const Workload& workload, std::vector<TraceRow>& rows);

}  // namespace fairfs
