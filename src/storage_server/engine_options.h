// The settings and counters of a DiskEngine.
#pragma once

#include "common/units.h"

namespace fairfs {

// How long a commit is delayed for writes that have not arrived yet. See journal/aioli.md.
enum class WaitingMode : uint8_t {
  kNone,
  kFixed,     // 0.9 ms, as in aIOLi. For comparisons: it slows down a lone blocking writer.
  kAdaptive,  // Only while acknowledged writers are seen to return in less than a flush time.
};

struct DiskEngineOptions {
  // The baseline "arrival order in place", for comparisons only. Each write pays one seek, as in a store
  // that updates in place. Overrides the sorting, merging, waiting and read-ahead switches.
  bool is_in_place_baseline = false;
  // These three and `waiting_mode` exist to measure each mechanism alone (journal/aioli.md).
  bool is_sorting_enabled = true;  // Otherwise each job's requests are served in arrival order.
  bool is_merging_enabled = true;  // Otherwise each request has its own device operations and flush.
  bool is_read_ahead_enabled = true;
  WaitingMode waiting_mode = WaitingMode::kAdaptive;

  uint64_t cache_bytes = 64 * kMiB;  // For cached and prefetched data together.
  // The transfer time of one device operation, which bounds the wait of a small read.
  Duration slice_time = 2ms;
  // A backlogged log is flushed after this many flush times of transfer (journal/slice-and-commit-size.md).
  double commit_flush_ratio = 20;
};

// Totals for one job on one disk. Only successful requests count.
struct JobCounters {
  uint64_t read_count = 0;
  uint64_t read_bytes = 0;
  uint64_t write_count = 0;  // Excludes replica writes, as `write_bytes` does.
  uint64_t write_bytes = 0;
  uint64_t replica_write_count = 0;
  uint64_t replica_write_bytes = 0;
  Duration queue_time{};   // From submission to dispatch, summed over requests.
  Duration device_time{};  // The time for which the job's reads and log slices occupied the device.
  Duration max_queue_time{};
};

struct DiskCounters {
  uint64_t device_read_count = 0;
  uint64_t device_read_bytes = 0;
  uint64_t device_write_count = 0;
  uint64_t device_write_bytes = 0;
  uint64_t flush_count = 0;
  uint64_t seek_count = 0;  // Operations that did not start where their predecessor ended.
  Duration busy_time{};
  uint64_t read_error_count = 0;  // Requests that failed with a device error or a bad checksum.
  uint64_t cache_hit_count = 0;   // Requests that did not wait for the device.
  uint64_t prefetched_bytes = 0;
  uint64_t unused_prefetched_bytes = 0;
  uint64_t cached_bytes = 0;  // Current, as is the following.
  uint64_t pending_request_count = 0;
};

}  // namespace fairfs
