// The scheduling policy, and a switch for each mechanism.
#pragma once

namespace fairfs {

enum class SchedulingPolicy {
  kGlobal,  // Weighted fairness across the cluster.
  // Baselines for comparisons; see journal/one-tag-rule.md.
  kArrivalOrder,  // The oldest request first, without weights, reservations or limits.
  kPerServer,     // Weighted fairness on each disk by itself.
};

struct SchedulerOptions {
  SchedulingPolicy policy = SchedulingPolicy::kGlobal;
  // A read costs max(bytes, disk time * streaming rate / seek_discount). At least 1; may be infinite.
  double seek_discount = 4;
  // These exist to measure each mechanism alone; see journal/one-tag-rule.md.
  bool is_notes_enabled = true;
  bool is_counters_enabled = true;
  bool is_coordination_enabled = true;
  bool is_burst_enabled = true;
  bool is_aging_enabled = true;
  bool is_admission_enabled = true;
};

}  // namespace fairfs
