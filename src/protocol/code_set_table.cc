#include "protocol/code_set_table.h"

#include <algorithm>

namespace fairfs {

std::vector<DiskId> CodeSetMember::ListHolders() const {
  std::vector<DiskId> holders = previous_disks;
  holders.push_back(disk);
  return holders;
}

CodeTableUpdate CodeTableUpdate::CopyHeader(const CodeSetTable& table) {
  return {{table.id,
           table.pool,
           table.code,
           table.version,
           {},
           table.is_used,
           table.is_default,
           table.disk_digest}};
}

void CodeTableUpdate::AddSet(uint32_t index, CodeSet set) {
  set_indexes.push_back(index);
  table.sets.push_back(std::move(set));
}

void CodeTableUpdate::ApplyTo(CodeSetTable& target) const {
  std::vector<CodeSet> sets = std::move(target.sets);
  for (size_t position = 0; position < set_indexes.size(); ++position) {
    const uint32_t index = set_indexes[position];
    FAIRFS_CHECK(index <= sets.size());
    if (index == sets.size()) sets.emplace_back();
    sets[index] = table.sets.at(position);
  }
  target = CopyHeader(table).table;
  target.sets = std::move(sets);
}

Result<void> ValidateCodeSetTable(const CodeSetTable& table) {
  FAIRFS_RETURN_IF_ERROR(ValidateErasureCode(table.code));
  if (table.sets.empty() || table.sets.size() > kMaxCodeSetCount) {
    return MakeError(ErrorCode::kInvalidArgument, "code table {} has {} sets, expected 1 to {}", table.id,
                     table.sets.size(), kMaxCodeSetCount);
  }
  for (size_t index = 0; index < table.sets.size(); ++index) {
    const std::vector<CodeSetMember>& members = table.sets[index].members;
    const uint64_t modified_version = table.sets[index].modified_version;
    if (members.size() != table.code.GetWidth()) {
      return MakeError(ErrorCode::kInvalidArgument, "code set {} has {} members, expected {}", index,
                       members.size(), table.code.GetWidth());
    }
    if (modified_version > table.version) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "modified_version {} of code set {} exceeds the table's {}", modified_version, index,
                       table.version);
    }
    for (const CodeSetMember& member : members) {
      if (std::ranges::count(members, member.disk, &CodeSetMember::disk) != 1)
        return MakeError(ErrorCode::kInvalidArgument, "code set {} has disk {} twice", index, member.disk);
    }
  }
  return {};
}

}  // namespace fairfs
