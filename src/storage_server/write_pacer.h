// Slows a job that is filling a flash drive to the rate at which its data migrates.
#pragma once

#include <deque>
#include <map>

#include "common/lifetime.h"
#include "storage_server/served_disk.h"

namespace fairfs {

// Spilling would take two copies' worth of the hard disks' time from the migration, and make each write wait
// for a flush there. The pacer delays only replies, so it changes neither the order nor the durability of
// writes. See journal/sustained-writes.md.
class WritePacer {
 public:
  explicit WritePacer(Executor& executor);

  // Call for each write of `size` bytes that `disk` has stored as the primary. Runs `reply` once the drive
  // has room for the job, or else within a second. If the drive frees nothing for two, the job is not paced
  // until it does, and may spill.
  void PaceReply(ServedDisk& disk, JobId job, const ObjectId& object, uint64_t size, Task reply);
  // Sends the delayed replies of `disk`. Must precede its destruction.
  void ForgetDisk(const ServedDisk& disk);

 private:
  struct Reply {
    Task send;
    uint64_t size = 0;
    TimePoint deadline;
  };

  struct Segment {
    std::deque<Reply> replies;
    TimePoint write_time;
  };

  // Of one job on one drive, from when it first lacks room.
  struct State {
    ServedDisk* disk = nullptr;
    JobId job;
    std::map<std::pair<FileId, uint32_t>, Segment> segments;  // Those with delayed replies or recent writes.
    uint64_t free_bytes = 0;                                  // The lowest since `progress_time`.
    TimePoint progress_time;  // When `free_bytes` last rose, or the job last had room.
    TimePoint shortage_time;  // When it last lacked room.
    TimePoint check_time;
    double recent_bytes = 0;  // Of the replies, with exponential decay.
    double credit_bytes = 0;  // May be acknowledged at once.
    bool is_exempt = false;
    bool is_check_scheduled = false;
    TimerId check_timer = 0;
  };

  void ObserveFreeBytes(State& state);
  void UpdateCredit(State& state);
  // Forgets idle segments. Returns the others that have replies, by their distance from their file's lowest.
  std::vector<std::pair<uint32_t, Segment*>> ListWaitingSegments(State& state);
  void CheckReplies(State& state);

  Executor& executor_;
  std::map<std::pair<uint32_t, JobId>, State> states_;  // By the disk's slot and the job.
  Lifetime lifetime_;
};

}  // namespace fairfs
