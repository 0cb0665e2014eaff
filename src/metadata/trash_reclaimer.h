// Deletes trash before its expiry when disks lack space. journal/trash.md has the reasons.
#pragma once

#include <deque>

#include "metadata/cluster_state.h"
#include "metadata/space_deficit.h"
#include "metadata/space_demand.h"
#include "protocol/space_messages.h"
#include "protocol/trash_messages.h"

namespace fairfs {

// A *pass* goes through the trash in order of expiry, in *rounds*. Each round asks the disks that lack space
// how much they have free and how much the next files hold there, and deletes those that reduce a deficit.
class TrashReclaimer {
 public:
  TrashReclaimer(SpeculativeState& state, Transport& transport, const ClusterState& cluster);

  // Makes requests wait for the space that any deletion or truncation frees, also without trash.
  void HandleCommit(const WriteSet& writes);

  // Call this for a request that has failed for lack of space. Returns whether it should be repeated, which
  // it should until a pass that began after its first failure has found nothing to free on its disks.
  bool ReclaimForRequest(Transaction& transaction, ClientId client, const SpaceDemand& demand);

 private:
  struct DiskState {
    std::optional<uint64_t> reported_free_bytes;  // From its last report to this leader without a failure.
    uint64_t demanded_bytes = 0;                  // The highest SpaceDemand since the last pass began.
    // Deleted files that still held bytes here at the last measurement.
    std::vector<FileId> deleted_files;
    // The latest deletions since the last pass began. The next adds them to `deleted_files`.
    std::deque<FileId> new_deleted_files;
    bool has_deleted_chunks = false;
    TimePoint deletion_time;
    bool has_gained_space = false;  // Since `exhausted_pass`, so its report may be out of date.
    // The last pass that has left nothing to delete here, and the free space that it has measured.
    uint64_t exhausted_pass = 0;
    uint64_t exhausted_free_bytes = 0;
    // No entry up to this sequence has bytes here. That holds while the disk is too full to get any.
    uint64_t scanned_sequence = 0;
  };

  // A disk that a pass measures.
  struct Target {
    // The free space that requests or repairs need. Zero once the disk has had it, since the pass has then
    // skipped the disk's files.
    uint64_t needed_bytes = 0;
    std::optional<uint64_t> free_bytes;  // Of this round, with those that deletions are about to free.
  };

  struct Candidate {
    TrashKey key;
    FileId file;
    bool has_bases = false;
  };

  struct Pass {
    TimePoint start_time;
    bool has_demand = false;
    std::map<DiskId, Target> targets;
    std::set<PoolId> pools;               // That have lacked a part of their reserve in each round.
    uint64_t skipped_sequence = 0;        // See DiskState::scanned_sequence.
    uint64_t scanned_sequence = 0;        // Becomes that of the targets if the pass reaches the end.
    std::optional<std::string> next_key;  // In Table::kTrashExpiry. Absent at the end.

    std::vector<Candidate> candidates;  // Of this round.
    std::map<FileId, std::vector<std::pair<DiskId, uint64_t>>> stored_bytes;
    size_t request_count = 0;
  };

  struct WaitingRequest {
    uint64_t first_pass = 0;
    TimePoint refusal_time;  // The last.
  };

  void RecordReports();
  // From the reports, or else from the present round.
  std::vector<DiskSpace> ListDiskSpaces() const;
  void StartPass();
  void CollectCandidates();
  void MeasureTargets();
  void RecordMeasurement(DiskId disk, const MeasureFilesReply& reply);
  void DiscardCandidates();
  // Returns false if the pass has nothing left to achieve.
  bool DropSatisfiedTargets(const std::map<PoolId, uint64_t>& deficits);
  void FinishPass(bool has_scanned_all);

  SpeculativeState& state_;
  Executor& executor_;
  Transport& transport_;
  const ClusterState& cluster_;
  std::vector<DiskState> disks_;  // Indexed by disk id.
  std::map<std::tuple<ClientId, FileId, uint64_t>, WaitingRequest> waiting_requests_;
  bool has_demand_ = false;  // Since the last pass began.
  uint64_t pass_count_ = 0;  // The number of the last pass that began.
  std::optional<Pass> pass_;
  TimePoint next_pass_time_ = TimePoint::min();  // Unless a request waits.
  Lifetime lifetime_;
};

}  // namespace fairfs
