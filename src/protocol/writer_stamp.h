// How storage servers confirm the write leases of clients that poll the metadata leader only seldom.
//
// Before the leader gives up on such a client, it lists the client as suspended in its heartbeat replies for
// kWriterStampExpiryTime. So a write whose reply has a current stamp was durable while the lease was in
// force.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "common/units.h"
#include "protocol/timings.h"

namespace fairfs {

// States that the leader of `term` had not suspended the client `age` ago.
struct WriterStamp {
  static constexpr size_t kRequiredFieldCount = 2;

  uint64_t term = 0;  // Zero states nothing.
  Duration age{};
};

// Bounds the size of the list. A client that shares its bucket with a suspended one confirms with polls.
constexpr uint16_t GetSuspensionBucket(ClientId client) { return static_cast<uint16_t>(client.value); }

struct SuspensionList {
  static constexpr size_t kRequiredFieldCount = 3;

  uint64_t term = 0;
  uint64_t version = 0;                          // Random, so that it differs between terms.
  std::optional<std::vector<uint16_t>> buckets;  // Sorted. Absent if the recipient has `version`.
};

}  // namespace fairfs
