#include "storage_server/disk_options.h"

namespace fairfs {

DiskOptions BuildDiskOptions(const SchedulerConfig& config) {
  DiskOptions options;
  const bool is_fifo = config.policy == PolicyName::kArrival || config.policy == PolicyName::kInPlace;
  if (is_fifo) options.scheduler.policy = SchedulingPolicy::kArrivalOrder;
  if (config.policy == PolicyName::kPerServer) options.scheduler.policy = SchedulingPolicy::kPerServer;
  options.scheduler.seek_discount = config.seek_discount;
  options.scheduler.is_notes_enabled = config.use_service_notes;
  options.scheduler.is_counters_enabled = config.use_job_counters;
  options.scheduler.is_burst_enabled = config.use_burst_credit;
  options.scheduler.is_coordination_enabled = config.use_ordering_keys;

  options.engine.is_in_place_baseline = config.policy == PolicyName::kInPlace;
  options.engine.is_sorting_enabled = config.use_sorting && !is_fifo;
  options.engine.is_merging_enabled = config.use_merging;
  options.engine.is_read_ahead_enabled = config.use_read_ahead;
  if (config.waiting == WaitingName::kNone) options.engine.waiting_mode = WaitingMode::kNone;
  if (config.waiting == WaitingName::kFixed) options.engine.waiting_mode = WaitingMode::kFixed;
  return options;
}

}  // namespace fairfs
