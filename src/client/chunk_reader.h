// Reads pieces of chunks, and decodes those whose disk is down, slow or lacks them.
#pragma once

#include <map>

#include "client/run_decoder.h"

namespace fairfs {

struct ChunkPiece {
  std::shared_ptr<const BaseMap> base;
  ChunkId chunk;    // A data chunk of `base`.
  ByteRange range;  // Of the chunk. Aligned to kChecksumBlockSize, and at most kMaxPieceLength long.
};

class ChunkReader {
 public:
  ChunkReader(Executor& executor, Transport& transport, ClusterMapCache& map_cache, StorageClient& storage,
              ReadAheadBudget budget);
  ~ChunkReader();

  // Returns the bytes of `piece` up to the end of its chunk. `request` supplies the file, the capability, the
  // tag, the deadline and the source. Tries each member once. Fails with kCorrupt if too many have lost the
  // same block, which also happens once the base is deleted, and with kUnavailable if another call may
  // succeed. `done` runs in a later task.
  uint64_t Read(ChunkPiece piece, StorageRequest request, Callback<Buffer> done);
  // The callback of the read is destroyed. Has no effect after the read has completed.
  void Cancel(uint64_t read_id);
  // Sends `hint`, which names a data chunk of `base`, to the disks that a read of its range would use now.
  // With `is_own_read`, this client will read all of that range, and may therefore decode it in one run.
  void SendHint(const std::shared_ptr<const BaseMap>& base, PrefetchChunkRequest hint, bool is_own_read);

 private:
  struct PendingRead;
  struct Source;

  // Returns null if the cluster map does not have the set of `chunk` yet.
  const CodeSet* FindSet(const BaseRecord& base, const ChunkId& chunk) const;
  // Returns the disks of a member that are up, the most promising first.
  absl::InlinedVector<DiskId, 2> ListDisks(const CodeSetMember& member, const ChunkId& chunk);
  // True if the disk is expected to answer a read of `chunk` with data, and soon.
  bool IsPromising(DiskId disk, const ChunkId& chunk);
  void RecordAbsence(DiskId disk, const ChunkId& chunk);

  void StartRead(PendingRead& read);
  Source DescribeSource(const PendingRead& read, uint8_t member_index);
  RunDecoder::Reader DescribeRunReader(const PendingRead& read);
  std::vector<RunDecoder::PendingPiece> ListPendingPieces(const RunDecoder::JobChunk& chunk) const;
  // Keeps the data of `read` if a later cell of its stripe may have to be decoded.
  void KeepForDecoding(const PendingRead& read);
  // Returns true if a run will answer `read`.
  bool DecodeInRun(PendingRead& read);
  // Completes `read`, or sends the requests that it needs now.
  void AdvanceRead(PendingRead& read);

  void ReadSource(PendingRead& read, Source& source);
  void HandleReply(PendingRead& read, Source& source, Result<StorageReply> reply);
  void DecodePiece(PendingRead& read);
  // Continues with the first half of the piece, because the members may be damaged in different blocks.
  void SplitRead(PendingRead& read);
  void FinishPart(PendingRead& read, Buffer data);
  void FailRead(PendingRead& read);
  void CancelRequest(Source& source);
  void CancelRequests(PendingRead& read);
  void CompleteRead(PendingRead& read, Result<Buffer> result);
  void ScheduleCheck();
  void CheckReads();

  Executor& executor_;
  Transport& transport_;
  ClusterMapCache& map_cache_;
  StorageClient& storage_;
  RunDecoder runs_;
  absl::btree_map<uint64_t, std::unique_ptr<PendingRead>> reads_;
  uint64_t last_read_id_ = 0;
  std::map<std::pair<DiskId, ChunkId>, TimePoint> absence_times_;  // Of recent kNotFound replies.
  bool is_check_scheduled_ = false;
};

}  // namespace fairfs
