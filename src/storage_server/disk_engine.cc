#include "storage_server/disk_engine.h"

#include <algorithm>

#include "scheduler/job_weights.h"

namespace fairfs {
namespace {

constexpr Duration kExpiryInterval = 500ms;
// The recent device time covers about two intervals, so this is a load of a fifth.
constexpr Duration kMaxSpareDiskTime = 2 * kExpiryInterval / 5;
constexpr Duration kJobTimeout = 10min;
// A record without data still takes log space and CPU time.
constexpr uint64_t kMinWriteSize = 512;
// A job that reads and writes changes direction after this many seek times.
constexpr int kDirectionSeekCount = 8;
// A backlog of reads within these bounds may preempt a turn and overtake an open commit.
constexpr size_t kMaxShortReadCount = 4;
constexpr uint64_t kMaxShortReadBytes = 160 * kKiB;
// A blocked write is stalled at this age, which exceeds the queueing time that admission permits.
constexpr Duration kStalledWriteAge = 1s;

DiskEngineOptions ResolveOptions(DiskEngineOptions options) {
  if (options.is_in_place_baseline) {
    options.is_sorting_enabled = options.is_merging_enabled = options.is_read_ahead_enabled = false;
    options.waiting_mode = WaitingMode::kNone;
  }
  return options;
}

}  // namespace

DiskEngine::DiskEngine(Executor& executor, BlockDevice& device, Store& store, FairQueue& fair_queue,
                       const DiskEngineOptions& options)
    : executor_(executor),
      store_(store),
      fair_queue_(fair_queue),
      options_(ResolveOptions(options)),
      pipeline_(executor),
      writer_(executor, device, store, pipeline_, options_, [this] { RequestDispatch(); }),
      reader_(executor, device, store, pipeline_, options_, [this] { RequestDispatch(); }),
      direct_writer_(device, pipeline_, options_, [this] { RequestDispatch(); }) {
  executor_.SchedulePeriodically(kExpiryInterval, [this] { RemoveIdleState(); });
  executor_.SchedulePeriodically(kJobTimeout / 10, [this] { RemoveOldJobs(); });
  fair_queue_.SetWakeCallback([this] { RequestDispatch(); });
  store_.Start(*this);
}

absl::btree_map<JobId, JobCounters> DiskEngine::GetJobCounters() const {
  absl::btree_map<JobId, JobCounters> counters;
  for (const auto& [id, job] : jobs_) counters.emplace(id, job.counters);
  return counters;
}

DiskCounters DiskEngine::GetDiskCounters() const {
  DiskCounters counters = pipeline_.counters();
  counters.pending_request_count = writer_.GetPendingCount();
  reader_.AddCounters(counters);
  return counters;
}

Duration DiskEngine::GetStallTime() const { return pipeline_.GetStallTime(); }

Duration DiskEngine::GetWriteBacklog(JobId job_id) const {
  const auto job = jobs_.find(job_id);
  return job == jobs_.end() ? Duration{} : pipeline_.GetTransferTime(job->second.writes.queued_bytes());
}

Store& DiskEngine::GetStore() { return store_; }

void DiskEngine::SubmitWrite(const RequestTag& tag, bool is_replica, Record record, Buffer payload,
                             Callback<ServiceReceipt> done) {
  auto write = std::make_unique<QueuedWrite>();
  write->ordering_key = tag.ordering_key;
  write->fragment_count = tag.fragment_count;
  write->writer_progress = tag.written_bytes;
  write->is_replica = is_replica;
  write->arrival_time = executor_.GetTime();
  write->size = std::max(payload.size(), kMinWriteSize);
  write->record = std::move(record);
  write->payload = std::move(payload);
  write->done = std::move(done);
  fair_queue_.RecordArrival(tag, /*is_write=*/true, write->size);
  JobState& job = GetJob(tag.job);
  writer_.Submit(job, std::move(write));
  UpdateBacklog(job);
  RequestDispatch();
}

void DiskEngine::SubmitRead(const RequestTag& tag, ReadPlan plan, uint32_t streaming_unit,
                            Callback<ServedRead> done) {
  const uint64_t length = plan.length;
  JobState& job = GetJob(tag.job);
  const bool is_throttled = recent_device_time_ - job.recent_device_time > job.recent_device_time / 4;
  reader_.SubmitRead(job, tag, std::move(plan), streaming_unit, is_throttled, std::move(done));
  fair_queue_.RecordArrival(tag, /*is_write=*/false, length);
  if (HasOnlyShortReads(job)) pipeline_.ExpectPreemption();
  UpdateBacklog(job);
  RequestDispatch();
}

void DiskEngine::AddChunkHint(JobId job_id, const ChunkHint& hint) {
  reader_.AddChunkHint(GetJob(job_id), hint);
  RequestDispatch();
}

void DiskEngine::FenceGroup(GroupId group, Task done) {
  for (auto& [id, job] : jobs_) {
    if (job.writes.empty()) continue;
    writer_.CancelGroup(job, group);
    UpdateBacklog(job);
  }
  writer_.WaitForAppends(std::move(done));
  // A cancelled record may have been the one that waited for the cleaner.
  NotifyLogChanged();
}

void DiskEngine::SetReplicaIndex(GroupId group, std::optional<uint32_t> index) {
  reader_.read_ahead().SetReplicaIndex(group, index);
}

void DiskEngine::ScheduleRead(JobId job_id, DiskRange range, Callback<Buffer> done) {
  JobState& job = GetJob(job_id);
  reader_.SubmitRawRead(job, range, std::move(done));
  UpdateBacklog(job);
  RequestDispatch();
}

void DiskEngine::ScheduleWrite(JobId job_id, uint64_t address, Buffer data, Durability durability,
                               Callback<void> done) {
  JobState& job = GetJob(job_id);
  DirectWriter::Submit(job, {address, std::move(data), durability, executor_.GetTime(), std::move(done)});
  UpdateBacklog(job);
  RequestDispatch();
}

void DiskEngine::ScheduleAppend(JobId job_id, uint64_t size, Task append) {
  auto write = std::make_unique<QueuedWrite>();
  write->ordering_key = executor_.GetWallTime();
  write->arrival_time = executor_.GetTime();
  write->size = std::max(size, kMinWriteSize);
  write->append = std::move(append);
  // The queue would otherwise extrapolate from this job's tiny records, which cost a seek each. An index
  // checkpoint would count as seconds of work, and close admission to all jobs.
  if (job_id == kUrgentJob) fair_queue_.RecordArrival({.job = job_id}, /*is_write=*/true, write->size);
  JobState& job = GetJob(job_id);
  writer_.Submit(job, std::move(write));
  UpdateBacklog(job);
  RequestDispatch();
}

void DiskEngine::InvalidateRange(DiskRange range) { reader_.cache().Invalidate(range); }

void DiskEngine::NotifyLogChanged() {
  is_log_changed_ = true;
  RequestDispatch();
}

JobState& DiskEngine::GetJob(JobId id) {
  JobState& job = jobs_[id];
  job.id = id;
  job.submit_time = executor_.GetTime();
  return job;
}

void DiskEngine::UpdateBacklog(JobState& job) {
  std::optional<Backlog> backlog;
  if (job.reads.HasChunks()) {
    // Read-ahead alone has no age: nothing waits for it.
    backlog = {.oldest_arrival_time = executor_.GetTime()};
    if (const Chunk* chunk = job.reads.GetOldestDemand(); chunk != nullptr && !chunk->waiters.empty()) {
      backlog->oldest_arrival_time = job.reads.GetOldestDemandTime();
      backlog->ordering_key = chunk->waiters.front()->ordering_key;
      backlog->fragment_count = chunk->waiters.front()->fragment_count;
    }
  }
  if (!job.cache_hits.empty() &&
      (!backlog || job.cache_hits.front()->arrival_time <= backlog->oldest_arrival_time)) {
    const PendingRead& read = *job.cache_hits.front();
    backlog = {read.arrival_time, read.ordering_key, read.fragment_count};
  }
  if (writer_.CanServe(job) &&
      (!backlog || job.writes.GetOldestArrivalTime() <= backlog->oldest_arrival_time)) {
    const QueuedWrite& write = job.writes.GetLowestKeyWrite();
    backlog = {job.writes.GetOldestArrivalTime(), write.ordering_key, write.fragment_count};
  }
  if (job.HasDirectWork() && (!backlog || (job.id != kCleanJob && DirectWriter::GetOldestArrivalTime(job) <
                                                                      backlog->oldest_arrival_time)))
    backlog = {.oldest_arrival_time = DirectWriter::GetOldestArrivalTime(job)};
  if (backlog) {
    backlog->write_bytes = writer_.CanServe(job) ? job.writes.queued_bytes() : 0;
    backlog->read_bytes = job.pending_read_bytes + (IsSystemJob(job.id) ? 0 : job.direct_write_bytes);
    backlog->read_count = job.pending_read_count;
    backlog->is_short =
        !job.HasDirectWork() && job.writes.queued_bytes() <= kMaxShortReadBytes && HasOnlyShortReads(job);
  }
  if (backlog || job.is_backlogged) fair_queue_.SetBacklog(job.id, backlog);
  job.is_backlogged = backlog.has_value();
}

bool DiskEngine::HasOnlyShortReads(const JobState& job) const {
  if (job.reads.size() + job.cache_hits.size() > kMaxShortReadCount) return false;
  uint64_t bytes = job.reads.queued_bytes();
  for (const PendingRead* read : job.cache_hits) bytes += read->unpaid_bytes;
  return bytes <= kMaxShortReadBytes;
}

void DiskEngine::ServeDueCacheHits(JobState& job) {
  while (!job.cache_hits.empty() && fair_queue_.IsDue(job.id))
    ChargeJob(job, /*is_write=*/false, reader_.ServeCacheHits(job));
}

std::optional<TimePoint> DiskEngine::SubmitNextOperation() {
  const auto is_backlogged = [this](JobId id) {
    const auto job = jobs_.find(id);
    return job != jobs_.end() && job->second.is_backlogged;
  };
  // The cleaner queues its work as kUrgentJob while writes are blocked, but may have queued a batch before.
  const bool is_cleaning_urgent =
      !writer_.blocked_jobs().empty() && is_backlogged(kCleanJob) && !is_backlogged(kUrgentJob);
  Pick pick = fair_queue_.PickNext();
  if (is_cleaning_urgent && (!pick.job || pick.reason != TurnReason::kPreemption))
    pick = {.job = kCleanJob, .reason = TurnReason::kDeadline};
  if (!pick.job) {
    // More writes may arrive while the device works, so this flush is submitted as late as possible.
    const TimePoint commit_time =
        std::max(writer_.GetIdleCommitTime(), pipeline_.GetSubmitTime(/*is_preemption_likely=*/true));
    if (commit_time > executor_.GetTime()) return std::min(commit_time, pick.retry_time);
    writer_.ContinueCommit();
    return std::nullopt;
  }

  JobState& job = jobs_.at(*pick.job);
  if (!job.cache_hits.empty()) {
    ChargeJob(job, /*is_write=*/false, reader_.ServeCacheHits(job));
    return std::nullopt;
  }
  job.turn_reason = pick.reason;
  if (pick.is_interrupting_reads) pipeline_.ExpectPreemption();
  if (ChooseDirectWriting(job)) {
    if (writer_.MustCommitBeforeRead(/*is_short=*/false)) {
      writer_.ContinueCommit();
    } else {
      const Service service = direct_writer_.ServeJob(job, executor_.GetTime());
      job.direct_write_lead = std::min(job.direct_write_lead + service.device_time, GetDirectionTime());
      ChargeJob(job, /*is_write=*/false, service);  // It leaves the log, as a read does.
    }
    return std::nullopt;
  }
  const bool is_reading = ChooseReading(job);
  if (!is_reading && !writer_.CanServe(job)) {
    UpdateBacklog(job);  // Another job has read its chunks, or its read-ahead has expired.
  } else if (is_reading ? writer_.MustCommitBeforeRead(HasOnlyShortReads(job)) : writer_.IsBehind()) {
    writer_.ContinueCommit();
  } else {
    job.has_flushed_seals &= is_reading;
    const Service service = is_reading ? reader_.ServeJob(job) : writer_.ServeJob(job);
    job.direct_write_lead = std::max(job.direct_write_lead - service.device_time, -GetDirectionTime());
    ChargeJob(job, !is_reading, service);
  }
  return std::nullopt;
}

void DiskEngine::ChargeJob(JobState& job, bool is_write, const Service& service) {
  fair_queue_.SetDiskCosts({static_cast<double>(pipeline_.GetTransferBytes(1s)), pipeline_.GetSeekTime(),
                            pipeline_.GetTransferTime(pipeline_.GetSliceLength(options_.slice_time))});
  job.direction_time += service.device_time;
  job.recent_device_time += service.device_time;
  recent_device_time_ += service.device_time;
  if (!std::exchange(job.is_recent, true)) recent_jobs_.push_back(&job);
  const auto is_stalled = [this](JobId id) {
    const auto blocked = jobs_.find(id);
    return blocked != jobs_.end() && !blocked->second.writes.empty() &&
           executor_.GetTime() - blocked->second.writes.GetOldestArrivalTime() >= kStalledWriteAge;
  };
  const bool has_stalled_writes =
      IsBackgroundJob(job.id) && std::ranges::any_of(writer_.blocked_jobs(), is_stalled);
  const uint64_t cost =
      fair_queue_.Charge(job.id, {is_write, service.bytes, service.device_time, has_stalled_writes,
                                  std::exchange(job.unreported_latency, {})});
  if (!is_write && cost != 0) {
    job.last_read_cost = cost;
    job.unreported_read_cost = std::min(job.unreported_read_cost + cost, options_.cache_bytes);
  }
  UpdateBacklog(job);
}

void DiskEngine::RequestDispatch() {
  if (std::exchange(is_dispatch_posted_, true)) return;
  executor_.Post([this] {
    is_dispatch_posted_ = false;
    Dispatch();
  });
}

void DiskEngine::Dispatch() {
  if (std::exchange(is_log_changed_, false)) {
    for (const JobId id : writer_.UnblockJobs()) UpdateBacklog(GetJob(id));
  }
  for (JobState* job : reader_.TakeChangedJobs()) {
    UpdateBacklog(*job);
    ServeDueCacheHits(*job);
  }
  std::optional<TimePoint> wake_time;
  while (!wake_time) {
    const TimePoint submit_time = pipeline_.GetSubmitTime(pipeline_.IsPreemptionLikely());
    wake_time = submit_time > executor_.GetTime() ? submit_time : SubmitNextOperation();
  }
  SetTimer(*wake_time);
}

Duration DiskEngine::GetDirectionTime() const { return kDirectionSeekCount * pipeline_.GetSeekTime(); }

bool DiskEngine::ChooseDirectWriting(JobState& job) {
  const bool has_other_work = job.reads.HasChunks() || writer_.CanServe(job);
  if (!job.HasDirectWork() || !has_other_work || job.id == kCleanJob || job.id == kUrgentJob) {
    job.is_writing_directly = job.HasDirectWork();
  } else if (job.is_writing_directly) {
    // A short read does not wait for the job's own migration, and a seal only for the end of a run.
    const bool has_short_read = job.reads.HasChunks() && HasOnlyShortReads(job);
    const Duration wait =
        executor_.GetTime() -
        std::min(job.reads.GetOldestDemandTime(),
                 writer_.CanServe(job) ? job.writes.GetOldestArrivalTime() : executor_.GetTime());
    const bool is_due = has_short_read ? job.direct_write_lead > 0s
                                       : job.direct_write_lead >= GetDirectionTime() &&
                                             (!direct_writer_.IsInRun(job) || wait >= GetDirectionTime());
    job.is_writing_directly = !is_due && !(job.has_flushed_seals && writer_.CanServe(job));
  } else {
    job.is_writing_directly = job.direct_write_lead <= -GetDirectionTime();
  }
  return job.is_writing_directly;
}

bool DiskEngine::ChooseReading(JobState& job) {
  const bool has_reads = job.reads.HasChunks();
  bool is_reading = has_reads;
  if (has_reads && writer_.CanServe(job)) {
    const bool is_turn_over = job.direction_time >= GetDirectionTime();
    is_reading = job.IsSorted(options_) ? job.is_reading != is_turn_over
                                        : job.reads.GetOldestDemandTime() < job.writes.GetOldestArrivalTime();
  }
  if (std::exchange(job.is_reading, is_reading) != is_reading) job.direction_time = {};
  return is_reading;
}

void DiskEngine::SetTimer(TimePoint time) {
  if (time == timer_time_) return;
  executor_.CancelTimer(std::exchange(timer_, 0));
  timer_time_ = time;
  if (time == TimePoint::max()) return;
  timer_ = executor_.ScheduleAt(time, [this] {
    pipeline_.RecordTimerLateness(executor_.GetTime() - timer_time_);
    timer_time_ = TimePoint::max();
    Dispatch();
  });
}

void DiskEngine::RemoveIdleState() {
  if (reader_.RemoveIdleState()) RequestDispatch();
  const auto cleaner = jobs_.find(kCleanJob);
  const Duration cleaning_time = cleaner == jobs_.end() ? 0s : cleaner->second.recent_device_time;
  store_.SetSpareTime(recent_device_time_ - cleaning_time < kMaxSpareDiskTime);
  recent_device_time_ /= 2;
  std::erase_if(recent_jobs_, [](JobState* job) {
    job->recent_device_time /= 2;
    job->is_recent = job->recent_device_time > 0s;
    return !job->is_recent;
  });
}

void DiskEngine::RemoveOldJobs() {
  std::erase_if(jobs_, [now = executor_.GetTime()](const auto& entry) {
    const JobState& job = entry.second;
    return now - job.submit_time > kJobTimeout && job.reference_count == 0 && !job.is_backlogged &&
           job.writes.empty() && !job.is_recent;
  });
}

}  // namespace fairfs
