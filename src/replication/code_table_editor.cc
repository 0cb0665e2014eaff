#include "replication/code_table_editor.h"

#include "erasure/set_health.h"

namespace fairfs {

uint32_t JoinRule::CountOtherMembers(const DiskInfo& disk) const {
  const auto entry = other_counts.find(disk.failure_domain);
  return entry == other_counts.end() ? 0 : entry->second;
}

bool JoinRule::Allows(const DiskInfo& disk) const {
  return CountOtherMembers(disk) <= shared_count && std::ranges::count(other_disks, disk.id) == 0;
}

const CodeSet& CodeTableEditor::GetSet(CodeSetId id) const {
  const auto edited = sets_.find(id);
  return edited != sets_.end() ? edited->second : map_.code_tables.at(id.table.value).sets.at(id.index);
}

const CodeSetMember* CodeTableEditor::FindMember(MemberId id) const {
  if (FindCodeSet(map_, id.set) == nullptr) return nullptr;
  const CodeSet& set = GetSet(id.set);
  return id.index < set.members.size() ? &set.members[id.index] : nullptr;
}

JoinRule CodeTableEditor::GetJoinRule(MemberId id) const {
  const CodeSet& set = GetSet(id.set);
  const DiskInfo& disk = map_.disks[set.members[id.index].disk.value];
  // A repair does not wait for the domain of a previous disk that may never return.
  const HolderFilter filter = disk.is_up ? HolderFilter::kAll : HolderFilter::kCurrentAndUp;
  JoinRule rule{
      .other_counts = CountMembersByDomain(map_, set, filter, id.index),
      .shared_count = CountMembersByDomain(map_, set, HolderFilter::kCurrent, id.index)[disk.failure_domain]};
  for (size_t index = 0; index < set.members.size(); ++index) {
    if (index != id.index)
      std::ranges::copy(set.members[index].ListHolders(), std::back_inserter(rule.other_disks));
  }
  return rule;
}

CodeSetTable& CodeTableEditor::EditHeader(CodeTableId id) {
  return updates_.try_emplace(id, CodeTableUpdate::CopyHeader(map_.code_tables.at(id.value)))
      .first->second.table;
}

void CodeTableEditor::PutSet(CodeSetId id, CodeSet set) {
  EditHeader(id.table);
  set.membership_version = map_.version + 1;
  sets_[id] = std::move(set);
}

CodeSet& CodeTableEditor::EditSet(CodeSetId id) {
  EditHeader(id.table);
  return sets_.try_emplace(id, GetSet(id)).first->second;
}

CodeSetMember& CodeTableEditor::InvalidateMember(MemberId id) {
  CodeSet& set = EditSet(id.set);
  set.membership_version = map_.version + 1;
  set.members.at(id.index).is_incomplete = true;
  return set.members[id.index];
}

void CodeTableEditor::CompleteMember(MemberId id) {
  CodeSetMember& member = EditSet(id.set).members.at(id.index);
  member = {member.disk};
}

std::vector<CodeTableUpdate> CodeTableEditor::TakeUpdates() {
  for (auto& [id, set] : std::exchange(sets_, {})) updates_.at(id.table).AddSet(id.index, std::move(set));
  std::vector<CodeTableUpdate> updates;
  for (auto& [id, update] : std::exchange(updates_, {})) updates.push_back(std::move(update));
  return updates;
}

}  // namespace fairfs
