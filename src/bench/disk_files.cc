#include "bench/disk_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <numeric>

#include "bench/task_pool.h"
#include "common/file_descriptor.h"
#include "common/parse.h"
#include "disk/controlled_device.h"

namespace fairfs {
namespace {

constexpr uint64_t kStoreReserve = 128 * kMiB;  // The store's reserves and open zones, on a small disk.
constexpr double kStoreOverhead = 1.08;         // Its reserves and headers that grow with the disk.
constexpr double kMaxSlack = 0.25;
constexpr double kMaxPreferredFactor = 2.5;
constexpr double kOverwriteFactor = 2;  // At half full, the cleaner copies little.
constexpr uint64_t kRecordOverhead = 256;

bool IsServerLoss(const FaultSpec& fault) {
  return fault.server && fault.action != FaultAction::kRestart && fault.action != FaultAction::kResume;
}

// Returns the most that both replicas of the job's files occupy at one time, if it has `disk_count` disks.
double EstimateStoredBytes(const JobSpec& job, const Workload& workload, double disk_count) {
  const uint64_t write_size = job.GetWriteFraction() > 0 ? job.request_size : job.prepare.request_size;
  const double file_bytes = 2.0 * job.file_size * job.CountFiles() * (1 + 1.0 * kRecordOverhead / write_size);
  if (!job.CreatesFiles()) return file_bytes * (job.OverwritesFiles() ? kOverwriteFactor : 1);
  const double seconds = ConvertToSeconds(job.schedule.GetActiveDuration());
  double bytes = file_bytes * (job.GetRotationWindow() + 1);
  if (workload.disk_model)
    bytes = std::min(bytes, seconds * disk_count * workload.disk_model->bandwidth_mib_s * kMiB);
  if (job.rate_per_s > 0) bytes = std::min(bytes, 2 * (2 * job.rate_per_s * seconds + 16) * job.request_size);
  return bytes;
}

// Concurrent writers share zones, so no zone is free until the slowest writer has deleted its file. Returns
// what all of them write meanwhile, plus the other files. On smaller disks the cleaner would copy part of
// every zone.
double EstimateBytesWithoutCleaning(const Workload& workload) {
  if (!workload.disk_model) return 0;
  const double disk_count = workload.server_count * workload.disks_per_server;
  double total_weight = 0;
  for (const JobSpec& job : workload.jobs) total_weight += job.weight;
  double input_bytes = 0;
  double weight_sum = 0;
  double max_bytes_per_weight = 0;
  for (const JobSpec& job : workload.jobs) {
    const double bytes = EstimateStoredBytes(job, workload, disk_count);
    if (!job.CreatesFiles()) {
      input_bytes += bytes;
      continue;
    }
    const size_t server_count =
        job.layout.servers.empty() ? workload.server_count : job.layout.servers.size();
    weight_sum += std::min(job.weight, total_weight * server_count / workload.server_count);
    if (job.layout.servers.empty()) max_bytes_per_weight = std::max(max_bytes_per_weight, bytes / job.weight);
  }
  const double max_written_bytes =
      ConvertToSeconds(workload.duration) * disk_count * workload.disk_model->bandwidth_mib_s * kMiB;
  return input_bytes + std::min(weight_sum * max_bytes_per_weight, max_written_bytes);
}

std::vector<double> EstimateBytesPerDisk(const Workload& workload) {
  std::vector<bool> is_lost(workload.server_count);
  for (const FaultSpec& fault : workload.faults) {
    if (IsServerLoss(fault)) is_lost[*fault.server] = true;
  }
  std::vector<double> disk_bytes(workload.server_count);
  for (const JobSpec& job : workload.jobs) {
    std::vector<uint32_t> servers = job.layout.servers;
    if (servers.empty()) {
      servers.resize(workload.server_count);
      std::iota(servers.begin(), servers.end(), 0);
    }
    const size_t disk_count = servers.size() * workload.disks_per_server;
    const double bytes = EstimateStoredBytes(job, workload, disk_count);
    // The survivors take over the copies of lost servers.
    const size_t survivor_count =
        std::ranges::count_if(servers, [&](uint32_t server) { return !is_lost[server]; });
    size_t used_disk_count = std::max<size_t>(survivor_count, 2) * workload.disks_per_server;
    if (job.layout.stripe_count != 0) {
      used_disk_count =
          std::min<size_t>(used_disk_count, size_t{2} * job.layout.stripe_count * job.CountFiles());
    }
    for (const uint32_t server : servers) disk_bytes[server] += bytes / used_disk_count;
  }
  return disk_bytes;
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
  if (workload.disk_size == 0) {
    std::ranges::transform(EstimateBytesPerDisk(workload), minimum_sizes.begin(),
                           [](double bytes) { return bytes * kStoreOverhead + kStoreReserve; });
  }
  const double required_bytes =
      std::reduce(minimum_sizes.begin(), minimum_sizes.end()) * workload.disks_per_server;
  if (required_bytes > static_cast<double>(available_bytes)) {
    return MakeError(ErrorCode::kNoSpace, "the disks of workload {} need {:.1f} GiB, and {} is available",
                     workload.name, required_bytes / kGiB, FormatSize(available_bytes));
  }
  const double scale = workload.disk_size != 0
                           ? 1
                           : std::min(1 + kMaxSlack, static_cast<double>(available_bytes) / required_bytes);
  // All logs advance at about the same rate, whichever jobs they hold.
  const double preferred_bytes = workload.disk_size != 0 ? 0
                                                         : std::min(EstimateBytesWithoutCleaning(workload),
                                                                    kMaxPreferredFactor * required_bytes);
  const double disk_count = workload.server_count * workload.disks_per_server;
  const double max_growth = (static_cast<double>(available_bytes) - required_bytes * scale) / 2 / disk_count;
  std::vector<uint64_t> sizes(workload.server_count);
  std::ranges::transform(minimum_sizes, sizes.begin(), [&](double bytes) {
    const double growth = std::max(0.0, std::min(preferred_bytes / disk_count - bytes * scale, max_growth));
    return AlignDown(static_cast<uint64_t>(bytes * scale + growth), kMiB);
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
