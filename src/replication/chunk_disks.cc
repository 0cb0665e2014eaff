#include "replication/chunk_disks.h"

#include "erasure/set_placement.h"
#include "replication/disk_succession.h"

namespace fairfs {
namespace {

constexpr Duration kMaxInventoryTime = 10s;  // For a disk that has started to count its chunks.
// The search for a better disk visits all disks for each member of these sets.
constexpr size_t kMaxMisplacedSetsPerPlan = 16;

}  // namespace

void ChunkDisks::Update() {
  std::multimap<std::pair<ServerId, uint32_t>, DiskId> down_disks;
  for (const DiskInfo& disk : map_.disks) {
    if (!disk.is_up) {
      down_times_.try_emplace(disk.id, monitor_.GetClock());
      down_disks.emplace(std::pair(disk.server, GetDiskIndex(disk.slot)), disk.id);
    } else if (down_times_.erase(disk.id) != 0) {
      return_times_[disk.id] = monitor_.GetClock();
    }
  }
  succeeded_disks_.clear();
  for (const DiskInfo& disk : map_.disks) {
    auto [entry, end] = down_disks.equal_range({disk.server, GetDiskIndex(disk.slot)});
    for (; entry != end; ++entry) {
      if (IsSuccessor(disk, map_.disks[entry->second.value])) succeeded_disks_.insert(entry->second);
    }
  }
  uint64_t version = 0;
  for (const CodeSetTable& table : map_.code_tables) version = std::max(version, table.version);
  counts_.resize(map_.disks.size());
  tables_.resize(map_.code_tables.size());
  bool is_changed = std::exchange(counted_version_, version) != version;
  if (is_changed) CountMembers();
  failure_domains_.resize(map_.disks.size());
  for (const DiskInfo& disk : map_.disks) {
    if (failure_domains_[disk.id.value] == disk.failure_domain) continue;
    failure_domains_[disk.id.value] = disk.failure_domain;
    is_changed = true;
  }
  if (is_changed) FindMisplacedSets();
  for (const CodeSetTable& table : map_.code_tables)
    tables_[table.id.value].pools = ListTablePools(map_, table, GetMemberDisks(table.id));
}

void ChunkDisks::FindMisplacedSets() {
  misplaced_sets_.clear();
  for (const CodeSetTable& table : map_.code_tables) {
    for (uint32_t index = 0; table.is_used && index < table.sets.size(); ++index) {
      if (GetMaxMembersPerDomain(map_, table.sets[index], HolderFilter::kCurrent) > 1)
        misplaced_sets_.push_back({table.id, index});
    }
  }
}

std::vector<CodeSetId> ChunkDisks::TakeMisplacedSets() {
  std::vector<CodeSetId> sets;
  while (sets.size() < std::min(misplaced_sets_.size(), kMaxMisplacedSetsPerPlan))
    sets.push_back(misplaced_sets_[misplaced_set_cursor_++ % misplaced_sets_.size()]);
  return sets;
}

void ChunkDisks::CountMembers() {
  std::ranges::fill(counts_, MemberCounts());
  for (const CodeSetTable& table : map_.code_tables) {
    tables_[table.id.value].member_disks = ListMemberDisks(table);
    if (!table.is_used) continue;
    for (const CodeSet& set : table.sets) {
      for (const CodeSetMember& member : set.members) {
        ++GetCounts(member.disk).member_count;
        GetCounts(member.disk).incomplete_count += member.is_incomplete;
        for (const DiskId disk : member.previous_disks) ++GetCounts(disk).leaving_count;
      }
    }
  }
}

const ChunkReport& ChunkDisks::GetReport(DiskId disk) const {
  static const ChunkReport kEmptyReport;
  const DiskReport* report = monitor_.FindReport(map_.disks[disk.value]);
  return report == nullptr ? kEmptyReport : report->chunks;
}

StoredMember ChunkDisks::GetStoredMember(DiskId disk, MemberId id) const {
  const std::vector<StoredMember>& members = GetReport(disk).stored_members;
  const auto member = std::ranges::lower_bound(members, id, {}, &StoredMember::id);
  return member != members.end() && member->id == id ? *member : StoredMember{id};
}

uint64_t ChunkDisks::EstimateMemberBytes(const CodeSet& set, CodeSetId id) const {
  uint64_t byte_count = 0;
  for (size_t index = 0; index < set.members.size(); ++index) {
    const MemberId member{id, static_cast<uint8_t>(index)};
    byte_count = std::max(byte_count, GetStoredMember(set.members[index].disk, member).byte_count);
    for (const DiskId disk : set.members[index].previous_disks)
      byte_count = std::max(byte_count, GetStoredMember(disk, member).byte_count);
  }
  return byte_count;
}

bool ChunkDisks::IsLost(const DiskInfo& disk, Duration delay) const {
  if (disk.is_up) return false;
  const DiskReport* report = monitor_.FindReport(disk);
  return (report != nullptr && !report->failure.empty()) || succeeded_disks_.contains(disk.id) ||
         monitor_.GetClock() >= down_times_.at(disk.id) + delay;
}

std::vector<DiskId> ChunkDisks::TakeReturnedDisks() {
  std::vector<DiskId> disks;
  std::erase_if(return_times_, [&](const auto& entry) {
    if (GetReport(entry.first).stored_members.empty())
      return monitor_.GetClock() > entry.second + kMaxInventoryTime;
    disks.push_back(entry.first);
    return true;
  });
  return disks;
}

std::vector<PoolDisk> ChunkDisks::ListPoolDisks(PoolId pool) const {
  std::vector<PoolDisk> disks;
  for (const DiskInfo& disk : map_.disks) {
    if (disk.pool == pool && disk.mode == DiskMode::kActive && disk.capacity_bytes != 0 && !IsLost(disk))
      disks.push_back({disk.id, disk.failure_domain, disk.capacity_bytes});
  }
  return disks;
}

}  // namespace fairfs
