#include "bench/resource_usage.h"

#include "disk/controlled_device.h"

namespace fairfs {

ResourceUsage SampleResourceTotals(const LocalCluster& cluster, const std::vector<pid_t>& child_ids) {
  ResourceUsage totals{.benchmark_cores = ConvertToSeconds(GetProcessCpuTime(getpid()))};
  for (const pid_t child_id : child_ids)
    totals.benchmark_cores += ConvertToSeconds(GetProcessCpuTime(child_id));
  for (const DaemonId daemon : cluster.ListDaemons()) {
    const std::optional<Process> process = cluster.FindProcess(daemon);
    double& cores = daemon.kind == DaemonKind::kStorage ? totals.storage_cores : totals.metadata_cores;
    if (process) cores += ConvertToSeconds(GetProcessCpuTime(process->pid()));
  }
  ModelCounters sum;
  double disk_count = 0;
  for (const StorageServerConfig& server : cluster.config().storage_servers) {
    for (const DiskConfig& disk : server.disks) {
      const ModelCounters counters = ReadModelCounters(disk.path).value_or(ModelCounters());
      sum.busy_time += counters.busy_time;
      sum.seek_count += counters.seek_count;
      sum.flush_count += counters.flush_count;
      ++disk_count;
    }
  }
  totals.disk_busy_fraction = ConvertToSeconds(sum.busy_time) / disk_count;
  totals.seeks_per_disk_s = static_cast<double>(sum.seek_count) / disk_count;
  totals.flushes_per_disk_s = static_cast<double>(sum.flush_count) / disk_count;
  return totals;
}

ResourceUsage ComputeResourceUsage(const ResourceUsage& first, const ResourceUsage& second,
                                   Duration interval) {
  ResourceUsage usage;
  for (const auto member : {&ResourceUsage::benchmark_cores, &ResourceUsage::storage_cores,
                            &ResourceUsage::metadata_cores, &ResourceUsage::disk_busy_fraction,
                            &ResourceUsage::seeks_per_disk_s, &ResourceUsage::flushes_per_disk_s}) {
    usage.*member = (second.*member - first.*member) / ConvertToSeconds(interval);
  }
  return usage;
}

}  // namespace fairfs
