#include "protocol/cluster_map.h"

#include <algorithm>

namespace fairfs {
namespace {

template <typename Entry>
void UpsertEntries(const std::vector<Entry>& changes, std::vector<Entry>& entries) {
  for (const Entry& entry : changes) {
    FAIRFS_CHECK(entry.id.value <= entries.size());
    if (entry.id.value == entries.size()) entries.emplace_back();
    entries[entry.id.value] = entry;
  }
}

}  // namespace

const GroupMember* GroupInfo::FindMember(DiskId disk) const {
  const auto member = std::ranges::find(members, disk, &GroupMember::disk);
  return member == members.end() ? nullptr : &*member;
}

bool GroupInfo::IsServerAllowed(ServerId server) const {
  return allowed_servers.empty() || std::ranges::count(allowed_servers, server) != 0;
}

size_t GroupInfo::CountSyncedMembers() const {
  return std::ranges::count(members, true, &GroupMember::is_synced);
}

ClusterMapUpdate ClusterMap::GetChangesSince(uint64_t known_version) const {
  ClusterMapUpdate update{.version = version};
  if (known_version >= version) return update;
  const auto is_newer = [&](const auto& entry) { return entry.modified_version > known_version; };
  std::ranges::copy_if(disks, std::back_inserter(update.disks), is_newer);
  std::ranges::copy_if(groups, std::back_inserter(update.groups), is_newer);
  std::ranges::copy_if(pools, std::back_inserter(update.pools), is_newer);
  for (const CodeSetTable& table : code_tables) {
    if (table.version <= known_version) continue;
    CodeTableUpdate& changes = update.code_tables.emplace_back(CodeTableUpdate::CopyHeader(table));
    for (uint32_t index = 0; index < table.sets.size(); ++index) {
      if (is_newer(table.sets[index])) changes.AddSet(index, table.sets[index]);
    }
  }
  return update;
}

bool ClusterMap::ApplyUpdate(const ClusterMapUpdate& update) {
  if (update.version <= version) return false;
  ApplyEntries(update);
  return true;
}

void ClusterMap::ApplyEntries(const ClusterMapUpdate& update) {
  version = update.version;
  UpsertEntries(update.disks, disks);
  UpsertEntries(update.groups, groups);
  UpsertEntries(update.pools, pools);
  for (const CodeTableUpdate& changes : update.code_tables) {
    if (changes.table.id.value == code_tables.size()) code_tables.emplace_back();
    changes.ApplyTo(code_tables.at(changes.table.id.value));
  }
}

void ClusterMap::CommitChanges(ClusterMapUpdate changes) {
  changes.version = version + 1;
  for (DiskInfo& disk : changes.disks) disk.modified_version = changes.version;
  for (GroupInfo& group : changes.groups) group.modified_version = changes.version;
  for (PoolInfo& pool : changes.pools) pool.modified_version = changes.version;
  for (CodeTableUpdate& update : changes.code_tables) {
    update.table.version = changes.version;
    for (CodeSet& set : update.table.sets) set.modified_version = changes.version;
  }
  ApplyUpdate(changes);
}

GroupInfo ClusterMap::BuildGroup(GroupId id, DiskId primary, DiskId secondary) const {
  GroupInfo group{.id = id, .epoch = Epoch{1}, .pool = disks.at(primary.value).pool};
  for (const DiskId disk : {primary, secondary}) {
    group.members.push_back(
        {.disk = disk, .incarnation = disks.at(disk.value).incarnation, .is_synced = true});
  }
  return group;
}

}  // namespace fairfs
