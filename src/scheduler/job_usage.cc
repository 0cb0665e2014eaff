#include "scheduler/job_usage.h"

#include <algorithm>

namespace fairfs {

UsageList MergeUsage(const UsageList& left, const UsageList& right) {
  UsageList merged;
  merged.reserve(std::max(left.size(), right.size()));
  auto other = right.begin();
  for (const JobUsage& entry : left) {
    for (; other != right.end() && other->job < entry.job; ++other) merged.push_back(*other);
    JobUsage& sum = merged.emplace_back(entry);
    if (other == right.end() || other->job != entry.job) continue;
    sum.cost_per_s += other->cost_per_s;
    sum.bytes_per_s += other->bytes_per_s;
    sum.entitled_cost_per_s += other->entitled_cost_per_s;
    sum.wait_cost_per_s += other->wait_cost_per_s;
    sum.disk_count += other->disk_count;
    sum.backlogged_disk_count += other->backlogged_disk_count;
    sum.occupied_disk_count += other->occupied_disk_count;
    sum.protected_disk_count += other->protected_disk_count;
    sum.protected_cost_per_s += other->protected_cost_per_s;
    sum.contended_disk_count += other->contended_disk_count;
    sum.min_latency_s = std::max(sum.min_latency_s, other->min_latency_s);
    sum.pending_bytes += other->pending_bytes;
    ++other;
  }
  merged.insert(merged.end(), other, right.end());
  return merged;
}

const JobUsage* FindUsage(const UsageList& list, JobId job) {
  const auto entry = std::ranges::lower_bound(list, job, {}, &JobUsage::job);
  return entry != list.end() && entry->job == job ? &*entry : nullptr;
}

}  // namespace fairfs
