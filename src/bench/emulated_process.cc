#include "bench/emulated_process.h"

#include <algorithm>
#include <cstring>
#include <random>

namespace fairfs {
namespace {

constexpr Duration kDelayAfterFailure = 100ms;

}  // namespace

EmulatedProcess::EmulatedProcess(JobContext& job, FileOpener& opener, FileSeries& series, uint32_t index)
    : job_(job),
      opener_(opener),
      series_(series),
      index_(index),
      slots_(job.spec.queue_depth),
      generator_(job.spec, index, job.assignment.seed),
      random_(MixBits(~job.assignment.seed) + index) {
  for (Slot& slot : slots_) {
    slot.buffer = Buffer::Allocate(job.spec.request_size);
    std::memset(slot.buffer.data(), 0, slot.buffer.size());  // Takes the page faults before timing.
  }
}

void EmulatedProcess::OpenFile(uint32_t file_index) {
  {
    const std::scoped_lock lock(mutex_);
    Handle& handle = handles_[file_index];
    if (handle.file || std::exchange(handle.is_opening, true)) return;
    opened_file_end_ = std::max(opened_file_end_, file_index + 1);
    ++pending_count_;
  }
  const JobSpec& spec = job_.spec;
  OpenOptions options{.read = spec.operation != OperationMix::kWrite,
                      .write = spec.operation != OperationMix::kRead,
                      .create = spec.CreatesFiles()};
  if (options.create) options.layout = spec.layout;
  opener_.OpenAsync(series_.GetPath(file_index), options,
                    [this, file_index](Result<std::unique_ptr<BenchmarkFile>> file) {
                      HandleOpen(file_index, std::move(file));
                    });
}

void EmulatedProcess::HandleOpen(uint32_t file_index, Result<std::unique_ptr<BenchmarkFile>> file) {
  BenchmarkFile* const opened_file = file ? file->get() : nullptr;
  std::vector<Slot*> waiters;
  {
    const std::scoped_lock lock(mutex_);
    Handle& handle = handles_[file_index];
    handle.is_opening = false;
    if (file) handle.file = std::move(*file);
    waiters.swap(handle.waiters);
  }
  if (!file) job_.AddTotals({.first_error = "open: " + file.error().message});
  for (Slot* slot : waiters) file ? IssueRequest(*slot, *opened_file) : HandleError(*slot, file.error());
  EndOperation();
}

void EmulatedProcess::Start() {
  for (Slot& slot : slots_) PlanRequest(slot);
}

void EmulatedProcess::PlanRequest(Slot& slot) {
  {
    const std::scoped_lock lock(mutex_);
    while ((slot.request = generator_.GenerateRequest()).length == 0)
      job_.barrier.CompleteStep(slot.request.step);
  }
  if (job_.spec.is_preparation && slot.request.file_index != 0) return;
  series_.RunWhenWritable(slot.request.file_index, [this, &slot] {
    job_.barrier.RunWhenReleased(slot.request.step, [this, &slot] { WaitForStartTime(slot); });
  });
}

void EmulatedProcess::WaitForStartTime(Slot& slot) {
  const JobSpec& spec = job_.spec;
  const Duration now = GetRunTime();
  if (spec.rate_per_s > 0) {
    slot.start_time = job_.ClaimArrival();
    slot.has_arrival = slot.start_time != Duration::max();
  } else {
    Duration ready_time = std::max(now, spec.schedule.start);
    if (spec.think_ms > 0) {
      const std::scoped_lock lock(mutex_);
      ready_time += ConvertFromSeconds(std::exponential_distribution(1000 / spec.think_ms)(random_));
    }
    slot.start_time = spec.schedule.GetNextActiveTime(ready_time);
  }
  if (slot.start_time <= now) return BeginRequest(slot);
  if (slot.start_time == Duration::max()) return;
  job_.timers.ScheduleAt(job_.start_time + slot.start_time, [this, &slot] { BeginRequest(slot); });
}

void EmulatedProcess::BeginRequest(Slot& slot) {
  const uint32_t file_index = slot.request.file_index;
  BenchmarkFile* file = nullptr;
  bool is_next_file_due = false;
  {
    const std::scoped_lock lock(mutex_);
    if (job_.is_stopping) return;
    ++pending_count_;
    if (!std::exchange(slot.has_arrival, false)) slot.start_time = GetRunTime();
    Handle& handle = handles_[file_index];
    file = handle.file.get();
    if (file == nullptr) handle.waiters.push_back(&slot);
    is_next_file_due =
        job_.spec.CreatesFiles() && !job_.spec.is_preparation && opened_file_end_ <= file_index + 1;
  }
  // The next file is opened a whole file ahead, so that rotation does not stall the writer.
  if (is_next_file_due) OpenFile(file_index + 1);
  file != nullptr ? IssueRequest(slot, *file) : OpenFile(file_index);
}

void EmulatedProcess::IssueRequest(Slot& slot, BenchmarkFile& file) {
  const PlannedRequest& request = slot.request;
  const std::span<char> data(slot.buffer.data(), request.length);
  const bool is_tracked = job_.spec.OverwritesFiles();
  slot.contents = {.inode = file.GetInode()};
  if (!request.is_write) {
    if (is_tracked) slot.snapshot = series_.history().BeginRead(request.offset);
    return file.ReadAsync(request.offset, data,
                          [this, &slot](Result<size_t> length) { HandleRead(slot, length); });
  }
  if (is_tracked) slot.contents.version = series_.history().BeginWrite(request.offset);
  // The data is generated last, so that it is still in the CPU's cache when the client sends it.
  GenerateContents(slot.contents, request.offset, data);
  file.WriteAsync(request.offset, data, [this, &slot](Result<void> written) {
    if (!written) return HandleError(slot, written.error());
    const Duration end_time = GetRunTime();
    RecordWrite(slot);
    CompleteRequest(slot, end_time, TraceStatus::kOk);
  });
}

void EmulatedProcess::HandleRead(Slot& slot, const Result<size_t>& length) {
  if (!length) return HandleError(slot, length.error());
  const Duration end_time = GetRunTime();
  const uint64_t offset = slot.request.offset;
  const std::span<const char> data(slot.buffer.data(), slot.request.length);
  const bool is_correct = *length == data.size() &&
                          (job_.spec.OverwritesFiles() ? series_.history().VerifyRead(
                                                             slot.contents.inode, offset, data, slot.snapshot)
                                                       : MatchesContents(slot.contents, offset, data));
  if (!is_correct) {
    job_.AddTotals(
        {.first_error = fmt::format("a read of {} bytes at offset {} of {} returned {} wrong bytes",
                                    data.size(), offset, series_.GetPath(0), *length)});
  }
  CompleteRequest(slot, end_time, is_correct ? TraceStatus::kOk : TraceStatus::kMismatch);
}

void EmulatedProcess::HandleError(Slot& slot, const Error& error) {
  job_.AddTotals({.first_error = error.message});
  // Repeating a write of unknown outcome is harmless here, so it counts as retryable.
  const bool is_permanent = ClassifyError(error.code) == ErrorClass::kPermanent;
  CompleteRequest(slot, GetRunTime(), is_permanent ? TraceStatus::kError : TraceStatus::kRetryable);
}

void EmulatedProcess::RecordWrite(const Slot& slot) {
  const PlannedRequest& request = slot.request;
  series_.RecordWrite(request);
  if (!job_.spec.CreatesFiles())
    return series_.history().AcknowledgeWrite(request.offset, slot.contents.version);
  {
    const std::scoped_lock lock(mutex_);
    if (++handles_[request.file_index].completed_count < generator_.CountRequestsPerFile()) return;
    is_finished_ = job_.spec.is_preparation;
  }
  CloseFile(request.file_index);
  series_.CompleteFile(request.file_index);
}

void EmulatedProcess::CompleteRequest(Slot& slot, Duration end_time, TraceStatus status) {
  const PlannedRequest& request = slot.request;
  if (!job_.spec.is_preparation) {
    const std::scoped_lock lock(mutex_);
    rows_.push_back({request.offset, slot.start_time / 1us, end_time / 1us,
                     static_cast<uint32_t>(request.length), index_, job_.assignment.job_index,
                     request.is_write, status});
  }
  if (status == TraceStatus::kOk || status == TraceStatus::kMismatch) {
    job_.barrier.CompleteStep(request.step);
    PlanRequest(slot);
  } else {
    job_.timers.ScheduleAt(GetMonotonicTime() + kDelayAfterFailure,
                           [this, &slot] { WaitForStartTime(slot); });
  }
  EndOperation();
}

void EmulatedProcess::CloseFile(uint32_t file_index) {
  std::shared_ptr<BenchmarkFile> file;
  {
    const std::scoped_lock lock(mutex_);
    file = std::move(handles_.extract(file_index).mapped().file);
    if (!file) return;
    ++pending_count_;
  }
  file->CloseAsync([this, file](Result<void> closed) {
    const FileStatistics statistics = file->GetStatistics();
    job_.AddTotals({.fragment_count = statistics.request_count,
                    .retry_count = statistics.retry_count,
                    .client_wait_us = static_cast<uint64_t>(statistics.client_wait / 1us),
                    .queue_time_us = static_cast<uint64_t>(statistics.queue_time / 1us),
                    .disk_time_us = static_cast<uint64_t>(statistics.disk_time / 1us),
                    .striped_operation_count = statistics.striped_operation_count,
                    .stretch_sum = statistics.stretch_sum,
                    .first_error = closed ? "" : "close: " + closed.error().message});
    EndOperation();
  });
}

void EmulatedProcess::CloseFiles() {
  while (!handles_.empty()) CloseFile(handles_.begin()->first);
}

// Must be the last use of this object in a callback, because an idle process may be destroyed.
void EmulatedProcess::EndOperation() {
  const std::scoped_lock lock(mutex_);
  --pending_count_;
}

bool EmulatedProcess::IsIdle() const {
  const std::scoped_lock lock(mutex_);
  return pending_count_ == 0;
}

bool EmulatedProcess::IsFinished() const {
  const std::scoped_lock lock(mutex_);
  return is_finished_;
}

size_t EmulatedProcess::CountUnissuedArrivals() const {
  return std::ranges::count_if(slots_, &Slot::has_arrival);
}

}  // namespace fairfs
