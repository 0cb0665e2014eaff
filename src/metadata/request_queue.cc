#include "metadata/request_queue.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace fairfs {
namespace {

constexpr size_t kRequestOverhead = 512;
constexpr size_t kMaxQueuedBytesPerJob = 64 * kMiB;
constexpr size_t kMaxQueuedBytes = 512 * kMiB;
// Costs are in record accesses. Receiving and answering a request takes about as long as this many.
constexpr size_t kRequestCost = 8;
constexpr size_t kAccountUpdateCost = 8192;
// Tags are then rebased, so that a double can still add the smallest step to them.
constexpr double kMaxVirtualTime = 1e8;

// The requests of a long queue have left the CPU's cache by the time of their turn.
void PrefetchRequests(const std::deque<std::unique_ptr<ClientRequest>>& requests) {
  const auto prefetch_bytes = [](const void* address, size_t size) {
    constexpr size_t kLineSize = 64;
    for (size_t offset = 0; offset < std::min(size, sizeof(ClientRequest)); offset += kLineSize)
      __builtin_prefetch(static_cast<const char*>(address) + offset);
  };
  if (requests.size() < 2) return;
  prefetch_bytes(requests[1].get(), sizeof(ClientRequest));
  prefetch_bytes(requests[0]->message.body.data(), requests[0]->message.body.size());
  __builtin_prefetch(requests[0]->context.job.data());
}

}  // namespace

void RequestQueue::SetJobTable(const JobTable& table) {
  if (std::exchange(job_table_version_, table.version) != table.version) weights_.SetTable(table);
}

Result<void> RequestQueue::CheckCapacity(JobId job, size_t size) const {
  const auto queue = queues_.find(job);
  const size_t job_bytes = queue == queues_.end() ? 0 : queue->second.queued_bytes;
  if (job_bytes + size <= kMaxQueuedBytesPerJob && byte_count_ + size <= kMaxQueuedBytes) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "the metadata leader has queued {} bytes, {} of them for this job", byte_count_,
                   job_bytes);
}

void RequestQueue::MarkReady(JobId job, JobQueue& queue) {
  queue.tag = std::max(queue.tag, virtual_time_);
  ready_jobs_.emplace(queue.tag, job);
}

RequestQueue::JobQueue& RequestQueue::ChargeQueuedBytes(const ClientRequest& request) {
  JobQueue& queue = queues_[request.job];
  if (queue.requests.empty()) MarkReady(request.job, queue);
  queue.queued_bytes += request.message.body.size() + kRequestOverhead;
  byte_count_ += request.message.body.size() + kRequestOverhead;
  return queue;
}

void RequestQueue::PushBack(std::unique_ptr<ClientRequest> request) {
  JobQueue& queue = ChargeQueuedBytes(*request);
  queue.requests.push_back(std::move(request));
}

void RequestQueue::PushFront(std::unique_ptr<ClientRequest> request) {
  JobQueue& queue = ChargeQueuedBytes(*request);
  queue.requests.push_front(std::move(request));
}

// Once a job has logged the maximum, lighter jobs are limited in proportion. Until then the log has room.
bool RequestQueue::HasFilledBatch(const JobQueue& queue) {
  if (queue.batch_bytes >= kMaxBatchBytesPerJob)
    max_blocked_weight_ = std::max(max_blocked_weight_, queue.weight);
  return queue.batch_bytes * max_blocked_weight_ >= kMaxBatchBytesPerJob * queue.weight;
}

std::unique_ptr<ClientRequest> RequestQueue::Pop() {
  while (!ready_jobs_.empty()) {
    const JobId job = ready_jobs_.begin()->second;
    ready_jobs_.erase(ready_jobs_.begin());
    JobQueue& queue = queues_.at(job);
    queue.weight = weights_.GetShare(job).weight;
    // Migration and repair serve all jobs, so no weight may starve them.
    if (queue.requests.front()->server_access_count) {
      for (const auto& [tag, other] : ready_jobs_)
        queue.weight = std::max(queue.weight, weights_.GetShare(other).weight);
    }
    if (HasFilledBatch(queue)) continue;  // Until StartNextBatch.
    std::unique_ptr<ClientRequest> request = std::move(queue.requests.front());
    queue.requests.pop_front();
    PrefetchRequests(queue.requests);
    queue.queued_bytes -= request->message.body.size() + kRequestOverhead;
    byte_count_ -= request->message.body.size() + kRequestOverhead;
    virtual_time_ = queue.tag;
    AdvanceTag(job, queue, kRequestCost);
    if (!queue.requests.empty()) MarkReady(job, queue);
    return request;
  }
  return nullptr;
}

void RequestQueue::AdvanceTag(JobId job, JobQueue& queue, size_t cost) {
  queue.tag += static_cast<double>(cost) / queue.weight;
  recent_costs_[job] += cost;
  recent_total_cost_ += cost;
}

void RequestQueue::Charge(JobId job, size_t access_count, size_t logged_bytes) {
  JobQueue& queue = queues_[job];
  queue.batch_bytes += logged_bytes;
  const bool is_ready = ready_jobs_.erase({queue.tag, job}) != 0;
  AdvanceTag(job, queue, access_count);
  if (is_ready) MarkReady(job, queue);
  if (recent_total_cost_ >= kAccountUpdateCost) UpdateAccountShares();
}

void RequestQueue::UpdateAccountShares() {
  UsageList usage;
  for (const auto& [job, cost] : std::exchange(recent_costs_, {})) {
    usage.push_back({.job = job, .cost_per_s = static_cast<float>(cost)});  // Only the ratios matter.
  }
  recent_total_cost_ = 0;
  weights_.UpdateUsage(usage);
}

void RequestQueue::StartNextBatch() {
  const double offset = virtual_time_ > kMaxVirtualTime ? virtual_time_ : 0;
  // While nothing waits, no job is ahead at another's expense.
  const double expired_tag = byte_count_ == 0 ? std::numeric_limits<double>::infinity() : virtual_time_;
  absl::erase_if(queues_, [&](const auto& entry) {
    return entry.second.requests.empty() && entry.second.tag <= expired_tag;
  });
  virtual_time_ -= offset;
  ready_jobs_.clear();
  const double blocked_weight = std::exchange(max_blocked_weight_, 0);
  for (auto& [job, queue] : queues_) {
    queue.tag -= offset;
    // What a lighter job has logged beyond its proportion counts against its next batch.
    const double excess = blocked_weight <= queue.weight
                              ? 0
                              : queue.batch_bytes - kMaxBatchBytesPerJob * queue.weight / blocked_weight;
    queue.batch_bytes = static_cast<size_t>(std::clamp(excess, 0.0, kMaxBatchBytesPerJob / 2.0));
    if (!queue.requests.empty()) MarkReady(job, queue);
  }
}

}  // namespace fairfs
