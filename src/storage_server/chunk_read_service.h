// Serves the reads of chunks, and their announcements, for the disks of one shard.
#pragma once

#include "protocol/base_lookup_messages.h"
#include "security/capability_key.h"
#include "storage_server/chunk_service.h"

namespace fairfs {

class ChunkReadService {
 public:
  // The arguments must outlive this object.
  ChunkReadService(Executor& executor, Transport& transport, Dispatcher& dispatcher, const ClusterMap& map,
                   const CapabilityKey& capability_key, RequestAdmitter& admitter,
                   ChunkService::DiskFinder find_disk);

 private:
  Result<void> CheckAccess(const Peer& peer, const Capability& capability, FileId file, JobId job) const;
  // Fails with kNotFound unless the disk has `chunk` of `file`.
  Result<std::pair<ServedDisk*, ChunkSummary>> FindChunk(DiskId disk_id, const ChunkId& chunk,
                                                         FileId file) const;
  void RelayRead(ReadChunkRequest request, ReplyCallback<ReadChunkRequest> done);
  void ReadChunk(const ReadChunkRequest& request, ReplyCallback<ReadChunkRequest> done);
  Result<EmptyReply> PrefetchChunk(const Peer& peer, const PrefetchChunkRequest& request);
  void DescribeBase(const Peer& peer, const DescribeBaseRequest& request, Callback<ChunkDescription> done);

  Executor& executor_;
  Transport& transport_;
  const ClusterMap& map_;
  const CapabilityKey& capability_key_;
  RequestAdmitter& admitter_;
  const ChunkService::DiskFinder find_disk_;
};

}  // namespace fairfs
