// Recognizes a drive on which another program has written its header.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace fairfs {

// Returns a description of the header in `block`, which has the drive's 4 KiB at `block_offset`. Such headers
// can leave one copy of a label or superblock, and only their signatures distinguish them from damage.
std::optional<std::string_view> FindForeignSignature(std::string_view block, uint64_t block_offset);

}  // namespace fairfs
