#include "protocol/map_selection.h"

#include <algorithm>
#include <map>

namespace fairfs {

ClusterMapUpdate SelectChanges(const ClusterMap& map, uint64_t known_version, const MapSelection& selection) {
  ClusterMapUpdate update{.version = map.version};
  const bool has_unknown_pages = selection.known_page_count < selection.pages.size();
  if (known_version > map.version || (known_version == map.version && !has_unknown_pages)) return update;
  const auto is_newer = [&](const auto& entry) { return entry.modified_version > known_version; };
  std::ranges::copy_if(map.disks, std::back_inserter(update.disks), is_newer);
  std::ranges::copy_if(map.pools, std::back_inserter(update.pools), is_newer);

  std::map<uint32_t, bool> is_page_known;
  for (uint32_t page = 0; page < kAlwaysSelectedGroupCount / kGroupsPerPage; ++page)
    is_page_known[page] = true;
  for (size_t index = 0; index < selection.pages.size(); ++index) {
    const uint32_t page = selection.pages[index];
    if (page == kCodeSetPage || page <= map.groups.size() / kGroupsPerPage)
      is_page_known.emplace(page, index < selection.known_page_count);
  }
  for (const auto& [page, is_known] : is_page_known) {
    const uint64_t begin = uint64_t{page} * kGroupsPerPage;
    for (uint64_t id = begin; id < std::min<uint64_t>(begin + kGroupsPerPage, map.groups.size()); ++id) {
      if (!is_known || is_newer(map.groups[id])) update.groups.push_back(map.groups[id]);
    }
  }

  const bool has_all_sets = is_page_known.contains(kCodeSetPage);
  const bool lacks_sets = has_all_sets && !is_page_known.at(kCodeSetPage);
  for (const CodeSetTable& table : map.code_tables) {
    if (table.version <= known_version && !lacks_sets) continue;
    CodeTableUpdate& changes = update.code_tables.emplace_back(CodeTableUpdate::CopyHeader(table));
    for (uint32_t index = 0; index < table.sets.size() && (has_all_sets || index < kAlwaysSelectedSetCount);
         ++index) {
      if (is_newer(table.sets[index]) || (lacks_sets && index >= kAlwaysSelectedSetCount))
        changes.AddSet(index, table.sets[index]);
    }
  }
  return update;
}

}  // namespace fairfs
