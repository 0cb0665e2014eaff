#include "disk/mapped_file.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <array>
#include <cstring>

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace fairfs {
namespace {

constexpr size_t kCacheLineSize = 64;

#ifdef __x86_64__
// Like a disk's DMA, non-temporal stores neither read the destination nor evict anything from the cache.
[[gnu::target("avx")]] void StreamVectors(char* destination, std::string_view source) {
  const auto* input = reinterpret_cast<const __m256i*>(source.data());
  auto* output = reinterpret_cast<__m256i*>(destination);
#pragma GCC unroll 4
  for (size_t index = 0, count = source.size() / sizeof(__m256i); index < count; ++index) {
    _mm256_stream_si256(output + index, _mm256_loadu_si256(input + index));
  }
}
#endif

// Copies whole cache lines to the aligned `destination`, and returns their end.
char* StreamLines(char* destination, std::string_view source) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) {
    StreamVectors(destination, source);
    return destination + source.size();
  }
#endif
  return destination + source.copy(destination, source.size());
}

}  // namespace

std::unique_ptr<MappedFile> MappedFile::Open(int descriptor, uint64_t size) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0 || status.st_blocks * S_BLKSIZE < status.st_size) return nullptr;
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, descriptor, 0);
  if (memory == MAP_FAILED) return nullptr;
  // Otherwise unmapping moves every page to the active list, which delays the exit of the process.
  madvise(memory, size, MADV_RANDOM);
  return std::make_unique<MappedFile>(std::span(static_cast<char*>(memory), size));
}

MappedFile::~MappedFile() { munmap(bytes_.data(), bytes_.size()); }

void MappedFile::Read(uint64_t offset, const Buffer& data) const {
  if (!data.empty()) std::memcpy(data.data(), bytes_.data() + offset, data.size());
}

void MappedFile::Write(uint64_t offset, std::span<const Buffer> parts) const {
  char* destination = bytes_.data() + offset;
  std::array<char, kCacheLineSize> line{};  // Collects a cache line that spans parts.
  size_t line_size = 0;
  for (const Buffer& part : parts) {
    std::string_view source = part.view();
    if (line_size != 0) {
      const size_t count = source.copy(line.data() + line_size, line.size() - line_size);
      source.remove_prefix(count);
      if ((line_size += count) < line.size()) continue;
      destination = StreamLines(destination, {line.data(), line.size()});
    }
    line_size = source.size() % line.size();
    destination = StreamLines(destination, source.substr(0, source.size() - line_size));
    source.copy(line.data(), line_size, source.size() - line_size);
  }
#ifdef __x86_64__
  _mm_sfence();
#endif
}

}  // namespace fairfs
