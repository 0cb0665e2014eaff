#include "cli/option_values.h"

#include <absl/strings/ascii.h>
#include <grp.h>
#include <pwd.h>

#include <array>

namespace fairfs {

Result<uint32_t> ParseUser(const std::string& text) {
  if (Result<uint32_t> uid = ParseInteger<uint32_t>(text)) return uid;
  if (const passwd* user = getpwnam(text.c_str())) return user->pw_uid;
  return MakeError(ErrorCode::kNotFound, "\"{}\" is neither a user name nor a uid", text);
}

Result<uint32_t> ParseGroup(const std::string& text) {
  if (Result<uint32_t> gid = ParseInteger<uint32_t>(text)) return gid;
  if (const group* entry = getgrnam(text.c_str())) return entry->gr_gid;
  return MakeError(ErrorCode::kNotFound, "\"{}\" is neither a group name nor a gid", text);
}

Result<Duration> ParseAge(const std::string& text) {
  struct Unit {
    std::string symbol;
    std::string name;
    Duration length;
  };
  // "m" is left out: read as minutes where months were meant, it would purge recent files.
  const std::array<Unit, 5> units{{{"s", "second", 1s},
                                   {"min", "minute", 1min},
                                   {"h", "hour", 1h},
                                   {"d", "day", 24h},
                                   {"w", "week", 7 * 24h}}};
  constexpr Duration kMaxAge = 100 * 365 * 24h;
  const std::string age = absl::AsciiStrToLower(absl::StripAsciiWhitespace(text));
  const size_t digit_count = std::min(age.find_first_not_of("0123456789"), age.size());
  const Result<uint32_t> count = ParseInteger<uint32_t>(age.substr(0, digit_count));
  const std::string suffix(absl::StripAsciiWhitespace(age.substr(digit_count)));
  for (const Unit& unit : units) {
    if (count && *count <= kMaxAge / unit.length &&
        (suffix == unit.symbol || suffix == unit.name || suffix == unit.name + 's')) {
      return *count * unit.length;
    }
  }
  return MakeError(
      ErrorCode::kInvalidArgument,
      "\"{}\" is not an age of at most 100 years: a whole number with the unit s, min, h, d or w", text);
}

}  // namespace fairfs
