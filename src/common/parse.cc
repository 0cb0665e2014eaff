#include "common/parse.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <optional>

namespace fairfs {
namespace {

constexpr size_t kMaxDigitCount = 20;  // Keeps digits times unit within 128 bits.
constexpr size_t kMaxHostLength = 253;

std::string TrimAndLower(std::string_view text) {
  std::string result(text);
  absl::StripAsciiWhitespace(&result);
  absl::AsciiStrToLower(&result);
  return result;
}

std::optional<uint64_t> ParseUnit(const std::string& unit) {
  if (unit.empty() || unit == "b") return 1;
  const size_t index = std::string_view("kmgtp").find(unit[0]);
  const std::string suffix = unit.substr(1);
  if (index == std::string_view::npos || !(suffix.empty() || suffix == "ib" || suffix == "b")) return {};
  uint64_t multiplier = 1;
  for (size_t power = 0; power <= index; ++power) multiplier *= suffix == "b" ? 1000 : 1024;
  return multiplier;
}

bool IsIpv6Address(const std::string& host) {
  in6_addr address{};
  return inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

// Also accepts an IPv4 address.
bool IsHostName(const std::string& host) {
  return !host.empty() && host.size() <= kMaxHostLength && std::ranges::all_of(host, [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '-' || character == '_';
  });
}

}  // namespace

Result<uint64_t> ParseSize(std::string_view text) {
  const std::string trimmed = TrimAndLower(text);
  const size_t number_length = std::min(trimmed.find_first_not_of("0123456789."), trimmed.size());
  const std::string number = trimmed.substr(0, number_length);
  const std::optional<uint64_t> unit = ParseUnit(TrimAndLower(trimmed.substr(number_length)));
  const size_t point_count = std::ranges::count(number, '.');
  if (!unit || point_count > 1 || number.size() == point_count) {
    return MakeError(ErrorCode::kInvalidArgument, "'{}' is not a size such as 4096, 64KiB or 1.5GiB", text);
  }
  __uint128_t numerator = 0;
  __uint128_t denominator = 1;
  bool is_fraction = false;
  for (const char character : number.substr(0, kMaxDigitCount + 1)) {
    if (character == '.') {
      is_fraction = true;
      continue;
    }
    numerator = numerator * 10 + (character - '0');
    if (is_fraction) denominator *= 10;
  }
  numerator *= *unit;
  if (number.size() > kMaxDigitCount || numerator / denominator > UINT64_MAX) {
    return MakeError(ErrorCode::kInvalidArgument, "size '{}' does not fit in 64 bits", text);
  }
  if (numerator % denominator != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "size '{}' is not a whole number of bytes", text);
  }
  return static_cast<uint64_t>(numerator / denominator);
}

Result<uint64_t> ParseRate(std::string_view text) {
  std::string size = TrimAndLower(text);
  if (size.ends_with("/s")) size.resize(size.size() - 2);
  Result<uint64_t> rate = ParseSize(size);
  if (rate) return rate;
  return MakeError(ErrorCode::kInvalidArgument,
                   "'{}' is not a whole number of bytes per second, such as 500MiB/s or 2GB/s", text);
}

std::string FormatSize(uint64_t bytes) {
  constexpr std::array kUnits = {"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  if (bytes < 1024) return fmt::format("{} B", bytes);
  auto value = static_cast<double>(bytes);
  size_t index = 0;
  for (; value >= 1024; ++index) value /= 1024;
  return fmt::format("{:.1f} {}", value, kUnits.at(index));
}

Result<HostPort> ParseAddress(std::string_view text) {
  const size_t colon = text.rfind(':');
  std::string host(text.substr(0, colon));
  const bool is_bracketed = host.size() > 2 && host.front() == '[' && host.back() == ']';
  if (is_bracketed) host = host.substr(1, host.size() - 2);
  if (colon == std::string_view::npos || !(is_bracketed ? IsIpv6Address(host) : IsHostName(host))) {
    return MakeError(ErrorCode::kInvalidArgument, "'{}' is not an address of the form host:port", text);
  }
  uint32_t port = 0;
  if (!absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) || port == 0 || port > UINT16_MAX) {
    return MakeError(ErrorCode::kInvalidArgument, "the port of '{}' is not between 1 and 65535", text);
  }
  return HostPort{std::move(host), static_cast<uint16_t>(port)};
}

std::string FormatAddress(std::string_view host, uint16_t port) {
  if (host.find(':') != std::string_view::npos) return fmt::format("[{}]:{}", host, port);
  return fmt::format("{}:{}", host, port);
}

}  // namespace fairfs
