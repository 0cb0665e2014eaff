#include "scheduler/credit_queue.h"

#include <algorithm>
#include <utility>

namespace fairfs {
namespace {

constexpr Duration kRebaseInterval = 200ms;
constexpr Duration kIdleJobTimeout = 10s;
// A backlogged job gets credit after the first time whatever its tag, as long as such grants take at most the
// fraction of the link, and otherwise after the second.
constexpr Duration kStarvationTime = 600ms;
constexpr double kMaxOverdraftFraction = 0.1;
constexpr Duration kMaxGrantInterval = 8s;
constexpr Duration kMinCreditLifetime = 50ms;
constexpr Duration kMaxSilentCreditLifetime = 1s;
constexpr Duration kOverdueCreditLifetime = 10s;  // It can still give a measurement.
constexpr Duration kStallTime = 150ms;
// A client is slow if its delay exceeds this multiple of the fastest one's latency, plus the margin.
constexpr int kSlowClientRatio = 4;
constexpr Duration kSlowClientMargin = 10ms;
constexpr size_t kMaxClientCount = 65536;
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
    RemoveCredit(entry->first);
  }
}

void CreditQueue::RebaseTags() {
  rebase_time_ = now_;
  absl::erase_if(jobs_, [&](const auto& entry) {
    return entry.second.requests.empty() && now_ - entry.second.use_time >= kIdleJobTimeout;
  });
  absl::erase_if(clients_,
                 [&](const auto& entry) { return now_ - entry.second.sample_time >= kIdleJobTimeout; });
  last_min_client_latency_ = std::exchange(min_client_latency_, Duration::max());
  overdraft_bytes_ = std::min(overdraft_bytes_, 0.0) +
                     kMaxOverdraftFraction * rate_.Get(now_) * ConvertToSeconds(kRebaseInterval);
  std::vector<std::pair<TimePoint, JobId>> starving_jobs;
  for (auto& [id, job] : jobs_) {
    job.tag = now_ - job.grant_time >= kMaxGrantInterval ? 0 : std::max(0.0, job.tag - last_virtual_time_);
    if (!job.requests.empty() && now_ - job.grant_time >= kStarvationTime)
      starving_jobs.emplace_back(job.grant_time, id);
  }
  std::ranges::sort(starving_jobs);
  for (const auto& [grant_time, id] : starving_jobs) {
    if (overdraft_bytes_ <= 0) break;
    Job& job = jobs_.at(id);
    job.tag = 0;
    overdraft_bytes_ -= static_cast<double>(job.waiting_bytes) / job.requests.size();
  }
  backlogged_jobs_.clear();
  for (const auto& [id, job] : jobs_) {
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
  if (share.is_below_reservation) SetTag(job, std::min(job.tag, virtual_time_));
  return job;
}

void CreditQueue::MarkBelowReservation(JobId id) {
  const auto entry = jobs_.find(id);
  if (entry == jobs_.end()) return;
  LinkShare share = entry->second.share;
  share.is_below_reservation = true;
  TouchJob(share);
}

// As at a disk, a tag advances with the job's service in the whole cluster. The bound is the ratio for an
// even spread, so that a job does not fall further behind because it gets little here.
void CreditQueue::Charge(Job& job, uint64_t size) {
  job.rate.Add(static_cast<double>(size), now_);
  job.grant_time = now_;
  if (!NeedsCredit() || job.share.is_below_reservation) return;
  const double multiplier =
      std::clamp<double>(job.share.cluster_bytes_per_s / job.rate.Get(now_), 1, job.share.server_count);
  SetTag(job, job.tag + multiplier * static_cast<double>(size) / job.share.weight);
}

void CreditQueue::SetTag(Job& job, double tag) {
  backlogged_jobs_.erase({job.tag, job.share.job});
  job.tag = tag;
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
  if (request.is_returned)
    AddCredit(request.id, request.size, request.is_copy ? std::nullopt : std::optional(request.client));
  return request.id;
}

void CreditQueue::AddCredit(uint64_t id, uint64_t size, std::optional<ClientId> client) {
  if (credits_.empty()) progress_time_ = now_;
  const auto window_bytes = static_cast<uint64_t>(GetLinkFraction(client) * size) + 1;
  credits_.emplace(id, Credit{size, now_, client, window_bytes});
  granted_ids_.push_back(id);
  granted_bytes_ += window_bytes;
  if (client) ++transits_.try_emplace(*client, Transit{0, now_}).first->second.credit_count;
}

void CreditQueue::RemoveCredit(uint64_t id) {
  const Credit credit = credits_.extract(id).mapped();
  granted_bytes_ -= credit.window_bytes;
  if (!credit.client) return;
  const auto transit = transits_.find(*credit.client);
  transit->second.progress_time = now_;
  if (--transit->second.credit_count == 0) transits_.erase(transit);
}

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

// A queue on this link delays every client.
double CreditQueue::GetLinkFraction(std::optional<ClientId> id) const {
  const auto client = id ? clients_.find(*id) : clients_.end();
  const Duration min_latency = std::min(min_client_latency_, last_min_client_latency_);
  if (client == clients_.end() ||
      (client->second.delay - kSlowClientMargin) / kSlowClientRatio <= min_latency)
    return 1;
  return ConvertToSeconds(min_latency + kSlowClientMargin / kSlowClientRatio) /
         ConvertToSeconds(client->second.delay);
}

void CreditQueue::RecordClientLatency(ClientId id, uint64_t size, Duration latency) {
  if (clients_.size() >= kMaxClientCount) clients_.clear();
  const Duration delay = latency - std::min(latency, ConvertFromSeconds(2.0 * size / rate_.Get(now_)));
  Client& state = clients_.try_emplace(id, Client{latency, delay}).first->second;
  state.latency += (latency - state.latency) / 4;
  state.delay += (delay - state.delay) / 4;
  state.sample_time = now_;
  min_client_latency_ = std::min(min_client_latency_, state.latency);
  if (const bool is_late = window_.IsLate(latency); !std::exchange(state.was_late, is_late) && is_late)
    window_.RecordLoss();
}

void CreditQueue::RecordArrival(std::optional<ClientId> client, uint64_t size,
                                std::optional<Duration> latency) {
  rate_.Add(static_cast<double>(size), now_);
  if (!latency) return;
  window_.RecordTransferRate(size, *latency, now_);
  if (client) RecordClientLatency(*client, size, *latency);
  if (GetLinkFraction(client) < 1) return;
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

// The link's latency may be that of a slow client, so it counts only as far as `client` has shared it.
Duration CreditQueue::PredictWait(JobId job, ClientId client) const {
  if (!NeedsCredit()) return {};
  const Duration silence = granted_bytes_ == 0 ? 0s : now_ - progress_time_;
  Duration own_latency{};
  if (const auto entry = clients_.find(client); entry != clients_.end()) own_latency = entry->second.latency;
  if (const auto entry = transits_.find(client); entry != transits_.end())
    own_latency = std::max(own_latency, now_ - entry->second.progress_time);
  double wait_s =
      kTransitWeight * ConvertToSeconds(std::min(own_latency, std::max(window_.latency(), silence)));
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
