// The data that the benchmark writes: incompressible, and a function of where it belongs.
#pragma once

#include <cstdint>
#include <span>

namespace fairfs {

struct ContentsId {
  uint64_t inode = 0;
  uint32_t version = 0;  // 0 for a range's first write; each overwrite has its own.
};

// Each byte depends only on `id` and its file offset, so writers and readers may use any sizes.
void GenerateContents(ContentsId id, uint64_t offset, std::span<char> data);
bool MatchesContents(ContentsId id, uint64_t offset, std::span<const char> data);

}  // namespace fairfs
