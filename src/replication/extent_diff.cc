#include "replication/extent_diff.h"

#include <algorithm>

namespace fairfs {

std::vector<Extent> FindNewerExtents(const std::vector<Extent>& extents, const std::vector<Extent>& other) {
  std::vector<Extent> newer;
  auto first = other.begin();
  for (const Extent& extent : extents) {
    while (first != other.end() && first->end() <= extent.offset) ++first;
    uint64_t offset = extent.offset;
    const auto add_until = [&](uint64_t end) {
      if (offset < end) newer.push_back({offset, end - offset, extent.version, extent.is_hole});
    };
    for (auto rival = first; rival != other.end() && rival->offset < extent.end(); ++rival) {
      if (rival->version < extent.version) continue;
      add_until(rival->offset);
      offset = std::max(offset, rival->end());
    }
    add_until(extent.end());
  }
  return newer;
}

}  // namespace fairfs
