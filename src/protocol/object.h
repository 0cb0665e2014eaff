// The identifiers of stored data and of the writes that produce it.
#pragma once

#include "common/ids.h"
#include "common/units.h"
#include "protocol/timings.h"

namespace fairfs {

inline constexpr uint64_t kMaxFileSize = uint64_t{1} << 60;
inline constexpr uint32_t kMinStripeUnit = 64 * kKiB;
// Every stripe unit is a power of two and lies inside one aligned window of this size.
inline constexpr uint32_t kMaxStripeUnit = kMiB;

// The part of one file segment that one group stores. It is addressed by file offset, so it is sparse.
struct ObjectId {
  GroupId group;
  FileId file;
  uint32_t segment = 0;

  friend auto operator<=>(const ObjectId&, const ObjectId&) = default;

  template <typename State>
  friend State AbslHashValue(State state, const ObjectId& id) {
    return State::combine(std::move(state), id.group, id.file, id.segment);
  }
};

// Returns the lowest id after `id`, for listing objects in pages.
constexpr ObjectId GetSuccessor(const ObjectId& id) {
  if (id.segment == UINT32_MAX) return {id.group, FileId{id.file.value + 1}, 0};
  return {id.group, id.file, id.segment + 1};
}

// Orders the writes of one group. Each byte of an object holds the write with the highest version.
struct Version {
  Epoch epoch;
  uint64_t sequence = 0;

  friend auto operator<=>(const Version&, const Version&) = default;
};

// See replication/lost_page.h. A hole with such a version may stand for a range that had no extent.
constexpr bool IsLostPageVersion(Version version) { return version.sequence >> 63 != 0; }

// Identifies a write across retries.
struct RequestId {
  ClientId client;
  uint64_t sequence = 0;  // Starts at 1 and is unique for the client.
  // The client has stopped retrying every write with a lower sequence, so servers forget and refuse them.
  uint64_t completed_below = 0;
};

}  // namespace fairfs
