#include "metadata/map_update_cache.h"

#include "common/codec.h"

namespace fairfs {
namespace {

constexpr size_t kMaxByteCount = 40 * kMiB;

}  // namespace

const std::string& MapUpdateCache::EncodeChangesSince(uint64_t known_version) {
  known_version = std::min(known_version, map_.version);
  const bool is_current = std::exchange(version_, map_.version) == map_.version;
  if (is_current && encodings_.contains(known_version)) return encodings_.at(known_version);
  if (!is_current || byte_count_ >= kMaxByteCount) {
    encodings_.clear();
    byte_count_ = 0;
  }
  const std::string& encoding = encodings_[known_version] = Encode(map_.GetChangesSince(known_version));
  byte_count_ += encoding.size();
  return encoding;
}

}  // namespace fairfs
