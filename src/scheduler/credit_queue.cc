#include "scheduler/credit_queue.h"

#include <algorithm>
#include <utility>

namespace fairfs {
namespace {

constexpr Duration kRebaseInterval = 200ms;
constexpr Duration kIdleJobTimeout = 10s;
constexpr Duration kMaxGrantInterval = 8s;  // For a backlogged job, whatever its weight.
constexpr Duration kMinCreditLifetime = 50ms;
constexpr Duration kMaxSilentCreditLifetime = 1s;
constexpr Duration kOverdueCreditLifetime = 10s;  // It can still give a measurement.
constexpr Duration kStallTime = 150ms;
// The payloads of a slow client spend little of their time on this link.
constexpr uint64_t kLateClientDivisor = 8;
constexpr size_t kMaxLateClientCount = 4096;
constexpr Duration kMaxPredictedWait = 30s;
constexpr double kMaxMeanLatencyRatio = 4;  // To LinkWindow::latency.
// A payload in transit cannot be withdrawn, and its losses also hit heartbeats and leases.
constexpr double kTransitWeight = 4;

}  // namespace

void CreditQueue::AdvanceTime(TimePoint now) {
  now_ = std::max(now_, now);
  ExpireCredits();
  if (now_ - rebase_time_ >= kRebaseInterval) RebaseTags();
  if (requests_.empty()) window_.LiftUnusedLimit(now_);
}

// A peer that is slow or dead must not stop the others. While no credit returns, it may be this link that is
// slow, so each generation of credit then lasts twice as long as the last.
void CreditQueue::ExpireCredits() {
  for (; !granted_ids_.empty(); granted_ids_.pop_front()) {
    const auto entry = credits_.find(granted_ids_.front());
    if (entry == credits_.end()) continue;
    Credit& credit = entry->second;
    const Duration silence = std::min(credit.grant_time - progress_time_, kMaxSilentCreditLifetime);
    if (now_ - credit.grant_time < kMinCreditLifetime + std::max(4 * window_.latency(), silence)) break;
    if (!window_.is_limited() && silence >= kStallTime) window_.Limit(now_, rate_.Get(now_));
    granted_bytes_ -= std::exchange(credit.window_bytes, 0);
    overdue_ids_.push_back(entry->first);
  }
  for (; !overdue_ids_.empty(); overdue_ids_.pop_front()) {
    const auto entry = credits_.find(overdue_ids_.front());
    if (entry == credits_.end()) continue;
    if (now_ - entry->second.grant_time < kOverdueCreditLifetime) break;
    credits_.erase(entry);
  }
}

void CreditQueue::RebaseTags() {
  rebase_time_ = now_;
  absl::erase_if(jobs_, [&](const auto& entry) {
    return entry.second.requests.empty() && now_ - entry.second.use_time >= kIdleJobTimeout;
  });
  backlogged_jobs_.clear();
  for (auto& [id, job] : jobs_) {
    job.tag = now_ - job.grant_time >= kMaxGrantInterval ? 0 : std::max(0.0, job.tag - last_virtual_time_);
    if (!job.requests.empty()) backlogged_jobs_.emplace(job.tag, id);
  }
  last_virtual_time_ = virtual_time_ -= last_virtual_time_;
}

CreditQueue::Job& CreditQueue::TouchJob(const LinkShare& share) {
  const auto [entry, is_new] = jobs_.try_emplace(share.job);
  Job& job = entry->second;
  if (is_new) job.grant_time = now_;
  job.share = share;
  job.use_time = now_;
  return job;
}

// As at a disk, a tag advances with the job's service in the whole cluster. The bound is the ratio for an
// even spread, so that a job does not fall further behind because it gets little here.
void CreditQueue::Charge(Job& job, uint64_t size) {
  job.rate.Add(static_cast<double>(size), now_);
  job.grant_time = now_;
  if (!NeedsCredit()) return;
  const double multiplier =
      std::clamp<double>(job.share.cluster_bytes_per_s / job.rate.Get(now_), 1, job.share.server_count);
  backlogged_jobs_.erase({job.tag, job.share.job});
  job.tag += multiplier * static_cast<double>(size) / job.share.weight;
  if (!job.requests.empty()) backlogged_jobs_.emplace(job.tag, job.share.job);
}

void CreditQueue::Enqueue(const CreditRequest& request) {
  Job& job = TouchJob(request.share);
  if (job.requests.empty()) backlogged_jobs_.emplace(job.tag, request.share.job);
  job.requests.emplace(request.is_copy, request.start_time, request.id);
  job.waiting_bytes += request.size;
  waiting_bytes_ += request.size;
  requests_.emplace(request.id, request);
}

CreditRequest CreditQueue::RemoveRequest(uint64_t id) {
  const CreditRequest request = requests_.extract(id).mapped();
  Job& job = jobs_.at(request.share.job);
  job.requests.erase({request.is_copy, request.start_time, id});
  if (job.requests.empty()) backlogged_jobs_.erase({job.tag, request.share.job});
  job.waiting_bytes -= request.size;
  waiting_bytes_ -= request.size;
  return request;
}

std::optional<uint64_t> CreditQueue::GrantNext() {
  if (backlogged_jobs_.empty()) return std::nullopt;
  if (!HasRoom()) {
    window_.RecordShortage(now_);
    return std::nullopt;
  }
  Job& job = jobs_.at(backlogged_jobs_.begin()->second);
  virtual_time_ = std::max(virtual_time_, job.tag);
  auto next = job.requests.lower_bound({job.is_copy_next, TimePoint::min(), 0});
  if (next == job.requests.end()) next = job.requests.begin();
  const CreditRequest request = RemoveRequest(std::get<uint64_t>(*next));
  job.is_copy_next = !request.is_copy;
  Charge(job, request.size);
  unconfirmed_bytes_ += request.size;
  if (request.is_returned) {
    if (credits_.empty()) progress_time_ = now_;
    const uint64_t window_bytes =
        request.size / (late_clients_.contains(request.client) ? kLateClientDivisor : 1);
    credits_.emplace(request.id, Credit{request.size, now_, request.client, window_bytes});
    granted_ids_.push_back(request.id);
    granted_bytes_ += window_bytes;
  }
  return request.id;
}

void CreditQueue::RemoveCredit(uint64_t id) { granted_bytes_ -= credits_.extract(id).mapped().window_bytes; }

bool CreditQueue::Return(uint64_t id) {
  const auto entry = credits_.find(id);
  if (entry == credits_.end()) return false;
  progress_time_ = now_;
  unconfirmed_bytes_ = 0;
  RecordArrival(entry->second.client, entry->second.size, now_ - entry->second.grant_time);
  RemoveCredit(id);
  return true;
}

void CreditQueue::Cancel(uint64_t id) {
  if (requests_.contains(id)) RemoveRequest(id);
  if (credits_.contains(id)) RemoveCredit(id);
}

void CreditQueue::RecordTransfer(const LinkShare& share, ClientId client, uint64_t size,
                                 std::optional<Duration> latency) {
  Charge(TouchJob(share), size);
  unconfirmed_bytes_ += size;
  RecordArrival(client, size, latency);
}

void CreditQueue::RecordArrival(ClientId client, uint64_t size, std::optional<Duration> latency) {
  rate_.Add(static_cast<double>(size), now_);
  if (!latency) return;
  if (late_clients_.size() >= kMaxLateClientCount) late_clients_.clear();
  if (!window_.IsLate(*latency)) {
    late_clients_.erase(client);
  } else if (late_clients_.insert(client).second) {
    window_.RecordLoss();
  }
  sample_rate_.Add(1, now_);
  latency_sum_rate_.Add(ConvertToSeconds(*latency), now_);
  window_.RecordLatency(now_ - *latency, now_, rate_.Get(now_));
}

Duration CreditQueue::GetLag(JobId job, TimePoint start_time) const {
  const auto entry = jobs_.find(job);
  if (entry == jobs_.end() || entry->second.requests.empty()) return {};
  return start_time - std::get<TimePoint>(*entry->second.requests.begin());
}

// It falls to zero after the last payload.
double CreditQueue::ComputeMeanLatencySeconds() const {
  return latency_sum_rate_.Get(now_) / std::max(sample_rate_.Get(now_), 0.1);
}

Duration CreditQueue::PredictWait(JobId job) const {
  if (!NeedsCredit()) return {};
  const Duration silence = granted_bytes_ == 0 ? 0s : now_ - progress_time_;
  double wait_s = kTransitWeight * ConvertToSeconds(std::max(window_.latency(), silence));
  if (const auto entry = jobs_.find(job); entry != jobs_.end())
    wait_s += static_cast<double>(entry->second.waiting_bytes) / (entry->second.rate.Get(now_) + 1);
  return ConvertFromSeconds(std::min(wait_s, ConvertToSeconds(kMaxPredictedWait)));
}

LinkLoad CreditQueue::GetLoad() const {
  const double bytes_per_s = rate_.Get(now_);
  // The mean also includes the payloads of slow peers.
  const double wait_s =
      std::min(ComputeMeanLatencySeconds(), kMaxMeanLatencyRatio * ConvertToSeconds(window_.latency())) +
      static_cast<double>(waiting_bytes_) / (bytes_per_s + 1);
  return {static_cast<float>(bytes_per_s),
          static_cast<float>(std::min(wait_s, ConvertToSeconds(kMaxPredictedWait))),
          window_.is_limited() && wait_s >= ConvertToSeconds(LinkWindow::kTargetQueueTime) &&
              now_ - window_.shortage_time() < kRebaseInterval};
}

}  // namespace fairfs
