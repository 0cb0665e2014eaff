#include "bench/job_runner.h"

#include <algorithm>
#include <thread>
#include "common/parallel_tasks.h"

namespace fairfs {
namespace {

constexpr Duration kPollInterval = 2ms;
constexpr size_t kMaxBackgroundThreadCount = 32;

size_t CountBackgroundThreads(const JobSpec& spec) {
  if (!spec.CreatesFiles() || spec.is_preparation) return 0;
  return std::min<size_t>(size_t{spec.CountFiles()} * spec.GetRotationWindow(), kMaxBackgroundThreadCount);
}

}  // namespace

JobRunner::JobRunner(JobSpec spec, JobAssignment assignment, Client& maintenance_client)
    : job_(std::move(spec), std::move(assignment)),
      maintenance_client_(maintenance_client),
      background_(CountBackgroundThreads(job_.spec)) {}

JobRunner::~JobRunner() {
  Stop();
  Drain();
}

Result<void> JobRunner::Open(const ClientOptions& options, std::span<const std::string> mount_directories) {
  const JobSpec& spec = job_.spec;
  const JobAssignment& assignment = job_.assignment;
  ClientOptions job_options = options;
  job_options.job = spec.name;
  // On a mount each process has its own threads: one for each request, and one that opens and closes files.
  while (!mount_directories.empty() && openers_.size() < assignment.process_count) {
    const size_t node_index = assignment.job_index + openers_.size() / spec.processes_per_client;
    openers_.push_back(
        CreateMountOpener(mount_directories[node_index % mount_directories.size()], spec.queue_depth + 1));
  }
  while (openers_.size() < DivideRoundingUp(assignment.process_count, spec.processes_per_client)) {
    Result<std::unique_ptr<Client>> client = Client::Connect(job_options);
    if (!client) return ForwardError(client);
    openers_.push_back(CreateLibraryOpener(std::move(*client)));
  }
  if (!spec.has_file_per_process) {
    series_.emplace_back(job_, maintenance_client_, background_, 0, assignment.process_count);
  }
  for (uint32_t local_index = 0; local_index < assignment.process_count; ++local_index) {
    const uint32_t index = assignment.first_process + local_index;
    if (spec.has_file_per_process) series_.emplace_back(job_, maintenance_client_, background_, index, 1);
    FileOpener& opener = *openers_[local_index * openers_.size() / assignment.process_count];
    processes_.emplace_back(job_, opener, series_.back(), index).OpenFile(0);
  }
  WaitUntilIdle();
  return CheckNoError();
}

void JobRunner::Start(TimePoint start_time) {
  job_.start_time = start_time;
  job_.timers.Post([this] { std::ranges::for_each(processes_, &EmulatedProcess::Start); });
}

Result<void> JobRunner::WaitUntilFinished() {
  while (CheckNoError() && !std::ranges::all_of(processes_, &EmulatedProcess::IsFinished)) {
    std::this_thread::sleep_for(kPollInterval);
  }
  Stop();
  Drain();
  return CheckNoError();
}

void JobRunner::Drain() {
  job_.timers.Stop();
  WaitUntilIdle();
  background_.Stop();
  std::ranges::for_each(processes_, &EmulatedProcess::CloseFiles);
  WaitUntilIdle();
}

void JobRunner::VerifyFiles() {
  std::ignore = RunInParallel(series_.size(), kMaxBackgroundThreadCount, [&](size_t index) {
    series_[index].VerifyRemainingFiles();
    return Result<void>();
  });
}

JobMeasurements JobRunner::CollectResults(std::vector<TraceRow>& rows) {
  JobMeasurements totals = job_.GetTotals();
  for (const EmulatedProcess& process : processes_) {
    rows.insert(rows.end(), process.rows().begin(), process.rows().end());
    totals.unissued_count += process.CountUnissuedArrivals();
  }
  while (job_.spec.rate_per_s > 0 && job_.ClaimArrival() != Duration::max()) ++totals.unissued_count;
  return totals;
}

void JobRunner::WaitUntilIdle() const {
  for (const EmulatedProcess& process : processes_) {
    while (!process.IsIdle()) std::this_thread::sleep_for(kPollInterval);
  }
}

Result<void> JobRunner::CheckNoError() const {
  const std::string error = job_.GetTotals().first_error;
  if (error.empty()) return {};
  return MakeError(ErrorCode::kIoError, "job {} in {}: {}", job_.spec.name, job_.assignment.directory, error);
}

}  // namespace fairfs
