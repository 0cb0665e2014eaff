#include "metadata/map_update_cache.h"

#include "common/codec.h"

namespace fairfs {
namespace {

constexpr size_t kMaxByteCount = 40 * kMiB;
constexpr size_t kMaxPageCount = 64;
// The leader's link carries this much to thousands of new clients within seconds.
constexpr size_t kMaxDirectReplySize = 64 * kKiB;
constexpr size_t kMaxDirectPageCount = 8;  // Of those that a client lacks.

}  // namespace

const std::string& MapUpdateCache::EncodeChangesSince(uint64_t known_version,
                                                      const std::optional<MapSelection>& selection) {
  if (selection && !selection->pages.empty())
    return uncached_encoding_ = Encode(SelectChanges(map_, known_version, *selection));
  const std::pair key(std::min(known_version, map_.version), selection.has_value());
  const bool is_current = std::exchange(version_, map_.version) == map_.version;
  if (is_current && encodings_.contains(key)) return encodings_.at(key);
  if (!is_current || byte_count_ >= kMaxByteCount) {
    encodings_.clear();
    byte_count_ = 0;
  }
  const std::string& encoding = encodings_[key] = Encode(
      selection ? SelectChanges(map_, known_version, *selection) : map_.GetChangesSince(known_version));
  byte_count_ += encoding.size();
  return encoding;
}

const std::string& MapUpdateCache::EncodeReply(const GetClusterMapRequest& request) {
  const std::optional<MapSelection>& selection = request.selection;
  const bool lacks_many_pages =
      selection && selection->pages.size() > selection->known_page_count + kMaxDirectPageCount;
  if (!request.accepts_referral || !lacks_many_pages) {
    const std::string& encoding = EncodeChangesSince(request.known_version, selection);
    if (!request.accepts_referral || encoding.size() <= kMaxDirectReplySize) return encoding;
  }
  const DiskInfo* disk = ChooseReferredDisk();
  if (disk == nullptr) return EncodeChangesSince(request.known_version, selection);
  return uncached_encoding_ = Encode(ClusterMapUpdate{.disks = {*disk}});
}

const DiskInfo* MapUpdateCache::ChooseReferredDisk() {
  const uint64_t start = MixBits(++referral_count_) >> 1;
  for (size_t index = 0; index < map_.disks.size(); ++index) {
    const DiskInfo& disk = map_.disks[(start + index) % map_.disks.size()];
    if (disk.IsPlaceable() && !disk.is_slow) return &disk;
  }
  return nullptr;
}

const MapPage& MapUpdateCache::GetPage(uint64_t known_version, MapCursor cursor) {
  if (std::exchange(page_version_, map_.version) != map_.version || pages_.size() > kMaxPageCount)
    pages_.clear();
  const auto [entry, is_new] = pages_.try_emplace({known_version, cursor});
  if (is_new) entry->second = SelectMapPage(map_, known_version, cursor);
  return entry->second;
}

}  // namespace fairfs
