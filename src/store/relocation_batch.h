// Data that is moved with one write, and the log entries that record its new addresses.
#pragma once

#include "store/format.h"

namespace fairfs::store {

struct ObjectMove {
  ObjectId object;
  Move move;
  Buffer data;
};

// Sorts `moves` into file order, and returns their data back to back, padded to whole blocks.
Buffer GatherMoves(std::span<ObjectMove> moves);

// Passes the entries for the gathered `moves` and their payloads to `append` until it returns false, and
// returns its last result. Without `destination_address`, the entries carry `data`.
bool AppendRelocations(std::span<const ObjectMove> moves, std::optional<uint64_t> destination_address,
                       std::string_view data, absl::FunctionRef<bool(LogEntry, std::string_view)> append);

}  // namespace fairfs::store
