// What a DiskEngine keeps for each job.
#pragma once

#include <list>

#include "scheduler/fair_queue.h"
#include "storage_server/engine_options.h"
#include "storage_server/read_queue.h"
#include "storage_server/write_queue.h"

namespace fairfs {

// See StoreScheduler::ScheduleWrite.
struct DirectWrite {
  uint64_t address = 0;
  Buffer data;
  Durability durability = Durability::kFlushed;
  TimePoint arrival_time;
  Callback<void> done;
  uint64_t submitted_bytes = 0;
  uint32_t operation_count = 0;  // In flight.
};

struct JobState {
  JobId id;
  WriteQueue writes;
  ReadQueue reads;
  std::list<std::shared_ptr<DirectWrite>> direct_writes;     // In order of arrival.
  uint64_t direct_write_end = 0;                             // The address after its latest slice.
  uint64_t direct_write_bytes = 0;                           // Of `direct_writes`, not yet submitted.
  std::vector<std::shared_ptr<DirectWrite>> direct_flushes;  // Those without data, in order of arrival.
  TimePoint direct_flush_time = TimePoint::min();            // When those were last submitted.
  bool has_flushed_seals = false;                            // Their log entries go next.
  // A job with other work alternates between that and its direct writes. This is their lead in device time.
  Duration direct_write_lead{};
  bool is_writing_directly = false;
  // Requests whose data is in memory but has not been charged. In order of arrival. They use no device time.
  std::deque<PendingRead*> cache_hits;
  // The reads that have not completed.
  uint64_t pending_read_count = 0;
  uint64_t pending_read_bytes = 0;
  JobCounters counters;
  uint64_t reference_count = 0;  // The requests and device operations that point to this state.
  TimePoint submit_time;         // Of the latest request.
  bool is_backlogged = false;    // As last reported to the fair queue.
  // A job with both reads and writes alternates between them.
  bool is_reading = false;
  Duration direction_time{};                  // The device time since `is_reading` changed.
  TurnReason turn_reason = TurnReason::kTag;  // Of its latest turn.
  Duration recent_device_time{};  // Halved at each expiry, while the job is in DiskEngine::recent_jobs_.
  bool is_recent = false;
  uint64_t unreported_read_cost = 0;  // Charged for reads, and not yet in a receipt.
  uint64_t last_read_cost = 0;
  Duration unreported_latency{};  // For Slice::latency.

  bool HasDirectWork() const { return !direct_writes.empty() || !direct_flushes.empty(); }
  bool IsSorted(const DiskEngineOptions& options) const {
    return options.is_sorting_enabled && turn_reason != TurnReason::kDeadline;
  }
  void RecordCompletion(const ServiceReceipt& receipt) {
    counters.queue_time += receipt.queue_time;
    counters.max_queue_time = std::max(counters.max_queue_time, receipt.queue_time);
    unreported_latency += receipt.queue_time + receipt.disk_time;
  }
};

// What one call submitted for a job.
struct Service {
  uint64_t bytes = 0;      // Application bytes, without padding and gaps.
  Duration device_time{};  // Predicted.
};

}  // namespace fairfs
