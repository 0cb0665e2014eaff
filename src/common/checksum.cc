#include "common/checksum.h"

#include <isa-l/crc.h>

#include <climits>

#include "common/result.h"
#include "common/units.h"

namespace fairfs {
namespace {

// ISA-L 2.30 returns with data in the upper halves of the AVX registers. Until they are cleared, each change
// between SSE and AVX instructions on this thread takes about 130 ns (journal/flash-data-path.md).
void ClearUpperVectorRegisters() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");
#endif
}

}  // namespace

uint32_t ComputeChecksum(std::string_view bytes, uint32_t previous) {
  if (bytes.empty()) return previous;
  FAIRFS_CHECK(bytes.size() <= INT_MAX);
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  const uint32_t checksum = ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
  ClearUpperVectorRegisters();
  return checksum;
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
