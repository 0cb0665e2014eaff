// Detects sequential reads of a file on one disk and prefetches what follows.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <list>
#include <map>

#include "storage_server/read_cache.h"

namespace fairfs {

// A disk sees only its own stripe units of a file, requested by many processes in no particular order. So
// each read is extended to the next offset that this disk would serve, and touching ranges of one job and
// file merge into a run. A run of several requests is a stream. Read-ahead plans a stream's next extents in
// file order, fetches the planned extents of all of a job's streams in order of disk address, and keeps their
// chunks pinned until they are requested. See journal/read-ahead.md and journal/restart-reads.md.
class ReadAhead {
 public:
  // Pins the chunks of a disk range into the list, and queues the missing ones for the reading job.
  using PrefetchFunction = absl::AnyInvocable<void(DiskRange, ChunkList&)>;

  // At most `budget_bytes` are prefetched and not yet requested.
  ReadAhead(Executor& executor, Store& store, ReadCache& cache, uint64_t budget_bytes,
            PrefetchFunction prefetch);

  void SetReplicaIndex(GroupId group, std::optional<uint32_t> index);
  // Reports a request, after its own chunks have been pinned. `is_new` means that it added some, and
  // `is_throttled` that the job shares the disk with others.
  void HandleRead(JobId job, const ReadPlan& plan, uint32_t streaming_unit, bool is_new, bool is_throttled);
  // Forgets idle runs. Must be called periodically.
  void ExpireRuns();

  uint64_t prefetched_bytes() const { return prefetched_bytes_; }
  uint64_t unused_bytes() const { return unused_bytes_; }

 private:
  using FileKey = std::pair<JobId, FileId>;

  struct StreamExtent {
    ObjectId object;
    uint64_t end = 0;
    uint64_t address = 0;  // As of `plan_time`.
    uint64_t unread_bytes = 0;
    TimePoint plan_time;
    bool is_fetched = false;  // The rest is empty until then.
    ChunkList chunks;
    std::shared_ptr<void> pin;
  };
  using ExtentMap = std::map<uint64_t, StreamExtent>;  // By offset.

  struct JobStreams;

  struct Run {
    FileKey file;
    JobStreams* job = nullptr;
    uint64_t begin = 0;
    uint64_t end = 0;      // This disk's bytes in [begin, end) have been requested or planned.
    uint32_t segment = 0;  // No object of an earlier segment has data past `end`.
    uint32_t streaming_unit = 0;
    uint64_t request_count = 0;
    uint64_t requested_bytes = 0;
    double recent_bytes = 0;  // `requested_bytes` with exponential decay, as of `access_time`.
    TimePoint access_time;
    TimePoint retry_time;        // Set when nothing more could be planned.
    uint64_t skipped_bytes = 0;  // Of the other replica, between the last extent or request and `end`.
    uint64_t window = 0;
    uint64_t planned_bytes = 0;  // The unread bytes of `extents`.
    uint64_t fetched_bytes = 0;  // The part of `planned_bytes` that has been fetched.
    ExtentMap extents;
    absl::btree_set<std::pair<uint64_t, uint64_t>> unfetched_extents;  // Addresses and offsets.
    bool needs_refill = false;
    bool is_previous_pass = false;  // A later pass has begun, which replaces this run when it reaches it.
  };
  using RunList = std::list<Run>;
  using RunIndex = absl::btree_set<std::pair<uint64_t, Run*>>;  // By the run's lowest unfetched address.

  struct JobStreams {
    RunIndex unfetched_runs;
    RunIndex refill_runs;  // The subset that has `needs_refill`.
    uint64_t run_count = 0;
    uint64_t used_bytes = 0;
    uint64_t unused_bytes = 0;
  };

  struct FileState {
    absl::btree_map<uint64_t, RunList::iterator> runs;  // By `begin`. They do not overlap.
    int whole_extent_score = 0;                         // Positive while most requests satisfy IsWholeExtent.
    uint64_t used_bytes = 0;
    uint64_t unused_bytes = 0;
  };

  static bool HasExtentAt(const Run& run, uint64_t offset);
  // Returns the run that contains the start of `plan` or ends there, creating it if necessary.
  RunList::iterator FindRun(FileState& file, const FileKey& key, const ReadPlan& plan, bool is_new);
  // Returns true if `plan` includes an extent that was planned and not fetched.
  bool ConsumeExtents(FileState& file, Run& run, const ReadPlan& plan);
  void AbandonExtents(FileState& file, Run& run, TimePoint requested_plan_time);
  // Advances `run.end` past offsets that this disk does not serve, and absorbs the runs that it reaches.
  // Returns the plans of about `length` file bytes from there on, or none if it found no data.
  std::vector<ReadPlan> AdvanceRun(FileState& file, Run& run, uint64_t length);
  std::vector<ObjectSummary> FindNextObjects(const Run& run) const;
  bool IsStreamedHere(const FileState& file, const Run& run, const ObjectId& object,
                      const Extent& extent) const;
  // Returns true if `run` has only planned up to `next`, whose start has been read without gaps. They then
  // belong to readers of separate regions, and not to interleaved readers of which some lead.
  static bool AreSeparateStreams(const Run& run, const Run& next);
  void AbsorbRuns(FileState& file, Run& run);
  static uint64_t GetMinStreamRequestCount(const FileState& file, const Run& run, bool is_throttled);
  uint64_t GetWindow(const Run& run, bool is_throttled) const;
  void PlanExtents(FileState& file, Run& run, uint64_t horizon_bytes);
  void RefillStreams(JobStreams& job);
  // Fetches the lowest unfetched extent of `first_run` and those that follow closely on the disk, of any of
  // the job's runs. Returns false if the memory is exhausted.
  bool SweepExtents(Run& first_run);
  // Returns false if the memory is exhausted.
  bool FetchExtent(Run& run, ExtentMap::iterator entry);
  // Calls `change`, which may change `run.unfetched_extents` and `run.needs_refill`, and updates the indexes.
  static void UpdateRun(Run& run, absl::FunctionRef<void()> change);
  void SetFetchedBytes(Run& run, uint64_t fetched_bytes);
  void ReleaseExtent(FileState& file, Run& run, ExtentMap::iterator entry);
  void RemoveRun(RunList::iterator run);
  void ReleaseZonePins();

  Executor& executor_;
  Store& store_;
  ReadCache& cache_;
  const uint64_t budget_bytes_;
  PrefetchFunction prefetch_;
  absl::flat_hash_map<GroupId, uint32_t> replica_indexes_;
  RunList runs_;  // Least recently used first.
  std::map<FileKey, FileState> files_;
  std::map<JobId, JobStreams> jobs_;
  uint64_t stream_count_ = 0;  // The runs that have extents.
  uint64_t fetched_bytes_ = 0;
  uint64_t unfetched_count_ = 0;
  uint64_t prefetched_bytes_ = 0;
  uint64_t unused_bytes_ = 0;
  bool is_loading_object_ = false;
};

}  // namespace fairfs
