#include "protocol/map_page.h"

#include <algorithm>
#include <utility>

namespace fairfs {
namespace {

// The high half of an entry's key. The low half is its index.
constexpr uint64_t kDiskList = 0;
constexpr uint64_t kGroupList = 1;
constexpr uint64_t kFirstSetList = 2;

template <typename Entry>
void ListChanges(const std::vector<Entry>& entries, uint64_t list, MapCursor first,
                 std::vector<MapCursor>& changes) {
  for (size_t index = 0; index < entries.size(); ++index) {
    const MapCursor position{entries[index].modified_version, list << 32 | index};
    if (position >= first) changes.push_back(position);
  }
}

}  // namespace

MapPage SelectMapPage(const ClusterMap& map, uint64_t known_version, MapCursor cursor) {
  MapPage page{.changes = {.version = map.version}, .file_system = map.GetIdentity()};
  if (known_version >= map.version) return page;
  cursor = std::max(cursor, MapCursor{known_version + 1});
  std::vector<MapCursor> changes;
  ListChanges(map.disks, kDiskList, cursor, changes);
  ListChanges(map.groups, kGroupList, cursor, changes);
  for (const CodeSetTable& table : map.code_tables) {
    if (table.version > known_version)
      ListChanges(table.sets, kFirstSetList + table.id.value, cursor, changes);
  }
  if (changes.size() > kMaxMapPageEntryCount) {
    std::ranges::nth_element(changes, changes.begin() + kMaxMapPageEntryCount);
    page.next_cursor = changes[kMaxMapPageEntryCount];
    changes.resize(kMaxMapPageEntryCount);
  } else {
    std::ranges::copy_if(map.pools, std::back_inserter(page.changes.pools),
                         [&](const PoolInfo& pool) { return pool.modified_version > known_version; });
  }
  std::map<uint64_t, CodeTableUpdate> tables;
  for (const CodeSetTable& table : map.code_tables) {
    if (table.version > known_version)
      tables[kFirstSetList + table.id.value] = CodeTableUpdate::CopyHeader(table);
  }
  std::ranges::sort(changes, {}, &MapCursor::entry_key);
  for (const MapCursor& change : changes) {
    const uint64_t list = change.entry_key >> 32;
    const auto index = static_cast<uint32_t>(change.entry_key);
    if (list == kDiskList) {
      page.changes.disks.push_back(map.disks[index]);
    } else if (list == kGroupList) {
      page.changes.groups.push_back(map.groups[index]);
    } else {
      tables.at(list).AddSet(index, map.code_tables[list - kFirstSetList].sets[index]);
    }
  }
  for (auto& [list, table] : tables) page.changes.code_tables.push_back(std::move(table));
  return page;
}

std::optional<ClusterMapUpdate> MapPageAssembler::AddPage(MapPage page) {
  ClusterMapUpdate& changes = page.changes;
  const bool is_first_page = cursor_ == MapCursor();
  if (is_first_page && !page.next_cursor) return std::move(changes);
  if (!is_first_page && (changes.version < version_ || page.file_system != file_system_)) {
    *this = {};
    return std::nullopt;
  }
  version_ = changes.version;
  file_system_ = page.file_system;
  for (DiskInfo& disk : std::exchange(changes.disks, {})) disks_[disk.id] = std::move(disk);
  for (GroupInfo& group : std::exchange(changes.groups, {})) groups_[group.id] = std::move(group);
  for (auto& [table, set_indexes] : changes.code_tables) {
    for (size_t index = 0; index < std::min(set_indexes.size(), table.sets.size()); ++index)
      sets_[table.id][set_indexes[index]] = std::move(table.sets[index]);
    table.sets.clear();
    set_indexes.clear();
  }
  if (page.next_cursor) {
    cursor_ = *page.next_cursor;
    return std::nullopt;
  }
  for (auto& [id, disk] : disks_) changes.disks.push_back(std::move(disk));
  for (auto& [id, group] : groups_) changes.groups.push_back(std::move(group));
  for (CodeTableUpdate& update : changes.code_tables) {
    for (auto& [index, set] : sets_[update.table.id]) update.AddSet(index, std::move(set));
  }
  *this = {};
  return std::move(changes);
}

}  // namespace fairfs
