#include "bench/overwrite_history.h"

#include <algorithm>

#include "bench/file_contents.h"
#include "protocol/object.h"

namespace fairfs {

uint32_t OverwriteHistory::BeginWrite(uint64_t offset) {
  const std::scoped_lock lock(mutex_);
  Range& range = ranges_[offset];
  range.writes.push_back({.version = range.next_version, .first_later_version = UINT32_MAX});
  return range.next_version++;
}

void OverwriteHistory::AcknowledgeWrite(uint64_t offset, uint32_t version) {
  const std::scoped_lock lock(mutex_);
  Range& range = ranges_[offset];
  std::erase_if(range.writes, [&](const Write& write) { return write.first_later_version <= version; });
  std::ranges::find(range.writes, version, &Write::version)->first_later_version = range.next_version;
}

OverwriteHistory::ReadSnapshot OverwriteHistory::BeginRead(uint64_t offset) const {
  const std::scoped_lock lock(mutex_);
  const auto range = ranges_.find(offset);
  if (range == ranges_.end()) return {};
  ReadSnapshot snapshot{std::vector<uint32_t>(range->second.writes.size()), range->second.next_version};
  std::ranges::transform(range->second.writes, snapshot.versions.begin(), &Write::version);
  return snapshot;
}

bool OverwriteHistory::VerifyRead(uint64_t inode, uint64_t offset, std::span<const char> data,
                                  ReadSnapshot snapshot) const {
  // Writes that began during the read may be visible too.
  const uint32_t end_version = BeginRead(offset).next_version;
  while (snapshot.next_version < end_version) snapshot.versions.push_back(snapshot.next_version++);
  while (!data.empty()) {
    const auto part = data.first(std::min<size_t>(data.size(), kMinStripeUnit - offset % kMinStripeUnit));
    const auto is_match = [&](uint32_t version) { return MatchesContents({inode, version}, offset, part); };
    if (std::ranges::none_of(snapshot.versions, is_match)) return false;
    offset += part.size();
    data = data.subspan(part.size());
  }
  return true;
}

}  // namespace fairfs
