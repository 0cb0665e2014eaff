// The committed job table, and the names of the jobs that have been active recently.
#pragma once

#include "metadata/transaction.h"

namespace fairfs {

// Returns kInvalidArgument unless `name` has 1 to 128 bytes and no control characters.
Result<void> ValidateName(std::string_view field, std::string_view name);

// Records a change of the jobs or accounts. Returns kLimitExceeded if there would be too many.
Result<void> AdvanceJobTable(Transaction& transaction, int added_entry_count);

class JobRegistry {
 public:
  // While the table is over half full, the settings of a job may be removed once it has sent no metadata
  // request for this long.
  static constexpr Duration kIdleTimeout = 7 * 24h;

  explicit JobRegistry(SpeculativeState& state);

  void HandleCommit(const WriteSet& writes);

  // Replaces `name` with the job that is charged when `uid` gives that name. Unless `is_administrator`, an
  // unregistered name becomes "user.<uid>", and a job that is not the user's gives kNotPermitted.
  Result<void> ResolveJob(std::string& name, uint32_t uid, bool is_administrator) const;
  void RecordRequest(const std::string& name, TimePoint now);

  // Returns nullptr unless `job` is registered.
  const JobSettings* FindSettings(JobId job) const;
  // Returns the job that is charged for the migration of what `uid` writes as `job`, once `job` is removed.
  // That is zero unless `job` is registered.
  JobId ChooseSuccessor(JobId job, uint32_t uid) const;

  uint64_t GetVersion() const { return version_; }
  const JobTable& GetTable();
  ListJobsReply ListJobs() const;

 private:
  // A process may not know its cluster, and a site may register "slurm.<id>" without one. Returns the name of
  // the job of `uid` that differs from `name` only in that, or nullptr.
  const std::string* FindSlurmJob(const std::string& name, uint32_t uid) const;
  void ExpireIdleJobs();

  SpeculativeState& state_;
  const TimePoint start_time_;
  uint64_t version_ = 0;
  std::map<std::string, JobRecord> jobs_;
  std::map<JobId, std::string> names_;  // Of `jobs_`.
  std::map<std::string, AccountSettings> accounts_;
  std::map<std::string, TimePoint> request_times_;
  JobTable table_;  // Rebuilt on demand.
  Lifetime lifetime_;
};

}  // namespace fairfs
