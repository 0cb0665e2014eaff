#include "metadata/map_update_cache.h"

#include "common/codec.h"

namespace fairfs {
namespace {

constexpr size_t kMaxRowCount = 1 << 17;  // About 40 MiB.

}  // namespace

const std::string& MapUpdateCache::EncodeChangesSince(uint64_t known_version) {
  Entry& entry = GetEntry(known_version);
  if (entry.encoding.empty()) entry.encoding = Encode(entry.update);
  return entry.encoding;
}

MapUpdateCache::Entry& MapUpdateCache::GetEntry(uint64_t known_version) {
  known_version = std::min(known_version, map_.version);
  const bool is_current = !entries_.empty() && entries_.begin()->second.update.version == map_.version;
  if (is_current && entries_.contains(known_version)) return entries_.at(known_version);
  if (!is_current || row_count_ >= kMaxRowCount) {
    entries_.clear();
    row_count_ = 0;
  }
  Entry& entry = entries_[known_version] = {map_.GetChangesSince(known_version)};
  row_count_ += 1 + entry.update.disks.size() + entry.update.groups.size();
  for (const CodeTableUpdate& table : entry.update.code_tables) row_count_ += table.set_indexes.size();
  return entry;
}

}  // namespace fairfs
