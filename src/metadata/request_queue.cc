#include "metadata/request_queue.h"

namespace fairfs {
namespace {

constexpr size_t kRequestOverhead = 512;
constexpr size_t kMaxQueuedBytesPerJob = 64 * kMiB;
constexpr size_t kMaxQueuedBytes = 512 * kMiB;

}  // namespace

Result<void> RequestQueue::CheckCapacity(JobId job, size_t size) const {
  const auto queue = queues_.find(job);
  const size_t job_bytes = queue == queues_.end() ? 0 : queue->second.byte_count;
  if (job_bytes + size <= kMaxQueuedBytesPerJob && byte_count_ + size <= kMaxQueuedBytes) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "the metadata leader has queued {} bytes, {} of them for this job", byte_count_,
                   job_bytes);
}

RequestQueue::JobQueue& RequestQueue::ChargeQueuedBytes(const ClientRequest& request) {
  const auto [queue, is_new] = queues_.try_emplace(request.job);
  if (is_new) ready_jobs_.push_back(request.job);
  queue->second.byte_count += request.message.body.size() + kRequestOverhead;
  byte_count_ += request.message.body.size() + kRequestOverhead;
  return queue->second;
}

void RequestQueue::PushBack(std::unique_ptr<ClientRequest> request) {
  JobQueue& queue = ChargeQueuedBytes(*request);
  queue.requests.push_back(std::move(request));
}

void RequestQueue::PushFront(std::unique_ptr<ClientRequest> request) {
  JobQueue& queue = ChargeQueuedBytes(*request);
  queue.requests.push_front(std::move(request));
}

std::unique_ptr<ClientRequest> RequestQueue::Pop() {
  while (!ready_jobs_.empty()) {
    const JobId job = ready_jobs_.front();
    ready_jobs_.pop_front();
    if (const auto used = batch_bytes_.find(job);
        used != batch_bytes_.end() && used->second >= kMaxBatchBytesPerJob) {
      blocked_jobs_.push_back(job);
      continue;
    }
    JobQueue& queue = queues_.at(job);
    std::unique_ptr<ClientRequest> request = std::move(queue.requests.front());
    queue.requests.pop_front();
    queue.byte_count -= request->message.body.size() + kRequestOverhead;
    byte_count_ -= request->message.body.size() + kRequestOverhead;
    if (queue.requests.empty()) {
      queues_.erase(job);
    } else {
      ready_jobs_.push_back(job);
    }
    return request;
  }
  return nullptr;
}

void RequestQueue::ChargeBatchBytes(JobId job, size_t byte_count) {
  if (byte_count != 0) batch_bytes_[job] += byte_count;
}

void RequestQueue::StartNextBatch() {
  batch_bytes_.clear();
  ready_jobs_.insert(ready_jobs_.end(), blocked_jobs_.begin(), blocked_jobs_.end());
  blocked_jobs_.clear();
}

}  // namespace fairfs
