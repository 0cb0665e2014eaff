// The names of pools of disks. See docs/pools.md.
#pragma once

#include <algorithm>
#include <string_view>

namespace fairfs {

inline constexpr std::string_view kFlashPoolName = "flash";
inline constexpr std::string_view kCapacityPoolName = "capacity";
inline constexpr std::string_view kHardDiskPoolName = "hard-disks";  // If "capacity" consists of flash.
inline constexpr std::string_view kDefaultPoolKeyword = "auto";      // In a layout policy; no pool has it.
inline constexpr size_t kMaxPoolNameLength = 32;
inline constexpr size_t kMaxPoolCount = 64;  // Of the names in a cluster file.

constexpr bool IsValidPoolName(std::string_view name) {
  const auto is_allowed = [](char character) {
    return (character >= 'a' && character <= 'z') || (character >= '0' && character <= '9') ||
           character == '-' || character == '_';
  };
  return !name.empty() && name.size() <= kMaxPoolNameLength && name != kDefaultPoolKeyword &&
         std::ranges::all_of(name, is_allowed);
}

}  // namespace fairfs
