// Reads the announced ranges of chunks in long runs. See journal/base-reads.md.
#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "storage_server/job_state.h"

namespace fairfs {

struct ChunkHint {
  ObjectId object;
  ByteRange range;  // Of the object.
  TimePoint need_time;
  bool is_withdrawn = false;
};

// A run is a series of contiguous device reads of one job. It starts at the job's oldest waiting request or,
// if there is none, at the announced range that is needed first. It takes memory only as it advances, so a
// reader that keeps up with it needs almost none. Announced data stays pinned until it has been requested.
class ChunkReadAhead {
 public:
  ChunkReadAhead(Executor& executor, Store& store, ReadCache& cache, uint64_t budget_bytes)
      : executor_(executor), store_(store), cache_(cache), budget_bytes_(budget_bytes) {}

  void AddHint(JobState& job, const ChunkHint& hint);
  // Reports a request for a chunk, after its own blocks have been pinned.
  void HandleRead(const JobState& job, const ReadPlan& plan);
  // True if a run of `job` has taken memory for the byte at `offset`.
  bool IsFetched(JobId job, const ObjectId& object, uint64_t offset) const;
  // Returns the address of the queued blocks that `job` should read next, unless they are not part of a run.
  std::optional<uint64_t> ChooseAddress(JobState& job, uint64_t max_read_length);
  // Reports that `job` has submitted a read from that address up to `end_address`.
  void AdvanceRun(const JobState& job, uint64_t end_address);
  // Queues blocks for the jobs that have none, as far as the memory allows, and appends those to `changed`.
  void RefillQueues(uint64_t max_read_length, std::vector<JobState*>& changed);
  // Forgets the ranges that nobody has come for. Must be called periodically.
  void ExpireHints();

  uint64_t prefetched_bytes() const { return prefetched_bytes_; }
  uint64_t unused_bytes() const { return unused_bytes_; }

 private:
  using PieceKey = std::pair<ObjectId, uint64_t>;  // The object's offset, rounded down to a whole piece.

  struct Piece {
    ByteRange range;            // Covers all hints.
    uint64_t unread_bytes = 0;  // Counts a byte once for each hint.
    TimePoint need_time;
    TimePoint expiry_time;
    uint64_t fetched_end = 0;  // The blocks of `range` below this are in `chunks`.
    ChunkList chunks;
    uint64_t pinned_bytes = 0;
    std::vector<std::shared_ptr<void>> zone_pins;  // Until `chunks` have been read.
  };
  using PieceMap = std::map<PieceKey, Piece>;

  struct Run {
    ObjectId object;
    uint64_t offset = 0;  // Of the next read, which is at `address`.
    uint64_t address = 0;
    bool is_demanded = false;  // A request has waited for it.
    uint64_t length = 0;
  };

  struct JobHints {
    JobState* job = nullptr;
    PieceMap pieces;
    absl::btree_set<std::pair<TimePoint, PieceKey>> unfetched_pieces;  // By `need_time`.
    uint64_t pinned_bytes = 0;
    std::optional<Run> run;
  };

  JobHints& GetHints(JobState& job);
  // Subtracts `range` from the unread bytes of the pieces.
  void ConsumeRange(JobHints& hints, const ObjectId& object, ByteRange range);
  // Returns the address of the next blocks of the run, which it has queued if necessary.
  std::optional<uint64_t> ContinueRun(JobHints& hints, uint64_t max_read_length);
  void StartDemandedRun(JobHints& hints, const Chunk& chunk, bool may_rewind, uint64_t max_read_length);
  bool StartAnnouncedRun(JobHints& hints, uint64_t max_read_length);
  // Unpins the pieces that are needed last until another fits in the budget. Returns false if it cannot.
  bool ReclaimMemory(const ObjectId& spared_object);
  bool HasRoom(const JobHints& hints, uint64_t length);
  // Queues the rest of a piece. Returns its address, unless it has released the piece.
  std::optional<uint64_t> FetchPiece(JobHints& hints, PieceMap::iterator entry, uint64_t max_read_length);
  // Only a run that reaches the piece fetches it again.
  void UnpinPiece(JobHints& hints, PieceMap::iterator entry);
  PieceMap::iterator ReleasePiece(JobHints& hints, PieceMap::iterator entry);

  Executor& executor_;
  Store& store_;
  ReadCache& cache_;
  const uint64_t budget_bytes_;
  std::map<JobId, JobHints> jobs_;
  uint64_t pinned_bytes_ = 0;
  uint64_t prefetched_bytes_ = 0;
  uint64_t unused_bytes_ = 0;
};

}  // namespace fairfs
