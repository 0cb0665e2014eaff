// Orders the jobs of one disk by their tags. docs/fairness.md explains why shares and waits are bounded.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <optional>

#include "scheduler/job_weights.h"

namespace fairfs {

// The waiting work of a job.
struct QueueHead {
  TimePoint arrival_time;  // Of the oldest request.
  // The wait of that request in its client. It counts as age.
  Duration client_wait{};
  // If true, the job is also served once that request's age, with `client_wait`, reaches kMaxDeadlineWait.
  bool has_end_to_end_deadline = false;
  double penalty_seconds = 0;  // Added to the tag, in seconds of the job's share.

  // Present if the next request is a fragment of an operation that spans many disks.
  std::optional<WallTime> ordering_key;
  bool can_preempt = false;
  bool is_aging = true;
  bool is_exempt_from_limit = false;
  bool is_suspended = false;  // Only the deadline can choose the job. See Coscheduler.
};

// One job's state in a TagQueue. A tag is cluster-wide cost divided by weight.
class JobTags {
 public:
  explicit JobTags(JobId job) : job_(job) {}

  JobId job() const { return job_; }
  const JobShare& share() const { return share_; }
  const std::optional<QueueHead>& head() const { return head_; }
  // Returns the cluster-wide rate that this disk's other jobs leave to the job.
  double GetShareCostPerSecond() const { return share_.weight * tag_per_s_; }

 private:
  friend class TagQueue;

  double GetWeightTag() const { return weight_tag_ + estimated_cost_ / share_.weight; }
  double GetFloorTag() const { return floor_tag_ + GetFloorOffset(request_cost_); }
  // Returns when the job is no longer at its limit on this disk. The limit must not be 0.
  TimePoint GetLimitTime() const;
  // The rest return differences of tags.
  double GetMaxDebt() const;
  // Returns what a request adds to the tag beyond the tolerance. It is zero unless the job is owed only a few
  // requests in a second.
  double GetPacingInterval(double request_cost) const;
  // Returns the credit that such a job needs for its next request on this disk.
  double GetAdmissionOffset(double request_cost, double disk_phase) const;
  double GetFloorOffset(double request_cost) const {
    return GetPacingInterval(request_cost) * floor_multiplier_;
  }

  const JobId job_;
  JobShare share_;
  double tag_per_s_ = 0;
  // The cluster-wide cost for each unit of cost here, as the floor tag counts it.
  double floor_multiplier_ = 1;
  double bytes_per_cost_ = 1;
  double request_cost_ = 0;
  double disk_phase_ = 0;
  Duration limit_lead_{};
  // When the work that was admitted without regard to the limit has been served.
  TimePoint limit_start_time_ = TimePoint::max();
  std::optional<QueueHead> head_;

  // These three cover the confirmed service. Bounds apply only to them, so that withdrawing an estimate
  // takes back exactly what it added.
  double weight_tag_ = 0;
  TimePoint reservation_tag_;
  TimePoint limit_tag_;
  double estimated_cost_ = 0;
  // Advances only by service on this disk, and replaces the weight tag while it is lower.
  double floor_tag_ = 0;

  // The keys under which the job is in the queue's indexes.
  std::optional<double> indexed_key_;
  std::optional<TimePoint> indexed_reservation_time_;
  std::optional<TimePoint> indexed_limit_time_;
};

// What a job is owed. It changes slowly.
struct Entitlement {
  JobShare share;
  double cost_per_s = 1;        // The cluster-wide rate if the job is backlogged here.
  double floor_cost_per_s = 1;  // The rate on this disk that the job gets whatever it gets elsewhere.
  double bytes_per_cost = 1;    // Converts the service for which no counters have arrived.
  double request_cost = 0;      // Of a typical request.
  // Random in [0, 1). Of a job's disks, the one with the lowest value admits its next large request.
  double disk_phase = 0;
  double disk_count = 1;     // The disks at which the job is active.
  double request_bytes = 0;  // Of a typical request. A copy of a write counts half.
  double wait_seconds = 0;   // Of the oldest request that is queued or deferred here.
};

enum class TurnReason : uint8_t {
  kTag,
  kOrderingKey,  // The oldest striped operation among jobs with nearly the lowest tag.
  kPreemption,   // The interrupted turn continues afterwards.
  kReservation,
  kDeadline,  // Serve the job's oldest request first.
};

struct TagChoice {
  JobTags* job = nullptr;
  TurnReason reason = TurnReason::kTag;
};

// Asks for the queue behind which a new request would wait for `wait_seconds`.
struct AllowanceQuery {
  double wait_seconds = 0;
  double request_cost = 0;
  Duration client_wait{};
  double multiplier = 1;      // The job's cluster-wide cost for each unit of cost on this disk.
  double bytes_per_cost = 1;  // Of the request.
  bool ignores_limit = false;
};

// The cost on this disk that a job may have queued, and the rate at which the queue drains.
struct Allowance {
  double cost = 0;  // Negative while the job's debt alone is too long a wait.
  double cost_per_s = 1;
};

// Has no clock, no requests and no knowledge of the disk. Each call takes time logarithmic in the number of
// jobs that have a head. The caller owns the JobTags, which must not move or be destroyed while they have
// one.
class TagQueue {
 public:
  static constexpr Duration kMaxDeadlineWait = 1500ms;

  // Must be followed by SetEntitlement for each job that has a head.
  void StartRound(TimePoint now) {
    aging_time_ = now;
    round_virtual_time_ = virtual_time_;
  }
  // Call for each active job in each round, and before a job's first use. Applies the bounds on credit and
  // debt.
  void SetEntitlement(JobTags& job, const Entitlement& entitlement, TimePoint now);
  // Takes away the part of the credit that a job may not bring back from idleness.
  void RestartJob(JobTags& job, Duration idle_time, TimePoint now);
  void SetHead(JobTags& job, const std::optional<QueueHead>& head, TimePoint now);

  // Adds `confirmed_cost` to the job's cluster-wide service, and replaces the estimate of the service since.
  // `confirmed_bytes` defaults to `confirmed_cost` times Entitlement::bytes_per_cost.
  void UpdateService(JobTags& job, double confirmed_cost, double estimated_cost, TimePoint now,
                     std::optional<double> confirmed_bytes = std::nullopt);
  // Counts `bytes` against the limit alone.
  void ChargeLimit(JobTags& job, double bytes, TimePoint now);
  // Call once in each round. Forgives a little of the debt beyond what the job has on its average disk, where
  // its requests wait for `mean_wait_seconds`.
  void ForgiveDebt(JobTags& job, double mean_wait_seconds, TimePoint now);
  // Records service on this disk.
  void AdvanceFloor(JobTags& job, double local_cost, TimePoint now);

  // Once the oldest head has waited for `wait`, its job precedes all others.
  void SetDeadlineWait(Duration wait) { deadline_wait_ = wait; }
  // Returns the job to serve, or none if every job with a head is at its limit or suspended.
  TagChoice ChooseJob(TimePoint now);
  // Advances the virtual time to the lowest tag. Call when the job of ChooseJob starts its turn.
  void StartTurn(TimePoint now);
  // Returns the job with the oldest head among those that can preempt and have credit, or nullptr.
  JobTags* FindPreemptingJob() const;
  JobTags* FindOldestJob() const { return by_arrival_.empty() ? nullptr : by_arrival_.begin()->second; }
  // Returns when ChooseJob will return a job, or TimePoint::max().
  TimePoint GetRetryTime() const;
  static bool IsAtLimit(const JobTags& job, TimePoint now);
  // Returns the job's debt in seconds of its share. Credit is negative.
  double GetDebtSeconds(const JobTags& job) const {
    return (job.GetWeightTag() - virtual_time_) / job.tag_per_s_;
  }
  // Returns true if the job's aged tag is not ahead of the virtual time.
  bool IsDue(const JobTags& job, TimePoint now) const;
  // Returns true if a new request of `job` with this penalty would precede the head of `other`.
  bool WouldPrecede(const JobTags& job, double penalty_seconds, const JobTags& other, TimePoint now) const;

  Allowance ComputeAllowance(const JobTags& job, const AllowanceQuery& query, TimePoint now) const;

  // The tags lose precision if this returns true. The caller then passes every job to RebaseJob, and calls
  // FinishRebase.
  bool NeedsRebase(const JobTags& job) const;
  void RebaseJob(JobTags& job) const;
  void FinishRebase() { virtual_time_ = 0; }

 private:
  template <typename Key>
  using Index = absl::btree_map<std::pair<Key, JobId>, JobTags*>;

  static double GetTag(const JobTags& job) { return std::min(job.GetWeightTag(), job.GetFloorTag()); }
  double GetAgedTag(const JobTags& job, TimePoint now) const;
  static void UpdateLimit(JobTags& job, const Entitlement& entitlement, TimePoint now);
  void IndexJob(JobTags& job, TimePoint now);
  void UnindexJob(JobTags& job);

  double virtual_time_ = 0;  // The lowest aged tag at the start of a turn. It never decreases.
  // The keys of `by_tag_` follow the aged tags at about `aging_time_`, less the virtual time of that moment.
  TimePoint aging_time_;
  double round_virtual_time_ = 0;
  Duration deadline_wait_ = kMaxDeadlineWait;
  Index<double> by_tag_;
  Index<TimePoint> by_reservation_;
  Index<TimePoint> by_limit_;  // The jobs at their limit, which are only in this and in `by_arrival_`.
  Index<TimePoint> by_arrival_;
  Index<TimePoint> by_end_to_end_deadline_;
  Index<TimePoint> preempting_;
  Index<WallTime> by_ordering_key_;
};

}  // namespace fairfs
