// The parity that restores an index page after a damaged disk block. See docs/disk-format.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace fairfs::store {

inline constexpr uint64_t kParitySegmentSize = 512;

uint64_t GetParitySize(uint64_t page_size);

// Adds `length` bytes of `page`, from `offset` on, to `parity`, which starts as GetParitySize zeros. `offset`
// and `length` are multiples of kParitySegmentSize, except at the end of the page.
void AddToParity(std::string_view page, uint64_t offset, uint64_t length, std::string& parity);

// Recomputes each segment of `page` whose checksum differs from that in `parity`. The caller must verify the
// result, which is wrong if the damage is too long or if `parity` is damaged too.
void RestoreFromParity(std::string_view parity, std::string& page);

}  // namespace fairfs::store
