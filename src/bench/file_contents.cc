#include "bench/file_contents.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "common/ids.h"

namespace fairfs {
namespace {

constexpr size_t kBlockSize = 4096;
constexpr size_t kWordCount = kBlockSize / sizeof(uint64_t);

constexpr std::array<uint64_t, kWordCount> kRandomWords = [] {
  std::array<uint64_t, kWordCount> words{};
  for (size_t index = 0; index < kWordCount; ++index) words[index] = MixBits(index + 1);
  return words;
}();

// One hash for each block keeps the cost for each word at two vector instructions.
// ThreadSanitizer cannot run the resolver of a cloned function.
#if defined(__x86_64__) && !defined(FAIRFS_SANITIZED)
[[gnu::target_clones("avx512f", "avx2", "default")]]
#endif
void GenerateBlock(ContentsId id, uint64_t block_index, char* block) {
  const uint64_t key = MixBits(MixBits(MixBits(id.inode) + id.version) + block_index);
  const uint64_t mask = MixBits(key);
  for (size_t index = 0; index < kWordCount; ++index) {
    const uint64_t word = (kRandomWords[index] + key) ^ mask;
    std::memcpy(block + index * sizeof(word), &word, sizeof(word));
  }
}

}  // namespace

void GenerateContents(ContentsId id, uint64_t offset, std::span<char> data) {
  while (!data.empty()) {
    const size_t length = std::min(data.size(), kBlockSize - offset % kBlockSize);
    if (length == kBlockSize) {
      GenerateBlock(id, offset / kBlockSize, data.data());
    } else {
      std::array<char, kBlockSize> block;
      GenerateBlock(id, offset / kBlockSize, block.data());
      std::memcpy(data.data(), block.data() + offset % kBlockSize, length);
    }
    offset += length;
    data = data.subspan(length);
  }
}

bool MatchesContents(ContentsId id, uint64_t offset, std::span<const char> data) {
  alignas(64) std::array<char, kBlockSize> block;
  while (!data.empty()) {
    const size_t length = std::min(data.size(), kBlockSize - offset % kBlockSize);
    GenerateBlock(id, offset / kBlockSize, block.data());
    if (std::memcmp(data.data(), block.data() + offset % kBlockSize, length) != 0) return false;
    offset += length;
    data = data.subspan(length);
  }
  return true;
}

}  // namespace fairfs
