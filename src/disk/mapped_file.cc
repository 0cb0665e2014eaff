#include "disk/mapped_file.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <cstring>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace fairfs {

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

void MappedFile::Write(uint64_t offset, const Buffer& data) const {
#ifdef __SSE2__
  // Like a disk's DMA, non-temporal stores neither read the destination nor evict anything from the cache.
  const auto* source = reinterpret_cast<const __m128i*>(data.data());
  auto* destination = reinterpret_cast<__m128i*>(bytes_.data() + offset);
  for (size_t index = 0, count = data.size() / sizeof(__m128i); index < count; ++index) {
    _mm_stream_si128(destination + index, _mm_load_si128(source + index));
  }
  _mm_sfence();
#else
  data.view().copy(bytes_.data() + offset, data.size());
#endif
}

}  // namespace fairfs
