// Asks the disks whether the chunks of committed bases exist.
#pragma once

#include <set>

#include "cluster/admin_client.h"
#include "protocol/base.h"

namespace fairfs {

// Complements the disks' own audits, which know only the bases of which a chunk remains. Reads no data.
class StripeProber {
 public:
  // `client` must outlive this object.
  explicit StripeProber(AdminClient& client) : client_(client) {}

  // Returns the bases with a stripe that has too few whole chunks on the disks that answer. Chunks also
  // vanish when they move or their base is deleted, so the caller confirms a result with newer metadata.
  std::set<BaseId> FindUndecodableBases(const ClusterMap& map, std::span<const BaseRecord> bases);

 private:
  std::set<ChunkId> FindWholeChunks(const ClusterMap& map, const std::vector<ChunkId>& chunks);

  AdminClient& client_;
  std::set<DiskId> silent_disks_;  // Their last request failed, so they are asked only if it matters.
};

}  // namespace fairfs
