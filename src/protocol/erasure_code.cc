#include "protocol/erasure_code.h"

#include <absl/strings/numbers.h>

namespace fairfs {
namespace {

Result<void> ValidateCounts(uint32_t data_count, uint32_t parity_count) {
  if (data_count >= 1 && data_count <= kMaxDataCount && parity_count >= 1 && parity_count <= kMaxParityCount)
    return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "erasure code {}+{} must have 1 to {} data chunks and 1 to {} parity chunks", data_count,
                   parity_count, kMaxDataCount, kMaxParityCount);
}

}  // namespace

Result<void> ValidateErasureCode(ErasureCode code) {
  return ValidateCounts(code.data_count, code.parity_count);
}

Result<ErasureCode> ParseErasureCode(std::string_view text) {
  const size_t separator = text.find('+');
  uint32_t data_count = 0;
  uint32_t parity_count = 0;
  if (separator == text.npos || separator != text.rfind('+') ||
      !absl::SimpleAtoi({text.data(), separator}, &data_count) ||
      !absl::SimpleAtoi({text.data() + separator + 1, text.size() - separator - 1}, &parity_count)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "erasure code '{}' is not of the form DATA+PARITY, such as 8+2", text);
  }
  FAIRFS_RETURN_IF_ERROR(ValidateCounts(data_count, parity_count));
  return ErasureCode{static_cast<uint8_t>(data_count), static_cast<uint8_t>(parity_count)};
}

std::string FormatErasureCode(ErasureCode code) {
  return fmt::format("{}+{}", code.data_count, code.parity_count);
}

}  // namespace fairfs
