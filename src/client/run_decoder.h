// Decodes the announced part of a lost cell in one step, so that each source disk seeks once for it. See
// journal/base-reads.md.
#pragma once

#include <deque>
#include <map>

#include "client/storage_client.h"
#include "protocol/chunk_messages.h"

namespace fairfs {

// The client's memory for data that no read has asked for yet.
struct ReadAheadBudget {
  std::shared_ptr<uint64_t> used_bytes;
  uint64_t max_bytes = 0;
};

// A run adds each reply to its result and frees it, so it holds only the decoded bytes. That fixes its
// sources, and it fails if one does, or is late. Its readers then decode their own pieces. Each job has its
// own announcements, pieces and runs, so none waits or pays for the requests of another.
class RunDecoder {
 public:
  struct JobChunk {
    JobId job;
    ChunkId id;

    friend auto operator<=>(const JobChunk&, const JobChunk&) = default;
  };

  // A piece that another read has requested.
  struct PendingPiece {
    uint64_t read_id = 0;
    ByteRange range;
  };
  // Returns those of a chunk.
  using PendingPieceLister = std::function<std::vector<PendingPiece>(const JobChunk&)>;

  struct Source {
    ChunkId chunk;
    DiskId disk;
  };

  struct Reader {
    uint64_t id = 0;
    JobChunk chunk;
    ByteRange range;
    std::function<void(std::optional<Buffer>)> done;  // Runs in a later task. Gets nothing if the run fails.
  };

  RunDecoder(Executor& executor, ClusterMapCache& map_cache, StorageClient& storage, ReadAheadBudget budget)
      : executor_(executor), map_cache_(map_cache), storage_(storage), budget_(std::move(budget)) {}
  ~RunDecoder();

  bool empty() const { return runs_.empty(); }
  bool HasMemory() const;
  // Records that this client will read all of the hint's range. Returns false if a run has those bytes.
  bool RecordAnnouncement(const PrefetchChunkRequest& hint);
  // Keeps an announced piece that has been read, as a source for a lost cell later in its stripe.
  void KeepPiece(const JobChunk& chunk, uint64_t offset, const Buffer& data);
  // Frees the pieces in `range` of the members before `chunk`.
  void DropEarlierPieces(const JobChunk& chunk, ByteRange range);
  // Returns false unless a run covers the reader's range.
  bool JoinRun(const Reader& reader);
  // Starts a run at the reader's range, and joins it. Returns false if too little is announced from there on,
  // or if the memory is in use. `request` is as in ChunkReader::Read, and `sources` are enough to decode.
  // The run of a whole cell also keeps or decodes the stripe's later cells, which its stream reads next.
  // The run waits for the pending pieces of earlier cells, in place of requesting them again.
  bool StartRun(const Reader& reader, const BaseMap& base, StorageRequest request,
                std::span<const Source> sources, const PendingPieceLister& list_pending_pieces);
  bool IsAwaited(uint64_t read_id) const { return awaited_parts_.contains(read_id); }
  // Must follow the end of each read. `data` is its piece, or null if it has failed or is cancelled.
  void DeliverPiece(uint64_t read_id, const Buffer* data);
  // Ends an unfinished run that the reader has started, because its requests refer to the reader's handle.
  void Cancel(const JobChunk& chunk, uint64_t reader_id);

 private:
  struct Run;
  using Key = std::pair<JobChunk, uint64_t>;  // The offset is the end of the range.
  using RunMap = std::map<Key, std::shared_ptr<Run>>;

  struct KeptPiece {
    Buffer data;
    TimePoint read_time;
  };
  using PieceMap = std::map<Key, KeptPiece>;

  // The bytes of a pending piece that a run needs.
  struct AwaitedPart {
    Key run_key;
    size_t source_index = 0;
    uint64_t piece_begin = 0;
    ByteRange range;
  };

  // Half of the memory stays free for the cells that readers wait for.
  bool HasSpareMemory(uint64_t length) const { return *budget_.used_bytes + length <= budget_.max_bytes / 2; }
  PieceMap::iterator DropPiece(PieceMap::iterator entry);
  // Adds the bytes at `offset` of a source to `run` and its dependents.
  void AddSourceData(Run& run, size_t source_index, uint64_t offset, std::string_view data);
  // Returns the announcement that contains `offset`, or the end.
  std::map<Key, uint64_t>::iterator FindAnnouncement(const JobChunk& chunk, uint64_t offset);
  RunMap::iterator FindRun(const JobChunk& chunk, ByteRange range);
  Run& AddRun(const JobChunk& chunk, ByteRange range, uint64_t length, const BaseMap& base,
              std::span<const Source> sources);
  // Removes and returns the announced bytes from `offset` on, but at most `max_length`.
  ByteRange TakeAnnouncedRange(const JobChunk& chunk, uint64_t offset, uint64_t max_length);
  void HandleReply(const Key& key, size_t request_index, const Result<StorageReply>& reply);
  // Counts one request or awaited part of the run as done.
  void FinishSourcePart(RunMap::iterator entry);
  // Answers the readers of a finished run, and removes it once all its bytes have been read.
  void ServeReaders(RunMap::iterator entry);
  RunMap::iterator RemoveRun(RunMap::iterator entry);
  void ScheduleCheck();

  Executor& executor_;
  ClusterMapCache& map_cache_;
  StorageClient& storage_;
  const ReadAheadBudget budget_;
  std::map<Key, uint64_t> announced_begins_;
  std::deque<Key> announcement_order_;  // Bounds the former.
  RunMap runs_;
  PieceMap kept_pieces_;
  std::multimap<uint64_t, AwaitedPart> awaited_parts_;  // By the id of their read.
  TimePoint expiry_check_time_;
  bool is_check_scheduled_ = false;
};

}  // namespace fairfs
