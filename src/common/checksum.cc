#include "common/checksum.h"

#include <isa-l/crc.h>

#include <climits>

#include "common/result.h"
#include "common/units.h"

namespace fairfs {

uint32_t ComputeChecksum(std::string_view bytes, uint32_t previous) {
  if (bytes.empty()) return previous;
  FAIRFS_CHECK(bytes.size() <= INT_MAX);
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
}

std::vector<uint32_t> ComputeBlockChecksums(std::string_view bytes) {
  std::vector<uint32_t> checksums;
  checksums.reserve(DivideRoundingUp(bytes.size(), kChecksumBlockSize));
  for (size_t offset = 0; offset < bytes.size(); offset += kChecksumBlockSize) {
    checksums.push_back(ComputeChecksum(bytes.substr(offset, kChecksumBlockSize)));
  }
  return checksums;
}

}  // namespace fairfs
