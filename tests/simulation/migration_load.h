// Migrates the files of a random run all the time, beside clients that append to one more file.
#pragma once

#include "simulation/simulated_cluster.h"

namespace fairfs {

// Must outlive every run of the cluster's scheduler.
class MigrationLoad {
 public:
  // Adds a code and workers, and the hosts that they need.
  static void DrawOptions(Random& random, ClusterOptions& options);

  // The history's files are those below `file_count`.
  MigrationLoad(SimulatedCluster& cluster, uint32_t file_count);
  ~MigrationLoad();

  // Requires that the history's files exist.
  Result<void> Start();
  // Stops the load, migrates every file once more, and checks the appends. Requires a healthy, idle cluster.
  Result<void> Finish();
  // Checks that the disks have no other chunks than those of bases. Then deletes all files, and checks that
  // none remain.
  Result<void> CheckNothingRemains();

  // After an administrator has accepted the loss of a group, its writes on top of a base give EIO, even if
  // the remaining copy has them all (journal/retirement.md). Returns whether `message` is that error.
  bool IsAcceptedLoss(std::string_view message) const;

  uint64_t commit_count() const { return commit_count_; }

 private:
  struct Appender;

  void InterceptCall(const InterceptedCall& call);
  void ScheduleMigration();
  void ScheduleAppend(Appender& appender);
  Result<void> CheckAppends();

  SimulatedCluster& cluster_;
  Random& random_;
  const uint32_t log_file_;  // Which the appenders use.
  const Duration max_pause_;
  const bool has_claims_;
  ProcessExecutor executor_;
  std::vector<std::unique_ptr<Appender>> appenders_;
  std::map<uint64_t, std::string> records_;  // By the offset that their append returned.
  std::optional<Error> append_error_;
  size_t pending_count_ = 0;  // Of migrations and appends.
  uint64_t commit_count_ = 0;
  bool has_accepted_loss_ = false;
  bool is_stopped_ = false;
};

}  // namespace fairfs
