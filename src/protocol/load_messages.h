// Finds the clients and files that cause the load, for `fairfs top --sources`.
#pragma once

#include <vector>

#include "protocol/metadata_context.h"

namespace fairfs {

inline constexpr Duration kMaxMeasurementTime = 60s;

// A read names no session. So the id in the service notes of a handle starts with the 28 high bits of its
// client's id, which one in 2,000 of 128,000 clients shares with another.
inline constexpr uint64_t kClientPrefixMask = ~uint64_t{0} << 36;

constexpr ClientId MakeNoteId(ClientId client, uint64_t random_bits) {
  return ClientId{(client.value & kClientPrefixMask) | (random_bits & ~kClientPrefixMask)};
}

// The completed requests of one job through one client, or for one file.
struct SourceLoad {
  uint64_t id = 0;  // A FileId, or the prefix of a ClientId.
  JobId job;
  uint64_t bytes = 0;
  uint64_t request_count = 0;
};

// Each list has the sources with the most bytes, and those with the most requests.
struct MeasureLoadReply {
  std::vector<SourceLoad> clients;
  std::vector<SourceLoad> files;
};

// A shard counts by source only during such a request, and replies after `duration`.
struct MeasureLoadRequest {
  static constexpr MessageType kType = 302;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = MeasureLoadReply;

  Duration duration{};
};

struct GetParentReply {
  FileId parent;
};

// Returns the directory of one of the file's names. Needs the cluster key.
struct GetParentRequest {
  FAIRFS_METADATA_REQUEST(762, GetParentReply, false, kOther);

  RequestContext context;
  FileId file;
};

// Keeps the `count` sources with the most bytes, in that order, and then up to `count` others that are among
// those with the most requests.
void KeepLargestSources(std::vector<SourceLoad>& sources, size_t count);

}  // namespace fairfs
