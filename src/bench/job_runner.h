// Runs one worker's part of one job.
#pragma once

#include "bench/emulated_process.h"

namespace fairfs {

// The methods are called in the order of their declarations.
class JobRunner {
 public:
  // `maintenance_client` verifies samples and deletes files; it must outlive the runner.
  JobRunner(JobSpec spec, JobAssignment assignment, Client& maintenance_client);
  ~JobRunner();

  // Creates the clients and processes, and opens each process's first file. If `mount_directories`
  // is not empty, its mounts take the clients' turns, and the environment must name the job.
  Result<void> Open(const ClientOptions& options, std::span<const std::string> mount_directories = {});
  void Start(TimePoint start_time);
  // For a preparation job: waits until its files are complete, and returns its first error.
  Result<void> WaitUntilFinished();
  // Lets no further request begin. Does not block.
  void Stop() { job_.is_stopping = true; }
  // Waits for the requests in flight, and closes the files.
  void Drain();
  void VerifyFiles();
  // Appends the job's requests to `rows`.
  JobMeasurements CollectResults(std::vector<TraceRow>& rows);

 private:
  void WaitUntilIdle() const;
  Result<void> CheckNoError() const;

  JobContext job_;
  Client& maintenance_client_;
  ThreadPool background_;
  std::deque<FileSeries> series_;
  std::vector<std::unique_ptr<FileOpener>> openers_;
  std::deque<EmulatedProcess> processes_;
};

}  // namespace fairfs
