#include "storage_server/disk_writer.h"

#include <algorithm>

namespace fairfs {
namespace {

constexpr uint64_t kMaxCommitBytes = 64 * kMiB;
constexpr uint64_t kSliceLengthAfterSeek = 16 * kKiB;
constexpr Duration kMaxCommitAge = 250ms;

}  // namespace

DiskWriter::DiskWriter(Executor& executor, BlockDevice& device, Store& store, DevicePipeline& pipeline,
                       const DiskEngineOptions& options, Task on_completion)
    : executor_(executor),
      device_(device),
      store_(store),
      pipeline_(pipeline),
      options_(options),
      on_completion_(std::move(on_completion)),
      commit_delay_(options.waiting_mode) {}

void DiskWriter::Submit(JobState& job, std::unique_ptr<QueuedWrite> write) {
  commit_delay_.RecordArrival(write->arrival_time);
  ++queued_count_;
  blocked_jobs_.erase(job.id);
  job.writes.Push(std::move(write));
}

Service DiskWriter::ServeJob(JobState& job) {
  Service service;
  if (options_.is_in_place_baseline) {
    service.device_time =
        SubmitBaselineSeek(job.writes.Get(job.writes.ChooseNext(executor_.GetTime(), false)));
  }
  const bool is_merging = options_.is_merging_enabled;
  const uint64_t slice_length = pipeline_.GetSliceLength(options_.slice_time);
  do {
    const std::optional<uint64_t> size = AppendNext(job);
    if (!size) break;
    service.bytes += *size;
  } while (is_merging && !job.writes.empty() && store_.GetUnwrittenBytes() < slice_length);

  // The job is charged now for all slices of its records, and for the preceding flush.
  service.device_time += pipeline_.GetTransferTime(service.bytes) + std::exchange(uncharged_time_, {});
  if (HasOpenCommit()) {
    service.device_time += SubmitSlice(!is_merging || queued_count_ == 0 || IsCommitDue(), &job);
  }
  return service;
}

std::optional<uint64_t> DiskWriter::AppendNext(JobState& job) {
  const TimePoint now = executor_.GetTime();
  const uint64_t sequence = job.writes.ChooseNext(now, job.IsSorted(options_));
  const QueuedWrite& next = job.writes.Get(sequence);
  Result<bool> can_append = true;
  if (!next.append) {
    const std::optional<Error>& failure = store_.GetFailure();
    can_append = failure ? tl::unexpected(*failure) : store_.CanAppend(next.payload.size());
  }
  if (can_append && !*can_append) {
    blocked_jobs_.insert(job.id);
    return std::nullopt;
  }

  std::unique_ptr<QueuedWrite> write = job.writes.Remove(sequence, now);
  --queued_count_;
  if (!can_append) {
    FailWrite(std::move(write), can_append.error());
    return 0;
  }
  ++commit_record_count_;
  is_commit_urgent_ = is_commit_urgent_ || (!options_.is_merging_enabled && !options_.is_in_place_baseline);
  if (write->append) {
    write->append();
  } else {
    AppendRecord(job, *write);
  }
  return write->size;
}

void DiskWriter::AppendRecord(JobState& job, QueuedWrite& write) {
  const TimePoint dispatch_time = executor_.GetTime();
  const uint64_t sequence = next_append_sequence_++;
  appended_sequences_.push_back(sequence);
  ++job.reference_count;
  const ServiceReceipt receipt{.cost = write.size, .queue_time = dispatch_time - write.arrival_time};
  // Where seeks are short, the cleaner reads scattered data at no extra cost.
  const bool is_seeking = pipeline_.GetSeekTime() > options_.slice_time;
  store_.Append(
      std::move(write.record), write.payload,
      [this, &job, sequence, dispatch_time, receipt = receipt, is_replica = write.is_replica,
       length = write.payload.size(), done = std::move(write.done)](Result<void> result) mutable {
        --job.reference_count;
        if (result) {
          ++(is_replica ? job.counters.replica_write_count : job.counters.write_count);
          (is_replica ? job.counters.replica_write_bytes : job.counters.write_bytes) += length;
          receipt.disk_time = executor_.GetTime() - dispatch_time;
          job.RecordCompletion(receipt);
          done(receipt);
        } else {
          done(ForwardError(result));
        }
        appended_sequences_.erase(std::ranges::lower_bound(appended_sequences_, sequence));
        CompleteFences();
      },
      is_seeking ? std::optional(job.id) : std::nullopt);
}

void DiskWriter::FailWrite(std::unique_ptr<QueuedWrite> write, Error error) {
  executor_.Post([done = std::move(write->done), error = std::move(error)]() mutable {
    done(tl::unexpected(std::move(error)));
  });
}

void DiskWriter::CancelGroup(JobState& job, GroupId group) {
  for (auto& write : job.writes.RemoveGroup(group, executor_.GetTime())) {
    --queued_count_;
    FailWrite(std::move(write), MakeError(ErrorCode::kCancelled, "group {} was fenced", group).value());
  }
}

void DiskWriter::WaitForAppends(Task done) {
  fences_.emplace_back(next_append_sequence_, std::move(done));
  is_commit_urgent_ = HasOpenCommit();
  CompleteFences();
}

void DiskWriter::CompleteFences() {
  while (!fences_.empty() &&
         (appended_sequences_.empty() || appended_sequences_.front() >= fences_.front().first)) {
    // Posting orders it after the failures of cancelled records.
    executor_.Post(std::move(fences_.front().second));
    fences_.pop_front();
  }
}

bool DiskWriter::HasOpenCommit() {
  if (store_.GetUnflushedBytes() == 0 || store_.GetFailure()) {
    commit_start_time_.reset();
    commit_record_count_ = 0;
    is_commit_urgent_ = false;
    return false;
  }
  if (!commit_start_time_) commit_start_time_ = executor_.GetTime();
  return true;
}

bool DiskWriter::IsCommitDue() {
  if (!HasOpenCommit()) return false;
  const Duration commit_time =
      ConvertFromSeconds(options_.commit_flush_ratio * ConvertToSeconds(pipeline_.GetFlushTime()));
  const uint64_t commit_bytes = std::clamp(pipeline_.GetTransferBytes(commit_time),
                                           pipeline_.GetSliceLength(options_.slice_time), kMaxCommitBytes);
  const Duration max_age = std::min(2 * std::max(commit_time, options_.slice_time), kMaxCommitAge);
  return is_commit_urgent_ || store_.GetUnflushedBytes() >= commit_bytes ||
         executor_.GetTime() - *commit_start_time_ >= max_age;
}

bool DiskWriter::IsBehind() {
  return IsCommitDue() ||
         (HasOpenCommit() && store_.GetUnwrittenBytes() >= pipeline_.GetSliceLength(options_.slice_time));
}

bool DiskWriter::MustCommitBeforeRead(bool is_short) {
  if (!HasOpenCommit()) return false;
  if (!is_short) return true;
  // Short reads overtake the commit, but a succession of them must not hold up its writers.
  const bool is_overtaken = pipeline_.GetHeadAddress() != log_end_address_;
  const Duration max_age = queued_count_ == 0 && is_overtaken
                               ? pipeline_.GetSeekTime() + pipeline_.GetFlushTime()
                               : 4 * options_.slice_time + 16 * pipeline_.GetSeekTime();
  return executor_.GetTime() - *commit_start_time_ >= max_age;
}

TimePoint DiskWriter::GetIdleCommitTime() {
  if (!HasOpenCommit()) return TimePoint::max();
  if (store_.GetUnwrittenBytes() != 0 || IsCommitDue()) return TimePoint::min();
  return commit_delay_.GetCommitTime(commit_record_count_, pipeline_.GetFlushTime());
}

void DiskWriter::ContinueCommit() {
  if (store_.GetUnwrittenBytes() != 0) {
    const bool is_final = store_.GetUnwrittenBytes() <= pipeline_.GetSliceLength(options_.slice_time);
    SubmitSlice(is_final || queued_count_ == 0, nullptr);
    return;
  }
  const DevicePipeline::OperationId id = pipeline_.GetNextId();
  uncharged_time_ = pipeline_.BeginOperation(DevicePipeline::Kind::kFlush, {});
  commit_delay_.RecordFlushStart(commit_record_count_);
  store_.Flush([this, id, record_count = commit_record_count_] {
    commit_delay_.RecordFlushEnd(executor_.GetTime(), record_count);
    pipeline_.EndOperation(id);
    on_completion_();
  });
  HasOpenCommit();
}

Duration DiskWriter::SubmitSlice(bool is_last, JobState* job) {
  if (store_.GetUnwrittenBytes() == 0) return {};
  uint64_t max_length = pipeline_.GetSliceLength(options_.slice_time);
  // A short remainder joins the last slice and saves an operation.
  if (is_last && store_.GetUnwrittenBytes() < max_length + max_length / 4) max_length *= 2;
  // The seek back to the log cannot be preempted either, so a read should not wait for a whole slice too.
  if (pipeline_.GetHeadAddress() != log_end_address_ && options_.is_merging_enabled &&
      pipeline_.GetSeekTime() > options_.slice_time) {
    max_length = kSliceLengthAfterSeek;
  }
  const DevicePipeline::OperationId id = pipeline_.GetNextId();
  const DiskRange range = store_.WriteSlice(max_length, is_last, [this, id, job] {
    const Duration device_time = pipeline_.EndOperation(id);
    if (job != nullptr) {
      job->counters.device_time += device_time;
      --job->reference_count;
    }
    on_completion_();
  });
  if (range.length == 0) return {};
  if (job != nullptr) ++job->reference_count;
  log_end_address_ = range.address + range.length;
  return pipeline_.BeginOperation(DevicePipeline::Kind::kWrite, range) -
         pipeline_.GetTransferTime(range.length);
}

// A store that updates in place seeks to each write's home position and transfers there. The baseline
// gives the device the same work and keeps the data in the log: it reads the block before the end of the
// log, which is one seek backwards, and then writes contiguously. A write that continues the previous one
// in its file pays no seek. Flushes are shared as usual, which favours the baseline.
Duration DiskWriter::SubmitBaselineSeek(const QueuedWrite& write) {
  const auto* record = std::get_if<WriteRecord>(&write.record);
  if (record == nullptr || record->pieces.empty()) return {};
  const std::pair position{record->object.file, record->pieces.front().extent.offset};
  const bool is_contiguous = position == baseline_position_;
  baseline_position_ = {record->object.file, record->pieces.back().extent.end()};
  if (is_contiguous || log_end_address_ == 0) return {};

  const DiskRange range{log_end_address_ - BlockDevice::kBlockSize, BlockDevice::kBlockSize};
  const DevicePipeline::OperationId id = pipeline_.GetNextId();
  device_.Read(range.address, range.length, [this, id](const Result<Buffer>&) {
    pipeline_.EndOperation(id);
    on_completion_();
  });
  return pipeline_.BeginOperation(DevicePipeline::Kind::kRead, range);
}

}  // namespace fairfs
