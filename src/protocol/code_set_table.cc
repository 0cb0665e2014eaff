#include "protocol/code_set_table.h"

#include <algorithm>

namespace fairfs {

Result<void> ValidateCodeSetTable(const CodeSetTable& table) {
  FAIRFS_RETURN_IF_ERROR(ValidateErasureCode(table.code));
  if (table.sets.empty() || table.sets.size() > kMaxCodeSetCount) {
    return MakeError(ErrorCode::kInvalidArgument, "code table {} has {} sets, expected 1 to {}", table.id,
                     table.sets.size(), kMaxCodeSetCount);
  }
  for (size_t index = 0; index < table.sets.size(); ++index) {
    const auto& [members, modified_version] = table.sets[index];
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
