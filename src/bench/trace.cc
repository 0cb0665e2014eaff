#include "bench/trace.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/compile.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <map>

namespace fairfs {
namespace {

constexpr std::string_view kHeader = "job,process,operation,offset,bytes,start_us,end_us,status";
constexpr size_t kFieldCountAfterJob = 7;
constexpr std::array<std::string_view, 4> kStatusNames = {"ok", "retryable", "error", "mismatch"};

std::string QuoteCsvField(const std::string& text) {
  if (text.find_first_of(",\"") == std::string::npos) return text;
  return '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}}) + '"';
}

std::optional<TraceRow> ParseRow(const std::string& line,
                                 const std::map<std::string, uint16_t>& job_indexes) {
  const std::vector<absl::string_view> parts = absl::StrSplit(line, ',');
  if (parts.size() <= kFieldCountAfterJob) return {};
  const auto fields = std::span(parts).last(kFieldCountAfterJob);  // Only the job's name can hold a comma.
  const auto job = job_indexes.find(line.substr(0, fields[0].data() - line.data() - 1));
  const auto* status = std::ranges::find(kStatusNames, std::string(fields[6]));
  TraceRow row{.is_write = fields[1] == "write"};
  if (job == job_indexes.end() || status == kStatusNames.end() || !(row.is_write || fields[1] == "read") ||
      !absl::SimpleAtoi(fields[0], &row.process) || !absl::SimpleAtoi(fields[2], &row.offset) ||
      !absl::SimpleAtoi(fields[3], &row.bytes) || !absl::SimpleAtoi(fields[4], &row.start_us) ||
      !absl::SimpleAtoi(fields[5], &row.end_us) || row.start_us < 0 || row.end_us < row.start_us) {
    return {};
  }
  row.job = job->second;
  row.status = static_cast<TraceStatus>(status - kStatusNames.begin());
  return row;
}

}  // namespace

Result<void> WriteTrace(const std::string& path, const Workload& workload, std::vector<TraceRow>& rows) {
  std::ranges::sort(rows, {}, &TraceRow::start_us);
  std::vector<std::string> names(workload.jobs.size());
  std::ranges::transform(workload.jobs, names.begin(), QuoteCsvField, &JobSpec::name);
  std::ofstream file(path);
  file << kHeader << '\n';
  fmt::memory_buffer line;
  for (const TraceRow& row : rows) {
    line.clear();
    fmt::format_to(fmt::appender(line), FMT_COMPILE("{},{},{},{},{},{},{},{}\n"), names[row.job], row.process,
                   row.is_write ? "write" : "read", row.offset, row.bytes, row.start_us, row.end_us,
                   kStatusNames.at(static_cast<size_t>(row.status)));
    file.write(line.data(), static_cast<std::streamsize>(line.size()));
  }
  if (!file.flush()) return MakeSystemError(errno, "cannot write " + path);
  return {};
}

Result<void> ReadTrace(const std::string& path, const Workload& workload, std::vector<TraceRow>& rows) {
  std::map<std::string, uint16_t> job_indexes;
  for (const JobSpec& job : workload.jobs) job_indexes.emplace(QuoteCsvField(job.name), job_indexes.size());
  std::ifstream file(path);
  if (!file) return MakeSystemError(errno, "cannot open " + path);
  std::string line;
  if (!std::getline(file, line) || line != kHeader) {
    return MakeError(ErrorCode::kInvalidArgument, "{}:1: expected the header {}", path, kHeader);
  }
  for (size_t line_number = 2; std::getline(file, line); ++line_number) {
    const std::optional<TraceRow> row = ParseRow(line, job_indexes);
    if (!row) {
      return MakeError(ErrorCode::kInvalidArgument, "{}:{}: '{:.100}' is not a request of workload {}", path,
                       line_number, line, workload.name);
    }
    rows.push_back(*row);
  }
  return {};
}

}  // namespace fairfs
