// A record of what clients asked of files and what they got back.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/units.h"

namespace fairfs {

// The index of an operation in its history, plus one. The data of a write encodes its id.
using OperationId = uint64_t;
inline constexpr OperationId kNoWrite = 0;  // The source of zeros.

// Offsets, lengths and sizes in a history are multiples of this.
inline constexpr uint64_t kWordSize = 8;

enum class OperationKind : uint8_t { kOpen, kWrite, kRead, kGetSize, kTruncate, kUnlink };

// The bytes [begin, end) of a file hold the data of the write `source`.
struct DataRun {
  uint64_t begin = 0;
  uint64_t end = 0;
  OperationId source = kNoWrite;

  friend bool operator==(const DataRun&, const DataRun&) = default;
};

struct Operation {
  OperationKind kind = OperationKind::kRead;
  uint32_t client = 0;
  uint32_t file = 0;    // Every file exists and is empty when the history begins.
  uint64_t offset = 0;  // For kTruncate, the new size.
  uint64_t length = 0;
  bool is_timeout_long = false;  // The timeout outlasts every fault, so the client must see only a delay.

  OperationId id = 0;
  TimePoint start_time;
  TimePoint end_time = TimePoint::max();
  std::optional<Error> error = Error{ErrorCode::kOutcomeUnknown, "no reply"};
  uint64_t result_size = 0;   // The length that kRead returned, or the size that kGetSize returned.
  std::vector<DataRun> runs;  // The data that kRead returned.

  Duration GetLatency() const { return end_time - start_time; }
  bool IsSuccessful() const { return !error; }
  // A retryable error promises that the operation had no effect; no other error does.
  bool MayHaveEffect() const { return !error || ClassifyError(error->code) != ErrorClass::kRetryable; }
  // The latest time at which the operation can take effect.
  TimePoint GetEffectDeadline() const { return error ? TimePoint::max() : end_time; }
};

// Fills `data` with the bytes that the write `id` stores at `offset`. Each word depends on both values.
void FillWriteData(OperationId id, uint64_t offset, std::span<char> data);

// Inverts FillWriteData. Damaged or misplaced words decode to ids that no operation has.
std::vector<DataRun> DecodeData(uint64_t offset, std::string_view data);

std::string DescribeOperation(const Operation& operation);

// Not thread-safe. Events get strictly increasing times, so those with equal `now` keep their order.
class History {
 public:
  // Uses the fields of `request` before `id`. An operation that never ends has an unknown outcome.
  OperationId Begin(Operation request, TimePoint now);
  // `result_size` is the result of kGetSize.
  void Complete(OperationId id, TimePoint now, uint64_t result_size = 0);
  void CompleteRead(OperationId id, TimePoint now, std::string_view data);
  void Fail(OperationId id, TimePoint now, Error error);

  const Operation& GetOperation(OperationId id) const { return operations_.at(id - 1); }
  const std::vector<Operation>& operations() const { return operations_; }

 private:
  TimePoint AdvanceTime(TimePoint now);

  std::vector<Operation> operations_;
  TimePoint last_time_;
};

}  // namespace fairfs
