// The background work on one disk's chunks: counting, scrubbing, repair and collection.
#pragma once

#include "storage_server/chunk_collector.h"
#include "storage_server/scrub_pacer.h"

namespace fairfs {

class ChunkMaintenance {
 public:
  // The references must outlive this object, and this object the run of the executor.
  ChunkMaintenance(DiskContext& disk, LeaderClient& leader, Duration scrub_period, uint32_t min_cell_size,
                   BackgroundRunner run_in_background);

  // Starts no further work, because the disk has gone offline.
  void Stop() { is_stopped_ = true; }

  MemberRepairer& repairer() { return repairer_; }
  uint64_t CountStoredBytes() const;
  ChunkReport BuildReport() const;

 private:
  Coroutine CountChunks();
  Coroutine ScrubChunks();
  // Returns the chunk that a scrub without interruptions would have reached by now, so that restarts do not
  // leave the same chunks unverified.
  ChunkId FindScrubStart() const;

  DiskContext& disk_;
  const Duration scrub_period_;
  const BackgroundRunner run_in_background_;
  ChunkPeers peers_;
  MemberRepairer repairer_;
  ChunkCollector collector_{peers_, repairer_};
  std::vector<StoredMember> stored_members_;
  uint64_t counted_version_ = 0;
  bool is_stopped_ = false;
};

}  // namespace fairfs
