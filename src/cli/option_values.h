// Parsers for the values of options that several commands share.
#pragma once

#include <absl/strings/numbers.h>

#include <limits>
#include <optional>
#include <string>

#include "common/result.h"
#include "common/units.h"

namespace fairfs {

using OptionalText = std::optional<std::string>;

// Stores the value of the option `name` in `value`, if the option was given.
template <typename T, typename Parse>
Result<void> ParseOption(std::string_view name, const OptionalText& text, Parse parse, T& value) {
  if (!text) return {};
  auto parsed = parse(*text);
  if (!parsed) return MakeError(parsed.error().code, "{}: {}", name, parsed.error().message);
  value = std::move(*parsed);
  return {};
}

template <typename Integer>
Result<Integer> ParseInteger(std::string_view text) {
  Integer value = 0;
  if (absl::SimpleAtoi(std::string(text), &value)) return value;
  return MakeError(ErrorCode::kInvalidArgument, "\"{}\" is not an integer in [0, {}]", text,
                   std::numeric_limits<Integer>::max());
}

// Each accepts a name or a number.
Result<uint32_t> ParseUser(const std::string& text);
Result<uint32_t> ParseGroup(const std::string& text);

// Accepts a whole number with the unit s, min, h, d or w, such as "30d" or "2 weeks", of at most 100 years.
Result<Duration> ParseAge(const std::string& text);

}  // namespace fairfs
