// Slows a job that is filling a flash drive to the rate at which its data migrates.
#pragma once

#include <array>
#include <map>

#include "common/lifetime.h"
#include "storage_server/served_disk.h"

namespace fairfs {

// Spilling would take two copies' worth of the hard disks' time from the migration, and make each write wait
// for a flush there. The pacer delays only replies, so it changes neither the order nor the durability of
// writes. See journal/migration.md.
class WritePacer {
 public:
  explicit WritePacer(Executor& executor);

  // Call for each write that `disk` has stored as the primary. Runs `reply` once the drive has room for the
  // job, or else within a second. If the drive frees nothing for two, the job is not paced until it does, and
  // may spill. `disk` must outlive this object.
  void PaceReply(ServedDisk& disk, JobId job, const ObjectId& object, Task reply);

 private:
  struct Queue {
    std::vector<Task> replies;
    TimePoint deadline;
  };

  // Of one job on one drive.
  struct State {
    ServedDisk* disk = nullptr;
    JobId job;
    std::array<Queue, 2> queues;  // The second is for writers that are ahead of others in their file.
    ObjectId last_object;         // The lowest segment that was written lately.
    TimePoint last_object_time;
    uint64_t free_bytes = 0;  // The lowest since `progress_time`.
    TimePoint progress_time;  // When `free_bytes` last rose, or the job began to wait.
    bool is_exempt = false;
    bool is_check_scheduled = false;
  };

  void ObserveFreeBytes(State& state);
  void CheckReplies(State& state);

  Executor& executor_;
  std::map<std::pair<uint32_t, JobId>, State> states_;  // By the disk's slot and the job.
  Lifetime lifetime_;
};

}  // namespace fairfs
