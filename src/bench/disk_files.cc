#include "bench/disk_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "common/file_descriptor.h"
#include "common/parallel_tasks.h"
#include "common/parse.h"
#include "disk/controlled_device.h"
#include "erasure/base_planner.h"
#include "erasure/pool_shares.h"

namespace fairfs {
namespace {

constexpr uint64_t kStoreReserve = 128 * kMiB;  // The store's reserves and open zones, on a small disk.
constexpr double kStoreOverhead = 1.08;         // Its reserves and headers that grow with the disk.
constexpr double kPlacementSlack = 1.25;
constexpr double kSizeToDataRatio = 2;
// For writers whose files have very different lifetimes. See journal/cleaner.md.
constexpr double kMaxSizeToDataRatio = 3;
constexpr double kOverwriteFactor = 2.25;  // With the slack, a third full: the cleaner copies little.
constexpr double kRetainedFileCount = 2;   // A writer deletes a file once its successor is complete.
constexpr uint64_t kRecordOverhead = 256;

bool IsServerLoss(const FaultSpec& fault) {
  return fault.server && fault.action != FaultAction::kRestart && fault.action != FaultAction::kResume;
}

// Of one disk, counting both replicas.
struct DiskDemand {
  double input_bytes = 0;    // Of the files that exist before the run, and the garbage of overwrites.
  double output_bytes = 0;   // Of the files that the writers have when each completes its newest one.
  double lag_bytes = 0;      // The further files of one job whose ranks drift apart or whose deletions lag.
  double written_bytes = 0;  // An upper bound for the whole run.

  double GetStoredBytes() const { return input_bytes + std::min(output_bytes, written_bytes); }
};

// Returns the bytes that the disks store for each byte of an input file, before or after its migration.
double EstimateInputCopyCount(const Workload& workload) {
  if (!workload.MigratesInputs()) return 2;
  std::vector<PoolDisk> disks(workload.server_count);
  for (size_t server = 0; server < disks.size(); ++server)
    disks[server].failure_domain = std::to_string(server);
  const ErasureCode code = workload.erasure_code.value_or(ChooseDefaultCode(disks));
  const double chunk_factor = 1.0 * code.GetWidth() / code.data_count;
  // Without flash, the same disks hold both forms during the migration.
  return workload.flash.disks_per_server == 0 ? 2 + chunk_factor : std::max(2.0, chunk_factor);
}

// Returns the demand of `job` on each of its `disk_count` disks.
DiskDemand EstimateJobDemand(const JobSpec& job, const Workload& workload, double disk_count) {
  const uint64_t write_size = job.GetWriteFraction() > 0 ? job.request_size : job.prepare.request_size;
  const double bytes_per_byte = 2 * (1 + 1.0 * kRecordOverhead / write_size) / disk_count;
  const double file_bytes = bytes_per_byte * job.file_size * job.CountFiles();
  const double seconds = ConvertToSeconds(job.schedule.GetActiveDuration());
  double written_bytes = job.GetWriteFraction() > 0 ? std::numeric_limits<double>::infinity() : 0;
  if (workload.disk_model)
    written_bytes = std::min(written_bytes, seconds * workload.disk_model->bandwidth_mib_s * kMiB);
  if (job.rate_per_s > 0)
    written_bytes =
        std::min(written_bytes, (2 * job.rate_per_s * seconds + 16) * job.request_size * bytes_per_byte);
  if (!job.CreatesFiles()) {
    const double factor = job.OverwritesFiles() ? kOverwriteFactor : EstimateInputCopyCount(workload) / 2;
    return {.input_bytes = file_bytes * factor, .written_bytes = written_bytes};
  }
  return {.output_bytes = std::min(file_bytes * kRetainedFileCount, written_bytes),
          .lag_bytes =
              file_bytes / job.CountFiles() + file_bytes * (job.GetRotationWindow() - kRetainedFileCount),
          .written_bytes = written_bytes};
}

// Returns one element for each server.
std::vector<DiskDemand> EstimateDiskDemands(const Workload& workload) {
  std::vector<bool> is_lost(workload.server_count);
  for (const FaultSpec& fault : workload.faults) {
    if (IsServerLoss(fault)) is_lost[*fault.server] = true;
  }
  std::vector<DiskDemand> demands(workload.server_count);
  for (const JobSpec& job : workload.jobs) {
    std::vector<uint32_t> servers = job.layout.servers;
    if (servers.empty()) {
      servers.resize(workload.server_count);
      std::iota(servers.begin(), servers.end(), 0);
    }
    // The survivors take over the copies of lost servers.
    const size_t survivor_count =
        std::ranges::count_if(servers, [&](uint32_t server) { return !is_lost[server]; });
    size_t used_disk_count = std::max<size_t>(survivor_count, 2) * workload.disks_per_server;
    if (job.layout.stripe_count != 0) {
      used_disk_count =
          std::min<size_t>(used_disk_count, size_t{2} * job.layout.stripe_count * job.CountFiles());
    }
    const DiskDemand job_demand = EstimateJobDemand(job, workload, used_disk_count);
    for (const uint32_t server : servers) {
      DiskDemand& demand = demands[server];
      demand.input_bytes += job_demand.input_bytes;
      demand.output_bytes += job_demand.output_bytes;
      demand.lag_bytes = std::max(demand.lag_bytes, job_demand.lag_bytes);
      demand.written_bytes += job_demand.written_bytes;
    }
  }
  // Chunks spread less evenly than stripe units.
  for (DiskDemand& demand : demands) {
    if (workload.MigratesInputs() && demand.input_bytes > 0)
      demand.input_bytes += BaseGeometry().chunk_length;
  }
  if (!workload.disk_model) return demands;
  const double max_bytes = ConvertToSeconds(workload.duration) * workload.disk_model->bandwidth_mib_s * kMiB;
  for (DiskDemand& demand : demands) demand.written_bytes = std::min(demand.written_bytes, max_bytes);
  return demands;
}

double ComputeDiskSize(double data_bytes) { return data_bytes * kStoreOverhead + kStoreReserve; }

double ComputeMinimumSize(const DiskDemand& demand) {
  const double output_bytes =
      std::max(demand.output_bytes + demand.lag_bytes, demand.output_bytes * kPlacementSlack);
  return ComputeDiskSize(demand.input_bytes + std::min(output_bytes, demand.written_bytes));
}

// Concurrent writers share zones, so no zone is free until the slowest writer has deleted its file. Returns
// what all of them write to one disk meanwhile.
double EstimateLogLength(const Workload& workload) {
  if (!workload.disk_model) return 0;
  double total_weight = 0;
  for (const JobSpec& job : workload.jobs) total_weight += job.weight;
  double weight_sum = 0;
  double max_bytes_per_weight = 0;
  for (const JobSpec& job : workload.jobs) {
    if (!job.CreatesFiles()) continue;
    if (!job.layout.servers.empty()) {
      weight_sum += std::min(job.weight, total_weight * job.layout.servers.size() / workload.server_count);
      continue;
    }
    weight_sum += job.weight;
    const DiskDemand demand =
        EstimateJobDemand(job, workload, workload.server_count * workload.disks_per_server);
    max_bytes_per_weight = std::max(max_bytes_per_weight, demand.output_bytes / job.weight);
  }
  return weight_sum * max_bytes_per_weight;
}

std::vector<double> ComputePreferredSizes(const Workload& workload, std::span<const DiskDemand> demands) {
  double mean_stored_bytes = 0;
  for (const DiskDemand& demand : demands) mean_stored_bytes += demand.GetStoredBytes() / demands.size();
  const double log_length = EstimateLogLength(workload) * kPlacementSlack;
  std::vector<double> sizes;
  for (const DiskDemand& demand : demands) {
    const double size = std::max(
        kSizeToDataRatio * demand.output_bytes + demand.input_bytes * kPlacementSlack * kStoreOverhead,
        std::min(ComputeDiskSize(demand.input_bytes + log_length), kMaxSizeToDataRatio * mean_stored_bytes));
    const double max_useful_size =
        ComputeDiskSize(demand.input_bytes * kPlacementSlack + demand.written_bytes);
    sizes.push_back(std::max(ComputeMinimumSize(demand), std::min(size, max_useful_size)));
  }
  return sizes;
}

Result<void> CreateBlankDisk(const DiskConfig& disk) {
  const FileDescriptor file(open(disk.path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  struct stat status {};
  if (!file || fstat(file.get(), &status) != 0) return MakeSystemError(errno, "cannot open " + disk.path);
  if (!S_ISREG(status.st_mode) || disk.size == 0) {
    return MakeError(ErrorCode::kUnsupported, "{} is not a disk file with a configured size", disk.path);
  }
  unlink((disk.path + std::string(kControlFileSuffix)).c_str());
  if ((disk.is_sparse && ftruncate(file.get(), 0) != 0) || ftruncate(file.get(), disk.size) != 0) {
    return MakeSystemError(errno, "cannot resize " + disk.path);
  }
  std::vector<char> zeros(64 * kKiB);
  for (uint64_t offset = 0; !disk.is_sparse && offset < disk.size;) {
    const ssize_t length =
        write(file.get(), zeros.data(), std::min<uint64_t>(zeros.size(), disk.size - offset));
    if (length < 0) return MakeSystemError(errno, "cannot write " + disk.path);
    offset += length;
  }
  return {};
}

}  // namespace

Result<std::vector<uint64_t>> ChooseDiskSizes(const Workload& workload, uint64_t available_bytes) {
  std::vector<double> minimum_sizes(workload.server_count, static_cast<double>(workload.disk_size));
  std::vector<double> preferred_sizes = minimum_sizes;
  if (workload.disk_size == 0) {
    const std::vector<DiskDemand> demands = EstimateDiskDemands(workload);
    std::ranges::transform(demands, minimum_sizes.begin(), ComputeMinimumSize);
    preferred_sizes = ComputePreferredSizes(workload, demands);
  }
  const double flash_bytes =
      1.0 * workload.server_count * workload.flash.disks_per_server * workload.flash.size;
  const double required_bytes =
      std::reduce(minimum_sizes.begin(), minimum_sizes.end()) * workload.disks_per_server + flash_bytes;
  if (required_bytes > static_cast<double>(available_bytes)) {
    return MakeError(ErrorCode::kNoSpace, "the disks of workload {} need {:.1f} GiB, and {} is available",
                     workload.name, required_bytes / kGiB, FormatSize(available_bytes));
  }
  const double slack_bytes =
      std::reduce(preferred_sizes.begin(), preferred_sizes.end()) * workload.disks_per_server + flash_bytes -
      required_bytes;
  const double slack_fraction =
      std::min(1.0, (static_cast<double>(available_bytes) - required_bytes) / std::max(slack_bytes, 1.0));
  std::vector<uint64_t> sizes(workload.server_count);
  std::ranges::transform(
      minimum_sizes, preferred_sizes, sizes.begin(), [&](double minimum, double preferred) {
        return AlignDown(static_cast<uint64_t>(std::lerp(minimum, preferred, slack_fraction)), kMiB);
      });
  return sizes;
}

uint64_t CountBufferBytes(const JobSpec& job, uint32_t process_count) {
  constexpr uint64_t kBytesPerSlot = 2 * kKiB;
  return (job.request_size + kBytesPerSlot) * job.queue_depth * process_count;
}

Result<void> CreateBlankDisks(std::span<const DiskConfig> disks) {
  return RunInParallel(disks.size(), std::thread::hardware_concurrency(),
                       [&](size_t index) { return CreateBlankDisk(disks[index]); });
}

}  // namespace fairfs
