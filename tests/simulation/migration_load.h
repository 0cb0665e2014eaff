// Migrates the files of a random run all the time, beside clients that append to one more file.
#pragma once

#include <set>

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
  // the remaining copy has them all (journal/retirement.md). Returns whether a read's `error` is that one,
  // and names such a group.
  bool IsAcceptedLoss(const Error& error) const;

  uint64_t commit_count() const { return commit_count_; }

 private:
  struct Appender;

  void InterceptCall(const InterceptedCall& call);
  void ScheduleMigration();
  void ScheduleAppend(Appender& appender);
  // Reads from `begin` to the end. The units that IsAcceptedLoss explains are added to `lost_ranges`, as
  // zeros.
  Result<std::string> ReadUnits(FileHandle& handle, uint64_t begin, std::vector<ByteRange>& lost_ranges);
  Result<void> MigrateIfReadable(uint32_t file);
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
  std::set<GroupId> abandoned_groups_;  // An administrator has accepted their loss.
  bool is_stopped_ = false;
};

}  // namespace fairfs
