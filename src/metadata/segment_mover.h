// Moves the unwritten parts of segments away from slow, contended, full and draining disks. Runs on the
// leader.
#pragma once

#include <deque>
#include <map>
#include <tuple>

#include "metadata/cluster_state.h"
#include "protocol/storage_messages.h"
#include "scheduler/move_planner.h"

namespace fairfs {

// A move has three steps:
// 1. Log a new generation in the layout. Clients still get a lower one.
// 2. Seal some of the segment's objects with it. Each reports the stripe units that it holds.
// 3. Log a LayoutMove for the objects that have answered, and give clients the new generation.
// A move can be abandoned at any step: with the new generation and no LayoutMove, the seals have no effect.
// So a new leader has nothing to recover.
class SegmentMover {
 public:
  using MoveObserver = absl::AnyInvocable<void(FileId)>;

  // `on_finished` runs when a move has been submitted or abandoned.
  SegmentMover(SpeculativeState& state, Transport& transport, ClusterState& cluster,
               MoveObserver on_finished);

  uint64_t move_count() const { return move_count_; }

  // Must be applied to each layout that a client gets.
  void HideUnfinishedMove(FileId file, SegmentLayout& layout) const;
  bool IsMoving(FileId file, uint32_t index) const { return moves_.contains({file, index}); }
  bool IsMovingForLink(FileId file, uint32_t index) const {
    const auto move = moves_.find({file, index});
    return move != moves_.end() && move->second.plan.is_for_link;
  }
  // Starts a move for a write at `offset` that has failed with kNoSpace. Returns kNoSpace if no move can
  // help, and does nothing if the disks' reports do not explain the failure.
  Result<void> MoveRefusedWrite(JobId job, const Inode& inode, const SegmentLayout& layout, uint64_t offset);

 private:
  using SegmentKey = std::pair<FileId, uint32_t>;

  struct ReviewState {
    TimePoint next_time;
    std::map<DiskId, TimePoint> overload_times;  // Each review since that time has found the disk overloaded.
  };

  struct Move {
    MovePlan plan;
    bool is_exact = false;
    uint64_t generation = 0;  // Set by step 1.
    uint64_t max_gap = 0;
    size_t pending_seal_count = 0;
    std::vector<GroupId> sealed_groups;
    std::vector<ByteRange> held_ranges;
  };

  // Cached until a later poll. The default arguments give the shares of the disks for any job and file.
  const Result<DesiredPlacement>& GetDesiredPlacement(const LayoutPolicy& policy, const PoolPolicy& pools,
                                                      JobId job = {}, FileId file = {});
  MoveProblem BuildProblem(JobId job, const Inode& inode, const SegmentLayout& layout,
                           const DesiredPlacement& desired) const;
  // `problem` is for the result of GetDesiredPlacement.
  std::optional<MovePlan> PlanSegmentMove(const MoveProblem& problem, const Inode& inode,
                                          const SegmentLayout& layout);

  // `group` holds `offset`.
  Result<void> StartMoveForSpace(JobId job, const Inode& inode, const SegmentLayout& layout, uint64_t offset,
                                 GroupId group);

  // True while reviews find overloads. Otherwise only a sample of the growing segments is reviewed.
  bool IsSearching() const { return executor_.GetTime() < search_end_time_; }
  std::vector<DiskId> ChooseDisksToPoll();
  void PollDisks();
  void QueueReviews(std::vector<GrowingObject> objects);
  void RunReviews();
  void ChargeReview(const SegmentLayout& layout);
  void ReviewSegment(const GrowingObject& growing);

  void StartMove(SegmentKey key, MovePlan plan, bool is_exact);
  void LogGeneration(SegmentKey key);
  void SealObjects(SegmentKey key, uint32_t stripe_unit);
  Duration GetSealTimeout(const GroupInfo& group) const;
  // `latency` is that of a seal in `group` that has succeeded or timed out.
  void RecordSealLatency(GroupId group, Duration latency);
  void LogMove(SegmentKey key);
  void FinishMove(SegmentKey key);

  SpeculativeState& state_;
  Executor& executor_;
  Transport& transport_;
  ClusterState& cluster_;
  MoveObserver on_finished_;
  std::map<std::tuple<std::vector<ServerId>, PoolPolicy, JobId, FileId>, Result<DesiredPlacement>>
      desired_placements_;
  TimePoint placement_expiry_time_;
  uint64_t placement_map_version_ = 0;
  uint64_t placement_link_plan_version_ = 0;
  uint64_t poll_count_ = 0;
  TimePoint search_end_time_ = TimePoint::min();
  TimePoint review_pause_end_time_ = TimePoint::min();  // ChargeReview advances it.
  TimePoint layout_fetch_end_time_ =
      TimePoint::min();  // Until then, writers may fetch the layouts of earlier moves.
  std::deque<GrowingObject> reviews_;
  std::map<SegmentKey, ReviewState> review_states_;
  std::map<SegmentKey, Move> moves_;
  std::map<DiskId, Duration> seal_latencies_;  // The last in any group of the disk.
  uint64_t move_count_ = 0;                    // Of logged moves.
  size_t seal_count_ = 0;                      // Planned by `moves_`.
  Lifetime lifetime_;
};

}  // namespace fairfs
