#include "history/history.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace fairfs {
namespace {

// A word is id * kIdFactor + offset * kOffsetFactor, modulo 2^64.
constexpr uint64_t kIdFactor = 0xbf58476d1ce4e5b9;
constexpr uint64_t kIdFactorInverse = 0x96de1b173f119089;
constexpr uint64_t kOffsetFactor = 0x9e3779b97f4a7c15;
static_assert(kIdFactor * kIdFactorInverse == 1);

constexpr size_t kMaxDescribedRuns = 12;

std::string DescribeTime(TimePoint time) {
  if (time == TimePoint::max()) return "never";
  return fmt::format("{:.6f}", ConvertToSeconds(time.time_since_epoch()));
}

}  // namespace

void FillWriteData(OperationId id, uint64_t offset, std::span<char> data) {
  FAIRFS_CHECK(offset % kWordSize == 0 && data.size() % kWordSize == 0);
  for (size_t index = 0; index < data.size(); index += kWordSize) {
    const uint64_t word = id * kIdFactor + (offset + index) * kOffsetFactor;
    std::memcpy(&data[index], &word, kWordSize);
  }
}

std::vector<DataRun> DecodeData(uint64_t offset, std::string_view data) {
  std::vector<DataRun> runs;
  for (size_t index = 0; index + kWordSize <= data.size(); index += kWordSize) {
    uint64_t word = 0;
    std::memcpy(&word, &data[index], kWordSize);
    const uint64_t position = offset + index;
    const OperationId source = word == 0 ? kNoWrite : (word - position * kOffsetFactor) * kIdFactorInverse;
    if (runs.empty() || runs.back().source != source) runs.push_back({position, position, source});
    runs.back().end += kWordSize;
  }
  return runs;
}

std::string DescribeOperation(const Operation& operation) {
  static constexpr std::array kNames = {"open", "write", "read", "get_size", "truncate", "unlink"};
  std::string text =
      fmt::format("#{} time {}..{} client {} file {} {}", operation.id, DescribeTime(operation.start_time),
                  DescribeTime(operation.end_time), operation.client, operation.file,
                  kNames.at(static_cast<size_t>(operation.kind)));
  if (operation.kind == OperationKind::kTruncate) text += fmt::format(" {}", operation.offset);
  if (operation.length != 0) {
    text += fmt::format(" [{}, {})", operation.offset, operation.offset + operation.length);
  }
  if (operation.error) {
    return text +
           fmt::format(" -> error {}: {}", static_cast<int>(operation.error->code), operation.error->message);
  }
  if (operation.kind == OperationKind::kRead || operation.kind == OperationKind::kGetSize) {
    text += fmt::format(" -> {}", operation.result_size);
  }
  for (size_t index = 0; index < operation.runs.size(); ++index) {
    if (index == kMaxDescribedRuns) return text + " ...";
    text += fmt::format(" {}:#{}", operation.runs[index].begin, operation.runs[index].source);
  }
  return text;
}

OperationId History::Begin(Operation request, TimePoint now) {
  FAIRFS_CHECK(request.offset % kWordSize == 0 && request.length % kWordSize == 0);
  request.id = operations_.size() + 1;
  request.start_time = AdvanceTime(now);
  operations_.push_back(std::move(request));
  return operations_.size();
}

void History::Complete(OperationId id, TimePoint now, uint64_t result_size) {
  Operation& operation = operations_.at(id - 1);
  FAIRFS_CHECK(operation.end_time == TimePoint::max());
  operation.end_time = AdvanceTime(now);
  operation.error.reset();
  operation.result_size = result_size;
}

void History::CompleteRead(OperationId id, TimePoint now, std::string_view data) {
  Complete(id, now, data.size());
  Operation& operation = operations_.at(id - 1);
  operation.runs = DecodeData(operation.offset, data);
}

void History::Fail(OperationId id, TimePoint now, Error error) {
  Complete(id, now);
  operations_.at(id - 1).error = std::move(error);
}

TimePoint History::AdvanceTime(TimePoint now) {
  last_time_ = std::max(now, last_time_ + 1ns);
  return last_time_;
}

}  // namespace fairfs
