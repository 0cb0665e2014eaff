// Carries out logged truncations on the storage servers. Runs on the leader.
#pragma once

#include <set>

#include "metadata/transaction.h"
#include "metadata/truncation_sender.h"

namespace fairfs {

// A truncation proceeds in steps of a few segments. The jobs take turns to start steps, under a limit on the
// objects in progress, so a burst neither overloads the servers nor delays another job's truncation.
class FileTruncator {
 public:
  using TruncationObserver = absl::AnyInvocable<void(FileId)>;

  // `map` is the committed cluster map. `on_truncated` runs when the end of a truncation has been submitted.
  FileTruncator(SpeculativeState& state, Transport& transport, const ClusterMap& map,
                std::vector<Address> follower_addresses, TruncationObserver on_truncated);

  void HandleCommit(const WriteSet& writes);

  // Empties `object` if its group is sealed and its file's layout lacks it, because a restore has undone the
  // allocation of its segment. Does nothing while requests for that group fail.
  void TruncateIfUnused(const ObjectId& object);

  TruncationSender& sender() { return sender_; }
  size_t CountTruncations() const { return truncating_files_.size(); }

 private:
  struct JobQueue {
    std::deque<FileId> waiting_files;
    size_t step_count = 0;  // In progress.
  };

  void StartTruncation(FileId file, JobId job);
  void QueueStep(FileId file, JobId job);
  void ScheduleSteps();
  void StartSteps();
  void StartStep(FileId file, JobId job);
  void EndStep(JobId job);
  // Returns whether the truncation is complete.
  bool RecordTruncatedSegments(FileId file, const std::vector<uint32_t>& indexes,
                               const GroupVersions& versions);

  SpeculativeState& state_;
  Executor& executor_;
  const ClusterMap& map_;
  TruncationObserver on_truncated_;
  TruncationSender sender_;
  std::set<FileId> truncating_files_;
  std::map<JobId, JobQueue> jobs_;
  std::deque<JobId> waiting_jobs_;       // Those with waiting files, in the order of their turns.
  size_t unconfirmed_object_count_ = 0;  // Of the steps that have yet to reach `sender_`.
  bool is_start_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace fairfs
