#include "fairness/simulated_server.h"

namespace fairfs {
namespace {

constexpr uint64_t kSliceSize = 256 * kKiB;
constexpr size_t kMaxShortRequestCount = 4;

}  // namespace

SimulatedServer::SimulatedServer(Executor& executor, MemoryNetwork& network, const ClusterMap& map, DiskId id,
                                 DiskCosts costs, const SchedulerOptions& options)
    : executor_(executor),
      costs_(costs),
      transport_(network.CreateTransport(executor)),
      queue_(executor, options),
      admission_(executor, queue_),
      exchange_(executor, transport_, dispatcher_, map, options) {
  const Address& address = map.disks[id.value].address;
  FAIRFS_CHECK(dispatcher_.Listen(transport_, address).has_value());
  exchange_.SetAddress(address);
  exchange_.AddQueue(queue_);
  queue_.SetDiskCosts(costs);
  queue_.SetWakeCallback([this] { Dispatch(); });
}

void SimulatedServer::Stop() {
  is_stopped_ = true;
  transport_.Stop();
  for (auto& [job, requests] : std::exchange(requests_, {})) {
    for (QueuedRequest& queued : requests) queued.request.done(std::nullopt);
  }
}

void SimulatedServer::Submit(DiskRequest request) {
  const JobId job = request.tag.job;
  queue_.RecordArrival(request.tag);
  requests_[job].push_back({.request = std::move(request), .arrival_time = executor_.GetTime()});
  ReportBacklog(job);
  Dispatch();
}

void SimulatedServer::ReportBacklog(JobId job) {
  const std::deque<QueuedRequest>& requests = requests_[job];
  if (requests.empty()) return queue_.SetBacklog(job, std::nullopt);
  const DiskRequest& head = requests.front().request;
  queue_.SetBacklog(
      job, Backlog{.oldest_arrival_time = requests.front().arrival_time,
                   .ordering_key = head.tag.ordering_key,
                   .is_short = head.is_random && requests.size() <= kMaxShortRequestCount,
                   .write_time = ConvertFromSeconds(
                       head.is_write ? requests.size() * head.size / costs_.streaming_bytes_per_s : 0)});
}

void SimulatedServer::Dispatch() {
  if (is_busy_ || is_stopped_) return;
  executor_.CancelTimer(std::exchange(retry_timer_, 0));
  const Pick pick = queue_.PickNext();
  if (pick.job) return ServeSlice(*pick.job);
  if (pick.retry_time != TimePoint::max())
    retry_timer_ = executor_.ScheduleAt(pick.retry_time, [this] { Dispatch(); });
}

void SimulatedServer::ServeSlice(JobId job) {
  std::deque<QueuedRequest>& requests = requests_[job];
  QueuedRequest& queued = requests.front();
  const DiskRequest& request = queued.request;
  const uint64_t bytes = std::min(request.size - queued.served_bytes, kSliceSize);
  const std::optional<JobId> position = request.is_write ? std::nullopt : std::optional(job);
  const bool has_seek = std::exchange(head_position_, position) != position || request.is_random;
  const Duration time =
      ConvertFromSeconds(bytes / costs_.streaming_bytes_per_s) + (has_seek ? costs_.seek_time : 0s);
  queued.cost += queue_.Charge(job, request.is_write, bytes, time);
  queued.served_bytes += bytes;
  totals_.bytes += bytes;
  totals_.busy_time += time;
  totals_.max_queue_time = std::max(totals_.max_queue_time, executor_.GetTime() + time - queued.arrival_time);

  std::optional<QueuedRequest> finished;
  if (queued.served_bytes == request.size) {
    finished = std::move(queued);
    requests.pop_front();
    ReportBacklog(job);
  }
  is_busy_ = true;
  executor_.ScheduleAfter(time, [this, finished = std::move(finished)]() mutable {
    is_busy_ = false;
    if (finished) finished->request.done(finished->cost);
    Dispatch();
  });
}

}  // namespace fairfs
