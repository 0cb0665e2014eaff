// CRC32C checksums.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace fairfs {

inline constexpr uint32_t kChecksumBlockSize = 4096;

// Returns the CRC32C of `bytes`, continuing from `previous`, the CRC32C of the bytes before them.
uint32_t ComputeChecksum(std::string_view bytes, uint32_t previous = 0);

// Returns one CRC32C for each kChecksumBlockSize bytes of `bytes`; the last block may be shorter.
std::vector<uint32_t> ComputeBlockChecksums(std::string_view bytes);

}  // namespace fairfs
