// The requests with which one disk maintains its chunks.
#pragma once

#include <functional>

#include "common/coroutine.h"
#include "erasure/partial_piece.h"
#include "protocol/chunk_repair_messages.h"
#include "protocol/leader_client.h"
#include "replication/group_context.h"
#include "store/chunk_store.h"

namespace fairfs {

// Runs `work` on another thread, and then `done` on the caller's executor.
using BackgroundRunner = std::function<void(Task work, Task done)>;

// Each call makes one attempt, and fails with kUnavailable at once if the map has the disk as down.
class ChunkPeers {
 public:
  // The references must outlive this object.
  ChunkPeers(DiskContext& disk, LeaderClient& leader) : disk_(disk), leader_(leader) {}

  DiskContext& disk() const { return disk_; }
  ChunkStore& GetLocalChunks() const { return disk_.GetStore().GetChunks(); }

  // Returns the chunks of `member` on `holder`, in order of base.
  Coroutine ListChunks(DiskId holder, MemberId member, Callback<std::vector<ChunkSummary>> done);
  // Tries each holder of each member of the set, and `first_holder` first.
  Coroutine ReadDescription(CodeSet set, DiskId first_holder, ChunkId first_chunk,
                            Callback<ChunkDescription> done);
  // Reads the intact blocks as kRepairJob, and waits for its admission.
  Coroutine ReadPiece(DiskId holder, ChunkId chunk, FileId file, ByteRange range,
                      Callback<PartialPiece> done);
  // Lets `holder` read `range` in one run, however the requests for its pieces interleave with others.
  void AnnounceRead(DiskId holder, const ChunkId& chunk, FileId file, ByteRange range);
  // Returns a state for each of `bases`, of which there may be any number.
  Coroutine GetLiveness(std::vector<BaseId> bases, Callback<std::vector<BaseLiveness>> done);
  // Returns the committed bases that use `set`. It makes the leader read every base.
  Coroutine ListBases(CodeSetId set, Callback<std::vector<ChunkDescription>> done);

 private:
  template <typename Request>
  void Send(const Request& request, ReplyCallback<Request> done);
  // Waits for the disk's repair window. Fails if another read from the same disk times out meanwhile.
  Coroutine SendRead(const ReadChunkRequest& request, ReplyCallback<ReadChunkRequest> done);

  DiskContext& disk_;
  LeaderClient& leader_;
  std::map<DiskId, uint64_t> timeout_counts_;  // Of reads.
  Lifetime lifetime_;  // `leader_` belongs to the shard, which outlives a closed disk.
};

inline auto AwaitDelay(Executor& executor, const Duration& delay) {
  return AwaitTask([&executor, &delay](Task resume) { executor.ScheduleAfter(delay, std::move(resume)); });
}

}  // namespace fairfs
