#include "scheduler/job_weights.h"

#include <algorithm>
#include <cmath>

#include "scheduler/successor_job.h"

namespace fairfs {
namespace {

constexpr std::pair<JobId, double> kSystemWeights[] = {
    {kUrgentJob, 1000}, {kRepairJob, 2}, {kCleanJob, 2}, {kScrubJob, 0.1}};
// A job that gets this fraction of its limit waits for the limit, and not for its share.
constexpr double kMinLimitFraction = 0.5;
// A job with this rate gets several of the largest requests within the time of the averages.
constexpr double kMinSteadyCostPerSecond = 4 * kMiB;

// The metadata server validates weights. This keeps the tags finite whatever a table contains.
double ClampWeight(double weight) { return weight > 0 ? std::clamp(weight, 1e-6, 1e9) : 1; }

}  // namespace

bool IsSystemJob(JobId job) {
  return std::ranges::any_of(kSystemWeights, [job](const auto& entry) { return entry.first == job; });
}

double GetDefaultWeight(JobId job) {
  const auto* entry = std::ranges::find(kSystemWeights, job, &std::pair<JobId, double>::first);
  return entry == std::end(kSystemWeights) ? 1 : entry->second;
}

void JobWeights::SetTable(const JobTable& table) {
  jobs_.clear();
  accounts_.clear();
  service_fractions_.clear();
  for (const auto& [job, weight] : kSystemWeights) jobs_[job].share.weight = weight;
  absl::flat_hash_map<std::string_view, size_t> account_indexes;
  const auto get_account_index = [&](std::string_view name) {
    const auto [entry, is_new] = account_indexes.emplace(name, accounts_.size());
    if (is_new) accounts_.emplace_back();
    return entry->second;
  };
  for (const AccountSettings& account : table.accounts) {
    const size_t index = get_account_index(account.name);
    accounts_[index].weight = ClampWeight(account.weight);
  }
  for (const JobSettings& settings : table.jobs) {
    Job& job = jobs_[MakeJobId(settings.name)];
    job.share = {.weight = ClampWeight(settings.weight),
                 .reservation_bytes_per_s = static_cast<double>(settings.reservation_bytes_per_s),
                 .limit_bytes_per_s = static_cast<double>(settings.limit_bytes_per_s)};
    if (!settings.account.empty()) job.account_index = get_account_index(settings.account);
  }
  // A successor stands for jobs of its account, so it has their mean weight unless it is registered.
  std::vector<std::pair<double, double>> weight_sums_and_counts(accounts_.size());
  for (const JobSettings& settings : table.jobs) {
    if (settings.account.empty()) continue;
    auto& [sum, count] = weight_sums_and_counts[account_indexes.at(settings.account)];
    sum += ClampWeight(settings.weight);
    ++count;
  }
  for (const auto& [name, index] : account_indexes) {
    const auto [entry, is_new] = jobs_.try_emplace(MakeJobId(MakeSuccessorName(name)));
    Job& job = entry->second;
    if (const auto [sum, count] = weight_sums_and_counts[index]; is_new && count > 0)
      job.share.weight = sum / count;
    if (!job.account_index) job.account_index = index;
  }
}

void JobWeights::UpdateUsage(const UsageList& usage) {
  // An account's level (cost per weight) is that of the jobs that take most of its service. A job below that
  // level uses only part of its weight, and leaves the rest to the account's other jobs.
  std::vector<double> costs(accounts_.size());
  std::vector<double> weighted_levels(accounts_.size());
  for (const JobUsage& entry : usage) {
    const auto job = jobs_.find(entry.job);
    if (job == jobs_.end()) continue;
    if (const std::optional<size_t> index = job->second.account_index) {
      const double cost = entry.cost_per_s;
      costs[*index] += cost;
      weighted_levels[*index] += cost * cost / job->second.share.weight;
    }
  }
  // A backlogged job uses all of its weight, even if its disks are so contended that its level is lower. With
  // a limit, it uses at most the weight that yields this limit at the account's level.
  std::vector<double> used_weights(accounts_.size());
  for (const JobUsage& entry : usage) {
    const auto job = jobs_.find(entry.job);
    if (job == jobs_.end()) continue;
    const JobShare& share = job->second.share;
    if (const std::optional<size_t> index = job->second.account_index) {
      const bool is_at_limit =
          share.limit_bytes_per_s > 0 && entry.bytes_per_s >= kMinLimitFraction * share.limit_bytes_per_s;
      const bool is_backlogged = entry.backlogged_disk_count > 0 && !is_at_limit;
      if (is_backlogged && share.limit_bytes_per_s == 0) {
        used_weights[*index] += share.weight;
      } else if (weighted_levels[*index] > 0) {
        // A job at a low limit gets no bytes in most rounds, so `is_at_limit` is false in those.
        const double cost_per_byte = entry.bytes_per_s > 0 ? entry.cost_per_s / entry.bytes_per_s : 1;
        const double limit_cost = is_backlogged ? share.limit_bytes_per_s * cost_per_byte : 0;
        const double cost = std::max<double>(entry.cost_per_s, limit_cost);
        used_weights[*index] += std::min(share.weight, cost * costs[*index] / weighted_levels[*index]);
      }
    }
  }
  for (size_t index = 0; index < accounts_.size(); ++index) {
    accounts_[index].active_weight =
        std::max(used_weights[index],
                 weighted_levels[index] > 0 ? costs[index] * costs[index] / weighted_levels[index] : 0);
  }
  UpdateServiceFractions(usage);
}

// A job whose disks limit it leaves part of its account's share unused. A backlogged job with this fraction
// of the account's weight gains service until the account as a whole has its share.
void JobWeights::UpdateServiceFractions(const UsageList& usage) {
  service_fractions_.clear();
  std::vector<double> account_costs(accounts_.size());
  std::vector<std::pair<const JobUsage*, size_t>> backlogged_jobs;
  for (const JobUsage& entry : usage) {
    const auto job = jobs_.find(entry.job);
    if (job == jobs_.end()) continue;
    if (const std::optional<size_t> index = job->second.account_index) {
      account_costs[*index] += std::max(entry.cost_per_s, entry.entitled_cost_per_s);
      if (entry.backlogged_disk_count > 0) backlogged_jobs.emplace_back(&entry, *index);
    }
  }
  // Otherwise only noise distinguishes the jobs' fractions of the service from those of the weight.
  std::vector<bool> has_unused_weight(accounts_.size());
  for (const auto& [entry, index] : backlogged_jobs) {
    if (entry->cost_per_s >= kMinSteadyCostPerSecond &&
        entry->cost_per_s / account_costs[index] < GetShare(entry->job).weight / accounts_[index].weight)
      has_unused_weight[index] = true;
  }
  for (const auto& [entry, index] : backlogged_jobs) {
    const double cost = std::min(entry->cost_per_s, entry->entitled_cost_per_s);
    if (has_unused_weight[index]) service_fractions_[entry->job] = cost / account_costs[index];
  }
}

JobShare JobWeights::GetShare(JobId job) const {
  const auto entry = jobs_.find(job);
  if (entry == jobs_.end()) return {};
  JobShare share = entry->second.share;
  if (const std::optional<size_t> index = entry->second.account_index) {
    const Account& account = accounts_[*index];
    share.weight *= account.weight / std::max(account.active_weight, share.weight);
    if (const auto fraction = service_fractions_.find(job); fraction != service_fractions_.end())
      share.weight = std::max(share.weight, account.weight * fraction->second);
  }
  return share;
}

}  // namespace fairfs
