#include "store/page_parity.h"

#include <algorithm>
#include <cstring>

#include "common/checksum.h"
#include "store/format.h"

namespace fairfs::store {
namespace {

// Pages are not aligned, so one disk block overlaps this much of whole segments.
constexpr uint64_t kMinRowSize = kBlockSize + kParitySegmentSize;
constexpr uint64_t kMaxRowCount = 16;

// The parity is the XOR of the page's rows, followed by the checksum of each segment.
uint64_t GetRowSize(uint64_t page_size) {
  return std::min(page_size, std::max(kMinRowSize, AlignUp(page_size / kMaxRowCount, kParitySegmentSize)));
}

uint64_t GetChecksumOffset(uint64_t page_size, uint64_t segment_offset) {
  return GetRowSize(page_size) + DivideRoundingUp(segment_offset, kParitySegmentSize) * sizeof(uint32_t);
}

void XorBytes(std::string_view source, char* destination) {
  size_t offset = 0;
  for (uint64_t left = 0, right = 0; offset + sizeof(left) <= source.size(); offset += sizeof(left)) {
    std::memcpy(&left, destination + offset, sizeof(left));
    std::memcpy(&right, source.data() + offset, sizeof(right));
    left ^= right;
    std::memcpy(destination + offset, &left, sizeof(left));
  }
  for (; offset < source.size(); ++offset) destination[offset] ^= source[offset];
}

}  // namespace

uint64_t GetParitySize(uint64_t page_size) { return GetChecksumOffset(page_size, page_size); }

void AddToParity(std::string_view page, uint64_t offset, uint64_t length, std::string& parity) {
  const uint64_t row_size = GetRowSize(page.size());
  for (const uint64_t end = offset + length; offset < end; offset += kParitySegmentSize) {
    const std::string_view segment = page.substr(offset, kParitySegmentSize);
    XorBytes(segment, &parity[offset % row_size]);
    const uint32_t checksum = ComputeChecksum(segment);
    std::memcpy(&parity[GetChecksumOffset(page.size(), offset)], &checksum, sizeof(checksum));
  }
}

void RestoreFromParity(std::string_view parity, std::string& page) {
  if (parity.size() != GetParitySize(page.size())) return;
  // After the XOR with the damaged page, the row is the difference from the original.
  std::string difference(parity);
  AddToParity(page, 0, page.size(), difference);
  const uint64_t row_size = GetRowSize(page.size());
  for (uint64_t offset = 0; offset < page.size(); offset += kParitySegmentSize) {
    const uint64_t checksum_offset = GetChecksumOffset(page.size(), offset);
    if (std::memcmp(&difference[checksum_offset], &parity[checksum_offset], sizeof(uint32_t)) == 0) continue;
    XorBytes({&difference[offset % row_size], std::min(kParitySegmentSize, page.size() - offset)},
             &page[offset]);
  }
}

}  // namespace fairfs::store
