#include "store/relocation_batch.h"

#include <algorithm>
#include <cstring>

#include "common/checksum.h"

namespace fairfs::store {

Buffer GatherMoves(std::span<ObjectMove> moves) {
  std::ranges::sort(moves, {}, [](const ObjectMove& element) {
    return std::tuple(element.object, element.move.offset, element.move.source_address);
  });
  uint64_t byte_count = 0;
  for (const ObjectMove& element : moves) byte_count += element.move.length;
  Buffer data = Buffer::Allocate(AlignUp(byte_count, kBlockSize));
  char* position = data.data();
  for (ObjectMove& element : moves)
    position = std::ranges::copy(std::exchange(element.data, {}).view(), position).out;
  std::memset(position, 0, data.size() - byte_count);
  return data;
}

bool AppendRelocations(std::span<const ObjectMove> moves, std::optional<uint64_t> destination_address,
                       std::string_view data, absl::FunctionRef<bool(LogEntry, std::string_view)> append) {
  uint64_t offset = 0;
  for (auto next = moves.begin(); next != moves.end();) {
    const ObjectId object = next->object;
    std::vector<Move> entry_moves;
    uint64_t length = 0;
    do {
      entry_moves.push_back(next->move);
      length += next->move.length;
    } while (++next != moves.end() && next->object == object && length + next->move.length <= kMaxStripeUnit);
    const std::string_view payload = data.substr(offset, length);
    const bool is_appended =
        destination_address
            ? append(ExternalRelocation{object, std::move(entry_moves), *destination_address + offset}, {})
            : append(Relocation{object, std::move(entry_moves), ComputeChecksum(payload)}, payload);
    if (!is_appended) return false;
    offset += length;
  }
  return true;
}

}  // namespace fairfs::store
