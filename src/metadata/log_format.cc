#include "metadata/log_format.h"

#include <lz4.h>

#include "common/checksum.h"
#include "common/codec.h"

namespace fairfs {

std::string CompressEntry(std::string_view entry, uint64_t term, uint64_t previous_term) {
  const auto size = static_cast<int>(entry.size());
  StoredEntry stored{static_cast<uint32_t>(size), ComputeChecksum(entry),
                     std::string(LZ4_compressBound(size), 0), term, previous_term};
  stored.compressed.resize(
      LZ4_compress_default(entry.data(), stored.compressed.data(), size, LZ4_compressBound(size)));
  return Encode(stored);
}

Result<LogEntry> DecompressEntry(std::string_view key, std::string_view value) {
  const Result<StoredEntry> stored = Decode<StoredEntry>(value, UnknownFields::kSkip);
  if (stored && stored->size <= kMaxLogEntrySize) {
    std::string entry(stored->size, 0);
    const auto size = static_cast<int>(stored->size);
    if (LZ4_decompress_safe(stored->compressed.data(), entry.data(),
                            static_cast<int>(stored->compressed.size()), size) == size &&
        ComputeChecksum(entry) == stored->checksum) {
      return LogEntry{std::move(entry), stored->term, stored->previous_term};
    }
  }
  return MakeError(ErrorCode::kCorrupt, "the value of etcd key {} is damaged", key);
}

}  // namespace fairfs
