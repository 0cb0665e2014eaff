#include "bench/physical_limit.h"

#include <algorithm>
#include <bitset>
#include <limits>
#include <map>

#include "common/pool_names.h"

namespace fairfs {
namespace {

using ServerSet = std::bitset<kMaxServerCount>;

constexpr size_t kMaxBottleneckCount = 256;
constexpr int64_t kTimeSampleCount = 600;
constexpr uint32_t kMigrationQueueDepth = 4096;
constexpr double kInfinity = std::numeric_limits<double>::infinity();

struct Demand {
  ServerSet servers;
  double disk_seconds_per_byte = 0;
  double bytes_per_weight = 0;  // The job's rate at a fair level of 1.
  double max_bytes_per_s = 0;   // From its arrival rate, or from its concurrency and latency.
};

// A set of servers and the disk time that it has each second.
struct Bottleneck {
  ServerSet servers;
  double disk_count = 0;
};

Demand BuildDemand(const JobSpec& job, const ClusterConfig& cluster, const DiskModelConfig& model,
                   bool has_streams) {
  const double bandwidth = model.bandwidth_mib_s * kMiB;
  const auto size = static_cast<double>(job.request_size);
  const double writes = job.GetWriteFraction();
  const double seeks =
      job.IsSequential() ? 0 : (1 - writes) * (model.seek_ms + model.rotation_ms / 2) / 1000 / size;
  // A seek away from a stream costs a second seek back.
  const double seek_seconds_per_byte = has_streams ? 2 * seeks : seeks;
  const double cost_per_byte =
      std::max(1.0, (1 + seek_seconds_per_byte * bandwidth) / cluster.scheduler.seek_discount);
  const double transfer_seconds = std::min<double>(size, 64 * kKiB) / bandwidth;
  const double min_latency = seeks * size + writes * (model.flush_ms / 1000 + transfer_seconds);
  Demand demand{
      .disk_seconds_per_byte = (1 + writes) / bandwidth + seek_seconds_per_byte,
      .bytes_per_weight = job.weight / cost_per_byte,
      .max_bytes_per_s = size * job.process_count * job.queue_depth / (min_latency + job.think_ms / 1000)};
  if (job.rate_per_s > 0) demand.max_bytes_per_s = std::min(demand.max_bytes_per_s, job.rate_per_s * size);
  for (const uint32_t server : job.layout.servers) demand.servers.set(server);
  if (job.layout.servers.empty()) demand.servers.set();
  return demand;
}

// By Hall's theorem, an allocation is feasible if it fits in every union of the jobs' server sets.
std::vector<Bottleneck> ListBottlenecks(const std::vector<Demand>& demands, const ClusterConfig& cluster) {
  std::vector<Bottleneck> bottlenecks;
  const auto add_bottleneck = [&](ServerSet servers) {
    if (std::ranges::find(bottlenecks, servers, &Bottleneck::servers) == bottlenecks.end()) {
      bottlenecks.push_back({servers});
    }
  };
  add_bottleneck(ServerSet().set());
  for (const Demand& demand : demands) add_bottleneck(demand.servers);
  for (size_t first = 0; first < bottlenecks.size(); ++first) {
    for (size_t second = 0; second < first && bottlenecks.size() < kMaxBottleneckCount; ++second) {
      add_bottleneck(bottlenecks[first].servers | bottlenecks[second].servers);
    }
  }
  for (Bottleneck& bottleneck : bottlenecks) {
    for (size_t server = 0; server < cluster.storage_servers.size(); ++server) {
      if (bottleneck.servers[server]) bottleneck.disk_count += cluster.storage_servers[server].disks.size();
    }
  }
  return bottlenecks;
}

bool IsSubset(const ServerSet& subset, const ServerSet& set) { return (subset & ~set).none(); }

// Progressive filling: raises the level of the growing jobs until a job or a bottleneck saturates.
std::vector<double> FillRates(const std::vector<Demand>& demands, const std::vector<Bottleneck>& bottlenecks,
                              std::vector<bool> is_growing) {
  std::vector<double> rates(demands.size());
  while (std::ranges::count(is_growing, true) != 0) {
    double step = kInfinity;
    const Bottleneck* saturated = nullptr;
    for (size_t job = 0; job < demands.size(); ++job) {
      if (is_growing[job])
        step = std::min(step, (demands[job].max_bytes_per_s - rates[job]) / demands[job].bytes_per_weight);
    }
    for (const Bottleneck& bottleneck : bottlenecks) {
      double free_disks = bottleneck.disk_count;
      double growth = 0;
      for (size_t job = 0; job < demands.size(); ++job) {
        if (!IsSubset(demands[job].servers, bottleneck.servers)) continue;
        free_disks -= rates[job] * demands[job].disk_seconds_per_byte;
        if (is_growing[job]) growth += demands[job].bytes_per_weight * demands[job].disk_seconds_per_byte;
      }
      if (growth == 0 || free_disks / growth > step) continue;
      step = free_disks / growth;
      saturated = &bottleneck;
    }
    for (size_t job = 0; job < demands.size(); ++job) {
      if (!is_growing[job]) continue;
      rates[job] += step * demands[job].bytes_per_weight;
      is_growing[job] = rates[job] < demands[job].max_bytes_per_s * (1 - 1e-9) &&
                        (saturated == nullptr || !IsSubset(demands[job].servers, saturated->servers));
    }
  }
  return rates;
}

std::optional<DiskModelConfig> FindCommonModel(const ClusterConfig& cluster) {
  std::optional<DiskModelConfig> model;
  for (const StorageServerConfig& server : cluster.storage_servers) {
    for (const DiskConfig& disk : server.disks) {
      if (!disk.model || (model && model != disk.model)) return {};
      model = disk.model;
    }
  }
  return model;
}

// Returns the limits of `workload` on the disks of `cluster`, which form one pool.
std::vector<double> ComputePoolLimits(const Workload& workload, const ClusterConfig& cluster) {
  const std::optional<DiskModelConfig> model = FindCommonModel(cluster);
  if (!model) return {};
  const std::vector<JobSpec>& jobs = workload.jobs;
  const bool has_streams = std::ranges::any_of(
      jobs, [](const JobSpec& job) { return job.IsSequential() || job.GetWriteFraction() > 0; });
  std::vector<Demand> demands(jobs.size());
  std::ranges::transform(jobs, demands.begin(),
                         [&](const JobSpec& job) { return BuildDemand(job, cluster, *model, has_streams); });
  const std::vector<Bottleneck> bottlenecks = ListBottlenecks(demands, cluster);

  std::map<std::vector<bool>, double> phase_weights;  // How often each set of jobs is active.
  for (int64_t sample = 0; sample < kTimeSampleCount; ++sample) {
    const Duration time = workload.duration * (2 * sample + 1) / (2 * kTimeSampleCount);
    std::vector<bool> is_active(jobs.size());
    for (size_t job = 0; job < jobs.size(); ++job)
      is_active[job] = jobs[job].schedule.GetNextActiveTime(time) == time;
    ++phase_weights[is_active];
  }
  std::vector<double> limits(jobs.size());
  std::vector<double> active_weights(jobs.size());
  for (const auto& [is_active, weight] : phase_weights) {
    const std::vector<double> rates = FillRates(demands, bottlenecks, is_active);
    for (size_t job = 0; job < jobs.size(); ++job) {
      limits[job] += weight * rates[job];
      if (is_active[job]) active_weights[job] += weight;
    }
  }
  for (size_t job = 0; job < jobs.size(); ++job) limits[job] /= std::max(active_weights[job], 1.0);
  return limits;
}

ClusterConfig SelectDisks(ClusterConfig cluster, bool is_flash) {
  for (StorageServerConfig& server : cluster.storage_servers) {
    std::erase_if(server.disks,
                  [&](const DiskConfig& disk) { return (disk.pool == kFlashPoolName) != is_flash; });
  }
  return cluster;
}

// The files that sequential writers have at one time, with both copies, must fit in `flash`.
bool FitsInFlash(const Workload& workload, const ClusterConfig& flash) {
  double free_bytes = 0;
  for (const StorageServerConfig& server : flash.storage_servers) {
    for (const DiskConfig& disk : server.disks) free_bytes += disk.size;
  }
  for (const JobSpec& job : workload.jobs) {
    if (job.GetWriteFraction() > 0) free_bytes -= 2.0 * job.file_size * job.CountFiles();
  }
  return free_bytes > 0;
}

}  // namespace

std::vector<double> ComputePhysicalLimits(const Workload& workload, const ClusterConfig& cluster) {
  const ClusterConfig flash = SelectDisks(cluster, /*is_flash=*/true);
  const ClusterConfig capacity = SelectDisks(cluster, /*is_flash=*/false);
  if (!FindCommonModel(flash) || !FindCommonModel(capacity)) return ComputePoolLimits(workload, cluster);
  const bool fits_in_flash = FitsInFlash(workload, flash);
  Workload on_flash = workload;
  Workload on_capacity = workload;
  for (size_t index = 0; index < workload.jobs.size(); ++index) {
    if (workload.jobs[index].GetWriteFraction() == 0) {
      on_flash.jobs[index].schedule.stop = 0s;
    } else if (fits_in_flash) {
      on_capacity.jobs[index].schedule.stop = 0s;
    } else {
      // Migration is not bound by the latency of the job's own requests.
      on_capacity.jobs[index].queue_depth = kMigrationQueueDepth;
    }
  }
  const std::vector<double> flash_limits = ComputePoolLimits(on_flash, flash);
  std::vector<double> limits = ComputePoolLimits(on_capacity, capacity);
  for (size_t index = 0; index < limits.size(); ++index) {
    if (workload.jobs[index].GetWriteFraction() == 0) continue;
    limits[index] = fits_in_flash ? flash_limits[index] : std::min(flash_limits[index], limits[index]);
  }
  return limits;
}

}  // namespace fairfs
