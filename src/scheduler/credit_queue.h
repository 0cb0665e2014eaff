// Shares one direction of a server's link among jobs. docs/fairness.md describes the algorithm.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <optional>

#include "protocol/scheduling_messages.h"
#include "scheduler/link_window.h"
#include "scheduler/tuning.h"

namespace fairfs {

// What the tag of a job depends on.
struct LinkShare {
  JobId job;
  double weight = 1;
  double cluster_bytes_per_s = 0;  // The job's service on all servers.
  uint32_t server_count = 1;
  bool is_below_reservation = false;  // The job then goes first, and its tag does not advance.
};

struct CreditRequest {
  uint64_t id = 0;  // Unique.
  LinkShare share;
  TimePoint start_time;  // Of the operation. A job's oldest request goes first.
  uint64_t size = 0;
  // False if nothing will report the end of the transfer. The request then only waits for its turn.
  bool is_returned = true;
  ClientId client;
  bool is_copy = false;  // A job's copies and its other payloads take turns.
};

// Grants credit for payloads in the order of the jobs' tags, while the bytes of unreturned credit are below a
// LinkWindow. Performs no I/O. Not thread-safe.
class CreditQueue {
 public:
  // Whether all large payloads should ask for credit.
  bool NeedsCredit() const { return window_.is_limited() || !requests_.empty(); }
  bool HasRoom() const { return granted_bytes_ < window_.GetBytes(rate_.Get(now_)); }
  // Whether a payload without credit keeps those since the last returned credit within the window.
  bool MaySkipCredit(uint64_t size) const {
    return !NeedsCredit() && unconfirmed_bytes_ + size < window_.GetBytes(rate_.Get(now_));
  }

  // Ends credit that is overdue. Must precede the other calls whenever time has passed.
  void AdvanceTime(TimePoint now);
  void Enqueue(const CreditRequest& request);
  // Returns the id of a request that is granted now.
  std::optional<uint64_t> GrantNext();
  // Lasts until the job's next request. Ignores an unknown `id`.
  void MarkBelowReservation(JobId id);
  // The payload has arrived. Returns false for an unknown `id`.
  bool Return(uint64_t id);
  // Withdraws a request, or returns credit that was not used. Ignores an unknown `id`.
  void Cancel(uint64_t id);
  // For a payload without credit. `latency` is optional.
  void RecordTransfer(const LinkShare& share, ClientId client, uint64_t size,
                      std::optional<Duration> latency);

  // Returns how much later than the job's next request one with `start_time` would be granted.
  Duration GetLag(JobId job, TimePoint start_time) const;
  // Returns the time until a new payload of `job` would have arrived at `client`.
  Duration PredictWait(JobId job, ClientId client) const;
  LinkLoad GetLoad() const;

 private:
  // An exponential average.
  class Rate {
   public:
    explicit Rate(Duration time_constant = 300ms) : time_constant_(time_constant) {}

    double Get(TimePoint now) const { return per_second_ * ComputeDecay(now - time_, time_constant_); }
    void Add(double amount, TimePoint now) {
      per_second_ = Get(now) + amount / ConvertToSeconds(time_constant_);
      time_ = now;
    }

   private:
    Duration time_constant_;
    double per_second_ = 0;
    TimePoint time_;
  };

  struct Job {
    LinkShare share;
    double tag = 0;
    absl::btree_set<std::tuple<bool, TimePoint, uint64_t>> requests;  // `is_copy`, start time and id.
    bool is_copy_next = false;
    uint64_t waiting_bytes = 0;
    Rate rate{kAverageTime};
    TimePoint use_time;
    TimePoint grant_time;
  };

  struct Credit {
    uint64_t size = 0;
    TimePoint grant_time;
    std::optional<ClientId> client;  // Absent for a copy, whose sender is limited by its own link.
    uint64_t window_bytes = 0;       // What it occupies. Zero once it is overdue.
  };

  struct Client {
    // Moving averages. The second omits the time that the bytes need on this link.
    Duration latency{};
    Duration delay{};
    bool was_late = false;
    TimePoint sample_time;
  };

  // The unreturned credit of one client.
  struct Transit {
    size_t credit_count = 0;
    TimePoint progress_time;
  };

  // Returns the part of the client's latency that this link explains, which is 1 unless the client is slow.
  double GetLinkFraction(std::optional<ClientId> id) const;
  Job& TouchJob(const LinkShare& share);
  void Charge(Job& job, uint64_t size);
  void SetTag(Job& job, double tag);
  CreditRequest RemoveRequest(uint64_t id);
  void AddCredit(uint64_t id, uint64_t size, std::optional<ClientId> client);
  void RemoveCredit(uint64_t id);
  void RecordClientLatency(ClientId id, uint64_t size, Duration latency);
  void RecordArrival(std::optional<ClientId> client, uint64_t size, std::optional<Duration> latency);
  void ExpireCredits();
  void RebaseTags();
  double ComputeMeanLatencySeconds() const;

  TimePoint now_;
  LinkWindow window_;
  absl::node_hash_map<JobId, Job> jobs_;
  absl::btree_set<std::pair<double, JobId>> backlogged_jobs_;  // By tag.
  absl::flat_hash_map<uint64_t, CreditRequest> requests_;
  uint64_t waiting_bytes_ = 0;
  // Tags are relative to the virtual time at the rebasing before last, which bounds a job's credit.
  double virtual_time_ = 0;
  double last_virtual_time_ = 0;
  TimePoint rebase_time_;

  absl::flat_hash_map<uint64_t, Credit> credits_;
  std::deque<uint64_t> granted_ids_;  // In order of their grants. Some have been returned.
  std::deque<uint64_t> overdue_ids_;  // Likewise.
  uint64_t granted_bytes_ = 0;
  uint64_t unconfirmed_bytes_ = 0;
  TimePoint progress_time_;  // When credit was last returned, or granted after a pause.
  absl::flat_hash_map<ClientId, Client> clients_;
  absl::flat_hash_map<ClientId, Transit> transits_;
  // The lowest Client::latency since the last rebasing, and in the interval before.
  Duration min_client_latency_ = Duration::max();
  Duration last_min_client_latency_ = Duration::max();
  double overdraft_bytes_ = 0;  // What starving jobs may get ahead of their tags.
  Rate rate_;
  Rate sample_rate_;
  Rate latency_sum_rate_;
};

}  // namespace fairfs
