// The parameters of an erasure code.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace fairfs {

inline constexpr uint32_t kMaxDataCount = 24;
inline constexpr uint32_t kMaxParityCount = 4;
inline constexpr uint32_t kMaxCodeWidth = kMaxDataCount + kMaxParityCount;

// Any `data_count` of a stripe's cells restore the others. With one data cell, the parity cells are copies.
struct ErasureCode {
  uint8_t data_count = 1;
  uint8_t parity_count = 1;

  uint32_t GetWidth() const { return data_count + parity_count; }

  friend bool operator==(ErasureCode, ErasureCode) = default;
};

// Returns kInvalidArgument unless both counts are from 1 to their maximum.
Result<void> ValidateErasureCode(ErasureCode code);

// Parses text such as "8+2".
Result<ErasureCode> ParseErasureCode(std::string_view text);
std::string FormatErasureCode(ErasureCode code);

}  // namespace fairfs
