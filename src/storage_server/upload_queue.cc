#include "storage_server/upload_queue.h"

namespace fairfs {
namespace {

// A hard disk writes this while the next worker sends. Admission permits several times as much.
constexpr uint64_t kMaxGrantedBytes = 32 * kMiB;
// Bounds the wait behind a dead worker.
constexpr Duration kGrantTimeout = 1s;
constexpr Duration kExpiryInterval = 100ms;

}  // namespace

UploadQueue::UploadQueue(Executor& executor) : executor_(executor) {}

void UploadQueue::RequestGrant(JobId job, const ChunkId& chunk, const UploadGrantRequest& request,
                               Callback<UploadGrantReply> done) {
  Queue& queue = queues_[{request.target.disk, job}];
  std::erase_if(queue.grants, [&](const Grant& grant) {
    return grant.upload_id == request.target.upload_id && grant.range == request.range;
  });
  queue.waiters.emplace(std::tuple(chunk.base, chunk.set, request.range.begin),
                        Waiter{request, executor_.GetTime() + kMaxUploadGrantWait, std::move(done)});
  GrantWaiters(queue);
  if (!std::exchange(is_expiry_scheduled_, true))
    executor_.ScheduleAfter(kExpiryInterval, lifetime_.Guard([this] { ExpireEntries(); }));
}

void UploadQueue::RecordPiece(JobId job, const UploadTarget& target, uint64_t offset,
                              uint64_t written_bytes) {
  const auto queue = queues_.find({target.disk, job});
  if (queue == queues_.end()) return;
  std::vector<Grant>& grants = queue->second.grants;
  const auto grant = std::ranges::find_if(grants, [&](const Grant& other) {
    return other.upload_id == target.upload_id && other.range.begin <= offset && offset < other.range.end;
  });
  if (grant == grants.end()) return;
  grant->expiry_time = executor_.GetTime() + kGrantTimeout;
  grant->remaining_bytes -= std::min(grant->remaining_bytes, written_bytes);
  if (grant->remaining_bytes == 0) grants.erase(grant);
  GrantWaiters(queue->second);
}

void UploadQueue::GrantWaiters(Queue& queue) {
  uint64_t granted_bytes = 0;
  for (const Grant& grant : queue.grants) granted_bytes += grant.remaining_bytes;
  while (!queue.waiters.empty() && granted_bytes < kMaxGrantedBytes) {
    Waiter waiter = std::move(queue.waiters.extract(queue.waiters.begin()).mapped());
    const ByteRange range = waiter.request.range;
    queue.grants.push_back({waiter.request.target.upload_id, range, range.end - range.begin,
                            executor_.GetTime() + kGrantTimeout});
    granted_bytes += range.end - range.begin;
    waiter.done(UploadGrantReply{.is_granted = true});
  }
}

void UploadQueue::ExpireEntries() {
  const TimePoint now = executor_.GetTime();
  for (auto& [key, queue] : queues_) {
    std::erase_if(queue.grants, [now](const Grant& grant) { return grant.expiry_time <= now; });
    GrantWaiters(queue);
    for (auto waiter = queue.waiters.begin(); waiter != queue.waiters.end();) {
      const auto current = waiter++;
      if (current->second.deadline <= now) queue.waiters.extract(current).mapped().done(UploadGrantReply());
    }
  }
  // A queue with waiters has grants.
  std::erase_if(queues_, [](const auto& entry) { return entry.second.grants.empty(); });
  is_expiry_scheduled_ = !queues_.empty();
  if (is_expiry_scheduled_)
    executor_.ScheduleAfter(kExpiryInterval, lifetime_.Guard([this] { ExpireEntries(); }));
}

}  // namespace fairfs
