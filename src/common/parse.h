// Sizes, rates, numbers and addresses as users type them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"

namespace fairfs {

// Accepts "47008", "47008B", "64k", "64 KiB" and "1.5GiB" in any letter case. K, M, G, T and P, alone or
// with "iB", are powers of 1024; with "B" they are powers of 1000. The result must be a whole byte count.
Result<uint64_t> ParseSize(std::string_view text);

// Accepts a size with an optional "/s" suffix, and returns bytes per second.
Result<uint64_t> ParseRate(std::string_view text);

// Returns `bytes` in the largest binary unit that fits, such as "512 B" or "1.5 GiB".
std::string FormatSize(uint64_t bytes);

struct HostPort {
  std::string host;  // Without the brackets of an IPv6 address.
  uint16_t port = 0;
};

// Accepts "host:port" and "[ipv6]:port" with a port in [1, 65535].
Result<HostPort> ParseAddress(std::string_view text);
std::string FormatAddress(std::string_view host, uint16_t port);

}  // namespace fairfs
