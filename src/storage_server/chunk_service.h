// Serves the requests of protocol/chunk_messages.h, except reads, for the disks of one shard.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "storage_server/request_admitter.h"
#include "storage_server/upload_queue.h"
#include "store/chunk_store.h"

namespace fairfs {

// Chunks are immutable and their ids are never reused, so no request needs an epoch or a lease.
class ChunkService {
 public:
  // Returns the disk if it is online.
  using DiskFinder = std::function<Result<ServedDisk*>(DiskId)>;

  // The arguments must outlive this object.
  ChunkService(Executor& executor, Dispatcher& dispatcher, RequestAdmitter& admitter, DiskFinder find_disk);

  // Ends the uploads to `disk`. Must precede its destruction.
  void ForgetDisk(const ServedDisk& disk);

 private:
  struct Upload {
    const ServedDisk* disk = nullptr;
    ChunkId chunk;
    FileId file;
    JobId job;
    std::unique_ptr<ChunkWriter> writer;
    TimePoint request_time;             // Of the latest one.
    std::set<uint64_t> written_pieces;  // Hashes of their offsets and checksums.
  };

  // Also refuses a sender from before a restore, or of another file system.
  Result<ServedDisk*> FindDisk(DiskId id, const FileSystemIdentity& sender) const;
  Result<std::pair<ServedDisk*, Upload*>> FindUpload(const UploadTarget& target);

  Result<EmptyReply> CreateChunk(const CreateChunkRequest& request);
  void GrantUpload(const UploadGrantRequest& request, Callback<UploadGrantReply> done);
  void WriteChunk(WriteChunkRequest request, Buffer payload, ReplyCallback<WriteChunkRequest> done);
  void SealChunk(const SealChunkRequest& request, Callback<SealChunkReply> done);
  void DeleteChunks(DeleteChunksRequest request, Callback<EmptyReply> done);

  Executor& executor_;
  RequestAdmitter& admitter_;
  const DiskFinder find_disk_;
  std::map<UploadTarget, Upload> uploads_;  // Sealed ones stay, for repeated requests.
  UploadQueue upload_queue_{executor_};
  Lifetime lifetime_;
};

}  // namespace fairfs
