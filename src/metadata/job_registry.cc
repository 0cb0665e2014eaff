#include "metadata/job_registry.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/batch_jobs.h"
#include "scheduler/successor_job.h"

namespace fairfs {
namespace {

constexpr int64_t kMaxJobTableEntryCount = 20'000;
constexpr size_t kMaxRecentJobCount = 20'000;
constexpr Duration kRecentJobTimeout = 10min;
constexpr Duration kActiveTimeResolution = 1h;

bool IsSystemJob(std::string_view name) { return name.starts_with("system."); }
bool IsReservedName(std::string_view name) { return IsSystemJob(name) || name.starts_with("user."); }

// Every user may charge an ordinary job until it is given an owner.
std::optional<uint32_t> GetOwner(const JobRecord& job) {
  return job.owner_uid || IsReservedName(job.settings.name) ? job.owner_uid : kAnyUid;
}

bool MayCharge(const JobRecord& job, uint32_t uid) {
  const std::optional<uint32_t> owner = GetOwner(job);
  return owner == uid || owner == kAnyUid;
}

template <typename Record>
void ApplyWrites(const WriteSet& writes, Table table, std::map<std::string, Record>& records) {
  ForEachWrite<Record>(writes, table, [&](std::string_view key, std::optional<Record> record) {
    if (record) {
      records.insert_or_assign(GetKeyText(key, 0), std::move(*record));
    } else {
      records.erase(GetKeyText(key, 0));
    }
  });
}

JobTableHeader LoadHeader(Transaction& transaction) {
  return transaction.Get<JobTableHeader>(MakeKey(Table::kJobTableHeader)).value_or(JobTableHeader());
}

}  // namespace

Result<void> ValidateName(std::string_view field, std::string_view name) {
  if (name.empty() || name.size() > kMaxJobNameLength) {
    return MakeError(ErrorCode::kInvalidArgument, "{} name length {} is outside [1, {}]", field, name.size(),
                     kMaxJobNameLength);
  }
  if (std::ranges::any_of(name, absl::ascii_iscntrl)) {
    return MakeError(ErrorCode::kInvalidArgument, "{} name '{}' contains a control character", field, name);
  }
  return {};
}

Result<void> AdvanceJobTable(Transaction& transaction, int added_entry_count) {
  JobTableHeader header = LoadHeader(transaction);
  ++header.version;
  header.entry_count += added_entry_count;
  if (header.entry_count > kMaxJobTableEntryCount) {
    return MakeError(ErrorCode::kLimitExceeded, "there are {} jobs and accounts", kMaxJobTableEntryCount);
  }
  transaction.Put(MakeKey(Table::kJobTableHeader), header);
  return {};
}

JobRegistry::JobRegistry(SpeculativeState& state) : state_(state), start_time_(state.executor().GetTime()) {
  Transaction transaction(state_);
  version_ = LoadHeader(transaction).version;
  for (auto& [key, job] : transaction.Scan<JobRecord>(MakePrefixRange(MakeKey(Table::kJob)))) {
    names_.emplace(MakeJobId(job.settings.name), job.settings.name);
    jobs_.emplace(GetKeyText(key, 0), std::move(job));
  }
  for (auto& [key, account] : transaction.Scan<AccountSettings>(MakePrefixRange(MakeKey(Table::kAccount)))) {
    accounts_.emplace(GetKeyText(key, 0), std::move(account));
  }
  lifetime_.SchedulePeriodically(state_.executor(), 1min, [this] { ExpireIdleJobs(); });
}

void JobRegistry::HandleCommit(const WriteSet& writes) {
  ApplyWrites(writes, Table::kJob, jobs_);
  ForEachWrite<JobRecord>(writes, Table::kJob,
                          [&](std::string_view key, const std::optional<JobRecord>& job) {
                            const JobId id = MakeJobId(GetKeyText(key, 0));
                            if (job) {
                              names_.insert_or_assign(id, job->settings.name);
                            } else {
                              names_.erase(id);
                            }
                          });
  ApplyWrites(writes, Table::kAccount, accounts_);
  ForEachWrite<JobTableHeader>(writes, Table::kJobTableHeader,
                               [&](std::string_view, std::optional<JobTableHeader> header) {
                                 if (header) version_ = header->version;
                               });
}

Result<void> JobRegistry::ResolveJob(std::string& name, uint32_t uid, bool is_administrator) const {
  if (!name.empty()) FAIRFS_RETURN_IF_ERROR(ValidateName("job", name));
  const auto job = jobs_.find(name);
  if (job != jobs_.end() && (is_administrator || MayCharge(job->second, uid))) return {};
  if (name.starts_with(kSlurmJobPrefix)) {
    if (const std::string* registered_name = FindSlurmJob(name, uid)) {
      name = *registered_name;
      return {};
    }
  }
  if (is_administrator && !name.empty()) return {};
  std::string user_job = fmt::format("user.{}", uid);
  // The user has not chosen the name of a batch job, so that is never a reason for a refusal.
  if (name != user_job && !IsBatchJob(name) && (job != jobs_.end() || IsReservedName(name))) {
    return MakeError(
        ErrorCode::kNotPermitted,
        "job '{}' does not belong to uid {}; an administrator can assign it with `fairfs job set --owner`",
        name, uid);
  }
  name = std::move(user_job);
  return {};
}

const std::string* JobRegistry::FindSlurmJob(const std::string& name, uint32_t uid) const {
  const std::string short_name = name.substr(0, name.find('.', kSlurmJobPrefix.size()));
  if (short_name != name) {
    const auto job = jobs_.find(short_name);
    return job != jobs_.end() && MayCharge(job->second, uid) ? &job->first : nullptr;
  }
  const std::string prefix = name + '.';
  for (auto job = jobs_.lower_bound(prefix); job != jobs_.end() && job->first.starts_with(prefix); ++job) {
    if (MayCharge(job->second, uid)) return &job->first;
  }
  return nullptr;
}

void JobRegistry::RecordRequest(const std::string& name, TimePoint now) {
  if (request_times_.size() < kMaxRecentJobCount || request_times_.contains(name) || jobs_.contains(name)) {
    request_times_[name] = now;
  }
}

const JobSettings* JobRegistry::FindSettings(JobId job) const {
  const auto name = names_.find(job);
  return name == names_.end() ? nullptr : &jobs_.at(name->second).settings;
}

JobId JobRegistry::ChooseSuccessor(JobId job, uint32_t uid) const {
  const JobSettings* settings = FindSettings(job);
  if (settings == nullptr) return {};
  return MakeJobId(settings->account.empty() ? fmt::format("user.{}", uid)
                                             : MakeSuccessorName(settings->account));
}

const JobTable& JobRegistry::GetTable() {
  if (table_.version != version_) {
    table_ = {.version = version_};
    for (const auto& [name, job] : jobs_) table_.jobs.push_back(job.settings);
    for (const auto& [name, account] : accounts_) table_.accounts.push_back(account);
  }
  return table_;
}

ListJobsReply JobRegistry::ListJobs() const {
  const TimePoint now = state_.executor().GetTime();
  std::map<std::string, JobInfo> jobs;
  for (const auto& [name, job] : jobs_) {
    jobs[name] = {.settings = job.settings,
                  .is_configured = true,
                  .owner_uid = GetOwner(job),
                  .idle_time = now - start_time_};
  }
  for (const auto& [name, time] : request_times_) {
    JobInfo& job = jobs[name];
    job.settings.name = name;
    job.idle_time = now - time;
  }
  ListJobsReply reply{.job_table_version = version_};
  for (auto& [name, job] : jobs) reply.jobs.push_back(std::move(job));
  for (const auto& [name, account] : accounts_) reply.accounts.push_back(account);
  return reply;
}

void JobRegistry::ExpireIdleJobs() {
  const TimePoint now = state_.executor().GetTime();
  std::erase_if(request_times_, [&](const auto& entry) {
    return !jobs_.contains(entry.first) && now - entry.second > kRecentJobTimeout;
  });
  // An idle job may only be suspended, so settings are removed only to keep the table from filling.
  const int64_t excess_count = std::ssize(jobs_) + std::ssize(accounts_) - kMaxJobTableEntryCount / 2;
  // A failed epilog leaves a batch job behind, so those are first, and among them the longest idle.
  std::vector<std::tuple<bool, WallTime, std::string>> candidates;
  Transaction transaction(state_);
  for (const auto& [name, committed_job] : jobs_) {
    if (transaction.time() - committed_job.active_time < kActiveTimeResolution || IsSystemJob(name)) continue;
    const auto request = request_times_.find(name);
    const bool is_active = request != request_times_.end() && now - request->second < kActiveTimeResolution;
    if (!is_active && excess_count <= 0) continue;
    std::string key = MakeKey(Table::kJob, name);
    std::optional<JobRecord> job = transaction.Get<JobRecord>(key);
    if (!job) continue;
    if (is_active) {
      job->active_time = transaction.time();
      transaction.Put(std::move(key), *job);
    } else if (transaction.time() - job->active_time > kIdleTimeout &&
               now - start_time_ > kActiveTimeResolution) {
      candidates.emplace_back(!IsBatchJob(name), job->active_time, std::move(key));
    }
  }
  std::ranges::sort(candidates);
  for (int64_t index = 0; index < std::min(excess_count, std::ssize(candidates)); ++index) {
    if (AdvanceJobTable(transaction, -1)) transaction.Erase(std::get<std::string>(candidates[index]));
  }
  transaction.Submit();
}

}  // namespace fairfs
