// Delivers the truncations of objects to their primaries, in batches for each group. Runs on the leader.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "common/executor.h"
#include "common/lifetime.h"
#include "protocol/storage_messages.h"

namespace fairfs {

using GroupVersions = std::map<GroupId, Version>;  // See TruncateObjectsReply::version.

class TruncationSender {
 public:
  using Completion = absl::AnyInvocable<void(const GroupVersions&)>;

  // `map` is the committed cluster map. `on_progress` runs after GetBacklog has fallen.
  TruncationSender(Executor& executor, Transport& transport, const ClusterMap& map,
                   std::vector<Address> follower_addresses, Task on_progress);

  // Repeats the request for each object until it succeeds, and then runs `done` from a later task. The
  // objects belong to committed groups, and are created if they are absent. Jobs take turns in each group.
  void TruncateObjects(JobId job, const std::vector<ObjectId>& objects, uint64_t generation, uint64_t size,
                       Completion done);

  // Returns the number of objects that are queued or in flight, without those of failing groups.
  size_t GetBacklog() const { return backlog_; }
  // Whether the last request for `group` failed as a whole, and is being repeated.
  bool IsFailing(GroupId group) const;

 private:
  // One call of TruncateObjects.
  struct Call {
    JobId job;
    size_t remaining_count = 0;
    Completion done;
    GroupVersions versions;
  };

  struct Item {
    ObjectTruncation truncation;
    std::shared_ptr<Call> call;
  };

  // A primary's heartbeats do not prove that it accepts connections from this host.
  enum class Route : uint8_t { kDirect, kThroughMember, kOutsideGroup };

  struct Batch {
    std::vector<Item> items;
    size_t unanswered_count = 0;  // Of its requests, one for each address of the route.
  };

  struct GroupQueue {
    std::map<JobId, std::deque<Item>> waiting;
    JobId last_job;                     // Whose item was sent last.
    std::map<uint64_t, Batch> batches;  // In flight, by id.
    size_t item_count = 0;              // Of both.
    Epoch epoch;                        // Of `batches`.
    Route route = Route::kDirect;
    std::optional<TimePoint> failure_time;  // Every request since then has failed.
    bool is_send_scheduled = false;
  };

  void QueueItem(GroupId group, Item item);
  static Item TakeNextItem(GroupQueue& queue);
  void ScheduleSend(GroupId group, Duration delay);
  void SendBatches(GroupId group);
  std::vector<Address> ListAddresses(const GroupInfo& group, Route route);
  void HandleReply(GroupId group, uint64_t batch_id, const Result<TruncateObjectsReply>& reply);
  void HandleFailure(GroupId group);
  // Returns the items in flight to the front of the queue, so that their replies are ignored.
  static void AbandonBatches(GroupQueue& queue);
  // A former primary may never answer, so its batches do not wait for their timeout.
  void ResendToNewEpochs();

  Executor& executor_;
  Transport& transport_;
  const ClusterMap& map_;
  const std::vector<Address> follower_addresses_;
  Task on_progress_;
  std::map<GroupId, GroupQueue> queues_;
  size_t backlog_ = 0;
  uint64_t last_batch_id_ = 0;
  uint64_t checked_map_version_ = 0;
  Lifetime lifetime_;
};

}  // namespace fairfs
